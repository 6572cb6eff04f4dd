//! Every store of a test's world, as one map from URLs to contents.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lockstep_control::io::{Answer, Operation, Outcome, StoreCall};
use lockstep_control::log;
use lockstep_protocol::{InputWeights, Layout, MOST_PARTITIONS, Place, PreparedGraph};
use lockstep_store::{Bytes, Error, IncompleteUpload, Object};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Default)]
pub struct Storage {
    pub objects: BTreeMap<String, Bytes>,
    /// The store's own, which moves only when a test says so.
    clock: Duration,
    /// Of the objects that are older than its last move.
    written_at: BTreeMap<String, Duration>,
    pub is_down: bool,
    /// The URL of one store that is down alone.
    pub down_url: Option<&'static str>,
    /// Creates and copies take effect, and are then reported as failed.
    pub loses_replies: bool,
    /// What those left behind, which may not outlast a power cut until a second try has collided with it.
    pub unsynced: BTreeSet<String>,
    /// Objects that a get does not find until their folder is listed, as when an NFS client has cached a miss.
    pub cached_misses: BTreeSet<String>,
    pub input_has_changed: bool,
    /// What a listing of the input finds.
    pub input_files: Vec<Object>,
    pub input_edges: Option<u64>,
    pub denies_input: bool,
    /// The next listing of the input finds a bare mount point.
    pub hides_input_once: bool,
    pub dead_pids: Vec<u32>,
    /// The targets of all copies into outputs that took effect, in order.
    pub published: Vec<String>,
    /// Where each of those was last copied from.
    pub sources: BTreeMap<String, String>,
    /// By the URL that each was written to.
    labels: BTreeMap<String, String>,
    /// The outputs' disk has gone, if the test also takes its objects away.
    pub is_unmounted: bool,
    /// It is mounted at `/data`, and every look at it fails.
    pub is_mount_dead: bool,
    /// For each of the next operations on `/data`, whether it finds a bare mount point there.
    pub remounts: VecDeque<bool>,
    /// The tokens on that disk. They are no objects, so only a job's end or a test that means to removes one.
    pub tokens: BTreeSet<String>,
    /// What has been written into that mount point.
    pub strays: Vec<String>,
    /// Staged parts whose upload somebody has aborted, so that only their records are left.
    pub aborted_uploads: BTreeSet<String>,
    /// The incomplete uploads, which outlive their records: the URL that each will fill, by that of its staged part.
    pub uploads: BTreeMap<String, String>,
    pub refuses_to_list_uploads: bool,
    /// Gives the outcome of a call in place of the store, if it likes. It is given the whole URL of the call's target.
    pub meddler: Option<fn(&str, &StoreCall) -> Option<Outcome>>,
    /// A link and the folder that it leads to.
    pub link: Option<(&'static str, &'static str)>,
}

impl Storage {
    /// The names of the objects under a URL.
    pub fn under(&self, url: &str) -> Vec<String> {
        let prefix = format!("{url}/");
        self.objects.keys().filter_map(|key| key.strip_prefix(&prefix)).map(str::to_owned).collect()
    }

    pub fn age_by(&mut self, time: Duration) {
        for url in self.objects.keys() {
            self.written_at.entry(url.clone()).or_insert(self.clock);
        }
        self.clock += time;
    }

    /// Removes both files of an entry of the log, and returns what they held.
    pub fn lose_entry(&mut self, position: u64) -> Option<Bytes> {
        self.objects.remove(&format!("/store/{}", log::copy_path(position)));
        self.objects.remove(&format!("/store/{}", log::path(position)))
    }

    /// Puts these bytes into both files of an entry.
    pub fn replace_entry(&mut self, position: u64, bytes: Bytes) {
        self.objects.extend(
            [log::path, log::copy_path].map(|path| (format!("/store/{}", path(position)), bytes.clone())),
        );
    }

    pub fn delete_under(&mut self, url: &str) {
        self.objects.retain(|key, _| !key.starts_with(&format!("{url}/")));
    }

