//! A coordinator's routes. A standby has the same ones, and names the leader where it has no answer.

mod discretion;
mod handle;
mod overview;
mod questions;
#[cfg(test)]
mod tests;

use std::io;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

pub use self::handle::{Coordinator, Role};
use hyper::header::HeaderValue;
use hyper::{Method, StatusCode};
use lockstep_page::{Asset, Charts};
use lockstep_protocol::{JobId, JobRef, JobState, Reply, Request};
use serde_json::json;

use self::overview::overview;
use self::questions::{Questions, Told};
use crate::answer::await_answer;
use crate::guard::Token;
use crate::metrics;
use crate::probe::Probe;
use crate::respond::{self, Head, Response};
use crate::server::{self, Routes};

/// A cancellation is answered once the job has ended, which takes several calls to the store.
const CANCEL_TIMEOUT: Duration = Duration::from_secs(30);

pub fn serve_coordinator(
    listener: TcpListener,
    token: Token,
    coordinator: impl Coordinator,
) -> io::Result<()> {
    let coordinator: Arc<dyn Coordinator> = Arc::new(coordinator);
    let probed = coordinator.clone();
    server::start(listener, token, || CoordinatorRoutes {
        role: Probe::new(move |answer| probed.probe(answer)),
        questions: Questions::start(&coordinator),
        coordinator,
    })
}

/// The address of a job's page, or of the cluster's. An id needs no escaping.
pub fn page_url(coordinator_url: &str, job: Option<&JobId>) -> String {
    job.map_or_else(|| format!("{coordinator_url}/"), |job| format!("{coordinator_url}/jobs/{job}"))
}

struct CoordinatorRoutes {
    coordinator: Arc<dyn Coordinator>,
    role: Probe<Role>,
    questions: Questions,
}

impl Routes for CoordinatorRoutes {
    async fn respond(&self, head: &Head, has_token: bool) -> Response {
        let path = head.uri.path();
        let job = |id: &str| JobRef::parse(&percent_encoding::percent_decode_str(id).decode_utf8_lossy());
        match path.split('/').skip(1).collect::<Vec<_>>()[..] {
            ["api", "jobs", id, "cancel"] if head.method == Method::POST => self.cancel(job(id)).await,
            ["api", "jobs", _, "cancel"] => respond::only("POST"),
            _ if !respond::is_reading(head) => respond::only("GET, HEAD"),
            [""] | ["jobs", _] => self.page(path).await,
            // A browser sends the token only once it has been asked to, which no other page does on loopback.
            ["login"] if has_token => respond::with(StatusCode::OK, "text/plain", "The token is accepted."),
            ["login"] => crate::guard::Refusal::NoToken.into(),
            ["jobs", id, "charts"] => self.charts(job(id), head.uri.query(), has_token).await,
            ["assets", name] if let Some(asset) = lockstep_page::asset(name) => file(asset),
            ["api", "cluster"] => self.read(Request::Cluster, has_token).await,
            ["api", "jobs", id] => self.read(Request::Status(job(id)), has_token).await,
            ["api", "jobs", id, "history"] => self.read(Request::History(job(id)), has_token).await,
            ["metrics"] => self.metrics().await,
            ["healthz"] => self.health(|_| true).await,
            ["healthz", "ready"] => self.health(|role| *role != Role::Unready).await,
            ["healthz", "leader"] => self.health(|role| *role == Role::Leader).await,
            _ => respond::error(StatusCode::NOT_FOUND, "no such route; try / or /api/cluster"),
        }
    }
}

impl CoordinatorRoutes {
    async fn leader_url(&self) -> Option<String> {
        if let Role::Standby { leader_url } = self.role.read().await? { leader_url } else { None }
    }

    async fn health(&self, passes: fn(&Role) -> bool) -> Response {
        let Some(role) = self.role.read().await else { return respond::no_answer() };
        let code = if passes(&role) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        respond::json(code, &json!({"leading": role == Role::Leader}))
    }

    async fn metrics(&self) -> Response {
        match self.questions.ask(Request::Cluster, false).await.as_ref().map(|told| &told.reply) {
            Some(Reply::Cluster { status, in_doubt }) => metrics::of_leader(status, *in_doubt),
            Some(_) => metrics::of_standby(
                self.coordinator.usage(),
                self.role.read().await.is_some_and(|role| role != Role::Unready),
            ),
            None => respond::no_answer(),
        }
    }

    async fn page(&self, path: &str) -> Response {
        match self.leader_url().await.and_then(|leader| HeaderValue::try_from(leader + path).ok()) {
            Some(there) => respond::redirect(there),
            None => file(lockstep_page::INDEX),
        }
    }

    async fn charts(&self, job: JobRef, query: Option<&str>, has_token: bool) -> Response {
        let Some(width_px) = query.and_then(|query| query.strip_prefix("width=")?.parse().ok()) else {
            return respond::error(StatusCode::BAD_REQUEST, "charts need their width, as in ?width=1200");
        };
        let Some(told) = self.questions.ask(Request::History(job), has_token).await else {
            return respond::no_answer();
        };
        match &told.reply {
            Reply::History { history, .. } => respond::json(StatusCode::OK, &Charts::draw(history, width_px)),
            _ => self.tell(&told).await,
        }
    }

    async fn read(&self, request: Request, has_token: bool) -> Response {
        match self.questions.ask(request, has_token).await {
            Some(told) => self.tell(&told).await,
            None => respond::no_answer(),
        }
    }

    async fn cancel(&self, job: JobRef) -> Response {
        let call = |answer| self.coordinator.call(Request::Cancel(job), answer);
        match await_answer(CANCEL_TIMEOUT, call).await {
            Some(Reply::Job { status, .. }) if status.state != JobState::Cancelled => {
                let message = format!("job {} cannot be cancelled: it has already failed", status.job);
                respond::error(StatusCode::CONFLICT, &message)
            }
            Some(Reply::Refused(_, reason)) => respond::error(StatusCode::CONFLICT, &reason),
            Some(reply) => self.tell(&Told::new(reply)).await,
            None => respond::no_answer(),
        }
    }

    async fn tell(&self, told: &Told) -> Response {
        let json = match &told.reply {
            Reply::Cluster { status, .. } => told.json.get_or_init(|| respond::to_json(&overview(status))),
            Reply::Job { status, .. } => told.json.get_or_init(|| respond::to_json(status)),
            Reply::History { history, .. } => told.json.get_or_init(|| respond::to_json(history)),
            Reply::NoSuchJob => {
                return respond::error(
                    StatusCode::NOT_FOUND,
                    "no such job; /api/cluster lists those there are",
                );
            }
            // A question is refused only for the store's trouble.
            Reply::Refused(_, reason) => return respond::error(StatusCode::SERVICE_UNAVAILABLE, reason),
            Reply::NotLeader => {
                let body =
                    json!({"error": "this coordinator is a standby", "leader": self.leader_url().await});
                return respond::json(StatusCode::SERVICE_UNAVAILABLE, &body);
            }
            Reply::Submitted
            | Reply::SubmittedBefore(..)
            | Reply::InputFound(_)
            | Reply::Checked(_)
            | Reply::Obstacle(_)
            | Reply::Beat { .. } => {
                unreachable!("no route submits a job or checks its files")
            }
        };
        respond::with(StatusCode::OK, respond::JSON, json.clone())
    }
}

fn file(asset: Asset) -> Response {
    respond::with(StatusCode::OK, asset.content_type, asset.body)
}
