//! A worker's child process. It cannot outlive its handle, or the worker.
//!
//! It ignores SIGTERM, as does a user's binary that it turns into. Slurm and systemd send that to every process,
//! and the worker has nothing to hand over without its executor.

use std::io::{self, BufReader};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};

use lockstep_protocol::{Credentials, Progress, ToExecutor, channel};
use parking_lot::Mutex;
use rustix::process::{Signal, set_parent_process_death_signal};

use crate::event_loop::spawn;
use crate::own_program;

pub(super) struct Executor {
    /// Taken by the thread that reaps it, so that no signal can go to a pid that is another's by then.
    child: Arc<Mutex<Option<Child>>>,
    connection_sender: Sender<(ToExecutor, Option<OwnedFd>)>,
    /// The credentials that it was last sent.
    credentials: Option<Credentials>,
    /// The sizes of the worker's checkpoints on disk and in memory that it was last sent.
    kept_bytes: [u64; 2],
}

impl Executor {
    /// Call this on a thread that lasts as long as the worker: the child is killed when that thread ends.
    pub fn start(
        mut on_progress: impl FnMut(Progress) + Send + 'static,
        on_exit: impl FnOnce(String) + Send + 'static,
    ) -> io::Result<Executor> {
        let (channel, childs_end) = UnixStream::pair()?;
        let writer = channel.try_clone()?;
        let mut command = own_program::command();
        command.arg("execute").stdin(OwnedFd::from(childs_end));
        // SAFETY: between fork and exec the closure makes two system calls, and neither locks nor allocates.
        unsafe {
            command.pre_exec(|| {
                libc::signal(libc::SIGTERM, libc::SIG_IGN);
                Ok(set_parent_process_death_signal(Some(Signal::KILL))?)
            })
        };
        let (connection_sender, outgoing) = mpsc::channel();
        let executor = Executor {
            child: Arc::new(Mutex::new(Some(command.spawn()?))),
            connection_sender,
            credentials: None,
            kept_bytes: [0; 2],
        };

        let child = executor.child.clone();
        spawn("from-executor", move || {
            let mut reader = BufReader::new(channel);
            while let Ok(progress) = channel::receive(&mut reader) {
                on_progress(progress);
            }
            let mut child = child.lock().take().expect("only this thread takes the child");
            child.kill().ok();
            on_exit(child.wait().map_or_else(|error| format!("was lost: {error}"), describe));
        })
        .inspect_err(|_| {
            // A child that is never reaped keeps its id, and so makes a lack of threads last.
            if let Some(mut child) = executor.child.lock().take() {
                child.kill().and_then(|()| child.wait()).ok();
            }
        })?;
        spawn("to-executor", move || {
            let send = |(message, socket): (ToExecutor, Option<OwnedFd>)| match socket {
                Some(socket) => channel::send_with_socket(&writer, &message, socket.as_fd()),
                None => channel::send(&writer, &message),
            };
            outgoing.iter().try_for_each(send).ok();
        })?;
        Ok(executor)
    }

    /// Sends the credentials unless it has them already.
    pub fn entrust(&mut self, credentials: &Credentials) {
        if self.credentials.as_ref() != Some(credentials) {
            self.credentials = Some(credentials.clone());
            self.send(ToExecutor::Credentials(credentials.clone()), None);
        }
    }

    /// Sends the size of the worker's checkpoints if that has changed.
    pub fn update_kept_bytes(&mut self, on_disk: u64, in_memory: u64) {
        if std::mem::replace(&mut self.kept_bytes, [on_disk, in_memory]) != [on_disk, in_memory] {
            self.send(ToExecutor::KeptBytes { on_disk, in_memory }, None);
        }
    }

    pub fn send(&self, message: ToExecutor, socket: Option<OwnedFd>) {
        self.connection_sender.send((message, socket)).ok();
    }
}

impl Drop for Executor {
    fn drop(&mut self) {
        if let Some(child) = self.child.lock().as_mut() {
            child.kill().ok();
        }
    }
}

fn describe(status: ExitStatus) -> String {
    match (status.code(), status.signal()) {
        (Some(code), _) => format!("exited with code {code}"),
        (_, Some(signal)) => format!("was killed by signal {signal}"),
        _ => status.to_string(),
    }
}
