//! What users are told of a job while it lasts. Nothing here decides anything.

mod age;
mod bottleneck;
mod description;
pub(crate) mod event_logger;
mod holdup;
mod meter;
mod unsaved;

pub(super) use self::age::InheritedAge;
pub use self::description::describe;
pub(super) use self::event_logger::EventLogger;
pub(super) use self::holdup::{Congestion, Holdup, list};
pub(super) use self::meter::Meter;
pub(super) use self::unsaved::Unsaved;
