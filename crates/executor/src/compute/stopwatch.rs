//! Times supersteps, and the computing within them.
//!
//! Computing is the user-mode CPU time of the pool's threads. Time not spent waiting for peers would be
//! more: it includes the kernel's work on the links, and whatever else took the core, such as a tunnel or
//! the saver. The kernel tells user mode from its own by sampling, some hundred times a second, so a
//! figure of a few hundredths of a second is only good as a mean over many members.

use std::time::{Duration, Instant};

use lockstep_engine::SCRATCH_USAGE;
use lockstep_protocol::{CoreTime, Share};

use crate::core_time::CoreClock;

/// Reading the CPU clocks wakes every thread, which a short superstep would feel.
const LAP: Duration = Duration::from_millis(100);

/// Runs over an unbroken stretch of supersteps.
pub struct Stopwatch {
    began: Instant,
    user_micros: u64,
    cores: CoreTime,
    /// All threads together have waited this long for pages.
    disk_time: Duration,
    supersteps: u64,
}

impl Stopwatch {
    pub fn start() -> Stopwatch {
        let by_thread = rayon::broadcast(|_| (user_micros(), CoreClock::open().read()));
        Stopwatch {
            user_micros: by_thread.iter().map(|it| it.0).sum::<u64>() / by_thread.len() as u64,
            cores: CoreTime {
                running: by_thread.iter().map(|it| it.1.running).sum(),
                queued: by_thread.iter().map(|it| it.1.queued).sum(),
            },
            disk_time: SCRATCH_USAGE.waited(),
            began: Instant::now(),
            supersteps: 0,
        }
    }

    pub fn count_superstep(&mut self) {
        self.supersteps += 1;
    }

    pub fn is_due(&self) -> bool {
        self.began.elapsed() >= LAP
    }

    /// Starts anew, and gives the change that adds the stretch so far to the member's figures.
    pub fn lap(&mut self) -> impl FnOnce(&mut Share) + use<> {
        let lap = std::mem::replace(self, Stopwatch::start());
        let (wall, user_micros) = (self.began - lap.began, self.user_micros - lap.user_micros);
        let disk_time = (self.disk_time - lap.disk_time) / rayon::current_num_threads() as u32;
        let running = self.cores.running.saturating_sub(lap.cores.running);
        let queued = self.cores.queued.saturating_sub(lap.cores.queued);
        move |Share { timing, cores, .. }| {
            cores.running += running;
            cores.queued += queued;
            timing.supersteps += lap.supersteps;
            timing.superstep_micros += wall.as_micros() as u64;
            timing.computing_micros += user_micros;
            timing.disk_micros += disk_time.as_micros() as u64;
        }
    }
}

fn user_micros() -> u64 {
    // SAFETY: `rusage` is plain integers, and `getrusage` writes only to the one that it is given.
    let time = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &mut usage);
        usage.ru_utime
    };
    time.tv_sec as u64 * 1_000_000 + time.tv_usec as u64
}
