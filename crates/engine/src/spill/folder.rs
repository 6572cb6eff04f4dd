//! Writing to scratch what a job cannot do without, and what becomes of the attempt if that fails.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use lockstep_protocol::FailureReason;
use parking_lot::Mutex;

use crate::{Caller, Error, Extent, Result, Scratch};

/// Whoever can free scratch space for a [`Spill`](crate::Spill) or a [`Pager`](crate::Pager).
pub trait MakeRoom: Send + Sync {
    /// Calls `write` until it says that it has found room, or until no more can be made. The caller has `own_bytes` on scratch.
    fn make_room(&self, own_bytes: u64, write: &mut dyn FnMut() -> bool) -> Result<()>;
}

pub(super) struct Folder {
    path: PathBuf,
    /// An error's message starts with this, and goes on with the path.
    complaint: &'static str,
    when_full: Mutex<Option<Arc<dyn MakeRoom>>>,
}

impl Folder {
    pub fn new(path: PathBuf, complaint: &'static str) -> Folder {
        Folder { path, complaint, when_full: Mutex::default() }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn when_full(&self, maker: Arc<dyn MakeRoom>) {
        *self.when_full.lock() = Some(maker);
    }

    /// Has room made until so many `bytes` are free, as far as that is possible. The caller has `own_bytes` on scratch.
    pub fn free_up(&self, bytes: u64, own_bytes: u64) {
        let mut has_room =
            || !Scratch::disk_bytes(&self.path).is_ok_and(|(free_bytes, _)| free_bytes < bytes);
        let maker = self.when_full.lock().clone();
        if let Some(maker) = maker.filter(|_| !has_room()) {
            // Nothing has failed to be written yet, so a lack of room is no failure.
            maker.make_room(own_bytes, &mut has_room).ok();
        }
    }

    /// Lets `append` write to `scratch`, which is [opened](Scratch::open) if need be. If the disk is full, it tries again as room is made.
    pub fn write(
        &self,
        scratch: &mut Option<Scratch>,
        is_direct: bool,
        own_bytes: u64,
        append: impl Fn(&mut Scratch) -> io::Result<Extent>,
    ) -> Result<Extent> {
        let mut append = || match &mut *scratch {
            Some(scratch) => append(scratch),
            none => append(none.insert(Scratch::open(&self.path, is_direct)?)),
        };
        let is_full = |written: &io::Result<Extent>| {
            written
                .as_ref()
                .is_err_and(|it| matches!(it.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
        };
        let mut written = Caller::waiting(&mut append);
        if let Some(maker) = is_full(&written).then(|| self.when_full.lock().clone()).flatten() {
            let write = &mut || {
                written = append();
                !is_full(&written)
            };
            Caller::waiting(|| maker.make_room(own_bytes, write))?;
        }
        written.map_err(|error| self.unfit(error))
    }

    /// A refusal does not pass as a full disk may, so it fails the job if the other machines have it too.
    pub fn unfit(&self, error: io::Error) -> Error {
        let what = format!("{} {}: {error}", self.complaint, self.path.display());
        Error::FailureReason(match error.kind() {
            ErrorKind::PermissionDenied | ErrorKind::ReadOnlyFilesystem | ErrorKind::FileTooLarge => {
                FailureReason::Refused(format!("{what}; give it another --scratch"))
            }
            _ => FailureReason::Unfit(format!("{what}; make room, or give it another --scratch")),
        })
    }
}
