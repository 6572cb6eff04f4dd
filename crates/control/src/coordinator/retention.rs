//! Removes what jobs leave in the store.
//!
//! | Folder | Goes |
//! |---|---|
//! | `jobs/ID`: code, graph, checkpoints | When the job ends |
//! | `history/ID` | When the job *expires*, a retention after its end. It is then no longer listed |
//! | The job's place in the ledger | At a later sweep, once a [snapshot](log::snapshot) leaves it out |
//! | What an unsettled job has in or beside its output | As soon as it can be removed, if that is before the job expires |
//! | *Strays*: `clients/NAME` unless it has a whole result, and the code and listing of a job that was refused | Unused for a retention, and a day at least |
//!
//! Only the files that the cluster wrote go, as [`Owned`] names them, so a user's stay wherever they lie.
//!
//! The log stays whole, so an expired job keeps its id and its last status. A retry has a folder of its own, so
//! however late a deposed leader deletes an ended job's files, it harms no other. Ages are all read from the
//! store's own clock, so a coordinator's may be wrong.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use lockstep_protocol::{Beacon, CoordinatorId, JobId, JobKey, JobSpec, SubmissionKey};
use lockstep_store::{Error, Object, Owned};
use tracing::Instrument;

use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Task};
use crate::ledger::{Dates, JobRecord, Ledger};
use crate::log::snapshot::Snapshot;
use crate::log::{self, Log, Ticket};
use crate::output::settlement::Settlement;
use crate::output::{Output, claim};

/// Where clients keep the tables that they send, and results that were given no place.
const CLIENTS_FOLDER: &str = "clients";

/// Files that no job owns may be about to be submitted. A client that still holds a folder writes a file there every hour.
const SHORTEST_STRAY_LIFE: Duration = Duration::from_secs(24 * 60 * 60);

/// A write that has been overtaken may reach a bucket this late, since a large one would have been waited for as long.
const LATEST_WRITE: Duration = Duration::from_secs(6 * 60);

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(60 * 60);

pub(super) struct Retention {
    io: Io,
    coordinator: CoordinatorId,
    /// Jobs that ended before this position of the log have expired.
    horizon: u64,
    sweep: Sweep,
    cleanups: Vec<Task<()>>,
    /// One for each of the ledger's unsettled jobs that this leader has taken up and still pursues, with its position in the log.
    settlements: Vec<(u64, Task<()>)>,
    /// It has taken up those before this position.
    settlements_begun: u64,
    snapshot: Option<Task<Result<Snapshot, Error>>>,
}

enum Sweep {
    Due(Tick),
    Surveying(Task<Result<StoreScan, Error>>),
    /// Only a ledger that is newer than the survey can tell which files have no job.
    Confirming(StoreScan, Ticket),
    Deleting(Task<()>),
}

#[derive(Clone)]
struct StoreScan {
    horizon: u64,
    /// By path, such as `jobs/ID`.
    folders: BTreeMap<String, Folder>,
}

#[derive(Clone, Default)]
struct Folder {
    objects: Vec<String>,
    /// Whether any of them is too new for a stray to go, or is older than the cluster and so not a stray.
    is_spared: bool,
}

/// A folder in the store, and which of the files in it are the cluster's.
type OwnFolder = (String, Owned);

impl Retention {
    pub fn new(io: &Io, coordinator: CoordinatorId) -> Retention {
        let sweep = Sweep::Due(io.now());
        Retention {
            io: io.clone(),
            coordinator,
            horizon: 0,
            sweep,
            cleanups: Vec::new(),
            settlements: Vec::new(),
            settlements_begun: 0,
            snapshot: None,
        }
    }

    pub fn has_expired(&self, job: &JobRecord) -> bool {
        job.ended_at_position.is_some_and(|position| position < self.horizon)
    }

    pub fn clean_up_after(&mut self, config: &Config, job: &JobRecord) {
        let (folder, output) =
            ((job.folder(), files_of(job)), Some(Output::of(job)).filter(|_| !job.is_unsettled));
        let token = (!job.may_go_on_elsewhere()).then_some(job.submission);
        let clean_up = |io| clean_up(io, config.clone(), folder, output, job.key, token).in_current_span();
        self.cleanups.push(Task::start(&self.io, clean_up));
    }

