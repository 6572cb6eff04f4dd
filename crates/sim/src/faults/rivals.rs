//! Losses that leave paused jobs in need of each other's workers.

use super::Saboteur;
use crate::coverage::Seen;
use crate::node::Role;
use crate::world::{millis, seconds};

impl Saboteur {
    /// Each job loses a member. Any other faults come at about the time when the younger jobs save their checkpoints.
    pub(super) async fn starve_jobs(&self) {
        let (world, dice, timeout) = (self.world(), self.dice(), self.world().scenario.failure_timeout);
        let deadline = world.now() + seconds(30);
        while world.checks.worker_sets_with_copies().len() < world.scenario.jobs.len()
            && world.now() < deadline
        {
            self.process.sleep(millis(100)).await;
        }
        self.process.sleep(dice.at_any_scale(seconds(4))).await;
        let worker_sets = world.checks.worker_sets_with_copies();
        let victims = self.workers_on(&Vec::from_iter(worker_sets.iter().map(|hosts| dice.pick(hosts))));
        world.see(Seen::WorkerKilled);
        victims.iter().for_each(|victim| victim.kill());
        if world.scenario.has_exodus {
            self.process.sleep(dice.up_to(4 * timeout)).await;
            return self.replace_all_workers().await;
        }
        self.process.sleep(4 * timeout - dice.up_to(timeout / 4) + dice.at_any_scale(seconds(2))).await;
        for _ in 0..dice.among(0..=2) {
            self.any_passing_fault().await;
        }
        self.process.sleep(dice.at_any_scale(10 * timeout)).await;
        victims.iter().for_each(|victim| victim.start());
    }

    /// No worker stays that could take states over, so they can only go to the store.
    async fn replace_all_workers(&self) {
        let workers = Vec::from_iter(self.nodes.iter().filter(|it| it.role != Role::Coordinator).cloned());
        self.world().see(Seen::WorkerGivenNotice);
        self.world().checks.hold_jobs_to_local_checkpoints(self.world());
        let leavers = Vec::from_iter(workers.iter().filter_map(|worker| worker.give_notice()));
        self.await_leaving(&workers, &leavers).await;
        workers.iter().for_each(|worker| worker.replace_disk(Default::default()));
        workers.iter().for_each(|worker| worker.start());
    }
}
