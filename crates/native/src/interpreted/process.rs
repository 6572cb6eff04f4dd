//! One Python process, which answers one request at a time.
//!
//! Its standard input is a socket, on which each request or reply follows its length, in 8 bytes. A request is a [plain](super::marshal)
//! tuple of a verb and its arguments. A reply is a plain datum and a byte of 0, or the text of an exception and a byte of 1.
//! Its standard output is a file of two words. In the first, the *cursor*, it notes which call of a batch it has come to. So a
//! call that fails, crashes or never returns can be named. It ends a batch early if the second is not 0. What it prints goes to a pipe.
//!
//! Every wait has a limit. While Python computes or sleeps, the executor's guard counts that towards the time of the call. It also
//! ends an executor whose Python is frozen. Any other limit is the caller's, which gives its [`Order`] now and then.

use std::fs::File;
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::Duration;
use std::{env, thread};

use lockstep_engine::{Caller, children, printed};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};

use super::marshal::Token;

/// Python's side refuses any other. It goes up with each change of the requests or their replies.
const INTERFACE: &str = "4";
/// Any Python can run this, and say what it lacks.
const BOOTSTRAP: &str = "\
import sys
sys.path[:] = [it for it in sys.path if it]
if sys.version_info < (3, 11): sys.exit('it is older than Python 3.11')
try: from lockstep.interpreter import serve
except ImportError as error: sys.exit('%s; run `%s -m pip install lockstep-graph`' % (error, sys.executable))
serve(sys.argv[1])";
/// The guard of a user's program looks as often.
const LOOK_GAP: Duration = Duration::from_millis(25);
const MOST_LINE_BYTES: usize = 4 << 10;

/// pip installs this binary beside the Python of its environment, which need not be the one on the path.
pub fn python() -> PathBuf {
    let beside = || Some(env::current_exe().ok()?.with_file_name("python")).filter(|python| python.exists());
    env::var_os("LOCKSTEP_PYTHON").map(PathBuf::from).or_else(beside).unwrap_or_else(|| "python3".into())
}

pub struct Process {
    id: u32,
    socket: UnixStream,
    cursor: File,
    /// Whether it has been told to end its batch.
    is_ending_batch: bool,
    /// It is `None` once Python has closed it.
    printed: Option<PipeReader>,
    /// This is the last line that it has printed, or the part of one so far.
    line: Vec<u8>,
    ending: Receiver<io::Result<ExitStatus>>,
}

pub enum Fault {
    /// The request has raised an exception, and the process can go on.
    Raised(String),
    /// The process has ended, with this last line.
    Ended(ExitStatus, String),
    /// The process has been killed, by the caller's order.
    Killed,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    Wait,
    /// Python is to answer once its present call has returned.
    EndBatch,
    Kill,
}

/// It is told the cursor now and then, and before any fault.
pub type Follow<'a> = &'a dyn Fn(usize) -> Order;

impl Process {
    pub fn start() -> io::Result<Process> {
        let mut command = Command::new(python());
        command.args(["-c", BOOTSTRAP, INTERFACE]);
        Process::spawn(command)
    }

    fn spawn(mut command: Command) -> io::Result<Process> {
        let ((socket, its_socket), (printed, its_output)) = (UnixStream::pair()?, io::pipe()?);
        let cursor = File::from(memfd_create("lockstep-cursor", MemfdFlags::CLOEXEC)?);
        cursor.write_all_at(bytemuck::bytes_of(&[u64::MAX, 0]), 0)?;
        socket.set_nonblocking(true)?;
        command.stdin(OwnedFd::from(its_socket)).stdout(cursor.try_clone()?).stderr(its_output);
        // All workers must hash a string alike, and each interpreter has one core.
        command.env("PYTHONHASHSEED", "0").env("OMP_NUM_THREADS", "1").env("OPENBLAS_NUM_THREADS", "1");
        // SAFETY: between fork and exec the closure makes one system call, and neither locks nor allocates.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        let ((started, start), (ended, ending)) = (mpsc::channel(), mpsc::channel());
        // The child is killed when the thread that started it ends, so that thread waits for it.
        thread::Builder::new().name("python".into()).spawn(move || {
            let child = command.spawn().inspect(|child| children::add(child.id()));
            drop(command);
            match child {
                Ok(mut child) => started.send(Ok(child.id())).map(|()| ended.send(child.wait()).ok()).ok(),
                Err(error) => started.send(Err(error)).ok().map(Some),
            }
        })?;
        let id = start.recv().map_err(io::Error::other)??;
        Ok(Process {
            id,
            socket,
            cursor,
            is_ending_batch: false,
            printed: Some(printed),
            line: Vec::new(),
            ending,
        })
    }

