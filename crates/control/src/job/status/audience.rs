//! Which of the members' reports may hold something that was read from a user's file.

use lockstep_protocol::FailureReason::{self, *};
use lockstep_protocol::LIST_SCHEME;

use crate::job::attempt::LiveAttempt;
use crate::ledger::JobRecord;

pub fn has_quoting_failure(attempt: &LiveAttempt) -> bool {
    attempt.failures().any(|(_, failure)| may_quote(failure))
}

/// Whoever waits for an input file names it, and the names in a list are that list's content.
pub fn may_name_listed_files(record: &JobRecord) -> bool {
    record.last_attempt.0 > 0 && record.spec.input.edge_urls().any(|url| url.starts_with(LIST_SCHEME))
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
