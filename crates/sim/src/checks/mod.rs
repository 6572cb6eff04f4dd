//! The promises, checked against what happens in the stores and what clients are told.
//!
//! The checks keep their own account of each job, from the log's entries as they land. They never look
//! inside a coordinator, and share no logic with its ledger.
//!
//! | Module | Checked |
//! |---|---|
//! | `log` | At each entry: leadership, attempts, checkpoints, the commit. At each superstep: the attempt's worker set |
//! | `moves` | When a move is logged, and while its attempt begins |
//! | `output` | At each change to an output folder |
//! | `segments` | When a checkpoint is called safe, stored, released, deleted, chosen or restored, and when a worker leaves |
//! | `permits` | At the start of each transfer |
//! | `replies` | At each answer that a client accepts |
//! | `restore` | Only a restore takes a saved file before it is logged. The account then goes back with the store |
//! | `ending` | When a job ends, and when the run does |
//! | `load`, `wide` | On a wide cluster: at each request, message and attempt |

/// Returns from the function with this complaint, unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $($complaint:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(format!($($complaint)+));
        }
    };
}

mod ending;
mod load;
mod log;
mod moves;
mod output;
mod permits;
mod reach;
mod replies;
mod restore;
mod scheduling;
mod segments;
mod wide;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_control::ledger::{Assignment, Commit, Start};
use lockstep_protocol::{
    Attempt, AttemptPlan, Checkpoint, CheckpointId, CoordinatorId, Incarnation, JobKey, JobState, Phase,
    Progress, Rank, SavedFile,
};

pub use self::ending::at_the_end;
pub use self::load::{Load, Measure, coordinator_hears, coordinator_says, linked, store_asked};
pub use self::log::computing;
pub use self::moves::loading;
pub use self::permits::{Mover, Transfer};
pub use self::replies::ReplyChecker;
pub use self::restore::check_losses;
pub use self::segments::{Releases, directing, file_written, restoring};
use crate::coverage::Seen;
use crate::graph::{File, Vertex};
use crate::scenario::{OUTPUTS, STORES};
use crate::world::{Host, Process, World};

type Verdict = Result<(), String>;

#[derive(Default)]
pub struct Checks {
    /// The jobs, in the order of the log.
    submitted: RefCell<Vec<usize>>,
    pub permits: permits::Permits,
    pub reach: reach::Reach,
    pub disks: segments::Disks,
    pub load: load::Meter,
    pub allowance: wide::Allowance,
    /// By cluster.
    logs: RefCell<[log::LogFacts; 2]>,
    /// By their index in the scenario.
    jobs: RefCell<BTreeMap<usize, JobFacts>>,
    /// By their processes. See [`Checks::is_lost`].
    lost_executors: RefCell<BTreeSet<u32>>,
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
struct JobFacts {
    /// The indices of the attempts that follow a preemption.
    resumptions: BTreeSet<usize>,
    index: usize,
    key: JobKey,
    store_url: &'static str,
    /// From the root of all stores.
    folder: String,
    start: Option<Start>,
    /// All vertices at the start of each superstep.
    reference: Vec<Vec<Vertex>>,
    attempts: Vec<AttemptFacts>,
    segments: segments::SegmentFacts,
    graph: Vec<SavedFile>,
    /// The last two.
    checkpoints: Vec<Checkpoint>,
    /// Each with the time at which it stopped being one of those.
    superseded: Vec<(CheckpointId, Duration)>,
    /// The supersteps of all checkpoints that the log has ever had.
    stored_supersteps: BTreeSet<u64>,
    newest_ever_stored: Option<CheckpointId>,
    /// Whether a fault has damaged a copy, or a checkpoint in the store that was needed.
    has_damaged_state: bool,
    has_halted: bool,
    /// Whether the input changed between the job's start and its last superstep.
    must_notice_input: bool,
    /// When it was committed or began to stop.
    decided_at: Option<Duration>,
    is_stopping: bool,
    /// Of the workers that followed the leader when it decided that.
    memories_in_sight: Vec<u64>,
    commit: Option<Commit>,
    committed_paths: BTreeSet<String>,
    /// Those of them that have been published.
    published_paths: BTreeSet<String>,
    /// Whether a fault has hit one of them.
    has_lost_part: bool,
    is_retracting: bool,
    is_verified: bool,
    /// The last attempt whose commit has been taken back, or 0.
    retracted_attempt: usize,
    has_published_success: bool,
    end: Option<(JobState, Duration)>,
}

/// An executor that has begun an attempt.
struct Participant {
    process: u32,
    host: Host,
}

struct AttemptFacts {
    assignment: Assignment,
    /// The checkpoint that its entry names.
    resume_from: Option<CheckpointId>,
    /// This is set when the first member begins it.
    author: Option<CoordinatorId>,
    logged_at: Duration,
    has_paused: bool,
    participants: BTreeMap<Rank, Participant>,
    /// Whether the workers have spread any checkpoint of it over several hosts.
    has_spread: bool,
    /// Whether all members have restored.
    has_run: bool,
    /// The most supersteps that any member has had behind it.
    furthest: u64,
    /// Each member that has stopped for a move, and the superstep at which it did.
    stops: BTreeSet<(Rank, u64)>,
    /// The superstep at which a move began this attempt, if one did.
    moved_at: Option<u64>,
    has_failed_as_move: bool,
    /// Its number in statuses, which counts rollbacks and not moves.
    shown_as: Attempt,
}

impl AttemptFacts {
    /// Returns the attempt that follows those of `job`.
    fn next(
        world: &World,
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
            logged_at: world.now(),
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
    fn may_show_as(&self, attempt: Attempt) -> bool {
        attempt == self.shown_as || (self.has_failed_as_move && attempt.0 + 1 == self.shown_as.0)
    }

    fn is_rollback(&self) -> bool {
        self.moved_at.is_none() || self.has_failed_as_move
    }

    fn has_member(&self, worker: Incarnation) -> bool {
        self.assignment.members.iter().any(|member| member.worker.incarnation == worker)
    }
}

impl JobFacts {
    fn is_active(&self) -> bool {
        self.decided_at.is_none()
    }

