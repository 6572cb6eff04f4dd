//! What a seed decides before its run begins: the clusters, the jobs, and the kind of faults.

mod draw;

use std::time::Duration;

use lockstep_protocol::{Footprint, JobId, JobSpec, PreparedGraph};

pub const INPUTS: &str = "/in";
pub const OUTPUTS: &str = "/out";
/// A link to the output folder `/out/0`, which no coordinator can tell from a folder.
pub const LINK: &str = "/out/latest";
/// The machines of a cluster that has zones are in each of this many in turn.
pub const ZONES: usize = 3;
pub const STORES: [&str; 2] = ["/first", "/second"];

/// So a worker of n + 1 MiB holds n partitions. A small job has 16 for each of its workers.
pub const FOOTPRINT: Footprint = Footprint::in_memory(1 << 20, 1 << 20);
pub const AMPLE_MEMORY_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scale {
    /// Up to nine workers, and any trouble.
    Small,
    /// As small, but two clusters always race for one output, through a link or for a folder inside it.
    Overlapping,
    /// As small, but the only faults are that workers' connections to coordinators stall or are reset.
    BadControlConnections,
    /// As small, but a file of the first job's output is also lost or damaged after its commit.
    LostParts,
    /// As small, with any faults that pass, but entries of the log also lose one of their files.
    LogFiles,
    /// As small, but four longer jobs that can spare no member compete for one cluster's workers.
    Crowd,
    /// Jobs that fill the cluster each lose a member for long, with their checkpoints on the peers alone. Other faults follow.
    Rivals,
    /// Five jobs of different priorities and sizes compete for one cluster, with or without faults.
    Priorities,
    /// As rivals, but each job after the first has workers that serve it alone, as those of `lockstep run` do.
    Runs,
    /// As rivals, but all workers are given notice once the jobs have paused.
    Exodus,
    /// One longer job on up to twelve workers, with faults that aim at its copies and its moves.
    Peers,
    /// One job with a store too slow to help, which loses machines or a zone with their disks, or every process.
    Disks,
    /// As disks, but the store takes no checkpoint. Disks fill up or fail in passing, or workers stay away for long.
    BadDisks,
    /// As disks, but the only fault is a rolling upgrade to another build, which is then taken back.
    Upgrade,
    /// As peers, but the only fault is an outage of the whole network.
    Outage,
    /// As peers, but the store is put back to an earlier copy in the middle of the job.
    Restore,
    /// One job, in which a member is stuck in the write of its part as its holder dies.
    HungWrite,
    /// One job, which loses a member as the scratch disks of all its workers but one fill up.
    FullDisks,
    /// One job, whose silent members return with a checkpoint just after it has gone back behind that.
    Abandonment,
    /// One job, all of whose processes restart on disks that are older than its checkpoint in the store.
    OldDisks,
    /// One job, whose newest checkpoint is damaged both in the store and on its workers.
    Fallback,
    /// The same, but that checkpoint is its first.
    FalseStart,
    /// One job, whose leader freezes just as it has dropped loading members that have notice. They compute on without it.
    Unled,
    /// One job that needs every worker, while each coordinator is cut off from some of them.
    Divide,
    /// One job on nine workers, of which one falls silent in some way.
    Silence,
    /// One job on this many workers, through each of the faults that a large cluster expects.
    Wide(usize),
    /// As wide, but most machines have eight workers, and some have fewer.
    WideSharing(usize),
    /// One job on this many machines, whose links fill up with its own files. There is no fault, so all must stay.
    FullLinks(usize),
}

