//! SIGTERM, to one process, to several, or to all. Some are killed before they have left.

use std::rc::Rc;

use super::Saboteur;
use crate::coverage::Seen;
use crate::node::{Node, Role};
use crate::world::{Process, millis, seconds};

impl Saboteur {
    pub(super) async fn give_notice(&self) {
        let (world, dice) = (self.world(), self.dice());
        let victims = match dice.among(1..=6) {
            1..=2 => vec![self.worker()],
            3 => vec![self.victim()],
            4..=5 => vec![self.victim(), self.worker(), self.worker()],
            _ => {
                world.see(Seen::EverythingGivenNotice);
                self.nodes.clone()
            }
        };
        let mut leavers = Vec::new();
        for victim in &victims {
            let is_coordinator = victim.role == Role::Coordinator;
            world.see(if is_coordinator { Seen::CoordinatorGivenNotice } else { Seen::WorkerGivenNotice });
            leavers.extend(victim.give_notice());
            if dice.one_in(3) {
                self.process.sleep(dice.at_any_scale(millis(300))).await;
            }
        }
        if dice.one_in(4) {
            self.process.sleep(dice.at_any_scale(millis(500))).await;
            if let Some(leaver) = leavers.iter().find(|leaver| leaver.is_alive()) {
                world.see(Seen::KilledWhileLeaving);
                leaver.kill();
            }
        }
        self.await_leaving(&victims, &leavers).await;
        self.process.sleep(self.duration()).await;
        for victim in victims {
            self.process.sleep(dice.at_any_scale(seconds(2))).await;
            victim.start();
        }
    }

    pub(super) async fn await_leaving(&self, victims: &[Rc<Node>], leavers: &[Rc<Process>]) {
        // One that has lost power meanwhile never ends, but is no longer its node's.
        let is_there = |id| victims.iter().any(|victim| victim.process().is_some_and(|it| it.id == id));
        while leavers.iter().any(|leaver| is_there(leaver.id)) {
            self.process.sleep(millis(100)).await;
        }
    }
}
