//! Which checkpoint the workers are to copy to the store, when, and who uploads each segment.
//!
//! One checkpoint is uploaded at a time, and the work outlasts attempts. Any worker can upload any segment, so a loss costs
//! only the lost worker's own transfer. The segments that have yet to arrive are repaired after each loss, so no series of
//! tolerable losses keeps a checkpoint from the store.
//!
//! The interval is Young's (1974): `sqrt(2 * cost * MTBF)`. The length of the run is unknown, so the mean time between
//! failures is taken to be a third of the job's age. The interval counts from the start of the last upload, so a slow store
//! gets one checkpoint after another, and lags by two uploads at most.
//!
//! Uploads use the links that supersteps and protection need. So while the peers' copy survives the loss of machines, an upload
//! *gives way*: it lets a running protection end first, and a large state is uploaded less often. It is never put off for
//! longer than the job has run, since only the store survives the loss of all disks.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_checkpoint::Census;
use lockstep_protocol::{
    Checkpoint, CheckpointName, Incarnation, Permit, Protect, Rank, SavedFile, SegmentName, Sources,
    TransferFailure, Upload,
};

use super::catalogue::Catalogue;
use super::levels::{Levels, Urgency};
use crate::Tick;
use crate::io::Io;
use crate::ledger::JobRecord;

const ASSUMED_FAILURES: u32 = 3;

/// An upload runs behind the computation, and is taken to cost the job this share of its duration.
const COST_SHARE: f64 = 0.03;

/// Each stored checkpoint also takes an entry in the log, syncs and deletions, which would swamp a tiny job.
const SHORTEST_INTERVAL: Duration = Duration::from_millis(500);

/// The output has the store to itself for as long as the state would take at this speed, and no longer than the limit.
const QUIET_BYTES_PER_SECOND: f64 = 200e6;
const LONGEST_QUIET: Duration = Duration::from_secs(30);

/// Uploads that give way take at most this much of a member's link, on average.
const MEAN_BYTES_PER_SECOND: f64 = 200e3;

/// A protection that is slower than this for each member is held up by a fault, and no upload waits for it any longer.
const SLOWEST_PROTECTION_BYTES_PER_SECOND: f64 = 1e6;

/// A worker whose upload has failed gives its permit back for this long, so that others can read the store meanwhile.
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// Failures that last for less than this are not worth telling users about.
const NOTABLE_OUTAGE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Uploader {
    target: Option<Target>,
    due_at: Tick,
    /// An upload that gives way is not due before this either.
    rests_until: Tick,
    /// Until when an upload that is due waits for a protection.
    waits_until: Option<Tick>,
    /// No segment's upload begins before this.
    quiet_until: Tick,
    /// Whether a loss has taken the last target, so that the next had better be a protected one.
    was_interrupted: bool,
    paused_until: BTreeMap<Incarnation, Tick>,
    /// The latest failure, and when the first came, if no upload has succeeded since.
    failure: Option<(String, Tick)>,
}

#[derive(Default)]
struct Target {
    name: CheckpointName,
    began: Tick,
    /// When the last file was reported.
    ended: Tick,
    files: BTreeMap<Rank, SavedFile>,
    uploaders: BTreeMap<Rank, Incarnation>,
    /// The segment that each worker was last told to upload.
    ordered: BTreeMap<Incarnation, SegmentName>,
    /// The workers whose uploads have failed, or have not stayed in the store.
    failed: BTreeSet<Incarnation>,
    lost_paths: BTreeSet<String>,
    /// Whether the store has lost every worker's upload of some segment.
    is_hopeless: bool,
}

impl Uploader {
    pub fn target(&self) -> Option<CheckpointName> {
        self.target.as_ref().map(|target| target.name)
    }

    pub fn obstacle(&self, now: Tick) -> Option<&String> {
        self.failure.as_ref().filter(|(_, since)| now - *since > NOTABLE_OUTAGE).map(|(why, _)| why)
    }

