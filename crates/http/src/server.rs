//! Connections, and the limits on them.
//!
//! Whatever its callers do, a server takes one thread, a fixed number of descriptors and buffers, and a
//! fixed number of requests a second. When it is full a newcomer takes the place of the connection that has
//! been idle longest, so those who only hold connections open cannot keep a probe out.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;
use tokio::time::{Interval, MissedTickBehavior};

use crate::guard::{Guard, Token};
use crate::respond::{self, Response};

const MOST_CONNECTIONS: usize = 256;
const LONGEST_HEAD_BYTES: usize = 32 << 10;

/// For a request's head to arrive whole, from when the connection opened or the last reply was sent.
const HEAD_PATIENCE: Duration = Duration::from_secs(10);

/// Between the starts of any two requests. Each connection has one waiting at most, and they take turns.
const REQUEST_GAP: Duration = Duration::from_millis(1);

/// After an accept has failed, as it does when descriptors run out.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

/// No route reads a body.
pub(crate) type Head = hyper::http::request::Parts;

pub(crate) trait Routes: Send + Sync + 'static {
    /// Sees only requests that the guard has let in.
    fn respond(&self, head: &Head) -> impl Future<Output = Response> + Send;
}

/// Serves for as long as the process lives. `routes` is called where it can start tasks and timers.
pub(crate) fn start<R: Routes>(
    listener: std::net::TcpListener,
    token: Token,
    routes: impl FnOnce() -> R,
) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let _inside = runtime.enter();
    let guard = Guard::new(token, listener.local_addr()?.ip());
    listener.set_nonblocking(true)?;
    let server = Server { guard, routes: routes(), turns: pace(REQUEST_GAP).into() };
    let serving = Arc::new(server).accept_all(TcpListener::from_std(listener)?);
    std::thread::Builder::new().name("http".to_owned()).spawn(move || runtime.block_on(serving)).map(drop)
}

/// Ticks at once after a lull, and does not make up for it.
pub(crate) fn pace(gap: Duration) -> Interval {
    let mut interval = tokio::time::interval(gap);
    interval.set_missed_tick_behavior(MissedTickBehavior::Skip);
    interval
}

struct Server<R> {
    guard: Guard,
    routes: R,
    turns: tokio::sync::Mutex<Interval>,
}

/// The least is the first to be closed.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Activity {
    /// This includes sending a request, and reading a reply.
    IdleSince(Instant),
    WaitingSince(Instant),
}

struct Connection {
    task: JoinHandle<()>,
    activity: Arc<Mutex<Activity>>,
}

impl<R: Routes> Server<R> {
    async fn accept_all(self: Arc<Self>, listener: TcpListener) {
        let mut connections: Vec<Connection> = Vec::new();
        loop {
            let stream = match listener.accept().await {
                Ok((stream, _)) => stream,
                Err(error) => {
                    tracing::debug!("cannot accept an HTTP connection: {error}");
                    tokio::time::sleep(ACCEPT_BACKOFF).await;
                    continue;
                }
            };
            make_room(&mut connections).await;
            let activity = Arc::new(Mutex::new(Activity::IdleSince(Instant::now())));
            let task = tokio::spawn(self.clone().converse(stream, activity.clone()));
            connections.push(Connection { task, activity });
            // Lets a request that has already come be read, before a flood makes its connection look idle.
            tokio::task::yield_now().await;
        }
    }

    async fn converse(self: Arc<Self>, stream: TcpStream, activity: Arc<Mutex<Activity>>) {
        stream.set_nodelay(true).ok();
        let respond = |request: hyper::Request<_>| {
            let (head, server, activity) = (request.into_parts().0, &self, &activity);
            async move {
                *activity.lock() = Activity::WaitingSince(Instant::now());
                let response = server.respond(&head).await;
                *activity.lock() = Activity::IdleSince(Instant::now());
                Ok::<_, Infallible>(response)
            }
        };
        let _the_callers_trouble = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEAD_PATIENCE)
            .max_buf_size(LONGEST_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service_fn(respond))
            .await;
    }

    async fn respond(&self, head: &Head) -> Response {
        self.turns.lock().await.tick().await;
        respond::harden(match self.guard.admit(head) {
            Ok(()) => self.routes.respond(head).await,
            Err(refusal) => refusal.into(),
        })
    }
}

async fn make_room(connections: &mut Vec<Connection>) {
    connections.retain(|connection| !connection.task.is_finished());
    if connections.len() >= MOST_CONNECTIONS
        && let Some(idlest) = (0..connections.len()).min_by_key(|&index| *connections[index].activity.lock())
    {
        let task = connections.swap_remove(idlest).task;
        task.abort();
        task.await.ok();
    }
}
