//! The checks' own account of a run, which they build from the log's entries as those land.
//!
//! This is only data, which the world holds. The rules are in `checks`.

mod load;
mod permits;
mod reach;
mod segments;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_control::ledger::{Assignment, Commit, Start};
use lockstep_protocol::{
    Attempt, Checkpoint, CheckpointId, CoordinatorId, Incarnation, JobKey, JobState, Rank, SavedFile, Term,
};

pub use self::load::{Load, Measure};
pub use self::permits::{Mover, Permits, Transfer};
pub use self::reach::Reach;
pub use self::segments::{SegmentFacts, Written};
use crate::graph::Vertex;
use crate::world::Host;

#[derive(Default)]
pub struct Checks {
    /// The jobs, in the order of the log.
    pub submitted: RefCell<Vec<usize>>,
    pub permits: Permits,
    pub reach: Reach,
    pub disks: segments::Disks,
    pub load: load::Meter,
    pub allowance: Allowance,
    /// By cluster.
    pub logs: RefCell<[LogFacts; 2]>,
    /// By their index in the scenario.
    pub jobs: RefCell<BTreeMap<usize, JobFacts>>,
    /// By their processes. See [`Checks::is_lost`].
    pub lost_executors: RefCell<BTreeSet<u32>>,
    /// The saved files that a fault has spoilt.
    pub damaged: RefCell<BTreeSet<String>>,
    /// A frame is garbled when it is sent, which may be long after the other faults.
    pub garbled_at: RefCell<Vec<Duration>>,
    /// The workers that have had an executor killed, and those that a store has refused.
    pub crashed: RefCell<BTreeSet<Host>>,
    pub refused: RefCell<BTreeSet<Host>>,
    /// The jobs that a client has asked to cancel.
    pub cancelled: RefCell<BTreeSet<usize>>,
    /// The workers that a job may lose to partitions that never heal.
    pub evictions_allowed: Cell<usize>,
    /// For each machine at which two such cut links end, the workers at those ends and its other workers.
    pub twice_cut: RefCell<Vec<[Vec<String>; 2]>>,
}

#[derive(Default)]
pub struct JobFacts {
    /// The indices of the attempts that follow a preemption.
    pub resumptions: BTreeSet<usize>,
    pub index: usize,
    pub key: JobKey,
    pub store_url: &'static str,
    /// From the root of all stores.
    pub folder: String,
    pub start: Option<Start>,
    /// All vertices at the start of each superstep.
    pub reference: Vec<Vec<Vertex>>,
    pub attempts: Vec<AttemptFacts>,
    pub segments: SegmentFacts,
    pub graph: Vec<SavedFile>,
    /// The last two.
    pub checkpoints: Vec<Checkpoint>,
    /// Each with the time at which it stopped being one of those.
    pub superseded: Vec<(CheckpointId, Duration)>,
    /// The supersteps of all checkpoints that the log has ever had.
    pub stored_supersteps: BTreeSet<u64>,
    pub newest_ever_stored: Option<CheckpointId>,
    /// Whether a fault has damaged a copy, or a checkpoint in the store that was needed.
    pub has_damaged_state: bool,
    pub has_halted: bool,
    /// Whether the input changed between the job's start and its last superstep.
    pub must_notice_input: bool,
    /// When it was committed or began to stop.
    pub decided_at: Option<Duration>,
    pub is_stopping: bool,
    /// Of the workers that followed the leader when it decided that.
    pub memories_in_sight: Vec<u64>,
    pub commit: Option<Commit>,
    pub committed_paths: BTreeSet<String>,
    /// Those of them that have been published.
    pub published_paths: BTreeSet<String>,
    /// Whether a fault has hit one of them.
    pub has_lost_part: bool,
    pub is_retracting: bool,
    pub is_verified: bool,
    /// The last attempt whose commit has been taken back, or 0.
    pub retracted_attempt: usize,
    pub has_published_success: bool,
    pub end: Option<(JobState, Duration)>,
}

/// An executor that has begun an attempt.
pub struct Participant {
    pub process: u32,
    pub host: Host,
}

