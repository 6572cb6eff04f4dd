//! Coordinator and worker processes, and the client.
//!
//! Every decision is made in `lockstep-control`. This crate gives those machines sockets, stores, child
//! processes and the time. One thread runs the machine, and whatever can block has a thread of its own.

mod client;
mod complaints;
mod connection;
mod coordinator;
mod error;
mod event_loop;
mod executor;
mod host;
mod http;
mod keyring;
mod lobby;
mod notice;
mod operations;
mod port;
mod worker;

pub use client::{Client, Link};
pub use coordinator::{CoordinatorOptions, serve_coordinator};
pub use error::Error;
pub use host::machine_memory_bytes;
pub use http::read_token;
pub use worker::{WorkerOptions, serve_worker};
