//! The faults that a large cluster expects, one after another, so that each one's cost is known.

use std::rc::Rc;

use super::Saboteur;
use crate::coverage::Seen;
use crate::node::Node;
use crate::world::storage::{Ailment, Symptom};
use crate::world::{millis, seconds};

#[derive(Clone, Copy)]
enum Loss {
    Killed,
    TenKilled,
    Frozen,
    CutOff,
    /// A third of the workers that keep a segment, so that only the store has a whole checkpoint.
    KeepersKilled,
}

impl Saboteur {
    /// Members compute on without a store or a leader, so those faults come last, lest the job end first.
    pub(super) async fn strike_wide(&self) {
        let (world, dice) = (self.world(), self.dice());
        let mut losses = vec![Loss::Killed, Loss::TenKilled, Loss::Frozen, Loss::CutOff];
        let left_at_checkpoint = dice.among(2..=4);
        let mut moment = dice.pick(&[Seen::InputRead, Seen::MemberRunning]);
        while !losses.is_empty() {
            if losses.len() == left_at_checkpoint {
                moment = Seen::CheckpointLogged;
            }
            self.strike_after(moment, losses.swap_remove(dice.among(0..=losses.len() - 1))).await;
            moment = Seen::Superstep;
        }
        self.strike_after(moment, Loss::KeepersKilled).await;
        world.await_seeing(&self.process, moment, seconds(60)).await;
        world.checks.allowance.renew(std::iter::empty(), 0);
        world.see(Seen::StoreSlow);
        self.afflict(Ailment { symptom: Symptom::Slow(seconds(3)), prefix: "/", host: None }, seconds(4))
            .await;
        self.process.sleep(dice.up_to(seconds(4))).await;
        world.see(Seen::CoordinatorKilled);
        let leader = self.leader();
        leader.kill();
        self.process.sleep(dice.up_to(seconds(8))).await;
        leader.start();
    }

    /// Returns once the job has rolled back for the loss.
    async fn strike_after(&self, moment: Seen, loss: Loss) {
        let world = self.world();
        world.await_seeing(&self.process, moment, seconds(60)).await;
        self.process.sleep(self.dice().at_any_scale(millis(400))).await;
        let rollbacks = world.times_seen(Seen::Rollback);
        self.inflict(loss).await;
        if world.times_seen(Seen::Rollback) == rollbacks {
            world.await_seeing(&self.process, Seen::Rollback, seconds(60)).await;
        }
        // Long enough for the older attempt to have wound down.
        self.process.sleep(millis(100)).await;
    }

    async fn inflict(&self, loss: Loss) {
        let (world, dice) = (self.world(), self.dice());
        let some_members = |count| Vec::from_iter(self.some_members(count).into_iter().cloned());
        let (victims, attempts) = match loss {
            Loss::TenKilled => (some_members(10), 2),
            Loss::KeepersKilled => {
                let keepers = world.checks.keepers_of_a_segment(dice);
                (self.workers_on(&keepers[..keepers.len().div_ceil(3)]), 1)
            }
            _ => (some_members(1), 1),
        };
        world.checks.allowance.renew(victims.iter().map(|victim| victim.name.clone()), attempts);
        for victim in victims {
            match loss {
                Loss::Killed | Loss::TenKilled => {
                    world.see(Seen::WorkerKilled);
                    victim.kill();
                    self.process.sleep(dice.up_to(millis(80))).await;
                }
                Loss::KeepersKilled => victim.kill(),
                Loss::Frozen => {
                    world.see(Seen::WorkerPaused);
                    let (zombies, process) = (victim.freeze(), self.process.clone());
                    self.process.spawn(async move {
                        process.sleep(seconds(30)).await;
                        zombies.iter().for_each(|zombie| zombie.resume());
                    });
                }
                // It still reaches the coordinator, so only its neighbours' word tells against it.
                Loss::CutOff => {
                    world.see(Seen::WorkerCutOffForGood);
                    self.cut(&self.links(victim.host, self.workers().iter().map(|worker| worker.host)));
                }
            }
        }
    }

    pub(super) fn some_members(&self, count: usize) -> Vec<&Rc<Node>> {
        let mut members = self.world().checks.members();
        let names = (0..count).map(|_| members.swap_remove(self.dice().among(0..=members.len() - 1)));
        names.filter_map(|name| self.workers().iter().find(|worker| worker.name == name)).collect()
    }
}
