//! How many threads may number ids at once within a budget of memory.

/// The working memory for each id that is numbered, at worst.
const NUMBERING_BYTES: u64 = 56;

/// How many tasks can be worked on at once, if each numbers as many ids as the largest.
pub(super) fn threads_for(working_bytes: u64, ids_by_task: impl Iterator<Item = u64>) -> usize {
    (working_bytes / (ids_by_task.max().unwrap_or(0) * NUMBERING_BYTES + 1)).max(1) as usize
}
