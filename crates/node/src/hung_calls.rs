//! Says so when a call to a folder does not return, since the thread that made it cannot.

use std::thread;
use std::time::Duration;

use lockstep_store::calls::FOLDER_CALLS;

use crate::event_loop::spawn;

/// Looks are counted, and not the clock's time, so that a pause of this process adds nothing.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);
const LOOKS_BEFORE_COMPLAINT: u32 = 5;
const LOOKS_BETWEEN_COMPLAINTS: u32 = 60;

/// Watches for as long as the process lasts.
pub fn warn_of_hung_calls() {
    let watch = || {
        let (mut before, mut looks) = (None, 0);
        loop {
            thread::sleep(LOOK_INTERVAL);
            let oldest = FOLDER_CALLS.oldest();
            looks = if oldest == before { looks + 1 } else { 0 };
            if let Some((_, url)) =
                oldest.as_ref().filter(|_| looks % LOOKS_BETWEEN_COMPLAINTS == LOOKS_BEFORE_COMPLAINT)
            {
                tracing::warn!(
                    "waiting for {url}, which has not answered for {looks} s; check its disk or its mount"
                );
            }
            before = oldest;
        }
    };
    let _goes_without = spawn("hung-calls", watch);
}
