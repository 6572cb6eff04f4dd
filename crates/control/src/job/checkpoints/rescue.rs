//! Gets the newest checkpoint into the store before a job goes on without members that are cut off from their peers.
//!
//! Other evicted members hand their states on as donors, which these cannot. But they may still reach the store. So the members
//! first say what they hold. If the rest lack part of the checkpoint, the job pauses for a [salvage](super::salvage).
//!
//! The links may work again long before a slow store has it all, which only an attempt can show. So a salvage that is far from
//! its end gives way to one with the same members. The time before that doubles, so a salvage ends even if the links stay broken.
//!
//! Invariant: the job pauses only for a checkpoint that it would otherwise lose, and only while the salvage keeps its workers.

use lockstep_protocol::{Rank, Salvage};

use super::salvage::{self, Salvager};
use crate::Tick;
use crate::io::Io;
use crate::job::staffing::Bars;
use crate::job::{Context, LiveAttempt};
use crate::ledger::JobRecord;

/// A job's first salvage goes on for this many failure timeouts before the links are tried again.
const RETRY_TIMEOUTS: u32 = 4;

/// Of one attempt that is over.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Rescue {
    #[default]
    Needless,
    /// The members have had the order to report their holdings since then.
    Asking(Tick),
    Saving(Tick),
    /// The members that were cut off are to be in the next attempt.
    Retrying,
    Over,
}

impl Rescue {
    /// `retries` counts the salvages that have given way since the job last computed.
    pub fn step(
        &mut self,
        io: &Io,
        record: &JobRecord,
        attempt: &mut LiveAttempt,
        (bars, salvager): (&Bars, &mut Salvager),
        retries: &mut u32,
        context: &Context,
    ) {
        let is_lost = |rank| attempt.is_lost(rank, context.membership);
        let is_cut_off = |rank: Rank| bars.is_cut_off(attempt.worker(rank)) && !is_lost(rank);
        *self = match *self {
            Rescue::Needless
                if attempt.ranks().any(is_cut_off)
                    && !attempt.has_begun_salvage()
                    && attempt.risks_checkpoint_without(record, |rank| is_cut_off(rank) || is_lost(rank)) =>
            {
                attempt.order_salvage(Salvage::Report);
                Rescue::Asking(io.now())
            }
            Rescue::Asking(since) => match salvage::depends_on(record, attempt, context, is_cut_off) {
                Some(true) => Rescue::Saving(io.now()),
                None if !io.has_reached(since + context.config.failure_timeout) => *self,
                _ => Rescue::Over,
            },
            Rescue::Saving(_) if attempt.ranks().all(is_lost) => Rescue::Over,
            // Only a job whose pause is in the log salvages.
            Rescue::Saving(_)
                if record.paused_for().is_some() && !salvager.step(io, record, attempt, context) =>
            {
                Rescue::Over
            }
            Rescue::Saving(since) if is_due_to_give_way(io, attempt, since, *retries, context) => {
                *retries += 1;
                Rescue::Retrying
            }
            same => same,
        };
    }
}

/// A member with notice has no time for a trial, and the wait for one that cannot save has its own bound.
fn is_due_to_give_way(io: &Io, attempt: &LiveAttempt, since: Tick, retries: u32, context: &Context) -> bool {
    let patience = context.config.failure_timeout * (RETRY_TIMEOUTS << retries.min(16));
    io.has_reached(since + patience)
        && attempt.leavers(context.membership).next().is_none()
        && attempt.reports().any(|(_, work)| work.progress.wants_permit)
        && attempt.reports().all(|(_, work)| work.progress.cannot_save.is_none())
        && attempt.expected_upload_end().is_none_or(|end| end > io.now() + patience)
}
