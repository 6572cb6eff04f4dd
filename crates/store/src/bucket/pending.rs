//! Staging an object on S3 as a multipart upload that is left incomplete, so that publishing it moves no data.
//! Hadoop's S3A "magic" committer works the same way.
//!
//! The upload is begun under the object's final key, where nobody can see it. What lies in the staging folder is
//! only a small [`Record`]. One is written before any data, so that the upload can be aborted, and another takes its place once
//! all the data is durable. See [their names](crate::staged_names).
//!
//! Invariant: a record is deleted with its folder only after its upload has been completed or aborted. A server
//! accepts neither kind again, so a process that read the record and then slept has nothing left to publish.
//!
//! Somebody may delete a record by hand, though, and a listing does not show who began an upload. So an upload is
//! completed only beside a *witness*: an empty upload that has its tag in a hidden name, and that was begun while the
//! record still existed. Whoever comes later aborts the uploads that have a witness, and can leave all others alone.
//!
//! `_SUCCESS` is [published as an upload](publish_marker) too, since nothing could stop a copy of it that a server has begun.

use std::collections::BTreeMap;
use std::time::Duration;

use object_store::path::Path;
use object_store::{Attributes, GetResult, PutMode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::lateness::Remedy;
use super::multipart::{Begun, Multipart};
use super::remote::{Remote, derived_write_id, label_of, new_write_id, write_id};
use super::{twins, upload_listing};
use crate::backend::Existing;
use crate::outputs::WITNESS_PREFIX;
use crate::staged_names::record_name;
use crate::url::join;
use crate::{Error, Result};

/// A server also denies knowing an upload while another request is completing it. So an upload is reported as lost
/// only if that is still the answer, and the object is still absent, after each of these pauses.
const PAUSES_BEFORE_LOSS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_secs(1), Duration::from_secs(3)];

/// The name in the record of an upload that is not known to be whole.
const BEGUN: &str = "begun";

/// The ids of the witnesses that this process has begun, by those of their uploads, so that all tries share one.
static WITNESSES: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

#[derive(Serialize, Deserialize)]
struct Record {
    /// The object's final key in the bucket.
    key: String,
    upload_id: String,
    /// The finished object has this in its metadata, which tells it from any other at its key.
    write_id: String,
    bytes: u64,
    /// The server's receipts for the upload's parts, in order.
    parts: Vec<String>,
    #[serde(default)]
    may_have_twins: bool,
}

impl Record {
    async fn read(place: &Remote) -> Result<Record> {
        serde_json::from_slice(&place.get().await?)
            .map_err(|error| Error::Corrupt(format!("{} is not the record of an upload: {error}", place.url)))
    }

    fn of(upload: &Multipart, parts: &[String], bytes: u64) -> Record {
        let Multipart { target, id: upload_id, write_id, may_have_twins } = upload.clone();
        Record {
            key: target.key.to_string(),
            upload_id,
            write_id,
            bytes,
            parts: parts.to_vec(),
            may_have_twins,
        }
    }

    /// A duplicate may bring the record back after its folder has been deleted, but not its upload.
    async fn write(&self, place: &Remote) -> Result<()> {
        let content = serde_json::to_vec(self).expect("a record is plain data");
        place.put_with(content.into(), PutMode::Overwrite, Attributes::new(), Remedy::Repeat.if_swept()).await
    }

    fn upload_to(&self, target: &Remote) -> Multipart {
        let (id, write_id) = (self.upload_id.clone(), self.write_id.clone());
        Multipart { target: target.clone(), id, write_id, may_have_twins: self.may_have_twins }
    }
}

pub(super) fn tag(upload_id: &str) -> String {
    format!("{:016x}", xxh3_64(upload_id.as_bytes()))
}

/// Returns the write id that the upload whose record is at `place` will have.
pub(super) async fn origin(place: &Remote) -> Result<String> {
    Ok(Record::read(place).await?.write_id)
}

/// The places of an upload's record, before and after its data is sent.
pub(super) struct PendingUpload {
    begun: Remote,
    finished: Remote,
}

