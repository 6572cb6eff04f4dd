//! The operations that processes perform on storage.
//!
//! An operation takes effect at some moment between its request and its reply. It waits out a pause of
//! its process if it was still there, and outlives that process if it had reached a server. Under an
//! [`Ailment`] a failed write may have happened, or may yet happen long after.

use lockstep_protocol::Place;
use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use lockstep_control::io::{Answer, Operation, Outcome, StoreCall};
use lockstep_store::outputs::WITNESS_PREFIX;
use lockstep_store::{Bytes, Error, IncompleteUpload, Object};
use xxhash_rust::xxh3::xxh3_64;

pub use super::objects::{Ailment, Stored, Symptom};
use super::{Process, World, seconds, until};
use crate::coverage::Seen;
use crate::scenario::real_path;

const LATEST_WRITE: Duration = seconds(20);
const REQUEST_TIMEOUT: Duration = seconds(15);

/// Gives `answer` the outcome, exactly once, and then wakes the caller.
pub fn start(caller: &Rc<Process>, operation: Operation, answer: impl FnOnce(Outcome) + 'static) {
    let world = &caller.world;
    crate::checks::store_asked(world, &operation);
    let has_left = world.scenario.stores_are_remote && world.dice.one_in(2);
    let runner = if has_left { world.store_server() } else { caller.clone() };
    let request = Request { caller: caller.clone(), runner: runner.clone(), operation };
    runner.spawn(async move {
        let outcome = request.carry_out().await;
        request.runner.sleep(request.delay()).await;
        answer(outcome);
        request.caller.wake();
    });
}

pub async fn perform(caller: &Rc<Process>, operation: Operation) -> Outcome {
    let outcome = Rc::new(Cell::new(None));
    let slot = outcome.clone();
    start(caller, operation, move |answer| slot.set(Some(answer)));
    until(|| outcome.take()).await
}

pub async fn call(caller: &Rc<Process>, url: &str, path: &str, call: StoreCall) -> Outcome {
    perform(caller, Operation::Store { place: url.into(), path: path.to_owned(), call }).await
}

pub async fn get(caller: &Rc<Process>, url: &str, path: &str) -> Result<Bytes, Error> {
    match call(caller, url, path, StoreCall::Get).await? {
        Answer::Bytes(bytes) => Ok(bytes),
        other => unreachable!("a get was answered with {other:?}"),
    }
}

/// Where a staged part is to be published.
fn destination(staged: &str) -> Option<String> {
    let (parent, rest) = staged.rsplit_once("/.")?;
    let (output, rest) = rest.split_once(".lockstep/")?;
    Some(format!("{parent}/{output}/{}", rest.rsplit_once('/')?.1))
}

#[derive(Clone)]
struct Request {
    caller: Rc<Process>,
    runner: Rc<Process>,
    operation: Operation,
}

impl Request {
    fn delay(&self) -> Duration {
        let world = &self.caller.world;
        world.dice.between(world.scenario.store_delay / 16..world.scenario.store_delay)
    }

    async fn carry_out(&self) -> Outcome {
        let (world, runner) = (&self.caller.world, &self.runner);
        runner.sleep(self.delay()).await;
        let Some(Ailment { symptom, prefix, .. }) = self.ailment() else { return self.apply().await };
        // A real error names its place too, so a wait for the output does not read like one for the store.
        let failure = Err(Error::unavailable(format!("the store is {symptom:?} under {prefix}")));
        match symptom {
            Symptom::Down => runner.sleep(world.dice.at_any_scale(REQUEST_TIMEOUT)).await,
            Symptom::Slow(longest) => {
                runner.sleep(world.dice.up_to(longest)).await;
                let outcome = self.apply().await;
                runner.sleep(world.dice.up_to(longest)).await;
                return outcome;
            }
            Symptom::Full if self.needs_room() => {}
            Symptom::Flaky(odds) if world.dice.one_in(odds) => self.fail_in_doubt().await,
            Symptom::ReadOnly if self.needs_room() => {
                return Err(Error::refused(format!("{prefix} is read-only")));
            }
            Symptom::Full | Symptom::ReadOnly | Symptom::Flaky(_) => return self.apply().await,
        }
        failure
    }

