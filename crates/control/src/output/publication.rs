//! Publishing a committed job's parts, and verifying them in the output.
//!
//! Any number of coordinators may run this for one commit, at once or long after: each copy is
//! create-only, and finds nothing to copy once the staging is deleted. A copy here is whatever
//! [`Store::publish`](lockstep_store::Store::publish) does, which on a disk and for parts on S3 moves no data.
//!
//! Two jobs may also publish into one folder, if it has two names or somebody removed a claim. So the first
//! part is published alone, under the name that every job of its format begins with, and only the job whose
//! copy that is goes on. That part is staged as a plain file, since only publishing one of those decides a
//! race. The folder is listed between the steps, which stops a job of another format, and
//! the parts are verified only if the folder holds all of them as they were written, and no other visible file.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use lockstep_protocol::OutputFormat::{self, Csv, Parquet, Tsv};
use lockstep_protocol::{Part, StorageFault};
use lockstep_store::outputs::{SUCCESS, is_upload_record};
use lockstep_store::{Error, Object};

use super::proof::{
    Listing, altered, by_path, has_content_of, is_altered, is_as_written, is_copy_of, unless_vanished,
    vanished,
};
use super::retry::{LISTING_LAG, LOSS_TIMEOUT, MOST_COPIES_AT_ONCE, TIMEOUT, is_refusal, outlast};
use super::tenure::Tenure;
use super::window::Window;
use super::{Output, published_name, receipt};
use crate::fingerprint;
use crate::io::{Answer, Io, Pending, Streak};
use crate::ledger::{Commit, Fingerprint, JobEvent};

/// More would share a slow disk so thinly that it would seem not to answer.
const MOST_READINGS_AT_ONCE: usize = 4;

/// With each output that a job has written, it waits this many times as long for a part that cannot be read.
const UNREADABLE_BACKOFF_FACTOR: u32 = 8;

/// Lets a committed job be cancelled after all, for as long as its storage refuses the first part.
#[derive(Clone, Default)]
pub(crate) struct Escape(Rc<Cell<bool>>);

impl Escape {
    pub fn is_open(&self) -> bool {
        self.0.get()
    }
}

/// Why a commit cannot be published.
pub(crate) enum Setback {
    /// One of its files is lost or damaged.
    Loss(Error),
    /// Only its marker is lost: every part is in the output, and is proven to be the commit's.
    NoMarker(Error),
    Failure(Error),
}

impl From<Error> for Setback {
    fn from(error: Error) -> Setback {
        Setback::Failure(error)
    }
}

struct Copy<'a> {
    from: String,
    to: String,
    part: &'a Part,
}

/// Its steps give up only on proof that these files can never be a whole output, or once the job's patience runs out, since
/// the log has promised that they will be.
pub(crate) struct Publication<'a> {
    io: &'a Io,
    tenure: &'a Tenure,
    commit: &'a Commit,
    output: &'a Output,
    staging: String,
    /// The parts are in the order of their names.
    parts: Vec<Copy<'a>>,
    /// The path of `_SUCCESS`.
    marker: String,
    escape: Escape,
    /// By path, the version that a bucket has told of each copy that it has made or recognised.
    versions: RefCell<BTreeMap<String, String>>,
}

impl<'a> Publication<'a> {
    pub fn new(io: &'a Io, tenure: &'a Tenure, commit: &'a Commit, escape: Escape) -> Publication<'a> {
        let (output, staging) = (&tenure.output, tenure.output.staging(tenure.key));
        let copy = |part: &'a Part| Copy {
            from: format!("{staging}/{}", part.path),
            to: output.path_of(published_name(&part.path)),
            part,
        };
        let mut parts = Vec::from_iter(commit.parts.iter().map(copy));
        parts.sort_by(|a, b| a.to.cmp(&b.to));
        let (marker, versions) = (output.path_of(SUCCESS), RefCell::default());
        Publication { io, tenure, commit, output, staging, parts, marker, escape, versions }
    }

