//! Follows the files that jobs keep in the store, such as Python's tables and results, after a move or a restore.
//!
//! The log knows a file by its URL and its version, and a copy of the store has others. So before a coordinator serves, it looks
//! for each such file at its path within the store. If the content is the same, the log is told the new URL and version.
//! A job's listing is replaced first and the entry comes last, so the step can be interrupted and repeated.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_control::fingerprint;
use lockstep_control::ledger::{Content, Entry, JobRecord, Ledger, Relocation};
use lockstep_control::log;
use lockstep_formats::{Listing, with_hashed_versions};
use lockstep_protocol::{
    Beacon, Build, Fingerprint, InputSpec, JobId, JobSpec, PinnedInput, SubmittedInput, path_within,
};
use lockstep_store::outputs::{SUCCESS, claims_folder, token};
use lockstep_store::{Error, Object, Result, Store, cluster, real_url};

use crate::admin;
use crate::identity::{self, StoreIdentity};
use crate::inspector::{self, Finding, Question};
use crate::operations::Operations;

/// A client draws a name that begins so for each folder, and writes each table in it only once.
const CLIENTS_PREFIX: &str = "clients/lockstep-";

/// A store that has no other names at its top holds no input or output.
const OWN_NAMES: [&str; 6] =
    [identity::PATH, "secret", "log", Beacon::FOLDER, JobId::FOLDER, JobId::HISTORY_FOLDER];

/// Brings [`StoreIdentity::left_at`] up to date. A store can return to any URL that it has had, so only a coordinator knows where it is.
pub(super) fn note_place(store: &Store) -> Result<()> {
    let url = real_url(store.url())?;
    let has_left_more = StoreIdentity::read(store)?.is_some_and(|it| !it.newly_left(&url).is_empty());
    let log_length = match has_left_more && admin::is_stopped(store)? {
        true => read_ledger(store)?.map(|ledger| ledger.length),
        false => None,
    };
    // Another coordinator may have done the same meanwhile.
    let Some(before) = StoreIdentity::read(store)? else { return Ok(()) };
    let mut identity = before.clone();
    identity.left_at.remove(&url);
    identity.left_at.extend(before.newly_left(&url).into_iter().filter_map(|it| Some((it, log_length?))));
    if identity == before { Ok(()) } else { identity.write(store) }
}

fn read_ledger(store: &Store) -> Result<Option<Ledger>> {
    match log::find_ledger(store.url(), |batch| Operations::perform_all(store, batch)) {
        // The coordinator's own check of the log reads it again, and says what is wrong.
        Err(Error::Corrupt(_)) => Ok(None),
        ledger => ledger.map(Some),
    }
}

pub(super) fn follow_files(store: &Store, build: Build) -> Result<()> {
    let home = Home::of(store)?;
    if !home.may_hold_jobs_files()? {
        return Ok(());
    }
    let Some(mut ledger) = read_ledger(store)? else { return Ok(()) };
    let mut outputs = BTreeMap::<&str, Output>::new();
    for job in ledger.jobs.values() {
        outputs.entry(&job.spec.output).or_default().published.extend(job.published);
    }
    let mut moves = Vec::new();
    for job in ledger.jobs.values() {
        moves.extend(home.find_move(job, outputs.entry(&job.spec.output).or_default(), build)?);
    }
    if moves.is_empty() || !admin::is_stopped(store)? {
        return Ok(());
    }
    for (path, listing) in moves.iter().filter_map(|it| it.listing.as_ref()) {
        PinnedInput::copies_of(path).iter().try_for_each(|path| store.put(path, listing.clone().into()))?;
    }
    tracing::info!("the store has been moved or restored with files of {} jobs", moves.len());
    match admin::append(store, &mut ledger, moves.into_iter().map(|it| it.entry).collect()) {
        // Another coordinator has started at the same time.
        Err(Error::AlreadyExists(_)) => follow_files(store, build),
        outcome => outcome,
    }
}