    async fn fail_in_doubt(&self) {
        let world = &self.caller.world;
        if matches!(
            self.operation,
            Operation::Store {
                call: StoreCall::Get
                    | StoreCall::Peek { .. }
                    | StoreCall::Head
                    | StoreCall::Label
                    | StoreCall::Origin
                    | StoreCall::Checksum
                    | StoreCall::TryRange(_)
                    | StoreCall::SampleNames { .. }
                    | StoreCall::List
                    | StoreCall::ListSince { .. }
                    | StoreCall::ListUploads,
                ..
            }
        ) {
            return;
        }
        match world.dice.among(0..=2) {
            0 if self.apply().await.is_ok() => world.see(Seen::WriteSucceededWithError),
            1 => {
                let late = Request { runner: world.store_server(), ..self.clone() };
                late.runner.clone().spawn(async move {
                    let world = &late.caller.world;
                    late.runner.sleep(world.dice.at_any_scale(LATEST_WRITE)).await;
                    if late.apply().await.is_ok() {
                        world.see(Seen::WriteLandedLate);
                    }
                });
            }
            _ => {}
        }
    }

    fn ailment(&self) -> Option<Ailment> {
        let url = match &self.operation {
            Operation::Store { place: Place { url, .. }, .. } => url,
            Operation::ListInput { .. } | Operation::FindInput { .. } | Operation::CheckInput { .. } => {
                crate::scenario::INPUTS
            }
            Operation::ProbeAddress(_) | Operation::ProbeProcess(_) => return None,
        };
        let affects = |ailment: &&Ailment| {
            url.starts_with(ailment.prefix) && ailment.host.is_none_or(|host| host == self.caller.host)
        };
        self.caller.world.storage.ailments.borrow().iter().find(affects).cloned()
    }

    fn needs_room(&self) -> bool {
        use StoreCall::{Create, Publish, Put, PutLabelled};
        matches!(
            self.operation,
            Operation::Store { call: Put(_) | PutLabelled(_) | Create(_) | Publish { .. }, .. }
        )
    }

    async fn apply(&self) -> Outcome {
        let world = &self.caller.world;
        match &self.operation {
            Operation::Store { place: Place { url, tokens, .. }, path, call } => {
                let exists = |path: String| {
                    world.storage.tokens.borrow().contains(&path) || world.storage.get(&path).is_some()
                };
                if !tokens.is_empty() && !tokens.iter().any(|token| exists(format!("{url}/{token}"))) {
                    return Err(Error::no_token(url, &tokens[0], ""));
                }
                self.apply_call(url, &format!("{url}/{path}"), call).await
            }
            // An input is one object. Its listing is its path and the time at which it last changed.
            Operation::ListInput { input, .. } => {
                let job = world.scenario.jobs.iter().find(|job| job.spec.input == **input);
                let prepared = job.expect("each input is some job's").prepared;
                Ok(Answer::Input {
                    listing: self.listing(&input.edges),
                    pinned: lockstep_protocol::PinnedInput { prepared, ..Default::default() },
                })
            }
            Operation::FindInput { .. } => Ok(Answer::Objects(Vec::new())),
            Operation::CheckInput { listing, .. } => {
                let (path, _): (&str, Option<Duration>) = postcard::from_bytes(listing).expect("a listing");
                let changed = || Error::refused(format!("{path} has changed since it was listed"));
                (self.listing(path) == listing).then_some(Answer::Done).ok_or_else(changed)
            }
            Operation::ProbeAddress(address) => {
                let (coordinators, workers) = (&world.network.coordinators, &world.network.workers);
                Ok(Answer::Gone(
                    coordinators.refuses(&self.caller, address) || workers.refuses(&self.caller, address),
                ))
            }
            Operation::ProbeProcess(_) => unreachable!("no simulated cluster is ephemeral"),
        }
    }

    fn listing(&self, path: &str) -> Bytes {
        let changed_at = self.caller.world.storage.objects.borrow().get(path).map(|input| input.written_at);
        postcard::to_stdvec(&(path, changed_at)).expect("a listing is plain data").into()
    }