    /// Returns the checkpoint to log once all of its segments are in the store, and the time that this has taken.
    pub fn complete(&self, record: &JobRecord) -> Option<(Checkpoint, Duration)> {
        let target = self.target.as_ref().filter(|it| it.is_complete(record))?;
        let checkpoint = Checkpoint { id: target.name.id(), files: target.files.values().cloned().collect() };
        (Some(checkpoint.id) > record.last_stored).then_some((checkpoint, target.ended - target.began))
    }

    /// Has other workers upload the files at these paths, which the store no longer has.
    pub fn lose_files(&mut self, paths: &[String]) {
        let Some(target) = &mut self.target else { return };
        for (rank, file) in target.files.extract_if(.., |_, file| paths.contains(&file.path)) {
            target.failed.extend(target.uploaders.remove(&rank));
            target.lost_paths.insert(file.path);
        }
    }

    /// Keeps the store free for the output of a job whose state has so many bytes.
    pub fn defer(&mut self, now: Tick, state_bytes: u64) {
        let quiet = Duration::from_secs_f64(state_bytes as f64 / QUIET_BYTES_PER_SECOND).min(LONGEST_QUIET);
        (self.due_at, self.quiet_until) = (self.due_at.max(now + quiet.max(SHORTEST_INTERVAL)), now + quiet);
    }

    /// Has the next upload begin at once, because an executor waits for the room.
    pub fn hurry(&mut self) {
        (self.due_at, self.quiet_until) = Default::default();
    }

    /// Returns the orders that keep the rest of the upload protected. A checkpoint that has never been protected is left so
    /// until a loss has interrupted an upload.
    pub fn repairs(&self, catalogue: &Catalogue) -> Vec<(Incarnation, Protect)> {
        let target =
            self.target.as_ref().filter(|it| self.was_interrupted || catalogue.has_fragments(it.name));
        target
            .map(|it| catalogue.protection(it.name, |rank| !it.files.contains_key(rank)))
            .unwrap_or_default()
    }

    /// Returns at most one order for each worker. An order still lacks its permit.
    pub fn step(
        &mut self,
        io: &Io,
        catalogue: &Catalogue,
        (levels, urgency): (Levels, Urgency),
        (job_age, longest_interval): (Duration, Duration),
        gives_way: bool,
    ) -> BTreeMap<Incarnation, Upload> {
        let (record, now) = (catalogue.record, io.now());
        if let Some(done) = self.target.take_if(|it| Some(it.name.id()) <= record.last_stored) {
            self.due_at = done.began + interval(done.ended - done.began, job_age).min(longest_interval);
            let bytes = done.files.values().map(|file| file.bytes).sum::<u64>() as f64
                / done.files.len().max(1) as f64;
            let rest = Duration::from_secs_f64(bytes / MEAN_BYTES_PER_SECOND);
            self.rests_until = done.began + rest.min(job_age).min(longest_interval);
            (self.was_interrupted, self.waits_until) = (false, None);
        }
        self.hear(now, catalogue);
        let is_overtaken = |it: &mut Target| {
            let is_stuck = it.is_hopeless
                || (self.failure.is_some() && (it.files.is_empty() || !it.lost_paths.is_empty()));
            Some(it.name) < levels.local && !it.is_complete(record) && (urgency == Urgency::Final || is_stuck)
        };
        self.target.take_if(is_overtaken);
        self.was_interrupted |= self.target.take_if(|it| !it.can_be_finished(catalogue)).is_some();
        if self.target.is_none() {
            let begin = |name| Target { name, began: now, ended: now, ..Target::default() };
            let is_due = io.has_reached(self.due_at)
                && (!gives_way || self.was_interrupted || self.has_given_way(io, catalogue, levels));
            self.target = self.choose(catalogue, levels, urgency, is_due).map(begin);
            self.hear(now, catalogue);
        }
        self.paused_until.retain(|_, until| !io.has_reached(*until));
        let mut orders = self.target.as_mut().map(|target| target.orders(catalogue)).unwrap_or_default();
        let is_quiet = urgency == Urgency::Routine && !io.has_reached(self.quiet_until);
        orders.retain(|worker, _| !is_quiet && !self.paused_until.contains_key(worker));
        orders
    }