struct Move {
    entry: Entry,
    /// The path and the new content of the job's listing.
    listing: Option<(String, Vec<u8>)>,
}

/// What is known of a folder to which jobs write. It is read at most once, and only if it is not just as a job has left it.
#[derive(Default)]
struct Output {
    /// The files that each of its jobs has left.
    published: Vec<Fingerprint>,
    /// The files that were read, and the digest of their checksums.
    read: Option<(Fingerprint, Fingerprint)>,
}

/// The store as it lies now.
struct Home<'a> {
    store: &'a Store,
    url: String,
    /// The URLs that it has had, and that do not lead to it from here.
    other_urls: Vec<String>,
    /// The URLs that it has now, if only on other machines.
    listed_urls: Vec<String>,
    /// See [`StoreIdentity::left_at`].
    left_at: BTreeMap<String, u64>,
    /// The paths of the clients' folders.
    client_folders: BTreeSet<String>,
}

impl Home<'_> {
    fn of(store: &Store) -> Result<Home<'_>> {
        let url = real_url(store.url())?;
        let identity = StoreIdentity::read(store)?;
        let known = identity.iter().flat_map(|it| it.logged_urls());
        let other_urls = known.filter(|it| *it != url && !cluster::is_same_folder(it, &url)).collect();
        let (listed_urls, left_at) = identity.map(|it| (it.urls, it.left_at)).unwrap_or_default();
        let clients = store.sample_names("clients", usize::MAX)?;
        Ok(Home {
            store,
            url,
            other_urls,
            listed_urls,
            left_at,
            client_folders: clients.iter().map(|it| format!("clients/{it}")).collect(),
        })
    }

    /// This spares most starts a second reading of the log. A bucket's top is not listed, since it may hold much else.
    fn may_hold_jobs_files(&self) -> Result<bool> {
        if !self.store.is_local() {
            return Ok(!self.other_urls.is_empty() || !self.client_folders.is_empty());
        }
        let names = self.store.sample_names("", OWN_NAMES.len() + 1)?;
        Ok(names.iter().any(|name| !OWN_NAMES.contains(&name.as_str())))
    }

    /// Returns the path within the store that a URL in the log stands for. A client may have spelled the store's URL in any way.
    fn path_of<'u>(&self, url: &'u str) -> Option<&'u str> {
        let of_client = || {
            let path = &url[url.rfind(CLIENTS_PREFIX)?..];
            let end = CLIENTS_PREFIX.len() + path[CLIENTS_PREFIX.len()..].find('/')?;
            self.client_folders.contains(&path[..end]).then_some(path)
        };
        let roots = self.other_urls.iter().map(String::as_str).chain([&self.url, self.store.url()]);
        of_client().or_else(|| roots.filter_map(|root| path_within(root, url)).min_by_key(|path| path.len()))
    }

    /// Returns the URL to which a job's file in the store has moved. Only what has come along is followed.
    fn new_url(&self, job: &JobRecord, url: &str) -> Option<String> {
        let path = self.path_of(url)?;
        let root = &url[..url.len() - path.len()];
        if self.left_at.get(root.trim_end_matches('/')).is_some_and(|it| job.submitted_at_position >= *it) {
            return None;
        }
        let is_in_place = real_url(root).is_ok_and(|it| it == self.url || self.listed_urls.contains(&it))
            || cluster::is_same_folder(root, &self.url);
        let top = path.split('/').next()?;
        let has_traces = |place: &Store| {
            let holds = |folder: &str| place.sample_names(folder, 1).is_ok_and(|names| !names.is_empty());
            holds(top)
                || holds(&claims_folder(top))
                || place.head(top).is_ok()
                || url == job.spec.output && place.head(&token(job.submission.0)).is_ok()
        };
        // An output that has yet to be claimed may have left no trace at either place.
        let is_unclaimed = || {
            url == job.spec.output
                && job.may_compute()
                && job.start.is_none()
                && !Store::open(root).is_ok_and(|former| has_traces(&former))
        };
        let has_come_along =
            || has_traces(self.store) || top.contains(['*', '?', '[', '{']) || is_unclaimed();
        (!is_in_place && has_come_along()).then(|| format!("{}/{path}", self.url))
    }

    fn find_move(&self, job: &JobRecord, output: &mut Output, build: Build) -> Result<Option<Move>> {
        let mut spec = job.spec.relocated(|url| self.new_url(job, url));
        let published = self.find_output(job, &spec.output, output).or(job.published);
        let reads_the_store = job.may_compute() && spec.input.urls().any(|url| self.path_of(url).is_some());
        let found = if reads_the_store { self.find_input(job, &spec.input, build)? } else { None };
        let found = found.or_else(|| self.find_renamed_input(job, &spec.input));
        // An input that is not known to be the same here may still be where it was.
        if found.is_none() && job.input_files().is_some() {
            spec = JobSpec { output: spec.output, ..job.spec.clone() };
        }
        if spec == job.spec && published == job.published && found.is_none() {
            return Ok(None);
        }
        let (input, listing) = found.map_or((None, None), |found| (Some(found.files), found.listing));
        let to = Box::new(Relocation { spec, input, published });
        Ok(Some(Move { entry: Entry::Relocated { id: job.id.clone(), to }, listing }))
    }

    /// Returns the new fingerprint of a finished output in the store, if it still holds what the job has committed.
    fn find_output(&self, job: &JobRecord, url: &str, known: &mut Output) -> Option<Fingerprint> {
        let (folder, content) = (self.path_of(url)?, job.content?);
        let is_gone = folder.starts_with(CLIENTS_PREFIX)
            && !self.client_folders.iter().any(|it| folder.starts_with(it));
        if is_gone || job.spec.checkup.is_some() {
            return None;
        }
        let mut look = || {
            let output = Store::open(url)?;
            let mut files = output.list("")?;
            files.retain(|file| fingerprint::is_of_output(&file.path));
            let (found, parts) =
                (fingerprint::of(&files), || files.iter().filter(|file| file.path != SUCCESS));
            if known.published.contains(&found)
                || job.published.is_none_or(|published| published.files != found.files)
                || Content::digest(parts().map(|part| (&*part.path, part.bytes))) != content.sizes
            {
                return Ok(None);
            }
            // Sizes do not tell one job's parts from another's, but no other job writes into a client's folder.
            let Some(expected) = content.checksums else {
                return Ok(folder.starts_with(CLIENTS_PREFIX).then_some(found));
            };
            if known.read.is_none_or(|(files, _)| files != found) {
                let checksums = parts().map(|part| Ok((&*part.path, output.checksum(part)?)));
                known.read = Some((found, Content::digest(Result::<Vec<_>>::from_iter(checksums)?)));
            }
            Ok((known.read == Some((found, expected))).then_some(found))
        };
        // One output that cannot be read must not keep the cluster from starting.
        look().unwrap_or_else(|error: Error| {
            tracing::warn!("cannot check the output of job {}: {error}", job.id);
            None
        })
    }

    /// Lists an open job's input again, and returns that if the files are the same but for what a move or a restore changes.
    fn find_input(&self, job: &JobRecord, input: &InputSpec, build: Build) -> Result<Option<FoundInput>> {
        let (path, is_of_this_build) = match (&job.start, &job.input) {
            (Some(start), _) => (Some(&start.listing), start.build.source == build.source),
            (None, SubmittedInput::Pinned(pinned)) => {
                (pinned.listing.as_ref(), pinned.build.source == build.source)
            }
            _ => return Ok(None),
        };
        let question = Question::List {
            input: input.clone(),
            ignore_fstab: job.ignore_fstab,
            earlier: Vec::new(),
            files: None,
        };
        let Finding::Listed { listing, pinned } = inspector::examine(&question) else { return Ok(None) };
        if job
            .input_files()
            .is_none_or(|earlier| earlier == pinned.files || earlier.files != pinned.files.files)
        {
            return Ok(None);
        }
        let (path, mut earlier) = (path.filter(|_| is_of_this_build), None);
        for copy in path.into_iter().flat_map(|path| PinnedInput::copies_of(path)) {
            match self.store.get(&copy) {
                Err(Error::NotFound(_)) => {}
                bytes => earlier = earlier.or(Listing::from_bytes(&bytes?).ok()),
            }
        }
        let is_same = Listing::from_bytes(&listing).is_ok_and(|now| match earlier {
            Some(earlier) => {
                now.has_samples_of(&earlier) && self.lasting_facts(&now) == self.lasting_facts(&earlier)
                    || job.input_files().is_some_and(|files| self.has_content_of(&now, &earlier, files))
            }
            None => self.lasting_facts(&now).keys().all(|path| path.starts_with(CLIENTS_PREFIX)),
        });
        Ok(is_same.then(|| FoundInput { files: pinned.files, listing: path.cloned().zip(Some(listing)) }))
    }

    /// Whether the files that are listed `now` are the `earlier` ones by their content, which the fingerprint of a small input on a
    /// disk covers. A move into a bucket keeps nothing else.
    fn has_content_of(&self, now: &Listing, earlier: &Listing, fingerprint: Fingerprint) -> bool {
        let name = |file: &Object| self.path_of(&file.path).map(str::to_owned);
        let present = BTreeMap::from_iter(now.files().into_iter().map(|file| (name(&file), file)));
        let hash = |file: &Object| {
            let path = name(file)?;
            self.store.checksum(&Object { path, ..present.get(&name(file))?.clone() }).ok()
        };
        with_hashed_versions(earlier.files(), hash)
            .is_some_and(|files| fingerprint::of(&files) == fingerprint)
    }

    /// Recognises an input that has only been renamed. That takes no listing, which a job lacks after its end or an upgrade.
    fn find_renamed_input(&self, job: &JobRecord, input: &InputSpec) -> Option<FoundInput> {
        let (old_url, _) = job.spec.input.urls().zip(input.urls()).find(|(old, new)| old != new)?;
        let old_root = old_url.strip_suffix(self.path_of(old_url)?)?;
        let question = Question::Find { input: input.clone(), ignore_fstab: job.ignore_fstab };
        let Finding::Found(files) = inspector::examine(&question) else { return None };
        let as_it_was = |file: &Object| match path_within(&self.url, &file.path) {
            Some(path) => Object { path: format!("{old_root}{path}"), ..file.clone() },
            None => file.clone(),
        };
        let is_same =
            Some(fingerprint::of(&Vec::from_iter(files.iter().map(as_it_was)))) == job.input_files();
        is_same.then(|| FoundInput { files: fingerprint::of(&files), listing: None })
    }

    /// Returns each file's size, and as much of its version as a copy of the store keeps. An archive may have only whole seconds.
    fn lasting_facts(&self, listing: &Listing) -> BTreeMap<String, (u64, String)> {
        let facts = |file: Object| match self.path_of(&file.path) {
            Some(path) if path.starts_with(CLIENTS_PREFIX) => (path.to_owned(), (file.bytes, String::new())),
            Some(path) if self.store.is_local() => {
                (path.to_owned(), (file.bytes, file.modified_unix_seconds.to_string()))
            }
            path => (path.unwrap_or(&file.path).to_owned(), (file.bytes, file.version)),
        };
        listing.files().into_iter().map(facts).collect()
    }
}

struct FoundInput {
    files: Fingerprint,
    /// The path and the content of the listing, unless the job's is another build's.
    listing: Option<(String, Vec<u8>)>,
}