    /// Publishes the parts that the output lacks, and verifies all of them. Returns their fingerprint.
    pub async fn complete(&self) -> Result<Fingerprint, Setback> {
        let (first, others) = self.parts.split_at(self.parts.len().min(1));
        for parts in [first, others] {
            self.survey().await?;
            self.copy_all(parts).await?;
        }
        // Somebody may have emptied or replaced the folder meanwhile, and a listing may lag.
        let (mut retries, mut lacking_since) = (self.io.retries(), None);
        loop {
            let found = self.survey().await?;
            let is_lacking = |copy: &&Copy| found.get(&copy.to).is_none_or(|it| it.bytes != copy.part.bytes);
            let Some(lacking) = self.parts.iter().find(is_lacking) else {
                match self.check_seals(&found).await? {
                    None => return Ok(self.fingerprint(&found)),
                    Some(copy) => retries.after(&vanished(self.output, &copy.to)).await,
                }
                continue;
            };
            let (what, timeout) = match found.get(&lacking.to) {
                Some(it) => {
                    (format!("has {} bytes instead of {}", it.bytes, lacking.part.bytes), 5 * LISTING_LAG)
                }
                None => ("is missing".to_owned(), TIMEOUT),
            };
            let error = Error::unavailable(format!("{} {what}", self.output.url_of(&lacking.to)));
            lacking_since.take_if(|(to, _)| *to != &lacking.to);
            if self.io.now() > lacking_since.get_or_insert((&lacking.to, self.io.now())).1 + timeout {
                return Err(Setback::Loss(error));
            }
            retries.after(&error).await;
            self.copy_all(first).await?;
            self.copy_all(others.iter().filter(is_lacking)).await?;
        }
    }

    /// Fails unless this listing of the output has all parts as they were written, and no further one. It changes nothing, and
    /// reads a part only if the listing is not the `verified` one. Returns the parts' present fingerprint.
    pub(super) async fn check_intact(
        &self,
        listing: Listing,
        verified: Fingerprint,
    ) -> Result<Fingerprint, Setback> {
        let (io, output, found) = (self.io, self.output, self.fingerprint(&listing));
        for Copy { to, part, .. } in self.parts.iter().filter(|_| found != verified) {
            let is_sound = match listing.get(to) {
                Some(file) => outlast(io, output, || is_as_written(io, output, file, part)).await?,
                None => None,
            };
            match is_sound {
                Some(true) => {}
                Some(false) => return Err(output.intrusion(to).into()),
                None => return Err(Setback::Loss(output.taken_early(to))),
            }
        }
        self.own_files(listing).await.map(|_| found)
    }

    /// Returns the fingerprint of the parts in this listing of the output.
    pub(super) fn fingerprint(&self, listing: &Listing) -> Fingerprint {
        let within_output =
            |file: &Object| Object { path: published_name(&file.path).to_owned(), ..file.clone() };
        let parts = self.parts.iter().filter_map(|copy| listing.get(&copy.to));
        fingerprint::of(&Vec::from_iter(parts.map(within_output)))
    }

    async fn survey(&self) -> Result<Listing, Setback> {
        self.own_files(self.list(&self.output.name).await?).await
    }

