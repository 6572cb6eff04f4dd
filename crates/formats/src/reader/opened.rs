//! What all the splits of a file need to know of it, read once for those that are read close together.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;

use super::columns::Request;
use crate::file::encoding::Encoding;
use crate::file::{GLANCE_BYTES, InputFile, damaged};
use crate::parquet::Footer;
use crate::recognise::Format;
use crate::{Error, Result};

/// Splits are read a few files at a time, and a footer can take megabytes.
const REMEMBERED_FILES: usize = 8;

pub(crate) enum Opened {
    Text { encoding: Encoding, format: Format, first_bytes: Vec<u8> },
    Parquet(Box<Footer>),
}

impl Opened {
    /// As [`Self::read`], for a file of the table that the `request` is for.
    pub(crate) fn for_request(request: &Request, file: &InputFile, is_whole: bool) -> Result<Opened> {
        if !request.is_output() {
            return Opened::read(file, is_whole);
        }
        // A job's first id may look like the start of any format.
        Ok(Opened::Text {
            encoding: Encoding::Plain,
            format: Format::Rows,
            first_bytes: read_start(file, is_whole)?,
        })
    }

    /// As [`Self::for_request`], for a file of several splits. In a bucket, one that is named as Parquet is opened by its footer,
    /// which saves a request unless a glance has all of it. The reader of its first split must then [check its start](Self::with_start_checked).
    fn for_splits(request: &Request, file: &InputFile) -> Result<Opened> {
        if file.reads_ahead()
            && file.object.bytes > GLANCE_BYTES
            && !request.is_output()
            && Encoding::from_name(&file.object.path) == Encoding::Parquet
        {
            match Footer::read(file, Vec::new()) {
                // Its start may show that it is something else.
                Err(Error::BadInput(_)) => {}
                footer => return Ok(Opened::Parquet(Box::new(footer?))),
            }
        }
        Opened::for_request(request, file, false)
    }

    /// Returns the file as it is by its first bytes, if nobody has looked at those yet.
    pub(crate) fn with_start_checked(self: Arc<Self>, file: &InputFile) -> Result<Arc<Opened>> {
        let is_unchecked = matches!(&*self, Opened::Parquet(footer) if footer.lacks_first_bytes());
        if is_unchecked && Encoding::from_first_bytes(&read_start(file, false)?) != Encoding::Parquet {
            return Opened::read(file, false).map(Arc::new);
        }
        Ok(self)
    }

    /// `is_whole` says that one split has all of the file, which then takes one read if it is small.
    pub(crate) fn read(file: &InputFile, is_whole: bool) -> Result<Opened> {
        let mut first_bytes = read_start(file, is_whole)?;
        Ok(match Encoding::from_first_bytes(&first_bytes) {
            Encoding::Parquet => Opened::Parquet(Box::new(Footer::read(file, first_bytes)?)),
            encoding => {
                check_blocked_gzip(file, &first_bytes)?;
                let (format, named) =
                    (Format::of(file, encoding, &mut first_bytes)?, Encoding::from_name(&file.object.path));
                if encoding == Encoding::Plain && named != Encoding::Plain {
                    return Err(damaged(&file.url, named, "it starts as none does"));
                }
                Opened::Text { encoding, format, first_bytes }
            }
        })
    }
}

fn read_start(file: &InputFile, is_whole: bool) -> Result<Vec<u8>> {
    let (at_once, mut bytes) = (is_whole && file.object.bytes <= file.grain_bytes(), Vec::new());
    file.read(0..if at_once { file.object.bytes } else { GLANCE_BYTES }, &mut bytes).map(|_| bytes)
}

/// bgzip writes many small gzip members, so a file that is cut between two of them is valid gzip. But it ends a
/// whole file with one that is empty (the SAM specification, section 4.1.2).
fn check_blocked_gzip(file: &InputFile, first_bytes: &[u8]) -> Result<()> {
    const END: &[u8] = b"\x1f\x8b\x08\x04\0\0\0\0\0\xff\x06\0BC\x02\0\x1b\0\x03\0\0\0\0\0\0\0\0\0";
    if !first_bytes.starts_with(&END[..4]) || first_bytes.get(12..16) != Some(&END[12..16]) {
        return Ok(());
    }
    let (bytes, mut last_bytes) = (file.object.bytes, Vec::new());
    file.read(bytes.saturating_sub(END.len() as u64)..bytes, &mut last_bytes)?;
    if last_bytes != END {
        return Err(damaged(
            &file.url,
            Encoding::Gzip,
            "it lacks the empty block with which bgzip ends a file",
        ));
    }
    Ok(())
}

/// The files opened last, by their number in the listing.
#[derive(Default)]
pub(crate) struct RecentFiles(Mutex<VecDeque<(usize, Arc<Slot>)>>);

/// Threads that come while it is being filled share the outcome, a failure too, instead of asking in turn.
type Slot = OnceLock<Result<Arc<Opened>>>;

impl RecentFiles {
    pub(crate) fn open(&self, request: &Request, number: usize, file: &InputFile) -> Result<Arc<Opened>> {
        let slot = self.slot(number);
        slot.get_or_init(|| Opened::for_splits(request, file).map(Arc::new)).clone()
    }

    fn slot(&self, number: usize) -> Arc<Slot> {
        let mut slots = self.0.lock();
        slots.retain(|(_, slot)| !matches!(slot.get(), Some(Err(_))));
        if let Some((_, slot)) = slots.iter().find(|(other, _)| *other == number) {
            return slot.clone();
        }
        slots.truncate(REMEMBERED_FILES - 1);
        slots.push_front((number, Arc::default()));
        slots[0].1.clone()
    }
}
