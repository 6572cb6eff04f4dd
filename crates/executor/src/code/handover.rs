//! How a worker's own executor turns into a user's binary.
//!
//! It fetches the binary as a member of the attempt, so the worker hears from it and its peers are pinged,
//! however long the store takes. Then it calls `exec`, and the binary inherits the channel to the worker, the
//! links and the orders. Nobody else can tell: the process is the same, and so is the attempt.

use std::convert::Infallible;
use std::fs::File;
use std::net::TcpStream;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd, RawFd};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::Arc;
use std::{env, io};

use lockstep_engine::{Error, Result};
use lockstep_protocol::{Handover, JobSetup, Rank, Resources, channel};
use rustix::io::{FdFlags, fcntl_setfd};

use super::{CodeFile, in_memory};
use crate::assignment::Assignment;
use crate::line::Line;

/// Holds the number of an open file with the [`Handover`] in it.
const VARIABLE: &str = "LOCKSTEP_HANDOVER";

/// Call this on the main thread, which alone is killed with the worker.
pub fn give(
    binary: &CodeFile,
    line: &Line,
    assignment: &Assignment,
    job: &Arc<JobSetup>,
    resources: &Resources,
) -> Result<Infallible> {
    // A link that is half made could not be handed over.
    assignment.link()?;
    line.between_messages(|orders| {
        assignment.check()?;
        let Err(error) = assignment.mesh.lend_links(|links| -> io::Result<Infallible> {
            let handover = Handover {
                job: job.clone(),
                resources: resources.clone(),
                plan: assignment.plan.clone(),
                rank: assignment.mesh.rank(),
                orders,
                links: links.iter().map(|(peer, socket)| (*peer, socket.as_raw_fd())).collect(),
            };
            let note = in_memory(&channel::encode(&handover))?;
            for kept in links.iter().map(|(_, socket)| socket.as_fd()).chain([note.as_fd()]) {
                fcntl_setfd(kept, FdFlags::empty())?;
            }
            let mut command = Command::new(binary.path());
            command.arg0(&job.spec.program.name).arg("execute");
            Err(command.env(VARIABLE, note.as_raw_fd().to_string()).exec())
        });
        Err(Error::fatal(format!("the program cannot start on a worker: {error}")))
    })
}

/// With its links, now owned.
pub type Inheritance = (Handover, Vec<(Rank, TcpStream)>);

/// Gives what [`give`] left, if that started this program. Call it once.
pub fn take() -> io::Result<Option<Inheritance>> {
    let Ok(note) = env::var(VARIABLE) else { return Ok(None) };
    let own = |number: RawFd| {
        // SAFETY: `give` left this descriptor open for us, and names each once.
        let inherited = unsafe { OwnedFd::from_raw_fd(number) };
        fcntl_setfd(&inherited, FdFlags::CLOEXEC).map(|()| inherited)
    };
    let handover: Handover = channel::receive(File::from(own(note.parse().map_err(io::Error::other)?)?))?;
    let links = handover.links.iter().map(|&(peer, socket)| Ok((peer, own(socket)?.into())));
    let links = links.collect::<io::Result<_>>()?;
    Ok(Some((handover, links)))
}
