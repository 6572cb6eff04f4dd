//! A member's use of the links that have [queues](crate::world::queues), and what it reports of that.

use lockstep_protocol::{LinkUse, Packets, Progress, Rank, Wait};

use super::{Assignment, Result};

/// What the mean member sends in a superstep.
const SUPERSTEP_BYTES: u64 = 200_000;

impl Assignment {
    /// Waits until the bulk of a superstep's messages has arrived.
    pub async fn send_bulk(&self) -> Result<()> {
        let (process, plan) = (&self.control_channel.process, &self.plan);
        if !process.world.scenario.links.have_queues {
            return Ok(());
        }
        let path =
            |to: Rank| Some(((plan.attempt, self.rank, to), process.world.host_at(&plan.addresses[&to])?));
        let paths = Vec::from_iter(self.neighbours.iter().filter_map(|it| path(it.rank)));
        let bytes = SUPERSTEP_BYTES * u64::from(plan.members) * self.partitions().count() as u64
            / plan.owners.len() as u64;
        self.blocked_since.set(Some(process.now()));
        self.sleep(process.world.queues.send_messages(process, &paths, bytes)).await
    }

    pub fn report_traffic(&self, progress: &mut Progress) {
        let process = &self.control_channel.process;
        let (world, peers) = (&process.world, self.neighbours.iter().map(|it| it.rank));
        if !world.scenario.links.have_queues {
            return;
        }
        let transit = |from, to| world.queues.transit((self.plan.attempt, from, to), world.now());
        let link = |peer| LinkUse {
            peer,
            awaited: Default::default(),
            to_peer: transit(self.rank, peer),
            from_peer: transit(peer, self.rank),
            packets: Packets::default(),
        };
        progress.links = peers.clone().map(link).collect();
        progress.wait = self
            .blocked_since
            .get()
            .map(|since| Wait { peers: peers.collect(), lasted: process.now() - since });
        progress.background_bytes = world.queues.sent_file_bytes(process.host);
    }
}
