//! Each coordinator is cut off from some of the workers. The lead may move only to one that reaches more.

use std::collections::BTreeMap;

use super::Saboteur;
use crate::checks::judge;
use crate::coverage::Seen;
use crate::world::seconds;

const LOOKS_IN_A_TIMEOUT: u32 = 4;
const WATCHED_TIMEOUTS: u32 = 20;

impl Saboteur {
    /// In the end one standby reaches all workers, and the job can finish only under that one.
    pub(super) async fn divide_coordinators(&self) {
        let (world, dice) = (self.world(), self.dice());
        world.await_seeing(&self.process, Seen::MemberRunning, seconds(60)).await;
        let (mut cuts, mut lost) = (BTreeMap::new(), BTreeMap::new());
        for coordinator in self.coordinators() {
            let first = self.worker().host;
            let workers = self.workers().iter().map(|it| it.host);
            let workers = Vec::from_iter(workers.filter(|&host| host == first || dice.one_in(4)));
            lost.insert(coordinator.host, workers.len());
            self.cut(cuts.entry(coordinator.host).or_insert(self.links(coordinator.host, workers)));
        }
        let mut leader = self.leader().host;
        for _ in 0..WATCHED_TIMEOUTS * LOOKS_IN_A_TIMEOUT {
            self.process.sleep(world.scenario.failure_timeout / LOOKS_IN_A_TIMEOUT).await;
            let before = std::mem::replace(&mut leader, self.leader().host);
            if leader != before && lost[&leader] >= lost[&before] {
                judge(world, Err(format!("the lead moves to {leader:?}, which reaches no more workers")));
            }
        }
        let (_, links) = cuts.iter().find(|(host, _)| **host != leader).expect("there is a standby");
        links.iter().for_each(|&link| self.heal(link));
        world.wake_all();
    }
}
