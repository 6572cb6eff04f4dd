//! One version of one input file. Every read checks that the file is still that version.

pub(crate) mod decoders;
pub(crate) mod encoding;
pub(crate) mod panics;
pub(crate) mod read_ahead;
pub(crate) mod room;

use std::fmt::Display;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

pub(crate) use self::read_ahead::{BUCKET_READ_BYTES, GLANCE_BYTES};
use lockstep_store::{Object, Store};

use self::encoding::Encoding;
use crate::{Error, ReadAhead, Result, Room};

/// A read from a folder should still be in the cache when it is parsed.
pub(crate) const FOLDER_READ_BYTES: u64 = 256 << 10;
/// Splits of text in a bucket end at multiples of this, so that many small ones make few requests.
const BUCKET_GRAIN_BYTES: u64 = 2 << 20;

/// A file on a disk that is missing is looked for again so many times, at this interval. A remount that is over by then
/// costs the job no attempt.
const MORE_LOOKS: usize = 50;
const LOOK_INTERVAL: Duration = Duration::from_millis(10);

static BYTES_READ: AtomicU64 = AtomicU64::new(0);

/// How much this process has read of input files.
pub fn input_bytes_read() -> u64 {
    BYTES_READ.load(Relaxed)
}

pub(crate) fn count_read(bytes: u64) {
    BYTES_READ.fetch_add(bytes, Relaxed);
}

#[derive(Clone)]
pub(crate) struct InputFile {
    pub(crate) store: Store,
    pub(crate) object: Object,
    pub(crate) url: String,
    /// Whether only the first rows are wanted, so that large reads would be wasted.
    pub(crate) is_glance: bool,
    pub(crate) room: Room,
    pub(crate) read_ahead: ReadAhead,
}

impl InputFile {
    pub(crate) fn new(store: Store, object: Object, url: String) -> InputFile {
        InputFile {
            store,
            object,
            url,
            is_glance: false,
            room: Room::default(),
            read_ahead: ReadAhead::default(),
        }
    }

    /// Appends the part of `range` that lies within the file, and returns its length.
    pub(crate) fn read(&self, range: Range<u64>, into: &mut Vec<u8>) -> Result<u64> {
        let range = range.start..range.end.min(self.object.bytes);
        if range.is_empty() {
            return Ok(0);
        }
        let fetch = |range, into: &mut _| self.fetch(range, into, || thread::sleep(LOOK_INTERVAL));
        self.read_ahead.read(range.clone(), self.object.bytes, into, fetch)?;
        Ok(range.end - range.start)
    }

    /// Announces that the file's end is read first, and then the rest.
    pub(crate) fn hold_last_block(&self) -> Result<()> {
        let fetch = |range, into: &mut _| self.fetch(range, into, || thread::sleep(LOOK_INTERVAL));
        self.read_ahead.hold_last_block(self.object.bytes, fetch)
    }

    fn fetch(&self, range: Range<u64>, into: &mut Vec<u8>, mut pause: impl FnMut()) -> Result<()> {
        let mut looks_left = if self.store.is_local() { MORE_LOOKS } else { 0 };
        while let Err(error) = self.store.read_range(&self.object, range.clone(), into) {
            if looks_left == 0 || !matches!(error, lockstep_store::Error::NotFound(_)) {
                return Err(Error::from_read(&self.url, error));
            }
            looks_left -= 1;
            pause();
        }
        count_read(range.end - range.start);
        Ok(())
    }

    /// Whether it pays to read much more than is needed just now, to make fewer requests.
    pub(crate) fn reads_ahead(&self) -> bool {
        !self.store.is_local() && !self.is_glance
    }

    pub(crate) fn read_bytes(&self) -> u64 {
        if self.reads_ahead() { BUCKET_READ_BYTES } else { FOLDER_READ_BYTES }
    }

    /// The least that is worth a read of its own.
    pub(crate) fn grain_bytes(&self) -> u64 {
        if self.reads_ahead() { BUCKET_GRAIN_BYTES } else { 1 }
    }

    /// Moves both ends to the nearest grain, or to the file's end. Ranges that tiled the file still do.
    pub(crate) fn in_grains(&self, range: Range<u64>) -> Range<u64> {
        let (grain, end) = (self.grain_bytes(), self.object.bytes);
        let snap = |at: u64| if at == end { end } else { end.min((at + grain / 2) / grain * grain) };
        snap(range.start)..snap(range.end)
    }
}

pub(crate) fn damaged(url: &str, encoding: Encoding, detail: impl Display) -> Error {
    let encoding = encoding.name();
    Error::damaged(
        url,
        format!("{url} is truncated, damaged or not a {encoding} file ({detail}); copy or write it again"),
    )
}

/// Returns the extension in lower case, looking past one for compression.
pub(crate) fn extension(path: &str) -> String {
    let name = Encoding::strip_compression(path);
    name.rsplit_once('.').map_or("", |(_, extension)| extension).to_ascii_lowercase()
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn a_read_outlasts_a_short_remount_but_takes_no_other_file_for_its_own() {
        let site = tempfile::tempdir().unwrap();
        let (disk, away) = (site.path().join("disk"), site.path().join("away"));
        let store = Store::open(disk.to_str().unwrap()).unwrap();
        store.put("edges", "1 2".into()).unwrap();
        let object = store.head("edges").unwrap();
        let file = InputFile::new(store, object, "edges".into());
        let read_while_away = |at_third_pause: &dyn Fn()| {
            let (mut bytes, mut pauses) = (Vec::new(), 1..);
            let pause = || pauses.next().filter(|it| *it == 3).map_or((), |_| at_third_pause());
            file.fetch(0..3, &mut bytes, pause).map(|()| bytes).map_err(|it| it.to_string())
        };
        fs::rename(&disk, &away).unwrap();
        assert!(read_while_away(&|| {}).unwrap_err().contains("has vanished"));
        assert_eq!(read_while_away(&|| fs::rename(&away, &disk).unwrap()).unwrap(), b"1 2");
        fs::remove_file(disk.join("edges")).unwrap();
        let other = read_while_away(&|| fs::write(disk.join("edges"), "3 4 5").unwrap());
        assert!(other.unwrap_err().contains("has changed"));
    }
}
