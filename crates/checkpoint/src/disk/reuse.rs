//! A large segment, and its parity, are written over those of an earlier checkpoint. Their pages are then in the page cache
//! already, and a fresh page costs a virtual machine several times as much as writing it does. See journal/checkpoint-roofline.md.
//!
//! Invariant: a *retired* file has no trailer, so a scan deletes it. It counts as the worker's, and goes as soon as room is asked for.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_protocol::FileName;

use super::pages::TRAILER_BYTES;
use super::space::BlobWriter;
use super::{Files, KeptFile};

/// The pages of a smaller segment take a few milliseconds.
const LEAST_SEGMENT_BYTES: u64 = 8 << 20;

/// No file is retired unless the disk has room for this many times the worker's files.
const ROOM_FACTOR: u64 = 4;

impl Files {
    /// Deletes a file that is in no index and was written through the page cache, or else keeps it to be written over.
    pub fn retire(&self, file: Arc<KeptFile>) {
        let is_worth_keeping = |file: &KeptFile| {
            let is_large = file.trailer.segment_bytes >= LEAST_SEGMENT_BYTES;
            is_large
                && file.blob.outlives_process()
                && !file.is_doubted.load(Relaxed)
                && self.has_ample_room()
        };
        if let Some(KeptFile { trailer, mut blob, .. }) = Arc::into_inner(file).filter(is_worth_keeping)
            && blob.shorten(TRAILER_BYTES as u64).is_ok()
        {
            self.retired.lock().push((trailer.name, blob));
        }
        self.tidy_up();
    }

    fn has_ample_room(&self) -> bool {
        let limit_bytes = self.space.disk_limit_bytes.load(Relaxed);
        self.space
            .measure()
            .is_some_and(|disk| disk.own_bytes <= disk.free_bytes.min(limit_bytes) / ROOM_FACTOR)
    }

    /// A worker that keeps no file leaves nothing on its disk.
    pub(super) fn tidy_up(&self) {
        if self.is_empty() {
            self.delete_retired();
        }
    }

    /// Returns whether there were any.
    pub(super) fn delete_retired(&self) -> bool {
        let retired = std::mem::take(&mut *self.retired.lock());
        !retired.is_empty()
    }

    /// Begins to write over a retired segment, or over a retired fragment if `name` is that of a fragment.
    pub(super) fn reuse(&self, name: FileName, stem: &str) -> Option<BlobWriter> {
        let mut retired = Some(self.retired.lock()).filter(|_| self.space.is_answering())?;
        let nth = retired.iter().rposition(|(it, _)| it.fragment.is_some() == name.fragment.is_some())?;
        let (_, blob) = retired.remove(nth);
        drop(retired);
        BlobWriter::over(blob, stem).ok()
    }
}
