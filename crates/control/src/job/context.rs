//! What the leader gives a job for one step.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{Incarnation, WorkerInfo};

use crate::config::Config;
use crate::io::Io;
use crate::ledger::{Assignment, JobRecord};
use crate::membership::Membership;
use crate::scheduler::QueuePosition;

#[derive(Clone)]
pub(crate) struct Context<'a> {
    pub io: &'a Io,
    pub config: &'a Config,
    pub membership: &'a Membership,
    /// The workers that the scheduler offers this job, less those that are `taken`.
    pub free: Vec<&'a WorkerInfo>,
    pub queue_position: QueuePosition<'a>,
    /// The members of checkups, and of the attempts that have been proposed in this step.
    pub taken: BTreeSet<Incarnation>,
    /// See [`Membership::unlogged_size`]. The first queued job that logs it takes it.
    pub unlogged_size: Option<u32>,
    pub log_obstacle: Option<String>,
    /// Whether this leader has not seen the log lately, and may have been deposed.
    pub is_in_doubt: bool,
    /// Whether the entries of this step will be appended. Otherwise an earlier append is still on its way.
    pub is_log_ready: bool,
    /// For how long the store has answered this coordinator without a break.
    pub store_contact: Duration,
}

impl Context<'_> {
    /// Whether the job may fail for a fault that is not its own. That is so if its workers exist only for it, as those of
    /// `lockstep run` do, since nobody looks after such a cluster. Any other job waits until the fault is mended.
    pub(super) fn gives_up(&self, record: &JobRecord) -> bool {
        let is_its_own = |worker| self.membership.only_job(worker) == Some(&record.id);
        self.config.ephemeral.is_some() || self.membership.joined().any(is_its_own)
    }

    pub(super) fn take_workers(&mut self, assignment: &Assignment) {
        self.taken.extend(assignment.members.iter().map(|member| member.worker.incarnation));
        self.free.retain(|worker| !self.taken.contains(&worker.incarnation));
    }
}
