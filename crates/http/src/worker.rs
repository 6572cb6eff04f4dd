//! A worker's routes: a probe and metrics.

use std::io;
use std::net::TcpListener;

use hyper::StatusCode;
use serde_json::json;

use crate::answer::Answer;
use crate::guard::Token;
use crate::metrics;
use crate::metrics::WorkerHealth;
use crate::probe::Probe;
use crate::respond::{self, Head, Response};
use crate::server::{self, Routes};

/// `probe` must not block, and has the worker's machine give the answer, so that a stuck one gives none.
pub fn serve_worker(
    listener: TcpListener,
    token: Token,
    probe: impl Fn(Answer<WorkerHealth>) + Send + Sync + 'static,
) -> io::Result<()> {
    server::start(listener, token, || WorkerRoutes(Probe::new(probe)))
}

struct WorkerRoutes(Probe<WorkerHealth>);

impl Routes for WorkerRoutes {
    async fn respond(&self, head: &Head, _: bool) -> Response {
        let show: fn(&WorkerHealth) -> Response = match head.uri.path() {
            "/healthz" => |health| respond::json(StatusCode::OK, &json!({"following": health.following})),
            "/metrics" => metrics::of_worker,
            _ => return respond::error(StatusCode::NOT_FOUND, "a worker serves only /healthz and /metrics"),
        };
        if !respond::is_reading(head) {
            return respond::only("GET, HEAD");
        }
        self.0.read().await.as_ref().map_or_else(respond::no_answer, show)
    }
}
