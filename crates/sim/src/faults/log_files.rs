//! Entries of the log each lose one of their two files, often while a leader is frozen that has yet to read them.

use lockstep_control::log;
use lockstep_store::Bytes;

use super::{Saboteur, await_moment};
use crate::coverage::Seen;
use crate::scenario::STORES;
use crate::world::seconds;

impl Saboteur {
    pub(super) async fn spoil_log_files(self) {
        let (world, dice) = (self.world(), self.dice());
        for _ in 0..dice.among(1..=6) {
            await_moment(&self.process).await;
            let length = || world.checks.logs.borrow()[0].positions;
            match self.leader().process().filter(|_| dice.one_in(3)) {
                Some(zombie) => {
                    zombie.pause();
                    let next = length();
                    world.await_seeing(&self.process, Seen::Takeover, seconds(10)).await;
                    self.process.sleep(dice.at_any_scale(seconds(2))).await;
                    self.spoil_log_file(next);
                    zombie.resume();
                }
                None if dice.one_in(2) => self.spoil_log_file(length().saturating_sub(1)),
                None => self.spoil_log_file(dice.among(0..=length() as usize) as u64),
            }
            if dice.one_in(3) {
                let leader = self.leader();
                leader.kill();
                leader.start();
            }
        }
        world.see(Seen::FaultsPassed);
    }

    /// Does nothing to an entry that has been harmed before, or that does not have its copy yet.
    fn spoil_log_file(&self, position: u64) {
        let (world, dice) = (self.world(), self.dice());
        let paths = [log::path, log::copy_path].map(|path| format!("{}/{}", STORES[0], path(position)));
        let Some(sound) = world.storage.get(&paths[1]) else { return };
        if !world.checks.logs.borrow_mut()[0].harmed.insert(position) {
            return;
        }
        let path = &paths[usize::from(dice.one_in(3))];
        self.process.trace(format_args!("spoils {path}"));
        world.see(Seen::LogFileSpoilt);
        let rest: Option<Bytes> = dice.one_in(3).then(|| sound.slice(..sound.len() / 2));
        world.storage.tamper(path, rest, world.now());
    }
}
