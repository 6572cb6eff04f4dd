//! The real coordinator and worker machines, in a small world where the test plays the executors.

mod admission;
mod checkpoints;
mod handover;
mod history;
mod leadership;
mod output;
mod recovery;
mod retention;
mod storage;
mod world;
