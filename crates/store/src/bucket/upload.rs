//! Streaming an object into a bucket: one put if it is small, and otherwise a multipart upload.
//!
//! Memory is bounded by one part being filled and [`PARTS_IN_FLIGHT`] being sent.

use std::mem;

use object_store::{MultipartUpload, ObjectStore};
use tokio::task::JoinSet;

use super::errors::WRITE;
use super::remote::{Remote, Work, new_write_id, with_write_id};
use super::runtime::runtime;
use crate::backend::{Existing, Upload};
use crate::{Error, Result};

/// S3 allows 10,000 parts, so this bounds an object at 78 GiB.
const PART_BYTES: usize = 8 << 20;
const PARTS_IN_FLIGHT: usize = 2;
/// The most memory that one writer into a bucket holds.
pub const BUCKET_WRITER_BYTES: u64 = ((1 + PARTS_IN_FLIGHT) * PART_BYTES) as u64;

pub(super) struct BucketUpload {
    remote: Remote,
    part: Vec<u8>,
    sent_bytes: u64,
    in_flight: JoinSet<Result<()>>,
    /// From the first full part, at the latest, until the upload is complete.
    multipart: Option<Box<dyn MultipartUpload>>,
}

impl BucketUpload {
    /// Sends everything to `multipart`, if that has been begun already.
    pub fn new(remote: Remote, multipart: Option<Box<dyn MultipartUpload>>) -> BucketUpload {
        BucketUpload { remote, part: Vec::new(), sent_bytes: 0, in_flight: JoinSet::new(), multipart }
    }

    async fn send_part(&mut self) -> Result<()> {
        self.wait_until_in_flight(PARTS_IN_FLIGHT - 1).await?;
        let remote = self.remote.clone();
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            none => {
                let metadata = with_write_id(&new_write_id());
                let started = remote.client.api.put_multipart_opts(&remote.key, metadata.into());
                none.insert(remote.ask(WRITE, started).await?)
            }
        };
        let bytes = self.part.len() as u64;
        self.sent_bytes += bytes;
        let reply = multipart.put_part(mem::take(&mut self.part).into());
        self.in_flight.spawn(async move { remote.ask_for(Work::Upload { bytes }, WRITE, reply).await });
        Ok(())
    }

    async fn wait_until_in_flight(&mut self, at_most: usize) -> Result<()> {
        while self.in_flight.len() > at_most
            && let Some(sent) = self.in_flight.join_next().await
        {
            sent.expect("sending a part does not panic")?;
        }
        Ok(())
    }

    async fn complete(&mut self) -> Result<()> {
        if self.multipart.is_none() {
            return self.remote.put(mem::take(&mut self.part).into(), Existing::Replace).await;
        }
        self.send_part().await?;
        self.wait_until_in_flight(0).await?;
        let reply = self.multipart.as_mut().expect("a part was sent").complete();
        self.remote.ask_for(Work::OnServer { bytes: self.sent_bytes }, WRITE, reply).await?;
        self.multipart = None;
        Ok(())
    }

    /// A server that restarted, or that completed the upload and lost its reply, no longer knows the
    /// upload. Writing the object again fixes both.
    fn forgotten_upload_may_pass(&self, error: Error) -> Error {
        match error {
            Error::NotFound(_) => {
                Error::unavailable(format!("cannot write {}: the server lost the upload", self.remote.url))
            }
            error => error,
        }
    }
}

impl Upload for BucketUpload {
    fn write(&mut self, mut bytes: &[u8]) -> Result<()> {
        while !bytes.is_empty() {
            // A full part waits for more, so the last part is never empty.
            if self.part.len() == PART_BYTES {
                runtime()?
                    .block_on(self.send_part())
                    .map_err(|error| self.forgotten_upload_may_pass(error))?;
                self.part.reserve_exact(PART_BYTES);
            }
            let (fitting, rest) = bytes.split_at(bytes.len().min(PART_BYTES - self.part.len()));
            self.part.extend_from_slice(fitting);
            bytes = rest;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        runtime()?.block_on(self.complete()).map_err(|error| self.forgotten_upload_may_pass(error))
    }
}

impl Drop for BucketUpload {
    /// Frees the server's parts without waiting. If that fails they stay invisible, and only cost space.
    fn drop(&mut self) {
        if let Some(mut multipart) = self.multipart.take()
            && let Ok(runtime) = runtime()
        {
            let remote = self.remote.clone();
            runtime.spawn(async move { remote.ask("abandon", multipart.abort()).await });
        }
    }
}