    /// The `arguments` are the bytes of so many data.
    pub fn send(
        &mut self,
        verb: &str,
        count: usize,
        arguments: &[&[u8]],
        follow: Follow,
    ) -> Result<(), Fault> {
        let mut head = vec![0; size_of::<u64>()];
        [Token::Parts(1 + count), Token::Text(verb.as_bytes())].iter().for_each(|it| it.put(&mut head));
        let length = head.len() - size_of::<u64>() + arguments.iter().map(|it| it.len()).sum::<usize>();
        head[..size_of::<u64>()].copy_from_slice(&(length as u64).to_le_bytes());
        let sent = self.end_batch(false).and_then(|()| {
            [&head[..]].iter().chain(arguments).try_for_each(|bytes| {
                self.transfer(bytes.len(), PollFlags::OUT, follow, |mut socket, done| {
                    socket.write(&bytes[done..])
                })
            })
        });
        sent.map_err(|error| self.fault(&error, follow))
    }

    /// Returns the result of the request.
    pub fn receive(&mut self, follow: Follow) -> Result<Vec<u8>, Fault> {
        let mut reply = self.read_reply(follow).map_err(|error| self.fault(&error, follow))?;
        self.read_all_printed();
        if reply.pop() == Some(0) {
            return Ok(reply);
        }
        follow(self.cursor());
        Err(Fault::Raised(String::from_utf8_lossy(&reply).into_owned()))
    }

    /// Waits for the end of a process whose socket has given this `error`.
    fn fault(&mut self, error: &io::Error, follow: Follow) -> Fault {
        while error.kind() != io::ErrorKind::TimedOut && follow(self.cursor()) != Order::Kill {
            let ending = self.ending.recv_timeout(LOOK_GAP);
            self.read_all_printed();
            if !matches!(ending, Err(RecvTimeoutError::Timeout)) {
                let status = ending.ok().and_then(Result::ok).unwrap_or(ExitStatus::from_raw(1 << 8));
                return Fault::Ended(status, String::from_utf8_lossy(&self.line).trim().to_owned());
            }
        }
        if let (Err(_), Some(process)) = (self.ending.try_recv(), Pid::from_raw(self.id.cast_signed())) {
            let _has_ended = kill_process(process, Signal::KILL);
        }
        Fault::Killed
    }