    async fn apply_call(&self, url: &str, path: &str, call: &StoreCall) -> Outcome {
        let storage = &self.caller.world.storage;
        let absence = || Error::NotFound(format!("{path} does not exist"));
        let existing = || storage.get(path).ok_or_else(absence);
        let through_link = || storage.objects.borrow().get(&real_path(path)).cloned().ok_or_else(absence);
        match call {
            StoreCall::Get => return existing().map(Answer::Bytes),
            StoreCall::Peek { .. } => return through_link().map(|it| Answer::Bytes(it.bytes)),
            StoreCall::Head => {
                let bytes = existing()?.len() as u64;
                let written_at = storage.objects.borrow()[path].written_at;
                return Ok(Answer::Objects(vec![Object {
                    path: path[url.len() + 1..].to_owned(),
                    bytes,
                    version: written_at.as_nanos().to_string(),
                    modified_unix_seconds: written_at.as_secs(),
                }]));
            }
            StoreCall::TryRange(_) => return through_link().map(|_| Answer::Done),
            StoreCall::Checksum => return through_link().map(|it| Answer::Checksum(xxh3_64(&it.bytes))),
            StoreCall::VerifyBundle(_) => unreachable!("no simulated executor names a corrupt bundle"),
            StoreCall::Label => {
                let label = through_link()?.source.and_then(|it| storage.labels.borrow().get(&it).cloned());
                return Ok(Answer::Bytes(label.unwrap_or_default().into()));
            }
            StoreCall::Origin => return through_link().map(|it| Answer::Origin(it.source)),
            StoreCall::PutLabelled(label) => {
                storage.labels.borrow_mut().insert(path.to_owned(), label.clone());
                self.change(path, Some(Bytes::new()), None);
            }
            StoreCall::Unpublish { eraser } => {
                self.erase(&format!("{url}/{eraser}"), &real_path(path)).await?
            }
            StoreCall::SampleNames { .. } => {
                let name =
                    |(file, _): (String, _)| Some(file[path.len() + 1..].split('/').next()?.to_owned());
                let names = BTreeSet::from_iter(storage.list(path).into_iter().filter_map(name));
                return Ok(Answer::Names(names.into_iter().collect()));
            }
            StoreCall::List | StoreCall::ListSince { .. } => {
                let folder = real_path(path);
                let describe = |(file, stored): (String, Stored)| Object {
                    path: format!("{}{}", &path[url.len() + 1..], &file[folder.len()..]),
                    bytes: stored.bytes.len() as u64,
                    version: stored.written_at.as_nanos().to_string(),
                    modified_unix_seconds: stored.written_at.as_secs(),
                };
                return Ok(Answer::Objects(storage.list(&folder).into_iter().map(describe).collect()));
            }
            StoreCall::Put(bytes) => {
                storage.begun_uploads.borrow_mut().extend(self.is_upload(path).then(|| path.to_owned()));
                self.change(path, Some(bytes.clone()), None);
                if path.contains("/part-") && storage.parts_to_spoil.get() > 0 {
                    let world = &self.caller.world;
                    storage.parts_to_spoil.update(|left| left - 1);
                    world.see(Seen::StagedPartSpoilt);
                    let rest = (!self.is_upload(path) && world.dice.one_in(2))
                        .then(|| bytes.slice(..bytes.len() / 2));
                    storage.tamper(path, rest, world.now());
                }
            }
            StoreCall::ListUploads => {
                let (begun, spent) = (storage.begun_uploads.borrow(), storage.spent_uploads.borrow());
                let describe = |staged: &String| {
                    let key = destination(staged).filter(|key| key.starts_with(&format!("{path}/")))?;
                    let tag = staged.rsplit_once("/staging-")?.1.split_once('/')?.1.to_owned();
                    Some(IncompleteUpload { path: key[url.len() + 1..].to_owned(), id: staged.clone(), tag })
                };
                let witness = |IncompleteUpload { path, id, tag }| IncompleteUpload {
                    path: format!("{}/{WITNESS_PREFIX}{tag}", path.rsplit_once('/').unwrap_or_default().0),
                    tag: format!("{WITNESS_PREFIX}{id}"),
                    id: format!("{WITNESS_PREFIX}{id}"),
                };
                let mut uploads = Vec::from_iter(begun.difference(&spent).filter_map(describe));
                uploads.extend(storage.witnessed.borrow().iter().filter_map(describe).map(witness));
                return Ok(Answer::Uploads(uploads));
            }
            StoreCall::AbortUpload { id } => {
                if let Some(staged) = id.strip_prefix(WITNESS_PREFIX) {
                    storage.witnessed.borrow_mut().remove(staged);
                } else if storage.spent_uploads.borrow_mut().insert(id.clone()) {
                    crate::checks::upload_aborted(&self.caller.world, id);
                }
            }
            StoreCall::Create(bytes) | StoreCall::CreatePrivate(bytes) => {
                self.create(path, bytes.clone(), None)?
            }
            StoreCall::Publish { to } => {
                let (bytes, to) = (existing()?, real_path(&format!("{url}/{to}")));
                if storage.objects.borrow().get(&to).is_none_or(|it| it.source.as_deref() != Some(path)) {
                    match self.is_upload(path) {
                        true => self.complete(path, &to, bytes).await?,
                        false => self.create(&to, bytes, Some(path))?,
                    }
                }
                let version =
                    storage.objects.borrow().get(&to).map(|it| it.written_at.as_nanos().to_string());
                return Ok(Answer::Version(version));
            }
            StoreCall::Delete if path.contains("/.lockstep-token-") => {
                _ = storage.tokens.borrow_mut().remove(path)
            }
            StoreCall::Delete => self.change(path, None, None),
            StoreCall::DeleteFolder => {
                storage
                    .spent_uploads
                    .borrow_mut()
                    .extend(storage.list(path).into_iter().map(|(file, _)| file));
                self.delete_under(path, |_| true).await;
            }
            StoreCall::DeleteOwn(owned) => self.delete_under(path, |file| owned.has_file(file)).await,
            StoreCall::RemoveFolderIfEmpty | StoreCall::CheckOutput | StoreCall::MakeStaging { .. } => {}
        }
        Ok(Answer::Done)
    }

