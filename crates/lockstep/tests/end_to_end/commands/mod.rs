//! The commands that start clusters, run jobs on them and keep them in order.

mod doctor;
mod jobs;
mod local_cluster;
mod refused_starts;
mod resubmission;
mod retention;
mod retries;
mod usage;
