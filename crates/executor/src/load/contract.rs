//! Takes the place of the shuffle and the build in a job that contracts its graph.
//!
//! A partition of such a job has only its vertices, which depend on the input alone. The links depend on who has read which
//! split, so they are state: an attempt gets all of them either here or from a checkpoint.

use std::sync::Arc;

use lockstep_engine::{Exchange, Links, PagedPartition, Result, parallel_map_on};
use lockstep_graph::Partition;
use lockstep_protocol::Activity;
use parking_lot::Mutex;

use super::Survey;
use super::progress::{BUILDING, ProgressRange, SHUFFLING};
use super::read::Runs;
use super::survey::Surveyor;
use crate::member::Event;
use crate::memory;

/// Builds this member's `wanted` partitions, and returns their links. All members call this together.
pub fn run(
    &Surveyor { assignment, budget, spools, share, .. }: &Surveyor,
    survey: &Survey,
    wanted: &[bool],
    strings: Runs,
) -> Result<Links> {
    let (mut strings, room) = strings
        .admitted_by(assignment, spools, |bytes| budget.admit_contracting(assignment, survey, bytes))?;

    assignment.begin(Activity::Shuffle);
    let (mesh, owners, pager) = (&assignment.mesh, &assignment.plan.owners[..], budget.pager);
    let exchange = Exchange { mesh, partitioning: &survey.partitioning, owners, pager };
    let (queue, progress_range) =
        (Mutex::new(share.splits.iter()), ProgressRange::new(assignment, SHUFFLING, share.splits.len()));
    let next_split = || queue.lock().next().copied();
    let links = memory::allowing_huge_pages(|| {
        Links::from_input(exchange, wanted, room.table_bytes, &|contract| {
            while let Some(split) = next_split() {
                (share.replay)(split, &mut |chunk| assignment.check().and_then(|()| contract(chunk)))?;
                spools.mark_shuffled(split);
                progress_range.step();
            }
            Ok(())
        })
    })?;

    assignment.begin(Activity::Build);
    let missing = assignment.partitions().enumerate().filter(|(_, id)| wanted[id.index()]);
    let missing = Vec::from_iter(missing.map(|(nth, id)| (nth, id, strings.remove(&id).unwrap_or_default())));
    let progress_range = ProgressRange::new(assignment, BUILDING, missing.len());
    parallel_map_on(room.numberers, missing, |memory, (nth, id, strings)| {
        let partition = Partition { strings, ..Partition::without_edges(links.vertices(nth, memory)?) };
        assignment.tell(Event::PartitionBuilt(
            id,
            Arc::new(PagedPartition::new(partition, &survey.partitioning, pager)?),
        ));
        progress_range.step();
        Ok(())
    })?;
    Ok(links)
}
