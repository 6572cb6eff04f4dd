//! Faults that aim at copies on peers and at moves, and the changes that make a job move its partitions.

use std::rc::Rc;

use super::Saboteur;
use crate::coverage::Seen;
use crate::node::{Node, Role};
use crate::world::{Host, millis, seconds};

/// The moments after which these faults come.
const MOMENTS: [Seen; 14] = [
    Seen::CopyBegun,
    Seen::CopyBegun,
    Seen::GraphCopyBegun,
    Seen::PeerCheckpointComplete,
    Seen::CheckpointLogged,
    Seen::TransferBegun,
    Seen::Rollback,
    Seen::ResumedFromPeers,
    Seen::MemberStopped,
    Seen::MemberStopped,
    Seen::Moved,
    Seen::Moved,
    Seen::ResumedAfterMove,
    Seen::MemberWriting,
];

impl Saboteur {
    pub(super) async fn aimed_fault(&self) {
        let (world, dice) = (self.world(), self.dice());
        self.await_running().await;
        world.await_seeing(&self.process, dice.pick(&MOMENTS), dice.up_to(seconds(6))).await;
        self.process.sleep(dice.at_any_scale(millis(60))).await;
        match dice.among(1..=25) {
            1..=3 => self.kill(vec![self.worker()]).await,
            4..=5 => {
                world.see(Seen::MachineLost);
                self.kill(self.machine()).await;
            }
            6..=7 => {
                world.see(Seen::OwnerAndHoldersKilled);
                self.kill(self.workers_on(&world.checks.keepers_of_a_segment(dice))).await;
            }
            8 => {
                world.see(Seen::AllWorkersKilled);
                self.kill(self.workers().to_vec()).await;
            }
            9..=10 => self.damage_copies().await,
            11 => self.fill_scratch_for_a_while().await,
            12 => self.bring_back_zombies().await,
            13 => self.interrupt_uploads().await,
            14 => self.replace_leaders().await,
            15..=16 => self.kill_in_turn().await,
            17..=18 => self.kill(vec![self.worker(), self.worker()]).await,
            19 => self.silence_keepers().await,
            20..=21 => self.take_network_down(&self.nodes, self.duration()).await,
            _ => self.any_passing_fault().await,
        }
    }

    /// Either all nodes are cut off from each other, or only the workers are, which still reach their coordinator.
    pub(super) async fn cause_outage(&self) {
        let (dice, timeout) = (self.dice(), self.world().scenario.failure_timeout);
        self.await_running().await;
        match dice.one_in(3) {
            true => self.take_network_down(self.workers(), dice.up_to(2 * timeout)).await,
            false => self.take_network_down(&self.nodes, dice.up_to(dice.pick(&[2, 8]) * timeout)).await,
        }
    }

    /// Waits until the job computes, and for some of its supersteps.
    async fn await_running(&self) {
        if self.world().times_seen(Seen::Superstep) == 0 {
            self.world().await_seeing(&self.process, Seen::Superstep, seconds(30)).await;
        }
        self.process.sleep(self.dice().at_any_scale(seconds(3))).await;
    }

    /// Returns the workers of one machine.
    fn machine(&self) -> Vec<Rc<Node>> {
        let machine_of = |node: &Node| match node.role {
            Role::Worker { machine, .. } => Some(machine),
            Role::Coordinator => None,
        };
        let machine = machine_of(&self.worker());
        self.workers().iter().filter(|worker| machine_of(worker) == machine).cloned().collect()
    }

    pub(super) fn workers_on(&self, hosts: &[Host]) -> Vec<Rc<Node>> {
        self.workers().iter().filter(|worker| hosts.contains(&worker.host)).cloned().collect()
    }

    /// The second worker dies while the job recovers from the loss of the first.
    async fn kill_in_turn(&self) {
        let (world, dice, first) = (self.world(), self.dice(), self.worker());
        world.see(Seen::WorkerKilled);
        first.kill();
        let moment = dice.pick(&[Seen::TransferBegun, Seen::CopyBegun, Seen::InputRead]);
        world.await_seeing(&self.process, moment, seconds(6)).await;
        self.kill(vec![self.worker()]).await;
        first.start();
    }

    /// The owner of a partition and its holder fall silent together, and may be back before the job has given them up.
    async fn silence_keepers(&self) {
        let keepers = self.workers_on(&self.world().checks.keepers_of_a_segment(self.dice()));
        let processes = Vec::from_iter(keepers.iter().flat_map(|it| [it.process(), it.executor()]).flatten());
        self.world().see(Seen::WorkerPaused);
        processes.iter().for_each(|process| process.pause());
        self.process.sleep(self.duration()).await;
        processes.iter().for_each(|process| process.resume());
    }

