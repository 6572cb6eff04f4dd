//! A child process whose output is kept, and which cannot outlive its test.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::process::{self, Pid, Signal};
use serde::de::DeserializeOwned;

use super::eventually;

/// A process that is slowed down must not be taken for frozen.
const LONGEST_PAUSE: Duration = Duration::from_millis(400);

/// It leads a process group, as a shell's job does, and is killed when this is dropped. A failing test
/// prints its log.
pub struct Process {
    /// It is empty unless the process is a node of a cluster.
    pub name: String,
    child: Child,
    description: String,
    stdout: File,
    stderr: File,
}

#[derive(Debug)]
pub struct Outcome {
    /// `None` after a signal.
    pub code: Option<i32>,
    pub stdout: String,
    pub stderr: String,
}

impl Process {
    pub fn spawn(mut command: Command) -> Process {
        let (stdout, stderr) = (tempfile::tempfile().unwrap(), tempfile::tempfile().unwrap());
        command.stdin(Stdio::null()).stdout(stdout.try_clone().unwrap()).stderr(stderr.try_clone().unwrap());
        let description = format!("{:?}", command.get_args().collect::<Vec<_>>()).replace("\", \"", " ");
        Process {
            name: String::new(),
            child: command.process_group(0).spawn().unwrap(),
            description,
            stdout,
            stderr,
        }
    }

    pub fn named(mut self, name: &str) -> Process {
        self.name = name.into();
        self
    }

    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Signals the whole group: a worker with its executor, or a command as a terminal would.
    pub fn signal_group(&self, signal: Signal) {
        process::kill_process_group(self.pid(), signal).unwrap();
    }

    /// Returns whether a thread of this process or of its children is running, or is waiting for a core.
    fn is_runnable(&self) -> bool {
        let of_threads = |pid: &str, file: &'static str| {
            let threads = fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
            threads.filter_map(move |thread| fs::read_to_string(thread.path().join(file)).ok())
        };
        let own = self.pid().as_raw_pid().to_string();
        let children = String::from_iter(of_threads(&own, "children"));
        let mut states = children.split_whitespace().chain([&*own]).flat_map(|pid| of_threads(pid, "stat"));
        states.any(|state| state.contains(") R "))
    }

    /// While `meanwhile` runs, the group is stopped for the first time of the cycle and runs for the second, in turn.
    ///
    /// A thread stops only once it has had a core. On a busy host that prolongs its turn, and so the pause grows with it.
    pub fn slowed_down<T>(&self, [pause, turn]: [Duration; 2], meanwhile: impl FnOnce() -> T) -> T {
        let (lasts, has_ended) = mpsc::channel::<()>();
        thread::scope(|scope| {
            scope.spawn(move || {
                while has_ended.try_recv() == Err(TryRecvError::Empty) {
                    let began = Instant::now();
                    thread::sleep(turn);
                    self.signal_group(Signal::STOP);
                    while self.is_runnable() {
                        thread::sleep(turn / 10);
                    }
                    thread::sleep(pause.mul_f64(began.elapsed().div_duration_f64(turn)).min(LONGEST_PAUSE));
                    self.signal_group(Signal::CONT);
                }
            });
            // It is dropped by a panic too.
            let _lasts = lasts;
            meanwhile()
        })
    }

    /// What it has written to standard error so far.
    pub fn log(&self) -> String {
        contents(&self.stderr)
    }

    #[track_caller]
    pub fn await_log(&self, phrase: &str) {
        let why_not = || format!("no {phrase:?} from {}", self.description);
        eventually(|| self.log().contains(phrase).then_some(()).ok_or_else(why_not));
    }

    pub fn has_exited(&mut self) -> bool {
        self.child.try_wait().unwrap().is_some()
    }

    /// Waits until a process that has been killed is gone, and its port with it.
    pub fn reap(&mut self) {
        self.child.wait().unwrap();
    }

    #[track_caller]
    pub fn finish(mut self) -> Outcome {
        self.await_exit()
    }

    /// Returns the process the usual time for each thing that it prints, and not for all of its work.
    #[track_caller]
    pub fn finish_in_steps(mut self) -> Outcome {
        while !self.has_exited() {
            let before = contents(&self.stdout);
            eventually(|| {
                let has_advanced = self.has_exited() || contents(&self.stdout) != before;
                has_advanced
                    .then_some(())
                    .ok_or_else(|| format!("{} is silent after {before}", self.description))
            });
        }
        self.finish()
    }

    #[track_caller]
    pub fn await_exit(&mut self) -> Outcome {
        let status = eventually(|| {
            self.child.try_wait().unwrap().ok_or_else(|| format!("{} runs on", self.description))
        });
        let outcome = Outcome { code: status.code(), stdout: contents(&self.stdout), stderr: self.log() };
        assert!(!outcome.stderr.contains("panicked at"), "{} panicked", self.description);
        outcome
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            let _ = process::kill_process_group(self.pid(), Signal::KILL);
            let _ = self.child.wait();
        }
        if std::thread::panicking() {
            eprintln!("---- log of {} ----\n{}", self.description, self.log());
        }
    }
}

impl Outcome {
    #[track_caller]
    pub fn succeeded(self) -> Outcome {
        self.exited_with(0, &[])
    }

    /// Asserts the exit code, and that standard error has each of the phrases.
    #[track_caller]
    pub fn exited_with(self, code: i32, phrases: &[&str]) -> Outcome {
        assert_eq!(self.code, Some(code), "{}", self.stderr);
        for phrase in phrases {
            assert!(self.stderr.contains(phrase), "{phrase:?} is not in: {}", self.stderr);
        }
        self
    }

    #[track_caller]
    pub fn json<T: DeserializeOwned>(self) -> T {
        serde_json::from_str(&self.succeeded().stdout).unwrap()
    }
}

/// Signals one process, and not its children.
pub fn signal(pid: Pid, signal: Signal) {
    process::kill_process(pid, signal).unwrap();
}

/// Leaves alone the file's offset, which the child shares.
fn contents(file: &File) -> String {
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    String::from_utf8_lossy(&bytes).into_owned()
}
