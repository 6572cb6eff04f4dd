//! From an executor to the coordinator, by way of its worker.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{Attempt, Findings, InputFault, PartitionId, Rank, SavedFile, Series, Summary, Timing, Why};

/// A member's [`Progress::loaded_fraction`] reaches this when it has read its own splits, and before it waits for any peer.
pub const READ_FRACTION: f64 = 0.35;

/// All that an executor knows of its current attempt. It is sent at once when anything changes that
/// the coordinator acts on, and otherwise ten times a second, as the executor's sign of life.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    /// 0 before the first [`crate::ToExecutor::Begin`].
    pub attempt: Attempt,
    pub phase: Phase,
    /// The superstep being computed, which is also how many are behind.
    pub superstep: u64,
    pub last_superstep: Option<u64>,
    /// Of this member's loading, from 0 to 1.
    pub loaded_fraction: f64,
    /// Of the whole job, as agreed at the last barrier.
    pub totals: Totals,
    pub own: Share,
    pub wants_permit: bool,
    /// What the last permit was used to move, which is nothing if the transfer failed.
    pub last_transfer_bytes: u64,
    /// The partitions that this executor has saved, in this attempt or an earlier one. A report leaves out those that the log has.
    #[serde(with = "crate::saved_files")]
    pub graph: Vec<SavedFile>,
    /// The job's partitions are those of its prepared input, so all are durable and none will be saved.
    pub uses_prepared_partitions: bool,
    /// Whether this member has copies of any of its peers' partitions.
    pub holds_copies: bool,
    /// The superstep from which this attempt has resumed.
    pub resumed_superstep: Option<u64>,
    /// How far a replay has come from there, once it is over.
    pub replayed_supersteps: u64,
    /// Set while this member waits at a barrier for a move.
    pub stopped: Option<Stopped>,
    /// The id of the last order to stop after which this member has computed on.
    pub spent_stop: Option<u64>,
    /// This member's share of the output; set with [`Phase::Finished`].
    pub staged: Staged,
    /// Set while work that the job cannot do without is retried: the store is down, a disk is full.
    pub waiting_for: Option<Why>,
    /// Set while saving the graph or a snapshot is retried. The member computes on.
    pub cannot_save: Option<Why>,
    /// A member that could not find a file of the saved graph, which is this one if that is true of it. The members go on, and
    /// build those partitions from the input. All know this before they do, so no report of that build's failure lacks it.
    pub graph_missed_by: Option<Rank>,
    /// Set while a call to a folder has not returned for several failure timeouts.
    pub unanswered: Option<String>,
    /// While this member waits for storage or has a call unanswered, these are some of the reads that it has not been served.
    pub unserved_reads: Vec<FileRange>,
    /// For how long the store has not answered even a small read, while this member had work with storage.
    pub store_silence: Duration,
    /// Set when this member has given the attempt up. It then waits for the next.
    pub failure: Option<FailureReason>,
    /// What the member has found, if the job is a checkup.
    pub findings: Option<Box<Findings>>,
    /// Set if this member was blocked on its peers at the moment of the report.
    pub wait: Option<Wait>,
    /// Only the first member reports the series of supersteps. Its worker leaves out what it has told the leader before.
    pub series: Option<Box<Series>>,
    /// What this member has measured on each of its links to other machines.
    pub links: Vec<LinkUse>,
    /// What this member has sent besides: fragments, checkpoints and the graph. Only its growth within an attempt has a meaning.
    pub background_bytes: u64,
    /// The neighbours that this member has no link to yet, or that have let a ping fall overdue. It is `None` if this
    /// member cannot tell, because it misses most of its neighbours or does not attend to its links.
    pub silent_peers: Option<Vec<Rank>>,
    /// Whether it hears no neighbour on another machine, or none at all if the job has only one.
    pub is_isolated: bool,
    /// If a user's program has made any, these are the executor's process id and the remarks of all its attempts.
    pub remarks: Option<Box<(u32, crate::Remarks)>>,
}

/// Some of the bytes of one file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FileRange {
    pub store_url: String,
    pub path: String,
    pub bytes: Range<u64>,
}

