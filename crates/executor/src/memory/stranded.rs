//! Counts the states of checkpoints that scratch has no room for against the memory of later stages.

use lockstep_engine::{Error, Result};
use lockstep_protocol::Trouble;

/// States that belong on scratch, and are in memory because it has no room for them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Stranded {
    /// The messages that wait in this member's own.
    pub own_bytes: u64,
    /// Those that it holds for others.
    pub copy_bytes: u64,
}

impl Stranded {
    /// Returns what they leave of a stage's `spare_bytes`. Copies that do not fit must be shed, and their owners go without.
    pub(super) fn leave_of(self, spare_bytes: u64, shed_copies: impl FnOnce()) -> Result<u64> {
        let spare_bytes = spare_bytes.checked_sub(self.own_bytes).ok_or_else(no_room_for_messages)?;
        Ok(spare_bytes.checked_sub(self.copy_bytes).unwrap_or_else(|| {
            shed_copies();
            spare_bytes
        }))
    }
}

/// Whoever has sent the states still has them, so another worker can take them up.
pub fn no_room_for_messages() -> Error {
    Error::Trouble(Trouble::Unfit(
        "the messages of a checkpoint fit neither its scratch disk nor its memory; make room, or give it another --scratch".into(),
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn states_that_scratch_refuses_take_what_is_spare_and_copies_go_if_that_is_too_little() {
        let left_of = |spare_bytes| {
            let mut are_shed = false;
            let left = Stranded { own_bytes: 10, copy_bytes: 30 }.leave_of(spare_bytes, || are_shed = true);
            left.ok().map(|left| (left, are_shed))
        };
        assert_eq!([50, 39, 9].map(left_of), [Some((10, false)), Some((29, true)), None]);
    }
}
