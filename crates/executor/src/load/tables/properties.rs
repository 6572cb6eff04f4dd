//! Brings the properties that a program declares from the input's files to their vertices.
//!
//! Invariant: nothing of this is saved, so every attempt reads the files again. Checkpoints hold a hash of all rows, and
//! an attempt that has read other rows fails the job.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;

use lockstep_engine::{Error, PropertyTable, Result, Spill};
use lockstep_formats::{PropertyReader, TableSplit};
use lockstep_program::{Properties, PropertyOwner, Weights};
use lockstep_protocol::Ids;
use parking_lot::Mutex;

use super::context::Tables;
use super::rows::own_splits;
use crate::all_to_all::{AllToAll, Outbox, Stop};
use crate::load::read::read_listing;
use crate::load::subgraph::{Ask, Sieve};
use crate::member::Need;
use crate::memory::{self, Asker, Decoders};
use crate::storage::failure;
use crate::strings::{self, Rules, Table};

impl Tables<'_> {
    /// Returns the table of the vertices and that of the edges. With `both_ways`, each edge has a reversed copy.
    ///
    /// Parallel edges are in the order of their `weights`, as they are in the graph, so that the two lists go together.
    pub fn properties(
        &self,
        declared: &Properties,
        weights: Weights,
        both_ways: bool,
        spill: &Arc<Spill>,
    ) -> Result<[PropertyTable; 2]> {
        let gather = |owner| match declared.of(owner) {
            [] => Ok(PropertyTable::default()),
            _ => PropertyRows::open(self, declared, owner, weights)?.gather(
                declared.row_words(owner),
                both_ways,
                spill,
            ),
        };
        let [of_vertices, of_edges] = [gather(PropertyOwner::Vertex)?, gather(PropertyOwner::Edge)?];
        memory::free_eagerly();
        if let Some((id, url)) = of_vertices.first_repeated.zip(self.job.spec.input.vertices.as_ref()) {
            let why = format!(
                "{url} has two rows of properties at vertex {}; leave one out",
                self.plan.signedness.number(id)
            );
            return Err(Error::fatal(match self.job.spec.input.ids {
                Ids::String | Ids::Binary => {
                    strings::spell_message(&self.assignment.mesh, self.plan, Some(why.clone()))?
                        .unwrap_or(why)
                }
                _ => why,
            }));
        }
        if !declared.edge.is_empty() && of_edges.rows != self.plan.edges {
            return Err(Error::input_changed());
        }
        Ok([of_vertices, of_edges])
    }
}

/// This member's share of one table.
struct PropertyRows<'a> {
    tables: &'a Tables<'a>,
    reader: PropertyReader,
    decoders: Decoders,
    splits: Vec<TableSplit>,
    /// So many ids begin each row.
    ids: usize,
    /// Whether a weight follows them.
    are_weighted: bool,
}

/// The job's numbers for the strings of one split, in the order in which those first come, and a hash of the strings.
type SplitNumbers = (Vec<u64>, u64);

impl<'a> PropertyRows<'a> {
    fn open(
        tables: &'a Tables<'a>,
        declared: &Properties,
        owner: PropertyOwner,
        weights: Weights,
    ) -> Result<Self> {
        let weights = if owner == PropertyOwner::Edge { weights } else { Weights::Ignored };
        let (Tables { assignment, job, store, .. }, decoders) = (*tables, Decoders::new(*tables.budget));
        let reader = assignment.retry(Need::Essential, || {
            PropertyReader::new(
                &read_listing(assignment, store, job)?,
                &job.spec.input,
                (owner, declared.of(owner)),
                weights,
                decoders.room(),
            )
            .map_err(failure::of_input)
        })?;
        let ids = 1 + usize::from(owner == PropertyOwner::Edge);
        Ok(PropertyRows {
            tables,
            splits: reader.splits(),
            reader,
            decoders,
            ids,
            are_weighted: weights != Weights::Ignored,
        })
    }

