//! When the copies of members that were lost after writing their parts are made again.
//!
//! Such a loss ends no attempt, since the parts are durable. But it leaves some states of the last checkpoint with a single
//! copy, and only a new attempt makes another. All parts are then written again, so the job first waits for as long as it had
//! been writing. Most jobs end within that time.
//!
//! Invariant: this ends only an attempt whose successor can begin at once, and from the last checkpoint.

use lockstep_protocol::{Phase, Progress, Rank};

use crate::Tick;
use crate::coordinator::membership::Standing;
use crate::io::Io;
use crate::job::staffing::Prospects;

/// However briefly the job has been writing, it waits for so many failure timeouts.
const LEAST_PATIENCE_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(super) struct SingleCopies {
    /// These two are of one attempt.
    writing_since: Option<Tick>,
    lost_since: Option<Tick>,
    /// Each attempt that this has ended doubles the next wait, so that a job ends although it keeps losing members.
    verdicts: u32,
}

impl SingleCopies {
    pub fn begin_attempt(&mut self) {
        (self.writing_since, self.lost_since) = (None, None);
    }

    /// This is for an attempt that is sound. It gives the reason to end it, if that is due.
    pub fn examine(&mut self, io: &Io, prospects: &Prospects) -> Option<String> {
        let Prospects { attempt, context, .. } = *prospects;
        if attempt.furthest_phase() < Phase::Writing || attempt.keeps_segments() {
            return None;
        }
        let began = *self.writing_since.get_or_insert(io.now());
        let lost = Vec::from_iter(attempt.ranks().filter(|&rank| attempt.is_lost(rank, context.membership)));
        let Some(&first) = lost.first() else {
            self.lost_since = None;
            return None;
        };
        let since = *self.lost_since.get_or_insert(io.now());
        let patience = (since - began).max(context.config.failure_timeout * LEAST_PATIENCE_TIMEOUTS);
        let is_due = io.has_reached(since + patience * (1 << self.verdicts.min(16)));
        (is_due && is_last_checkpoint_at_stake(prospects, &lost) && can_copy_again(prospects, &lost)).then(
            || {
                self.verdicts += 1;
                format!("worker {} was lost, and the others are still writing", attempt.name(first))
            },
        )
    }
}

/// Whether the peers have the last checkpoint, and the store neither has it nor can get it without the `lost` members.
fn is_last_checkpoint_at_stake(Prospects { record, attempt, .. }: &Prospects, lost: &[Rank]) -> bool {
    let reached = attempt.furthest().map(|progress| progress.superstep);
    let last = attempt.whole_peer_checkpoint();
    let saved_by = |rank| Some(attempt.progress(rank)?.checkpoint.as_ref()?.id.superstep);
    attempt.common_phase() < Phase::Finished
        && last >= reached
        && last > record.newest_checkpoint().map(|id| id.superstep)
        && lost.iter().any(|&rank| saved_by(rank) < last)
}

/// Whether a new attempt would have all of the checkpoint, a holder for each state, and room for its parts.
fn can_copy_again(prospects: &Prospects, lost: &[Rank]) -> bool {
    let Prospects { record, attempt, bars, context, .. } = *prospects;
    let is_present = |rank: &Rank| context.membership.standing(attempt.worker(*rank)) == Standing::Present;
    let present = attempt.ranks().filter(is_present).count();
    context.store_takes_writes
        && present + lost.len() == attempt.seats().len()
        && !attempt.risks_checkpoint_without(record, |rank| lost.contains(&rank))
        && !attempt.reports().any(|(_, work)| waits_for_room(&work.progress))
        && present + prospects.newcomers(1, &|worker| !bars.is_barred(worker)).len() >= 2
        && prospects.can_spare(lost)
}

/// The parts that are staged stay until the job ends, so writing them again would take more room still.
fn waits_for_room(progress: &Progress) -> bool {
    let why = progress.waiting_for.as_deref().unwrap_or_default().to_lowercase();
    why.contains("no space left") || why.contains("quota")
}
