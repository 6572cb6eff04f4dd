//! A distributed hash join of a table's rows with the vertices.
//!
//! A row and its vertex meet at the home of their id, since the owner of a renumbered vertex does not follow from its
//! name. No member holds more than its share of either. The ids of a short table go to all members first, which is
//! known as a semi-join, so that only the vertices that it names need to travel.

use lockstep_engine::{Error, Plan};
use lockstep_program::{DoubleDouble, Number, Sum, combine_all};
use lockstep_protocol::MissingIds;
use rustc_hash::FxHashSet;

use super::rows::number_in;
use crate::all_to_all::{AllToAll, RecordBatches, Step, Stop};
use crate::strings::{Record, Rules};

/// Each member holds the ids of a table of up to so many rows, in about 1 MiB.
const SHORT_TABLE_ROWS: u64 = 1 << 16;

/// All but `by_shard` is of the whole table, and the same on all members.
pub struct Joined<T> {
    pub by_shard: Vec<T>,
    pub missing: MissingIds,
    /// How many vertices the table names, and the sum of their numbers.
    pub count: u64,
    pub sum: f64,
}

impl<T> Default for Joined<T> {
    fn default() -> Self {
        Joined { by_shard: Vec::new(), missing: MissingIds::default(), count: 0, sum: 0.0 }
    }
}

/// The rows for the vertices of one shard.
pub struct Matches {
    records: RecordBatches<3>,
    vertices: usize,
}

impl Matches {
    pub fn for_each(&self, mut take: impl FnMut(u32, Number)) -> Result<(), Error> {
        self.records.for_each(|_, record| {
            let vertex =
                Some(record[0]).filter(|&it| it < self.vertices as u64).ok_or_else(Error::malformed_frame)?;
            take(vertex as u32, number_in(record));
            Ok(())
        })
    }

    /// Returns an item for each, in ascending order of vertex.
    pub fn sorted<T>(&self, all_to_all: &AllToAll, item: impl Fn(u32, Number) -> T) -> Result<Vec<T>, Stop> {
        all_to_all.admit(self.records.records() * (size_of::<(u32, Number)>() + size_of::<T>()) as u64)?;
        let mut all = Vec::with_capacity(self.records.records() as usize);
        self.for_each(|vertex, number| all.push((vertex, number)))?;
        all.sort_unstable_by_key(|&(vertex, _)| vertex);
        Ok(all.iter().map(|&(vertex, number)| item(vertex, number)).collect())
    }
}

/// `rows` have come to their homes, and their senders have found some ids to be missing already. This member's homes
/// are in the order of its shards.
pub fn join<T: Send>(
    all_to_all: &AllToAll,
    plan: &Plan,
    rows: Step<MissingIds, 3>,
    rules: &Rules,
    finish: impl Fn(&AllToAll, usize, Matches) -> Result<T, Stop> + Sync,
) -> Result<Joined<T>, Stop> {
    let listed =
        (rows.records_sent <= SHORT_TABLE_ROWS).then(|| all_ids(all_to_all, &rows.delivered)).transpose()?;
    let questions = all_to_all.step(&plan.shards, |shard, outbox| {
        outbox.set_label(shard.id.0.into())?;
        let original_ids = shard.original_ids().iter().zip(0..);
        let mut wanted =
            original_ids.filter(|(name, _)| listed.as_ref().is_none_or(|ids| ids.contains(name)));
        Ok(wanted.try_for_each(|(name, vertex)| outbox.send([name, vertex]))?)
    })?;
    let answers = all_to_all.step(
        rows.delivered.into_iter().zip(questions.delivered),
        |(rows, questions), outbox| {
            all_to_all.admit(rows.records() * (size_of::<Record>() as u64 + 1))?;
            let mut rows = rows.sorted()?;
            rules.remove_repeats(&mut rows, |id| plan.signedness.number(id).to_string())?;
            let mut is_found = vec![false; rows.len()];
            questions.for_each(|asker, [name, vertex]| {
                match rows.binary_search_by_key(&name, |row| row[0]) {
                    Ok(row) => {
                        is_found[row] = true;
                        outbox.send_to(asker as usize, [vertex, rows[row][1], rows[row][2]])
                    }
                    Err(_) => Ok(()),
                }
            })?;
            let those =
                |found| rows.iter().zip(&is_found).filter(move |row| *row.1 == found).map(|row| *row.0);
            let mut missing = MissingIds::default();
            those(false).for_each(|row| missing.add(plan.signedness.number(row[0])));
            Ok((missing, sum_of(those(true).map(|row| f64::from(number_in(row)).into()))))
        },
    )?;
    let by_shard = all_to_all.map(plan.shards.iter().zip(answers.delivered), |(shard, records)| {
        finish(all_to_all, shard.ids.len(), Matches { records, vertices: shard.ids.len() })
    })?;
    let (missing, sums): (Vec<_>, Vec<_>) = answers.results.into_iter().unzip();
    let missing = missing.into_iter().chain(rows.results).fold(MissingIds::default(), MissingIds::merge);
    let own = (missing, sum_of(sums));
    let (missing, sum) = all_to_all.mesh.all_reduce(own, |a, b| (a.0.merge(b.0), sum_of([a.1, b.1])))?;
    Ok(Joined { by_shard, missing, count: answers.records_sent, sum: sum.into() })
}

/// The sum does not depend on how the rows are divided among the members.
fn sum_of(terms: impl IntoIterator<Item = DoubleDouble>) -> DoubleDouble {
    combine_all::<_, Sum<DoubleDouble>>(terms.into_iter())
}

fn all_ids(all_to_all: &AllToAll, rows: &[RecordBatches<3>]) -> Result<FxHashSet<u64>, Stop> {
    let own = all_to_all.map(rows, |rows| Ok(Vec::from_iter(rows.sorted()?.iter().map(|row| row[0]))))?;
    Ok(all_to_all.mesh.all_gather(own.concat())?.into_iter().flatten().collect())
}
