//! Has another worker read a stored segment that a member calls corrupt, so that one faulty machine cannot discard a checkpoint.

use lockstep_protocol::{Incarnation, SegmentName, WorkerInfo};

use super::catalogue::Catalogue;
use super::holder_wait::HolderWait;
use super::upload;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;

/// Tells the `attempt` of a verdict, or returns the worker that is to give one, with the segment and its path. If no worker can,
/// the file is given up only after the job has tried it for as long as the work in it took.
pub(super) fn seek(
    catalogue: &Catalogue,
    attempt: &mut LiveAttempt,
    wait: &HolderWait,
    context: &Context,
) -> Option<(Incarnation, (SegmentName, String))> {
    let (segment, path) = attempt.unverified_segment().map(|(segment, path)| (segment, path.clone()))?;
    let complainers = Vec::from_iter(attempt.complaints_of_damage().map(|(rank, _)| attempt.worker(rank)));
    // A worker may share a fault with those on its machine, and the uploader may have the file in its cache.
    let bias = |worker: &WorkerInfo| {
        let is_uploader = upload::path(catalogue.record, segment, worker.incarnation) == path;
        (complainers.iter().any(|it| it.machine == worker.machine), is_uploader)
    };
    let others = catalogue.reports().filter(|(worker, _)| !complainers.contains(worker));
    let is_sound = match others.min_by_key(|(worker, _)| bias(worker)) {
        None => None,
        Some((worker, files)) => match &files.verified {
            Some((verified, is_sound)) if *verified == path => *is_sound,
            _ => return Some((worker.incarnation, (segment, path))),
        },
    };
    let (record, id) = (catalogue.record, segment.checkpoint.id());
    let before = record.checkpoints.iter().rfind(|it| it.id < id).map_or(0, |it| it.id.superstep);
    let [from, to] = [before, id.superstep].map(|superstep| record.tally.timeline.time_to(superstep));
    let is_given_up = !wait.is_worth(to.saturating_sub(from).max(context.config.failure_timeout), context);
    attempt.second_opinions.insert(path, is_sound.or(is_given_up.then_some(false)));
    None
}
