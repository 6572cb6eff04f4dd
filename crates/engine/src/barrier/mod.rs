//! How a superstep ends, strict or settling: each member gives a [`StepReport`], and all come to the same [`GlobalState`].
//!
//! The reports ride on the last frames of the superstep's round, so the barrier costs no round of its own.

mod account;
mod global;
mod report;

pub use self::account::Spent;
pub(crate) use self::global::GlobalState;
pub(crate) use self::report::StepReport;
