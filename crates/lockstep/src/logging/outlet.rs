//! Writing to standard error. A coordinator does that on a thread of its own, so that a reader which has stalled holds up no job.
//!
//! While that thread keeps up, a line has been written when its call returns, so an exit or a kill loses none.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::Duration;

/// Further lines are dropped and counted.
const MOST_WAITING_LINES: usize = 4096;
const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// A line, and a channel that is closed once it has been written.
type Pending = (String, Sender<()>);

static QUEUE: OnceLock<SyncSender<Pending>> = OnceLock::new();
static IS_BEHIND: AtomicBool = AtomicBool::new(false);
static DROPPED_LINES: AtomicU64 = AtomicU64::new(0);

pub fn outlast_stalled_reader() -> anyhow::Result<()> {
    let (queue, lines) = mpsc::sync_channel(MOST_WAITING_LINES);
    lockstep_store::start_thread("log", move || write_each(&lines))?;
    QUEUE.get_or_init(|| queue);
    Ok(())
}

pub fn write(line: &str) {
    let Some(queue) = QUEUE.get() else { return write_now(line) };
    let (sender, written) = mpsc::channel();
    if queue.try_send((line.to_owned(), sender)).is_err() {
        DROPPED_LINES.fetch_add(1, Relaxed);
    } else if !IS_BEHIND.load(Relaxed)
        && written.recv_timeout(STALL_TIMEOUT) == Err(RecvTimeoutError::Timeout)
    {
        IS_BEHIND.store(true, Relaxed);
    }
}

fn write_each(lines: &Receiver<Pending>) {
    while let Ok(first) = lines.recv() {
        for (line, _written) in [first].into_iter().chain(lines.try_iter()) {
            write_now(&line);
        }
        match DROPPED_LINES.swap(0, Relaxed) {
            0 => IS_BEHIND.store(false, Relaxed),
            count => tracing::warn!("{count} lines of this log are lost, because nobody was reading it"),
        }
    }
}

/// Other processes may share standard error. A reader that has gone away is no error.
fn write_now(line: &str) {
    let _ = io::stderr().write_all((lockstep_protocol::printable(line) + "\n").as_bytes());
}
