//! Keeps jobs from passing a superstep, so that a short job cannot end before a test has dealt its fault.

use std::fs;

use tempfile::NamedTempFile;

use super::Site;

/// It holds every job of its site, in every attempt, until it is released. The members stay in touch meanwhile, as they do in a
/// long superstep.
pub struct Hold(NamedTempFile);

impl Hold {
    pub fn before(superstep: u64) -> Hold {
        let file = NamedTempFile::new().unwrap();
        fs::write(&file, superstep.to_string()).unwrap();
        Hold(file)
    }

    /// Makes a site whose jobs are held.
    pub fn site(&self) -> Site {
        Site::with_env(vec![("LOCKSTEP_TEST_HOLD".into(), self.0.path().display().to_string())])
    }

    pub fn release(self) {
        self.0.close().unwrap();
    }
}
