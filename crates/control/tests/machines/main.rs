//! The real coordinator and worker machines, in a small world where the test plays the executors.

mod admission;
mod checkpoints;
mod connections;
mod culprits;
mod handover;
mod history;
mod hung_calls;
mod last_copies;
mod leadership;
mod log_faults;
mod long_lives;
mod memory;
mod moves;
mod outages;
mod output;
mod queue;
mod recovery;
mod reserves;
mod restores;
mod resubmission;
mod retention;
mod silence;
mod slowness;
mod staffing;
mod storage;
mod world;
