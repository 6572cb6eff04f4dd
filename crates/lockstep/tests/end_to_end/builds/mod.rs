//! Processes of different builds never share a job, and a cluster can be upgraded while it runs.

mod identity;
mod mixed;
