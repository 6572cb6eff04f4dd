//! Faults that destroy no safe checkpoint, so that a job must neither give one up nor stop taking them.

use std::rc::Rc;
use std::time::Duration;

use super::Saboteur;
use crate::checks;
use crate::coverage::Seen;
use crate::node::Node;
use crate::world::{Ailment, millis};

impl Saboteur {
    /// One fault strikes, once the job has work at stake that only its workers have saved.
    pub(super) async fn try_the_checkpoints(&self) {
        let (world, dice) = (self.world(), self.dice());
        while world.checks.safe_since().is_none() {
            if world.times_seen(Seen::UserLeft) > 0 {
                return;
            }
            self.process.sleep(millis(20)).await;
        }
        let stake = self.timeouts(dice.pick(&[6, 24]));
        self.process.sleep(stake).await;
        let Some(hosts) = world.checks.worker_sets_with_copies().pop() else { return };
        let members = self.workers_on(&hosts);
        world.checks.hold_jobs_to_safe_checkpoints();
        match dice.among(1..=5) {
            1 => self.restart_with_full_disks().await,
            2 => self.ail(dice.pick(&members), Ailment::Refusing).await,
            3 => self.ail(dice.pick(&members), Ailment::Unreadable).await,
            4 if members.len() == 2 => self.lose_members_while_spares_sleep(&members).await,
            _ => self.keep_workers_away(stake * 2 / 3).await,
        }
    }

    fn timeouts(&self, count: u32) -> Duration {
        count * self.world().scenario.failure_timeout
    }

    async fn restart_with_full_disks(&self) {
        self.workers().iter().for_each(|worker| worker.disk().ailment.set(Some(Ailment::Full)));
        self.process.sleep(self.timeouts(6)).await;
        self.workers().iter().for_each(|worker| worker.kill());
        self.workers().iter().for_each(|worker| worker.start());
    }

    async fn ail(&self, member: Rc<Node>, ailment: Ailment) {
        let disk = member.disk();
        disk.ailment.set(Some(ailment));
        self.process.sleep(self.timeouts(2)).await;
        let since = self.world().now();
        self.process.sleep(self.timeouts(14)).await;
        checks::saving_has_gone_on(self.world(), since);
        disk.heal();
    }

    async fn lose_members_while_spares_sleep(&self, members: &[Rc<Node>]) {
        let spares = self.workers().iter().filter(|it| members.iter().all(|member| member.host != it.host));
        let sleepers = Vec::from_iter(spares.filter_map(|spare| spare.process()));
        sleepers.iter().for_each(|process| process.pause());
        self.process.sleep(self.timeouts(6)).await;
        for member in members {
            member.kill();
            member.replace_disk(Default::default());
            member.start();
        }
        sleepers.iter().for_each(|process| process.resume());
    }

    /// The job could go on with the one worker that stays. Its leader may go too.
    async fn keep_workers_away(&self, time: Duration) {
        let (away, leader) = (&self.workers()[1..], self.leader());
        away.iter().for_each(|worker| worker.kill());
        if self.dice().one_in(2) {
            leader.kill();
            leader.start();
        }
        self.process.sleep(time).await;
        away.iter().for_each(|worker| worker.start());
    }
}
