//! The rig of real processes. A [`Cluster`] owns the processes, which run in a [`Site`], and a recorded job is held to the
//! [`promises`]. The [`network_rig`] and the [`storage_rig`] wire a cluster for faults, and pace its jobs.
//!
//! Command lines are written as one string, and split at spaces.

mod cases;
mod cluster;
pub mod graphs;
mod hold;
mod host;
mod limits;
pub mod network_rig;
pub mod own_programs;
mod poller;
mod process;
pub mod promises;
mod promises_tests;
mod recorded_job;
mod recorder;
pub mod scripts;
mod site;
mod statuses;
mod storage;
pub mod storage_rig;
mod tap;
mod waiting;
pub mod watcher;

pub use cases::side_by_side;
pub use cluster::Cluster;
pub use hold::Hold;
pub use host::{kept_files, private_address};
pub use limits::Limits;
pub use process::{Outcome, Process, signal};
pub use recorder::StatusRecorder;
pub use rustix::process::Signal;
pub use site::Site;
pub use statuses::{built_nothing, names};
pub use storage::Storage;
pub use waiting::eventually;
pub use watcher::OutputWatcher;

/// A program that runs until it is stopped.
pub const ENDLESS: &str = "checksum --iterations 1000000000";
