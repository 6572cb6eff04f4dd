//! Between a coordinator and its workers and clients.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Attempt, AttemptPlan, Build, ClusterStatus, CoordinatorId, FileOrders, Fingerprint, Incarnation,
    JobHistory, JobId, JobKey, JobRef, JobSetup, JobSpec, JobStatus, KeptFiles, Opinion, Orders, Permit,
    Progress, Rank, StoreId, SubmissionKey, SubmittedInput, Term,
};

/// What each coordinator overwrites in the store several times a failure timeout, so as to be found.
/// Beacons are hints: only the log says who leads. They are CBOR with the names of their fields, so that a
/// version that adds a field is still found by this one. A checksum comes first, since a
/// damaged `log_length` would make coordinators refuse a log that is whole.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Beacon {
    pub coordinator: CoordinatorId,
    pub address: String,
    /// The term in which this coordinator leads, or `None` for a standby.
    pub term: Option<Term>,
    /// Differs in each write.
    pub beat: u64,
    /// The workers that follow a leader, or that have none, and both reach and hear a standby.
    pub workers: u32,
    /// Its [`crate::VERSION`].
    pub version: u32,
    /// Where it serves HTTP, such as `http://127.0.0.1:7080`.
    pub url: String,
    /// Its last beacon says so, and no standby need wait for it.
    pub has_left: bool,
    /// How many entries of the log a leader knows to be durable, so that the loss of the last can be noticed.
    /// A standby gives 0, since it may have read an entry that was not yet synced.
    pub log_length: u64,
    /// Whether a leader has a job that waits for workers, so that a standby which reaches more workers should take over.
    pub lacks_workers: bool,
    /// The job that a leader's own calls to storage hold up, so that a standby may try them in its place. It is the default key
    /// if only the log is held up.
    pub stuck_on: Option<JobKey>,
    /// Whether a job is getting on meanwhile, which a standby that reaches fewer workers could set back.
    pub runs_others: bool,
    /// The most workers that the cluster is known to have had at once. The log learns that only through a job.
    pub most_workers: u32,
    /// The store's URL on the coordinator's machine.
    #[serde(default)]
    pub store_url: Option<String>,
}

impl Beacon {
    pub const FOLDER: &str = "coordinators";

    pub fn path(coordinator: CoordinatorId) -> String {
        format!("{}/{:016x}", Self::FOLDER, coordinator.0)
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        ciborium::into_writer(self, &mut bytes).expect("a beacon is plain data");
        [&xxh3_64(&bytes).to_le_bytes(), &bytes[..]].concat()
    }

    pub fn decode(bytes: &[u8]) -> Option<Beacon> {
        let (checksum, body) = bytes.split_first_chunk()?;
        (u64::from_le_bytes(*checksum) == xxh3_64(body)).then(|| ciborium::from_reader(body).ok())?
    }
}

/// A caller names the coordinator that it means, because a dead one's port may now be another cluster's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum ToCoordinator {
    /// A worker's first message.
    Hello(CoordinatorId, WorkerInfo),
    Report(Report),
    /// A client awaits the reply to each before it sends the next.
    Request(CoordinatorId, Box<Request>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "nearly all are directives")]
pub enum FromCoordinator {
    /// A standby's sign of life to a worker. The connection stays open, ready for a takeover.
    Standby,
    /// Another live worker has this name. The newcomer tries again, and gets in once the other is gone.
    NameTaken,
    Directive(Directive),
    Reply(Box<Reply>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerInfo {
    pub incarnation: Incarnation,
    pub name: String,
    /// Where peers reach this worker.
    pub address: String,
    /// Workers on the same machine share a network link, and fail together.
    pub machine: String,
    pub threads: u32,
    pub memory_bytes: u64,
    /// Its `--scratch-limit`, or the size of its scratch disk if that is less.
    pub scratch_bytes: u64,
    pub build: Build,
    /// Whether its checkpoints vanish with its process, so that no job waits for it once it is dead.
    #[serde(default)]
    pub is_ephemeral: bool,
}

/// All that a worker has to say, and its sign of life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The time on the worker's own clock.
    pub sent_at: Duration,
    /// The term of the leader that this worker has lately heard from, if any.
    pub following: Option<Term>,
    /// Whether it has lately heard from the coordinator that this goes to, be that a leader or a standby.
    pub hears_you: bool,
    /// The worker has been given notice. It stays only while its job can use the time, and takes no new work.
    pub is_leaving: bool,
    /// How long the worker can stay once it has been given notice.
    pub notice: Duration,
    /// The job for which the worker was started, if it is to serve no other.
    pub only_job: Option<JobId>,
    /// The [graph](crate::JobSpec::graph_to_keep) that the worker may still have from its last job.
    pub kept_graph: Option<u64>,
    /// Machines in one zone may fail together, so a checkpoint's fragments are spread over the zones.
    pub zone: Option<String>,
    /// It is `None` until the worker has measured its scratch disk.
    pub disk: Option<ScratchDisk>,
    /// The answer to the [`InputQuestion`] with this id.
    pub input_view: Option<(u64, Opinion)>,
    pub work: Option<Box<Work>>,
    /// Only the leader is sent these, and other coordinators get `None`.
    pub files: Option<Box<KeptFiles>>,
}

/// A worker's scratch disk at one moment.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScratchDisk {
    /// Workers of one host share a disk if this number is the same.
    pub device: u64,
    pub free_bytes: u64,
    /// The worker and its executor have this much there.
    pub own_bytes: u64,
}