pub struct AttemptFacts {
    pub assignment: Assignment,
    /// The checkpoint that its entry names.
    pub resume_from: Option<CheckpointId>,
    /// This is set when the first member begins it.
    pub author: Option<CoordinatorId>,
    pub logged_at: Duration,
    pub has_paused: bool,
    pub participants: BTreeMap<Rank, Participant>,
    /// Whether the workers have spread any checkpoint of it over several hosts.
    pub has_spread: bool,
    /// Whether all members have restored.
    pub has_run: bool,
    /// The most supersteps that any member has had behind it.
    pub furthest: u64,
    /// Each member that has stopped for a move, and the superstep at which it did.
    pub stops: BTreeSet<(Rank, u64)>,
    /// The superstep at which a move began this attempt, if one did.
    pub moved_at: Option<u64>,
    pub has_failed_as_move: bool,
    /// Its number in statuses, which counts rollbacks and not moves.
    pub shown_as: Attempt,
}

impl AttemptFacts {
    /// Returns the attempt that follows those of `job`.
    pub fn next(
        logged_at: Duration,
        job: &JobFacts,
        assignment: Assignment,
        moved_at: Option<u64>,
        resume_from: Option<CheckpointId>,
    ) -> AttemptFacts {
        let shown_before = job.attempts.last().map_or(0, |before| before.shown_as.0);
        AttemptFacts {
            assignment,
            resume_from,
            author: None,
            logged_at,
            has_paused: false,
            participants: BTreeMap::new(),
            has_spread: false,
            has_run: false,
            furthest: 0,
            stops: BTreeSet::new(),
            moved_at,
            has_failed_as_move: false,
            shown_as: Attempt(shown_before + u32::from(moved_at.is_none())),
        }
    }

    /// A move that has failed was shown under the number before, until that was known.
    pub fn may_show_as(&self, attempt: Attempt) -> bool {
        attempt == self.shown_as || (self.has_failed_as_move && attempt.0 + 1 == self.shown_as.0)
    }

    pub fn is_rollback(&self) -> bool {
        self.moved_at.is_none() || self.has_failed_as_move
    }

    pub fn has_member(&self, worker: Incarnation) -> bool {
        self.assignment.members.iter().any(|member| member.worker.incarnation == worker)
    }
}

impl JobFacts {
    pub fn is_active(&self) -> bool {
        self.decided_at.is_none()
    }

    pub fn saved_files(&self) -> impl Iterator<Item = &SavedFile> {
        self.graph.iter().chain(self.checkpoints.iter().flat_map(|checkpoint| &checkpoint.files))
    }

    pub fn path_of(&self, file: &SavedFile) -> String {
        format!("{}/{}", self.store_url, file.path)
    }
}

/// For faults that aim at something.
impl Checks {
    /// The process that leads the first cluster, by its log.
    pub fn leader(&self) -> Option<u32> {
        self.logs.borrow()[0].leader
    }

    /// The logged graph and checkpoint files of the jobs that still need them.
    pub fn saved_files(&self) -> Vec<String> {
        let jobs = self.jobs.borrow();
        let active = jobs.values().filter(|job| job.is_active());
        active.flat_map(|job| job.saved_files().map(|file| job.path_of(file))).collect()
    }

    /// The names of the members of the first job's newest attempt.
    pub fn members(&self) -> Vec<String> {
        let jobs = self.jobs.borrow();
        let members =
            jobs.get(&0).and_then(|job| job.attempts.last()).map_or(&[][..], |it| &it.assignment.members);
        members.iter().map(|member| member.worker.name.clone()).collect()
    }

    pub fn input_changed(&self, job: usize) {
        if let Some(job) = self.jobs.borrow_mut().get_mut(&job) {
            job.must_notice_input |= job.start.is_some() && !job.has_halted;
        }
    }
}

#[derive(Clone, Default)]
pub struct LogFacts {
    pub positions: u64,
    /// Of the object at each position.
    pub hashes: Vec<u64>,
    /// The positions of which a fault has spoilt one file.
    pub harmed: BTreeSet<u64>,
    pub term: Term,
    pub term_began: Duration,
    /// A process.
    pub leader: Option<u32>,
}

/// What the faults so far may cost.
#[derive(Default)]
pub struct Allowance {
    pub victims: RefCell<BTreeSet<String>>,
    pub attempts: Cell<usize>,
}

impl Allowance {
    /// What the last fault left unused does not carry over.
    pub fn renew(&self, victims: impl Iterator<Item = String>, attempts: usize) {
        self.victims.replace(victims.collect());
        self.attempts.set(attempts);
    }
}
