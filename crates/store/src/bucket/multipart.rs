//! The steps of an upload in pieces. All but the first may be sent twice: a piece has the same bytes both times, and a server
//! completes an upload only once.

use bytes::Bytes;
use object_store::multipart::PartId;

use super::errors::{WRITE, ignore_absence};
use super::hedge::Work;
use super::lateness::Remedy;
use super::remote::{Remote, with_write_id, write_id};
use super::rewrites::Completion;
use super::runtime::runtime;
use super::versions::{tagged_version, version};
use crate::backend::Existing;
use crate::{Error, Result};

#[derive(Clone)]
pub(super) struct Multipart {
    pub target: Remote,
    pub id: String,
    /// The finished object has this in its metadata, which tells it from any other at its key.
    pub write_id: String,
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
    /// Only the reply names the upload, so nobody could tell a duplicate's from another program's. This is never sent twice.
    pub async fn begin_upload(&self, write_id: &str) -> Result<Begun> {
        let id = self.request_upload(write_id, Remedy::Wait).await?;
        Ok(Begun(Some(Multipart { target: self.clone(), id, write_id: write_id.to_owned() })))
    }

    /// Returns the id of a new upload.
    pub async fn request_upload(&self, write_id: &str, remedy: Remedy) -> Result<String> {
        let (uploads, key) = (&self.client.uploads, &self.key);
        let begin = || match self.client.azure_credentials {
            Some(_) => uploads.create_multipart(key),
            None => uploads.create_multipart_opts(key, with_write_id(write_id).into()),
        };
        self.change(WRITE, Work::Bookkeeping, remedy, begin).await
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

    /// Returns the object's version, if the server tells it. Only S3 can keep an existing object.
    pub async fn complete(
        &self,
        action: &str,
        receipts: &[String],
        bytes: u64,
        existing: Existing,
    ) -> Result<Option<String>> {
        let Multipart { target, id, write_id } = self;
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