    /// Returns this job's files in a listing of the output. Fails if the folder holds what would spoil our answer.
    pub(super) async fn own_files(&self, mut others: Listing) -> Result<Listing, Setback> {
        let names = self.parts.iter().map(|copy| &copy.to).chain([&self.marker]);
        let own = Listing::from_iter(names.filter_map(|to| others.remove_entry(to)));
        let has_marker = own.contains_key(&self.marker);
        let is_whole = own.len() == self.parts.len() + 1;
        if let Some(marker) = own.get(&self.marker)
            && let Some(lacking) = self.parts.iter().find(|copy| !own.contains_key(&copy.to))
        {
            self.check_not_late(marker).await?;
            // Readers believe the marker, so there is no time to wait for that part.
            if self.tenure.owns_marker(self.io, marker, self.commit).await? {
                let url = self.output.url_of(&lacking.to);
                return Err(Setback::Loss(Error::NotFound(format!("{url} is missing"))));
            }
        }
        // Such a marker is not ours, and a reader would take it to mean that our first part is everything.
        if has_marker && own.len() == 1 && !self.parts.is_empty() {
            return Err(self.output.intrusion(&self.marker).into());
        }
        // Readers skip hidden names, such as the claim of a job inside our output that is about to give up.
        // Once there is a marker, a reader may have put any file beside it but a further part, such as a part's checksum.
        let is_harmless = |file: &Object| {
            let inner = &file.path[self.output.name.len()..];
            let is_about_a_part = || self.parts.iter().any(|copy| file.path.starts_with(&copy.to));
            let is_like_a_part =
                inner.strip_prefix("/part").is_some_and(|it| !it.starts_with(char::is_alphabetic))
                    && inner
                        .split('.')
                        .skip(1)
                        .any(|it| [Parquet, Tsv, Csv].map(OutputFormat::extension).contains(&it));
            inner.contains("/.") || (is_whole && (!is_like_a_part || is_about_a_part()))
        };
        let Some(file) = others.values().find(|file| !is_harmless(file)) else { return Ok(own) };
        self.check_not_late(file).await?;
        Err(self.output.intrusion(&file.path).into())
    }

