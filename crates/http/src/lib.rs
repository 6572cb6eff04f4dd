//! What coordinators and workers serve over HTTP: the job page, the API, metrics and probes.
//!
//! A request passes the `server`'s limits, then the `guard`, and only then reaches a route. All of that
//! runs on one thread, which never blocks the process's machine and asks only a bounded amount of it.
//! `docs/api.md` describes every route.

mod answer;
mod coordinator;
mod guard;
mod metrics;
mod probe;
mod respond;
mod server;
mod worker;

pub use answer::Answer;
pub use coordinator::{Coordinator, Role, page_url, serve_coordinator};
pub use guard::Token;
pub use metrics::WorkerHealth;
pub use worker::serve_worker;
