//! The third stage: a partition's chunks become blocks of rows, which is how supersteps read them.

pub mod block;
pub mod build;
pub mod by_sender;
mod compact_block;
mod gather;
pub mod original_ids;
pub mod partition;
mod senders;
pub mod transpose;
pub mod view;
