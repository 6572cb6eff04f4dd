//! This process as a member of an attempt: what it is told, and what it reports.
//!
//! The [`Line`] to the worker lasts as long as the process, and gives out an [`Assignment`] for each attempt.
//! Every stage of an attempt reaches its peers and the coordinator through that assignment alone.

mod assignment;
mod line;
pub mod whereabouts;

pub use self::assignment::{Assignment, Need};
pub use self::line::Line;
