//! Runs an inspector, and ends it if it takes too much memory or processor time, or stands still.

use std::io::{self, BufReader, ErrorKind, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

use lockstep_protocol::channel;
use parking_lot::{Mutex, MutexGuard};
use rustix::process::{Pid, Signal, kill_process};

use super::living;
use super::report::{Finding, Report};
use crate::event_loop::spawn;
use crate::host::{self, ChildUsage};

const TICK: Duration = Duration::from_millis(10);

const FIRST_STANDSTILL: Duration = Duration::from_secs(10);

/// Listing a graph in WebGraph's format may decode all of it. That takes a small part of this.
const CPU_MICROS_A_BYTE: u64 = 10;

/// Every queued job has an inspector, and their limits must not add up. So one at a time has the *turn*, with which it may reach
/// its limit. What the others need beyond this much comes from a pool, and they are stopped only while that is used up.
const LARGE_BYTES: u64 = 64 << 20;
const POOLS_IN_LIMIT: u64 = 4;
static ROOM: Room = Room::new();

struct Room {
    turn: Mutex<()>,
    pooled_bytes: AtomicU64,
}

impl Room {
    const fn new() -> Room {
        Room { turn: Mutex::new(()), pooled_bytes: AtomicU64::new(0) }
    }
}

/// What one inspector has of the room.
struct Share<'a> {
    room: &'a Room,
    turn: Option<MutexGuard<'a, ()>>,
    pooled_bytes: u64,
}

impl Share<'_> {
    /// Returns whether an inspector of this size may run now.
    fn fits(&mut self, bytes: u64, limits: Limits) -> bool {
        let excess_bytes = bytes.saturating_sub(LARGE_BYTES);
        if excess_bytes > 0 && self.turn.is_none() {
            self.turn = self.room.turn.try_lock();
        }
        let pooled_bytes = if self.turn.is_some() { 0 } else { excess_bytes };
        self.pool(pooled_bytes) <= limits.memory_bytes / POOLS_IN_LIMIT || pooled_bytes == 0
    }

    /// Returns what all inspectors then have of the pool.
    fn pool(&mut self, bytes: u64) -> u64 {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.pooled_bytes, bytes));
        self.room.pooled_bytes.fetch_add(change, Relaxed).wrapping_add(change)
    }
}

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.pool(0);
    }
}

#[derive(Clone, Copy)]
pub(super) struct Limits {
    memory_bytes: u64,
    /// It grows with the bytes that have been read.
    cpu_time: Duration,
    standstill: Duration,
}

impl Limits {
    /// A job's first try is soon given up if it stands still, so that the job can say why it waits. A retry leaves slow storage its time.
    pub fn usual(is_first_try: bool) -> Limits {
        let (memory_bytes, minute) =
            ((host::machine_memory_bytes() / 2).min(4 << 30), Duration::from_secs(60));
        Limits {
            memory_bytes,
            cpu_time: minute,
            standstill: if is_first_try { FIRST_STANDSTILL } else { minute },
        }
    }
}

/// What became of an inspector that gave no finding, as the end of a sentence about it.
#[derive(Debug, PartialEq)]
pub(super) enum Fault {
    /// Another would end the same way.
    Lasting(String),
    /// The fault may be this machine's, or that of a mount.
    Passing(String),
}

pub(super) fn run(mut command: Command, question: Vec<u8>, limits: Limits) -> Result<Finding, Fault> {
    let unstarted = |error| Fault::Passing(format!("cannot be started: {error}"));
    let mut child = living::start(command.stdin(Stdio::piped()).stdout(Stdio::piped())).map_err(unstarted)?;
    let pipes = child.stdin.take().zip(child.stdout.take());
    let ((mut input, output), (sender, reports)) = (pipes.expect("both are pipes"), mpsc::channel());
    let listening = spawn("from-inspector", move || {
        let _its_death_shows_below = input.write_all(&question);
        let mut output = BufReader::new(output);
        loop {
            let report = channel::receive(&mut output);
            let is_last = !matches!(report, Ok(Report::Read(_)));
            if sender.send(report).is_err() || is_last {
                return;
            }
        }
    });
    let outcome = listening.map_err(unstarted).and_then(|()| follow(&mut child, &reports, limits));
    child.kill().ok();
    // A process that waits for a mount may take long to die. But one that is never reaped keeps its id, and so makes
    // a lack of threads last.
    let child = Arc::new(Mutex::new(child));
    let reap = move || drop(child.lock().wait());
    spawn("reap-inspector", reap.clone()).unwrap_or_else(|_| reap());
    living::forget_the_dead();
    outcome
}

