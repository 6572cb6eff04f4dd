//! Carries out a machine's operations, each on its own thread, so that a slow one delays no other.
//! The machines bound how many they have in flight.

use std::cell::Cell;
use std::collections::HashMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_control::io::{Answer, Operation, Outcome, StoreCall};
use lockstep_security::Secret;
use lockstep_store::bundle::BundleReader;
use lockstep_store::{Error, Store, calls, cluster, start_thread};
use parking_lot::Mutex;

use crate::inspector::{self, Question};
use crate::{check_store_mounted, connection, host};

const STORE_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Opened stores keep their connections. A lasting coordinator meets new output URLs without end.
const MOST_OPEN_STORES: usize = 64;

/// Outlasts an outage, so that a process may be started during one. Credentials that have expired do not come back.
pub(crate) fn await_store<T>(call: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    loop {
        match call() {
            Err(Error::Unavailable(error)) if error.fault != lockstep_protocol::StorageFault::Expired => {
                tracing::warn!("waiting for the store: {error}")
            }
            result => return result,
        }
        thread::sleep(STORE_RETRY_DELAY);
    }
}

/// Makes a cluster's store and its secret if they do not exist, and refuses them if a stranger may have done so.
/// It waits for the store's disk, if that is known to be away.
/// With the secret it gives the store [for use](cluster::in_use).
pub(crate) fn set_up_store(store: &Store) -> Result<(Secret, Store), Error> {
    await_store(|| try_to_set_up(store, || check_store_mounted(store.url())))
}

/// The mount may vanish at any step. So each look that may anchor the store lies between two checks of the mount.
fn try_to_set_up(
    store: &Store,
    check_mounted: impl Fn() -> Result<(), Error>,
) -> Result<(Secret, Store), Error> {
    let in_use = cluster::in_use(store);
    check_mounted()?;
    let store = if in_use.check_in_place().is_ok() { &in_use } else { store };
    check_mounted()?;
    store.make_private("")?;
    let secret = Secret::read_or_create(store)?;
    cluster::check_trusted(store)?;
    in_use.check_in_place()?;
    check_mounted()?;
    Ok((secret, in_use))
}

/// A long call says this often that it is advancing.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct Operations {
    /// The cluster's own, which is never opened anew.
    home: Option<Store>,
    stores: Arc<Mutex<HashMap<String, Store>>>,
}

impl Operations {
    pub fn at_home_in(store: &Store) -> Operations {
        Operations { home: Some(store.clone()), ..Operations::default() }
    }

    pub fn start(&self, operation: Operation, answer: impl Fn(Outcome) + Clone + Send + 'static) {
        let (operations, deliver) = (self.clone(), answer.clone());
        let perform = move || {
            // As after a request to a bucket that has timed out, a write may yet happen. Its answer is then ignored.
            let give_up = deliver.clone();
            calls::if_abandoned(move |why| give_up(Err(Error::unavailable(why))));
            let told_at = Cell::new(Instant::now());
            let on_progress = || {
                if told_at.get().elapsed() >= PROGRESS_INTERVAL {
                    told_at.set(Instant::now());
                    deliver(Ok(Answer::Advancing));
                }
            };
            deliver(answering_panics(|| operations.perform(operation, &on_progress)));
        };
        if let Err(error) = start_thread("operation", perform) {
            answer(Err(Error::unavailable(error.to_string())));
        }
    }

    fn store(&self, url: &str) -> Result<Store, Error> {
        if let Some(home) = self.home.as_ref().filter(|home| home.url() == url) {
            return Ok(home.clone());
        }
        if let Some(store) = self.stores.lock().get(url) {
            return Ok(store.clone());
        }
        let store = Store::open(url)?;
        let mut stores = self.stores.lock();
        if stores.len() >= MOST_OPEN_STORES {
            stores.clear();
        }
        Ok(stores.entry(url.to_owned()).or_insert(store).clone())
    }

    /// Performs the operations side by side on one store, and gives their outcomes in the same order.
    pub fn perform_all(store: &Store, operations: Vec<Operation>) -> Vec<Outcome> {
        let on_store = Operations::at_home_in(store);
        let outcomes = Vec::from_iter(operations.into_iter().map(|operation| {
            let (sender, outcome) = mpsc::channel();
            on_store.start(operation, move |answer| drop(sender.send(answer)));
            outcome
        }));
        outcomes
            .into_iter()
            .map(|outcome| {
                outcome.iter().find(|it| *it != Ok(Answer::Advancing)).expect("each operation is answered")
            })
            .collect()
    }

