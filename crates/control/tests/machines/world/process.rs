//! A machine with its inbox, and an executor that does only what the test tells it to.

use std::collections::VecDeque;
use std::sync::Arc;

use lockstep_control::worker::ExecutorId;
use lockstep_control::{Machine, Tick};
use lockstep_protocol::{
    AttemptPlan, JobSetup, Orders, PartitionId, Phase, Progress, Rank, Stopped, ToExecutor,
};

pub struct Process<M: Machine> {
    pub machine: M,
    pub inbox: VecDeque<M::Event>,
    pub is_frozen: bool,
    pub is_dead: bool,
}

impl<M: Machine> Process<M> {
    pub fn new(machine: M) -> Self {
        Process { machine, inbox: VecDeque::new(), is_frozen: false, is_dead: false }
    }

    pub fn next_action(&mut self, now: Tick) -> Option<M::Action> {
        if self.is_frozen || self.is_dead {
            return None;
        }
        self.inbox.drain(..).for_each(|event| self.machine.handle(now, event));
        self.machine.poll_action(now)
    }
}

pub struct Executor {
    pub id: ExecutorId,
    pub setup: Option<Arc<JobSetup>>,
    pub plan: Option<Arc<AttemptPlan>>,
    pub rank: Rank,
    pub orders: Orders,
    pub progress: Progress,
    pub is_frozen: bool,
}

impl Executor {
    pub fn new(id: ExecutorId) -> Executor {
        let (orders, progress) = Default::default();
        Executor { id, setup: None, plan: None, rank: Rank(0), orders, progress, is_frozen: false }
    }

    pub fn partitions(&self) -> Vec<PartitionId> {
        let owners = (0..).map(PartitionId).zip(self.plan.iter().flat_map(|plan| plan.owners.iter()));
        owners.filter(|(_, owner)| **owner == self.rank).map(|(partition, _)| partition).collect()
    }

    /// Stops where it stands if it has that order, or goes on if it has not. Returns the superstep if it has just stopped.
    pub fn obey_stop(&mut self) -> Option<u64> {
        let Progress { attempt, superstep, phase, stopped, .. } = self.progress;
        let stop = self.orders.stop.filter(|_| self.orders.attempt == attempt && phase == Phase::Running);
        self.progress.stopped = stop.map(|stop| Stopped { id: stop.id, superstep });
        stop.filter(|_| self.progress.stopped != stopped).map(|_| superstep)
    }

    /// It loads in no time, and then stays in the superstep that it restored.
    pub fn hear(&mut self, message: ToExecutor, first_phase: Phase) {
        match message {
            ToExecutor::Setup(setup, _) => self.setup = Some(setup),
            ToExecutor::Begin(plan, rank) => {
                assert!(plan.attempt > self.progress.attempt, "an attempt is begun once");
                let superstep = plan.resume_from.as_ref().map_or(0, |it| it.checkpoint.superstep);
                self.progress =
                    Progress { attempt: plan.attempt, phase: first_phase, superstep, ..Progress::default() };
                (self.plan, self.rank) = (Some(plan), rank);
            }
            ToExecutor::Orders(orders) => self.orders = orders,
            ToExecutor::KeptBytes { .. } => unreachable!("only a driver knows the sizes of files"),
            ToExecutor::Credentials(_) | ToExecutor::Peer(_) => {
                unreachable!("sockets are the driver's business")
            }
        }
    }
}
