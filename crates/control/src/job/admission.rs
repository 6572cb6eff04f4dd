//! When a queued job starts, and on how many workers.
//!
//! The scheduler decides which workers it is offered. A job waits for as long as waiting could give it all the workers that
//! it asked for: while others hold them, or while more are arriving. A job that has started on fewer takes the others in as
//! they join.
//!
//! A job takes the build of the coordinator that starts it. Workers of other builds count as workers that the cluster
//! has but that are not free, so a job does not start on the first few that an upgrade has replaced.

use std::time::Duration;

use lockstep_protocol::{JobSpec, PinnedInput, WorkerInfo};
use lockstep_store::Error;

use super::{input, placement};
use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::job::context::Context;
use crate::ledger::{Assignment, JobRecord, Start};
use crate::membership::WAVE_GAP;
use crate::output::Output;
use crate::output::claim::{self, Claim};
use crate::scheduler::Demand;

/// How long after the last arrival a job that takes every worker believes that it has them all.
pub(super) const ARRIVAL_GAP: Duration = Duration::from_millis(500);

/// How long after the last arrival a job gives up on workers that the cluster does not have.
const SHORTFALL_GRACE: Duration = WAVE_GAP;

/// How long later jobs wait behind one that is claiming its output. Whoever can write near that can make it take any time.
const CLAIM_TURN: Duration = Duration::from_secs(15);

pub(super) enum Admission {
    /// The coordinator has listed the input, and that is to be logged at once.
    Pin(PinnedInput),
    Start(Start, Assignment),
    Wait {
        reason: String,
        demand: Demand,
    },
    Fail(String),
    /// See [`crate::ledger::JobEvent::Held`].
    Hold(String),
}

/// Claims the output and makes sure of the input's listing, side by side, as soon as the job is in the log.
pub(super) struct Preparation {
    since: Tick,
    claim: Task<Result<(), Error>>,
    listing: Task<Result<PinnedInput, Error>>,
    /// How many workers the job last waited for.
    awaited_workers: u32,
}

impl Preparation {
    pub fn start(io: &Io, config: &Config, record: &JobRecord) -> Preparation {
        let claim = Claim::new(config, record);
        let (key, timeout) = (record.key, config.failure_timeout);
        Preparation {
            since: io.now(),
            claim: Task::start(io, |io| {
                claim::acquire(io, Output::of(record), key, claim, record.legacy_files(), timeout)
            }),
            listing: input::pin(io, config, record),
            awaited_workers: 0,
        }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.claim.obstacle().or(self.listing.obstacle())
    }

    pub fn has_trouble_with_input(&mut self) -> bool {
        self.listing.obstacle().is_some() || matches!(self.listing.poll(), Some(Err(_)))
    }

    pub fn fits(&self, workers: &[&WorkerInfo], config: &Config) -> bool {
        workers.iter().filter(|worker| worker.build == config.build).count() as u32 >= self.awaited_workers
    }

