//! Notices that a local cluster's credentials have expired.
//!
//! Its processes have this one's environment, so nothing can renew them, and a job that needs them would wait for ever.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use std::{io, thread};

use lockstep_protocol::{JobSpec, JobState, JobStatus, StorageFault};
use lockstep_store::Store;
use lockstep_store::outputs::SUCCESS;

const LOOK_INTERVAL: Duration = Duration::from_secs(5);
const LONGEST_WAIT_FOR_CHECKPOINT: Duration = Duration::from_secs(120);

/// Asks each bucket of the job or of its store a small question at intervals, for as long as `report` returns true. That is
/// given the reason if one of them finds the credentials expired.
pub fn watch(
    spec: &JobSpec,
    store_url: &str,
    report: impl Fn(Option<String>) -> bool + Send + 'static,
) -> io::Result<()> {
    let bucket_of = |url: &str| {
        let (scheme, rest) = url.split_once("://")?;
        let store = Store::open(url).ok().filter(|it| !it.is_local())?;
        Some((format!("{scheme}:{}", rest.split('/').next()?), store))
    };
    let urls = spec.input.urls().chain([&spec.output]).map(String::as_str).chain([store_url]);
    let buckets = BTreeMap::from_iter(urls.filter_map(bucket_of));
    if buckets.is_empty() {
        return Ok(());
    }
    lockstep_store::start_thread("expiry", move || {
        loop {
            thread::sleep(LOOK_INTERVAL);
            let mut errors = buckets.values().filter_map(|bucket| bucket.head(SUCCESS).err());
            if !report(errors.find(|it| it.fault() == StorageFault::Expired).map(|it| it.to_string())) {
                return;
            }
        }
    })
}

/// Decides when a job whose credentials have expired is left.
#[derive(Default)]
pub struct Expiry {
    stuck_since: Option<Instant>,
}

impl Expiry {
    /// A job goes on while it can do without those buckets. One that can be resumed is then given time to save its work.
    pub fn ends_run(
        &mut self,
        now: Instant,
        has_expired: bool,
        status: &JobStatus,
        is_resumable: bool,
    ) -> bool {
        if !has_expired || !matches!(status.state, JobState::Queued | JobState::Paused) {
            self.stuck_since = None;
            return false;
        }
        let has_unsaved_work = is_resumable && status.checkpoint_superstep.unwrap_or(0) < status.superstep;
        let grace = Duration::from_secs_f64(status.seconds.work()).min(LONGEST_WAIT_FOR_CHECKPOINT);
        !has_unsaved_work || now >= *self.stuck_since.get_or_insert(now) + grace
    }
}