    pub fn step(&mut self, config: &Config, log: &mut Log) {
        self.cleanups.retain_mut(|cleanup| cleanup.poll().is_none());
        self.settle(log.ledger());
        match Task::take_result(&mut self.snapshot) {
            Some(Ok(snapshot)) => log.forget(&snapshot),
            Some(Err(error)) => tracing::warn!("cannot write a snapshot of the ledger: {error}"),
            None => {}
        }
        let next = Sweep::Due(self.io.now() + (config.retention / 10).clamp(SHORTEST_PAUSE, LONGEST_PAUSE));
        self.sweep = match std::mem::replace(&mut self.sweep, Sweep::Due(Tick::default())) {
            Sweep::Due(time) if self.io.has_reached(time) => {
                let (base, dates) = (log.ledger().base, log.ledger().dates.clone());
                Sweep::Surveying(Task::start(&self.io, |io| {
                    survey(io, config.clone(), self.coordinator, base, dates)
                }))
            }
            Sweep::Surveying(mut task) => match task.poll().cloned() {
                Some(Ok(survey)) => Sweep::Confirming(survey, log.ticket()),
                Some(Err(error)) => {
                    tracing::warn!("cannot look for old jobs' files: {error}");
                    next
                }
                None => Sweep::Surveying(task),
            },
            Sweep::Confirming(survey, ticket) if log.has_confirmed(ticket) => {
                self.horizon = self.horizon.max(survey.horizon);
                let (folders, strays) = self.condemn(survey, log.ledger());
                if self.snapshot.is_none() {
                    let draft = log.draft_snapshot(self.next_base(log.ledger(), &folders));
                    self.snapshot =
                        draft.map(|it| Task::start(&self.io, |io| it.write(io, config.store_url.clone())));
                }
                Sweep::Deleting(Task::start(&self.io, |io| delete(io, config.clone(), folders, strays)))
            }
            Sweep::Deleting(mut task) => match task.poll() {
                Some(()) => next,
                None => Sweep::Deleting(task),
            },
            waiting => waiting,
        };
    }

    /// Returns a position before which every job that ended has expired. One with `due` files is kept, since only its record tells those.
    fn next_base(&self, ledger: &Ledger, due: &[OwnFolder]) -> u64 {
        let names = due.iter().filter_map(|(path, _)| path.split_once('/'));
        let with_files = BTreeSet::from_iter(names.map(|(_, name)| JobId::of_folder(name)));
        let kept = ledger.runs().filter(|job| with_files.contains(&job.id));
        kept.filter_map(JobRecord::last_base).fold(self.horizon, u64::min)
    }

    fn settle(&mut self, ledger: &Ledger) {
        let begun = ledger.unsettled.partition_point(|(position, _)| *position < self.settlements_begun);
        for (newer, (position, remains)) in (0..).zip(ledger.unsettled[begun..].iter().rev()) {
            let pursue = |io| Settlement::new(&io, remains.clone()).pursue(newer);
            self.settlements.push((*position, Task::start(&self.io, pursue)));
        }
        self.settlements_begun = ledger.length;
        self.settlements.retain_mut(|(position, task)| *position >= self.horizon && task.poll().is_none());
    }

    /// Returns the folders whose files are due, and the code of refused jobs. That goes object by object, since
    /// its folder may yet come into use.
    fn condemn(&self, survey: StoreScan, ledger: &Ledger) -> (Vec<OwnFolder>, BTreeMap<String, Folder>) {
        let (mut folders, mut strays) = (Vec::new(), BTreeMap::new());
        let unended = || ledger.jobs.values().filter(|job| job.ended_at_position.is_none());
        for (path, folder) in survey.folders {
            let (kind, name) = path.split_once('/').expect("a surveyed folder lies in another");
            let mut files = folder.objects.iter().map(|object| &object[path.len() + 1..]);
            let is_submitted = |file: &str| {
                (file.starts_with("code/") || file.starts_with("input-"))
                    && Owned::Job { key: 0 }.has_file(file)
            };
            let job = ledger.jobs.get(&JobId::of_folder(name));
            let mut earlier_runs = job.iter().flat_map(|job| &job.earlier_runs);
            let retried = earlier_runs.find(|run| run.folder() == path || run.history_folder() == path);
            let due = match (kind, retried.or(job)) {
                (JobId::FOLDER, Some(job)) if job.folder() == path => {
                    job.ended_at_position.map(|_| files_of(job))
                }
                (JobId::HISTORY_FOLDER, Some(job)) => self.has_expired(job).then_some(Owned::History),
                _ if folder.is_spared || unended().any(|job| mentions(&job.spec, &path)) => None,
                // A client that is silent may only be suspended, and a result cannot be sent again as a table can.
                (CLIENTS_FOLDER, _) if files.clone().any(|file| file == "result/_SUCCESS") => None,
                (CLIENTS_FOLDER, _) => is_named_by_a_client(name).then_some(Owned::Client),
                (JobId::FOLDER, _) if files.clone().all(is_submitted) => {
                    strays.insert(path, folder);
                    continue;
                }
                _ => None,
            };
            if let Some(owned) = due.filter(|owned| files.any(|file| owned.has_file(file))) {
                folders.push((path, owned));
            }
        }
        (folders, strays)
    }
}

fn files_of(job: &JobRecord) -> Owned {
    if job.spec.checkup.is_some() { Owned::Checkup } else { Owned::Job { key: job.key.0 } }
}