/// What one member has durably written to the staging folder.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Staged {
    pub parts: Vec<Part>,
    /// The partitions whose vertices the parts hold. One without vertices needs no part.
    pub partitions: Vec<PartitionId>,
    /// How many vertices the parts account for.
    pub rows: u64,
    /// How many rows those vertices have given, if the program may give a vertex none or several.
    pub written_rows: Option<u64>,
    /// This is empty unless the member has written a part in text.
    pub text_columns: Vec<crate::TextColumn>,
    /// Only the first member reports the summary.
    pub summary: Option<Box<Summary>>,
}

/// One file of an output.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Part {
    /// The part's path in the staging folder.
    pub path: String,
    /// Its size once it is published.
    pub bytes: u64,
    /// The record of an upload has none.
    pub seal: Option<Seal>,
    /// What tells its published copy from an equal file of another writer, if the storage keeps such a thing.
    pub origin: Option<String>,
    /// XXH3 of the content, for a part that has no seal since it cannot be read until it is published.
    #[serde(default)]
    pub upload_checksum: Option<u64>,
}

impl Part {
    /// Returns XXH3 of its content. Under format 3 of the log, an upload had none.
    pub fn checksum(&self) -> Option<u64> {
        self.seal.as_ref().map(|seal| seal.checksum).or(self.upload_checksum)
    }
}

/// Tells whether a staged part is still as it was written. Only a part of another version needs to be read for that.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seal {
    /// The version that its writer saw in the store. A commit has the one that its leader found to be sound.
    pub version: String,
    /// XXH3 of its content.
    pub checksum: u64,
}

/// A member has carried out the [`crate::Stop`] with this id, and its peers hold the start of this superstep.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stopped {
    pub id: u64,
    pub superstep: u64,
}

/// One member's measurements of one link, added up since the attempt began.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkUse {
    pub peer: Rank,
    pub to_peer: Transit,
    pub from_peer: Transit,
    /// The packets that this member's kernel has sent to the peer.
    pub packets: Packets,
    /// For how long this member has had nothing to do while the peer owed it a frame, or room for one. The count begins again
    /// with the first superstep.
    pub awaited: Duration,
}

/// Packets with data in them, as TCP counts them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Packets {
    /// This includes the retransmissions.
    pub sent: u64,
    /// This leaves out those that the receiver reported to have got twice, since those were late and not lost.
    pub retransmitted: u64,
}

impl std::ops::Add for Packets {
    type Output = Packets;

    fn add(self, other: Packets) -> Packets {
        Packets { sent: self.sent + other.sent, retransmitted: self.retransmitted + other.retransmitted }
    }
}

/// The traffic in one direction of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Transit {
    /// The bytes that are known to have arrived.
    pub bytes: u64,
    /// The time during which the sender had bytes that the receiver had made room for, and these had not arrived.
    /// It leaves out the time in which either end held the other up or did not attend to its links, so it measures the
    /// path between them. A peer that is absent now can only say so later, and that time is then left out of later traffic.
    pub micros: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Wait {
    /// The neighbours that have yet to end this hop of the round, or to take what is queued for them.
    pub peers: Vec<Rank>,
    pub lasted: Duration,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Connecting, and getting partitions and state from memory, the store or the input.
    #[default]
    Loading,
    Running,
    /// Every vertex has halted and no message is in flight. The final state is being checkpointed, so
    /// that a loss while writing redoes no superstep.
    Halted,
    Writing,
    Finished,
}

/// How far a job is. All members agree on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// The next to run, which is how many have run.
    pub superstep: u64,
    /// Every vertex has halted, and every message sent has arrived. All were read, unless the master ended the job.
    pub finished: bool,
    pub totals: Totals,
}

impl Position {
    /// A finished computation stands at the start of a superstep that never runs, so it shows the one before.
    pub fn shown_superstep(&self) -> u64 {
        self.superstep - u64::from(self.finished)
    }
}

/// The counters go back with a rollback, so they describe the one history that gives the answer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Totals {
    pub vertices: u64,
    pub edges: u64,
    pub messages_sent: u64,
    pub messages_received: u64,
    pub network_bytes: u64,
    pub network_bytes_between_machines: u64,
    pub spilled_bytes: u64,
}

