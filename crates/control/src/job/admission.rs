//! When a queued job starts, and on how many workers.
//!
//! Jobs start in the order of submission. A job waits for as long as waiting could give it all the
//! workers that it asked for: while others hold them, or while more are arriving. A job that has started on
//! fewer takes the others in as they join. One that could not start even on all the workers that are left waits for
//! more, but lets younger jobs pass meanwhile. The members of a job that is stranded count as gone.
//!
//! A worker that was started for one job does not count for any other. That job passes the queue, but only on such workers.
//!
//! A checkup may also borrow the members of paused jobs. It then passes the queue, which may be waiting for those jobs.
//!
//! A job takes the build of the coordinator that starts it. Workers of other builds count as workers that the cluster
//! has but that are not free, so a job does not start on the first few that an upgrade has replaced.

use std::time::Duration;

use lockstep_protocol::{JobId, JobSpec, PinnedInput};
use lockstep_store::Error;

use super::{Context, input, staffing};
use crate::Tick;
use crate::coordinator::Config;
use crate::coordinator::membership::WAVE_GAP;
use crate::io::{Io, Task};
use crate::ledger::{JobRecord, Roster, Start};
use crate::output::Output;
use crate::output::claim::{self, Claim};

/// How long after the last arrival a job that takes every worker believes that it has them all.
pub(super) const ARRIVAL_GAP: Duration = Duration::from_millis(500);

/// How long after the last arrival a job gives up on workers that the cluster does not have.
const SHORTFALL_GRACE: Duration = WAVE_GAP;

/// How long later jobs wait behind one that is claiming its output. Whoever can write near that can make it take any time.
const CLAIM_TURN: Duration = Duration::from_secs(15);

pub(super) enum Admission {
    /// The coordinator has listed the input, and that is to be logged at once.
    Pin(PinnedInput),
    Start(Start, Roster),
    Wait {
        reason: String,
        keeps_its_turn: bool,
    },
    Fail(String),
}

/// Claims the output and makes sure of the input's listing, side by side, as soon as the job is in the log.
pub(super) struct Preparation {
    io: Io,
    since: Tick,
    claim: Task<Result<(), Error>>,
    listing: Task<Result<PinnedInput, Error>>,
}

impl Preparation {
    pub fn start(io: &Io, config: &Config, record: &JobRecord, output: &Output) -> Preparation {
        let claim = Claim::new(config, record);
        let (key, timeout) = (record.key, config.failure_timeout);
        Preparation {
            io: io.clone(),
            since: io.now(),
            claim: Task::start(io, |io| claim::acquire(io, output.clone(), key, claim, timeout)),
            listing: input::pin(io, config, record),
        }
    }

    pub fn obstacle(&self) -> Option<String> {
        self.claim.obstacle().or(self.listing.obstacle())
    }

