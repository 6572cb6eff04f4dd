//! The faults that are switched on, which all of a proxy's connections read.

use std::sync::Mutex;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tokio::sync::watch;

/// Which way bytes flow through a proxy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the side that connected.
    ToTarget,
    /// To the side that connected.
    FromTarget,
    /// Either way.
    Both,
}

/// Where one HTTP request gets stuck.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stall {
    /// It takes effect only after healing, even if its sender has given up by then.
    Request,
    /// It takes effect, and its reply waits.
    Reply,
    /// The start of its reply arrives, and the rest waits.
    Content,
}

/// Chooses HTTP requests by their first line, such as `PUT /bucket/log/7 HTTP/1.1`.
pub(super) type Selector = Box<dyn Fn(&str) -> bool + Send + Sync>;

#[derive(Default)]
pub(super) struct Faults {
    pub(super) refusing: bool,
    pub(super) black_holes: Vec<Direction>,
    pub(super) delay: Duration,
    pub(super) bytes_per_second: Option<u64>,
    pub(super) held_requests: Option<Selector>,
    pub(super) turned_away: Option<Selector>,
    /// The status and the provider's code with which requests are turned away, if not a bare 503.
    pub(super) refusal: Option<(u16, Option<&'static str>)>,
    /// This is taken by the first request that it selects.
    pub(super) next_stall: Option<(Stall, Selector)>,
    pub(super) is_stalling: bool,
    pub(super) swallowed_replies: Option<Selector>,
    pub(super) replies_left_to_swallow: usize,
    pub(super) stripping_if_none_match: bool,
}

/// What the switches share with the connections.
#[derive(Default)]
pub(super) struct Shared {
    pub(super) faults: watch::Sender<Faults>,
    pub(super) cuts: watch::Sender<()>,
    pub(super) requests: Mutex<Vec<String>>,
    pub(super) connections: AtomicU64,
    /// Indexed by one-way [`Direction`].
    pub(super) bytes_carried: [AtomicU64; 2],
}

impl Shared {
    pub(super) async fn until_stall_ends(&self) {
        let _ = self.faults.subscribe().wait_for(|faults| !faults.is_stalling).await;
    }
}
