//! Lets a test keep a job from passing a superstep. Only builds with debug assertions have this.
//!
//! `LOCKSTEP_TEST_HOLD` names a file. While that holds a number, no member begins that superstep or a later one. To its
//! peers and to the leader, the member seems to be computing.

use std::ffi::OsString;
use std::sync::LazyLock;
use std::time::Duration;
use std::{env, fs};

use lockstep_engine::Result;

use crate::member::Assignment;

static FILE: LazyLock<Option<OsString>> = LazyLock::new(|| env::var_os("LOCKSTEP_TEST_HOLD"));

/// The end of the attempt ends the wait too.
pub(super) fn await_release(assignment: &Assignment, superstep: u64) -> Result<()> {
    let held_from = || fs::read_to_string(FILE.as_ref()?).ok()?.parse::<u64>().ok();
    while held_from().is_some_and(|first| superstep >= first) {
        assignment.mesh.interrupt().wait(Duration::from_millis(10));
        assignment.mesh.interrupt().check()?;
    }
    Ok(())
}