    /// In a bucket, every part but the first is staged as an incomplete upload.
    fn is_upload(&self, path: &str) -> bool {
        self.caller.world.scenario.stores_are_remote
            && path.contains("/part-")
            && !path.contains("/part-00000")
    }

    /// An upload is completed or aborted only once. As on SeaweedFS, the look at the target and the write are two steps.
    async fn complete(&self, path: &str, to: &str, bytes: Bytes) -> Result<(), Error> {
        let (world, storage) = (&self.caller.world, &self.caller.world.storage);
        if storage.get(to).is_some() {
            return Err(Error::AlreadyExists(format!("{to} already exists")));
        }
        world.see(Seen::UploadRecordRead);
        storage.witnessed.borrow_mut().insert(path.to_owned());
        self.runner.sleep(self.delay()).await;
        if storage.spent_uploads.borrow_mut().insert(path.to_owned()) {
            self.change(to, Some(bytes), Some(path));
            storage.witnessed.borrow_mut().remove(path);
        } else if storage.objects.borrow().get(to).is_none_or(|it| it.source.as_deref() != Some(path)) {
            world.see(Seen::UploadWasSpent);
            return Err(Error::Corrupt(format!("the upload of {path} is gone")));
        }
        Ok(())
    }

    /// In a bucket the eraser first takes the object's place, and only that copy is deleted.
    async fn erase(&self, eraser: &str, path: &str) -> Result<(), Error> {
        let (world, storage) = (&self.caller.world, &self.caller.world.storage);
        let content =
            storage.get(eraser).ok_or_else(|| Error::NotFound(format!("{eraser} does not exist")))?;
        if world.scenario.stores_are_remote {
            self.change(path, Some(content.clone()), Some(eraser));
            self.runner.sleep(self.delay()).await;
            if storage.get(path) != Some(content) {
                return Ok(());
            }
        }
        self.change(path, None, Some(eraser));
        Ok(())
    }

    async fn delete_under(&self, folder: &str, is_doomed: impl Fn(&str) -> bool) {
        for (path, _) in self.caller.world.storage.list(folder) {
            if is_doomed(&path[folder.len() + 1..]) {
                self.runner.sleep(self.delay() / 4).await;
                self.change(&path, None, None);
            }
        }
    }

    fn create(&self, path: &str, bytes: Bytes, source: Option<&str>) -> Result<(), Error> {
        if self.caller.world.storage.get(path).is_some() {
            return Err(Error::AlreadyExists(format!("{path} already exists")));
        }
        self.change(path, Some(bytes), source);
        Ok(())
    }

    fn change(&self, path: &str, bytes: Option<Bytes>, source: Option<&str>) {
        let world = &self.caller.world;
        self.caller.trace(format_args!("{} {path}", if bytes.is_some() { "writes" } else { "deletes" }));
        crate::checks::before_change(&self.caller, path, bytes.as_deref(), source);
        world.storage.tamper(path, bytes, world.now());
        if let Some(stored) = world.storage.objects.borrow_mut().get_mut(path) {
            stored.source = source.map(Into::into);
        }
    }
}

/// Loses a staged or a published file, or damages it in place, together with its links on a disk.
pub fn spoil(world: &World, path: &str) {
    let storage = &world.storage;
    let is_linked = !world.scenario.stores_are_remote;
    let is_damaged =
        world.dice.one_in(2) && (is_linked || path.contains("/staging-") && path.contains("/part-00000"));
    let mut objects = storage.objects.borrow_mut();
    let Some(found) = objects.get(path).cloned() else { return };
    if !is_damaged || found.bytes.is_empty() {
        if storage.begun_uploads.borrow().contains(path) && world.dice.one_in(2) {
            storage.spent_uploads.borrow_mut().insert(path.to_owned());
        } else {
            objects.remove(path);
        }
        return;
    }
    let original = found.source.as_deref().unwrap_or(path);
    let bytes = Bytes::from(vec![0xff; found.bytes.len() / world.dice.among(1..=2)]);
    for (name, stored) in objects.iter_mut() {
        if name == original || (is_linked && stored.source.as_deref() == Some(original)) {
            (stored.bytes, stored.written_at) = (bytes.clone(), world.now());
        }
    }
}
