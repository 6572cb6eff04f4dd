//! Brings the job's tables of initial values, seeds and targets from their files to their vertices.
//!
//! Invariant: nothing of this is kept. Every attempt that starts at superstep 0 reads the same versions of the
//! files again, and any other has a checkpoint that no longer needs them.

mod context;
mod copies;
mod join;
mod pairs;
mod properties;
mod rows;

pub use self::context::{TableFiles, Tables};
use lockstep_engine::{Error, InitialValues, Result};
use lockstep_protocol::{JobSetup, MissingIds, VertexTable};
use lockstep_store::Store;

use self::join::{Joined, Matches, join};
pub(super) use self::rows::Rows;
use crate::all_to_all::{AllToAll, Outbox, Stop};
use crate::member::Assignment;
use crate::memory::{self, Asker, Budget};
use crate::strings;

/// The vertices of each shard that are seeds, with their weights.
type Seeds = Vec<Vec<(u32, f64)>>;

/// Measures the job's tables, so that any refusal's advice allows for them, and for values that have a `growth_by_seeds`.
/// All members call this together.
pub fn foresee_tables(
    assignment: &Assignment,
    job: &JobSetup,
    store: &Store,
    budget: &Budget,
    growth_by_seeds: Option<(u64, u64)>,
) -> Result<()> {
    let measure = |table| rows::measure(assignment, job, store, budget, table);
    let (seeds, targets) = (measure(VertexTable::Seeds)?, measure(VertexTable::Targets)?);
    [seeds, targets, measure(VertexTable::Initial)?]
        .into_iter()
        .flatten()
        .for_each(|size| budget.foresee_table(size));
    if let Some((bytes, seed_bytes)) = growth_by_seeds {
        let values = targets.map_or(u64::MAX, |it| it.rows);
        budget.foresee_growth(values, bytes + seeds.map_or(0, |it| it.rows) * seed_bytes);
    }
    Ok(())
}

impl Tables<'_> {
    /// Also returns the seeds that were passed over.
    pub fn read(&self) -> Result<(InitialValues, MissingIds)> {
        let initial = self.join(VertexTable::Initial, |all_to_all, vertices, matches| {
            all_to_all.admit(vertices as u64 * InitialValues::VERTEX_BYTES)?;
            let mut values = vec![None; vertices];
            matches.for_each(|vertex, number| values[vertex as usize] = Some(number))?;
            Ok(values)
        })?;
        let (seeds, missing_seeds) = self.seeds()?;
        let targets = self.join(VertexTable::Targets, |all_to_all, _, matches| {
            matches.sorted(all_to_all, |vertex, _| vertex)
        })?;
        if let Some(table) = self.job.spec.input.targets.as_ref().filter(|_| targets.missing.count > 0) {
            return Err(Error::fatal(format!("{} has {}; remove such targets", table.url, targets.missing)));
        }
        Ok((InitialValues { by_shard: initial.by_shard, seeds, targets: targets.by_shard }, missing_seeds))
    }

    /// The weights are scaled to sum to 1.
    pub fn seeds(&self) -> Result<(Seeds, MissingIds)> {
        let Some(table) = &self.job.spec.input.seeds else { return Ok(Default::default()) };
        let Joined { mut by_shard, missing, count, sum } = self
            .join(VertexTable::Seeds, |all_to_all, _, matches| {
                matches.sorted(all_to_all, |vertex, weight| (vertex, f64::from(weight)))
            })?;
        let why = match (count, missing.count) {
            (0, 0) => "has no rows".to_owned(),
            (0, _) => format!("has only {missing}"),
            (_, 1..) if !self.job.spec.input.skips_missing_seeds => {
                format!("has {missing}; to pass over such seeds, give --missing-seeds skip")
            }
            _ if !sum.is_normal() => format!("gives its vertices weights that sum to {sum:e}; rescale them"),
            _ => {
                by_shard.iter_mut().flatten().for_each(|(_, weight)| *weight /= sum);
                return Ok((by_shard, missing));
            }
        };
        Err(Error::fatal(format!("the table of seeds {} {why}", table.url)))
    }

    /// `finish` is given the number of vertices in each shard, and the rows that name any of them.
    fn join<T: Send>(
        &self,
        table: VertexTable,
        finish: impl Fn(&AllToAll, usize, Matches) -> Result<T, Stop> + Sync,
    ) -> Result<Joined<T>> {
        let Tables { assignment, budget, plan, .. } = *self;
        let Some(rows) = Rows::open(self.files(), table, Some(self.ids))? else {
            return Ok(Joined::default());
        };
        let asker = Asker::new(budget, assignment);
        let has_room = |bytes| asker.has_room(bytes);
        let all_to_all = AllToAll::new(&assignment.mesh, &assignment.plan.owners, &has_room, &|_| {});
        let homed = if self.job.spec.input.ids.are_strings() {
            let read = |split| rows.read_strings(split);
            let numbered = strings::look_up(assignment, budget, plan, rows.own_splits(), read, &rows.rules)?;
            all_to_all.step(numbered, |(records, missing), outbox: &mut Outbox<3>| {
                records.into_iter().try_for_each(|record| outbox.send(record))?;
                Ok(missing)
            })
        } else {
            all_to_all.step(rows.own_splits(), |split, outbox| {
                Ok(rows.read(split, &mut |record| outbox.send(record))?)
            })
        };
        let joined =
            homed.and_then(|homed| join(&all_to_all, plan, homed, &rows.rules, finish)).and_then(|joined| {
                all_to_all.map(rows.own_splits(), |split| Ok(rows.check_unchanged(split)?)).map(|_| joined)
            });
        memory::free_eagerly();
        joined.map_err(|stop| match stop {
            Stop::Failed(error) => error,
            Stop::NoRoom => asker.give_up(),
        })
    }
}
