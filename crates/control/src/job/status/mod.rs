//! What users are told of a job while it lasts. Nothing here decides anything.

mod age;
pub(super) mod audience;
mod bottleneck;
mod checkpoint_obstacle;
mod description;
pub(crate) mod event_logger;
mod meter;
mod remarks;
mod stall;

pub(super) use self::age::InheritedAge;
pub(super) use self::checkpoint_obstacle::CheckpointObstacle;
pub use self::description::describe;
pub(super) use self::event_logger::EventLogger;
pub(super) use self::meter::Meter;
pub(super) use self::stall::{Congestion, LinkState, StallExplainer, list};
