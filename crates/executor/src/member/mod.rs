//! This process as a member of an attempt: what it is told, and what it reports.
//!
//! The [`ControlChannel`] to the worker lasts as long as the process. It holds the state machine of `lockstep-recovery`, and gives
//! out an [`Assignment`] for each attempt.
//! Every stage of an attempt reaches its peers and the coordinator through that assignment alone.

mod assignment;
mod attempts;
mod control_channel;
mod data;
#[cfg(test)]
pub mod fixture;
pub mod log_context;
mod peers;
pub mod remarks;

pub use lockstep_recovery::Need;

pub use self::assignment::Assignment;
pub use self::control_channel::ControlChannel;
pub use self::data::{Data, Event, Outgoing, Task, Upload};
