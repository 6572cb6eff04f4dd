//! Holds a thread that crashes or calls `exit`, so that another can say what happened.
//!
//! Such a thread may hold any lock, so it only stores a word or two and sleeps. If nobody ends the process by the
//! end of its sleep, it dies as it would have. A signal from another process is never taken for a crash.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::Duration;
use std::{fs, io, mem, ptr, thread};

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
/// Added to a signal that points at the machine.
const OF_THE_MACHINE: c_int = 1 << 16;

/// Of the first crash: the thread's id in the high half, and the signal in the low.
static FIRST: AtomicU64 = AtomicU64::new(0);
/// Where the last bus error was.
static BUS_ERROR: AtomicUsize = AtomicUsize::new(0);
static HOLD_MILLIS: AtomicU64 = AtomicU64::new(0);

pub struct Crash {
    pub thread: i32,
    /// Such as "aborted".
    pub what: &'static str,
    pub may_be_the_machines: bool,
}

pub fn first() -> Option<Crash> {
    let first = FIRST.load(Acquire);
    let signal = first as c_int & !OF_THE_MACHINE;
    let what = CRASHES.iter().find(|it| it.0 == signal).map_or("called exit", |it| it.1);
    let may_be_the_machines = first as c_int & OF_THE_MACHINE != 0
        || (signal == libc::SIGBUS && is_in_a_file_of_code(BUS_ERROR.load(Relaxed)));
    (first != 0).then_some(Crash { thread: (first >> 32) as i32, what, may_be_the_machines })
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
    if info.si_code > 0 {
        if signal == libc::SIGBUS {
            // SAFETY: a fault has an address.
            BUS_ERROR.store(unsafe { info.si_addr() }.addr(), Relaxed);
        }
        hold(if points_at_the_machine(info) { signal | OF_THE_MACHINE } else { signal });
    // SAFETY: `info` has the sender's id, since its code is not positive.
    } else if unsafe { info.si_pid() == libc::getpid() } {
        hold(signal);
    }
    // SAFETY: both may be called in a handler. The signal is delivered when this one returns.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}

/// The kernel has found bad memory, or the processor lacks an instruction.
/// `ud0`, `ud1` and `ud2` are no such instructions: compilers use them to stop a program.
fn points_at_the_machine(fault: &siginfo_t) -> bool {
    // SAFETY: the address of an illegal instruction is that of code, and one that begins with 0x0f has a second byte.
    let is_trap = || unsafe {
        let code = fault.si_addr().cast::<u8>();
        cfg!(target_arch = "x86_64") && *code == 0x0f && matches!(*code.add(1), 0xff | 0xb9 | 0x0b)
    };
    match fault.si_signo {
        libc::SIGBUS => matches!(fault.si_code, libc::BUS_MCEERR_AR | libc::BUS_MCEERR_AO),
        libc::SIGILL => !is_trap(),
        _ => false,
    }
}

/// Whether the address is in the mapping of a binary or a library. A bus error there means that its disk has failed.
fn is_in_a_file_of_code(address: usize) -> bool {
    let maps = fs::read("/proc/self/maps").unwrap_or_default();
    let maps = String::from_utf8_lossy(&maps);
    let mappings = maps.lines().filter_map(|line| {
        let [range, rights, _offset, device, inode] = line.split(' ').take(5).collect::<Vec<_>>()[..] else {
            return None;
        };
        let (start, end) = range.split_once('-')?;
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        (inode != "0").then_some((range, rights.contains('x'), (device, inode)))
    });
    let file = mappings.clone().find(|(range, ..)| range.contains(&address)).map(|(.., file)| file);
    mappings.into_iter().any(|(_, is_code, other)| is_code && Some(other) == file)
}

extern "C" fn on_exit() {
    hold(EXIT);
}

fn hold(signal: c_int) {
    let crash = (rustix::thread::gettid().as_raw_pid() as u64) << 32 | signal as u64;
    let _not_the_first = FIRST.compare_exchange(0, crash, Release, Relaxed);
    thread::sleep(Duration::from_millis(HOLD_MILLIS.load(Relaxed)));
}