/// One member's part of the job.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Share {
    pub vertices: u64,
    pub edges: u64,
    /// Sent in this attempt's supersteps.
    pub network_bytes: u64,
    pub network_bytes_between_machines: u64,
    /// The bytes of input that were read over this executor's life.
    pub input_bytes_read: u64,
    /// Resident, now and at most. The executor's own; the worker adds its part on the way.
    pub memory_bytes: u64,
    pub peak_memory_bytes: u64,
    /// What the executor has on scratch, now and at most.
    pub scratch_bytes: u64,
    pub peak_scratch_bytes: u64,
    /// Checkpoints must leave the executor this much scratch space, which it would need to plan again.
    pub reserved_scratch_bytes: u64,
    /// Time in this attempt's supersteps that was not spent waiting for peers.
    pub busy: Duration,
    /// What that time was spent on, in units of about one edge, comparable between members.
    pub work: u64,
    /// The part of that time that went to writing to links and reading from them.
    pub on_links: Duration,
    /// The rest of the supersteps' time.
    pub blocked: Duration,
    /// This is the sum over the computing threads, in this attempt's supersteps.
    pub cores: CoreTime,
    /// The time that this attempt's reading has spent on coding so many edges. It shows the speed of the cores before any superstep.
    pub coding: Duration,
    pub coded_edges: u64,
    /// The whole time that it has taken to read those edges, without its waits for other readers.
    pub reading: Duration,
    /// The part of this attempt's renumbering for which the member has waited for peers.
    pub blocked_in_renumbering: Duration,
    /// The memory that this member needs for its partitions, once known.
    pub footprint: Option<Footprint>,
    pub links: u32,
    pub timing: Timing,
}

/// The time for which threads were ready to run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CoreTime {
    pub running: Duration,
    /// They waited for a core for this long.
    pub queued: Duration,
}

/// What a worker needs to hold `n` of a job's partitions: `fixed_bytes + n * partition_bytes` of memory, and room for
/// `n * page_bytes` in the rest of its memory or on scratch.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Footprint {
    pub fixed_bytes: u64,
    pub partition_bytes: u64,
    pub page_bytes: u64,
    /// A later stage may find that it needs up to this much more memory for each partition. Only advice counts it.
    pub doubt_bytes: u64,
    /// The same for the pages.
    pub page_doubt_bytes: u64,
    /// The same for the fixed bytes. It includes the slack that a job can do without.
    pub fixed_doubt_bytes: u64,
}

impl Footprint {
    /// What a thread reads, routes, plans, merges or encodes with. The fixed bytes include this for each thread.
    pub const THREAD_BYTES: u64 = 8 << 20;
    /// So much memory may always hold checkpoints that the disk refuses. The fixed bytes include it.
    pub const LEAST_FILE_BYTES: u64 = 1 << 20;

    pub const fn in_memory(fixed_bytes: u64, partition_bytes: u64) -> Footprint {
        Footprint {
            fixed_bytes,
            partition_bytes,
            page_bytes: 0,
            doubt_bytes: 0,
            page_doubt_bytes: 0,
            fixed_doubt_bytes: 0,
        }
    }

    /// Returns the least memory for so many `partitions`.
    pub fn memory_bytes(self, partitions: u64) -> u64 {
        self.fixed_bytes.saturating_add(self.partition_bytes.saturating_mul(partitions))
    }

    /// Returns the scratch space that so many `partitions` need on a worker with `memory_bytes`.
    pub fn scratch_bytes(self, partitions: u64, memory_bytes: u64) -> u64 {
        let spare_bytes = memory_bytes.saturating_sub(self.memory_bytes(partitions));
        self.page_bytes.saturating_mul(partitions).saturating_sub(spare_bytes)
    }

    /// Returns the most partitions that a worker with so much memory and scratch space can hold.
    pub fn capacity(self, memory_bytes: u64, scratch_bytes: u64) -> u64 {
        let room_bytes = memory_bytes.saturating_sub(self.fixed_bytes);
        (room_bytes / self.partition_bytes.max(1))
            .min(room_bytes.saturating_add(scratch_bytes) / self.all_partition_bytes().max(1))
    }

    /// Returns a footprint that is enough for both.
    pub fn max(self, other: Footprint) -> Footprint {
        self.max_without_doubt(other)
            .in_doubt_up_to(self.beyond_doubt().max_without_doubt(other.beyond_doubt()))
    }

