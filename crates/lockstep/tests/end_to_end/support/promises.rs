//! What is promised of any job whose cluster comes back to health, as checks on its client's record.
//!
//! The checks see nothing but what a client can: replies, statuses and the output folder.

use lockstep_protocol::{JobState, JobStatus};
use serde::Serialize;

use crate::support::watcher::{Listing, SUCCESS, check_listings, check_listings_of};

/// Reports that were on their way when a job paused may still arrive for this long.
const PAUSE_SETTLING_SECONDS: f64 = 1.0;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Record {
    pub id: String,
    /// The arguments of `lockstep submit`.
    pub submitted: String,
    pub prepares: bool,
    pub min_workers: u32,
    /// The standard output of each `submit` of this job.
    pub replies_to_submit: Vec<String>,
    pub statuses: Vec<JobStatus>,
    pub wait_code: Option<i32>,
    pub report: Option<JobStatus>,
    /// Taken as soon as `wait` returned.
    pub listing_at_end: Listing,
    /// From before the submission on.
    pub listings: Vec<Listing>,
    /// From `lockstep verify`.
    pub verify_complaint: Option<String>,
    /// The output's digest.
    pub rows: Option<u64>,
    /// If so, the count of its messages depends on its members and its rollbacks.
    pub has_settled: bool,
    /// The count of a contraction's links depends on which worker has read which edges.
    pub has_contracted: bool,
    pub clean: Option<CleanRun>,
    /// Whether lost workers could only be replaced one for one.
    pub must_keep_bits: bool,
    /// Whether faults may have harmed the store's checkpoints, so that one gives way to the one before.
    pub may_lose_checkpoints: bool,
}

/// The same job without faults.
#[derive(Clone, Debug, Serialize)]
pub struct CleanRun {
    /// As many as strict supersteps send.
    pub strict_messages: u64,
    pub supersteps: u64,
    pub listing: Listing,
    /// The digest of the output of strict supersteps, for a program whose answer is exact.
    pub strict_rows: Option<u64>,
}

type Verdict = Result<(), String>;
type Check = fn(&Record) -> Verdict;

pub const PROMISES: [(&str, Check); 12] = [
    ("it finishes", finishes),
    ("the answer is right", |record| record.verify_complaint.clone().map_or(Ok(()), Err)),
    ("the rows are those of a strict run", has_strict_rows),
    ("no message is lost or doubled", messages_add_up),
    ("done means written", done_means_written),
    ("the output only grows, until _SUCCESS", only_grows),
    ("replacements keep the bits", keeps_bits),
    ("it resumes from its last checkpoint", resumes_from_checkpoint),
    ("history is not rewritten", history_stands),
    ("too few workers do not advance", too_few_stand_still),
    ("a wait has a reason", gives_reasons),
    ("a retried submit is one job", is_one_job),
];

/// Each broken promise, with the evidence.
pub fn check(record: &Record) -> Vec<(&'static str, String)> {
    PROMISES.iter().filter_map(|(promise, check)| Some((*promise, check(record).err()?))).collect()
}

impl Record {
    /// Asserts every promise, and returns the job's report.
    #[track_caller]
    pub fn assert_kept(self) -> JobStatus {
        let broken = check(&self);
        assert!(broken.is_empty(), "{broken:#?}\n{}", self.history());
        self.report.unwrap()
    }

    /// A line for each status.
    pub fn history(&self) -> String {
        self.statuses.iter().map(|status| brief(status) + "\n").collect()
    }
}

pub fn brief(status: &JobStatus) -> String {
    let JobStatus { job, state, attempt, superstep, checkpoint_superstep: saved, reason, seconds, .. } =
        status;
    let workers: Vec<&str> = status.workers.iter().map(|worker| &*worker.name).collect();
    let (age, reason) = (seconds.total, reason.as_deref().unwrap_or_default());
    format!(
        "{job} at {age:.2}s: {state:?} attempt {attempt} superstep {superstep} saved {saved:?} {workers:?} {reason}"
    )
}

fn require(holds: bool, evidence: impl FnOnce() -> String) -> Verdict {
    if holds { Ok(()) } else { Err(evidence()) }
}

fn each_status(record: &Record, holds: impl Fn(&JobStatus) -> bool) -> Verdict {
    record.statuses.iter().try_for_each(|status| require(holds(status), || brief(status)))
}

