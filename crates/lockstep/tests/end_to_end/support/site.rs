//! The folder and environment in which one test runs its commands.

use std::ffi::OsStr;
use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use lockstep_protocol::{ClusterStatus, JobStatus};
use lockstep_store::Store;
use rustix::process::{self, Pid, Signal};
use tempfile::TempDir;

use super::{Outcome, Process, eventually};

/// Commands run in the site's folder, so tests name files by relative paths. Their temporary folder is
/// `tmp` within it, which also marks every descendant process as this site's.
///
/// When the last clone is dropped, those processes are killed and the folder is removed.
#[derive(Clone)]
pub struct Site {
    folder: Arc<Folder>,
    env: Vec<(String, String)>,
}

struct Folder(TempDir);

/// A living process of a site, whoever started it.
#[derive(Debug)]
pub struct Running {
    pub pid: Pid,
    /// Without the executable: the command comes first.
    pub words: Vec<String>,
}

impl Site {
    pub fn new() -> Site {
        Site::with_env(Vec::new())
    }

    pub fn with_env(env: Vec<(String, String)>) -> Site {
        let site = Site { folder: Folder(tempfile::tempdir().unwrap()).into(), env };
        fs::create_dir(site.path("tmp")).unwrap();
        site
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.0.path().join(name)
    }

    /// Opens a bucket's URL, or a folder of the site, as the site's commands would.
    pub fn store(&self, url: &str) -> Store {
        let url = if url.contains("://") { url.into() } else { self.path(url).display().to_string() };
        Store::open_with(&url, &self.env).unwrap()
    }

    pub fn write(&self, name: &str, content: impl AsRef<[u8]>) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), content).unwrap();
    }

    /// The names in a folder, hidden ones too, sorted. A missing folder has none.
    pub fn names_in(&self, folder: &str) -> Vec<String> {
        let entries = fs::read_dir(self.path(folder)).into_iter().flatten().flatten();
        let mut names: Vec<String> = entries.map(|entry| entry.file_name().into_string().unwrap()).collect();
        names.sort();
        names
    }

    /// Reads a file that `--report` wrote.
    pub fn report(&self, name: &str) -> JobStatus {
        serde_json::from_slice(&fs::read(self.path(name)).unwrap()).unwrap()
    }

    /// A command that is killed when the thread that starts it ends, even if the tests themselves are killed.
    pub fn program(&self, executable: impl AsRef<OsStr>) -> Command {
        // Asking for that in `pre_exec` would take a fork, which stalls every proxy in this process.
        let mut command = Command::new("setpriv");
        command.args(["--pdeathsig", "KILL"]).arg(executable);
        command.current_dir(self.folder.0.path()).envs(self.env.clone()).env("TMPDIR", self.path("tmp"));
        // Tests already fill the cores, so `verify` and `generate` should not each take them all.
        command.env("RAYON_NUM_THREADS", "2").env("LOCKSTEP_CREATE_STORE", "1");
        command
    }

    /// `lockstep` with these arguments, for a test that wants to change something before starting it.
    pub fn command(&self, line: &str) -> Command {
        let mut command = self.program(env!("CARGO_BIN_EXE_lockstep"));
        command.args(line.split_whitespace());
        command
    }

    pub fn spawn(&self, line: &str) -> Process {
        Process::spawn(self.command(line))
    }

    #[track_caller]
    pub fn lockstep(&self, line: &str) -> Outcome {
        self.spawn(line).finish()
    }

    /// Polls the status of the cluster of a store until `pick` finds something in it.
    #[track_caller]
    pub fn await_cluster<T>(&self, store: &str, mut pick: impl FnMut(&ClusterStatus) -> Option<T>) -> T {
        eventually(|| {
            let outcome = self.lockstep(&format!("status --json --store {store}"));
            let status = serde_json::from_str(&outcome.stdout).map_err(|_| outcome.stderr)?;
            pick(&status).ok_or(outcome.stdout)
        })
    }

    pub fn processes(&self) -> Vec<Running> {
        self.folder.processes()
    }

    /// Those that run a given command, such as `worker` or `execute`.
    pub fn processes_running(&self, command: &str) -> Vec<Running> {
        self.processes()
            .into_iter()
            .filter(|it| it.words.first().is_some_and(|word| word == command))
            .collect()
    }
}

impl Folder {
    fn processes(&self) -> Vec<Running> {
        let mark = format!("TMPDIR={}", self.0.path().join("tmp").display());
        let strings = |path: PathBuf| -> Option<Vec<String>> {
            Some(
                String::from_utf8_lossy(&fs::read(path).ok()?)
                    .split_terminator('\0')
                    .map(Into::into)
                    .collect(),
            )
        };
        let ours = |entry: fs::DirEntry| {
            let pid = Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)?;
            strings(entry.path().join("environ"))?.contains(&mark).then_some(())?;
            Some(Running { pid, words: strings(entry.path().join("cmdline"))?.get(1..)?.to_vec() })
        };
        fs::read_dir("/proc").unwrap().flatten().filter_map(ours).collect()
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        for running in self.processes() {
            let _ = process::kill_process(running.pid, Signal::KILL);
        }
    }
}

impl Running {
    pub fn option(&self, name: &str) -> Option<&str> {
        self.words.iter().skip_while(|word| *word != name).nth(1).map(String::as_str)
    }
}