    /// Whether the rest is over, and the newest checkpoint is protected or has had the time for that.
    fn has_given_way(&mut self, io: &Io, catalogue: &Catalogue, levels: Levels) -> bool {
        if !io.has_reached(self.rests_until) {
            return false;
        }
        let Some(unprotected) = levels.local.filter(|_| levels.local > levels.protected) else { return true };
        let bytes = catalogue.bytes(unprotected) as f64 / catalogue.record.members().len().max(1) as f64;
        let longest = Duration::from_secs_f64(bytes / SLOWEST_PROTECTION_BYTES_PER_SECOND);
        io.has_reached(*self.waits_until.get_or_insert(io.now() + longest))
    }

    fn choose(
        &self,
        catalogue: &Catalogue,
        levels: Levels,
        urgency: Urgency,
        is_due: bool,
    ) -> Option<CheckpointName> {
        let is_new = |name: &CheckpointName| Some(name.id()) > catalogue.record.last_stored;
        let newest = levels.local.filter(is_new)?;
        if urgency == Urgency::Final {
            return Some(newest);
        }
        // An earlier leader may have ordered an upload.
        let running = catalogue.reports().filter_map(|(_, files)| Some(files.upload?.0.checkpoint));
        let inherited = running.filter(is_new).max().filter(|&name| catalogue.is_readable(name));
        let protected = levels.protected.filter(|name| self.was_interrupted && is_new(name));
        inherited.or(is_due.then(|| protected.unwrap_or(newest)))
    }

    fn hear(&mut self, now: Tick, catalogue: &Catalogue) {
        let Some(target) = &mut self.target else { return };
        for (worker, files) in catalogue.reports() {
            for &(rank, bytes) in files.of(target.name).iter().flat_map(|kept| &kept.uploaded) {
                if target.add_file(catalogue.record, rank, worker.incarnation, bytes) {
                    (target.ended, self.failure) = (now, None);
                }
            }
            for (segment, failure) in &files.failures {
                let (TransferFailure::Store(why) | TransferFailure::Unavailable(why)) = failure else {
                    continue;
                };
                if segment.checkpoint == target.name
                    && target.uploaders.get(&segment.rank) == Some(&worker.incarnation)
                    && files.upload.is_none()
                {
                    target.failed.insert(worker.incarnation);
                    self.paused_until.entry(worker.incarnation).or_insert(now + PAUSE_AFTER_FAILURE);
                    let since = self.failure.as_ref().map_or(now, |(_, since)| *since);
                    self.failure = Some((format!("worker {}: {why}", worker.name), since));
                }
            }
        }
    }
}

impl Target {
    fn is_complete(&self, record: &JobRecord) -> bool {
        record.ancestor_of(self.name).is_some_and(|ancestor| ancestor.members as usize == self.files.len())
    }

    fn missing(&self, census: &Census) -> impl Iterator<Item = Rank> {
        census.ranks().filter(|rank| !self.files.contains_key(rank))
    }

    fn can_be_finished(&self, catalogue: &Catalogue) -> bool {
        let census = catalogue.census(self.name);
        census.is_some_and(|census| self.missing(&census).all(|rank| census.is_readable(rank)))
    }

    /// Returns whether the file is news.
    fn add_file(&mut self, record: &JobRecord, rank: Rank, worker: Incarnation, bytes: u64) -> bool {
        let is_missing = |members: u32| rank.0 < members && !self.files.contains_key(&rank);
        let Some(ancestor) = record.ancestor_of(self.name).filter(|it| is_missing(it.members)) else {
            return false;
        };
        let path = path(record, self.name.segment(rank), worker);
        if self.lost_paths.contains(&path) {
            return false;
        }
        self.files.insert(rank, SavedFile { path, partitions: ancestor.partitions_of(rank), bytes });
        self.uploaders.insert(rank, worker);
        true
    }