fn follow(
    child: &mut Child,
    reports: &Receiver<io::Result<Report>>,
    limits: Limits,
) -> Result<Finding, Fault> {
    let (pid, mut share) = (Pid::from_child(child), Share { room: &ROOM, turn: None, pooled_bytes: 0 });
    let (mut read_bytes, mut before, mut still_for) = (0, ChildUsage::default(), Duration::ZERO);
    loop {
        match reports.recv_timeout(TICK) {
            Ok(Ok(Report::Done(finding))) => return Ok(finding),
            Ok(Ok(Report::Read(bytes))) => read_bytes = bytes,
            Ok(Err(error)) if error.kind() == ErrorKind::InvalidData => {
                return Err(Fault::Lasting(format!("gave an answer that cannot be used ({error})")));
            }
            Ok(Err(_)) | Err(RecvTimeoutError::Disconnected) => return Err(cause_of_death(child)),
            // Ticks are counted, and not the clock's time, so that a pause of this process is no standstill.
            Err(RecvTimeoutError::Timeout) => still_for += TICK,
        }
        let Some(usage) = host::usage_of(child.id()) else { continue };
        if std::mem::replace(&mut before, usage) != usage {
            still_for = Duration::ZERO;
        }
        let cpu_time = limits.cpu_time + Duration::from_micros(read_bytes.saturating_mul(CPU_MICROS_A_BYTE));
        if usage.memory_bytes > limits.memory_bytes {
            return Err(Fault::Lasting(format!(
                "took more than {} MiB of memory",
                limits.memory_bytes >> 20
            )));
        } else if usage.cpu_time > cpu_time {
            return Err(Fault::Lasting(format!("computed for {} s without an end", cpu_time.as_secs())));
        } else if still_for > limits.standstill {
            return Err(Fault::Passing(format!("has had no answer for {} s", limits.standstill.as_secs())));
        } else if !share.fits(usage.memory_bytes, limits) {
            kill_process(pid, Signal::STOP).ok();
            while !share.fits(usage.memory_bytes, limits) {
                thread::sleep(TICK);
            }
            kill_process(pid, Signal::CONT).ok();
        }
    }
}

fn cause_of_death(child: &mut Child) -> Fault {
    use libc::{SIGABRT, SIGFPE, SIGILL, SIGSEGV, SIGTRAP};
    const PANIC_CODE: i32 = 101;
    match child.wait() {
        Ok(status) if matches!(status.signal(), Some(SIGABRT | SIGFPE | SIGILL | SIGSEGV | SIGTRAP)) => {
            Fault::Lasting(format!("crashed ({status})"))
        }
        Ok(status) if status.code() == Some(PANIC_CODE) => Fault::Lasting("panicked".to_owned()),
        Ok(status) => Fault::Passing(format!("has ended ({status})")),
        Err(error) => Fault::Passing(format!("was lost: {error}")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const AMPLE: Limits = Limits {
        memory_bytes: 1 << 30,
        cpu_time: Duration::from_secs(600),
        standstill: Duration::from_secs(600),
    };

    /// The script stands in for a decoder that has met a hostile file.
    fn fault_of(script: &str, limits: Limits) -> Fault {
        let mut command = Command::new("sh");
        command.args(["-c", &format!("ulimit -c 0; {script}")]);
        run(command, Vec::new(), limits).err().expect("a script gives no finding")
    }

    #[test]
    fn a_crash_a_panic_a_growing_heap_and_an_endless_loop_are_lasting_faults() {
        for (script, limits, deed) in [
            ("kill -ABRT $$", AMPLE, "crashed"),
            ("exit 101", AMPLE, "panicked"),
            ("x=x; while :; do x=$x$x; done", Limits { memory_bytes: 2 * LARGE_BYTES, ..AMPLE }, "128 MiB"),
            (
                "while :; do :; done",
                Limits { cpu_time: Duration::from_millis(100), ..AMPLE },
                "without an end",
            ),
        ] {
            let fault = fault_of(script, limits);
            assert!(matches!(&fault, Fault::Lasting(it) if it.contains(deed)), "{script}: {fault:?}");
        }
    }

    #[test]
    fn a_large_inspector_waits_for_another_only_if_the_pool_has_no_room_for_it() {
        let room = Room::new();
        let [mut long, mut modest, mut huge, mut small] =
            [(); 4].map(|()| Share { room: &room, turn: None, pooled_bytes: 0 });
        assert!(long.fits(900 << 20, AMPLE) && modest.fits(200 << 20, AMPLE));
        assert!(!huge.fits(400 << 20, AMPLE) && small.fits(LARGE_BYTES, AMPLE));
        drop(long);
        assert!(huge.fits(400 << 20, AMPLE) && modest.fits(300 << 20, AMPLE));
    }

    #[test]
    fn a_kill_from_outside_and_a_call_that_never_returns_may_pass() {
        assert!(matches!(fault_of("kill -KILL $$", AMPLE), Fault::Passing(_)));
        let short_timeout = Limits { standstill: Duration::from_millis(100), ..AMPLE };
        assert_eq!(
            fault_of("exec sleep 600", short_timeout),
            Fault::Passing("has had no answer for 0 s".into())
        );
    }
}
