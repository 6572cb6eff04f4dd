//! A machine with its inbox, and an executor that does only what the test tells it to.

use std::collections::VecDeque;
use std::sync::Arc;

use lockstep_control::worker::ExecutorId;
use lockstep_control::{Machine, Tick};
use lockstep_protocol::{
    AttemptPlan, CheckpointId, HeldPart, Holdings, JobSetup, Orders, PartitionId, Phase, Progress, Rank,
    Salvage, SavedFile, Stopped, ToExecutor,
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
    /// What it has of the checkpoints on the peers.
    pub held: Vec<HeldPart>,
    pub is_frozen: bool,
}

impl Executor {
    pub fn new(id: ExecutorId) -> Executor {
        let (orders, progress) = Default::default();
        Executor {
            id,
            setup: None,
            plan: None,
            rank: Rank(0),
            orders,
            progress,
            held: Vec::new(),
            is_frozen: false,
        }
    }

    pub fn partitions(&self) -> Vec<PartitionId> {
        let owners = (0..).map(PartitionId).zip(self.plan.iter().flat_map(|plan| plan.owners.iter()));
        owners.filter(|(_, owner)| **owner == self.rank).map(|(partition, _)| partition).collect()
    }

    /// Stops where it stands if it has that order, or goes on if it has not. Gives where it has stopped.
    pub fn obey_stop(&mut self) -> Option<CheckpointId> {
        let Progress { attempt, superstep, phase, .. } = self.progress;
        let stop = self.orders.stop.filter(|_| self.orders.attempt == attempt && phase == Phase::Running);
        self.progress.stopped = stop.map(|stop| Stopped { id: stop.id, superstep });
        stop.map(|_| CheckpointId { attempt, superstep })
    }

    /// Reports its holdings if it has that order. Gives the path of a file that it saves, which it does at once
    /// unless it says that it wants a permit or cannot save.
    pub fn obey_salvage(&mut self) -> Option<String> {
        let attempt = self.progress.attempt;
        let order = self.orders.salvage.filter(|_| self.orders.attempt == attempt)?;
        self.progress.holdings = Some(Box::new(Holdings { parts: self.held.clone(), ..Holdings::default() }));
        let is_held_up = self.progress.wants_permit || self.progress.cannot_save.is_some();
        let is_due = |it: &&mut HeldPart| order == Salvage::Save(it.id) && it.file.is_none() && !is_held_up;
        let (part, setup) = (self.held.iter_mut().find(is_due)?, self.setup.as_ref()?);
        let folder = CheckpointId { attempt, ..part.id }.folder(&setup.folder);
        let path = setup.key.mark(&format!("{folder}/{attempt}-{}", self.rank));
        part.file = Some(SavedFile { path: path.clone(), partitions: part.partitions.clone(), bytes: 5 });
        Some(path)
    }

    /// It loads in no time, and then stays in the superstep that it restored.
    pub fn hear(&mut self, message: ToExecutor, first_phase: Phase, last_stop: Option<CheckpointId>) {
        match message {
            ToExecutor::Setup(setup, _) => self.setup = Some(setup),
            ToExecutor::Begin(plan, rank) => {
                assert!(plan.attempt > self.progress.attempt, "an attempt is begun once");
                let stored = plan.restore.as_ref().map_or(0, |checkpoint| checkpoint.id.superstep);
                let stop = last_stop.filter(|stop| stop.attempt.0 + 1 == plan.attempt.0);
                let superstep = stop.map_or(stored, |stop| stop.superstep);
                self.progress = Progress {
                    attempt: plan.attempt,
                    phase: first_phase,
                    superstep,
                    resumed_superstep: Some(superstep),
                    ..Progress::default()
                };
                // The test says when donors have handed their states on.
                if plan.first_donor().is_some() {
                    (self.progress.phase, self.progress.resumed_superstep) = (Phase::Loading, None);
                }
                (self.plan, self.rank) = (Some(plan), rank);
            }
            ToExecutor::Orders(orders) => self.orders = orders,
            ToExecutor::Credentials(_) | ToExecutor::Peer(_) => {
                unreachable!("sockets are the driver's business")
            }
        }
    }
}