impl PendingUpload {
    /// Returns the upload with the path that its record will have, or `None` if this server needs a copy instead.
    pub async fn begin(
        remote_at: impl Fn(&str) -> Result<Remote>,
        folder: &str,
        name: &str,
        target: &Remote,
    ) -> Result<Option<(String, (Begun, PendingUpload))>> {
        if target.client.s3.is_none() {
            return Ok(None);
        }
        let multipart =
            target.begin_upload(new_write_id(), Attributes::new(), Remedy::Repeat.if_swept()).await?;
        let tag = tag(&multipart.upload().id);
        let [begun, path] = [BEGUN, name].map(|name| join(folder, &record_name(&tag, name)));
        let (begun, finished) = (remote_at(&begun)?, remote_at(&path)?);
        // Without metadata, a new leader could not recognise a part that the last one had published.
        let keeps_metadata = async {
            Record::of(multipart.upload(), &[], 0).write(&begun).await?;
            Ok(write_id(&begun.head().await?).is_some())
        };
        match keeps_metadata.await {
            Ok(true) => Ok(Some((path, (multipart, PendingUpload { begun, finished })))),
            outcome => {
                let _holds_no_data = target.abort_upload(&multipart.keep().id).await;
                outcome.map(|_| None)
            }
        }
    }

    /// Writes the record of an upload whose data is durable, and leaves the upload itself incomplete.
    pub async fn finish(&self, upload: &Multipart, receipts: &[String], bytes: u64) -> Result<()> {
        Record::of(upload, receipts, bytes).write(&self.finished).await?;
        // This only spares the folder's deletion some work, so nobody waits for it.
        let begun = self.begun.clone();
        tokio::spawn(async move { begun.delete().await });
        Ok(())
    }
}

/// Completes the upload whose record is at `source`, unless there is an object at `target`. Returns the object's version, if
/// the server has told it.
pub(super) async fn publish(source: &Remote, target: &Remote) -> Result<Option<String>> {
    let record = Record::read(source).await?;
    if record.key != target.key.as_ref() {
        return Err(Error::Corrupt(format!("{} was not staged to become {}", source.url, target.url)));
    }
    publish_while(source, &record, target).await
}

/// Makes an empty object at `target` with the label of the `original` at `source`, as a create-only copy would. Returns `false`,
/// having made nothing, if this server needs that copy instead.
///
/// Each call has an upload of its own, with a record beside the source. So deleting that folder recalls every call that has not
/// been answered, whichever process has made it.
pub(super) async fn publish_marker(source: &Remote, original: &GetResult, target: &Remote) -> Result<bool> {
    let is_fit = target.client.s3.is_some() && original.meta.size == 0;
    let Some(source_id) = write_id(original).filter(|_| is_fit) else { return Ok(false) };
    let begun = target
        .begin_upload(derived_write_id(source_id), label_of(original), Remedy::Repeat.if_swept())
        .await?;
    let upload = begun.upload();
    let (place, bare) = (beside(source, record_name(&tag(&upload.id), BEGUN)), Record::of(upload, &[], 0));
    let (recorded, receipt) = tokio::join!(bare.write(&place), upload.put_piece(0, Default::default()));
    recorded?;
    let outcome = match receipt {
        Err(Error::Refused(_)) => Ok(false),
        Err(error) => Err(target.forgotten_upload_may_pass(error)),
        Ok(receipt) => publish_while(source, &Record::of(upload, &[receipt], 0), target).await.map(|_| true),
    };
    // A completion that has not been answered may be under way, and only the record's folder knows when to recall it.
    let upload = begun.keep();
    if matches!(outcome, Ok(true))
        || !matches!(outcome, Err(Error::Unavailable(_))) && recall(&upload).await.is_ok()
    {
        let _it_also_goes_with_its_folder = place.delete().await;
    }
    outcome
}

fn beside(neighbour: &Remote, name: String) -> Remote {
    let mut key = Vec::from_iter(neighbour.key.parts());
    key.pop();
    key.push(name.into());
    Remote { key: Path::from_iter(key), ..neighbour.clone() }
}