    fn gather(&self, row_words: usize, both_ways: bool, spill: &Arc<Spill>) -> Result<PropertyTable> {
        let Tables { assignment, job, plan, .. } = *self.tables;
        let splits = own_splits(assignment, &self.splits);
        let numbers =
            job.spec.input.ids.are_strings().then(|| self.number_strings(splits.clone())).transpose()?;
        let (input, mut sieve) = (&job.spec.input, None);
        if input.removes_vertices() && numbers.is_none() {
            let read =
                |split, ask: &mut Ask| self.read(split, &mut |row| ask.numbers(&row[..self.ids])).map(drop);
            sieve.insert(Sieve::default()).prepare_for(self.tables.files(), (&splits, plan.edges), read)?;
        }
        PropertyTable::gather(
            &assignment.mesh,
            (plan, spill),
            (row_words, self.are_weighted),
            splits,
            |split, sender| {
                let numbers = numbers.as_ref().map(|by_split| &by_split[&split]);
                let verdict = sieve.as_ref().map(|sieve| sieve.verdict_on(split)).transpose()?;
                // A string that was left out has no number.
                let stays = |&id: &u64| verdict.as_ref().map_or(id != u64::MAX, |it| it.keeps(id));
                let strings = self.read(split, &mut |row| {
                    if let Some((numbers, _)) = numbers {
                        for id in &mut row[..self.ids] {
                            *id = *numbers.get(*id as usize).ok_or_else(Error::input_changed)?;
                        }
                    }
                    if input.removes_vertices() && !row[..self.ids].iter().all(stays) {
                        return Ok(());
                    }
                    if input.reverse {
                        row[..self.ids].reverse();
                    }
                    if both_ways && self.ids == 2 {
                        sender.send(row)?;
                        row.swap(0, 1);
                    }
                    sender.send(row)
                })?;
                numbers
                    .is_none_or(|&(_, digest)| digest == strings.digest())
                    .then_some(())
                    .ok_or_else(Error::input_changed)
            },
        )
    }

    /// Reads the `splits` once for their strings. Each goes to its run, and its number comes back to a home of this member.
    fn number_strings(&self, splits: Vec<usize>) -> Result<BTreeMap<usize, SplitNumbers>> {
        let Tables { assignment, budget, plan, .. } = *self.tables;
        let asker = Asker::new(budget, assignment);
        let has_room = |bytes| asker.has_room(bytes);
        let all_to_all = AllToAll::new(&assignment.mesh, &assignment.plan.owners, &has_room, &|_| {});
        let by_split = Mutex::new(BTreeMap::new());
        let read = |split| {
            let table = self.read(split, &mut |_| Ok(()))?;
            budget.admit_on_each_thread(assignment, (table.count() * 4 * size_of::<u64>()) as u64)?;
            by_split.lock().insert(split, (vec![u64::MAX; table.count()], table.digest()));
            let record = |number| [number, all_to_all.own[0] as u64, (split as u64) << 32 | number];
            let records = (0..table.count() as u64).map(record).collect();
            Ok((table, records))
        };
        let rules = Rules {
            url: String::new(),
            values: None,
            allows_copies: false,
            counts_missing: false,
            keeps_repeats: true,
        };
        let found = strings::look_up(assignment, budget, plan, splits, read, &rules)?;
        let answers = all_to_all.step(found, |(records, _), outbox: &mut Outbox<2>| {
            Ok(records
                .into_iter()
                .try_for_each(|[number, home, asked]| outbox.send_to(home as usize, [number, asked]))?)
        });
        let mut by_split = by_split.into_inner();
        let answers = answers.map_err(|stop| match stop {
            Stop::Failed(error) => error,
            Stop::NoRoom => asker.give_up(),
        })?;
        for answers in answers.delivered {
            answers.for_each(|_, [number, asked]| {
                let place = by_split
                    .get_mut(&((asked >> 32) as usize))
                    .and_then(|it| it.0.get_mut(asked as u32 as usize));
                place.map(|place| *place = number).ok_or_else(Error::malformed_frame)
            })?;
        }
        Ok(by_split)
    }

    /// Hands each row to `take` once, even if the read starts again. String ids have the numbers of the table that it returns.
    fn read(&self, split: usize, take: &mut dyn FnMut(&mut [u64]) -> Result<()>) -> Result<Table> {
        let (Tables { assignment, job, budget, .. }, table) = (*self.tables, RefCell::new(Table::default()));
        let number_of = |id: &str| table.borrow_mut().number_of(id.as_bytes()).into();
        let (strings, mut taken_rows) = (job.spec.input.ids.are_strings().then_some(&number_of as _), 0u64);
        let mut read = || {
            let (mut rows, mut taken) = (0, assignment.check());
            self.reader.read(&self.splits[split], strings, &mut |row| {
                rows += 1;
                if rows > taken_rows && taken.is_ok() {
                    taken_rows = rows;
                    taken = table
                        .borrow_mut()
                        .admit_growth(|bytes| budget.admit_on_each_thread(assignment, bytes))
                        .and_then(|()| take(row));
                }
                if taken.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
            })?;
            Ok(taken)
        };
        assignment.retry(Need::Essential, || self.decoders.run(&mut read)?)?;
        Ok(table.into_inner())
    }
}
