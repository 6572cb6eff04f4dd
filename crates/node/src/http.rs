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
    ask: impl Fn(Request) -> Option<Reply> + Clone + Send + 'static,
) -> Result<(), Error> {
    let refuse = |error: String| {
        Error::Refused(format!("cannot serve HTTP on {address}: {error}; try another --http"))
    };
    let server = Server::http(address).map_err(|error| refuse(error.to_string()))?;
    tracing::info!("serving the status at http://{}/status", server.server_addr());
    spawn("http", move || serve_all(&server, ask)).map_err(|error| refuse(error.to_string()))
}

/// Each request has a thread, since "no such job" waits for the store and a long status for its reader.
fn serve_all(server: &Server, ask: impl Fn(Request) -> Option<Reply> + Clone + Send + 'static) {
    let json = Header::from_bytes("Content-Type", "application/json").expect("the header is ASCII");
    for request in server.incoming_requests() {
        let (ask, json) = (ask.clone(), json.clone());
        let respond = move || {
            let (code, body) = answer(request.url(), ask);
            let response = Response::from_string(body.to_string()).with_status_code(code).with_header(json);
            request.respond(response).ok();
        };
        let _refused_with_a_500 = spawn("http", respond);
    }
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

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;
    use std::sync::{Arc, Barrier};

    use super::*;

    #[test]
    fn a_request_that_waits_holds_up_no_other() {
        let server = Server::http("127.0.0.1:0").unwrap();
        let (address, both_are_asked) = (server.server_addr().to_string(), Arc::new(Barrier::new(2)));
        let ask = move |_| {
            both_are_asked.wait();
            Some(Reply::NoSuchJob)
        };
        std::thread::spawn(move || serve_all(&server, ask));
        let callers = ["one", "other"].map(|job| {
            let mut caller = TcpStream::connect(&address).unwrap();
            caller.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            write!(caller, "GET /status/{job} HTTP/1.0\r\n\r\n").unwrap();
            caller
        });
        for mut caller in callers {
            let mut reply = String::new();
            caller.read_to_string(&mut reply).unwrap();
            assert!(reply.contains("no such job"), "{reply}");
        }
    }
}
