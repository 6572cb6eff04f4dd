//! Staging an object on S3 as a multipart upload that is left incomplete, so that publishing it moves no data.
//! Hadoop's S3A "magic" committer works the same way.
//!
//! The upload is begun under the object's final key, where nobody can see it. What lies in the staging folder is
//! only a small [`Record`], in a folder named [`RECORDS`]:
//!
//! ```text
//! staging/1-1/<tag>/lockstep-uploads/begun-<write id>      written before any data, so that the upload can be aborted
//! staging/1-1/<tag>/lockstep-uploads/part-00007.parquet    takes its place once all the data is durable
//! ```
//!
//! Invariant: a record is deleted with its folder only after its upload has been completed or aborted. A server
//! accepts neither kind again, so a process that read the record and then slept has nothing left to publish.
//!
//! Somebody may delete a record by hand, though, and a listing does not show who began an upload. So an upload is
//! completed only beside a *witness*: an empty upload that has its tag in a hidden name, and that was begun while the
//! record still existed. Whoever comes later aborts the uploads that have a witness, and can leave all others alone.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::aws::AmazonS3;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path;
use object_store::{GetResult, MultipartUpload, ObjectStoreExt, PutPayload, PutResult, UploadPart};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::errors::{WRITE, ignore_absence};
use super::middleware::completing_only_if_absent;
use super::remote::{Remote, Work, new_write_id, with_write_id, write_id};
use super::upload_listing;
use super::versions::{tagged_version, version};
use crate::backend::Existing;
use crate::outputs::WITNESS_PREFIX;
use crate::url::join;
use crate::{Error, Result};

/// A record is known by this folder, not by metadata, because a record that was taken for data would be copied.
const RECORDS: &str = "lockstep-uploads";

/// A server also denies knowing an upload while another request is completing it. So an upload is reported as lost
/// only if that is still the answer, and the object is still absent, after each of these pauses.
const PAUSES_BEFORE_LOSS: [Duration; 3] =
    [Duration::from_millis(100), Duration::from_secs(1), Duration::from_secs(3)];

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
}

impl Record {
    async fn read(place: &Remote) -> Result<Record> {
        serde_json::from_slice(&place.get().await?)
            .map_err(|error| Error::Corrupt(format!("{} is not the record of an upload: {error}", place.url)))
    }

    fn to_bytes(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("a record is plain data")
    }

    async fn is_listed(&self, s3: &AmazonS3, target: &Remote) -> Result<bool> {
        let folder = &self.key[..self.key.rfind('/').map_or(0, |slash| slash + 1)];
        let uploads = upload_listing::list(s3, target, folder).await?;
        Ok(uploads.iter().any(|upload| upload.upload_id == self.upload_id))
    }

    fn has_become(&self, object: &GetResult) -> bool {
        write_id(object) == Some(&self.write_id)
    }
}

async fn look_at(target: &Remote) -> Result<Option<GetResult>> {
    match target.head().await {
        Err(Error::NotFound(_)) => Ok(None),
        found => found.map(Some),
    }
}

pub(super) fn tag(upload_id: &str) -> String {
    format!("{:016x}", xxh3_64(upload_id.as_bytes()))
}

pub(crate) fn is_record(path: &str) -> bool {
    path.rsplit('/').nth(1) == Some(RECORDS)
}

/// Returns the write id that the upload whose record is at `place` will have.
pub(super) async fn origin(place: &Remote) -> Result<String> {
    Ok(Record::read(place).await?.write_id)
}

/// Completing this writes the upload's record, and leaves the upload itself incomplete.
pub(super) struct PendingUpload {
    s3: AmazonS3,
    key: Path,
    record: Record,
    parts_sent: usize,
    receipts: Arc<Mutex<BTreeMap<usize, PartId>>>,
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
    ) -> Result<Option<(String, PendingUpload)>> {
        let Some(s3) = target.client.s3.clone() else { return Ok(None) };
        let (id, key) = (new_write_id(), target.key.clone());
        let upload_id = target.ask(WRITE, s3.create_multipart_opts(&key, with_write_id(&id).into())).await?;
        let records = join(folder, &format!("{}/{RECORDS}", tag(&upload_id)));
        let path = join(&records, name);
        let (begun, finished) = (remote_at(&format!("{records}/begun-{id}"))?, remote_at(&path)?);
        let record = Record { key: key.to_string(), upload_id, write_id: id, bytes: 0, parts: Vec::new() };
        let mut upload =
            PendingUpload { s3, key, record, parts_sent: 0, receipts: Arc::default(), begun, finished };
        // Without metadata, a new leader could not recognise a part that the last one had published.
        let keeps_metadata = async {
            upload.begun.put(upload.record.to_bytes().into(), Existing::Replace).await?;
            Ok(write_id(&upload.begun.head().await?).is_some())
        };
        match keeps_metadata.await {
            Ok(true) => Ok(Some((path, upload))),
            outcome => {
                let _holds_no_data = target.ask("abandon", upload.abort()).await;
                outcome.map(|_| None)
            }
        }
    }
}

#[async_trait]
impl MultipartUpload for PendingUpload {
    fn put_part(&mut self, data: PutPayload) -> UploadPart {
        let (s3, key, upload_id) = (self.s3.clone(), self.key.clone(), self.record.upload_id.clone());
        let (index, receipts) = (self.parts_sent, self.receipts.clone());
        self.parts_sent += 1;
        self.record.bytes += data.content_length() as u64;
        Box::pin(async move {
            let receipt = s3.put_part(&key, &upload_id, index, data).await?;
            receipts.lock().insert(index, receipt);
            Ok(())
        })
    }

