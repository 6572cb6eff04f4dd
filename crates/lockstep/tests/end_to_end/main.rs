//! Tests of the real `lockstep` binary, on real processes, sockets and stores.
//!
//! They are one test binary so that it is linked once and shares one S3 server. Each waits for what
//! it needs to see, never for a length of time.

mod answers;
mod bad_input;
mod benchmark;
mod buckets;
mod bvgraph;
mod campaign;
mod coordinator_faults;
mod crashes;
mod doctor;
mod formats;
mod generated;
mod guarantees;
mod handover;
mod history;
mod http;
mod initial;
mod jobs;
mod local_cluster;
mod logs;
mod operations;
mod own_programs;
mod partitions;
mod paths;
mod prepared;
mod programs;
mod python;
mod python_client;
mod readme;
mod regions;
mod relays;
mod retention;
mod rig;
mod security;
mod settling;
mod skew;
mod sleepers;
mod storage;
mod string_ids;
mod support;
mod timings;
mod usage;
