//! Runs a vertex program's supersteps on one worker.
//!
//! Members first agree on a [`Plan`] (`plan/`): which vertices there are, and which of them each member's edges
//! reach. A [`Computation`] then runs supersteps on that plan (`supersteps.rs`), with one of two engines.
//!
//! In *strict* supersteps (`strict/`) a message is read in the one after it was sent, and most go by mirror
//! (`dense/`), compressed if that pays (`coding/`). A program that takes its messages in any order may *settle*
//! instead (`settle/`). Both count messages and end a superstep alike (`barrier/`), and are saved by partition (`snapshot/`).
//! So do the supersteps that *contract* a graph to its connected components (`contract/`), which call no vertex.
//! A program may also change its graph between strict supersteps (`change/`). After a loss, those may be replayed (`replay.rs`).
//! Searches from many sources have a computation of their own (`routes/`).

mod attempt_context;
mod barrier;
mod batching;
mod bits;
mod cache;
mod calls;
mod change;
mod change_log;
pub mod children;
mod coding;
mod computation;
mod contract;
mod counting_sort;
mod dense;
mod erased;
mod error;
mod frames;
mod graph_loader;
mod in_edges;
mod initial;
mod mirrors;
mod need;
mod pace;
mod paged_lists;
mod parallel;
mod partition;
mod plan;
pub mod printed;
mod properties;
mod property_table;
mod replay;
mod routes;
mod settle;
mod snapshot;
mod spill;
mod strict;
mod supersteps;
mod weights;

pub use attempt_context::{AllStrings, AttemptContext, EMPTY_STRING_ID};
pub use barrier::Spent;
pub use batching::Frames;
pub use cache::{allowing_huge_pages, decline_huge_pages};
pub use calls::{CallId, CallScope, Caller, Watched};
pub use change_log::EdgeLog;
pub use coding::{Compression, history_bytes};
pub use computation::{AnyProgram, Computation, ProgramInfo, Settings, Step};
pub use contract::{CONTRACTION_VERTEX_BYTES, Exchange, Links, erase_component_program};
pub use dense::stripe::STRIPE_MIRRORS;
pub use erased::erase;
pub use error::{Error, Result};
pub use graph_loader::{Admitted, ChangedGraph, GraphLoader};
pub use initial::InitialValues;
pub use lockstep_protocol::Position;
pub use need::{Counts, Mode, Need, wave_rows};
pub(crate) use pace::parallel_calls;
pub use parallel::{parallel_map, parallel_map_on};
pub use partition::PagedPartition;
pub use plan::guests::KeptPlan;
pub use plan::shard::Shard;
pub use plan::succession::{OwnGraph, Succession};
pub use plan::vertices::VertexList;
pub use plan::{BuiltEdges, Intent, Mirroring, Plan, PlanRoom};
pub use properties::RowSender;
pub use property_table::PropertyTable;
pub use replay::ReplayLog;
pub use routes::{End, PairSearch, Query, Replica, ReplicaKey, ReplicaRoom, Routing, SavedWay};
pub use settle::settling_pays;
pub use snapshot::{ReadPieces, WritePieces};
pub use spill::folder::MakeRoom;
pub use spill::pager::{Page, PageBuffer, PageKind, Pager, Reservation};
pub use spill::read_ahead::ReadAhead;
pub use spill::scratch::{Extent, SCRATCH_CALLS, Scratch};
pub use spill::sorter::Spill;
pub use spill::usage::SCRATCH_USAGE;

#[cfg(test)]
mod tests;
