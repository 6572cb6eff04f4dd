//! Fetches the strings for the ids in this member's results: its vertices' own, and those that are values.
//!
//! A shard asks for each id once, so a label that half of the graph shares costs one string for each shard.
//! Strings that this member keeps itself are read in place.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lockstep_engine::{Computation, EMPTY_STRING_ID, Error, Plan, Result};
use lockstep_formats::as_list_item;
use lockstep_graph::{Packed, Strings};
use lockstep_program::{Cell, Column, NamedColumn, Rows};

use super::exchange::{StringBatch, exchange};
use super::{Bounds, runs};
use crate::member::Assignment;
use crate::memory::{Budget, free_eagerly, return_code_pages};

const IDS_A_BATCH: usize = 1 << 14;
const BATCH_ROWS: usize = 1 << 10;

pub struct Spellings<'a> {
    id_columns: &'a [&'a str],
    /// These are this member's runs, each with its first id, ascending.
    own_runs: Vec<(u64, &'a Strings)>,
    /// These have the other members' strings, with their ids, ascending.
    by_shard: Vec<Vec<StringBatch>>,
    /// For each shard, this is the length of the longest string that it takes from this member's runs.
    longest_own_bytes: Vec<AtomicUsize>,
}

impl<'a> Spellings<'a> {
    /// All members call this together.
    pub fn fetch(
        assignment: &Assignment,
        budget: &Budget,
        plan: &'a Plan,
        computation: &dyn Computation,
        id_columns: &'a [&'a str],
    ) -> Result<Self> {
        // The strings may fill the limit, which has no room for the code that has computed.
        return_code_pages();
        // Buffers of long strings come in all sizes, and would leave holes in a heap that keeps what is freed.
        free_eagerly();
        let bounds = Bounds::agree(&assignment.mesh, runs(plan))?;
        let own_runs = BTreeMap::from_iter(runs(plan));
        let longest_own_bytes = Vec::from_iter(plan.shards.iter().map(|_| AtomicUsize::new(0)));
        let asked = exchange(assignment, budget, (0..plan.shards.len()).collect(), |shard, send| {
            let ids = ids_in_results(plan, computation, shard, id_columns)?;
            let mut rest = &ids[..];
            while let Some(&first) = rest.first() {
                let run = bounds.run_of(first).ok_or_else(|| {
                    Error::fatal(format!(
                        "the program declares that {id_columns:?} hold ids, but {first} is no vertex"
                    ))
                })?;
                let count = rest.partition_point(|&id| id < bounds.0[run.index() + 1]).min(IDS_A_BATCH);
                let ids = rest.split_off(..count).expect("a part of the rest");
                if let Some(mut cursor) = own_runs.get(&run).map(|strings| strings.cursor()) {
                    let lengths = ids.iter().map(|id| cursor.get((id - bounds.first_of(run)) as usize).len());
                    longest_own_bytes[shard].fetch_max(lengths.max().unwrap_or(0), Relaxed);
                    continue;
                }
                let batch =
                    StringBatch { reply_to: shard, numbers: Packed::new(ids), ..StringBatch::default() };
                send(assignment.plan.owners[run.index()], run.index(), batch)?;
            }
            Ok(())
        })?;
        let mut answered = exchange(assignment, budget, runs(plan).collect(), |(id, run), send| {
            for (member, StringBatch { reply_to: shard, numbers, .. }) in
                asked.get(&id.index()).into_iter().flatten()
            {
                let mut unanswered = numbers.iter();
                for strings in run.pieces(numbers.iter().map(|it| (it - bounds.first_of(id)) as usize)) {
                    let numbers = Packed::new(&unanswered.by_ref().take(strings.len()).collect::<Vec<_>>());
                    send(*member, *shard, StringBatch { numbers, strings, ..StringBatch::default() })?;
                }
            }
            Ok(())
        })?;
        let by_shard = (0..plan.shards.len()).map(|shard| {
            let mut batches: Vec<StringBatch> =
                answered.remove(&shard).into_iter().flatten().map(|it| it.1).collect();
            batches.sort_unstable_by_key(|batch| batch.numbers.get(0));
            batches
        });
        let own_runs = own_runs.into_iter().map(|(id, run)| (bounds.first_of(id), run)).collect();
        Ok(Spellings { id_columns, own_runs, by_shard: by_shard.collect(), longest_own_bytes })
    }

    pub fn longest_bytes(&self, shard: usize) -> usize {
        let lengths = self.by_shard[shard].iter().flat_map(|batch| {
            let mut cursor = batch.strings.cursor();
            (0..batch.strings.len()).map(move |place| cursor.get(place).len())
        });
        lengths.fold(self.longest_own_bytes[shard].load(Relaxed), usize::max)
    }

    /// How many ids each of these rows has in lists, unless no column is a list of ids.
    pub fn count_listed(
        &self,
        computation: &dyn Computation,
        shard: usize,
        vertices: Range<usize>,
    ) -> Option<Vec<usize>> {
        let count_in = |cell: &Cell| {
            let mut count = 0;
            cell.for_each_id(&mut |_| count += 1);
            count
        };
        let lengths = |(name, column): NamedColumn| match column {
            _ if !self.id_columns.contains(&name) => None,
            Column::Text(lists) => Some(Vec::from_iter(lists.iter().map(|list| items(list).count()))),
            Column::Nested(_, cells) => Some(cells.iter().map(count_in).collect()),
            _ => None,
        };
        computation.results(shard, 0..0).columns.into_iter().find_map(lengths)?;
        let mut counts = vec![0; vertices.len()];
        let Rows { vertices, columns } = computation.results(shard, vertices);
        for (row, length) in columns.into_iter().filter_map(lengths).flat_map(|it| it.into_iter().enumerate())
        {
            counts[vertices.as_ref().map_or(row, |indices| indices[row])] += length;
        }
        Some(counts)
    }

    /// Turns a column of a shard's output to strings, if it holds ids.
    pub fn spell(&self, shard: usize, name: &str, column: &mut Column) {
        if name != "id" && !self.id_columns.contains(&name) {
            return;
        }
        let batches = &self.by_shard[shard];
        let mut cursors: Vec<_> = batches.iter().map(|batch| batch.strings.cursor()).collect();
        let mut own_cursors = Vec::from_iter(self.own_runs.iter().map(|(_, run)| run.cursor()));
        let mut string_of = |id: u64| {
            if id == EMPTY_STRING_ID {
                return String::new();
            }
            let nth = self.own_runs.partition_point(|(first, run)| first + run.len() as u64 <= id);
            let string = match self.own_runs.get(nth).and_then(|&(first, _)| id.checked_sub(first)) {
                Some(place) => own_cursors[nth].get(place as usize),
                None => {
                    let nth = batches.partition_point(|batch| batch.numbers.get(0) <= id) - 1;
                    cursors[nth].get(batches[nth].numbers.find(0, id).expect("every other id was asked for"))
                }
            };
            String::from_utf8(string.to_vec()).expect("it was read as UTF-8")
        };
        match column {
            Column::U64(ids) => *column = Column::Text(ids.iter().map(|&id| string_of(id)).collect()),
            Column::Text(lists) => {
                for list in lists {
                    let ids = items(list).map(|id| id.expect("it was read as an id when it was asked for"));
                    *list = Vec::from_iter(ids.map(|id| as_list_item(&string_of(id)))).join(" ");
                }
            }
            Column::Lists { items, .. } => self.spell(shard, name, items),
            Column::Nested(_, cells) => {
                cells.iter_mut().for_each(|cell| cell.replace_ids(&mut |id| Cell::Text(string_of(id))))
            }
            Column::I64(_) | Column::F64(_) => unreachable!("such a program is refused before it starts"),
        }
    }
}

