//! What may not fit in memory: pages of bytes, addressed messages in sorted runs, and the files that hold them.

pub mod folder;
pub mod pager;
mod prefetcher;
pub mod read_ahead;
pub mod scratch;
pub mod send_index_codec;
pub mod sorted;
pub mod sorter;
pub mod unsorted;
pub mod usage;
