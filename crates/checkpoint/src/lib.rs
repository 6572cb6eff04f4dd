//! The checkpoint files that workers keep, so that durability does not depend on membership.
//!
//! An executor writes its state as one immutable *segment*, and its worker keeps that on disk. On the leader's orders the
//! worker sends Reed-Solomon *fragments* of it to other machines, uploads it to the store, or deletes it.
//!
//! | Module | Subject |
//! |---|---|
//! | [`keeper`] | The worker's pure state machine: what it reports, and which transfers it runs |
//! | [`Census`], [`Placement`] | Pure functions for the leader: what survives which loss, and where fragments should go |

mod census;
pub mod keeper;
mod placement;

pub use census::Census;
pub use placement::{Placement, Site};
