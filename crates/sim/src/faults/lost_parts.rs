//! A file of a committed output is lost or damaged, and the leader may freeze while it takes the commit back.

use super::Saboteur;
use crate::coverage::Seen;
use crate::world::{millis, seconds, storage};

impl Saboteur {
    pub(super) async fn lose_parts(self) {
        let (world, dice) = (self.world(), self.dice());
        for _ in 0..dice.among(1..=2) {
            let moment = dice.pick(&[Seen::Committed, Seen::PartPublished]);
            world.await_seeing(&self.process, moment, seconds(60)).await;
            let Some(path) = world.checks.pick_committed_file(world) else { continue };
            self.process.trace(format_args!("spoils {path}"));
            world.see(Seen::CommittedPartSpoilt);
            storage::spoil(world, &path);

            let moment = dice.pick(&[Seen::PartPublished, Seen::Retracting, Seen::PartErased]);
            world.await_seeing(&self.process, moment, seconds(30)).await;
            self.process.sleep(dice.at_any_scale(millis(50))).await;
            if let Some(leader) = self.leader().process().filter(|_| !dice.one_in(3)) {
                leader.pause();
                self.process.sleep(self.duration()).await;
                leader.resume();
            }
        }
        world.see(Seen::FaultsPassed);
    }
}
