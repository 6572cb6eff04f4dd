//! A rolling upgrade to another build, which is taken back while a job is open.

use lockstep_protocol::Build;

use super::Saboteur;
use crate::coverage::Seen;
use crate::world::seconds;

impl Saboteur {
    /// The coordinators go first, and then some or all workers.
    pub(super) async fn upgrade_and_go_back(&self) {
        let (world, dice) = (self.world(), self.dice());
        world.await_seeing(&self.process, Seen::PeerCheckpointComplete, seconds(60)).await;
        self.process.sleep(dice.at_any_scale(seconds(2))).await;
        let upgraded = &self.nodes[..dice.pick(&[dice.among(1..=self.nodes.len()), self.nodes.len()])];
        for build in [Build { source: 1, dependencies: 1 }, Build::default()] {
            for node in upgraded {
                if dice.one_in(2) {
                    world.see(Seen::WorkerGivenNotice);
                    self.await_leaving(std::slice::from_ref(node), node.give_notice().as_slice()).await;
                }
                node.kill();
                node.build.set(build);
                node.start();
                self.process.sleep(dice.at_any_scale(seconds(2))).await;
            }
            self.process.sleep(self.duration()).await;
        }
    }
}
