//! The inspectors that may still run, so that a command leaves none behind when it ends.

use std::os::fd::OwnedFd;
use std::process::{Child, Command};
use std::{io, mem};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// One that waits for a mount may never die.
const DEATH_TIMEOUT: Timespec = Timespec { tv_sec: 1, tv_nsec: 0 };

static LIVING: Mutex<Vec<OwnedFd>> = Mutex::new(Vec::new());

/// Where the kernel has no descriptors for processes, the inspector dies a moment after its parent.
pub(super) fn start(command: &mut Command) -> io::Result<Child> {
    let mut living = LIVING.lock();
    let child = command.spawn()?;
    living.extend(pidfd_open(Pid::from_child(&child), PidfdFlags::empty()));
    Ok(child)
}

/// After [`end_inspectors`] this never returns, so that no thread reports their deaths as faults.
pub(super) fn forget_the_dead() {
    LIVING.lock().retain(|inspector| !dies_within(inspector, Timespec::default()));
}

/// Kills this process's inspectors and waits for them. The process must then exit, because their threads wait for good.
pub fn end_inspectors() {
    let living = LIVING.lock();
    for inspector in living.iter() {
        let _may_be_dead = pidfd_send_signal(inspector, Signal::KILL);
    }
    let _one_may_hang = living.iter().all(|inspector| dies_within(inspector, DEATH_TIMEOUT));
    mem::forget(living);
}

fn dies_within(inspector: &OwnedFd, timeout: Timespec) -> bool {
    retry_on_intr(|| poll(&mut [PollFd::new(inspector, PollFlags::IN)], Some(&timeout))) != Ok(0)
}
