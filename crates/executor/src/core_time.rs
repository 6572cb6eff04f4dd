//! What the kernel's scheduler has counted for the calling thread.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use lockstep_protocol::CoreTime;

/// It counts for the thread that has opened it.
pub struct CoreClock(Option<File>);

impl CoreClock {
    pub fn open() -> CoreClock {
        CoreClock(File::open("/proc/thread-self/schedstat").ok())
    }

    /// Both times are zero if the system does not say.
    pub fn read(&self) -> CoreTime {
        let read = |file: &File| {
            let mut line = [0; 64];
            let length = file.read_at(&mut line, 0).ok()?;
            let mut words = str::from_utf8(&line[..length]).ok()?.split(' ');
            let mut next = || words.next()?.parse().ok().map(Duration::from_nanos);
            Some(CoreTime { running: next()?, queued: next()? })
        };
        self.0.as_ref().and_then(read).unwrap_or_default()
    }
}
