//! What users are told of a job while it lasts. Nothing here decides anything.

mod age;
mod bottleneck;
mod description;
mod holdup;
mod meter;
pub(crate) mod narrator;
mod unsaved;

pub(super) use self::age::InheritedAge;
pub use self::description::describe;
pub(super) use self::holdup::{Congestion, Holdup};
pub(super) use self::meter::Meter;
pub(super) use self::narrator::Narrator;
pub(super) use self::unsaved::Unsaved;
