//! Tells a saved file that its disk cannot read from an error that passes.
//!
//! Such a file counts as corrupt in the end. A part of the graph is then built again. A checkpoint is given up only after
//! others have tried the file too, as with any other complaint of a member.

use std::collections::BTreeSet;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use lockstep_protocol::StorageFault;
use lockstep_store::Error;
use parking_lot::Mutex;

/// It is half the time after which the leader gives up a member that waits for its files.
const PATIENCE_TIMEOUTS: u32 = 6;

/// It serves one attempt. All files share one wait, so that several bad ones take no longer than one.
pub struct BadSectors {
    patience: Duration,
    first_failure: OnceLock<Instant>,
    failed_paths: Mutex<BTreeSet<String>>,
}

impl BadSectors {
    pub fn new(failure_timeout: Duration) -> BadSectors {
        let patience = failure_timeout * PATIENCE_TIMEOUTS;
        BadSectors { patience, first_failure: OnceLock::new(), failed_paths: Mutex::default() }
    }

    /// Returns what an error in reading the file at this path counts as.
    pub fn judge(&self, now: Instant, path: &str, error: Error) -> Error {
        if error.fault() != StorageFault::BadSector {
            return error;
        }
        let is_overdue = now > *self.first_failure.get_or_init(|| now) + self.patience;
        let has_recurred = !self.failed_paths.lock().insert(path.to_owned());
        if is_overdue && has_recurred { Error::Corrupt(format!("{path} is corrupt: {error}")) } else { error }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_corrupt_only_once_its_disk_has_failed_again_after_a_long_time() {
        let (bad_sectors, start) = (BadSectors::new(Duration::from_secs(1)), Instant::now());
        let is_corrupt = |(seconds, path, fault): (u64, &str, StorageFault)| {
            let (now, error) = (start + Duration::from_secs(seconds), Error::Unavailable(fault.told_as("")));
            matches!(bad_sectors.judge(now, path, error), Error::Corrupt(_))
        };
        let (outage, bad) = (StorageFault::Other, StorageFault::BadSector);
        let passing = [(0, "a", outage), (20, "a", bad), (25, "a", bad), (27, "a", outage), (27, "b", bad)];
        assert_eq!(passing.map(is_corrupt), [false; 5]);
        assert_eq!([(27, "a", bad), (28, "b", bad)].map(is_corrupt), [true; 2]);
    }
}
