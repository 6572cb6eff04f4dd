//! In-edges: counting them, listing them, and sending against their direction.
//!
//! There is no reversed copy of the graph. A block already groups its edges by target, so sending against them is the
//! transposed product: a member has a *mirror* of each vertex that its edges lead to (`index.rs`). A vertex sends one
//! message to each of its mirrors (`outbox.rs`), and their members scatter it along their rows (`inbox.rs`). So a vertex with
//! very many in-edges costs each member only its own share. Only a program that lists in-edges gets a copy (`lists.rs`), from which
//! the engine can also count triangles (`triangles/`).
//!
//! Invariant: all of this follows from the partitions and the plan, so each attempt makes it anew and none of it is saved.

mod frame;
mod inbox;
mod index;
mod inner;
mod lists;
mod outbox;
mod rows;
mod scatter;
mod triangles;

pub(crate) use inbox::{InEdgeFrames, InEdgeMessages};
pub(crate) use index::InEdgeIndex;
pub(crate) use outbox::InEdgeOutbox;
pub(crate) use triangles::count_triangles;
