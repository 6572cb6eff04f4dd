//! What the checkup's trials of the store and of the links share: how they record findings, and their payload.

use lockstep_protocol::{Findings, Rank};

use crate::member::Assignment;

pub(super) fn note(assignment: &Assignment, change: impl FnOnce(&mut Findings)) {
    assignment.report(|progress| change(progress.findings.get_or_insert_default()));
}

/// For findings that all members share, which the coordinator needs only once.
pub(super) fn note_if_first(assignment: &Assignment, change: impl FnOnce(&mut Findings)) {
    if assignment.mesh.rank() == Rank(0) {
        note(assignment, change);
    }
}

/// Bytes that nothing on the way can compress.
pub(super) fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    fastrand::Rng::with_seed(0).fill(&mut noise);
    noise
}