    fn max_without_doubt(self, other: Footprint) -> Footprint {
        let partition_bytes = self.partition_bytes.max(other.partition_bytes);
        Footprint {
            page_bytes: self.all_partition_bytes().max(other.all_partition_bytes()) - partition_bytes,
            ..Footprint::in_memory(self.fixed_bytes.max(other.fixed_bytes), partition_bytes)
        }
    }

    /// Returns this footprint with as much doubt as makes it `enough`, whose own doubt is not counted.
    pub fn in_doubt_up_to(self, enough: Footprint) -> Footprint {
        let enough = enough.max_without_doubt(self);
        Footprint {
            fixed_doubt_bytes: enough.fixed_bytes - self.fixed_bytes,
            doubt_bytes: enough.partition_bytes - self.partition_bytes,
            page_doubt_bytes: enough.page_bytes.saturating_sub(self.page_bytes),
            ..self
        }
    }

    /// Returns the footprint that is enough if all doubt comes true.
    pub fn beyond_doubt(self) -> Footprint {
        Footprint {
            page_bytes: self.page_bytes.saturating_add(self.page_doubt_bytes),
            ..Footprint::in_memory(
                self.fixed_bytes.saturating_add(self.fixed_doubt_bytes),
                self.partition_bytes.saturating_add(self.doubt_bytes),
            )
        }
    }

    fn all_partition_bytes(self) -> u64 {
        self.partition_bytes.saturating_add(self.page_bytes)
    }

    /// Returns how many of its `threads` a worker uses: no more than leave most of its memory to the graph.
    pub fn threads_used(memory_bytes: u64, threads: u32) -> u64 {
        (memory_bytes / (8 * Self::THREAD_BYTES)).min(threads.into()).max(1)
    }
}

/// Why a member gave an attempt up, sorted by what the coordinator does next.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum FailureReason {
    /// Another attempt would end the same way: bad input, a program that panics. Fail the job, but first try once more
    /// if it has much work to lose.
    Fatal(String),
    /// The link to this peer broke, or could not be made, or was silent for the failure timeout.
    /// A member that gives up keeps its other links open and alive until the next attempt, so this
    /// is evidence about that one link.
    Unreachable(Rank),
    /// The checkpoint to restore makes no sense. Fall back to an older one.
    CheckpointDamaged(String),
    /// The store's copy of its segment of this rank has failed a checksum. Fall back too, unless this member has misread it.
    StoredSegmentCorrupt { rank: Rank, why: String },
    /// This member cannot get a segment of that checkpoint from the workers. Choose again, and pass it over if that recurs.
    SegmentUnreadable(String),
    /// This member cannot find such a file. Go on without it, unless the coordinator cannot find the file either.
    CheckpointMissing(String),
    /// The same for the program's code, at this path in the store. If that is gone, fail the job.
    CodeMissing { path: String, why: String },
    /// This member's partitions do not fit its memory and scratch space. Assign them anew, pause, or fail.
    OutOfMemory(Footprint),
    /// This machine cannot do its part: its scratch disk is full, say. Go on without it.
    Unfit(String),
    /// The executor died, or message counts did not reconcile. Roll back, and go on without the member if it recurs.
    Broken(String),
    /// Storage or the system denies this member something that others may be allowed. Go on without it, and fail the job
    /// if they are denied too.
    Refused(String),
    /// This machine cannot read the input file at this URL as it was listed. Try elsewhere, or later.
    Unreadable { url: String, fault: InputFault, why: String },
    /// The job's own messages have filled this member's scratch disk. Go on without it, and fail the job if they fill others too.
    Overflow(String),
    /// The job's list of input files is missing or corrupt in the store. List the input again, and roll back.
    ListingDamaged(String),
    /// A user's program has crashed, which bad hardware could cause too, and the executor has ended. Go on without
    /// the member, and fail the job if the crash follows it to other machines, or recurs where there are none.
    Crashed(String),
    /// The member could not rebuild lost partitions, and the next attempt will get them another way. Roll back.
    RebuildFailed(String),
    /// As `Overflow`, but other programs' files take much of the disk, and the job may fit once they go.
    CrowdedOut(String),
}
