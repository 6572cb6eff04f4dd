//! The reason that a job gives when it pauses for another.

use crate::scheduler::Preemption;

/// Returns why the job must pause, if the scheduler has given its workers to another.
pub(super) fn reason(preemption: Preemption) -> Option<String> {
    let Preemption::For(other) = preemption else { return None };
    Some(format!("the job makes room for job {other}"))
}
