//! Cuts a graph into partitions, and lays a partition out. No I/O happens here.
//!
//! [`Sample`]s of the input give the [`Partitioning`] (`cut/`). A [`Router`] sorts edges into chunks for their
//! partitions (`route/`), and a [`Builder`] turns a partition's chunks, in any order, into the same
//! [`Partition`] (`layout/`).

mod alone;
mod compact;
mod cut;
mod layout;
mod prefetch;
mod route;

pub use alone::Alone;
pub use compact::ascending::Ascending;
pub use compact::bytes;
pub use compact::deal::{bits_of, deal};
pub use compact::numbering::Numbering;
pub use compact::packed::{ListPlace, Packed};
pub use compact::radix_sort::sort_by_key as radix_sort_by_key;
pub use compact::strings::{StringCursor, Strings, common_prefix};
pub use compact::words;
pub use cut::choose::{Communicator, Resample};
pub use cut::hubs::Hubs;
pub use cut::mix::even_order;
pub use cut::partitioning::Partitioning;
pub use cut::sample::{Sample, Sampler};
pub use layout::block::{BLOCK_SENDERS, Block};
pub use layout::build::{BuildError, Builder, Pages};
pub use layout::by_sender::{EdgeOrder, OutEdges, Sender, SenderIndex};
pub use layout::original_ids::{OriginalIds, Renumbering};
pub use layout::partition::Partition;
pub use layout::transpose::MergeWeights;
pub use layout::view::{BlockView, RowShape, Rows};
pub use prefetch::prefetch_past;
pub use route::chunk::Chunk;
pub use route::coding::{Encoder, Record};
pub use route::demand::{Demand, SourceBounds};
pub use route::router::{Bin, Emit, Router};

#[cfg(test)]
mod tests;
