//! What a job lacks for its next attempt, in words for its user, and whether it can come by that.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use lockstep_protocol::{Footprint, WorkerInfo};

use super::partitions::{are_enough, capacity, usable_bytes};
use super::placer::{PlacementOutcome, Placer};
use super::worker_set::Shortage;
use crate::ledger::Start;
use crate::periods::beat_interval;

impl Shortage {
    /// A job that `is_too_large` fails if no set of the cluster's workers has the memory for it.
    pub fn explain(self, placer: &Placer, is_too_large: bool, may_wait: bool) -> PlacementOutcome {
        let Placer { record, exclusions, context, .. } = *placer;
        let start = record.started();
        let need = match self {
            Shortage::Workers { have } => {
                format!(
                    "the job needs at least {} workers, and has {have}; it will resume when more join or are free",
                    start.min_workers
                )
            }
            Shortage::Memory { footprint, room } => {
                let mut known = known_workers(placer);
                // One that is restarting, or has yet to find a new leader, may be larger than all of these.
                let membership = context.membership;
                let awaits_absentees = may_wait
                    && (known.len() < membership.most_workers() as usize
                        || !membership.arrivals_have_stopped(beat_interval(context.config.failure_timeout)));
                // The best worker set that the job could hope for, if those that it lacks are as large as the largest.
                let most = if placer.may_grow() { known.len().min(start.partitions as usize) } else { 0 };
                known.resize(most.max(start.workers as usize), known[0]);
                let scratch_bytes =
                    context.membership.joined_for(record).map(|it| placer.scratch_bytes_of(it)).max();
                let scratch_bytes = scratch_bytes.unwrap_or(u64::MAX).min(known[0].scratch_bytes);
                let need = describe_need(start, footprint, &WorkerInfo { scratch_bytes, ..known[0].clone() });
                let capacities = known.iter().map(|worker| capacity(Some(footprint), worker));
                if is_too_large && !are_enough(start, capacities) && !awaits_absentees {
                    return PlacementOutcome::Impossible(format!(
                        "the graph does not fit in memory: it needs {need}"
                    ));
                }
                let partitions = u64::from(start.partitions);
                match room < partitions {
                    true => format!(
                        "the workers left have memory for {room} of {partitions} partitions; the job needs {need}"
                    ),
                    false => format!("too few workers have memory for any partition; the job needs {need}"),
                }
            }
        };
        let otherwise = match placer.is_outdated() {
            true => "it will soon run again from its input",
            false => "cancel the job and submit it again with --retry",
        };
        let need = match context.membership.describe_others(start.build) {
            Some(others) => format!(
                "{need}; the job began with build {} and can use no other, but {others}; start workers of the job's \
                 build, or {otherwise}",
                start.build
            ),
            None => need,
        };
        let excluded = context.membership.joined().find_map(|worker| exclusions.on(worker));
        PlacementOutcome::Pause(match excluded {
            Some(exclusion) => format!("{need} ({}, and will be tried again)", exclusion.reason),
            None => need,
        })
    }
}

/// Largest first. Busy workers and lost members count.
fn known_workers<'a>(&Placer { record, attempt, context, .. }: &Placer<'a>) -> Vec<&'a WorkerInfo> {
    let known = attempt.workers().chain(context.membership.joined_for(record));
    let known = known.filter(|worker| worker.build == record.started().build);
    let by_name: BTreeMap<_, _> = known.map(|worker| (&worker.name, worker)).collect();
    let mut workers = Vec::from_iter(by_name.into_values());
    workers.sort_by_key(|worker| Reverse(usable_bytes(worker)));
    workers
}

/// Returns the least limits under which a worker has the [`capacity`] for its share, whatever later stages of loading may find.
fn describe_need(start: &Start, footprint: Footprint, largest: &WorkerInfo) -> String {
    let (footprint, each) = (footprint.beyond_doubt(), start.partitions.div_ceil(start.workers));
    let admits = |memory_bytes, scratch_bytes| {
        capacity(Some(footprint), &WorkerInfo { memory_bytes, scratch_bytes, ..largest.clone() }) >= each
    };
    let mut memory = least_mebibytes(|bytes| admits(bytes, u64::MAX));
    // Where scratch space is short, the memory that the workers have beyond the least lowers what they need of it.
    if !admits(memory << 20, largest.scratch_bytes) {
        memory = least_mebibytes(|bytes| bytes >= largest.memory_bytes && admits(bytes, u64::MAX));
    }
    let mut more_room = format!("{} workers with --memory {memory}MiB", start.workers);
    if let scratch @ 1.. = least_mebibytes(|bytes| admits(memory << 20, bytes)) {
        more_room += &format!(" and {scratch}MiB of scratch space each");
    }
    let capacity = capacity(Some(footprint), largest);
    match start.partitions.div_ceil(capacity.max(1)).max(start.min_workers) {
        workers if capacity == 0 || workers == start.workers => more_room,
        workers => {
            format!("{more_room}, or about {workers} with {}MiB", largest.memory_bytes.div_ceil(1 << 20))
        }
    }
}

/// Bisects for a number of mebibytes that is enough, while one less is not.
fn least_mebibytes(is_enough: impl Fn(u64) -> bool) -> u64 {
    let (mut least, mut enough) = (0u64, u64::MAX >> 20);
    while least < enough {
        let middle = least.midpoint(enough);
        if is_enough(middle << 20) { enough = middle } else { least = middle + 1 }
    }
    enough
}
