//! The coordinator's read-only HTTP interface.
//!
//! | Path | Answer |
//! |---|---|
//! | `/healthz` | 200 while the coordinator's machine answers, as leader or standby |
//! | `/status`, `/` | What `lockstep status --json` prints; 503 from a standby |
//! | `/status/JOB` | What `lockstep status JOB --json` prints; 404 for an unknown job |

use std::time::Duration;

use lockstep_protocol::{JobId, Reply, Request};
use serde_json::{Value, json};
use tiny_http::{Header, Response, Server};

use crate::Error;
use crate::event_loop::spawn;

pub(crate) const PATIENCE: Duration = Duration::from_secs(2);

pub(crate) fn serve(
    address: &str,
    ask: impl Fn(Request) -> Option<Reply> + Send + 'static,
) -> Result<(), Error> {
    let refuse = |error: String| {
        Error::Refused(format!("cannot serve HTTP on {address}: {error}; try another --http"))
    };
    let server = Server::http(address).map_err(|error| refuse(error.to_string()))?;
    tracing::info!("serving the status at http://{}/status", server.server_addr());
    let json = Header::from_bytes("Content-Type", "application/json").expect("the header is ASCII");
    let serve_all = move || {
        for request in server.incoming_requests() {
            let (code, body) = answer(request.url(), &ask);
            let response =
                Response::from_string(body.to_string()).with_status_code(code).with_header(json.clone());
            request.respond(response).ok();
        }
    };
    spawn("http", serve_all).map_err(|error| refuse(error.to_string()))
}

fn answer(path: &str, ask: impl Fn(Request) -> Option<Reply>) -> (u16, Value) {
    let request = match (path, path.strip_prefix("/status/")) {
        ("/" | "/status" | "/healthz", _) => Request::Cluster,
        (_, Some(job)) => Request::Status(JobId(job.to_owned())),
        _ => return (404, json!({"error": "no such page; try /status"})),
    };
    match ask(request) {
        Some(reply) if path == "/healthz" => (200, json!({"leading": reply != Reply::NotLeader})),
        Some(Reply::Cluster { status, .. }) => (200, json!(status)),
        Some(Reply::Job { status, .. }) => (200, json!(status)),
        Some(Reply::NoSuchJob) => (404, json!({"error": "no such job"})),
        Some(_) => (503, json!({"error": "this coordinator is a standby"})),
        None => (503, json!({"error": "the coordinator did not answer in time"})),
    }
}
