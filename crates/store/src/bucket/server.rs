//! What a client has heard from its server lately. All of its requests share this.

use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::time::sleep;

use super::hedge::{Hedger, Work};

/// How often a request that is still unanswered asks whether it may be sent again.
const LOOK_INTERVAL: Duration = Duration::from_millis(100);

/// This outlasts the pause before a request that was turned away is sent again.
const THROTTLING_LASTS: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub(super) struct Server(Mutex<Heard>);

#[derive(Debug)]
pub(super) struct Heard {
    /// When the server last answered any request, in any way.
    pub replied_at: Instant,
    /// When it was last asked a question only to see whether it lives.
    pub probed_at: Instant,
    /// Since when every request has failed or been turned away.
    pub failing_since: Option<Instant>,
    /// When the provider itself, and not a proxy, last asked for a pause.
    pub throttled_at: Option<Instant>,
    /// How many replies have been a 404 with neither a provider's header nor an error code.
    pub doubtful_absences: u64,
    turned_away_at: Option<Instant>,
    pausing_requests: usize,
    hedger: Hedger,
}

impl Default for Server {
    fn default() -> Server {
        Server(Mutex::new(Heard {
            replied_at: Instant::now(),
            probed_at: Instant::now(),
            failing_since: None,
            throttled_at: None,
            doubtful_absences: 0,
            turned_away_at: None,
            pausing_requests: 0,
            hedger: Hedger::default(),
        }))
    }
}

impl Server {
    pub fn heard(&self) -> MutexGuard<'_, Heard> {
        self.0.lock()
    }

    pub fn is_throttling(&self) -> bool {
        self.heard().throttled_at.is_some_and(|it| it.elapsed() < THROTTLING_LASTS)
    }

    /// Takes note of a failure, and returns for how long there has been nothing else.
    pub fn handle_failure(&self) -> Duration {
        self.heard().failing_since.get_or_insert_with(Instant::now).elapsed()
    }

    /// No duplicate is sent until the result is dropped.
    pub fn begin_pause(&self) -> Pause<'_> {
        let mut heard = self.heard();
        heard.pausing_requests += 1;
        heard.turned_away_at = Some(Instant::now());
        Pause(self)
    }

    pub fn handle_answer(&self, work: Work, sent: Instant) {
        self.heard().hedger.handle_answer();
        self.record_time(work, sent);
    }

    /// A time that may include a pause says nothing of the server's pace.
    pub fn record_time(&self, work: Work, sent: Instant) {
        let mut heard = self.heard();
        if heard.turned_away_at.is_none_or(|it| it < sent) {
            heard.hedger.record(work, sent.elapsed());
        }
    }

    /// Returns once a request that was last sent at `sent` is late, and may be sent again.
    pub async fn until_late(&self, work: Work, sent: Instant) {
        let is_granted = || {
            let mut heard = self.heard();
            heard.pausing_requests == 0 && heard.hedger.grants_duplicate(Instant::now(), work, sent)
        };
        sleep(LOOK_INTERVAL).await;
        while !is_granted() {
            sleep(LOOK_INTERVAL).await;
        }
    }
}

/// A request has been turned away, and has not got through yet.
pub(super) struct Pause<'a>(&'a Server);

impl Drop for Pause<'_> {
    fn drop(&mut self) {
        self.0.heard().pausing_requests -= 1;
    }
}
