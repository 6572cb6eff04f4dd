//! Tests of the real `lockstep` binary, on real processes, sockets and stores.
//!
//! They are one test binary so that it is linked once and shares one S3 server. Each waits for what
//! it needs to see, never for a length of time.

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
