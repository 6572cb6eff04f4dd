//! Faults that take a worker out of a job while its files still matter.

use super::Saboteur;
use crate::coverage::Seen;
use crate::world::seconds;
use crate::world::storage::{Ailment, Symptom};

impl Saboteur {
    /// A member's calls to storage hang from its last checkpoint on, and the other keeper of one of its states dies.
    pub(super) async fn hang_a_write(&self) {
        let world = self.world();
        world.await_seeing(&self.process, Seen::MemberWriting, seconds(60)).await;
        let keepers = self.workers_on(&world.checks.keepers_of_a_segment(self.dice()));
        let [victim, holder, ..] = &keepers[..] else { return };
        let ailment = Ailment { symptom: Symptom::Slow(seconds(3600)), prefix: "/", host: Some(victim.host) };
        world.storage.ailments.borrow_mut().push(ailment);
        self.process.sleep(seconds(1)).await;
        world.see(Seen::WorkerKilled);
        holder.kill();
    }

    /// Three workers, members first, sleep until the job has gone back behind their checkpoint. They wake while it loads,
    /// and a member dies, so that another checkpoint is chosen.
    pub(super) async fn bring_back_an_abandoned_checkpoint(&self) {
        let world = self.world();
        world.await_seeing(&self.process, Seen::PeerCheckpointShown, seconds(60)).await;
        let (members, mut keepers) = (world.checks.members(), self.workers().to_vec());
        keepers.sort_by_key(|it| !members.contains(&it.name));
        let zombies =
            Vec::from_iter(keepers[..3].iter().flat_map(|it| [it.process(), it.executor()]).flatten());
        world.see(Seen::WorkerPaused);
        zombies.iter().for_each(|process| process.pause());
        world.await_seeing(&self.process, Seen::InputRead, seconds(90)).await;
        zombies.iter().for_each(|process| process.resume());
        if !world.checks.members().is_empty() {
            self.kill(vec![self.some_members(1)[0].clone()]).await;
        }
    }

    /// All workers but one get notice while they load. The leader freezes as its next attempt lands in the log, so it tells nobody.
    pub(super) async fn leave_dropped_members_unled(&self) {
        let world = self.world();
        world.await_seeing(&self.process, Seen::InputRead, seconds(60)).await;
        let victims = &self.workers()[1..];
        world.see(Seen::WorkerGivenNotice);
        let leavers = Vec::from_iter(victims.iter().filter_map(|victim| victim.give_notice()));
        world.await_seeing(&self.process, Seen::Rollback, seconds(1)).await;
        let leader = self.leader().process();
        leader.iter().for_each(|process| process.pause());
        self.await_leaving(victims, &leavers).await;
        leader.iter().for_each(|process| process.resume());
        victims.iter().for_each(|victim| victim.start());
    }

    /// A member dies as all scratch disks fill up, so that copies are refused. Then a worker joins whose disk has room.
    pub(super) async fn fill_disks(&self) {
        let world = self.world();
        let (latecomer, others) = self.workers().split_last().expect("there are several");
        latecomer.kill();
        world.await_seeing(&self.process, Seen::PeerCheckpointComplete, seconds(60)).await;
        // Its user may have cancelled the job.
        if world.checks.members().is_empty() {
            return latecomer.start();
        }
        world.see(Seen::ScratchFull);
        others.iter().for_each(|worker| worker.scratch_faults.set(1));
        world.checks.evictions_allowed.set(others.len() - 1);
        self.some_members(1)[0].kill();
        world.await_seeing(&self.process, Seen::Rollback, seconds(60)).await;
        latecomer.start();
    }
}
