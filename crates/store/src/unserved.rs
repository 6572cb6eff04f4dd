//! The reads that storage has not served to this process.
//!
//! Storage may lose a file's bytes and still give its size. So only the same read on another machine shows who is at fault.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use lockstep_protocol::FileRange;
use parking_lot::Mutex;

use crate::{Error, Result};

/// A read that has failed and has not been tried again for this long has been given up.
const GIVEN_UP_AFTER: Duration = Duration::from_secs(60);

/// This has the reads of all stores.
pub static UNSERVED_READS: UnservedReads = UnservedReads::new();

/// The reads that are under way, and the last that has met an outage.
pub struct UnservedReads(Mutex<Reads>);

struct Reads {
    count: u64,
    under_way: BTreeMap<u64, FileRange>,
    last_failed: Option<(FileRange, Instant)>,
}

impl UnservedReads {
    const fn new() -> UnservedReads {
        UnservedReads(Mutex::new(Reads { count: 0, under_way: BTreeMap::new(), last_failed: None }))
    }

    pub(crate) fn watch(&self, range: FileRange, read: impl FnOnce() -> Result<()>) -> Result<()> {
        let number = {
            let Reads { count, under_way, .. } = &mut *self.0.lock();
            *count += 1;
            under_way.insert(*count, range);
            *count
        };
        let result = read();
        let mut reads = self.0.lock();
        if let (Some(range), Err(Error::Unavailable(_))) = (reads.under_way.remove(&number), &result) {
            reads.last_failed = Some((range, Instant::now()));
        }
        result
    }

    /// Returns the read that has failed last, and the one that has been under way for longest.
    pub fn sample(&self, now: Instant) -> Vec<FileRange> {
        let reads = self.0.lock();
        let failed = reads.last_failed.iter().filter(|(_, at)| now - *at < GIVEN_UP_AFTER);
        failed.map(|(range, _)| range).chain(reads.under_way.values().next()).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_is_unserved_while_it_lasts_and_for_a_time_after_an_outage() {
        let reads = UnservedReads::new();
        let range = || FileRange { store_url: "/data".into(), path: "edges".into(), bytes: 4..9 };
        for (result, left) in
            [(Ok(()), 0), (Err(Error::refused("denied")), 0), (Err(Error::unavailable("lost")), 1)]
        {
            let _ = reads.watch(range(), || {
                assert_eq!(reads.sample(Instant::now()), [range()]);
                result
            });
            assert_eq!(reads.sample(Instant::now()).len(), left);
        }
        assert_eq!(reads.sample(Instant::now() + GIVEN_UP_AFTER), []);
    }
}
