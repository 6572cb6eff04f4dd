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
//! Somebody may delete a record by hand, though, so an upload is completed only beside a [witness](super::witness).
//!
//! The other files of an output, such as `_SUCCESS`, are [copied by way of an upload](copy), since nothing could stop a plain copy
//! that a server has begun.

use std::time::Duration;

use object_store::path::Path;
use object_store::{Attributes, GetResult, PutMode};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

use super::lateness::Remedy;
use super::multipart::{Begun, Multipart, tag};
use super::remote::{Remote, derived_write_id, label_of, new_write_id, write_id};
use super::witness::Witness;
use super::{twins, upload_listing};
use crate::backend::Existing;
use crate::staged_names::{SUCCESS, record_name};
use crate::url::join;
use crate::{Error, Result};

/// A server also denies knowing an upload while another request is completing it. So an upload is reported as lost
/// only if that is still the answer, and the object is still absent, after each of these pauses.
const PAUSES_BEFORE_LOSS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_secs(1), Duration::from_secs(3)];

/// The name in the record of an upload that is not known to be whole.
const BEGUN: &str = "begun";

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

    /// Aborts an upload that will not be finished, without waiting. Its record goes too, or whoever deletes the folder would need three
    /// requests to learn that nothing is left to abort.
    pub fn give_up(self, upload: Multipart, runtime: &Runtime) {
        runtime.spawn(async move {
            upload.target.abort_upload(&upload.id).await?;
            self.begun.delete().await
        });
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
    let version = publish_while(source, &record, target, Manner::Create).await?;
    source.client.spent_records.lock().insert(source.key.clone());
    Ok(version)
}

/// Makes an object at `target` with the content and the label of the `original` at `source`, as a copy would. Returns `false`,
/// having made nothing, if this server needs that copy instead.
///
/// Each call has an upload of its own, with a record beside the source. So deleting that folder recalls every call that has not
/// been answered, whichever process has made it.
pub(super) async fn copy(
    source: &Remote,
    original: &GetResult,
    target: &Remote,
    existing: Existing,
) -> Result<bool> {
    let Some(source_id) = write_id(original).filter(|_| target.client.s3.is_some()) else { return Ok(false) };
    let begun = target
        .begin_upload(derived_write_id(source_id), label_of(original), Remedy::Repeat.if_swept())
        .await?;
    let (upload, bytes) = (begun.upload(), original.meta.size);
    let (place, bare) = (source.sibling(record_name(&tag(&upload.id), BEGUN)), Record::of(upload, &[], 0));
    let fill = async {
        if bytes == 0 {
            return upload.put_piece(0, Default::default()).await;
        }
        let receipt = upload.copy_piece(source, bytes).await?;
        // The upload has the original's origin, which must not vouch for another object's content.
        match write_id(&source.head().await?) == Some(source_id) {
            true => Ok(receipt),
            false => Err(replaced(source)),
        }
    };
    let (recorded, receipt) = tokio::join!(bare.write(&place), fill);
    recorded?;
    let outcome = match receipt {
        Err(Error::Refused(_)) => Ok(false),
        Err(error) => source.head().await.and(Err(target.forgotten_upload_may_pass(error))),
        Ok(receipt) => {
            let record = Record::of(upload, &[receipt], bytes);
            let manner = match existing {
                Existing::Replace => Manner::Replace,
                // One marker is as true as another.
                Existing::Keep if target.key.filename() == Some(SUCCESS) => Manner::Create,
                Existing::Keep => Manner::Contest,
            };
            publish_while(source, &record, target, manner).await.map(|_| true)
        }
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

pub(super) fn replaced(source: &Remote) -> Error {
    Error::unavailable(format!("{} was replaced while it was copied", source.url))
}

#[derive(Clone, Copy, PartialEq)]
enum Manner {
    Create,
    /// It creates the object, and of two uploads that race for a folder's first file only one does.
    Contest,
    Replace,
}

/// Completes the upload, provided that `source` still exists once it has a witness.
async fn publish_while(
    source: &Remote,
    record: &Record,
    target: &Remote,
    manner: Manner,
) -> Result<Option<String>> {
    let upload = record.upload_to(target);
    let witness = Witness::of(&upload, source);
    let outcome = match manner {
        Manner::Replace => replace(&witness, record).await,
        Manner::Create | Manner::Contest => complete(&witness, record, manner).await,
    };
    if outcome.is_ok() && record.may_have_twins {
        twins::sweep(upload.clone());
    }
    match outcome {
        Ok(_) => witness.dismiss().await,
        // An upload whose place is taken is of no more use.
        Err(Error::AlreadyExists(_)) if witness.stands() && target.abort_upload(&upload.id).await.is_ok() => {
            witness.dismiss().await
        }
        Err(_) => {}
    }
    outcome
}

async fn replace(witness: &Witness<'_>, record: &Record) -> Result<Option<String>> {
    let Witness { upload, source, .. } = witness;
    witness.summon().await?;
    match upload.complete("replace", &record.parts, record.bytes, Existing::Replace).await {
        Err(error) if is_unusable(&error) => {
            source.head().await.and(Err(upload.target.forgotten_upload_may_pass(error)))
        }
        outcome => outcome,
    }
}

async fn complete(witness: &Witness<'_>, record: &Record, manner: Manner) -> Result<Option<String>> {
    let (Witness { upload, source, .. }, mut pauses) = (witness, PAUSES_BEFORE_LOSS.into_iter());
    let target = &upload.target;
    if manner == Manner::Contest {
        witness.await_turn().await?;
    }
    loop {
        // Looking first guards the target on a server that ignores the condition.
        match upload.version_in_place().await? {
            Some(version) => return Ok(Some(version)),
            None => witness.summon().await?,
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
    if place.client.spent_records.lock().remove(&place.key) {
        return Ok(());
    }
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
