//! Cuts a graph into partitions, and lays a partition out. No I/O happens here.
//!
//! [`Sample`]s of the input give the [`Cuts`]. A [`Router`] sorts edges into chunks for their
//! partitions, and a [`Builder`] turns a partition's chunks, in any order, into the same [`Partition`].

mod alone;
mod block;
mod build;
mod by_sender;
pub mod bytes;
mod choose;
mod chunk;
mod cuts;
mod hubs;
mod mix;
mod names;
mod numbering;
mod packed;
mod partition;
mod router;
mod sample;
mod strings;
mod weights;

pub use alone::Alone;
pub use block::{BLOCK_SENDERS, Block, RowShape, Rows};
pub use build::{BuildError, Builder};
pub use by_sender::OutEdges;
pub use choose::{Resample, Team};
pub use chunk::Chunk;
pub use cuts::Cuts;
pub use hubs::Hubs;
pub use names::{Names, Renumbering};
pub use numbering::Numbering;
pub use packed::Packed;
pub use partition::Partition;
pub use router::{Bin, Router};
pub use sample::{Sample, Sampler};
pub use strings::{StringCursor, Strings};

#[cfg(test)]
mod tests;
