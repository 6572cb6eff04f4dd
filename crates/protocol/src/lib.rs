//! What Lockstep's processes say to each other, and the words they share.
//!
//! Control traffic is level-triggered: each message states all that its sender wants or knows, so
//! one that is lost or repeated does no harm, and a new coordinator learns everything from the next.

mod build;
pub mod channel;
mod checkup;
mod cluster;
mod credentials;
mod delimiter;
mod details;
mod executor;
mod history;
mod ids;
mod input;
mod job;
mod job_ref;
mod kept;
mod layout;
mod machine_runs;
mod option_value;
mod peer;
mod place;
mod printable;
mod progress;
mod reading;
mod reason;
mod remarks;
pub mod runs;
mod saved_files;
mod spans;
mod status;
mod string_ids;
mod summary;
mod tables;
mod timing;
mod why;

pub use build::*;
pub use checkup::*;
pub use cluster::*;
pub use credentials::*;
pub use delimiter::Delimiter;
pub use executor::*;
pub use history::*;
pub use ids::*;
pub use input::*;
pub use job::*;
pub use job_ref::JobRef;
pub use kept::*;
pub use layout::*;
pub use option_value::*;
pub use peer::*;
pub use place::Place;
pub use printable::printable;
pub use progress::*;
pub use reading::*;
pub use reason::*;
pub use remarks::{Remarks, SlowCall};
pub use spans::*;
pub use status::*;
pub use string_ids::*;
pub use summary::*;
pub use tables::*;
pub use timing::*;
pub use why::{StorageFault, Why};

/// A hash of this crate's source. Binaries that differ in it may not understand each other, and refuse to talk.
/// Those that agree in it may still differ in their [`Build`].
pub const VERSION: u32 = include!(concat!(env!("OUT_DIR"), "/version.rs"));
