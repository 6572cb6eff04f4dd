//! A worker's limits on memory and scratch space, as a refused job advises them.

use std::fmt;

use lockstep_protocol::{JobState, JobStatus};

use super::{Cluster, Site};

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub memory_mebibytes: u64,
    /// It is `None` for no limit.
    pub scratch_mebibytes: Option<u64>,
}

impl Limits {
    /// No job fits these.
    pub const TINY: Limits = Limits { memory_mebibytes: 20, scratch_mebibytes: None };

    #[track_caller]
    pub fn advised_by(status: &JobStatus) -> Limits {
        let reason = status.reason.as_deref().unwrap_or_default();
        let number_before = |unit| reason.split_once(unit)?.0.rsplit(' ').next()?.parse().ok();
        let advice = reason.split_once("--memory ").and_then(|(_, it)| it.split_once("MiB")?.0.parse().ok());
        Limits {
            memory_mebibytes: advice.unwrap_or_else(|| panic!("no advice in {status:?}")),
            scratch_mebibytes: number_before("MiB of scratch"),
        }
    }

    /// Starts a cluster whose workers have one thread each, these limits, and a machine of their own.
    pub fn start(self, site: &Site, store: &str, workers: usize) -> Cluster {
        let mut cluster = Cluster::new(site, store);
        cluster.add_coordinator("");
        (0..workers).for_each(|number| self.add_worker(&mut cluster, number));
        cluster.await_workers(workers);
        cluster
    }

    /// It replaces the worker that has this number, if there is one.
    pub fn add_worker(self, cluster: &mut Cluster, number: usize) {
        cluster.add_worker(&format!("w{number}"), &format!("--threads 1 --machine m{number} {self}"));
    }

    /// Returns what a `job` advises when it is refused on so many workers that have these limits.
    #[track_caller]
    pub fn advice_for(self, site: &Site, job: &str, workers: usize) -> Limits {
        Limits::advised_by(&self.refusal_of(site, job, workers))
    }

    /// Returns the last status of such a job.
    #[track_caller]
    pub fn refusal_of(self, site: &Site, job: &str, workers: usize) -> JobStatus {
        let cluster = self.start(site, &format!("refusing-{}", self.memory_mebibytes), workers);
        let job = cluster.submit(&format!("{job} --output refused --workers {workers}"));
        let status = cluster.await_status(&job, |status| status.state.has_ended());
        assert_eq!(status.state, JobState::Failed, "{status:?}");
        status
    }

    #[track_caller]
    pub fn assert_kept(self, status: &JobStatus) {
        for worker in &status.workers {
            assert!(worker.peak_memory_bytes <= self.memory_mebibytes << 20, "{self}: {worker:?}");
            let scratch_bytes = self.scratch_mebibytes.map_or(u64::MAX, |it| it << 20);
            assert!(worker.peak_scratch_bytes <= scratch_bytes, "{self}: {worker:?}");
        }
    }
}

/// Shows them as a worker's options.
impl fmt::Display for Limits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "--memory {}MiB", self.memory_mebibytes)?;
        self.scratch_mebibytes.map_or(Ok(()), |it| write!(formatter, " --scratch-limit {it}MiB"))
    }
}
