//! Gets the newest checkpoint into the store before a job goes on without members that are cut off from their peers.
//!
//! Other evicted members hand their states on as donors, which these cannot. But they may still reach the store. So the members
//! first say what they hold. If the rest lack part of the checkpoint, the job pauses for a [salvage](super::salvage).
//!
//! Invariant: the job pauses only for a checkpoint that it would otherwise lose, and only while the salvage keeps its workers.

use lockstep_protocol::{Rank, Salvage};

use super::salvage::{self, Salvager};
use crate::Tick;
use crate::io::Io;
use crate::job::staffing::Bars;
use crate::job::{Context, LiveAttempt};
use crate::ledger::JobRecord;

/// Of one attempt that is over.
#[derive(Clone, Copy, Default, PartialEq)]
pub(crate) enum Rescue {
    #[default]
    Needless,
    /// The members have had the order to report their holdings since then.
    Asking(Tick),
    Saving,
    Over,
}

impl Rescue {
    pub fn step(
        &mut self,
        io: &Io,
        record: &JobRecord,
        attempt: &mut LiveAttempt,
        (bars, salvager): (&Bars, &mut Salvager),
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
                Some(true) => Rescue::Saving,
                None if !io.has_reached(since + context.config.failure_timeout) => *self,
                _ => Rescue::Over,
            },
            Rescue::Saving if attempt.ranks().all(is_lost) => Rescue::Over,
            // Only a job whose pause is in the log salvages.
            Rescue::Saving
                if record.paused_for().is_some() && !salvager.step(io, record, attempt, context) =>
            {
                Rescue::Over
            }
            same => same,
        };
    }
}
