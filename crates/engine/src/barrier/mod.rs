//! How a superstep ends, strict or settling: each member gives a [`Note`], and all come to the same [`Tally`].
//!
//! The notes ride on the last frames of the superstep's round, so the barrier costs no round of its own.

mod account;
mod note;
mod tally;

pub use self::account::Spent;
pub(crate) use self::note::Note;
pub(crate) use self::tally::Tally;
