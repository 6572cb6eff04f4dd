//! One Python process, which answers one request at a time.
//!
//! Its standard input is a socket, on which each request or reply follows its length, in 8 bytes. A request is a [plain](super::marshal)
//! tuple of a verb and its arguments. A reply is a plain datum and a byte of 0, or the text of an exception and a byte of 1.
//! Its standard output is a file of one word, the *cursor*, in which it notes which call of a batch it has come to. So a
//! call that fails, crashes or never returns can be named. What it prints goes to a pipe.

use std::fs::File;
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{Command, ExitStatus};
use std::sync::mpsc::{self, Receiver};
use std::{env, thread};

use lockstep_engine::{Caller, children, printed};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{MemfdFlags, memfd_create};
use rustix::process::{Signal, set_parent_process_death_signal};

use super::marshal::Token;

/// Python's side refuses any other. It goes up with each change of the requests or their replies.
const INTERFACE: &str = "3";
/// Any Python can run this, and say what it lacks.
const BOOTSTRAP: &str = "\
import sys
sys.path[:] = [it for it in sys.path if it]
if sys.version_info < (3, 11): sys.exit('it is older than Python 3.11')
try: from lockstep.interpreter import serve
except ImportError as error: sys.exit('%s; run `%s -m pip install lockstep-graph`' % (error, sys.executable))
serve(sys.argv[1])";
/// The guard of a user's program looks as often.
const CURSOR_LOOK_GAP: Timespec = Timespec { tv_sec: 0, tv_nsec: 25_000_000 };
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
}

impl Process {
    pub fn start() -> io::Result<Process> {
        let ((socket, its_socket), (printed, its_output)) = (UnixStream::pair()?, io::pipe()?);
        let cursor = File::from(memfd_create("lockstep-cursor", MemfdFlags::CLOEXEC)?);
        cursor.write_all_at(&u64::MAX.to_le_bytes(), 0)?;
        let mut command = Command::new(python());
        command.args(["-c", BOOTSTRAP, INTERFACE]);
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
        Ok(Process { id, socket, cursor, printed: Some(printed), line: Vec::new(), ending })
    }

    /// The `arguments` are the bytes of so many data.
    pub fn send(&mut self, verb: &str, count: usize, arguments: &[&[u8]]) {
        let mut head = vec![0; size_of::<u64>()];
        [Token::Parts(1 + count), Token::Text(verb.as_bytes())].iter().for_each(|it| it.put(&mut head));
        let length = head.len() - size_of::<u64>() + arguments.iter().map(|it| it.len()).sum::<usize>();
        head[..size_of::<u64>()].copy_from_slice(&(length as u64).to_le_bytes());
        // If the process has ended, waiting for its reply shows that.
        let _ended = [&head[..]].iter().chain(arguments).try_for_each(|bytes| self.socket.write_all(bytes));
    }

    /// Returns the result of the request. `follow` is told the cursor now and then, and before any fault.
    pub fn receive(&mut self, follow: &dyn Fn(usize)) -> Result<Vec<u8>, Fault> {
        let reply = self.wait(follow).and_then(|()| self.read_reply());
        while self.poll(&Timespec::default()).is_ok_and(|(_, has_printed)| has_printed) && self.read_printed()
        {
        }
        let fault = match reply {
            Ok(mut reply) => match reply.pop() {
                Some(0) => return Ok(reply),
                _ => Fault::Raised(String::from_utf8_lossy(&reply).into_owned()),
            },
            Err(_) => {
                let status =
                    self.ending.recv().ok().and_then(Result::ok).unwrap_or(ExitStatus::from_raw(1 << 8));
                Fault::Ended(status, String::from_utf8_lossy(&self.line).trim().to_owned())
            }
        };
        follow(self.cursor());
        Err(fault)
    }

    fn wait(&mut self, follow: &dyn Fn(usize)) -> io::Result<()> {
        let (mut is_held_up, mut ticks) = (false, None);
        loop {
            // The guard charges the call with this thread's sleep, unless the thread says that it waits for the machine.
            let poll = || self.poll(&CURSOR_LOOK_GAP);
            let (has_replied, has_printed) = if is_held_up { Caller::waiting(poll) } else { poll() }?;
            if has_replied {
                return Ok(());
            }
            if has_printed {
                self.read_printed();
            }
            let state = self.state().filter(|_| !has_printed);
            is_held_up = state.is_some_and(|(is_asleep, now)| ticks.replace(now) == Some(now) && !is_asleep);
            follow(self.cursor());
        }
    }

    /// Returns whether Python sleeps of its own will, and its processor time so far in the kernel's ticks.
    fn state(&self) -> Option<(bool, u64)> {
        children::state_in(&format!("/proc/{}/stat", self.id))
    }

    /// Returns whether the socket can be read, and whether the pipe can.
    fn poll(&self, timeout: &Timespec) -> io::Result<(bool, bool)> {
        let mut files = vec![PollFd::new(&self.socket, PollFlags::IN)];
        files.extend(self.printed.as_ref().map(|pipe| PollFd::new(pipe, PollFlags::IN)));
        rustix::io::retry_on_intr(|| poll(&mut files, Some(timeout)))?;
        let is_ready = |nth: usize| files.get(nth).is_some_and(|file| !file.revents().is_empty());
        Ok((is_ready(0), is_ready(1)))
    }

    fn read_reply(&mut self) -> io::Result<Vec<u8>> {
        let mut length = [0; size_of::<u64>()];
        self.socket.read_exact(&mut length)?;
        let mut reply = vec![0; u64::from_le_bytes(length) as usize];
        self.socket.read_exact(&mut reply).map(|()| reply)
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
