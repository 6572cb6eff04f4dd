//! Streaming an object into a bucket: one put if it is small, and otherwise a multipart upload.
//!
//! Memory is bounded by one part being filled and [`PARTS_IN_FLIGHT`] being sent.

use std::mem;

use tokio::task::JoinSet;

use super::errors::WRITE;
use super::lateness;
use super::multipart::Begun;
use super::pending::PendingUpload;
use super::remote::{Remote, new_write_id};
use super::runtime::runtime;
use crate::Result;
use crate::backend::{Existing, Upload};

/// S3 allows 10,000 parts, so this bounds an object at 78 GiB.
const PART_BYTES: usize = 8 << 20;
const PARTS_IN_FLIGHT: usize = 2;
/// The most memory that one writer into a bucket holds.
pub const BUCKET_WRITER_BYTES: u64 = ((1 + PARTS_IN_FLIGHT) * PART_BYTES) as u64;

pub(super) struct BucketUpload {
    remote: Remote,
    part: Vec<u8>,
    sent_bytes: u64,
    /// Each gives its part's index and the server's receipt.
    in_flight: JoinSet<Result<(usize, String)>>,
    receipts: Vec<String>,
    /// From the first full part, at the latest, until the upload is complete.
    multipart: Option<Begun>,
    /// If this is set, its record is written in place of the completion.
    pending: Option<PendingUpload>,
}

impl BucketUpload {
    pub fn new(remote: Remote, staged: Option<(Begun, PendingUpload)>) -> BucketUpload {
        let ((multipart, pending), (part, in_flight, receipts)) = (staged.unzip(), Default::default());
        BucketUpload { remote, part, sent_bytes: 0, in_flight, receipts, multipart, pending }
    }

    async fn send_part(&mut self) -> Result<()> {
        self.wait_until_in_flight(PARTS_IN_FLIGHT - 1).await?;
        let multipart = match &mut self.multipart {
            Some(multipart) => multipart,
            none => {
                let remedy = lateness::for_start(self.remote.key.as_ref());
                none.insert(self.remote.begin_upload(new_write_id(), Default::default(), remedy).await?)
            }
        };
        let (upload, index, part) =
            (multipart.upload().clone(), self.receipts.len(), mem::take(&mut self.part));
        self.sent_bytes += part.len() as u64;
        self.receipts.push(String::new());
        self.in_flight.spawn(async move { Ok((index, upload.put_piece(index, part.into()).await?)) });
        Ok(())
    }

    async fn wait_until_in_flight(&mut self, at_most: usize) -> Result<()> {
        while self.in_flight.len() > at_most
            && let Some(sent) = self.in_flight.join_next().await
        {
            let (index, receipt) = sent.expect("sending a part does not panic")?;
            self.receipts[index] = receipt;
        }
        Ok(())
    }

    async fn complete(&mut self) -> Result<()> {
        if self.multipart.is_none() {
            return self.remote.put(mem::take(&mut self.part).into(), Existing::Replace).await;
        }
        self.send_part().await?;
        self.wait_until_in_flight(0).await?;
        let (upload, receipts) = (self.multipart.as_ref().expect("a part was sent").upload(), &self.receipts);
        match &self.pending {
            Some(pending) => pending.finish(upload, receipts, self.sent_bytes).await?,
            None => upload.complete(WRITE, receipts, self.sent_bytes, Existing::Replace).await.map(drop)?,
        }
        self.multipart.take().map(Begun::keep);
        Ok(())
    }
}

impl Drop for BucketUpload {
    fn drop(&mut self) {
        if let Some((upload, pending)) = self.multipart.take().zip(self.pending.take())
            && let Ok(runtime) = runtime()
        {
            pending.give_up(upload.keep(), runtime);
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
                    .map_err(|error| self.remote.forgotten_upload_may_pass(error))?;
                self.part.reserve_exact(PART_BYTES);
            }
            let (fitting, rest) = bytes.split_at(bytes.len().min(PART_BYTES - self.part.len()));
            self.part.extend_from_slice(fitting);
            bytes = rest;
        }
        Ok(())
    }

    fn finish(mut self: Box<Self>) -> Result<()> {
        runtime()?.block_on(self.complete()).map_err(|error| self.remote.forgotten_upload_may_pass(error))
    }
}
