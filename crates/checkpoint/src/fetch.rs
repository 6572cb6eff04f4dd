//! Reads ranges of a segment from other workers: from one that has it whole, or else from its fragments.
//!
//! If a source fails, the read goes on with the next. After a large loss every fragment that is left is needed, and the network is
//! congested, so one that has failed is asked again if no other can take its place. Each worker verifies the pages that it sends.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;

use lockstep_protocol::{ErasureCode, FileName, Fragment, SegmentName, Sources};

use crate::coding::Striping;
use crate::net::client::{FileClient, Link, call_each};

/// Threads read different partitions by turns, and a read seldom ends where a stripe does.
const CACHED_STRIPES: usize = 3;

/// A reader gives a fragment up after this many failures in a row.
const MOST_FAILURES: u32 = 2;

pub(crate) struct Fetcher {
    client: FileClient,
    pub segment_bytes: u64,
    holders: VecDeque<RemoteFile>,
    /// These are sorted by code.
    fragments: Vec<RemoteFile>,
    /// Each decoded stripe has its offset in the segment. The newest is last.
    cache: VecDeque<(u64, Vec<u8>)>,
    last_failure: String,
}

struct RemoteFile {
    name: FileName,
    address: String,
    link: Option<Link>,
    failures: u32,
}

impl RemoteFile {
    fn request(&mut self, client: &FileClient, range: Range<u64>) -> io::Result<()> {
        let link = self.link.take().map_or_else(|| client.connect(&self.address), Ok)?;
        self.link.insert(link).request_range(self.name, range)
    }

    fn receive(&mut self, range: &Range<u64>, into: &mut Vec<u8>) -> io::Result<u64> {
        let (link, before) = (self.link.as_mut().expect("a request has been sent"), into.len());
        link.receive_range((range.end - range.start) as usize, into).inspect_err(|_| into.truncate(before))
    }

    /// Reads on a new connection. An earlier one may have failed only because it was idle for long.
    fn read_afresh(
        &mut self,
        client: &FileClient,
        range: &Range<u64>,
        into: &mut Vec<u8>,
    ) -> io::Result<u64> {
        self.link = None;
        self.request(client, range.clone())?;
        self.receive(range, into)
    }

    /// Completes a read whose request went out with this outcome. Returns the size of the segment.
    fn complete(
        &mut self,
        client: &FileClient,
        requested: io::Result<()>,
        range: &Range<u64>,
        into: &mut Vec<u8>,
    ) -> Result<u64, String> {
        let read = match requested.and_then(|()| self.receive(range, into)) {
            Err(error) if error.kind() != io::ErrorKind::TimedOut && self.link.is_some() => {
                self.read_afresh(client, range, into)
            }
            read => read,
        };
        self.failures = if read.is_ok() { 0 } else { self.failures + 1 };
        self.link.take_if(|_| read.is_err());
        read.map_err(|error| format!("the worker at {} failed: {error}", self.address))
    }

    fn read(&mut self, client: &FileClient, range: Range<u64>, into: &mut Vec<u8>) -> Result<u64, String> {
        let requested = self.request(client, range.clone());
        self.complete(client, requested, &range, into)
    }

    fn fragment(&self) -> Fragment {
        self.name.fragment.expect("only fragments are decoded")
    }
}

impl Fetcher {
    /// The store is not among the sources that this tries. The error says why the last one failed.
    pub fn open(client: &FileClient, segment: SegmentName, sources: &Sources) -> Result<Fetcher, String> {
        let remote = |fragment, address: &String| RemoteFile {
            name: FileName { segment, fragment },
            address: address.clone(),
            link: None,
            failures: 0,
        };
        let mut fragments = Vec::from_iter(sources.fragments.iter().map(|(it, at)| remote(Some(*it), at)));
        fragments.sort_by_key(|file| file.name);
        let mut fetcher = Fetcher {
            client: client.clone(),
            segment_bytes: 0,
            holders: sources.holders.iter().map(|address| remote(None, address)).collect(),
            fragments,
            cache: VecDeque::new(),
            last_failure: "no worker is known to have it".to_owned(),
        };
        let mut size = fetcher.read_from_holder(0..0, &mut Vec::new());
        while size.is_none()
            && let Some(file) = fetcher.fragments.iter_mut().min_by_key(|file| file.failures)
            && file.failures < MOST_FAILURES
        {
            size = file.read(client, 0..0, &mut Vec::new()).map_err(|why| fetcher.last_failure = why).ok();
        }
        match size {
            Some(segment_bytes) => Ok(Fetcher { segment_bytes, ..fetcher }),
            None => Err(fetcher.last_failure),
        }
    }