    fn saved_files(&self) -> impl Iterator<Item = &SavedFile> {
        self.graph.iter().chain(self.checkpoints.iter().flat_map(|checkpoint| &checkpoint.files))
    }

    fn path_of(&self, file: &SavedFile) -> String {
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

    /// Picks a staged or a published file of the first job to spoil. Once all parts have been published, a leader may be
    /// past its last look at them, and nothing could stop its marker.
    pub fn pick_committed_file(&self, world: &World) -> Option<String> {
        let mut jobs = self.jobs.borrow_mut();
        let job = jobs.get_mut(&0).filter(|job| job.published_paths.len() + 1 < job.committed_paths.len())?;
        if std::mem::replace(&mut job.has_lost_part, true) {
            return None;
        }
        let published =
            world.storage.list(&world.scenario.jobs[0].real_output()).into_iter().map(|(path, _)| path);
        Some(world.dice.pick(&Vec::from_iter(job.committed_paths.iter().cloned().chain(published))))
    }

    pub fn input_changed(&self, job: usize) {
        if let Some(job) = self.jobs.borrow_mut().get_mut(&job) {
            job.must_notice_input |= job.start.is_some() && !job.has_halted;
        }
    }
}

pub fn judge(world: &World, verdict: Verdict) {
    if verdict.is_err() {
        world.conclude(verdict);
    }
}

/// `bytes` is `None` for a delete, and `source` is where a copy comes from.
pub fn before_change(writer: &Process, path: &str, bytes: Option<&[u8]>, source: Option<&str>) {
    let world = &writer.world;
    let in_log = |url: &&str| path.strip_prefix(url).is_some_and(|rest| rest.starts_with("/log/"));
    let verdict = if let Some(cluster) = STORES.iter().position(in_log) {
        log::before_write(writer, cluster, path, bytes)
    } else if path.starts_with(OUTPUTS) {
        output::before_change(world, path, bytes, source)
    } else {
        needed_files_stay(world, path, bytes)
    };
    judge(world, verdict);
}

/// The upload was found by a listing, and not through its job's staging.
pub fn upload_aborted(world: &World, staged: &str) {
    judge(world, output::before_abort(world, staged));
}

fn needed_files_stay(world: &World, path: &str, bytes: Option<&[u8]>) -> Verdict {
    for job in
        world.checks.jobs.borrow().values().filter(|job| job.is_active() && path.starts_with(&job.folder))
    {
        let is_needed = job.saved_files().any(|file| path.ends_with(&file.path));
        let is_changed = || world.storage.get(path).as_deref() != bytes;
        let is_spoilt = || world.checks.damaged.borrow().contains(path);
        ensure!(!is_needed || !is_changed() || is_spoilt(), "{path} is changed while the log needs it");
        if bytes.is_none() {
            segments::check_sweep(world, job, path)?;
            world.see(Seen::OldCheckpointDeleted);
        }
    }
    Ok(())
}

/// An executor runs only what is in the log, and only if the job has not gone on without it since it started.
pub fn attempt_begun(executor: &Process, key: JobKey, plan: &AttemptPlan, rank: Rank) {
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let attempts = jobs.values_mut().find(|job| job.key == key).map_or(&mut [][..], |job| &mut job.attempts);
    let member = Participant { process: executor.id, host: executor.host };
    let verdict = check_beginning(&executor.world, attempts, member, plan, rank);
    judge(&executor.world, verdict.map_err(|it| format!("{} begins an attempt {it}", executor.name)));
}

fn check_beginning(
    world: &World,
    attempts: &mut [AttemptFacts],
    member: Participant,
    plan: &AttemptPlan,
    rank: Rank,
) -> Verdict {
    ensure!(
        !world.checks.lost_executors.borrow().contains(&member.process),
        "with state that the log has lost"
    );
    let logged = attempts.get_mut(..plan.attempt.0 as usize).and_then(|so_far| so_far.split_last_mut());
    let Some((logged, earlier)) = logged.filter(|(logged, _)| {
        logged.assignment.owners == plan.owners
            && logged.assignment.members[rank.index()].worker.name == format!("worker{}", member.host.0)
            && logged.resume_from == plan.resume_from.as_ref().map(|it| it.checkpoint.id())
    }) else {
        return Err("that is not the log's".to_owned());
    };
    let worker = logged.assignment.members[rank.index()].worker.incarnation;
    if let Some(missed) = earlier.iter().rposition(|attempt| !attempt.has_member(worker)) {
        let took_part =
            |attempt: &AttemptFacts| attempt.participants.values().any(|it| it.process == member.process);
        ensure!(
            !earlier[..missed].iter().any(took_part),
            "with its state from before attempt {}, which it missed",
            missed + 1
        );
        if missed + 1 == earlier.len() && earlier.iter().any(|attempt| attempt.has_member(worker)) {
            world.see(Seen::WorkerReturned);
        }
    }
    logged.participants.insert(rank, member);
    logged.author = Some(plan.author);
    Ok(())
}

/// This is called after each event that a member handles, and whenever it waits.
pub fn progress_shown(executor: &Process, key: JobKey, rank: Rank, progress: &Progress) {
    if executor.world.checks.is_lost(executor) {
        return;
    }
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    let attempt = &mut job.attempts[progress.attempt.0 as usize - 1];
    attempt.has_run |= progress.phase > Phase::Loading;
    attempt.furthest = attempt.furthest.max(progress.superstep + u64::from(progress.phase >= Phase::Halted));
    if progress.stopped.is_some_and(|stopped| attempt.stops.insert((rank, stopped.superstep))) {
        executor.world.see(Seen::MemberStopped);
    }
}

/// Whatever a member holds between supersteps is what one machine would have computed.
pub fn state_reached(executor: &Process, key: JobKey, state: &File) {
    let mut jobs = executor.world.checks.jobs.borrow_mut();
    let job = jobs.values_mut().find(|job| job.key == key).expect("its attempt is in the log");
    let expected = &job.reference[state.superstep as usize];
    if let Some(wrong) = state.vertices.iter().find(|vertex| expected[vertex.id.index()] != **vertex) {
        let (name, id, superstep) = (&executor.name, wrong.id, state.superstep);
        judge(
            &executor.world,
            Err(format!("{name} has a wrong value for vertex {id} in superstep {superstep}")),
        );
    }
    job.has_halted |= state.superstep as usize + 1 == job.reference.len();
}