/// Ascending, and each once.
fn ids_in_results(
    plan: &Plan,
    computation: &dyn Computation,
    shard: usize,
    id_columns: &[&str],
) -> Result<Vec<u64>> {
    let (original_ids, mut ids) = (plan.shards[shard].original_ids(), Vec::new());
    let mut most_ids = 4 * plan.shards[shard].ids.len();
    for batch in computation.batches(shard, BATCH_ROWS) {
        // Vertices that give many rows repeat their ids.
        if ids.len() > most_ids {
            ids.sort_unstable();
            ids.dedup();
            most_ids = most_ids.max(2 * ids.len());
        }
        let rows = computation.results(shard, batch.clone());
        match rows.vertices {
            None => ids.extend(original_ids.slice(batch)),
            Some(indices) => ids.extend(indices.into_iter().map(|nth| original_ids.get(batch.start + nth))),
        }
        for (name, column) in rows.columns {
            match column.items() {
                Column::Text(lists) if id_columns.contains(&name) => {
                    for item in lists.iter().flat_map(|list| items(list)) {
                        ids.push(item.map_err(|item| {
                            Error::fatal(format!(
                                "the program declares that {name} holds ids, but {item:.40} is no vertex"
                            ))
                        })?);
                    }
                }
                _ if id_columns.contains(&name) => column.for_each_id(&mut |id| ids.push(id)),
                _ => {}
            }
        }
    }
    ids.sort_unstable();
    ids.dedup();
    ids.retain(|&id| id != EMPTY_STRING_ID);
    Ok(ids)
}

/// The ids in a list, or else the text of an item that is none.
fn items(list: &str) -> impl Iterator<Item = Result<u64, &str>> {
    list.split_whitespace().map(|item| item.parse().map_err(|_| item))
}
