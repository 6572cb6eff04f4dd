//! What the log of an earlier release adds up to, as far as it matters after an upgrade.

use std::collections::HashMap;
use std::thread;

use ciborium::Value;
use lockstep_control::ledger::{Fingerprint, Leadership, Tally};
use lockstep_control::{log, sealed};
use lockstep_protocol::{
    Audience, Beacon, Build, InputSpec, JobId, JobKey, JobSpec, JobState, JobStatus, LogEnd, MemberStatus,
    ProgramSpec, Reading, SubmissionKey,
};
use lockstep_store::{Bytes, Error, Result, Store};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::decode::{self, Decoded, Decoding, recode, with_defaults};
use crate::format_0;

const READS_AT_ONCE: u64 = 32;

#[derive(Default)]
pub(crate) struct OldLog {
    /// The last object in an earlier format.
    pub end: LogEnd,
    /// Whether an object in the present format follows it.
    pub is_converted: bool,
    pub leader: Option<Leadership>,
    pub most_workers: u32,
    /// See [`lockstep_control::ledger::Entry::SilentWorkers`].
    pub silent_workers: Option<u32>,
    /// In the order of their submission.
    pub jobs: Vec<OldJob>,
    numbers: HashMap<JobId, usize>,
}

pub(crate) struct OldJob {
    /// The format of the log in which it was submitted.
    pub format: u32,
    pub id: JobId,
    pub key: JobKey,
    pub submission: SubmissionKey,
    pub spec: JobSpec,
    pub status: JobStatus,
    pub stage: Stage,
    /// How many attempts it has begun, with those that moves began.
    pub attempts: u64,
    pub submitted_at_position: u64,
    pub store_url: String,
    pub ended_at_position: Option<u64>,
    pub started_unix_seconds: Option<f64>,
    /// The files that the job has read. Format 0 has no fingerprints, and format 1 took those of inputs in another way.
    pub input: Option<Fingerprint>,
    pub published: Option<Fingerprint>,
    /// The parts that the job has committed, and not taken back.
    pub commit: Option<Vec<Part>>,
    start: Option<Start>,
}

#[derive(Clone, PartialEq)]
pub(crate) enum Stage {
    Active,
    Committed,
    /// It holds the reason if the job is to fail afterwards.
    Retracting(Option<String>),
    Published,
    Stopping(JobState, Option<String>),
}

/// The path of a part is in the staging, and ends in its name in the output.
#[derive(Deserialize)]
#[serde(untagged)]
pub(crate) enum Part {
    Sized {
        path: String,
        bytes: u64,
    },
    /// Formats 0 and 1 have no sizes.
    Path(String),
}

impl Part {
    pub fn name(&self) -> &str {
        let (Part::Sized { path, .. } | Part::Path(path)) = self;
        path.rsplit_once('/').map_or(path, |(_, name)| name)
    }
}