    fn perform(&self, operation: Operation, on_progress: &dyn Fn()) -> Outcome {
        let ask = |question| inspector::ask(question, self.home.as_ref().map_or("", Store::url));
        match operation {
            Operation::Store { place, path, call } => {
                call_store(&self.store(&place.url)?.proving(&place), &path, call, on_progress)
            }
            Operation::ListInput { input, ignore_fstab, earlier, files } => {
                ask(Question::List { input: *input, ignore_fstab, earlier: earlier.into(), files })
            }
            Operation::FindInput { input, ignore_fstab } => {
                ask(Question::Find { input: *input, ignore_fstab })
            }
            Operation::CheckInput { listing, ignore_fstab } => {
                ask(Question::Check { listing: listing.into(), ignore_fstab })
            }
            Operation::ProbeAddress(address) => Ok(Answer::Gone(connection::is_gone(&address))),
            Operation::ProbeProcess(process) => Ok(Answer::Gone(host::has_ended(&process))),
        }
    }
}

fn call_store(store: &Store, path: &str, call: StoreCall, on_progress: &dyn Fn()) -> Outcome {
    match call {
        StoreCall::Get => return store.get(path).map(Answer::Bytes),
        StoreCall::Head => return store.head(path).map(|object| Answer::Objects(vec![object])),
        StoreCall::Peek { most_bytes } => return store.peek(path, most_bytes).map(Answer::Bytes),
        StoreCall::Checksum => {
            let object = store.head(path)?;
            return store.checksum_in_pieces(&object, 0..object.bytes, on_progress).map(Answer::Checksum);
        }
        StoreCall::TryRange(bytes) => _ = store.checksum_in_pieces(&store.head(path)?, bytes, on_progress)?,
        StoreCall::SampleNames { most } => return store.sample_names(path, most).map(Answer::Names),
        StoreCall::List => return store.list(path).map(Answer::Objects),
        StoreCall::ListSince { least_name } => {
            return store.list_since(path, &least_name).map(Answer::Objects);
        }
        StoreCall::VerifyBundle(label) => {
            BundleReader::open_labelled(store, store.head(path)?, &label)?.verify_all()?
        }
        StoreCall::Put(content) => store.put(path, content)?,
        StoreCall::Create(content) => store.create(path, content)?,
        StoreCall::CreatePrivate(content) => store.create_private(path, content)?,
        StoreCall::Publish { to } => return store.publish(path, &to).map(Answer::Version),
        StoreCall::Unpublish { eraser } => store.unpublish(&eraser, path)?,
        StoreCall::PutLabelled(label) => store.put_labelled(path, &label)?,
        StoreCall::Label => return store.label(path).map(Answer::Bytes),
        StoreCall::Origin => return store.origin(path).map(Answer::Origin),
        StoreCall::ListUploads => return store.list_uploads(path).map(Answer::Uploads),
        StoreCall::AbortUpload { id } => store.abort_upload(path, &id)?,
        StoreCall::Delete => store.delete(path)?,
        StoreCall::DeleteFolder => store.delete_folder(path)?,
        StoreCall::DeleteOwn(owned) => store.delete_own(path, owned)?,
        StoreCall::RemoveFolderIfEmpty => store.remove_folder_if_empty(path)?,
        StoreCall::CheckOutput => store.check_output(path)?,
        StoreCall::MakeStaging { output } => store.make_staging(path, &output)?,
    }
    Ok(Answer::Done)
}

/// A machine waits for every answer, so a panic must give one too. Like an outage, it leaves open whether a write has
/// happened.
fn answering_panics(perform: impl FnOnce() -> Outcome) -> Outcome {
    catch_unwind(AssertUnwindSafe(perform)).unwrap_or_else(|_| {
        Err(Error::unavailable("a call to the storage has panicked; the process's log says where".to_owned()))
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::fs;

    use lockstep_control::log;

    use super::*;

    #[test]
    fn a_mount_that_vanishes_after_it_was_checked_does_not_get_its_store_founded_in_the_bare_point() {
        for (is_new, last_check) in [false, true].into_iter().flat_map(|it| [(it, 1), (it, 2), (it, 3)]) {
            let site = tempfile::tempdir().unwrap();
            let (point, away) = (site.path().join("point"), site.path().join("away"));
            let store = Store::open(point.join("store").to_str().unwrap()).unwrap();
            fs::create_dir(&point).unwrap();
            if !is_new {
                try_to_set_up(&store, || Ok(())).unwrap();
            }
            let checks = Cell::new(0);
            let check_mounted = || {
                checks.set(checks.get() + 1);
                if checks.get() == last_check {
                    fs::rename(&point, &away).and_then(|()| fs::create_dir(&point)).unwrap();
                }
                (checks.get() <= last_check).then_some(()).ok_or(Error::Unavailable("unmounted".into()))
            };
            let first_entry = try_to_set_up(&store, check_mounted)
                .and_then(|(_, in_use)| in_use.create(&log::path(0), "first".into()));
            assert!(matches!(first_entry, Err(Error::Unavailable(_))), "{is_new} {last_check}");
            assert!(is_new || fs::read_dir(&point).unwrap().count() == 0, "{last_check}");
        }
    }

    #[test]
    fn an_operation_that_panics_is_answered() {
        assert!(matches!(answering_panics(|| panic!("a library's fault")), Err(Error::Unavailable(_))));
    }
}
