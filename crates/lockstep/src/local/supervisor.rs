//! Starts, restarts and reaps the processes of a local cluster.
//!
//! Each child leads a process group of its own. A terminal's Ctrl-C therefore reaches only this
//! process, which still has a cluster to cancel its job on, and one signal ends a worker together with
//! its executor.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io::{self, PipeWriter};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;

use anyhow::Result;
use lockstep_node::own_program;
use parking_lot::Mutex;
use rustix::io::Errno;
use rustix::process::{self, Pid, Signal, WaitOptions};

use super::sweeper::Sweeper;
use crate::logging;

/// With two more for each worker. Past that, something is killing whatever is started.
const BASE_RESTARTS: u32 = 32;

pub struct Lineup {
    pub store_url: String,
    pub workers: u32,
    pub coordinator_options: Vec<OsString>,
    pub worker_options: Vec<OsString>,
    pub quiet: bool,
}

/// A process can have only one, since it reaps every child. Dropping it waits for the processes of the cluster, but
/// not for children that this process has inherited, such as a `tee` that reads its output.
pub struct Supervisor {
    family: Arc<Mutex<Family>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Role {
    Coordinator,
    Worker,
}

struct Family {
    lineup: Lineup,
    /// `None` once the cluster is stopping.
    lifeline: Option<PipeWriter>,
    living: HashMap<Pid, (Role, String)>,
    /// The leader of every process group that has been started, living or not.
    groups: Vec<Pid>,
    has_founded: bool,
    workers_started: u32,
    restarts_left: u32,
    raise: Box<dyn Fn(Alarm) + Send>,
}

impl Supervisor {
    /// Call this and [`Self::replace_lost_workers`] on the main thread: a child dies with the thread
    /// that started it.
    pub fn start(
        lineup: Lineup,
        sweeper: Sweeper,
        raise: impl Fn(Alarm) + Send + 'static,
    ) -> Result<Supervisor> {
        // Orphaned executors become our children, so that we can wait for them too.
        process::set_child_subreaper(Some(process::getpid()))?;
        let workers = lineup.workers;
        let family = Arc::new(Mutex::new(Family {
            lineup,
            lifeline: Some(sweeper.lifeline),
            living: HashMap::new(),
            groups: vec![sweeper.pid],
            has_founded: false,
            workers_started: 0,
            restarts_left: BASE_RESTARTS.saturating_add(workers.saturating_mul(2)),
            raise: Box::new(raise),
        }));
        let mut starting = family.lock();
        starting.start(Role::Coordinator);
        (0..workers).all(|_| starting.start(Role::Worker));
        drop(starting);
        let supervisor = Supervisor { family: family.clone() };
        lockstep_store::start_thread("reaper", move || reap(&family))?;
        Ok(supervisor)
    }

    pub fn has_coordinator(&self) -> bool {
        self.family.lock().count(Role::Coordinator) > 0
    }

    pub fn replace_lost_workers(&self) {
        let mut family = self.family.lock();
        (family.count(Role::Worker)..family.lineup.workers).all(|_| family.restart(Role::Worker));
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        let mut family = self.family.lock();
        family.lifeline = None;
        family.living.drain().for_each(|(leader, _)| kill_group(leader));
        for &group in &family.groups {
            while matches!(process::waitpgid(group, WaitOptions::empty()), Ok(_) | Err(Errno::INTR)) {}
        }
    }
}

/// Returns once the cluster is stopping.
fn reap(family: &Mutex<Family>) {
    while family.lock().lifeline.is_some() {
        match process::wait(WaitOptions::empty()) {
            Ok(Some((pid, status))) => family.lock().bury(pid, ExitStatus::from_raw(status.as_raw())),
            Ok(None) | Err(Errno::INTR) => {}
            Err(_) => return,
        }
    }
}

fn kill_group(leader: Pid) {
    // It fails only if the group is already empty.
    let _ = process::kill_process_group(leader, Signal::KILL);
}

impl Family {
    fn count(&self, role: Role) -> u32 {
        self.living.values().filter(|child| child.0 == role).count() as u32
    }

    fn bury(&mut self, pid: Pid, status: ExitStatus) {
        let Some((role, name)) = self.living.remove(&pid) else { return };
        kill_group(pid);
        // These are our own codes for "I cannot serve, and have said why". Another try would end alike.
        if matches!(status.code(), Some(1 | 2)) {
            return (self.raise)(Alarm::Broken(format!("{name} gave up, for the reason above")));
        }
        match status.success() {
            true => tracing::info!("{name} has left"),
            false => tracing::warn!("lost {name} ({status})"),
        }
        if role == Role::Coordinator {
            self.restart(role);
        }
    }

    /// Like [`Self::start`], within the allowance.
    fn restart(&mut self, role: Role) -> bool {
        if self.restarts_left == 0 {
            let reason = "the cluster's processes keep dying; is the machine out of memory?";
            (self.raise)(Alarm::Broken(reason.into()));
            return false;
        }
        self.restarts_left -= 1;
        self.start(role)
    }

    /// Raises an alarm and returns false if it cannot.
    fn start(&mut self, role: Role) -> bool {
        let mut command = own_program::command();
        command.env(lockstep_store::LOCAL_CLUSTER_VARIABLE, "1");
        let store = ["--store", &self.lineup.store_url];
        let name = match role {
            Role::Coordinator => {
                command.arg("coordinator").args(store).args(&self.lineup.coordinator_options);
                // A successor that finds no store has lost its disk.
                command.args((!std::mem::replace(&mut self.has_founded, true)).then_some("--create-store"));
                "the coordinator".to_owned()
            }
            Role::Worker => {
                self.workers_started += 1;
                // Names must be unique within a store, which another local cluster may share.
                let name = format!("local{}-{}", std::process::id(), self.workers_started);
                command
                    .arg("worker")
                    .args(store)
                    .args(["--name", &name, "--one-off-name"])
                    .args(&self.lineup.worker_options);
                name
            }
        };
        if self.lineup.quiet && std::env::var_os(logging::FILTER_VARIABLE).is_none() {
            command.env(logging::FILTER_VARIABLE, logging::QUIET);
        }
        let lifeline = self.lifeline.as_ref().expect("a stopping cluster has no child to replace");
        match spawn_dependant(command, lifeline) {
            Ok(pid) => {
                self.groups.push(pid);
                self.living.insert(pid, (role, name)).is_none()
            }
            Err(error) => {
                (self.raise)(Alarm::Broken(format!("cannot start {name}: {error}")));
                false
            }
        }
    }
}

/// Starts a child that the kernel kills when this thread ends, even if the child is stopped.
fn spawn_dependant(mut command: Command, lifeline: &PipeWriter) -> io::Result<Pid> {
    let parent = process::getpid();
    let die_with_parent = move || {
        process::set_parent_process_death_signal(Some(Signal::KILL))?;
        // The parent may have died before the line above took effect.
        if process::getppid() == Some(parent) { Ok(()) } else { Err(Errno::SRCH.into()) }
    };
    // SAFETY: between fork and exec the closure makes two system calls, and neither allocates nor locks.
    unsafe { command.pre_exec(die_with_parent) };
    let child = command.stdin(Stdio::null()).stdout(lifeline.try_clone()?).process_group(0).spawn()?;
    Ok(Pid::from_child(&child))
}

/// A reason to stop a local cluster.
pub enum Alarm {
    /// Ctrl-C.
    Interrupted,
    /// SIGTERM, as a machine sends when it shuts down.
    Terminated,
    /// A process refused to serve, or they keep dying.
    Broken(String),
}