/// An object of any earlier format. A field that some of them lack is an option.
#[derive(Deserialize)]
struct Body {
    previous: Option<u64>,
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
enum Entry {
    Leader(Leadership),
    Submitted {
        id: JobId,
        key: JobKey,
        submission: Option<SubmissionKey>,
        spec: Value,
        unix_seconds: f64,
        cluster_workers: Option<u32>,
    },
    Job {
        id: JobId,
        events: Vec<Value>,
        tally: OldTally,
    },
}

#[derive(Serialize, Deserialize)]
struct OldTally {
    status: Value,
    input_by_receipt: Option<Fingerprint>,
}

#[derive(Clone, Default, Deserialize)]
struct Start {
    input: Option<Fingerprint>,
    reading: Option<Box<Reading>>,
    build: Option<Build>,
    workers: Option<u32>,
    /// Format 0 has the partitions, the workers and the fewest workers here.
    sizes: Option<[u32; 3]>,
    cluster_workers: u32,
}

#[derive(Deserialize)]
struct Commit {
    parts: Vec<Part>,
}

#[derive(Deserialize)]
struct Retraction {
    reason: String,
    is_final: Option<bool>,
}

#[derive(Deserialize)]
struct Stopping {
    state: JobState,
    reason: Option<String>,
}

impl OldLog {
    /// Refuses a log that is damaged or has lost an entry, since the conversion would hide that for good.
    pub fn read(store: &Store) -> Result<OldLog> {
        let (mut old, mut last_format) = (OldLog::default(), 0);
        'log: loop {
            for object in read_batch(store, old.end.length) {
                let Some(object) = object? else { break 'log };
                let position = old.end.length;
                let fault = |what: &str| log::fault(store.url(), position, what);
                let (format, body): (u32, Body) = match decode::open::<format_0::LogObject>(position, &object)
                {
                    Some(Decoded::Current) => return Ok(OldLog { is_converted: true, ..old }),
                    Some(Decoded::Earlier(format, body)) => {
                        (format, recode(&body).map_err(|why| fault(&unknown(&why)))?)
                    }
                    None => return Err(fault("is damaged; restore it from a backup, and migrate again")),
                };
                if body.previous.is_some_and(|previous| previous != old.end.checksum) {
                    return Err(fault("does not follow the entry before it; restore both from a backup"));
                }
                let earlier_jobs = old.jobs.len();
                let applied = body.entries.into_iter().try_for_each(|entry| old.apply(entry, format));
                applied.map_err(|why| fault(&unknown(&why)))?;
                for job in &mut old.jobs[earlier_jobs..] {
                    job.store_url = store.url().to_owned();
                }
                last_format = format;
                old.end = LogEnd { length: position + 1, checksum: sealed::checksum_of(&object) };
            }
        }
        old.silent_workers = (last_format == 0).then_some(old.most_workers);
        old.check_whole(store).map(|()| old)
    }

    fn check_whole(&self, store: &Store) -> Result<()> {
        let next = log::path(self.end.length);
        let is_later = |path: &str| path.len() == next.len() && *path > *next;
        let mut has_lost_one = store.list("log")?.iter().any(|object| is_later(&object.path));
        for object in store.list(Beacon::FOLDER)? {
            has_lost_one |= announced_length(&store.get(&object.path)?) > Some(self.end.length);
        }
        let what = "is missing, although the log went on; restore it from a backup, and migrate again";
        if has_lost_one { Err(log::fault(store.url(), self.end.length, what)) } else { Ok(()) }
    }

    fn apply(&mut self, entry: Entry, format: u32) -> Decoding<()> {
        match entry {
            Entry::Leader(leadership) => self.leader = Some(leadership),
            Entry::Submitted { id, key, submission, spec, unix_seconds, cluster_workers } => {
                self.most_workers = self.most_workers.max(cluster_workers.unwrap_or(0));
                let defaults = JobSpec::new(ProgramSpec::named(""), InputSpec::default(), String::new());
                self.numbers.insert(id.clone(), self.jobs.len());
                self.jobs.push(OldJob {
                    format,
                    attempts: 0,
                    id,
                    key,
                    submission: submission.unwrap_or(SubmissionKey(key.0)),
                    spec: with_defaults(&spec, &defaults)?,
                    status: JobStatus { submitted_unix_seconds: unix_seconds, ..JobStatus::default() },
                    stage: Stage::Active,
                    submitted_at_position: self.end.length,
                    store_url: String::new(),
                    ended_at_position: None,
                    started_unix_seconds: None,
                    input: None,
                    published: None,
                    commit: None,
                    start: None,
                });
            }
            Entry::Job { id, events, tally } => {
                let job = &mut self.jobs[*self.numbers.get(&id).ok_or("a job that was not submitted")?];
                for event in &events {
                    let (name, content) = variant(event).ok_or("an event without a name")?;
                    let grown = if name == "ClusterGrew" { recode(content)? } else { 0 };
                    job.apply(name, content, self.end.length)?;
                    self.most_workers = self.most_workers.max(grown);
                }
                let start = job.start.clone().unwrap_or_default();
                self.most_workers = self.most_workers.max(start.cluster_workers);
                job.input = tally.input_by_receipt.or(start.input);
                let status = JobStatus {
                    workers: vec![MemberStatus::default()],
                    checkup: Some(Box::default()),
                    reason_audience: Audience::unknown(),
                    ..JobStatus::default()
                };
                job.status = with_defaults(&recode(&tally)?, &Tally { status, ..Tally::default() })?.status;
                (job.status.build, job.status.reading) = (start.build, start.reading.unwrap_or_default());
                if job.has_started() {
                    job.started_unix_seconds
                        .get_or_insert(job.status.submitted_unix_seconds + job.status.seconds.total);
                }
            }
        }
        Ok(())
    }
}

impl OldJob {
    pub fn is_open(&self) -> bool {
        self.ended_at_position.is_none()
    }

