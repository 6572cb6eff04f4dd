//! Finds the numbers of the strings in a table's rows. Each row goes to the run that would have its string.

use lockstep_engine::{Error, Plan, Result, parallel_map};
use lockstep_graph::{Packed, Strings};
use lockstep_protocol::{MissingIds, PartitionId};

use super::exchange::{StringBatch, exchange};
use super::{Bounds, Sorted, Table, runs};
use crate::member::Assignment;
use crate::memory::Budget;

/// An id, and two numbers that go with it.
pub type Record = [u64; 3];

/// What a table may hold.
pub struct Rules {
    pub url: String,
    /// What its values are called, if it has any. An id may then have only one.
    pub values: Option<&'static str>,
    /// Whether a row may come again with the same value.
    pub allows_copies: bool,
    /// Whether anybody will ask which of its ids are no vertices.
    pub counts_missing: bool,
    /// Whether an id may have any number of rows, which all stay.
    pub keeps_repeats: bool,
}

impl Rules {
    /// Leaves one of the sorted `rows` for each id, or fails if their values would have to be chosen from.
    pub fn remove_repeats(&self, rows: &mut Vec<Record>, name: impl FnOnce(u64) -> String) -> Result<()> {
        if self.allows_copies {
            rows.dedup();
        }
        if let Some(values) = self.values
            && let Some([[id, ..], _]) = rows.windows(2).find(|pair| pair[0][0] == pair[1][0])
        {
            return Err(Error::fatal(format!(
                "{} gives {} two {values}; leave one out",
                self.url,
                name(*id)
            )));
        }
        if !self.keeps_repeats {
            rows.dedup_by_key(|row| row[0]);
        }
        Ok(())
    }
}

/// Returns for each of this member's runs the records whose strings it has, with the job's numbers, and the strings
/// that it lacks. `read` gives a split's strings and its records, which have that table's numbers.
///
/// All members call this together.
pub fn look_up(
    assignment: &Assignment,
    budget: &Budget,
    plan: &Plan,
    splits: Vec<usize>,
    read: impl Fn(usize) -> Result<(Table, Vec<Record>)> + Sync,
    rules: &Rules,
) -> Result<Vec<(Vec<Record>, MissingIds)>> {
    let (bounds, firsts) = (Bounds::agree(&assignment.mesh, runs(plan))?, first_strings(assignment, plan)?);
    let mut asked = exchange(assignment, budget, splits, |split, send| {
        let (table, mut records) = read(split)?;
        let Sorted { strings, places } = table.into_sorted();
        records.iter_mut().for_each(|record| record[0] = places[record[0] as usize].into());
        records.sort_unstable();
        let ends =
            firsts.iter().skip(1).map(|(_, first)| strings.search(first).unwrap_or_else(|place| place));
        let mut rest = &records[..];
        for ((run, _), end) in firsts.iter().zip(ends.chain([strings.len()])) {
            let count = rest.partition_point(|record| record[0] < end as u64);
            let mut of_run = rest.split_off(..count).expect("a part of the rest");
            for strings in strings.pieces(of_run.iter().map(|record| record[0] as usize)) {
                let piece = of_run.split_off(..strings.len()).expect("a record for each string");
                let numbers = Packed::new(&Vec::from_iter(piece.iter().flat_map(|it| [it[1], it[2]])));
                send(
                    assignment.plan.owners[run.index()],
                    run.index(),
                    StringBatch { numbers, strings, reply_to: 0 },
                )?;
            }
        }
        Ok(())
    })?;
    let asked =
        Vec::from_iter(runs(plan).map(|(id, run)| (id, run, asked.remove(&id.index()).unwrap_or_default())));
    parallel_map(asked, |(), (id, run, batches)| {
        let rows: usize = batches.iter().map(|(_, batch)| batch.strings.len()).sum();
        // Any number of rows may name strings that the run lacks, and those take no record.
        let (admit, rows) = (|bytes| budget.admit_on_each_thread(assignment, bytes), rows.min(run.len()));
        admit((rows * size_of::<Record>()) as u64)?;
        let (mut records, mut lacking) = (Vec::with_capacity(rows), Table::default());
        let mut missing = MissingIds::default();
        for (_, StringBatch { numbers, strings, .. }) in batches {
            let (mut cursor, mut finder) = (strings.cursor(), Finder::new(run));
            for row in 0..strings.len() {
                let string = cursor.get(row);
                if let Some(place) = finder.find(string) {
                    if records.len() == records.capacity() {
                        admit(size_of_val::<[Record]>(&records) as u64)?;
                    }
                    records.push([
                        bounds.first_of(id) + place as u64,
                        numbers.get(2 * row),
                        numbers.get(2 * row + 1),
                    ]);
                } else if rules.counts_missing && u64::from(lacking.number_of(string)) == missing.count {
                    missing.add(String::from_utf8_lossy(string));
                }
            }
            lacking.admit_growth(admit)?;
        }
        records.sort_unstable();
        rules.remove_repeats(&mut records, |number| {
            format!(
                "{:?}",
                String::from_utf8_lossy(run.cursor().get((number - bounds.first_of(id)) as usize))
            )
        })?;
        Ok((records, missing))
    })
}

/// Returns the first string of each run that has any, in order.
fn first_strings(assignment: &Assignment, plan: &Plan) -> Result<Vec<(PartitionId, Vec<u8>)>> {
    let own =
        runs(plan).filter(|(_, run)| !run.is_empty()).map(|(id, run)| (id, run.cursor().get(0).to_vec()));
    let mut all = assignment.mesh.all_gather(Vec::from_iter(own))?.concat();
    all.sort_unstable();
    Ok(all)
}

/// Finds ascending strings in a run. A table of initial values has nearly all of them, so the next is mostly near.
struct Finder<'a> {
    run: &'a Strings,
    cursor: lockstep_graph::StringCursor<'a>,
    /// No later string lies before this place.
    place: usize,
}

impl<'a> Finder<'a> {
    /// A binary search decodes about this many strings.
    const MOST_STEPS: usize = 32;

    fn new(run: &'a Strings) -> Self {
        Finder { run, cursor: run.cursor(), place: 0 }
    }

    fn find(&mut self, string: &[u8]) -> Option<usize> {
        let near = self.place..self.run.len().min(self.place + Self::MOST_STEPS);
        let found = near.into_iter().find(|&place| self.cursor.get(place) >= string);
        self.place = found.unwrap_or_else(|| self.run.search(string).unwrap_or_else(|place| place));
        (self.place < self.run.len() && self.cursor.get(self.place) == string).then_some(self.place)
    }
}
