//! The vertices that have messages, lowest priority first: a radix heap (Ahuja et al., 1990) that gives out batches.
//!
//! Bucket `b` holds the entries whose key first differs from the floor in bit `b - 1`, and bucket 0 those
//! at the floor. It needs no scale, so priorities may span any number of decades.

use serde::{Deserialize, Serialize};

/// A batch is not in order within itself, so it is kept to this share of the queue, and to this size.
const BATCH_SHARE: usize = 16;
const BATCH_ENTRIES: usize = 64;
/// The room that an emptied bucket keeps.
const KEPT_ENTRIES: usize = 4096;
const BUCKETS: usize = 65;

/// A priority as a number of the same order, NaN included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Key(u64);

impl Key {
    pub const LEAST: Key = Key(0);
    pub const MOST: Key = Key(u64::MAX);

    #[inline]
    pub fn of(priority: f64) -> Key {
        let bits = priority.to_bits();
        Key(bits ^ ((bits as i64 >> 63) as u64 | 1 << 63))
    }

    pub fn priority(self) -> f64 {
        f64::from_bits(self.0 ^ ((!self.0 as i64 >> 63) as u64 | 1 << 63))
    }
}

#[derive(Clone, Copy)]
#[repr(C, packed(4))]
pub struct QueueEntry {
    pub key: Key,
    pub vertex: u32,
}

pub struct Queue {
    buckets: [Vec<QueueEntry>; BUCKETS],
    /// The least key in each bucket.
    least: [Key; BUCKETS],
    /// A bit for each bucket that has entries.
    occupied: u128,
    floor: Key,
    len: usize,
}

impl Default for Queue {
    fn default() -> Queue {
        let (buckets, least) = ([const { Vec::new() }; BUCKETS], [Key::MOST; BUCKETS]);
        Queue { buckets, least, occupied: 0, floor: Key::LEAST, len: 0 }
    }
}

impl Queue {
    /// Returns a queue of the `count` lowest `entries`, and the lowest key among the rest.
    pub fn of_lowest(entries: &mut dyn Iterator<Item = (Key, u32)>, count: usize) -> (Queue, Option<Key>) {
        let mut entries = entries.map(|(key, vertex)| QueueEntry { key, vertex });
        let (mut kept, mut rest_from) = (Vec::<QueueEntry>::new(), None);
        loop {
            let is_candidate = |entry: &QueueEntry| rest_from.is_none_or(|from| from > { entry.key });
            kept.extend(entries.by_ref().filter(is_candidate).take(2 * count - kept.len()));
            if kept.len() <= count {
                break;
            }
            rest_from = Some(kept.select_nth_unstable_by_key(count, |entry| entry.key).1.key);
            kept.truncate(count);
        }
        let mut queue = Queue::default();
        // The list shrinks as the queue grows, so that no entry is held twice.
        while !kept.is_empty() {
            kept.drain(kept.len() * 7 / 8..).for_each(|entry| queue.push(entry.key, entry.vertex));
            kept.shrink_to_fit();
        }
        (queue, rest_from)
    }

    /// A key below the floor counts as at the floor.
    #[inline]
    pub fn push(&mut self, key: Key, vertex: u32) {
        self.len += 1;
        self.place(QueueEntry { key: key.max(self.floor), vertex });
    }

    /// Makes room for keys from `floor` on.
    pub fn lower_floor(&mut self, floor: Key) {
        if floor < self.floor {
            // The higher buckets are the same from either floor.
            let unsettled = self.bucket_of(floor);
            self.floor = floor;
            for bucket in 0..unsettled {
                self.take(bucket, Vec::new()).into_iter().for_each(|entry| self.place(entry));
            }
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn lowest(&self) -> Option<Key> {
        self.least.get(self.occupied.trailing_zeros() as usize).copied()
    }

    /// Replaces `batch` with some of the lowest entries, none of them above `threshold`. Tells whether there are any.
    pub fn pop(&mut self, threshold: Key, batch: &mut Vec<QueueEntry>) -> bool {
        while let Some(lowest) = self.lowest().filter(|&lowest| lowest <= threshold) {
            let bucket = self.occupied.trailing_zeros() as usize;
            let highest = Key(self.floor.0 | ((1u128 << bucket) - 1) as u64);
            batch.clear();
            batch.shrink_to(KEPT_ENTRIES);
            *batch = self.take(bucket, std::mem::take(batch));
            let is_small = batch.len() <= (self.len / BATCH_SHARE).clamp(1, BATCH_ENTRIES);
            if bucket == 0 || (is_small && highest <= threshold) {
                self.len -= batch.len();
                return true;
            }
            self.floor = lowest;
            batch.iter().for_each(|&entry| self.place(entry));
        }
        false
    }

    #[inline]
    fn bucket_of(&self, key: Key) -> usize {
        64 - (key.0 ^ self.floor.0).leading_zeros() as usize
    }

    #[inline]
    fn place(&mut self, entry: QueueEntry) {
        let bucket = self.bucket_of(entry.key);
        self.buckets[bucket].push(entry);
        self.least[bucket] = self.least[bucket].min(entry.key);
        self.occupied |= 1 << bucket;
    }

    fn take(&mut self, bucket: usize, empty: Vec<QueueEntry>) -> Vec<QueueEntry> {
        self.least[bucket] = Key::MOST;
        self.occupied &= !(1 << bucket);
        std::mem::replace(&mut self.buckets[bucket], empty)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_keep_the_order_of_priorities() {
        let priorities = [f64::NEG_INFINITY, -2.5, -1e-300, 0.0, 5e-324, 1.0, 1e300, f64::INFINITY];
        assert!(priorities.map(Key::of).is_sorted_by(|a, b| a < b));
        assert_eq!(priorities.map(|priority| Key::of(priority).priority()), priorities);
    }

    #[test]
    fn only_the_lowest_entries_are_queued() {
        for (count, rest_from) in
            [(1, Some(Key(1))), (37, Some(Key(37))), (999, Some(Key(999))), (1000, None)]
        {
            let mut entries = (0..1000).map(|nth| (nth * 7 + 500) % 1000).map(|it| (Key(it), it as u32));
            let ((mut queue, rest), mut batch) = (Queue::of_lowest(&mut entries, count), Vec::new());
            assert_eq!((queue.len(), rest), (count, rest_from));
            while queue.pop(Key(count as u64 - 1), &mut batch) {}
            assert_eq!(queue.len(), 0);
        }
    }

    #[test]
    fn entries_leave_lowest_first_and_up_to_the_threshold_also_after_the_floor_is_lowered() {
        let (mut queue, mut batch) = (Queue::default(), Vec::new());
        let key = |vertex: u32| Key::of(u64::from(vertex).pow(5) as f64);
        let mut drain = |queue: &mut Queue, last: u32| {
            let mut vertices = Vec::new();
            while queue.pop(key(last), &mut batch) {
                batch.sort_by_key(|entry| entry.vertex);
                vertices.extend(batch.iter().map(|entry| entry.vertex));
            }
            vertices
        };
        (0..3000).map(|nth| 1000 + nth * 7 % 3000).for_each(|vertex| queue.push(key(vertex), vertex));
        assert!(drain(&mut queue, 1999).into_iter().eq(1000..2000));
        queue.lower_floor(key(500));
        (500..2000).rev().for_each(|vertex| queue.push(key(vertex), vertex));
        assert!(drain(&mut queue, 3998).into_iter().eq(500..3999));
        assert_eq!((queue.len(), queue.lowest()), (1, Some(key(3999))));
    }
}
