//! A partition's bytes as they travel and as holders keep them.
//!
//! The bytes are coded in stripes, and a fragment has one *shard* of each stripe. A frame is a [`Head`] and then one shard.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeMap;
use std::io;

use lockstep_checkpoint::Striping;
use lockstep_engine::{Error, Page, PageBuffer, Result};
use lockstep_protocol::{Attempt, ErasureCode, PartitionId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// What was coded for each partition. The hashes tell one graph from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    /// The partition itself, as it was built for the survey with this hash.
    Graph(u64),
    /// The labels at the home of that number, after so many `sweeps` of the search for communities in this `input`.
    Labels { input: u64, sweeps: u64 },
}

/// The name of one coding of one partition. Only fragments with the same label are decoded together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Label {
    pub partition: PartitionId,
    /// The attempt in which it was coded.
    pub attempt: Attempt,
    pub subject: Subject,
    pub code: ErasureCode,
    pub bytes: u64,
    pub checksum: u64,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Head {
    pub label: Label,
    /// The number of the fragment.
    pub index: u8,
    pub stripe: u64,
}

/// The frames that have come for one label, by stripe and then by index.
pub type Stripes = BTreeMap<u64, BTreeMap<u8, Page>>;

impl Label {
    fn striping(self) -> io::Result<Striping> {
        Striping::new(self.code, self.bytes)
    }

    /// Returns how many shards each fragment has.
    pub fn stripes(self) -> u64 {
        self.striping().map_or(0, |striping| striping.stripes().end)
    }
}

/// Returns a frame's head and its shard.
pub fn split(frame: &[u8]) -> Result<(Head, &[u8])> {
    let fits = |(Head { label, index, stripe }, shard): &(Head, &[u8])| {
        usize::from(*index) < label.code.fragments()
            && *stripe < label.stripes()
            && label.striping().is_ok_and(|striping| striping.shard_bytes(*stripe) == shard.len())
    };
    postcard::take_from_bytes(frame).ok().filter(fits).ok_or_else(Error::malformed_frame)
}

/// Hands `send` the frames of each fragment that `is_sent` of the `bytes` that have this `label`, with that fragment's index.
pub fn encode(
    label: Label,
    bytes: &[u8],
    is_sent: impl Fn(u8) -> bool,
    send: impl Fn(u8, Vec<u8>) -> Result<()>,
) -> Result<()> {
    let failure = OnceCell::new();
    let send = |stripe, index, shard: &[u8]| {
        if !is_sent(index) {
            return Ok(());
        }
        let head = postcard::to_stdvec(&Head { label, index, stripe }).expect("a head is plain data");
        send(index, [&head, shard].concat()).map_err(|error| {
            failure.get_or_init(|| error);
            io::Error::from(io::ErrorKind::BrokenPipe)
        })
    };
    // All data shards of a stripe are read before its parity is taken.
    let current = Cell::new(0);
    let encoded = label.striping().and_then(|striping| {
        let read = |stripe, index, shard: &mut Vec<u8>| {
            let range = striping.data_shard(stripe, index);
            let [start, end] = [range.start, range.end].map(|it| bytes.len().min(it as usize));
            shard.clear();
            shard.extend_from_slice(&bytes[start..end]);
            shard.resize(striping.shard_bytes(stripe), 0);
            current.set(stripe);
            send(stripe, index, shard)
        };
        striping.encode(read, |index, shard| send(current.get(), index, shard))
    });
    encoded.map_err(|error| {
        failure.into_inner().unwrap_or_else(|| Error::broken(format!("it cannot code a partition: {error}")))
    })
}

/// Returns the bytes that have this `label`, unless a stripe has too few sound shards.
pub fn decode(label: Label, stripes: Stripes) -> Option<Vec<u8>> {
    let (striping, mut buffer) = (label.striping().ok()?, PageBuffer::default());
    let is_enough = |shards: &BTreeMap<u8, Page>| shards.len() == usize::from(label.code.data);
    if stripes.len() as u64 != label.stripes() || !stripes.values().all(is_enough) {
        return None;
    }
    let mut bytes = Vec::with_capacity(label.bytes as usize);
    for (stripe, frames) in stripes {
        let mut shards = Vec::new();
        for (index, frame) in frames {
            shards.push((index, split(frame.read(&mut buffer).ok()?).ok()?.1.to_vec()));
        }
        bytes.extend(striping.decode(stripe, &shards).ok()?);
    }
    (xxh3_64(&bytes) == label.checksum).then_some(bytes)
}
