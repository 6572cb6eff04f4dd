//! The reason that a job gives when it pauses for another. The log keeps only this text, so it also tells a preemption from a fault.

use crate::scheduler::Preemption;

const PREFIX: &str = "the job makes room for job ";

/// Returns why the job must pause, if the scheduler has given its workers to another.
pub(super) fn reason(preemption: Preemption) -> Option<String> {
    let Preemption::For(other) = preemption else { return None };
    Some(format!("{PREFIX}{other}"))
}

pub(super) fn is_cause_of(reason: &str) -> bool {
    reason.starts_with(PREFIX)
}