/// A worker's part in the latest attempt that it was given.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Work {
    pub job: JobKey,
    /// The executor's, with input bytes and peak memory carried over from the executors before it.
    pub progress: Progress,
    /// Whether some leader ordered this attempt to halt, so that no other waits for it to go on.
    pub halted: bool,
    /// The time since this worker began the attempt, from which a new leader learns how much it missed.
    pub attempt_age: Duration,
    /// The superstep that it had reached in the attempt just before this one, or 0. A leader may not have heard of that.
    pub superstep_before: u64,
    /// For how long the executor has said nothing, while the worker was running.
    pub executor_silence: Duration,
    /// Counts the times that the executor has stopped wanting a permit.
    pub transfer: u32,
    pub permit: Option<Permit>,
}

impl Work {
    /// Whether the leader should hear of this and take a new look at the job.
    pub fn calls_for_a_decision(&self, before: &Work) -> bool {
        let (old, new) = (&before.progress, &self.progress);
        (before.halted, old.phase, old.graph.last()) != (self.halted, new.phase, new.graph.last())
            || (old.stopped, old.spent_stop) != (new.stopped, new.spent_stop)
            || old.resumed_superstep != new.resumed_superstep
            || old.graph_missed_by != new.graph_missed_by
            || old.failure != new.failure
    }

    /// Whether a peer that was heard has fallen silent.
    pub fn misses_another_peer(&self, before: &Work) -> bool {
        let both = self.progress.silent_peers.as_ref().zip(before.progress.silent_peers.as_ref());
        both.is_some_and(|(now, before)| now.iter().any(|peer| !before.contains(peer)))
    }

    /// Whether a request for a permit has begun or ended.
    pub fn changes_permit_request(&self, before: &Work) -> bool {
        (before.transfer, before.progress.wants_permit) != (self.transfer, self.progress.wants_permit)
    }
}

/// The last entry of a log. Entries form a hash chain, so this identifies all of them, and with them the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogEnd {
    pub length: u64,
    pub checksum: u64,
}

/// All that the leader wants of a worker, and its sign of life. Workers obey the highest term they have seen in one log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Directive {
    pub store: StoreId,
    pub term: Term,
    /// All that the directive says follows from the log up to here.
    pub log: LogEnd,
    /// The last few leaders before the sender, each with the log's length at the end of its term. They come only with
    /// a term's first directive on each connection.
    pub predecessors: Vec<(CoordinatorId, u64)>,
    /// The leader's build. New jobs go only to workers that have it too.
    pub build: Build,
    pub failure_timeout: Duration,
    /// How many the cluster has. The more there are, the less often each reports or searches the store.
    pub workers: u32,
    /// The sender has not seen the log lately and may have been deposed: obey, but look for another.
    pub in_doubt: bool,
    /// The worker's reports on this connection are overdue, so it should dial a replacement.
    pub misses_reports: bool,
    /// The permit of an upload is a lease, which ends at this time on the worker's clock. The leader may have dropped the worker
    /// by then, so no upload begins later.
    pub lease_ends: Duration,
    /// Standbys to connect to, with their addresses, so that they can tell whether they reach more workers than the sender.
    pub standbys: Box<[(CoordinatorId, String)]>,
    /// Comes with the first job directive of each attempt on each connection.
    pub assignment: Option<Assignment>,
    /// `None` for a worker that has no job.
    pub job_directive: Option<JobDirective>,
    /// The paused job that has lent this worker to the checkup of its job directive. The worker keeps that job's executor meanwhile.
    pub lender: Option<JobKey>,
    pub input_question: Option<Box<InputQuestion>>,
    pub files: FileOrders,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    pub setup: Arc<JobSetup>,
    pub plan: Arc<AttemptPlan>,
    pub rank: Rank,
    /// The worker has been a member of every attempt from this one on. An executor that is older has
    /// missed an attempt, so what it holds is not trusted.
    pub member_since: Attempt,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobDirective {
    pub job: JobKey,
    pub orders: Orders,
    /// The [`Work::transfer`] that the permit is for. One that arrives after that has ended is void.
    pub transfer: u32,
}