    /// A segment goes to a worker that has it, or else to the least loaded. It leaves a worker that fails only if the store
    /// has taken another's, since nobody does better in an outage.
    fn orders(&mut self, catalogue: &Catalogue) -> BTreeMap<Incarnation, Upload> {
        let Some(census) = catalogue.census(self.name) else { return BTreeMap::new() };
        let incarnation = |site: usize| catalogue.workers[site].incarnation;
        let sites = BTreeMap::from_iter((0..catalogue.workers.len()).map(|site| (incarnation(site), site)));
        let store_works = !self.files.is_empty() || !self.lost_paths.is_empty();
        let (mut orders, mut loads) = (BTreeMap::new(), vec![0; sites.len()]);
        let mut missing = Vec::from_iter(self.missing(&census));
        missing.sort_by_key(|&rank| census.holders(rank).is_empty());
        self.is_hopeless = false;
        for rank in missing {
            let segment = self.name.segment(rank);
            let is_untried = |site: &usize| {
                self.lost_paths.is_empty()
                    || !self.lost_paths.contains(&path(catalogue.record, segment, incarnation(*site)))
            };
            let is_able = |site: &usize| !store_works || !self.failed.contains(&incarnation(*site));
            let assigned = self.uploaders.get(&rank).and_then(|worker| sites.get(worker)).copied();
            let find = |is_fit: &dyn Fn(&usize) -> bool| {
                // Incarnations are random. Names are not, and a fleet may well be replaced in their order.
                let load =
                    |&site: &usize| (!catalogue.sites[site].is_staying, loads[site], incarnation(site));
                let mut preferred = assigned.into_iter().chain(census.holders(rank).iter().copied());
                preferred.find(is_fit).or_else(|| (0..loads.len()).filter(is_fit).min_by_key(load))
            };
            let Some(site) = find(&|site| is_able(site) && is_untried(site)).or_else(|| find(&is_untried))
            else {
                self.is_hopeless = true;
                continue;
            };
            let worker = incarnation(site);
            loads[site] += 1;
            self.uploaders.insert(rank, worker);
            let has_it = census.holders(rank).contains(&site);
            let order = || Upload {
                segment,
                sources: if has_it { Sources::default() } else { census.sources(rank) },
                path: path(catalogue.record, segment, worker),
                permit: Permit::default(),
            };
            // An order for another segment would replace the upload that is running. A report may predate the last order.
            let reported = catalogue.sites[site].files.upload.map(|(running, _)| running);
            if self.ordered.get(&worker).copied().or(reported) == Some(segment) {
                orders.insert(worker, order());
            } else {
                orders.entry(worker).or_insert_with(order);
            }
        }
        self.ordered = orders.iter().map(|(&worker, order)| (worker, order.segment)).collect();
        orders
    }
}

/// No two workers write one path, and neither do two histories of a log that has lost its tail.
pub(super) fn path(
    record: &JobRecord,
    SegmentName { checkpoint, rank }: SegmentName,
    worker: Incarnation,
) -> String {
    let (folder, writer) =
        (checkpoint.id().folder(&record.folder()), (worker.0 ^ checkpoint.author.0) as u32);
    record.key.mark(&format!("{folder}/{}-{rank}.{writer}", checkpoint.attempt))
}

fn interval(upload_time: Duration, job_age: Duration) -> Duration {
    let (cost, between_failures) = (upload_time.mul_f64(COST_SHARE), job_age / ASSUMED_FAILURES);
    let young = Duration::from_secs_f64((2.0 * cost.as_secs_f64() * between_failures.as_secs_f64()).sqrt());
    young.max(SHORTEST_INTERVAL)
}