    pub fn admit(&mut self, record: &JobRecord, context: &Context) -> Admission {
        if let Some(Ok(pinned)) = self.listing.poll().filter(|_| record.awaits_pin()) {
            return Admission::Pin(pinned.clone());
        }
        let listed = match (self.claim.poll(), self.listing.poll()) {
            (_, Some(Err(Error::Changed(doubt)))) => return Admission::Hold(doubt.clone()),
            (Some(Err(error)), _) | (_, Some(Err(error))) => return Admission::Fail(error.to_string()),
            (Some(Ok(())), Some(Ok(listed))) => listed.clone(),
            _ => {
                let obstacle = self.obstacle();
                let is_slow = self.claim.poll().is_none() && context.io.has_reached(self.since + CLAIM_TURN);
                let demand = if obstacle.is_none() && !is_slow { Demand::Imminent } else { Demand::Nothing };
                let reason =
                    obstacle.unwrap_or_else(|| "claiming the output and listing the input".to_owned());
                return Admission::Wait { reason, demand };
            }
        };
        let membership = context.membership;
        let present = membership.joined_for(record).count() as u32;
        let stopped_for = |gap| !membership.expects_anyone() && membership.arrivals_have_stopped(gap);
        let build = context.config.build;
        let cluster = Cluster {
            free: context.free.iter().filter(|worker| worker.build == build).count() as u32,
            of_other_builds: membership.joined_for(record).filter(|worker| worker.build != build).count()
                as u32,
            present,
            most: membership.most_workers(),
            is_steady: stopped_for(if (membership.joined().count() as u32) < membership.most_workers() {
                SHORTFALL_GRACE
            } else {
                ARRIVAL_GAP
            }),
            is_complete: stopped_for(SHORTFALL_GRACE) && context.io.has_reached(self.since + SHORTFALL_GRACE),
            could_all_have_come: context.store_contact >= SHORTFALL_GRACE.max(context.config.failure_timeout),
        };
        let with_builds = |reason| match membership.describe_others(build) {
            Some(others) => format!(
                "{reason}; only workers of the coordinator's build {build} can take the job, but {others}; \
                 run one build everywhere"
            ),
            None => reason,
        };
        let wait = |reason, demand| {
            let behind = context.queue_position.behind.map(|earlier| format!("waiting behind job {earlier}"));
            Admission::Wait { reason: behind.unwrap_or_else(|| with_builds(reason)), demand }
        };
        match size(&record.spec, &cluster) {
            Size::Never(reason) => Admission::Fail(with_builds(reason)),
            Size::TooFew(reason) => Admission::Wait { reason: with_builds(reason), demand: Demand::Nothing },
            Size::Unsettled(reason) => wait(reason, Demand::Imminent),
            Size::Busy { reason, awaited } => {
                self.awaited_workers = awaited;
                wait(
                    reason,
                    Demand::Workers { may_preempt: record.spec.checkup.is_none(), is_overdue: false },
                )
            }
            Size::Now { workers, min_workers } => {
                // The workers that an upgrade has yet to reach are taken in as they come back.
                let workers = record.spec.workers.unwrap_or(workers.max(record.former_workers));
                let memory_bytes = context.membership.joined().map(|it| it.memory_bytes).min().unwrap_or(0);
                let partitions = input::partitions(&listed, &record.spec.input, workers, memory_bytes);
                let estimated_edges = input::estimated_edges(&listed, &record.spec.input);
                let start = Start {
                    listing: listed.listing.expect("a pin has its listing"),
                    input: listed.files,
                    prepared: listed.prepared,
                    reading: listed.reading,
                    estimated_edges,
                    partitions,
                    workers,
                    min_workers,
                    cluster_workers: cluster.most,
                    build,
                };
                let assignment = placement::first_assignment(&start, record, context);
                Admission::Start(start, assignment)
            }
        }
    }
}

/// Numbers of workers.
struct Cluster {
    /// These have the coordinator's build, and no job.
    free: u32,
    present: u32,
    /// These are among those present.
    of_other_builds: u32,
    most: u32,
    /// None has arrived just now or, if the cluster has had more, for as long as those may take to come back.
    is_steady: bool,
    /// None has arrived for so long that no more are likely to.
    is_complete: bool,
    /// Workers look for a leader in the store, the less often the longer the failure timeout is. They have had the time for that.
    could_all_have_come: bool,
}

enum Size {
    /// Start on the free workers, up to `workers` of them.
    Now {
        workers: u32,
        min_workers: u32,
    },
    /// More workers may be about to arrive.
    Unsettled(String),
    /// The job starts once so many workers are free.
    Busy {
        reason: String,
        awaited: u32,
    },
    /// The cluster has shrunk so far that no wait for other jobs would help.
    TooFew(String),
    Never(String),
}

fn size(spec: &JobSpec, cluster: &Cluster) -> Size {
    let Cluster { free, present, of_other_builds, most, is_steady, is_complete, .. } = *cluster;
    let usable = present - of_other_builds;
    if present == 0 {
        return Size::Unsettled("the cluster has no workers; start some with `lockstep worker`".to_owned());
    }
    if spec.workers.is_none() && !is_steady {
        return Size::Unsettled(format!("workers are still arriving; there are {present}"));
    }
    let workers = spec.workers.unwrap_or(present.max(spec.min_workers.unwrap_or(1)));
    let min_workers = spec.min_workers.unwrap_or(workers.div_ceil(2));
    // A checkup takes no workers in later.
    let least_to_begin = spec.min_workers.filter(|_| spec.checkup.is_none()).unwrap_or(workers);
    if free >= workers {
        Size::Now { workers, min_workers }
    } else if is_complete && least_to_begin > most && !cluster.could_all_have_come {
        Size::TooFew(format!("waiting for {workers} workers; only {most} have found this coordinator so far"))
    } else if is_complete && least_to_begin > most {
        Size::Never(format!(
            "the job needs {workers} workers, and this cluster has never had more than {most}; \
             start more workers, ask for fewer, or let it begin on fewer with --min-workers"
        ))
    } else if is_complete && present < min_workers {
        Size::TooFew(format!(
            "waiting for {workers} workers, or at least {min_workers}; the cluster has only {present} now, so \
             younger jobs go first; start more workers, or submit the job again with fewer"
        ))
    } else if is_complete && free == usable && free >= min_workers {
        Size::Now { workers, min_workers }
    } else {
        let reason = format!("waiting for {workers} workers; {free} of the cluster's {present} are free");
        match if usable >= workers { is_steady } else { is_complete } {
            true => Size::Busy { reason, awaited: usable.min(workers).max(min_workers) },
            false => Size::Unsettled(reason),
        }
    }
}
