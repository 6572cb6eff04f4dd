//! Which leaders a worker may obey, given that a store can be emptied or put back to an earlier copy.
//!
//! Terms and attempts are numbered by the log, so a log that has lost its tail gives out the same numbers again.
//!
//! Invariant: one incarnation of a worker obeys only leaders whose logs hold all that it has been told. A successor
//! shows that by naming its predecessors. For any other leader the worker asks the store, and if the store has that
//! leader's log and not the one that the worker knew, the worker begins afresh as a new incarnation. No report,
//! partition or copy of a lost attempt can then count in another that has its number.

use std::time::Duration;

use lockstep_protocol::{CoordinatorId, Directive, LogEnd, Term};

use crate::io::Io;
use crate::log;

/// A leader, and how far its log went when it spoke.
#[derive(Clone, Copy)]
pub(super) struct Lineage {
    coordinator: CoordinatorId,
    pub term: Term,
    log: LogEnd,
}

/// What the store says of a leader that has not shown itself to be a successor.
#[derive(Clone, Copy)]
pub(super) enum LineageVerdict {
    /// It has been deposed, or the store does not answer.
    Ignore,
    /// It is a successor, after more terms than it names.
    Follow(Lineage),
    /// What the worker has been told is no longer in the log.
    BeginAfresh(Lineage),
}

impl Lineage {
    pub fn of(coordinator: CoordinatorId, directive: &Directive) -> Lineage {
        Lineage { coordinator, term: directive.term, log: directive.log }
    }

    pub fn is_continued_by(self, sender: CoordinatorId, directive: &Directive) -> bool {
        let has_it_all =
            |&(coordinator, length): &_| coordinator == self.coordinator && length >= self.log.length;
        directive.term >= self.term
            && (sender == self.coordinator || directive.predecessors.iter().any(has_it_all))
    }
}

/// An entry that is absent proves something only beside one that is there, since a mount may have vanished.
pub(super) async fn judge(
    io: Io,
    store_url: String,
    known: Lineage,
    other: Lineage,
    pause: Duration,
) -> LineageVerdict {
    let holds = |lineage: Lineage| log::holds(&io, &store_url, lineage.log);
    let is_other_there = holds(other).await == Ok(true);
    match holds(known).await {
        Ok(false) if is_other_there && holds(other).await == Ok(true) => LineageVerdict::BeginAfresh(other),
        Ok(true) if is_other_there && other.term > known.term => LineageVerdict::Follow(other),
        _ => {
            io.sleep(pause).await;
            LineageVerdict::Ignore
        }
    }
}
