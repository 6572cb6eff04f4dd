//! Coordinator and worker processes, and the client.
//!
//! Every decision is made in `lockstep-control`. This crate gives those machines sockets, stores, child
//! processes and the time. One thread runs the machine, and whatever can block has a thread of its own.
//!
//! | Module | Subject |
//! |---|---|
//! | `coordinator`, `worker` | Each process: how it starts, and the driver of its machine |
//! | `client` | Finding the leader, and calling it |
//! | `identity`, `known_stores`, [`admin`] | Which store this is, where it was last served, and the commands that migrate, adopt or alias one |
//! | `event_loop` | The loop between a machine and its driver |
//! | `connection`, `http` | The process's two ports |
//! | `operations`, `host`, `notice` | Stores, what Linux tells, and SIGTERM |
//! | `mounts`, `hung_calls` | What is mounted, refusing a path whose listed disk is missing, and giving up on a mount that does not answer |
//! | `inspector` | The child process that lists a job's input and decodes its files |
//! | `own_program` | Starting children that run the same code as their parent |

pub mod admin;
mod client;
mod connection;
mod coordinator;
mod error;
mod event_loop;
mod host;
mod http;
mod hung_calls;
mod identity;
mod inspector;
mod known_stores;
mod mounts;
mod notice;
mod operations;
pub mod own_program;
mod secrets;
mod slow_calls;
mod user_state;
mod worker;

pub use client::{Client, Comparison, PageLink, RUN_ANEW, Submission, Submitted, workers_of_open_job};
pub use coordinator::{CoordinatorOptions, serve_coordinator};
pub use error::Error;
pub use host::default_memory_bytes;
pub use http::read_token;
pub use hung_calls::watch_hung_calls;
pub use inspector::{declared_ids, end_inspectors, inspect};
pub use known_stores::check_store_mounted;
pub use lockstep_control::{describe, fingerprint};
pub use mounts::check_folder as check_folder_mounted;
pub use notice::expect_notice;
pub use worker::{WorkerOptions, remove_state_of_run, serve_worker};