    async fn complete(&mut self) -> object_store::Result<PutResult> {
        self.record.parts = self.receipts.lock().values().map(|part| part.content_id.clone()).collect();
        assert_eq!(self.record.parts.len(), self.parts_sent, "every part has been answered");
        let written = self.s3.put(&self.finished.key, self.record.to_bytes().into()).await?;
        // This only spares the folder's deletion some work, so nobody waits for it.
        let begun = self.begun.clone();
        tokio::spawn(async move { begun.ask("delete", begun.client.api.delete(&begun.key)).await });
        Ok(written)
    }

    async fn abort(&mut self) -> object_store::Result<()> {
        self.s3.abort_multipart(&self.key, &self.record.upload_id).await
    }
}

impl std::fmt::Debug for PendingUpload {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_tuple("PendingUpload").field(&self.finished.url).finish()
    }
}

/// Completes the upload whose record is at `source`, unless there is an object at `target`. Returns the object's version, if
/// the server has told it.
pub(super) async fn publish(s3: &AmazonS3, source: &Remote, target: &Remote) -> Result<Option<String>> {
    let record = Record::read(source).await?;
    if record.key != target.key.as_ref() {
        return Err(Error::Corrupt(format!("{} was not staged to become {}", source.url, target.url)));
    }
    let witness = Witness::of(s3, &record, target);
    let outcome = complete(&witness, source).await;
    if !matches!(outcome, Ok(_) | Err(Error::AlreadyExists(_))) {
        return outcome;
    }
    let id = WITNESSES.lock().remove(&record.upload_id);
    // An upload whose place is taken is of no more use.
    if let Some(id) = id
        && (outcome.is_ok()
            || target.ask("abort", s3.abort_multipart(&target.key, &record.upload_id)).await.is_ok())
    {
        witness.dismiss(&id).await;
    }
    outcome
}

struct Witness<'a> {
    s3: &'a AmazonS3,
    record: &'a Record,
    target: &'a Remote,
    key: Path,
}

impl<'a> Witness<'a> {
    fn of(s3: &'a AmazonS3, record: &'a Record, target: &'a Remote) -> Witness<'a> {
        let (mut key, name) = (Vec::from_iter(target.key.parts()), tag(&record.upload_id));
        key.pop();
        key.push(format!("{WITNESS_PREFIX}{name}").into());
        Witness { s3, record, target, key: Path::from_iter(key) }
    }

    /// It stays after a try that has failed, since that completion may still reach the server.
    async fn summon(&self, source: &Remote) -> Result<()> {
        if WITNESSES.lock().contains_key(&self.record.upload_id) {
            return Ok(());
        }
        let id = self.target.ask("publish", self.s3.create_multipart(&self.key)).await?;
        if let Err(error) = source.head().await {
            self.dismiss(&id).await;
            return Err(error);
        }
        WITNESSES.lock().insert(self.record.upload_id.clone(), id);
        Ok(())
    }

    async fn dismiss(&self, id: &String) {
        let _the_jobs_end_tries_again =
            self.target.ask("abort", self.s3.abort_multipart(&self.key, id)).await;
    }
}

async fn complete(witness: &Witness<'_>, source: &Remote) -> Result<Option<String>> {
    let (Witness { s3, record, target, .. }, mut pauses) = (witness, PAUSES_BEFORE_LOSS.into_iter());
    loop {
        // Looking first guards the target on a server that ignores the condition.
        match look_at(target).await? {
            Some(found) if record.has_become(&found) => return Ok(Some(version(&found.meta))),
            Some(_) => return Err(Error::already_exists(&target.url)),
            None => witness.summon(source).await?,
        }
        let parts = record.parts.iter().map(|receipt| PartId { content_id: receipt.clone() }).collect();
        let complete =
            completing_only_if_absent(s3.complete_multipart(&target.key, &record.upload_id, parts));
        let verdict = match target.ask_for(Work::OnServer { bytes: record.bytes }, "publish", complete).await
        {
            Err(Error::AlreadyExists(why)) => Error::unavailable(format!("{why}, but cannot be found")),
            Err(Error::NotFound(_)) if pauses.len() == 0 && record.is_listed(s3, target).await? => {
                Error::Changed(format!("the server may still be completing the upload of {}", target.url))
            }
            Err(error) if is_unusable(&error) => Error::Corrupt(format!(
                "the upload that {} stands for is gone, and is not at {}",
                source.url, target.url
            )),
            outcome => return Ok(outcome?.e_tag.map(|it| tagged_version(record.bytes, &it))),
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
pub(super) async fn abort(s3: &AmazonS3, place: &Remote) -> Result<()> {
    let record = match Record::read(place).await {
        Err(Error::NotFound(_) | Error::Corrupt(_)) => return Ok(()),
        record => record?,
    };
    let Ok(key) = Path::parse(&record.key) else { return Ok(()) };
    let target = Remote { key, url: format!("the upload of {}", place.url), client: place.client.clone() };
    // A server that crashed while it completed the upload may still know it, and would free the object's data.
    if look_at(&target).await?.is_some_and(|found| record.has_become(&found)) {
        return Ok(());
    }
    ignore_absence(target.ask("abort", s3.abort_multipart(&target.key, &record.upload_id)).await)
}
