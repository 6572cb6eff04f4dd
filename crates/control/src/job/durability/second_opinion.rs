//! Has another worker read a stored segment that a member calls corrupt, so that one faulty machine cannot discard a checkpoint.

use lockstep_protocol::{Incarnation, Opinion, Rank, SegmentName, WorkerInfo};

use super::catalogue::Catalogue;
use super::upload;
use super::wait::Wait;
use crate::io::Task;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::opinion::{Subject, inspect};

/// It serves the attempts in a row that fail to read one checkpoint.
#[derive(Default)]
pub(super) struct SecondOpinion {
    /// The leader's reading of a file of the checkpoint before, in this attempt.
    fallback_reading: Option<Task<Opinion>>,
    /// Whether that succeeded in the last attempt. A success in this one may only mean that the error has just passed.
    has_fallback: bool,
}

impl SecondOpinion {
    pub fn begin_attempt(&mut self, is_rereading: bool) {
        let mut last = std::mem::take(self);
        if is_rereading {
            self.has_fallback = Task::take_result(&mut last.fallback_reading) == Some(Opinion::Sound);
        }
    }

    /// Tells the `attempt` of a verdict, or returns the worker that is to give one, with the segment and its path. Unless a member
    /// finds the file sound or a worker finds it bad, it is given up once the job has tried it for as long as the work at stake
    /// took. That is all of the work in it, unless the store gives the checkpoint before.
    pub fn seek(
        &mut self,
        catalogue: &Catalogue,
        attempt: &mut LiveAttempt,
        wait: &Wait,
        context: &Context,
    ) -> Option<(Incarnation, (SegmentName, String))> {
        let (segment, path) = attempt.unverified_segment().map(|(segment, path)| (segment, path.clone()))?;
        let (record, id) = (catalogue.record, segment.checkpoint.id());
        let fallback = record.checkpoints.iter().rfind(|it| it.id < id);
        if self.fallback_reading.is_none()
            && let Some((name, file)) = fallback.and_then(|it| record.name_of(it.id).zip(it.files.first()))
        {
            let subject = Subject::Segment(name.segment(Rank(0)), file.path.clone());
            let read = |io| inspect(io, context.config.store_url.clone(), subject);
            self.fallback_reading = Some(Task::start(context.io, read));
        }
        let complainers =
            Vec::from_iter(attempt.complaints_of_damage().map(|(rank, _)| attempt.worker(rank)));
        // A worker may share a fault with those on its machine, and the uploader may have the file in its cache.
        let is_member = |worker: &WorkerInfo| attempt.rank_of(worker.incarnation).is_some();
        let bias = |worker: &WorkerInfo| {
            let is_uploader = upload::path(catalogue.record, segment, worker.incarnation) == path;
            (complainers.iter().any(|it| it.machine == worker.machine), is_uploader, !is_member(worker))
        };
        let others = catalogue.reports().filter(|(worker, _)| !complainers.contains(worker));
        let witness = others.min_by_key(|(worker, _)| bias(worker));
        let opinion = match witness {
            None => Opinion::Unknown,
            Some((worker, files)) => match &files.verified {
                Some((verified, opinion)) if *verified == path => *opinion,
                _ => return Some((worker.incarnation, (segment, path))),
            },
        };
        let before = fallback.filter(|_| self.has_fallback).map_or(0, |it| it.id.superstep);
        let [from, to] = [before, id.superstep].map(|superstep| record.tally.timeline.time_to(superstep));
        let is_given_up =
            !wait.is_worth(to.saturating_sub(from).max(context.config.failure_timeout), context);
        // A spare that has not taken the reader's place by then may never be able to, so its reading is of no use to the job.
        let is_vouched_for =
            opinion == Opinion::Sound && witness.is_some_and(|(worker, _)| is_member(worker));
        attempt
            .second_opinions
            .insert(path, if is_given_up && !is_vouched_for { Opinion::Bad } else { opinion });
        None
    }
}
