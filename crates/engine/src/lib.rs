//! Runs a vertex program's supersteps on one worker.
//!
//! Members first agree on a [`Plan`]: which vertices there are, and which of them each member's edges
//! reach. A [`Computation`] then runs supersteps on that plan; `superstep.rs` has the whole of one.
//!
//! A message takes one of three ways:
//! - *By slot.* A busy partition's messages to all neighbours are folded along its rows (`rows.rs`),
//!   and travel as arrays whose meaning the plan fixed. A relay on their way combines them again
//!   (`relay.rs`).
//! - *From a hub.* The one message goes to everyone at the barrier, and is spread where it lands
//!   (`hubs.rs`).
//! - *Addressed.* All others travel with their target's id (`outbox.rs`), and are sorted on arrival
//!   (`sorter.rs`), on disk if need be.
//!
//! `neighbours.rs` chooses so that a superstep costs in proportion to its active vertices and messages.
//! A vertex can also ask for another's value, which takes no message (`requests.rs`).
//!
//! All that is for strict supersteps. A program that takes its messages in any order has its own (`settle/`).
//!
//! Invariant: no fold's order depends on the timing of frames or on the number of threads. Given the
//! same partitions at the same ranks and the same routes, a strict superstep gives the same bits.

mod bits;
mod cache;
mod computation;
mod error;
mod frames;
mod hubs;
mod inbox;
mod inflow;
mod neighbours;
mod note;
mod outbox;
mod parallel;
mod plan;
mod relay;
mod requests;
mod rows;
mod scratch;
mod settle;
mod shard;
mod snapshot;
mod sorter;
mod state;
mod stripe;
mod superstep;
mod tally;

pub use computation::{AnyProgram, Computation, Position, Settings, Step, Traits, erase};
pub use error::{Error, Result, panic_message};
pub use parallel::{parallel_map, parallel_map_on};
pub use plan::Plan;
pub use scratch::{Extent, Scratch};
pub use settle::settling_pays;
pub use shard::Shard;
pub use snapshot::{ReadPieces, Snapshot};
pub use sorter::Spill;

#[cfg(test)]
mod tests;
