//! Faults that a job must finish in spite of, since they outlast it.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::{MOMENTS, Saboteur, await_moment};
use crate::coverage::Seen;
use crate::node::Node;
use crate::scenario::{OUTPUTS, STORES};
use crate::world::storage::{Ailment, Symptom};
use crate::world::{millis, seconds};

impl Saboteur {
    /// Freezes a node and starts another in its place. It wakes at some point in the next job's life.
    pub(super) async fn sleep_into_next_job(&self) {
        let (world, dice) = (self.world(), self.dice());
        // Writes that land late give a zombie more to find.
        if dice.one_in(4) {
            let saboteur = self.clone();
            self.process.spawn(async move { saboteur.afflict_outputs().await });
        }
        if world.scenario.stores_are_remote && dice.one_in(2) {
            let saboteur = self.clone();
            self.process.spawn(async move { saboteur.freeze_leader_before_completion().await });
        }
        let last = MOMENTS.iter().position(|it| *it == Seen::Success).expect("a moment");
        let moment = dice.pick(&MOMENTS[dice.pick(&[0, last - 4])..=last]);
        world.await_seeing(&self.process, moment, seconds(20)).await;
        self.process.sleep(dice.at_any_scale(2 * world.scenario.store_delay)).await;
        let victim = if dice.one_in(3) { self.worker() } else { self.leader() };
        self.freeze_until_next_job(&victim).await;
    }

    /// The leader has read an upload's record, and so needs nothing more from the staging to publish it.
    async fn freeze_leader_before_completion(&self) {
        self.world().await_seeing(&self.process, Seen::UploadRecordRead, seconds(20)).await;
        self.freeze_until_next_job(&self.leader()).await;
    }

    async fn freeze_until_next_job(&self, victim: &Rc<Node>) {
        let (world, dice) = (self.world(), self.dice());
        let zombies = victim.freeze();
        victim.start_at_new_port();
        if world.times_seen(Seen::OutputEmptied) == 0 {
            world.await_seeing(&self.process, Seen::OutputEmptied, seconds(120)).await;
        }
        if dice.one_in(2) {
            await_moment(&self.process).await;
        }
        world.see(Seen::WokeIntoNextJob);
        zombies.iter().for_each(|process| process.resume());
        self.process.sleep(2 * world.scenario.failure_timeout).await;
        zombies.iter().for_each(|process| process.kill());
    }

    async fn afflict_outputs(&self) {
        self.world().see(Seen::StoreFlaky);
        self.afflict(Ailment { symptom: Symptom::Flaky(2), prefix: OUTPUTS, host: None }, seconds(5)).await;
    }

    pub(super) async fn open_rift(&self) {
        await_moment(&self.process).await;
        if self.coordinators().len() > 1 && self.dice().one_in(4) {
            return self.strand_leader();
        }
        let workers = self.workers().len();
        let needs = self.world().scenario.jobs.iter().map(|job| {
            job.spec.min_workers.unwrap_or(job.spec.workers.unwrap_or(workers as u32).div_ceil(2)) as usize
        });
        let to_spare = workers - needs.max().expect("there is a job");
        let first = self.dice().among(0..=workers - 1);
        if to_spare > 0 && self.world().scenario.jobs.len() == 1 && self.dice().one_in(6) {
            return self.cut_from_stores(first);
        }
        let outcasts = (0..to_spare.min(self.dice().among(1..=3))).map(|nth| (first + nth) % workers);
        let links =
            Vec::from_iter(outcasts.flat_map(|it| self.cast_out(it).into_iter().map(move |peer| [it, peer])));
        self.allow_for_faulty_machines(&links);
    }