/// Asks a worker whether a job's input is still as it was listed. The worker need not be a member of that job.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct InputQuestion {
    pub id: u64,
    /// The path of the listing in the store.
    pub listing: String,
    pub ignore_fstab: bool,
}

/// The call of a client that submits a job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Submitter {
    /// It names the token that the client has left beside an output on a disk.
    pub key: SubmissionKey,
    /// Whether the job's folders are meant as they are, although `/etc/fstab` may list a missing disk for them.
    pub ignore_fstab: bool,
    /// Whether the job is to run again if the last one under its id has failed or was cancelled.
    pub may_retry: bool,
}

impl Submitter {
    /// Returns the folder in the store for the files of the job that this call starts.
    pub fn folder(self, job: &JobId) -> String {
        if self.may_retry { job.folder_of_retry(self.key) } else { job.folder() }
    }
}

/// Every request may be repeated, to the same coordinator or another, without harm.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Request {
    Submit(JobId, Box<JobSpec>, Submitter, SubmittedInput),
    Cluster,
    Status(JobRef),
    /// Like `Status`, but the leader first looks whether it still leads. The answer is in doubt if it cannot see that.
    Resolve(JobRef),
    /// Like `Status`, but answered after a tenth of a second, or as soon as the job has ended.
    Watch(JobRef),
    /// Answered once the job has ended, or refused if its output is committed.
    Cancel(JobRef),
    /// Releases a job that an adopted store holds. Any other job is left as it is.
    Resume(JobRef),
    /// For a job that has ended, this is read from the store.
    History(JobRef),
    /// For a job that is done: whether its output folder still holds the files that it published.
    CheckOutput(JobRef),
    /// Which files the leader now finds at the URLs of a job's input.
    FindInput(JobRef),
    /// Why a request that needs an entry in the log is not being answered.
    Obstacle,
    /// Whether the leader's beacon may now have this beat in the store. If not, the asker may be reading a copy of that store.
    Beat(u64),
}

impl Request {
    pub fn is_a_change(&self) -> bool {
        matches!(self, Request::Submit(..) | Request::Cancel(_) | Request::Resume(_))
    }
}

/// With `in_doubt` the sender may have been deposed, and the client looks for a newer leader.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Reply {
    NotLeader,
    Submitted,
    /// Another submission has put the same job in the log under this id. It has these input files, if the log knows them.
    SubmittedBefore(Box<JobStatus>, Option<Fingerprint>),
    /// The error says why the files could not be listed.
    InputFound(Result<Fingerprint, String>),
    Checked(Finding),
    /// `None` if nothing keeps the leader from writing the log.
    Obstacle(Option<String>),
    Beat {
        is_current: bool,
    },
    Refused(Refusal, String),
    NoSuchJob,
    Job {
        status: Box<JobStatus>,
        in_doubt: bool,
    },
    Cluster {
        status: ClusterStatus,
        in_doubt: bool,
    },
    History {
        history: Box<JobHistory>,
        in_doubt: bool,
    },
}

/// What a client can do about a refusal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The same submission may succeed later.
    QueueFull,
    /// A job with other options or code has the id.
    IdTaken,
    /// The job is past being cancelled, unless its commit is taken back.
    Committed,
    /// Only the message says what to change.
    Other,
}

/// How some files compare with what the log has recorded of them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Finding {
    Unchanged,
    /// They have the same content, but other versions, of which this is the fingerprint.
    Copied(crate::Fingerprint),
    /// It holds a sentence that says how they differ.
    Changed(String),
    /// It holds the reason why they could not be listed.
    Unknown(String),
}
