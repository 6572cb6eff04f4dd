//! Records the statuses of a job as a client gets them, through any change of coordinator.

use std::cell::Cell;
use std::time::Duration;

use lockstep_node::Client;
use lockstep_protocol::{JobId, JobStatus, Phases, Seconds};
use lockstep_store::Store;

use super::poller::Poller;
use super::{Cluster, eventually};

/// It asks from a thread of the test, which costs far less than a process for each look.
pub struct StatusRecorder {
    poller: Poller<JobStatus>,
    awaited: Cell<usize>,
}

impl StatusRecorder {
    /// The job need not have been submitted yet.
    pub fn start(cluster: &Cluster, job: &str) -> StatusRecorder {
        StatusRecorder::of(cluster.site.store(&cluster.store), job)
    }

    pub fn of(store: Store, job: &str) -> StatusRecorder {
        let (mut client, job) = (Client::of(store), JobId(job.into()));
        let timeless = |status: &JobStatus| JobStatus {
            seconds: Seconds::default(),
            phases: Phases::default(),
            ..status.clone()
        };
        let poller = Poller::start(Duration::from_millis(15), move |last: Option<JobStatus>| {
            client.status(&job).ok().filter(|new| Some(timeless(new)) != last.as_ref().map(timeless))
        });
        StatusRecorder { poller, awaited: Cell::new(0) }
    }

    /// Each status that differs from the one before in more than its times.
    pub fn statuses(&self) -> Vec<JobStatus> {
        self.poller.since(0)
    }

    pub fn latest(&self) -> Option<JobStatus> {
        self.poller.latest()
    }

    /// Returns the first status for which `wanted` holds, beginning with the one that the last call gave.
    /// Fails the test if the job ends without one.
    #[track_caller]
    pub fn until(&self, wanted: impl FnMut(&JobStatus) -> bool) -> JobStatus {
        self.until_while(|_| {}, wanted)
    }

    /// Like [`StatusRecorder::until`], and calls `meanwhile` with the newest status after each vain look.
    #[track_caller]
    pub fn until_while(
        &self,
        mut meanwhile: impl FnMut(Option<&JobStatus>),
        mut wanted: impl FnMut(&JobStatus) -> bool,
    ) -> JobStatus {
        let status = eventually(|| {
            let statuses = self.poller.since(self.awaited.get());
            let found = statuses.iter().position(|status| wanted(status) || status.state.has_ended());
            self.awaited.set(self.awaited.get() + found.unwrap_or(statuses.len().saturating_sub(1)));
            found.map(|index| statuses[index].clone()).ok_or_else(|| {
                meanwhile(statuses.last());
                format!("{:?}", statuses.last())
            })
        });
        assert!(!status.state.has_ended() || wanted(&status), "the job ended first: {status:?}");
        status
    }
}
