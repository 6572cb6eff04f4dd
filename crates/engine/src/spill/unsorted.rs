//! The messages that a sorter has not yet made a run of.
//!
//! They wait encoded, so that they keep nothing on the heap. A bucket sort by vertex moves only their offsets. Each bucket is
//! then decoded and sorted within the cache.

use std::cmp::Ordering;
use std::marker::PhantomData;

use lockstep_program::Datum;

use crate::Result;
use crate::cache::prefetch_past;
use crate::counting_sort::Grouped;

const MESSAGES_AHEAD: usize = 16;

/// Takes the next few messages of a sorted series, each with its vertex.
pub(super) type TakeSorted<'a, M> = &'a mut dyn FnMut(&[(u32, M)]) -> Result<()>;

#[derive(Default)]
pub(super) struct Unsorted<M> {
    encoded: Vec<u8>,
    /// This has each message's vertex, and its offset in `encoded`.
    entries: Vec<(u32, u32)>,
    decoded_bytes: usize,
    message: PhantomData<M>,
}

impl<M: Datum> Unsorted<M> {
    /// The earlier messages must take less than 4 GiB.
    #[inline]
    pub fn push(&mut self, vertex: u32, message: &M) {
        self.decoded_bytes += size_of::<(u32, M)>() + message.heap_bytes();
        self.entries.push((vertex, self.encoded.len() as u32));
        message.encode(&mut self.encoded);
    }

    /// Returns what the messages take as they are or decoded, whichever is more. One bucket may have them all.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.decoded_bytes.max(self.encoded.len() + size_of_val(&self.entries[..]))
    }

    /// Hands all messages to `take` in [`order`], and forgets them.
    pub fn drain_sorted(&mut self, take: TakeSorted<M>) -> Result<()> {
        let buckets = by_vertex(&self.entries);
        let (mut later, mut decoded) = (buckets.items.iter().skip(MESSAGES_AHEAD), Vec::new());
        for bucket in buckets.groups().filter(|bucket| !bucket.is_empty()) {
            decoded.extend(bucket.iter().map(|&(vertex, offset)| {
                later.next().inspect(|&&(_, offset)| prefetch_past(&self.encoded[..], offset as usize));
                let message = M::decode(&mut &self.encoded[offset as usize..]);
                (vertex, message.expect("a message decodes as it was encoded"))
            }));
            decoded.sort_unstable_by(order);
            take(&decoded)?;
            decoded.clear();
        }
        self.encoded.clear();
        self.entries.clear();
        self.decoded_bytes = 0;
        Ok(())
    }
}

/// Each vertex has a bucket of its own, unless there would then be more buckets than entries.
fn by_vertex(entries: &[(u32, u32)]) -> Grouped<(u32, u32)> {
    let last = u64::from(entries.iter().map(|&(vertex, _)| vertex).max().unwrap_or(0));
    let shift = (last / entries.len().max(1) as u64).checked_ilog2().map_or(0, |bits| bits + 1);
    let keyed = entries.iter().map(|&entry| ((u64::from(entry.0) >> shift) as u32, entry));
    Grouped::new(keyed, (last >> shift) as usize + 1)
}

#[inline]
pub(super) fn order<M: Datum>(a: &(u32, M), b: &(u32, M)) -> Ordering {
    a.0.cmp(&b.0).then_with(|| a.1.order(&b.1))
}
