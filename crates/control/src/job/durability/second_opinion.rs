//! Has another worker read a stored segment that a member calls corrupt, so that one faulty machine cannot discard a checkpoint.

use lockstep_protocol::{Incarnation, SegmentName, WorkerInfo};

use super::catalogue::Catalogue;
use super::upload;
use crate::job::attempt::LiveAttempt;

/// Tells the `attempt` of a verdict, or returns the worker that is to give one, with the segment and its path. If no worker can,
/// nobody vouches for the file.
pub(super) fn seek(
    catalogue: &Catalogue,
    attempt: &mut LiveAttempt,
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
        None => false,
        Some((worker, files)) => match &files.verified {
            Some((verified, is_sound)) if *verified == path => *is_sound,
            _ => return Some((worker.incarnation, (segment, path))),
        },
    };
    attempt.second_opinions.insert(path, is_sound);
    None
}
