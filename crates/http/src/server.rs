//! Connections, and the limits on them.
//!
//! Whatever its callers do, a server takes one thread and a fixed number of descriptors and buffers. Probes
//! always get in: other requests cannot hold all connections, and when the server is full a newcomer takes
//! the place of the one that has been idle longest, or of the next to be answered. No request that has been
//! read goes unanswered.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use hyper::StatusCode;
use hyper::header::{CONNECTION, HeaderValue};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::{Interval, MissedTickBehavior};

use crate::guard::{Guard, Token, is_probe};
use crate::respond::{self, Head, Response};

const MOST_CONNECTIONS: usize = 256;
const LONGEST_HEAD_BYTES: usize = 32 << 10;

/// For a request's head to arrive whole, from when the connection opened or the last reply was sent.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection may idle this long even when the server is full, so that a newcomer's request gets read.
const GRACE: Duration = Duration::from_millis(20);

/// This and the next are for requests that pass the guard and are no probes.
const MOST_OPEN_REQUESTS: usize = 192;
const REQUEST_GAP: Duration = Duration::from_millis(1);

/// After an accept has failed, as it does when descriptors run out.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(50);

pub(crate) trait Routes: Send + Sync + 'static {
    /// Sees only requests that the guard has let in.
    fn respond(&self, head: &Head, has_token: bool) -> impl Future<Output = Response> + Send;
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
    let (room, turns) = (Semaphore::new(MOST_OPEN_REQUESTS), pace(REQUEST_GAP).into());
    let server = Server { guard, routes: routes(), is_full: false.into(), room, turns };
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
    /// While a newcomer waits for a place, no connection is kept for another request.
    is_full: AtomicBool,
    room: Semaphore,
    turns: tokio::sync::Mutex<Interval>,
}

/// `None` while a request awaits its answer. To send a request or to read a reply counts as idling.
type IdleSince = Arc<Mutex<Option<Instant>>>;

struct Connection {
    task: JoinHandle<()>,
    idle_since: IdleSince,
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
            self.make_room(&mut connections).await;
            let idle_since = Arc::new(Mutex::new(Some(Instant::now())));
            let task = tokio::spawn(self.clone().converse(stream, idle_since.clone()));
            connections.push(Connection { task, idle_since });
            // However many newcomers there are, the connections get their turn.
            tokio::task::yield_now().await;
        }
    }

    async fn converse(self: Arc<Self>, stream: TcpStream, idle_since: IdleSince) {
        stream.set_nodelay(true).ok();
        let respond = |request: hyper::Request<_>| {
            let (head, server, idle_since) = (request.into_parts().0, &self, &idle_since);
            async move {
                *idle_since.lock() = None;
                let mut response = respond::harden(server.respond(&head).await);
                if server.is_full.load(Ordering::Relaxed) {
                    response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
                }
                *idle_since.lock() = Some(Instant::now());
                Ok::<_, Infallible>(response)
            }
        };
        let _the_callers_trouble = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HEAD_TIMEOUT)
            .max_buf_size(LONGEST_HEAD_BYTES)
            .max_header_size(LONGEST_HEAD_BYTES)
            .serve_connection(TokioIo::new(stream), service_fn(respond))
            .await;
    }

    async fn respond(&self, head: &Head) -> Response {
        if let Err(refusal) = self.guard.admit(head) {
            return refusal.into();
        }
        if is_probe(head) {
            return self.routes.respond(head, self.guard.has_token(head)).await;
        }
        let Ok(_place) = self.room.try_acquire() else {
            return respond::error(
                StatusCode::SERVICE_UNAVAILABLE,
                "too many requests are waiting; ask again",
            );
        };
        self.turns.lock().await.tick().await;
        self.routes.respond(head, self.guard.has_token(head)).await
    }

    /// Meanwhile other newcomers wait in the kernel, in order, and take no descriptor.
    async fn make_room(&self, connections: &mut Vec<Connection>) {
        loop {
            connections.retain(|connection| !connection.task.is_finished());
            let is_full = connections.len() >= MOST_CONNECTIONS;
            self.is_full.store(is_full, Ordering::Relaxed);
            if !is_full {
                return;
            }
            let idle = connections
                .iter()
                .enumerate()
                .filter_map(|(index, it)| Some(((*it.idle_since.lock())?, index)));
            match idle.min().filter(|(since, _)| since.elapsed() >= GRACE) {
                Some((_, idlest)) => {
                    let task = connections.swap_remove(idlest).task;
                    task.abort();
                    task.await.ok();
                }
                None => tokio::time::sleep(REQUEST_GAP).await,
            }
        }
    }
}
