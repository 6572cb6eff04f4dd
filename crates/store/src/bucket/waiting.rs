//! How long to wait for a request, and sending it again when it is [late](super::hedge).
//!
//! A dead server must be noticed soon, yet a slow one must work. So most requests may be silent for
//! [`SILENCE_LIMIT`]. An upload or a copy shows no progress until it ends, and may queue for a lock; it
//! gets more time, growing with its size, but only while the server answers something: a small question on
//! the side, if nothing else.

use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use object_store::ObjectStoreExt;
use tokio::time::{sleep, timeout};

use super::client::SILENCE_LIMIT;
use super::errors;
use super::hedge::Work;
use super::lateness::Remedy;
use super::remote::Remote;
use crate::{Error, Result};

const SMALL_WRITE_LIMIT: Duration = Duration::from_secs(45);
const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const SLOWEST_UPLOAD_BYTES_PER_SECOND: u64 = 32 << 10;
const SLOWEST_COPY_BYTES_PER_SECOND: u64 = 1 << 20;

impl Remote {
    /// Makes a request that is harmless however late a duplicate of it takes effect.
    pub async fn ask<T, F>(&self, action: &str, work: Work, request: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        self.race(action, work, || self.sorted(action, request())).await
    }

    /// Makes a request that changes an object.
    pub async fn change<T, F>(
        &self,
        action: &str,
        work: Work,
        remedy: Remedy,
        request: impl Fn() -> F,
    ) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>>,
    {
        if remedy == Remedy::Repeat {
            return self.ask(action, work, request).await;
        }
        let (server, sent) = (&self.client.server, Instant::now());
        tokio::select! {
            biased;
            outcome = self.within_limit(action, work, self.timed(work, self.sorted(action, request()))) => outcome,
            () = server.until_late(work, sent), if remedy == Remedy::GiveUp => {
                // If the server is simply that slow, the next try must be given longer.
                server.record_time(work, sent);
                Err(self.no_answer(action, sent.elapsed()))
            }
        }
    }

    /// As [`Remote::ask`], for a request whose errors are sorted already. Any outcome but an outage is an answer.
    pub async fn race<T, F>(&self, action: &str, work: Work, request: impl Fn() -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.race_until(action, work, |_| request(), is_answer).await
    }

    /// Returns the first success or the first error that `is_final`, or else the error of the try that fails last.
    /// `request` is told whether it is a duplicate.
    pub async fn race_until<T, F>(
        &self,
        action: &str,
        work: Work,
        request: impl Fn(bool) -> F,
        is_final: fn(&Error) -> bool,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let race = async {
            let mut tries = FuturesUnordered::from_iter([self.timed(work, request(false))]);
            let (mut last_sent, mut duplicates) = (Instant::now(), 0);
            loop {
                tokio::select! {
                    biased;
                    Some(outcome) = tries.next() => {
                        if tries.is_empty() || outcome.as_ref().err().is_none_or(is_final) {
                            return outcome;
                        }
                    }
                    () = self.client.server.until_late(work, last_sent), if duplicates < work.most_duplicates() => {
                        tries.push(self.timed(work, request(true)));
                        (last_sent, duplicates) = (Instant::now(), duplicates + 1);
                    }
                }
            }
        };
        self.within_limit(action, work, race).await
    }

    pub async fn sorted<T>(
        &self,
        action: &str,
        reply: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        reply.await.map_err(|cause| errors::sort(action, &self.url, cause, self.client.has_fixed_token))
    }

    pub async fn within_silence_limit<T>(
        &self,
        action: &str,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        timeout(SILENCE_LIMIT, reply).await.map_err(|_| self.no_answer(action, SILENCE_LIMIT))?
    }

    async fn timed<T>(&self, work: Work, reply: impl Future<Output = Result<T>>) -> Result<T> {
        let (sent, outcome) = (Instant::now(), reply.await);
        if outcome.as_ref().err().is_none_or(is_answer) {
            self.client.server.handle_answer(work, sent);
        }
        outcome
    }

    async fn within_limit<T>(
        &self,
        action: &str,
        work: Work,
        reply: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let allowance = Duration::from_secs(match work {
            Work::Upload { bytes } => bytes / SLOWEST_UPLOAD_BYTES_PER_SECOND,
            Work::OnServer { bytes } => bytes / SLOWEST_COPY_BYTES_PER_SECOND,
            _ => return self.within_silence_limit(action, reply).await,
        });
        let limit = SMALL_WRITE_LIMIT + allowance;
        tokio::select! {
            biased;
            outcome = timeout(limit, reply) => outcome.map_err(|_| self.no_answer(action, limit))?,
            () = self.until_server_is_silent() => Err(self.no_answer(action, SILENCE_LIMIT)),
        }
    }

    /// All the requests that wait share one question on the side.
    async fn until_server_is_silent(&self) {
        let (server, began) = (&self.client.server, Instant::now());
        let silence = || began.max(server.heard().replied_at).elapsed();
        let takes_turn = || {
            let probed_at = &mut server.heard().probed_at;
            let is_due = probed_at.elapsed() >= PROBE_INTERVAL;
            *probed_at = if is_due { Instant::now() } else { *probed_at };
            is_due
        };
        while silence() < SILENCE_LIMIT {
            sleep(PROBE_INTERVAL).await;
            if silence() >= PROBE_INTERVAL && takes_turn() {
                let time_left = SILENCE_LIMIT.saturating_sub(silence()).max(PROBE_INTERVAL);
                let _any_reply_will_do = timeout(time_left, self.client.api.head(&self.key)).await;
            }
        }
    }

    fn no_answer(&self, action: &str, waited: Duration) -> Error {
        Error::unavailable(format!(
            "cannot {action} {}: no answer in {:.0} s",
            self.url,
            waited.as_secs_f64().ceil()
        ))
    }
}

fn is_answer(error: &Error) -> bool {
    !matches!(error, Error::Unavailable(_))
}