    /// Appends a range, which must lie within the segment.
    pub fn read_into(&mut self, mut range: Range<u64>, into: &mut Vec<u8>) -> Result<(), String> {
        if self.read_from_holder(range.clone(), into).is_some() {
            return Ok(());
        }
        while !range.is_empty() {
            let has_start =
                |(at, bytes): &(u64, Vec<u8>)| (*at..at + bytes.len() as u64).contains(&range.start);
            let cached = self.cache.iter().position(has_start).and_then(|nth| self.cache.remove(nth));
            if self.cache.len() == CACHED_STRIPES {
                self.cache.pop_front();
            }
            let (offset, stripe) = cached.map_or_else(|| self.decode_stripe_at(range.start), Ok)?;
            let end = range.end.min(offset + stripe.len() as u64);
            into.extend_from_slice(&stripe[(range.start - offset) as usize..(end - offset) as usize]);
            self.cache.push_back((offset, stripe));
            range.start = end;
        }
        Ok(())
    }

    fn read_from_holder(&mut self, range: Range<u64>, into: &mut Vec<u8>) -> Option<u64> {
        loop {
            match self.holders.front_mut()?.read(&self.client, range.clone(), into) {
                Ok(segment_bytes) => return Some(segment_bytes),
                Err(why) => self.last_failure = why,
            }
            self.holders.pop_front();
        }
    }

    fn decode_stripe_at(&mut self, offset: u64) -> Result<(u64, Vec<u8>), String> {
        while let Some(code) = self.fragments.first().map(|file| file.fragment().code) {
            let striping = Striping::new(code, self.segment_bytes).map_err(|error| error.to_string())?;
            let stripe = striping.stripe_at(offset);
            if let Some(shards) = self.gather(code, striping.in_fragment(stripe)) {
                let bytes = striping.decode(stripe, &shards).map_err(|error| error.to_string())?;
                return Ok((striping.in_segment(stripe).start, bytes));
            }
            self.fragments.retain(|file| file.fragment().code != code);
        }
        Err(format!("too few of its fragments are left; {}", self.last_failure))
    }

    /// Reads a range of enough distinct fragments. It prefers data fragments, which need no decoding.
    fn gather(&mut self, code: ErasureCode, range: Range<u64>) -> Option<Vec<(u8, Vec<u8>)>> {
        let mut shards = Vec::<(u8, Vec<u8>)>::new();
        while let missing @ 1.. = usize::from(code.data) - shards.len() {
            self.fragments.retain(|file| file.failures < MOST_FAILURES);
            self.fragments.sort_by_key(|file| (file.fragment().code, file.failures, file.name));
            let mut indices = BTreeSet::from_iter(shards.iter().map(|&(index, _)| index));
            let is_wanted = |file: &&mut RemoteFile| {
                file.fragment().code == code && indices.insert(file.fragment().index)
            };
            let asked = Vec::from_iter(self.fragments.iter_mut().filter(is_wanted).take(missing));
            if asked.len() < missing {
                return None;
            }
            let handshakes = asked.iter().filter(|file| file.link.is_none()).count();
            let requests =
                call_each(asked, 1, handshakes, |file| (file.request(&self.client, range.clone()), file));
            for (requested, file) in requests {
                let mut shard = Vec::new();
                match file.complete(&self.client, requested, &range, &mut shard) {
                    Ok(_) => shards.push((file.fragment().index, shard)),
                    Err(why) => self.last_failure = why,
                }
            }
        }
        Some(shards)
    }
}
