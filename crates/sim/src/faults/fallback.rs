//! Damage that leaves a job only the older of its two checkpoints in the store, or none.

use std::ops::RangeInclusive;

use super::Saboteur;
use crate::coverage::Seen;
use crate::world::seconds;

impl Saboteur {
    /// The store's checkpoints are read only if the workers have none, so their files are damaged too, and all restart.
    pub(super) async fn damage_the_newest_checkpoint(&self, checkpoints: RangeInclusive<usize>) {
        let (world, dice) = (self.world(), self.dice());
        for _ in 0..dice.among(checkpoints) {
            world.await_seeing(&self.process, Seen::CheckpointLogged, seconds(60)).await;
        }
        let Some(path) = world.checks.saved_files().pop() else { return };
        world.see(Seen::SavedFileDamaged);
        let truncated = world.storage.get(&path).map(|bytes| bytes.slice(..bytes.len() / 2));
        world.storage.tamper(&path, truncated.filter(|_| dice.one_in(2)), world.now());
        world.checks.damaged.borrow_mut().insert(path);
        world.checks.damage_files(world, || true);
        self.kill(self.workers().to_vec()).await;
    }
}