    /// Reads or writes so many `bytes` by `step`, which is told how many are done.
    fn transfer(
        &mut self,
        bytes: usize,
        awaited: PollFlags,
        follow: Follow,
        mut step: impl FnMut(&UnixStream, usize) -> io::Result<usize>,
    ) -> io::Result<()> {
        let mut done = 0;
        while done < bytes {
            match step(&self.socket, done) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(count) => done += count,
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => self.wait(awaited, follow)?,
                Err(error) => return Err(error),
            }
        }
        Ok(())
    }

    /// The order to kill comes back as a timeout.
    fn wait(&mut self, awaited: PollFlags, follow: Follow) -> io::Result<()> {
        let (mut is_held_up, mut ticks) = (false, None);
        loop {
            // The guard charges the call with this thread's sleep, unless the thread says that it waits for the machine.
            let poll = || self.poll(awaited, LOOK_GAP);
            let (is_ready, has_printed) = if is_held_up { Caller::waiting(poll) } else { poll() }?;
            if is_ready {
                return Ok(());
            }
            if has_printed {
                self.read_printed();
            }
            let state = self.state().filter(|_| !has_printed);
            is_held_up = state.is_some_and(|(is_asleep, now)| ticks.replace(now) == Some(now) && !is_asleep);
            match follow(self.cursor()) {
                Order::Wait => {}
                Order::EndBatch => self.end_batch(true)?,
                Order::Kill => return Err(io::ErrorKind::TimedOut.into()),
            }
        }
    }

    fn end_batch(&mut self, is_ending: bool) -> io::Result<()> {
        if std::mem::replace(&mut self.is_ending_batch, is_ending) == is_ending {
            return Ok(());
        }
        self.cursor.write_all_at(&u64::from(is_ending).to_le_bytes(), size_of::<u64>() as u64)
    }

    /// Returns whether Python sleeps of its own will, and its processor time so far in the kernel's ticks.
    fn state(&self) -> Option<(bool, u64)> {
        children::state_in(&format!("/proc/{}/stat", self.id))
    }

    /// Returns whether the socket is ready for what is `awaited`, and whether the pipe can be read.
    fn poll(&self, awaited: PollFlags, timeout: Duration) -> io::Result<(bool, bool)> {
        let timeout = &Timespec::try_from(timeout).map_err(io::Error::other)?;
        let mut files = vec![PollFd::new(&self.socket, awaited)];
        files.extend(self.printed.as_ref().map(|pipe| PollFd::new(pipe, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut files, Some(timeout)))?;
        let is_ready = |nth: usize| files.get(nth).is_some_and(|file| !file.revents().is_empty());
        Ok((is_ready(0), is_ready(1)))
    }

    fn read_reply(&mut self, follow: Follow) -> io::Result<Vec<u8>> {
        let mut read = |into: &mut [u8]| {
            self.transfer(into.len(), PollFlags::IN, follow, |mut socket, done| {
                socket.read(&mut into[done..])
            })
        };
        let mut length = [0; size_of::<u64>()];
        read(&mut length)?;
        let mut reply = vec![0; u64::from_le_bytes(length) as usize];
        read(&mut reply).map(|()| reply)
    }

    fn read_all_printed(&mut self) {
        while self.poll(PollFlags::IN, Duration::ZERO).is_ok_and(|it| it.1) && self.read_printed() {}
    }

    /// Returns whether the pipe may have more.
    fn read_printed(&mut self) -> bool {
        let mut buffer = [0; MOST_LINE_BYTES];
        let count = self.printed.as_mut().and_then(|pipe| pipe.read(&mut buffer).ok()).unwrap_or(0);
        self.printed.take_if(|_| count == 0);
        for piece in buffer[..count].split_inclusive(|&byte| byte == b'\n') {
            if self.line.ends_with(b"\n") || self.line.len() >= MOST_LINE_BYTES {
                self.line.clear();
            }
            self.line.extend_from_slice(piece);
            if self.line.ends_with(b"\n") || self.line.len() >= MOST_LINE_BYTES {
                printed::add(String::from_utf8_lossy(&self.line).trim_end());
            }
        }
        count == buffer.len()
    }

    fn cursor(&self) -> usize {
        let mut word = [u8::MAX; size_of::<usize>()];
        self.cursor.read_exact_at(&mut word, 0).map_or(usize::MAX, |()| usize::from_le_bytes(word))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_wait_outlasts_the_order_to_kill() {
        let unread = vec![0; 16 << 20];
        // It reads nothing, answers nothing, answers in part, or closes its socket and goes on.
        let cases = [("", &unread[..]), ("", &[]), ("printf abc >&0;", &[]), ("exec 0<&-;", &[])];
        for (script, argument) in cases {
            let mut command = Command::new("sh");
            command.args(["-c", &format!("{script} exec sleep 1000")]);
            let (mut process, looks) = (Process::spawn(command).unwrap(), std::cell::Cell::new(0));
            let follow = &|_| if looks.replace(looks.get() + 1) < 4 { Order::Wait } else { Order::Kill };
            let reply = process.send("load", 1, &[argument], follow).and_then(|()| process.receive(follow));
            assert!(matches!(reply, Err(Fault::Killed)), "{script}");
            assert_eq!(process.ending.recv().unwrap().unwrap().signal(), Some(libc::SIGKILL));
        }
    }
}
