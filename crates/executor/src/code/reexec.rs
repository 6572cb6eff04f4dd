//! How a worker's own executor turns into a user's binary.
//!
//! It fetches the binary as a member of the attempt, so the worker and its peers hear from it, however long
//! the store takes. Then it calls `exec`, and the binary inherits the channel to the worker, the orders and
//! the credentials, and makes the links. The process is the same, and so is the attempt.

use std::convert::Infallible;
use std::fs::File;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::{env, io};

use lockstep_engine::{Error, Result};
use lockstep_protocol::{Code, JobSetup, Reexec, Resources, channel};
use rustix::io::{FdFlags, fcntl_setfd};

use super::{CodeFile, in_memory};
use crate::member::{Assignment, ControlChannel};

/// Holds the number of an open file with the [`Reexec`] in it.
const VARIABLE: &str = "LOCKSTEP_HANDOVER";

/// Tries in each attempt, until the binary runs. Call this on the main thread, which alone is killed with the worker.
pub fn run(
    control_channel: &Arc<ControlChannel>,
    job: &Arc<JobSetup>,
    resources: &Resources,
    code: Code,
) -> ! {
    let mut fetched = None;
    control_channel.run_attempts(|assignment| {
        let binary = match &fetched {
            Some(binary) => binary,
            None => fetched.insert(CodeFile::fetch(assignment, resources, &job.folder, code)?),
        };
        match give(binary, control_channel, assignment, job, resources)? {}
    })
}

fn give(
    binary: &CodeFile,
    control_channel: &ControlChannel,
    assignment: &Assignment,
    job: &Arc<JobSetup>,
    resources: &Resources,
) -> Result<Infallible> {
    control_channel.between_messages(|orders, credentials| {
        assignment.check()?;
        let reexec = Reexec {
            job: job.clone(),
            resources: resources.clone(),
            plan: assignment.plan.clone(),
            rank: assignment.mesh.rank(),
            orders,
            credentials,
        };
        let Err(error) = exec(binary, &reexec);
        Err(Error::refused(format!("the program cannot start on a worker: {error}")))
    })
}

fn exec(binary: &CodeFile, reexec: &Reexec) -> io::Result<Infallible> {
    let note = in_memory(&channel::encode(reexec))?;
    fcntl_setfd(&note, FdFlags::empty())?;
    let mut command = Command::new(binary.path());
    command.arg0(&reexec.job.spec.program.name).arg("execute");
    Err(command.env(VARIABLE, note.as_raw_fd().to_string()).exec())
}

/// Returns what [`run`] left, if that started this program. Call it once.
pub fn take() -> io::Result<Option<Reexec>> {
    let Ok(note) = env::var(VARIABLE) else { return Ok(None) };
    let number = note.parse().map_err(io::Error::other)?;
    // SAFETY: `give` left this descriptor open for us, and nothing else uses it.
    channel::receive(File::from(unsafe { OwnedFd::from_raw_fd(number) })).map(Some)
}
