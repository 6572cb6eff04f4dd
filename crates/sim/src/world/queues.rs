//! Gives each host a link of limited speed, whose queue the job's messages and files share.
//!
//! The simulated frames and files are tiny, so the bulk that they stand for crosses these queues instead.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Attempt, Rank, Transit};

use super::process::{Environment, Host, Process};

const BYTES_PER_SECOND: u64 = 10_000_000;

/// A file keeps this much in the queue, and messages wait behind it.
const QUEUE_BYTES: u64 = 4_000_000;

pub const UPLOAD_BYTES: u64 = 12 * BYTES_PER_SECOND;
pub const FRAGMENTS_BYTES: u64 = 2 * BYTES_PER_SECOND;

/// The messages of one attempt, from one member to another.
type Path = (Attempt, Rank, Rank);

#[derive(Default)]
pub struct Queues {
    links: RefCell<BTreeMap<Host, Link>>,
    flights: RefCell<BTreeMap<Path, Flight>>,
}

#[derive(Clone, Copy, Default)]
struct Link {
    empty_at: Duration,
    /// When the last bytes of a file leave the queue.
    clear_of_files_at: Duration,
    sent_file_bytes: u64,
}

/// The latest messages on a path, and the sum of those before them.
struct Flight {
    before: Transit,
    sent_at: Duration,
    arrives_at: Duration,
    bytes: u64,
}

impl Queues {
    fn with_link<T>(&self, host: Host, change: impl FnOnce(&mut Link) -> T) -> T {
        change(self.links.borrow_mut().entry(host).or_default())
    }

    /// Returns when the last of the bytes will have crossed the host's link.
    fn enqueue(&self, host: Host, now: Duration, bytes: u64) -> Duration {
        self.with_link(host, |link| {
            link.empty_at =
                link.empty_at.max(now) + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND as f64);
            link.empty_at
        })
    }

    /// Divides the bytes among the paths, each of which comes with its receiver. Returns how long all take to arrive.
    pub fn send_messages(
        &self,
        sender: &Process<impl Environment>,
        paths: &[(Path, Host)],
        bytes: u64,
    ) -> Duration {
        let sent_at = sender.world.now();
        let left_at = self.enqueue(sender.host, sent_at, bytes);
        let send = |&(path, receiver): &(Path, Host)| {
            let arrives_at = left_at.max(self.with_link(receiver, |link| link.clear_of_files_at));
            let (before, bytes) = (self.transit(path, sent_at), bytes / paths.len() as u64);
            self.flights.borrow_mut().insert(path, Flight { before, sent_at, arrives_at, bytes });
            arrives_at - sent_at
        };
        paths.iter().map(send).max().unwrap_or_default()
    }

    /// Returns what the two ends of a path have measured by now.
    pub fn transit(&self, path: Path, now: Duration) -> Transit {
        self.flights.borrow().get(&path).map_or(Transit::default(), |flight| {
            let elapsed = now.min(flight.arrives_at) - flight.sent_at;
            let share = elapsed.div_duration_f64(flight.arrives_at - flight.sent_at);
            Transit {
                bytes: flight.before.bytes + (flight.bytes as f64 * share) as u64,
                micros: flight.before.micros + elapsed.as_micros() as u64,
            }
        })
    }

    pub fn sent_file_bytes(&self, host: Host) -> u64 {
        self.with_link(host, |link| link.sent_file_bytes)
    }

    /// Takes as long as a file needs to leave its sender. The `receivers` get equal parts of it.
    pub async fn send_file(&self, sender: &Process<impl Environment>, receivers: &[Host], bytes: u64) {
        let world = &sender.world;
        // A sender counts its bytes as a buffer takes them, which is long before they have crossed the link.
        self.with_link(sender.host, |link| link.sent_file_bytes += bytes);
        for _ in 0..bytes / QUEUE_BYTES {
            let fill = |host, bytes| {
                let end = self.enqueue(host, world.now(), bytes);
                self.with_link(host, |link| link.clear_of_files_at = end);
                end
            };
            receivers.iter().for_each(|&host| _ = fill(host, QUEUE_BYTES / receivers.len() as u64));
            sender.sleep(fill(sender.host, QUEUE_BYTES) - world.now()).await;
        }
    }
}
