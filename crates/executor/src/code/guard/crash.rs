//! Holds a thread that crashes or calls `exit`, so that another can say what happened.
//!
//! Such a thread may hold any lock, so it only stores a word or two and sleeps. If nobody ends the process by the
//! end of its sleep, it dies as it would have. A signal from another process is never taken for a crash.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;
use std::{io, mem, ptr, thread};

use libc::{c_int, c_void, siginfo_t};

const CRASHES: [(c_int, &str); 6] = [
    (libc::SIGSEGV, "crashed with a segmentation fault or a stack overflow"),
    (libc::SIGBUS, "crashed with a bus error"),
    (libc::SIGILL, "crashed with an illegal instruction"),
    (libc::SIGFPE, "crashed with an arithmetic fault"),
    (libc::SIGTRAP, "crashed with a trap"),
    (libc::SIGABRT, "aborted"),
];
/// This stands for a call of `exit`, in place of a signal.
const EXIT: c_int = 0;

/// Of the first crash: the thread's id in the high half, and the signal in the low.
static FIRST: AtomicU64 = AtomicU64::new(0);
static HOLD_MILLIS: AtomicU64 = AtomicU64::new(0);

pub struct Crash {
    pub thread: i32,
    /// Such as "aborted".
    pub what: &'static str,
    /// Whether the program has called `exit`. Anything else may as well be the fault of the machine's hardware.
    pub is_exit: bool,
}

pub fn first() -> Option<Crash> {
    let first = FIRST.load(Acquire);
    let signal = CRASHES.iter().find(|it| it.0 == first as c_int);
    let (what, is_exit) = (signal.map_or("called exit", |it| it.1), signal.is_none());
    (first != 0).then_some(Crash { thread: (first >> 32) as i32, what, is_exit })
}

pub fn intercept(hold_for: Duration) -> io::Result<()> {
    HOLD_MILLIS.store(hold_for.as_millis() as u64, Relaxed);
    // SAFETY: zeros are a valid `sigaction`, with an empty mask.
    let mut action: libc::sigaction = unsafe { mem::zeroed() };
    action.sa_sigaction = on_signal as *const () as usize;
    // The standard library gives each of its threads a second stack, on which an overflow can be handled.
    action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
    // SAFETY: the handlers have the signatures that these calls expect, and neither lock nor allocate.
    let is_set = unsafe {
        CRASHES.iter().all(|&(signal, _)| libc::sigaction(signal, &action, ptr::null_mut()) == 0)
            && libc::atexit(on_exit) == 0
    };
    is_set.then_some(()).ok_or_else(io::Error::last_os_error)
}

extern "C" fn on_signal(signal: c_int, info: *mut siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel gives a valid `info`.
    let info = unsafe { &*info };
    // SAFETY: `info` has the sender's id if its code is not positive.
    if info.si_code > 0 || unsafe { info.si_pid() == libc::getpid() } {
        hold(signal);
    }
    // SAFETY: both may be called in a handler. The signal is delivered when this one returns.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

extern "C" fn on_exit() {
    hold(EXIT);
}

fn hold(signal: c_int) {
    let crash = (rustix::thread::gettid().as_raw_pid() as u64) << 32 | signal as u64;
    let _not_the_first = FIRST.compare_exchange(0, crash, Release, Relaxed);
    thread::sleep(Duration::from_millis(HOLD_MILLIS.load(Relaxed)));
}