/// Completes the upload, provided that `source` still exists once it has a witness.
async fn publish_while(source: &Remote, record: &Record, target: &Remote) -> Result<Option<String>> {
    let witness = Witness::of(record, target);
    let outcome = complete(&witness, source).await;
    if outcome.is_ok() && record.may_have_twins {
        twins::sweep(record.upload_to(target));
    }
    if !matches!(outcome, Ok(_) | Err(Error::AlreadyExists(_))) {
        return outcome;
    }
    let id = WITNESSES.lock().remove(&record.upload_id);
    // An upload whose place is taken is of no more use.
    if let Some(id) = id
        && (outcome.is_ok() || target.abort_upload(&record.upload_id).await.is_ok())
    {
        witness.dismiss(&id).await;
    }
    outcome
}

struct Witness<'a> {
    record: &'a Record,
    target: &'a Remote,
    place: Remote,
}

impl<'a> Witness<'a> {
    fn of(record: &'a Record, target: &'a Remote) -> Witness<'a> {
        Witness {
            record,
            target,
            place: beside(target, format!("{WITNESS_PREFIX}{}", tag(&record.upload_id))),
        }
    }

    /// It stays after a try that has failed, since that completion may still reach the server.
    async fn summon(&self, source: &Remote) -> Result<()> {
        if WITNESSES.lock().contains_key(&self.record.upload_id) {
            return Ok(());
        }
        // Unlike any other upload, a witness is known by its name.
        let id = self
            .place
            .begin_upload(new_write_id(), Attributes::new(), Remedy::Repeat.if_swept())
            .await?
            .keep()
            .id;
        if let Err(error) = source.head().await {
            self.dismiss(&id).await;
            return Err(error);
        }
        WITNESSES.lock().insert(self.record.upload_id.clone(), id);
        Ok(())
    }

    async fn dismiss(&self, id: &str) {
        let _the_jobs_end_tries_again = self.place.abort_upload(id).await;
    }
}

async fn complete(witness: &Witness<'_>, source: &Remote) -> Result<Option<String>> {
    let (Witness { record, target, .. }, mut pauses) = (witness, PAUSES_BEFORE_LOSS.into_iter());
    let upload = record.upload_to(target);
    loop {
        // Looking first guards the target on a server that ignores the condition.
        match upload.version_in_place().await? {
            Some(version) => return Ok(Some(version)),
            None => witness.summon(source).await?,
        }
        let verdict = match upload.complete("publish", &record.parts, record.bytes, Existing::Keep).await {
            Err(Error::AlreadyExists(why)) => Error::unavailable(format!("{why}, but cannot be found")),
            Err(Error::NotFound(_))
                if pauses.len() == 0 && upload_listing::ids_at(target).await?.contains(&upload.id) =>
            {
                Error::Changed(format!("the server may still be completing the upload of {}", target.url))
            }
            Err(error) if is_unusable(&error) => Error::Corrupt(format!(
                "the upload that {} stands for is gone, and is not at {}",
                source.url, target.url
            )),
            outcome => return outcome,
        };
        source.head().await?;
        match pauses.next() {
            Some(pause) => tokio::time::sleep(pause).await,
            None => return Err(verdict),
        }
    }
}

fn is_unusable(error: &Error) -> bool {
    matches!(error, Error::NotFound(_)) || error.fault() == lockstep_protocol::StorageFault::SpoiltUpload
}

/// Makes sure that the upload whose record is at `place` can never be completed from now on.
pub(super) async fn abort(place: &Remote) -> Result<()> {
    let record = match Record::read(place).await {
        Err(Error::NotFound(_) | Error::Corrupt(_)) => return Ok(()),
        record => record?,
    };
    let Ok(key) = Path::parse(&record.key) else { return Ok(()) };
    let target = Remote { key, url: format!("the upload of {}", place.url), client: place.client.clone() };
    recall(&record.upload_to(&target)).await
}

async fn recall(upload: &Multipart) -> Result<()> {
    // A server that crashed while it completed the upload may still know it, and would free the object's data.
    match upload.version_in_place().await {
        Ok(Some(_)) => Ok(()),
        Ok(None) | Err(Error::AlreadyExists(_)) => upload.target.abort_upload(&upload.id).await,
        Err(error) => Err(error),
    }
}
