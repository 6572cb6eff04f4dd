//! Losses that a job must survive without its store: of machines or a zone with their disks, and of every process.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::Saboteur;
use crate::coverage::Seen;
use crate::node::{Node, Role};
use crate::scenario::ZONES;
use crate::world::{millis, seconds};

impl Saboteur {
    /// Each loss comes once a checkpoint has been protected since the one before was over.
    pub(super) async fn lose_disks(&self) {
        let (world, dice) = (self.world(), self.dice());
        for _ in 0..dice.among(1..=3) {
            let old_disks = Vec::from_iter(self.workers().iter().map(|worker| worker.copy_disk()));
            self.process.sleep(world.scenario.failure_timeout).await;
            let calm_since = world.now();
            while world.checks.safe_since().is_none_or(|since| since < calm_since) {
                if world.times_seen(Seen::UserLeft) > 0 {
                    return;
                }
                self.process.sleep(millis(20)).await;
            }
            self.process.sleep(dice.at_any_scale(seconds(1))).await;
            let victims = match dice.among(1..=6) {
                1 => {
                    self.restart_everything().await;
                    continue;
                }
                2 => {
                    self.reclaim_with_notice().await;
                    continue;
                }
                3 | 4 if world.scenario.has_zones => {
                    world.see(Seen::ZoneLost);
                    let zone = dice.among(0..=ZONES - 1);
                    self.workers_of(|machine| machine % ZONES == zone)
                }
                _ => self.machines_within_tolerance(),
            };
            world.checks.hold_jobs_to_safe_checkpoints();
            world.see(Seen::DiskLost);
            let are_reset = dice.one_in(2);
            victims.iter().for_each(|victim| if are_reset { victim.kill() } else { drop(victim.freeze()) });
            if dice.one_in(4) {
                self.kill(vec![self.leader()]).await;
            }
            self.process.sleep(self.duration()).await;
            for (worker, old_disk) in self.workers().iter().zip(old_disks) {
                if worker.process().is_none() {
                    worker.replace_disk(if dice.one_in(2) { old_disk } else { Default::default() });
                    worker.start_at_new_port();
                }
            }
        }
    }

    /// Returns the workers of two machines, or of a quarter of them if that is more.
    fn machines_within_tolerance(&self) -> Vec<Rc<Node>> {
        self.world().see(Seen::MachineLost);
        let machines = self.world().scenario.clusters[0].worker_machines.last().expect("it has workers") + 1;
        let mut lost = BTreeSet::new();
        while lost.len() < (machines / 4).max(2) {
            lost.insert(self.dice().among(0..=machines - 1));
        }
        self.workers_of(|machine| lost.contains(&machine))
    }

    fn workers_of(&self, is_hit: impl Fn(usize) -> bool) -> Vec<Rc<Node>> {
        let is_on_one =
            |node: &&Rc<Node>| matches!(node.role, Role::Worker { machine, .. } if is_hit(machine));
        self.workers().iter().filter(is_on_one).cloned().collect()
    }

    async fn restart_everything(&self) {
        self.world().see(Seen::EverythingKilled);
        self.world().checks.hold_jobs_to_local_checkpoints(self.world());
        self.nodes.iter().for_each(|node| node.kill());
        self.process.sleep(self.duration()).await;
        for node in &self.nodes {
            self.process.sleep(self.dice().up_to(millis(100))).await;
            node.start();
        }
    }

    /// The workers return with a whole checkpoint that the store has overtaken, and no leader remembers having released it.
    pub(super) async fn restart_on_old_disks(&self) {
        let world = self.world();
        world.await_seeing(&self.process, Seen::CheckpointLogged, seconds(60)).await;
        let old_disks = Vec::from_iter(self.workers().iter().map(|worker| worker.copy_disk()));
        for _ in 0..2 {
            world.await_seeing(&self.process, Seen::CheckpointLogged, seconds(60)).await;
        }
        world.see(Seen::EverythingKilled);
        self.nodes.iter().for_each(|node| node.kill());
        self.process.sleep(self.duration()).await;
        self.workers().iter().zip(old_disks).for_each(|(worker, disk)| worker.replace_disk(disk));
        self.nodes.iter().for_each(|node| node.start());
    }

    /// All machines but one or more are given notice, and go with their disks.
    async fn reclaim_with_notice(&self) {
        let machines = self.world().scenario.clusters[0].worker_machines.last().expect("it has workers") + 1;
        let staying = self.dice().among(1..=machines - 1);
        let victims = self.workers_of(|machine| machine >= staying);
        self.world().see(Seen::WorkerGivenNotice);
        self.world().checks.hold_jobs_to_local_checkpoints(self.world());
        let leavers = Vec::from_iter(victims.iter().filter_map(|victim| victim.give_notice()));
        self.await_leaving(&victims, &leavers).await;
        self.process.sleep(self.duration()).await;
        for victim in victims {
            victim.replace_disk(Default::default());
            victim.start();
        }
    }
}
