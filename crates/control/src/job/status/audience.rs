//! Which of the members' reports may hold something that was read from a user's file.

use lockstep_protocol::FailureReason::{self, *};

use crate::job::attempt::LiveAttempt;

pub fn has_quoting_failure(attempt: &LiveAttempt) -> bool {
    attempt.failures().any(|(_, failure)| may_quote(failure))
}

/// The others are about the member's own machine, links and files.
fn may_quote(failure: &FailureReason) -> bool {
    !matches!(
        failure,
        Unreachable(_)
            | CheckpointDamaged(_)
            | StoredSegmentCorrupt { .. }
            | SegmentUnreadable(_)
            | CheckpointMissing(_)
            | CodeMissing { .. }
            | OutOfMemory(_)
            | Unfit(_)
            | Broken(_)
            | Refused(_)
            | Overflow(_)
            | CrowdedOut(_)
    )
}