    pub fn has_started(&self) -> bool {
        self.start.is_some()
    }

    /// Returns how many workers the job started for.
    pub fn workers(&self) -> Option<u32> {
        self.start.as_ref().and_then(|start| start.workers.or(start.sizes.map(|[_, workers, _]| workers)))
    }

    pub fn must_have_its_claim(&self) -> bool {
        self.has_started()
            && self.spec.checkup.is_none()
            && matches!(self.stage, Stage::Active | Stage::Committed)
    }

    /// The other events are about pauses and checkpoints, which no later build can carry on.
    fn apply(&mut self, event: &str, content: &Value, position: u64) -> Decoding<()> {
        match event {
            "Started" => self.start = recode(content)?,
            "Attempt" | "Move" => self.attempts += 1,
            "Committed" => {
                (self.stage, self.commit) = (Stage::Committed, Some(recode::<Commit>(content)?.parts))
            }
            "Retracting" => {
                let Retraction { reason, is_final } = recode(content)?;
                self.stage = Stage::Retracting((is_final == Some(true)).then_some(reason));
            }
            "Retracted" => (self.stage, self.commit) = (Stage::Active, None),
            "Published" => (self.stage, self.published) = (Stage::Published, recode(content)?),
            "Stopping" => {
                let Stopping { state, reason } = recode(content)?;
                self.stage = Stage::Stopping(state, reason);
            }
            "Ended" => self.ended_at_position = Some(position),
            _ => {}
        }
        Ok(())
    }
}

/// Returns the length that a beacon gives the log. The beacons of format 0 give none.
fn announced_length(beacon: &[u8]) -> Option<u64> {
    #[derive(Deserialize)]
    struct OldBeacon {
        log_length: u64,
    }
    let (checksum, body) = beacon.split_first_chunk()?;
    let beacon: OldBeacon = ciborium::from_reader(body).ok()?;
    (u64::from_le_bytes(*checksum) == xxh3_64(body)).then_some(beacon.log_length)
}

/// Returns the name and the content of an enum's variant.
fn variant(value: &Value) -> Option<(&str, &Value)> {
    match value {
        Value::Text(name) => Some((name, &Value::Null)),
        _ => value.as_map()?.first().and_then(|(name, content)| Some((name.as_text()?, content))),
    }
}

fn unknown(why: &str) -> String {
    format!("was written by no release of Lockstep ({why}); finish its jobs with the build that wrote it")
}

/// Reads some objects side by side, from this position on. An empty position gives `None`.
fn read_batch(store: &Store, from: u64) -> Vec<Result<Option<Bytes>>> {
    let read = |position| match store.get(&log::path(position)) {
        Err(Error::NotFound(_)) => Ok(None),
        found => found.map(Some),
    };
    thread::scope(|scope| {
        let reads = Vec::from_iter((from..from + READS_AT_ONCE).map(|it| scope.spawn(move || read(it))));
        reads.into_iter().map(|read| read.join().expect("a read does not panic")).collect()
    })
}
