//! Cuts a graph into partitions, and lays a partition out. No I/O happens here.
//!
//! [`Sample`]s of the input give the [`Cuts`]. A [`Router`] sorts edges into chunks for their
//! partitions, and a [`Builder`] turns a partition's chunks, in any order, into the same [`Partition`].

mod block;
mod build;
pub mod bytes;
mod choose;
mod chunk;
mod cuts;
mod numbering;
mod packed;
mod partition;
mod router;
mod sample;

pub use block::{BLOCK_SENDERS, Block, RowShape, Rows};
pub use build::{BuildError, Builder};
pub use choose::{Alone, Team};
pub use chunk::Chunk;
pub use cuts::Cuts;
pub use numbering::Numbering;
pub use packed::Packed;
pub use partition::{HubEdges, Partition};
pub use router::Router;
pub use sample::{Sample, Sampler};

#[cfg(test)]
mod tests;