fn urls(spec: &JobSpec) -> impl Iterator<Item = &String> {
    spec.input.urls().chain([&spec.output])
}

/// Goes by the folder's own random name, as a client may spell the store's URL in another way than we do.
fn mentions(spec: &JobSpec, folder: &str) -> bool {
    urls(spec).any(|url| url.contains(folder))
}

/// A store may share its bucket with other things, such as somebody's `clients/acme`, or a folder for each customer's number.
fn is_named_by_a_client(name: &str) -> bool {
    name.strip_prefix("lockstep-")
        .is_some_and(|it| it.len() == 16 && it.bytes().all(|it| it.is_ascii_hexdigit()))
}

async fn survey(
    io: Io,
    config: Config,
    coordinator: CoordinatorId,
    base: u64,
    dates: Arc<Dates>,
) -> Result<StoreScan, Error> {
    let store = io.store(&config.store_url);
    // The time at which the store took our beacon is no later than its present.
    let now = loop {
        let beacons = io.persist(|| store.list(Beacon::FOLDER)).await?;
        match beacons.iter().find(|beacon| beacon.path == Beacon::path(coordinator)) {
            Some(own) => break own.modified_unix_seconds,
            None => io.sleep(SHORTEST_PAUSE).await,
        }
    };
    let age = |object: &Object| Duration::from_secs(now.saturating_sub(object.modified_unix_seconds));

    let mut entries = io.persist(|| log::list_from(&io, &config.store_url, log::path, base)).await?;
    // Users may keep other files in that folder.
    let mut positions = (base..).peekable();
    entries.retain(|entry| positions.next_if(|&position| entry.path == log::path(position)).is_some());
    let mut horizon = base;
    for entry in &entries {
        let is_old =
            |date| Duration::from_secs(now.saturating_sub(dates.correct(horizon, date))) > config.retention;
        if !is_old(entry.modified_unix_seconds)
            && !is_old(io.persist(|| log::date_of(&io, &config.store_url, horizon)).await?)
        {
            break;
        }
        horizon += 1;
    }
    drop(entries);
    let founded = io.persist(|| log::date_of(&io, &config.store_url, 0)).await.ok();
    let mut folders = BTreeMap::<String, Folder>::new();
    for kind in [JobId::FOLDER, JobId::HISTORY_FOLDER, CLIENTS_FOLDER] {
        for object in io.persist(|| store.list(kind)).await? {
            let Some((end, _)) = object.path.match_indices('/').nth(1) else { continue };
            let folder = folders.entry(object.path[..end].to_owned()).or_default();
            folder.is_spared |= age(&object) <= config.retention.max(SHORTEST_STRAY_LIFE)
                || founded.is_none_or(|founded| object.modified_unix_seconds < founded);
            folder.objects.push(object.path);
        }
    }
    Ok(StoreScan { horizon, folders })
}

async fn delete(io: Io, config: Config, folders: Vec<OwnFolder>, strays: BTreeMap<String, Folder>) {
    let store = io.store(&config.store_url);
    for folder in folders {
        delete_own(&io, &config.store_url, &folder).await;
    }
    for (path, folder) in strays {
        tracing::info!("deleting {path} from the store, as nothing has used it for long");
        for object in folder.objects {
            // The next sweep tries again.
            if store.delete(&object).await.is_ok() {
                for (end, _) in object.rmatch_indices('/').take_while(|(end, _)| *end >= path.len()) {
                    store.remove_folder_if_empty(&object[..end]).await.ok();
                }
            }
        }
    }
}

/// An ended job's executors may not have stopped, and an upload may outlive its executor, so what they
/// write to is deleted once more a little later. What lies beside an output in a bucket is deleted ever more rarely until
/// [`LATEST_WRITE`], as no survey looks there. The output of an unsettled job is left to its settlement.
async fn clean_up(
    io: Io,
    config: Config,
    folder: OwnFolder,
    output: Option<Output>,
    key: JobKey,
    token: Option<SubmissionKey>,
) {
    delete_own(&io, &config.store_url, &folder).await;
    io.sleep(config.failure_timeout).await;
    delete_own(&io, &config.store_url, &folder).await;
    let Some(output) = output else { return };
    claim::release(&io, &output, key, token).await.ok();
    // If the job may go on elsewhere, what is staged later is not ours.
    let mut waited = config.failure_timeout;
    while !output.is_on_a_disk() && token.is_some() && waited < LATEST_WRITE {
        io.sleep(waited).await;
        waited *= 2;
        claim::release(&io, &output, key, token).await.ok();
    }
}

async fn delete_own(io: &Io, store_url: &str, (folder, owned): &OwnFolder) {
    let store = io.store(store_url);
    io.await_puts(store_url, folder).await;
    if let Err(error) = io.persist(|| store.delete_own(folder, *owned)).await {
        tracing::warn!("cannot delete the cluster's files in {folder}: {error}");
    }
}