    /// The links of several outcasts may happen to meet at one machine. Three or more of them, at several of its workers,
    /// cannot be told from a fault of that machine. Nor can two that are at all of its members, which costs the job that
    /// machine's spares. Each link is an outcast and a peer.
    fn allow_for_faulty_machines(&self, links: &[[usize; 2]]) {
        let (machines, checks) = (&self.world().scenario.clusters[0].worker_machines, &self.world().checks);
        let (members, mut largest) = (checks.members(), 0);
        for &machine in BTreeSet::from_iter(machines) {
            let is_on_it = |worker: &&usize| machines[**worker] == machine;
            let crossing =
                Vec::from_iter(links.iter().filter(|link| link.iter().filter(is_on_it).count() == 1));
            let ends = BTreeSet::from_iter(crossing.iter().copied().flatten().filter(is_on_it));
            if ends.len() < 2 || crossing.iter().all(|link| link[0] == crossing[0][0]) {
                continue;
            }
            let name = |worker: usize| self.workers()[worker].name.clone();
            let others = (0..machines.len()).filter(|it| is_on_it(&it) && !ends.contains(it));
            let others = Vec::from_iter(others.map(name));
            if crossing.len() >= 3 {
                largest = largest.max(ends.len() + others.len());
            } else if !others.iter().any(|other| members.contains(other)) {
                checks.twice_cut.borrow_mut().push([ends.into_iter().copied().map(name).collect(), others]);
            }
        }
        checks.evictions_allowed.update(|allowed| allowed + largest);
    }

    /// A standby has all that the leader lacks.
    fn strand_leader(&self) {
        let (world, host) = (self.world(), self.leader().host);
        world.see(Seen::LeaderCutOffForGood);
        if self.dice().one_in(2) {
            let ailment = Ailment { symptom: Symptom::Down, prefix: STORES[0], host: Some(host) };
            world.storage.ailments.borrow_mut().push(ailment);
        } else {
            self.cut(&self.links(host, self.workers().iter().map(|worker| worker.host)));
        }
    }

    fn cut_from_stores(&self, worker: usize) {
        let (world, host) = (self.world(), Some(self.workers()[worker].host));
        world.see(Seen::WorkerCutFromStoresForGood);
        world.storage.ailments.borrow_mut().push(Ailment { symptom: Symptom::Down, prefix: "/", host });
        world.checks.evictions_allowed.set(1);
    }

    /// The other workers are left whole, so this is the only one that a job has to do without. Returns those that it has lost.
    fn cast_out(&self, worker: usize) -> Vec<usize> {
        let (world, dice, outcast) = (self.world(), self.dice(), &self.workers()[worker]);
        let others = self.workers().iter().map(|it| it.host).filter(|host| *host != outcast.host);
        let others: Vec<_> = others.collect();
        let (seen, lost) = match dice.among(1..=6) {
            1 => (Seen::WorkerCutOffForGood, self.coordinators().iter().map(|it| it.host).collect()),
            2 => (Seen::WorkerCutOffForGood, others),
            3 => (Seen::LinksCutForGood, others.into_iter().filter(|_| dice.one_in(2)).collect()),
            _ => (Seen::LinksCutForGood, vec![dice.pick(&others)]),
        };
        world.see(seen);
        self.cut(&self.links(outcast.host, lost.iter().copied()));
        // Either end of the first broken link may be blamed, but after a second the culprit is plain.
        world.checks.evictions_allowed.update(|allowed| allowed + lost.len().min(2));
        Vec::from_iter((0..self.workers().len()).filter(|&peer| lost.contains(&self.workers()[peer].host)))
    }

    /// No attempt computes for even half as long as the job takes.
    pub(super) async fn storm(&self) {
        let (world, dice) = (self.world(), self.dice());
        while world.times_seen(Seen::UserLeft) == 0 {
            world.await_seeing(&self.process, Seen::Superstep, seconds(1)).await;
            self.process.sleep(dice.between(millis(900)..millis(1400))).await;
            let members: Vec<_> = self.workers().iter().filter(|it| it.executor().is_some()).collect();
            if !members.is_empty() {
                world.see(Seen::KilledInStorm);
                let victim = dice.pick(&members);
                victim.kill();
                self.process.sleep(dice.at_any_scale(seconds(1))).await;
                victim.start();
            }
        }
    }
}
