//! What does not fit in memory: addressed messages in sorted runs, and the files that hold them.

pub mod scratch;
pub mod sorter;
