//! An executor's view of segments: bundles that are streamed to its worker, and read in ranges from whoever has them.
//!
//! A bundle is sealed with its segment's name, and each piece has a checksum. So what a reader returns is verified from
//! end to end, whichever disks, fragments and connections it has come through.

use std::ops::Range;

use lockstep_protocol::{SegmentName, Sources};
use lockstep_store::bundle::{BundleReader, BundleWriter, Sink, Source};
use lockstep_store::{Error, Result};
use parking_lot::Mutex;

use crate::fetch::Fetcher;
use crate::net::client::{FileClient, Link};

impl FileClient {
    /// Starts a segment that the worker at `address` is to keep. The worker has it once `finish` has returned, and so does
    /// its next report. Every error is [`Error::Unavailable`].
    pub fn create_segment(&self, address: &str, name: SegmentName) -> Result<BundleWriter> {
        let mut link = self.connect(address).map_err(unkept)?;
        let link = link.begin_put(name.into(), None).map_err(unkept)?.then_some(link);
        Ok(BundleWriter::to_sink(Box::new(Put { link, bytes: 0 }), &name.to_string()))
    }

    /// Opens a segment on the workers that `sources` names, and ignores its path in the store. Opening and reading
    /// fail with [`Error::NotFound`] once too many of those workers have failed.
    pub fn open_segment(&self, name: SegmentName, sources: &Sources) -> Result<BundleReader> {
        let fetcher = Fetcher::open(self, name, sources).map_err(|why| unreadable(name, why))?;
        let source = RemoteSegment { name, bytes: fetcher.segment_bytes, fetcher: Mutex::new(fetcher) };
        BundleReader::from_source(Box::new(source), &name.to_string())
    }
}

struct Put {
    /// This is `None` if the worker has the segment already.
    link: Option<Link>,
    bytes: u64,
}

impl Sink for Put {
    fn write(&mut self, bytes: &[u8]) -> Result<()> {
        self.bytes += bytes.len() as u64;
        self.link.as_mut().map_or(Ok(()), |link| link.put(bytes)).map_err(unkept)
    }

    fn finish(self: Box<Self>) -> Result<u64> {
        self.link.map(Link::end_put).transpose().map_err(unkept).map(|_| self.bytes)
    }
}

struct RemoteSegment {
    name: SegmentName,
    bytes: u64,
    fetcher: Mutex<Fetcher>,
}

impl Source for RemoteSegment {
    fn name(&self) -> String {
        format!("segment {}", self.name)
    }

    fn bytes(&self) -> u64 {
        self.bytes
    }

    fn read_into(&self, range: Range<u64>, into: &mut Vec<u8>) -> Result<()> {
        self.fetcher.lock().read_into(range, into).map_err(|why| unreadable(self.name, why))
    }
}

fn unkept(error: std::io::Error) -> Error {
    Error::unavailable(format!("the worker did not take the checkpoint: {error}"))
}

fn unreadable(name: SegmentName, why: String) -> Error {
    Error::NotFound(format!("cannot read segment {name}: {why}"))
}
