//! Processes that die, freeze, leave or lose each other, each at one exact place in a job.

mod changes;
mod communities;
mod compression;
mod connections;
mod contraction;
mod control_connections;
mod coordinator_faults;
mod crashes;
mod frequent;
mod from_disk;
mod handover;
mod handshakes;
mod losses;
mod machines;
mod moves;
mod partitions;
mod rebuilds;
mod regions;
mod relays;
mod replicas;
mod settling;
mod shared_memory;
mod silence;
mod slow_links;
pub mod writing;
mod yielding;
mod zombies;
