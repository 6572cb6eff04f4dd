//! The error for a BV graph whose files are damaged.

use crate::Error;

pub(super) fn damaged(url: &str, detail: impl std::fmt::Display) -> Error {
    Error::damaged(
        url,
        format!(
            "{url} is truncated or damaged, or the graph's files do not belong together ({detail}); copy them again"
        ),
    )
}