    pub fn perform(&mut self, operation: Operation) -> Outcome {
        if let Operation::Store { place: Place { url, tokens, .. }, path, call } = &operation
            && url.starts_with("/data")
        {
            let is_bare = self.remounts.pop_front() == Some(true) || self.is_unmounted;
            let exists = |url: String| self.tokens.contains(&url) || self.objects.contains_key(&url);
            let is_found =
                !is_bare && !self.is_mount_dead && tokens.iter().any(|it| exists(format!("{url}/{it}")));
            if let Some(token) = tokens.first().filter(|_| !is_found) {
                return Err(Error::no_token(url, &format!("{url}/{token}"), ""));
            } else if self.is_mount_dead || (is_bare && url.contains("/staging-")) {
                return Err(Error::unavailable(format!("{url} is gone")));
            } else if is_bare {
                self.strays.extend(matches!(call, StoreCall::Put(_)).then(|| path.clone()));
                return Storage { meddler: self.meddler, ..Storage::default() }.call(url, path, call.clone());
            }
        }
        match operation {
            Operation::Store { place: Place { url, .. }, .. }
                if self.is_down || self.down_url == Some(&url) =>
            {
                Err(Error::Unavailable("the store is down".into()))
            }
            Operation::Store { place: Place { url, .. }, path, call, .. } => self.call(&url, &path, call),
            Operation::ListInput { input, .. }
                if input.edges == "/missing" || std::mem::take(&mut self.hides_input_once) =>
            {
                Err(Error::Refused("no such input".into()))
            }
            Operation::ListInput { input, .. } => Ok(Answer::Input {
                listing: Bytes::new(),
                pinned: lockstep_protocol::PinnedInput {
                    files: lockstep_control::fingerprint_of(&self.input_files),
                    estimated_edges: self.input_edges.unwrap_or(1000),
                    prepared: (input.edges == "/forged").then(forged_graph),
                    ..Default::default()
                },
            }),
            Operation::FindInput { .. } => Ok(Answer::Objects(self.input_files.clone())),
            Operation::CheckInput { .. } if self.denies_input => Ok(Answer::Denied("denied".into())),
            Operation::CheckInput { .. } if self.input_has_changed => {
                Err(Error::Refused("the input changed".into()))
            }
            Operation::CheckInput { .. } => Ok(Answer::Done),
            Operation::ProbeProcess(process) => Ok(Answer::Gone(self.dead_pids.contains(&process.pid))),
            Operation::ProbeAddress(_) => unreachable!("the world answers that"),
        }
    }

    fn real(&self, url: String) -> String {
        let through_link = |(link, target)| url.strip_prefix(link).map(|rest| format!("{target}{rest}"));
        self.link.and_then(through_link).unwrap_or(url)
    }

