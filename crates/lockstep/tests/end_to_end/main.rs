//! Tests of the real `lockstep` binary, on real processes, sockets and stores.
//!
//! They are one test binary so that it is linked once and shares one S3 server. Each waits for what
//! it needs to see, never for a length of time.
//!
//! Each folder is a subject, and takes its tools from [`support`] alone. Choose the plainest that will do:
//!
//! | To | use |
//! |---|---|
//! | run commands in a folder of their own | `Site` |
//! | run jobs on a lasting cluster, and verify their answers | `Cluster` |
//! | kill, freeze or part processes at an exact place in a job | `NetworkRig`: a job moves only when told to |
//! | make storage or a clock fail under a job | `StorageRig`: a job runs by itself, but slowly |
//!
//! The last two wrap a `Cluster`, and record and judge their jobs alike. They differ in pace: a job that stands still
//! cannot outrun a fault, but only one that moves shows that outages hold up no superstep. The [`campaign`] injects random faults into
//! a `NetworkRig`. `scripts/test recovery` runs one folder, and `audit/tests.md` says what each test protects.

mod builds;
mod campaign;
mod commands;
mod documents;
mod http;
mod inputs;
mod monitoring;
mod own_programs;
mod prepared;
mod programs;
mod recovery;
mod security;
mod storage;
mod support;
mod upgrades;
