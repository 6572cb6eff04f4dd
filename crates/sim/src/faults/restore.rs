//! The store is put back to an earlier copy, while workers that have been told more live on.

use super::Saboteur;
use crate::coverage::Seen;
use crate::scenario::STORES;
use crate::world::seconds;

impl Saboteur {
    pub(super) async fn restore_store(&self) {
        let (world, dice) = (self.world(), self.dice());
        world
            .await_seeing(&self.process, dice.pick(&[Seen::Started, Seen::CheckpointLogged]), seconds(20))
            .await;
        let Some(facts) = world.checks.back_up() else { return };
        let objects = world.storage.list(STORES[0]);

        for _ in 0..dice.among(1..=3) {
            let (victim, sequel) = if dice.one_in(3) {
                (self.leader(), Seen::Takeover)
            } else {
                (self.worker(), Seen::Rollback)
            };
            victim.kill();
            victim.start();
            world.await_seeing(&self.process, sequel, seconds(3)).await;
        }
        self.process.sleep(dice.at_any_scale(seconds(1))).await;
        self.coordinators().iter().for_each(|coordinator| coordinator.kill());
        // The dead coordinators' last writes and directives arrive meanwhile, and the members may finish.
        self.process.sleep(dice.between(seconds(2)..seconds(10))).await;
        if dice.one_in(2) {
            let victim = self.worker();
            victim.kill();
            victim.start();
        }
        if world.checks.restore(facts) {
            self.process.trace(format_args!("restores the store"));
            world.see(Seen::StoreRestored);
            for (path, _) in world.storage.list(STORES[0]) {
                world.storage.tamper(&path, None, world.now());
            }
            for (path, stored) in objects {
                world.storage.tamper(&path, Some(stored.bytes), stored.written_at);
            }
        }
        self.coordinators().iter().for_each(|coordinator| coordinator.start());
    }
}