    fn call(&mut self, root: &str, path: &str, call: StoreCall) -> Outcome {
        let url = self.real(format!("{}/{path}", root.trim_end_matches('/')));
        let target = if let StoreCall::Publish { to } = &call { &format!("{root}/{to}") } else { &url };
        if let Some(outcome) = self.meddler.and_then(|meddle| meddle(target, &call)) {
            return outcome;
        }
        let content = self.objects.get(&url).cloned().ok_or_else(|| Error::NotFound(url.clone()));
        match call {
            StoreCall::Get if self.cached_misses.contains(&url) => return Err(Error::NotFound(url)),
            StoreCall::Get | StoreCall::Peek { .. } => return content.map(Answer::Bytes),
            StoreCall::Head => {
                return content.map(|_| Answer::Objects(vec![self.describe(&url, path.to_owned())]));
            }
            StoreCall::TryRange(_) => return content.map(|_| Answer::Done),
            StoreCall::Checksum => return content.map(|it| Answer::Checksum(xxh3_64(&it))),
            StoreCall::VerifyBundle(_) if content.clone()? == "damaged" => return Err(Error::Corrupt(url)),
            StoreCall::VerifyBundle(_) => {}
            StoreCall::SampleNames { .. } => {
                let names =
                    self.under(&url).into_iter().filter_map(|it| it.split('/').next().map(str::to_owned));
                return Ok(Answer::Names(BTreeSet::from_iter(names).into_iter().collect()));
            }
            StoreCall::List => {
                self.cached_misses.retain(|missed| !missed.starts_with(&url));
                let object = |name: String| self.describe(&format!("{url}/{name}"), format!("{path}/{name}"));
                return Ok(Answer::Objects(self.under(&url).into_iter().map(object).collect()));
            }
            StoreCall::ListSince { least_name } => {
                self.cached_misses.retain(|missed| !missed.starts_with(&url));
                let object = |name: String| self.describe(&format!("{url}/{name}"), format!("{path}/{name}"));
                let names = self.under(&url).into_iter().filter(|name| *name >= least_name);
                return Ok(Answer::Objects(names.map(object).collect()));
            }
            StoreCall::Put(_) if url.contains("/.lockstep-token-") => _ = self.tokens.insert(url),
            StoreCall::Delete if url.contains("/.lockstep-token-") => _ = self.tokens.remove(&url),
            StoreCall::Put(content) => {
                self.written_at.remove(&url);
                self.objects.insert(url, content);
            }
            StoreCall::PutLabelled(label) => {
                self.labels.insert(url.clone(), label);
                self.objects.insert(url, Bytes::new());
            }
            StoreCall::Label => {
                let label = self.sources.get(&url).and_then(|source| self.labels.get(source));
                return content.map(|_| Answer::Bytes(label.cloned().unwrap_or_default().into()));
            }
            StoreCall::Origin => {
                let origin = |content: Bytes| self.sources.get(&url).map(|source| origin(source, &content));
                return content.map(origin).map(Answer::Origin);
            }
            StoreCall::Unpublish { eraser } => {
                self.objects.get(&format!("{root}/{eraser}")).ok_or(Error::NotFound(eraser))?;
                self.objects.remove(&url);
            }
            StoreCall::Create(content) | StoreCall::CreatePrivate(content) => {
                return self.create(url, content);
            }
            StoreCall::Publish { .. } if self.aborted_uploads.contains(&url) => {
                let is_listed = self.uploads.contains_key(&url);
                return Err(if is_listed { Error::Changed(url) } else { Error::Corrupt(url) });
            }
            StoreCall::Publish { to } => {
                let to = self.real(format!("{root}/{to}"));
                if content.is_ok() && self.objects.contains_key(&to) && self.sources.get(&to) == Some(&url) {
                    self.unsynced.remove(&to);
                    return Ok(self.version_of_copy(&to));
                }
                if content.is_ok() && !self.objects.contains_key(&to) {
                    self.published.extend(Some(to.clone()).filter(|to| !to.contains("/staging-")));
                    self.sources.insert(to.clone(), url.clone());
                }
                return self.create(to.clone(), content?).map(|_| self.version_of_copy(&to));
            }
            StoreCall::ListUploads if self.refuses_to_list_uploads => {
                return Err(Error::Refused("denied".into()));
            }
            StoreCall::ListUploads => {
                let uploads = self.uploads.iter().filter_map(|(staged, target)| {
                    let name = target.strip_prefix(&format!("{url}/"))?;
                    let within_staging = staged.split_once("/staging-").and_then(|it| it.1.split_once('/'));
                    let tag = within_staging.map_or(staged.as_str(), |it| it.1).to_owned();
                    let path = if name.is_empty() { path.to_owned() } else { format!("{path}/{name}") };
                    Some(IncompleteUpload { path, id: staged.clone(), tag })
                });
                return Ok(Answer::Uploads(uploads.collect()));
            }
            StoreCall::AbortUpload { id } => {
                self.uploads.remove(&id);
                self.aborted_uploads.insert(id);
            }
            StoreCall::Delete => drop(self.objects.remove(&url)),
            StoreCall::DeleteFolder => self.delete_under(&url),
            StoreCall::DeleteOwn(owned) => {
                let prefix = format!("{url}/");
                self.objects.retain(|key, _| !key.strip_prefix(&prefix).is_some_and(|it| owned.has_file(it)));
            }
            StoreCall::RemoveFolderIfEmpty | StoreCall::CheckOutput | StoreCall::MakeStaging { .. } => {}
        }
        Ok(Answer::Done)
    }

    pub fn rename(&mut self, from: &str, to: &str) {
        let content = self.objects.remove(from).unwrap();
        self.objects.insert(to.to_owned(), content);
        self.sources.extend(self.sources.get(from).cloned().map(|source| (to.to_owned(), source)));
    }

    fn version_of_copy(&self, url: &str) -> Answer {
        Answer::Version((!url.starts_with('/')).then(|| self.describe(url, String::new()).version))
    }

    fn describe(&self, url: &str, path: String) -> Object {
        let content = &self.objects[url];
        let modified_unix_seconds = self.written_at.get(url).unwrap_or(&self.clock).as_secs();
        // Markers are all empty, but each has a time of its own.
        let source = self.sources.get(url).map_or(url, String::as_str);
        let version = if self.labels.contains_key(source) { source.into() } else { format!("{content:?}") };
        Object { path, bytes: content.len() as u64, version, modified_unix_seconds }
    }

    fn create(&mut self, url: String, content: Bytes) -> Outcome {
        if self.objects.contains_key(&url) {
            self.unsynced.remove(&url);
            return Err(Error::AlreadyExists(url));
        }
        self.objects.insert(url.clone(), content);
        if self.loses_replies {
            self.unsynced.insert(url);
            Err(Error::Unavailable("the reply was lost".into()))
        } else {
            Ok(Answer::Done)
        }
    }
}

/// It has the content too, since a test may put another in a published file's place.
pub fn origin(staged_url: &str, content: &[u8]) -> String {
    format!("{staged_url} {content:?}")
}

fn forged_graph() -> PreparedGraph {
    PreparedGraph {
        partitions: MOST_PARTITIONS + 1,
        layout: Layout { both_ways: false, split_hubs: false, regions: false, communities: false },
        has_hubs: false,
        is_renumbered: false,
        is_undirected: false,
        weights: InputWeights::Absent,
    }
}
