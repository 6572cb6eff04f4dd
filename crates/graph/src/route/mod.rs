//! The second stage: each edge goes in a chunk to the partition that the partitioning gives it.

pub mod chunk;
pub mod coding;
pub mod demand;
pub mod near;
pub mod router;