#[derive(Debug)]
pub struct Scenario {
    pub theme: Theme,
    pub has_zones: bool,
    pub has_bad_control_connections: bool,
    /// See [`Scale::LostParts`].
    pub loses_parts: bool,
    /// See [`Scale::LogFiles`].
    pub spoils_log: bool,
    /// See [`Scale::Rivals`].
    pub starves_jobs: bool,
    /// See [`Scale::Exodus`].
    pub has_exodus: bool,
    /// See [`Scale::Runs`]. By machine, the one job that its worker serves, if not any.
    pub only_jobs: Vec<Option<JobId>>,
    /// See [`Scale::Silence`]. Executors then report as often as real ones do.
    pub has_one_silence: bool,
    pub failure_timeout: Duration,
    /// The grain of time.
    pub tick: Duration,
    /// The most by which members differ in the time that they take for a piece of work.
    pub skew: Duration,
    /// The longest that a message, or each way of a store's operation, takes when all is well.
    pub network_delay: Duration,
    pub store_delay: Duration,
    /// The longest that a member holds a permit for, besides the time that the store takes.
    pub transfer_time: Duration,
    /// The longest that a member takes to encode what it copies or transfers.
    pub copy_time: Duration,
    pub stores_are_remote: bool,
    pub links: LinkPlan,
    pub max_queued_jobs: u32,
    /// With `None` the coordinator sets the bound by the speed of the store.
    pub max_store_transfers: Option<u32>,
    pub store_bytes_per_second: Option<u64>,
    /// Faults aim at the first. A second shares only the output folders.
    pub clusters: Vec<ClusterPlan>,
    pub jobs: Vec<JobPlan>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Theme {
    /// No faults but those of a [`LinkPlan`], so nothing may be redone.
    Calm,
    /// Any faults, all of which pass.
    Faults,
    /// Something sleeps until its job's output folder has been emptied and taken by another.
    Zombie,
    /// Partitions that never heal, but leave enough workers that reach each other and a coordinator.
    Rift,
    /// Workers die sooner than the job's own checkpoint interval, for as long as it runs.
    Storm,
    /// Any faults that pass, most of them in the middle of a copy, a transfer or a move.
    Peers,
    /// Workers join, are given notice and slow down, but none fails, so no superstep may be run twice.
    Moves,
    /// The network goes away and comes back. No worker fails, so the checkpoint on the peers may not be lost.
    Outage,
    /// See [`Scale::BadDisks`].
    BadDisks,
    /// See [`Scale::Disks`].
    Disks,
    /// See [`Scale::Upgrade`].
    Upgrade,
    /// See [`Scale::Divide`].
    Divide,
    /// See [`Scale::HungWrite`].
    HungWrite,
    /// See [`Scale::Abandonment`].
    Abandonment,
    /// See [`Scale::OldDisks`].
    OldDisks,
    /// See [`Scale::Fallback`].
    Fallback,
    /// See [`Scale::FalseStart`].
    FalseStart,
    /// See [`Scale::Unled`].
    Unled,
    /// See [`Scale::FullDisks`].
    FullDisks,
    /// See [`Scale::Restore`].
    Restore,
    /// See [`Scale::Wide`]. What the cluster asks of the coordinator and the store is bounded.
    Wide,
}

/// What the connections between members are like. None of this may cost an attempt.
#[derive(Debug, Default)]
pub struct LinkPlan {
    /// Connections stall, are reset and deliver late, at any byte.
    pub are_faulty: bool,
    pub splits_writes: bool,
    /// Most frames must wait for a grant.
    pub has_scarce_credit: bool,
    /// Links ping and acknowledge only about three times in a failure timeout, and are that much slower to doubt a
    /// connection. On a wide cluster those segments would otherwise take most of a run's time.
    pub are_lazy: bool,
    /// Messages, uploads and fragments share links of limited speed, and members report their use of those.
    pub have_queues: bool,
}

#[derive(Debug)]
pub struct ClusterPlan {
    pub store_url: &'static str,
    pub coordinators: usize,
    pub worker_memory_bytes: Vec<u64>,
    /// The machine that each worker names. That decides ranks and routes, but each worker still fails on its own.
    pub worker_machines: Vec<usize>,
}

#[derive(Debug)]
pub struct JobPlan {
    pub id: JobId,
    pub cluster: usize,
    pub spec: JobSpec,
    pub last_superstep: u64,
    /// The longest that a member takes for each.
    pub superstep_time: Duration,
    pub load_time: Duration,
    /// Whether members have the memory for more than two snapshots.
    pub has_spare_memory: bool,
    /// If the input is one. Its layout suits the job unless its edges lead both ways.
    pub prepared: Option<PreparedGraph>,
    /// The job whose output folder is emptied for this one, once it has ended.
    pub follows: Option<usize>,
}

impl Scenario {
    /// Whether members report how busy they are, by which the coordinator relieves them and takes in others.
    pub fn has_speeds(&self) -> bool {
        matches!(self.theme, Theme::Peers | Theme::Moves)
    }

    /// Returns the one job that the workers of this machine serve, if not any.
    pub fn only_job_on(&self, machine: &str) -> Option<&JobId> {
        let index: usize = machine.strip_prefix("machine")?.parse().ok()?;
        self.only_jobs.get(index)?.as_ref()
    }

    /// The index of the job with this spec.
    pub fn job_of(&self, spec: &JobSpec) -> usize {
        self.jobs.iter().position(|job| job.spec.input == spec.input).expect("each job has its own input")
    }

    /// Whether another job races this one for its output folder, or for one above or inside it.
    pub fn has_rival(&self, job: usize) -> bool {
        let plan = &self.jobs[job];
        let is_racing =
            |other: &&JobPlan| other.outermost_output() == plan.outermost_output() && other.follows.is_none();
        self.jobs.iter().filter(is_racing).count() > 1
    }
}

/// Replaces [`LINK`] in a path by its target.
pub fn real_path(path: &str) -> String {
    path.strip_prefix(LINK).map_or_else(|| path.to_owned(), |rest| format!("{OUTPUTS}/0{rest}"))
}

impl JobPlan {
    /// The folder right under [`OUTPUTS`] that is the job's output or holds it.
    pub fn outermost_output(&self) -> String {
        self.real_output().trim_end_matches("/inner").to_owned()
    }

    pub fn real_output(&self) -> String {
        real_path(&self.spec.output)
    }

    /// Whether a job with so many partitions takes those of its input as they are.
    pub fn uses_prepared(&self, partitions: u32) -> bool {
        self.prepared.is_some_and(|graph| !graph.layout.both_ways && graph.partitions == partitions)
    }
}
