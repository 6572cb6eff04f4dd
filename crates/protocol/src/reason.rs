//! The reasons that jobs give. They may quote an input, so their length and their readers are limited.

use serde::{Deserialize, Serialize};

const MOST_REASON_BYTES: usize = 8 << 10;

/// Cuts the middle out of a long reason. Its start says what is wrong and where, and its end says what to try.
pub fn abridged(reason: String) -> String {
    const GAP: &str = " … ";
    if reason.len() <= MOST_REASON_BYTES {
        return reason;
    }
    let kept_bytes = (MOST_REASON_BYTES - GAP.len()) / 2;
    let (start, end) =
        (reason.floor_char_boundary(kept_bytes), reason.ceil_char_boundary(reason.len() - kept_bytes));
    [&reason[..start], GAP, &reason[end..]].concat()
}

/// Who may read a part of a job's status or history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Audience {
    #[default]
    Anyone,
    /// It may hold something that was read from the job's files.
    TokenHolders,
}

impl Audience {
    /// Returns the audience of what was stored without one.
    pub fn unknown() -> Audience {
        Audience::TokenHolders
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_reason_keeps_its_start_and_its_end() {
        let reason = abridged(format!("a.csv has {}; pass --columns", "é".repeat(1 << 20)));
        assert!(
            reason.len() <= MOST_REASON_BYTES && reason.starts_with("a.csv") && reason.ends_with("--columns")
        );
    }
}