    /// A worker is killed too, so that the copies are needed.
    async fn damage_copies(&self) {
        self.world().see(Seen::CopyDamaged);
        let odds = self.dice().pick(&[1, 10, 50]);
        self.world().checks.damage_files(self.world(), || self.dice().one_in(odds));
        self.kill(vec![self.worker()]).await;
    }

    /// Several attempts in a row each lose an executor once a part of a checkpoint has reached the store.
    async fn interrupt_uploads(&self) {
        for _ in 0..4 {
            self.world().await_seeing(&self.process, Seen::CheckpointFileSaved, seconds(5)).await;
            self.kill_executor(&self.worker());
            self.world().await_seeing(&self.process, Seen::Rollback, seconds(5)).await;
        }
    }

    async fn fill_scratch_for_a_while(&self) {
        let victim = self.worker();
        self.world().see(Seen::ScratchFull);
        victim.scratch_faults.update(|count| count + 1);
        let duration = self.dice().up_to(seconds(3));
        for _ in 0..3 {
            victim.ask_for_room();
            self.process.sleep(duration / 3).await;
        }
        victim.scratch_faults.update(|count| count - 1);
    }

    /// Some workers sleep until the job has gone on without them. They wake with their old snapshots and copies
    /// just as all the others die.
    async fn bring_back_zombies(&self) {
        let (zombies, others): (Vec<_>, Vec<_>) =
            self.workers().iter().cloned().partition(|_| self.dice().one_in(2));
        let processes = Vec::from_iter(zombies.iter().flat_map(|it| [it.process(), it.executor()]).flatten());
        self.world().see(Seen::WorkerPaused);
        processes.iter().for_each(|process| process.pause());
        self.world().await_seeing(&self.process, Seen::Rollback, seconds(10)).await;
        self.process.sleep(self.dice().at_any_scale(seconds(2))).await;
        processes.iter().for_each(|process| process.resume());
        self.kill(others).await;
    }

    /// Each new leader knows of a move only what the one before it has logged.
    async fn replace_leaders(&self) {
        for _ in 0..self.dice().among(1..=3) {
            let leader = self.leader();
            self.world().see(Seen::CoordinatorKilled);
            leader.kill();
            self.process.sleep(self.dice().at_any_scale(seconds(1))).await;
            leader.start();
            self.world().await_seeing(&self.process, Seen::Takeover, seconds(10)).await;
            self.process.sleep(self.dice().up_to(seconds(2))).await;
        }
    }

    pub(super) async fn cause_moves(&self) {
        let (world, dice) = (self.world(), self.dice());
        if dice.one_in(3) {
            world.see(Seen::WorkerStartedLate);
            let late = &self.workers()[dice.among(1..=self.workers().len() - 1)..];
            late.iter().for_each(|worker| worker.kill());
            self.await_running().await;
            late.iter().for_each(|worker| worker.start());
        }
        for _ in 0..dice.among(1..=2) {
            self.await_running().await;
            match dice.among(1..=5) {
                1 => self.drain(vec![self.worker()]).await,
                2 => self.drain(vec![self.worker(), self.worker()]).await,
                3 => {
                    world.see(Seen::MachineGivenNotice);
                    self.drain(self.machine()).await;
                }
                _ => self.slow_down().await,
            }
        }
    }

    /// The workers are given notice, and are started again some time after they have left.
    async fn drain(&self, workers: Vec<Rc<Node>>) {
        let mut leavers = Vec::new();
        for worker in &workers {
            self.world().see(Seen::WorkerGivenNotice);
            leavers.extend(worker.give_notice());
            self.process.sleep(self.dice().at_any_scale(millis(200))).await;
        }
        self.await_leaving(&workers, &leavers).await;
        self.process.sleep(self.dice().at_any_scale(seconds(3))).await;
        workers.iter().for_each(|worker| worker.start());
    }

    async fn slow_down(&self) {
        let victim = self.worker();
        self.world().see(Seen::WorkerSlowed);
        victim.slowness.set(self.dice().pick(&[2, 2, 4]));
        if self.dice().one_in(2) {
            self.process.sleep(self.dice().up_to(seconds(10))).await;
            victim.slowness.set(1);
        }
    }
}