fn each_change(record: &Record, holds: impl Fn(&JobStatus, &JobStatus) -> bool) -> Verdict {
    record.statuses.array_windows().try_for_each(|[before, after]| {
        require(holds(before, after), || format!("{}, then {}", brief(before), brief(after)))
    })
}

fn finishes(record: &Record) -> Verdict {
    let ends = [record.report.as_ref(), record.statuses.last()];
    let is_done = ends.iter().all(|end| end.is_some_and(|status| status.state == JobState::Done));
    require(is_done && record.wait_code == Some(0), || {
        format!("wait gave {:?}, and {:?}", record.wait_code, ends.map(|end| end.map(brief)))
    })
}

fn has_strict_rows(record: &Record) -> Verdict {
    let Some(strict) = record.clean.as_ref().and_then(|clean| clean.strict_rows) else { return Ok(()) };
    require(record.rows == Some(strict), || format!("their digest is {:x?}, not {strict:x}", record.rows))
}

fn messages_add_up(record: &Record) -> Verdict {
    let Some(report) = record.report.as_ref().filter(|it| it.state == JobState::Done) else { return Ok(()) };
    let (sent, received) = (report.messages_sent, report.messages_received);
    let clean = record
        .clean
        .as_ref()
        .filter(|_| !record.has_settled && !record.has_contracted)
        .map_or(sent, |it| it.strict_messages);
    require(sent == received && sent == clean, || {
        format!("{sent} sent, {received} received, {clean} without faults")
    })
}

fn done_means_written(record: &Record) -> Verdict {
    require(record.listing_at_end.contains_key(SUCCESS) == (record.wait_code == Some(0)), || {
        format!("wait gave {:?}, and the output held {:?}", record.wait_code, record.listing_at_end.keys())
    })
}

fn only_grows(record: &Record) -> Verdict {
    match record.prepares {
        true => check_listings_of(|name| name.ends_with(".prepared"), &record.listings),
        false => check_listings(&record.listings),
    }
}

fn keeps_bits(record: &Record) -> Verdict {
    let Some(clean) = record.clean.as_ref().filter(|_| record.must_keep_bits) else { return Ok(()) };
    let [ours, theirs] = [&record.listing_at_end, &clean.listing]
        .map(|listing| listing.iter().map(|(name, file)| (name, file.hash)).collect::<Vec<_>>());
    require(ours == theirs, || format!("{ours:x?}, but without faults {theirs:x?}"))
}

fn resumes_from_checkpoint(record: &Record) -> Verdict {
    each_change(record, |before, after| {
        record.may_lose_checkpoints
            || (before.checkpoint_superstep <= after.checkpoint_superstep
                && before.checkpoint_superstep <= Some(after.superstep))
    })
}

fn history_stands(record: &Record) -> Verdict {
    each_change(record, |before, after| {
        before.attempt <= after.attempt
            && (!before.state.has_ended() || before.state == after.state)
            && (after.state != JobState::Queued || before.state == JobState::Queued)
    })
}

fn too_few_stand_still(record: &Record) -> Verdict {
    let has_too_few = |status: &JobStatus| status.workers.len() < record.min_workers as usize;
    each_status(record, |status| status.state != JobState::Running || !has_too_few(status))?;
    let is_short = |status: &JobStatus| status.state == JobState::Paused && has_too_few(status);
    let pauses = record.statuses.chunk_by(|a, b| is_short(a) && is_short(b) && a.attempt == b.attempt);
    pauses.into_iter().try_for_each(|pause| {
        let settled_at = pause[0].seconds.total + PAUSE_SETTLING_SECONDS;
        let settled = pause.iter().rfind(|status| status.seconds.total <= settled_at).unwrap();
        let last = pause.last().unwrap();
        // Members stop up to a superstep apart, and the furthest may be heard from last.
        require(last.superstep <= settled.superstep + 1, || {
            format!("{}, then {}", brief(settled), brief(last))
        })
    })
}

fn gives_reasons(record: &Record) -> Verdict {
    use JobState::{Failed, Paused, Queued, Recovering};
    each_status(record, |status| {
        ![Queued, Recovering, Paused, Failed].contains(&status.state)
            || status.reason.as_ref().is_some_and(|reason| !reason.is_empty())
    })
}

fn is_one_job(record: &Record) -> Verdict {
    let replies = &record.replies_to_submit;
    require(replies.iter().all(|reply| reply.trim_end() == record.id), || format!("submit gave {replies:?}"))
}