    pub fn admit(&mut self, record: &JobRecord, context: &Context) -> Admission {
        if let Some(Ok(pinned)) = self.listing.poll().filter(|_| record.awaits_pin()) {
            return Admission::Pin(pinned.clone());
        }
        let listed = match (self.claim.poll(), self.listing.poll()) {
            (Some(Err(error)), _) | (_, Some(Err(error))) => return Admission::Fail(error.to_string()),
            (Some(Ok(())), Some(Ok(listed))) => listed.clone(),
            _ => {
                let obstacle = self.obstacle();
                let is_slow = self.claim.poll().is_none() && self.io.has_reached(self.since + CLAIM_TURN);
                let keeps_its_turn = obstacle.is_none() && !is_slow;
                let reason =
                    obstacle.unwrap_or_else(|| "claiming the output and listing the input".to_owned());
                return Admission::Wait { reason, keeps_its_turn };
            }
        };
        let membership = context.membership;
        let present = membership.joined_for(record).count() as u32;
        let stopped_for = |gap| !membership.expects_anyone() && membership.arrivals_have_stopped(gap);
        let build = context.config.build;
        let lendable = if record.spec.checkup.is_some() { &context.lendable[..] } else { &[] };
        let mut available = [&context.free, lendable].concat();
        let passes = context.ahead.is_some() && available.iter().any(|it| membership.is_kept_for(it, record));
        available.retain(|it| !passes || membership.is_kept_for(it, record));
        let stranded =
            membership.joined_for(record).filter(|it| it.build == build && record.spec.checkup.is_none());
        let stranded = stranded.filter_map(|worker| Some(&context.stranded.get(&worker.incarnation)?.id));
        let cluster = Cluster {
            stranded: stranded.collect(),
            free: available.iter().filter(|worker| worker.build == build).count() as u32,
            of_other_builds: membership.joined_for(record).filter(|worker| worker.build != build).count()
                as u32,
            present,
            most: membership.most_workers(),
            is_steady: stopped_for(if (membership.joined().count() as u32) < membership.most_workers() {
                SHORTFALL_GRACE
            } else {
                ARRIVAL_GAP
            }),
            is_complete: stopped_for(SHORTFALL_GRACE) && self.io.has_reached(self.since + SHORTFALL_GRACE),
            could_all_have_come: context.store_contact >= SHORTFALL_GRACE.max(context.config.failure_timeout),
        };
        let wait = |reason| Admission::Wait { reason, keeps_its_turn: true };
        let with_builds = |reason| match membership.describe_others(build) {
            Some(others) => format!(
                "{reason}; only workers of the coordinator's build {build} can take the job, but {others}; \
                 run one build everywhere"
            ),
            None => reason,
        };
        match (
            size(&record.spec, &cluster),
            context.ahead.as_ref().filter(|_| lendable.is_empty() && !passes),
        ) {
            (Size::Never(reason), _) => Admission::Fail(with_builds(reason)),
            (Size::TooFew(reason), _) => {
                Admission::Wait { reason: with_builds(reason), keeps_its_turn: false }
            }
            (_, Some(ahead)) => wait(format!("waiting behind job {ahead}")),
            (Size::NotYet(reason), None) => wait(with_builds(reason)),
            (Size::Now { workers, min_workers }, None) => {
                let partitions = input::partitions(&listed, &record.spec.input, workers);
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
                let roster = staffing::first_roster(&start, &available);
                Admission::Start(start, roster)
            }
        }
    }
}

/// Numbers of workers.
struct Cluster<'a> {
    /// These have the coordinator's build, and no job.
    free: u32,
    present: u32,
    /// These are among those present.
    of_other_builds: u32,
    /// So are these, of the coordinator's build. Each is given by the job that keeps it.
    stranded: Vec<&'a JobId>,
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
    NotYet(String),
    /// The cluster has shrunk so far that no wait for other jobs would help.
    TooFew(String),
    Never(String),
}

fn size(spec: &JobSpec, cluster: &Cluster) -> Size {
    let Cluster { free, present, of_other_builds, ref stranded, most, is_steady, is_complete, .. } = *cluster;
    let within_reach = present - stranded.len() as u32;
    if present == 0 {
        return Size::NotYet("the cluster has no workers; start some with `lockstep worker`".to_owned());
    }
    if spec.workers.is_none() && !is_steady {
        return Size::NotYet(format!("workers are still arriving; there are {present}"));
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
    } else if let Some(keeper) = stranded.first().filter(|_| within_reach < min_workers) {
        Size::TooFew(format!(
            "waiting for {workers} workers, or at least {min_workers}; job {keeper} is paused and keeps some of the \
             cluster's {present}, so younger jobs go first; start more workers, or cancel that job"
        ))
    } else if is_complete && free + of_other_builds == within_reach && free >= min_workers {
        Size::Now { workers, min_workers }
    } else {
        Size::NotYet(format!("waiting for {workers} workers; {free} of the cluster's {present} are free"))
    }
}