    /// Reads the parts, since a disk may damage one and keep its size and time. The files of a prepared graph have
    /// checksums of their own. Returns a part that has vanished before it could be read.
    async fn read_back(&self, published: &Listing) -> Result<Option<&Copy<'a>>, Setback> {
        let (io, output) = (self.io, self.output);
        let is_plain = |copy: &&Copy| !copy.to.ends_with(".prepared");
        let sealed = self.parts.iter().filter(is_plain).filter_map(|it| Some((it, it.part.seal.as_ref()?)));
        let (sealed, store) = (Vec::from_iter(sealed), output.parent(io));
        let mut checksums = Vec::new();
        for batch in sealed.chunks(MOST_READINGS_AT_ONCE) {
            for reading in Vec::from_iter(batch.iter().map(|(copy, _)| store.checksum(&copy.to))) {
                checksums.push(reading.await);
            }
        }
        for ((copy, _), _) in sealed.iter().zip(checksums).filter(|((_, seal), it)| *it != Ok(seal.checksum))
        {
            self.await_readable(copy).await?;
            let found = &published[&copy.to];
            let look = || async { unless_vanished(has_content_of(io, output, found, copy.part).await) };
            match outlast(io, output, look).await? {
                Some(true) => {}
                Some(false) => return Err(Setback::Loss(Error::Corrupt(altered(output, found)))),
                None => return Ok(Some(copy)),
            }
        }
        Ok(None)
    }

    /// If one output after another cannot be read, the fault is likely to be this machine's. So the job waits ever longer before
    /// it takes a part for damaged, and bears an unreadable part of its last output as it does a refusal.
    async fn await_readable(&self, copy: &Copy<'_>) -> Result<(), Error> {
        let Publication { io, output, tenure, .. } = *self;
        let timeout = LOSS_TIMEOUT * (UNREADABLE_BACKOFF_FACTOR.saturating_pow(tenure.retractions) - 1);
        let (mut retries, mut failures) = (io.retries(), Streak::default());
        while let Err(error @ Error::Unavailable(_)) = output.parent(io).checksum(&copy.to).await {
            let is_bad = error.fault() == StorageFault::BadSector;
            if output.patience.runs_out(io, &mut failures, is_bad) {
                return Err(output.incomplete(&error));
            }
            if !tenure.is_last_commit() && failures.exceeds(io, is_bad, timeout) {
                break;
            }
            retries.after(&error).await;
        }
        Ok(())
    }

    /// A link shares its source's version. A copy in a bucket need not, but nothing there is changed in place, so it is
    /// sound if its source still is, and if it has not been replaced. Only a part that is listed with another version than its
    /// publication has told is published again, to find that out. Returns a part that has vanished before it could be checked.
    async fn check_seals(&self, published: &Listing) -> Result<Option<&Copy<'a>>, Setback> {
        let mut staged = Listing::new();
        if !self.output.is_on_a_disk() {
            let version_of = |copy: &Copy| &published[&copy.to].version;
            self.copy_all(
                self.parts.iter().filter(|it| self.versions.borrow().get(&it.to) != Some(version_of(it))),
            )
            .await?;
            if self
                .parts
                .iter()
                .any(|it| it.part.seal.as_ref().is_some_and(|seal| seal.version != *version_of(it)))
            {
                staged = self.list(&self.staging).await?;
            }
        } else if let vanished @ Some(_) = self.read_back(published).await? {
            return Ok(vanished);
        }
        for copy in &self.parts {
            let differs = |found| {
                outlast(self.io, self.output, move || {
                    is_altered(self.io, self.output, found, copy.part.seal.as_ref())
                })
            };
            let found = &published[&copy.to];
            if let Some(source) = staged.get(&copy.from)
                && differs(source).await? == Some(false)
            {
                continue;
            }
            match differs(found).await? {
                Some(false) => {}
                Some(true) => return Err(Setback::Loss(Error::Corrupt(altered(self.output, found)))),
                None => return Ok(Some(copy)),
            }
        }
        Ok(None)
    }

    pub(super) async fn list(&self, folder: &str) -> Result<Listing, Error> {
        let store = self.output.parent(self.io);
        outlast(self.io, self.output, || store.list(folder)).await.map(by_path)
    }

    /// A copy that an earlier try or leader made succeeds again, so only a plain success counts.
    async fn copy_all<'c>(&self, copies: impl IntoIterator<Item = &'c Copy<'c>>) -> Result<(), Setback> {
        let (mut copies, mut retries) = (Vec::from_iter(copies), self.io.retries());
        let (mut refusals, mut losses) = (Streak::default(), Streak::default());
        loop {
            let failed = self.unless_published(self.try_each(copies).await).await?;
            self.escape.0.set(false);
            let find = |fits: fn(&Error) -> bool| failed.iter().find(|(_, error)| fits(error));
            let Some((_, error)) = find(is_refusal).or(failed.first()) else { return Ok(()) };
            if let Some((copy, _)) = find(|it| matches!(it, Error::AlreadyExists(_))) {
                if let Some(file) = self.list(&self.output.name).await?.get(&copy.to) {
                    self.check_not_late(file).await?;
                }
                // A backup keeps nothing that ties a part to its source.
                return Err(match self.output.is_in_store {
                    true => {
                        Setback::Loss(Error::Corrupt(format!("{} is a copy", self.output.url_of(&copy.to))))
                    }
                    false => self.output.intrusion(&copy.to).into(),
                });
            }
            if find(|it| matches!(it, Error::NotFound(_))).is_some() {
                let staged = self.list(&self.staging).await?;
                if let Some((copy, _)) = failed.iter().find(|(copy, _)| !staged.contains_key(&copy.from)) {
                    return Err(Setback::Loss(self.output.removed(&copy.from)));
                }
            } else if is_refusal(error) {
                self.escape.0.set(self.survey().await?.is_empty());
            }
            let loss = find(|it| matches!(it, Error::Corrupt(_))).map(|(_, loss)| (loss, LOSS_TIMEOUT));
            let loss = loss.or(find(|it| matches!(it, Error::Changed(_))).map(|(_, doubt)| (doubt, TIMEOUT)));
            let is_lost = losses.exceeds(self.io, loss.is_some(), loss.map_or(TIMEOUT, |(_, limit)| limit));
            if let Some((loss, _)) = loss.filter(|_| is_lost) {
                return Err(Setback::Loss(loss.clone()));
            }
            if self.output.patience.runs_out(self.io, &mut refusals, is_refusal(error)) {
                return Err(self.output.incomplete(error).into());
            }
            retries.after(error).await;
            copies = failed.into_iter().map(|(copy, _)| copy).collect();
        }
    }

    /// Leaves out the copies that were made before their sources were lost.
    async fn unless_published<'c>(
        &self,
        failed: Vec<(&'c Copy<'c>, Error)>,
    ) -> Result<Vec<(&'c Copy<'c>, Error)>, Error> {
        // On a disk, an equal file may be that of a job which knows the folder by another name.
        let lacks_source = |error: &Error| match error {
            Error::AlreadyExists(_) => !self.output.is_on_a_disk(),
            error => matches!(error, Error::NotFound(_) | Error::Corrupt(_)),
        };
        if !failed.iter().any(|(_, error)| lacks_source(error)) {
            return Ok(failed);
        }
        let (found, mut unpublished) = (self.list(&self.output.name).await?, Vec::new());
        let read_label = || async { unless_vanished(receipt::read(self.io, self.output).await) };
        let has_marker = found.contains_key(&self.marker)
            && outlast(self.io, self.output, read_label)
                .await?
                .is_some_and(|label| label.is_none_or(|(_, receipt)| receipt.key == self.tenure.key));
        for (copy, error) in failed {
            let is_sound = || async {
                let Some(found) = found.get(&copy.to).filter(|it| it.bytes == copy.part.bytes) else {
                    return Ok(false);
                };
                let part = copy.part;
                match (&part.origin, &part.seal) {
                    // Only the absence of any sign against it speaks for such a file.
                    (None, None) => Ok(!matches!(error, Error::AlreadyExists(_))),
                    // A finished output may have been copied back from a backup. Its marker then says whose it is.
                    (_, Some(_)) if has_marker => has_content_of(self.io, self.output, found, part).await,
                    _ => is_copy_of(self.io, self.output, found, part).await,
                }
            };
            let look = || async { unless_vanished(is_sound().await) };
            match if lacks_source(&error) { outlast(self.io, self.output, look).await? } else { Some(false) }
            {
                Some(true) => {}
                Some(false) => unpublished.push((copy, error)),
                None => unpublished.push((copy, vanished(self.output, &copy.to))),
            }
        }
        Ok(unpublished)
    }

    /// Returns the copies that failed.
    async fn try_each<'c>(&self, copies: Vec<&'c Copy<'c>>) -> Vec<(&'c Copy<'c>, Error)> {
        let store = self.output.parent(self.io);
        let start = |copy: &'c Copy<'c>| (store.publish(&copy.from, copy.to.clone()), (copy, self.io.now()));
        // The time of a true copy depends on its size, and so says nothing of a queue.
        let mut window = copies.iter().all(|copy| is_upload_record(&copy.from)).then(Window::default);
        let (mut waiting, mut in_flight, mut failed) = (copies.into_iter(), Vec::new(), Vec::new());
        loop {
            let most = window.as_ref().map_or(MOST_COPIES_AT_ONCE, Window::size);
            in_flight.extend(waiting.by_ref().take(most.saturating_sub(in_flight.len())).map(start));
            let Some((outcome, (copy, sent))) = Pending::first_of(&mut in_flight).await else {
                return failed;
            };
            match outcome {
                Ok(answer) => {
                    window.iter_mut().for_each(|it| it.handle_completion(self.io.now() - sent));
                    if let Answer::Version(Some(version)) = answer {
                        self.versions.borrow_mut().insert(copy.to.clone(), version);
                    }
                }
                Err(error) => failed.push((copy, error)),
            }
        }
    }

    /// Only a retraction can remove a late file.
    async fn check_not_late(&self, file: &Object) -> Result<(), Setback> {
        let within_output = Object { path: file.path[self.output.name.len() + 1..].into(), ..file.clone() };
        if !self.tenure.is_late(self.io, &within_output).await? {
            return Ok(());
        }
        let url = self.output.url_of(&file.path);
        Err(Setback::Loss(Error::Corrupt(format!("{url} has come late, from an earlier commit"))))
    }
}

/// Returns the event of a job whose marker stands over these parts.
pub(crate) fn published(parts: Fingerprint, marker: &Object) -> JobEvent {
    JobEvent::Published(fingerprint::with(parts, &Object { path: SUCCESS.to_owned(), ..marker.clone() }))
}
