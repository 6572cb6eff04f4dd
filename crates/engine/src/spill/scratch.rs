//! Files in the scratch folder. They have no name, so they vanish with the process however it ends.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use lockstep_store::calls::Calls;
use xxhash_rust::xxh3::xxh3_64;

/// The calls to scratch files that this process has under way.
pub static SCRATCH_CALLS: Calls = Calls::new();

pub struct Scratch {
    folder: Arc<str>,
    file: Arc<File>,
    bytes: u64,
}

/// Some bytes in a scratch file, which lasts as long as any of its extents.
pub struct Extent {
    folder: Arc<str>,
    file: Arc<File>,
    offset: u64,
    bytes: usize,
    checksum: u64,
}

impl Scratch {
    pub fn create(folder: &Path) -> io::Result<Scratch> {
        let name = folder.to_string_lossy().into();
        let _call = SCRATCH_CALLS.begin(&name);
        std::fs::create_dir_all(folder)?;
        Ok(Scratch { folder: name, file: Arc::new(tempfile::tempfile_in(folder)?), bytes: 0 })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<Extent> {
        let (offset, _call) = (self.bytes, SCRATCH_CALLS.begin(&self.folder));
        self.file.write_all_at(bytes, offset)?;
        self.bytes += bytes.len() as u64;
        Ok(Extent {
            folder: self.folder.clone(),
            file: self.file.clone(),
            offset,
            bytes: bytes.len(),
            checksum: xxh3_64(bytes),
        })
    }
}

impl Extent {
    /// Replaces the contents of `into`.
    pub fn read(&self, into: &mut Vec<u8>) -> io::Result<()> {
        into.resize(self.bytes, 0);
        let _call = SCRATCH_CALLS.begin(&self.folder);
        self.file.read_exact_at(into, self.offset)?;
        if xxh3_64(into) != self.checksum {
            return Err(io::Error::new(io::ErrorKind::InvalidData, "a scratch file came back changed"));
        }
        Ok(())
    }
}
