//! One silence of one member. Either it must be noticed long before the failure timeout, or it must cost no attempt.

use std::rc::Rc;
use std::time::Duration;

use lockstep_protocol::Exchange;

use super::Saboteur;
use crate::checks::judge;
use crate::coverage::Seen;
use crate::node::Node;
use crate::world::{Host, millis, seconds};

impl Saboteur {
    pub(super) async fn silence_a_member(&self) {
        let (world, dice) = (self.world(), self.dice());
        world
            .await_seeing(&self.process, dice.pick(&[Seen::InputRead, Seen::MemberRunning]), seconds(60))
            .await;
        self.process.sleep(millis(200) + dice.up_to(seconds(1))).await;
        let victim = self.some_members(1)[0];
        let others = self.nodes.iter().map(|node| node.host).filter(|&host| host != victim.host);
        let both_ways = |host| [(victim.host, host), (host, victim.host)];
        match dice.among(1..=6) {
            1 => self.expect_notice(victim, || drop(victim.freeze())).await,
            2 => self.expect_notice(victim, || victim.executor().iter().for_each(|it| it.pause())).await,
            3 => self.expect_notice(victim, || self.cut(&Vec::from_iter(others.flat_map(both_ways)))).await,
            4 => self.cut_for(Vec::from_iter(both_ways(self.leader().host)), seconds(2)).await,
            // Most of its peers miss it, but one still hears it.
            5 if world.scenario.jobs[0].spec.exchange == Some(Exchange::Direct) => {
                let hearer = self.some_members(2).into_iter().find(|it| it.host != victim.host);
                let missed_by = others.filter(|&host| Some(host) != hearer.map(|it| it.host));
                self.cut_for(missed_by.flat_map(both_ways).collect(), seconds(2)).await;
            }
            // The second pause would be too long if the first had not come before it.
            _ => {
                for length in [millis(850), millis(1500)] {
                    let zombies = Vec::from_iter(victim.process().into_iter().chain(victim.executor()));
                    zombies.iter().for_each(|zombie| zombie.pause());
                    self.process.sleep(length).await;
                    zombies.iter().for_each(|zombie| zombie.resume());
                    self.process.sleep(seconds(1)).await;
                }
            }
        }
    }

    async fn expect_notice(&self, victim: &Rc<Node>, silence: impl FnOnce()) {
        let world = self.world();
        world.checks.allowance.renew([victim.name.clone()].into_iter(), 1);
        silence();
        self.process.sleep(millis(1500)).await;
        if world.times_seen(Seen::Rollback) == 0 {
            judge(world, Err(format!("nobody has heard {} for 1.5 s, but the job still waits", victim.name)));
        }
    }

    async fn cut_for(&self, links: Vec<(Host, Host)>, length: Duration) {
        self.cut(&links);
        self.process.sleep(length).await;
        links.iter().for_each(|&link| self.heal(link));
        self.world().wake_all();
    }
}
