//! Faults of single connections between workers and coordinators. They go on for the whole run, and the run
//! is still held to the promises of one without faults.

use std::time::Duration;

use super::{Saboteur, await_moment};
use crate::coverage::Seen;
use crate::world::Host;

impl Saboteur {
    pub(super) fn spoil_control_connections(&self) {
        for worker in self.workers() {
            let (saboteur, worker) = (self.clone(), worker.host);
            self.process.spawn(async move {
                // A worker's first connection is not replaced until a coordinator has answered on it.
                saboteur
                    .world()
                    .await_seeing(&saboteur.process, Seen::Started, Duration::from_secs(900))
                    .await;
                loop {
                    await_moment(&saboteur.process).await;
                    saboteur.spoil_control_connection(worker).await;
                }
            });
        }
    }

    /// A stall lasts for good, or ends at about the time of the replacement, so that old messages come late.
    async fn spoil_control_connection(&self, worker: Host) {
        let (world, dice, leader) = (self.world(), self.dice(), self.leader().host);
        let timeout = world.scenario.failure_timeout;
        let (links, stall) = (self.links(worker, [leader]), dice.up_to(timeout));
        let stall_until = |until| {
            self.process.trace(format_args!("stalls {links:?} until {until:?}"));
            links.iter().for_each(|&(from, to)| world.network.stall(from, to, until));
        };
        match dice.among(1..=3) {
            1 => stall_until(Duration::MAX),
            2 => stall_until(world.now() + stall),
            _ => {
                self.process.trace(format_args!("resets the connection of {worker:?} to the leader"));
                world.see(Seen::ConnectionsReset);
                world.network.reset(|hosts| hosts == [worker, leader]);
                world.wake_all();
            }
        }
        self.process.sleep(stall).await;
        world.wake_all();
        self.process.sleep(timeout - stall).await;
    }
}
