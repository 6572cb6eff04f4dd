//! A TCP proxy with switches for the faults of a network.
//!
//! Faults add up, apply to open connections as well as new ones, and last until [`Proxy::heal`]. As on a
//! real network, bytes are late or the connection is reset; they are never dropped from its middle.

mod connection;
mod faults;
mod http;
mod wire;

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

pub use faults::{Direction, Stall};
use faults::{Faults, Shared};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

/// Listens on a free loopback port and forwards to one target, until dropped.
pub struct Proxy {
    address: SocketAddr,
    shared: Arc<Shared>,
    _runtime: Runtime,
}

impl Proxy {
    /// Starts a proxy without faults. The target need not be listening yet.
    pub fn to(target: SocketAddr) -> Proxy {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).enable_all().build().expect("a thread can be started");
        let listener = runtime.block_on(TcpListener::bind((Ipv4Addr::LOCALHOST, 0))).expect("a port is free");
        let address = listener.local_addr().expect("the listener is bound");
        let shared = Arc::new(Shared::default());
        runtime.spawn(connection::accept(listener, target, shared.clone()));
        Proxy { address, shared, _runtime: runtime }
    }

    /// Where to connect in place of the target.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Resets the connections that are open now. New ones work.
    pub fn cut(&self) {
        self.shared.cuts.send_replace(());
    }

    /// Resets open connections and every new one, as if the target had died.
    pub fn refuse(&self) {
        self.set(|faults| faults.refusing = true);
        self.cut();
    }

    /// Lets nothing through in a direction, not even the news that a connection has ended. What was
    /// sent meanwhile arrives after healing, as TCP's retransmissions would.
    pub fn black_hole(&self, direction: Direction) {
        self.set(|faults| faults.black_holes.push(direction));
    }

    /// Adds latency in each direction.
    pub fn delay(&self, delay: Duration) {
        self.set(|faults| faults.delay = delay);
    }

    /// Limits each direction of each connection.
    pub fn throttle(&self, bytes_per_second: u64) {
        self.set(|faults| faults.bytes_per_second = Some(bytes_per_second));
    }

    /// Keeps HTTP requests whose first line is selected from the target until healing, as if their
    /// sender had been frozen just before sending them.
    pub fn hold_requests(&self, select: impl Fn(&str) -> bool + Send + Sync + 'static) {
        self.set(|faults| faults.held_requests = Some(Box::new(select)));
    }

    /// Answers HTTP requests whose first line is selected as a busy S3 server does, with a 503.
    pub fn turn_away(&self, select: impl Fn(&str) -> bool + Send + Sync + 'static) {
        self.set(|faults| faults.turned_away = Some(Box::new(select)));
    }

    /// Answers HTTP requests whose first line is selected with one of S3's errors.
    pub fn answer_with(
        &self,
        status: u16,
        code: &'static str,
        select: impl Fn(&str) -> bool + Send + Sync + 'static,
    ) {
        self.set(|faults| {
            faults.turned_away = Some(Box::new(select));
            faults.refusal = Some((status, Some(code)));
        });
    }

    /// Holds up the next HTTP request whose first line is selected, and no other, until healing.
    pub fn stall_next(&self, stall: Stall, select: impl Fn(&str) -> bool + Send + Sync + 'static) {
        self.set(|faults| {
            faults.next_stall = Some((stall, Box::new(select)));
            faults.is_stalling = true;
        });
    }

    /// Whether the request that [`Proxy::stall_next`] waits for has come.
    pub fn has_stalled(&self) -> bool {
        let faults = self.shared.faults.borrow();
        faults.is_stalling && faults.next_stall.is_none()
    }

    /// Answers all HTTP requests with this status and no body, even those that were held.
    pub fn answer_all_with(&self, status: u16) {
        self.set(|faults| {
            faults.turned_away = Some(Box::new(|_| true));
            (faults.held_requests, faults.refusal) = (None, Some((status, None)));
        });
    }

    /// Lets the next `count` HTTP requests whose first line is selected reach the target and take
    /// effect, and resets the connection in place of each reply.
    pub fn swallow_replies(&self, count: usize, select: impl Fn(&str) -> bool + Send + Sync + 'static) {
        self.set(|faults| {
            faults.swallowed_replies = Some(Box::new(select));
            faults.replies_left_to_swallow = count;
        });
    }

    /// How many of the requests that [`Proxy::swallow_replies`] waits for have yet to come.
    pub fn replies_left_to_swallow(&self) -> usize {
        self.shared.faults.borrow().replies_left_to_swallow
    }

    /// Turns the target into an S3 server that ignores the condition on a put or a copy.
    pub fn strip_if_none_match(&self) {
        self.set(|faults| faults.stripping_if_none_match = true);
    }

    /// Ends every fault.
    pub fn heal(&self) {
        self.set(|faults| *faults = Faults::default());
    }

    /// The first line of every HTTP request so far, held ones included.
    pub fn requests(&self) -> Vec<String> {
        self.shared.requests.lock().unwrap().clone()
    }

    /// How many connections have been made so far.
    pub fn connections(&self) -> u64 {
        self.shared.connections.load(Ordering::Relaxed)
    }

    /// How many bytes have been delivered so far, in one direction.
    pub fn bytes_carried(&self, direction: Direction) -> u64 {
        self.shared.bytes_carried[direction as usize].load(Ordering::Relaxed)
    }

    fn set(&self, change: impl FnOnce(&mut Faults)) {
        self.shared.faults.send_modify(change);
    }
}
