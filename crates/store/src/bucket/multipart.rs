//! The steps of an upload in pieces. A piece has the same bytes each time, and a server completes an upload at most once, so
//! both may be sent twice. An upload is thereby the only write that can be recalled: once it has been completed or aborted, no
//! late request for it has any effect.

use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use object_store::Attributes;
use object_store::multipart::PartId;
use tokio::time::timeout;
use xxhash_rust::xxh3::xxh3_64;

use super::errors::{WRITE, ignore_absence};
use super::hedge::Work;
use super::lateness::{LATEST_REQUEST, Remedy};
use super::remote::{Remote, WRITE_ID, new_write_id, write_id};
use super::rewrites::{Completion, PieceCopy};
use super::runtime::runtime;
use super::versions::{tagged_version, version};
use crate::backend::Existing;
use crate::{Error, Result};

/// Returns a short name for an upload.
pub(super) fn tag(upload_id: &str) -> String {
    format!("{:016x}", xxh3_64(upload_id.as_bytes()))
}

#[derive(Clone)]
pub(super) struct Multipart {
    pub target: Remote,
    pub id: String,
    /// The finished object has this in its metadata, which tells it from any other at its key.
    pub write_id: String,
    /// Whether its start was sent more than once, which may have left a [twin](super::twins).
    pub may_have_twins: bool,
}

/// An upload that is aborted when this is dropped, unless it is kept.
pub(super) struct Begun(Option<Multipart>);

impl Begun {
    pub fn upload(&self) -> &Multipart {
        self.0.as_ref().expect("only keeping it takes it")
    }

    pub fn keep(mut self) -> Multipart {
        self.0.take().expect("only keeping it takes it")
    }
}

impl Drop for Begun {
    /// Frees the server's pieces without waiting. If that fails they stay invisible, and only cost space.
    fn drop(&mut self) {
        if let Some(upload) = self.0.take()
            && let Ok(runtime) = runtime()
        {
            runtime.spawn(async move { upload.target.abort_upload(&upload.id).await });
        }
    }
}

impl Remote {
    /// The object will have this `metadata` and its write id. A try that is not used aborts its upload once its reply comes, if
    /// this process lives that long.
    pub async fn begin_upload(
        &self,
        write_id: String,
        mut metadata: Attributes,
        remedy: Remedy,
    ) -> Result<Begun> {
        metadata.insert(WRITE_ID, write_id.clone().into());
        let tries = AtomicUsize::new(0);
        let begin = || {
            tries.fetch_add(1, Ordering::Relaxed);
            let (target, write_id, metadata) = (self.clone(), write_id.clone(), metadata.clone());
            let task = tokio::spawn(timeout(LATEST_REQUEST, async move {
                let (uploads, key) = (&target.client.uploads, &target.key);
                let id = match target.client.azure_credentials {
                    Some(_) => uploads.create_multipart(key).await?,
                    None => uploads.create_multipart_opts(key, metadata.into()).await?,
                };
                Ok(Begun(Some(Multipart { target, id, write_id, may_have_twins: false })))
            }));
            async {
                let outcome = task.await.expect("beginning an upload does not panic");
                outcome.unwrap_or_else(|late| {
                    Err(object_store::Error::Generic { store: "bucket", source: late.into() })
                })
            }
        };
        let upload = self.change(WRITE, Work::Bookkeeping, remedy, begin).await?.keep();
        Ok(Begun(Some(Multipart { may_have_twins: tries.into_inner() > 1, ..upload })))
    }

    /// Writes a small object by way of an upload, so that no request can bring it back once it has been deleted.
    pub async fn put_once(&self, content: Bytes) -> Result<()> {
        let begun = self.begin_upload(new_write_id(), Attributes::new(), Remedy::Repeat.if_swept()).await?;
        let (upload, bytes) = (begun.upload(), content.len() as u64);
        let write = async {
            let receipt = upload.put_piece(0, content).await?;
            upload.complete(WRITE, &[receipt], bytes, Existing::Replace).await
        };
        match write.await {
            Ok(_) => {}
            Err(Error::NotFound(_)) if matches!(upload.version_in_place().await, Ok(Some(_))) => {}
            Err(error) => return Err(self.forgotten_upload_may_pass(error)),
        }
        begun.keep();
        Ok(())
    }

    /// A server that restarted, or that completed the upload and lost its reply, no longer knows the
    /// upload. Writing the object again fixes both.
    pub fn forgotten_upload_may_pass(&self, error: Error) -> Error {
        match error {
            Error::NotFound(_) => {
                Error::unavailable(format!("cannot write {}: the server lost the upload", self.url))
            }
            error => error,
        }
    }

    /// An upload that the server does not know is no error.
    pub async fn abort_upload(&self, id: &str) -> Result<()> {
        let id = id.to_owned();
        let abort = || self.client.uploads.abort_multipart(&self.key, &id);
        ignore_absence(self.ask("abort", Work::Bookkeeping, abort).await)
    }
}

impl Multipart {
    /// Returns the server's receipt.
    pub async fn put_piece(&self, index: usize, piece: Bytes) -> Result<String> {
        let Multipart { target, id, .. } = self;
        let put = || target.client.uploads.put_part(&target.key, id, index, piece.clone().into());
        Ok(target.ask(WRITE, Work::Upload { bytes: piece.len() as u64 }, put).await?.content_id)
    }

    /// Has S3 make the only piece from an object of so many bytes in the same bucket. Returns the server's receipt.
    pub async fn copy_piece(&self, source: &Remote, bytes: u64) -> Result<String> {
        let Multipart { target, id, .. } = self;
        let copy = PieceCopy {
            source: format!("{}/{}", source.client.bucket, source.key),
            credentials: target.client.s3.as_ref().expect("only S3 copies pieces").credentials().clone(),
        };
        let put =
            || copy.clone().amend(target.client.uploads.put_part(&target.key, id, 0, Default::default()));
        Ok(target.ask("publish", Work::OnServer { bytes }, put).await?.content_id)
    }

    /// Returns the object's version, if the server tells it. Only S3 can keep an existing object.
    pub async fn complete(
        &self,
        action: &str,
        receipts: &[String],
        bytes: u64,
        existing: Existing,
    ) -> Result<Option<String>> {
        let Multipart { target, id, write_id, .. } = self;
        let completion = Completion {
            existing,
            azure: target.client.azure_credentials.clone().map(|it| (it, write_id.clone())),
        };
        let try_once = |is_duplicate: bool| {
            let pieces = receipts.iter().map(|receipt| PartId { content_id: receipt.clone() }).collect();
            let request = target.client.uploads.complete_multipart(&target.key, id, pieces);
            let request = completion.clone().amend(request);
            async move {
                match target.sorted(action, request).await {
                    Err(_) if is_duplicate && let Ok(Some(version)) = self.version_in_place().await => {
                        Ok(Some(version))
                    }
                    outcome => Ok(outcome?.e_tag.map(|it| tagged_version(bytes, &it))),
                }
            }
        };
        // A server denies knowing an upload while another request completes it, so no error ends the other tries.
        target.race_until(action, Work::OnServer { bytes }, try_once, |_| false).await
    }

    /// Returns `None` if there is no object at the target, and [`Error::AlreadyExists`] if it is not this upload's.
    pub async fn version_in_place(&self) -> Result<Option<String>> {
        match self.target.head().await {
            Ok(found) if write_id(&found) == Some(&self.write_id) => Ok(Some(version(&found.meta))),
            Ok(_) => Err(Error::already_exists(&self.target.url)),
            Err(Error::NotFound(_)) => Ok(None),
            Err(error) => Err(error),
        }
    }
}
