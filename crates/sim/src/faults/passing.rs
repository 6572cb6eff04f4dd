//! Faults that end by themselves.

use std::rc::Rc;
use std::time::Duration;

use super::{Saboteur, await_moment};
use crate::coverage::Seen;
use crate::node::{Node, Role};
use crate::scenario::{INPUTS, OUTPUTS, STORES};
use crate::world::storage::{Ailment, Symptom};
use crate::world::{Host, Process, millis, seconds};

impl Saboteur {
    pub(super) async fn passing_fault(&self) {
        await_moment(&self.process).await;
        self.any_passing_fault().await;
    }

    pub(super) async fn any_passing_fault(&self) {
        let (world, dice) = (self.world(), self.dice());
        match dice.among(1..=52) {
            1..=7 => self.kill(vec![self.victim()]).await,
            8..=9 => self.kill(vec![self.victim(), self.worker(), self.worker()]).await,
            10 => {
                world.see(Seen::EverythingKilled);
                self.kill(self.nodes.clone()).await;
            }
            11..=12 => self.cut_power().await,
            13..=18 => self.pause().await,
            19..=23 => self.partition().await,
            24..=25 => self.reset_connections(),
            26..=33 => self.afflict_store().await,
            34..=36 => self.damage_saved_files().await,
            37 => self.crash_executors().await,
            38 => self.worker().garbles_a_frame.set(true),
            39 => self.fill_scratch().await,
            40..=46 => self.give_notice().await,
            47 => self.spoil_parts().await,
            48 => self.keep_killing_one_workers_executors().await,
            49 => self.refuse_one_worker().await,
            50..=51 => self.take_network_down(&self.nodes, self.duration()).await,
            _ => self.change_input(),
        }
    }

    pub(super) async fn kill(&self, victims: Vec<Rc<Node>>) {
        for victim in &victims {
            let is_coordinator = victim.role == Role::Coordinator;
            self.world().see(if is_coordinator { Seen::CoordinatorKilled } else { Seen::WorkerKilled });
            victim.kill();
        }
        self.process.sleep(self.duration()).await;
        for victim in victims {
            self.process.sleep(self.dice().at_any_scale(seconds(2))).await;
            victim.start();
        }
    }

    async fn cut_power(&self) {
        self.world().see(Seen::PowerLost);
        let victim = self.victim();
        victim.freeze();
        self.process.sleep(self.duration()).await;
        victim.start();
    }

    async fn pause(&self) {
        let victim = self.victim();
        let is_coordinator = victim.role == Role::Coordinator;
        self.world().see(if is_coordinator { Seen::CoordinatorPaused } else { Seen::WorkerPaused });
        let both = [victim.process(), victim.executor()];
        let which = if is_coordinator { 0..1 } else { self.dice().pick(&[0..2, 0..2, 0..1, 1..2]) };
        let zombies: Vec<&Rc<Process>> = both[which].iter().flatten().collect();
        zombies.iter().for_each(|process| process.pause());
        self.process.sleep(self.duration()).await;
        zombies.iter().for_each(|process| process.resume());
    }

    async fn partition(&self) {
        let (world, dice) = (self.world(), self.dice());
        let is_partial = dice.one_in(2);
        world.see(if is_partial { Seen::PartlyCutOff } else { Seen::CutOff });
        let hosts = self.nodes.iter().map(|node| node.host).chain([Host::OUTSIDE]);
        let links = self.links(self.victim().host, hosts.filter(|_| !is_partial || dice.one_in(2)));
        self.cut(&links);
        self.process.sleep(self.duration()).await;
        self.process.trace(format_args!("heals {links:?}"));
        links.iter().for_each(|&link| self.heal(link));
        world.wake_all();
    }

    /// No packet gets through between these nodes. They come back one by one, within half a failure timeout.
    pub(super) async fn take_network_down(&self, nodes: &[Rc<Node>], duration: Duration) {
        let (world, dice) = (self.world(), self.dice());
        world.see(Seen::NetworkDown);
        let mut down = Vec::from_iter(nodes.iter().map(|node| node.host));
        let pairs = down.iter().flat_map(|&from| down.iter().map(move |&to| (from, to)));
        let mut links = Vec::from_iter(pairs.filter(|(from, to)| from != to));
        self.cut(&links);
        self.process.sleep(duration).await;
        let longest_gap = dice.at_any_scale(world.scenario.failure_timeout / 2) / nodes.len() as u32;
        while !down.is_empty() {
            down.swap_remove(dice.among(0..=down.len() - 1));
            let healed = links.extract_if(.., |(from, to)| !down.contains(from) && !down.contains(to));
            healed.for_each(|link| self.heal(link));
            world.wake_all();
            self.process.sleep(longest_gap).await;
        }
    }

    async fn keep_killing_one_workers_executors(&self) {
        let (world, victim) = (self.world(), self.worker());
        world.see(Seen::WorkerUnfit);
        let end = world.now() + self.duration();
        while world.now() < end {
            self.kill_executor(&victim);
            self.process.sleep(millis(20)).await;
        }
    }

    pub(super) fn kill_executor(&self, worker: &Node) {
        if let Some(executor) = worker.executor() {
            self.world().see(Seen::ExecutorKilled);
            self.world().checks.crashed.borrow_mut().insert(worker.host);
            self.world().checks.reach.strike(executor.host, self.world().now());
            executor.kill();
        }
    }

    async fn refuse_one_worker(&self) {
        let (world, host) = (self.world(), self.worker().host);
        world.see(Seen::WorkerRefused);
        world.checks.refused.borrow_mut().insert(host);
        self.afflict(Ailment { symptom: Symptom::ReadOnly, prefix: "/", host: Some(host) }, self.duration())
            .await;
    }

    fn reset_connections(&self) {
        let (world, host) = (self.world(), self.victim().host);
        world.see(Seen::ConnectionsReset);
        world.network.reset(|[a, b]| a != b && (a == host || b == host) && world.dice.one_in(2));
        world.wake_all();
    }

    async fn afflict_store(&self) {
        let (world, dice) = (self.world(), self.dice());
        let (symptom, duration, seen) = match dice.among(1..=12) {
            1 => (Symptom::Down, seconds(60), Seen::StoreDownAMinute),
            2..=4 => (Symptom::Down, self.duration(), Seen::StoreDown),
            5..=6 => (Symptom::Slow(dice.up_to(seconds(4))), self.duration(), Seen::StoreSlow),
            7 => (Symptom::Full, self.duration(), Seen::StoreFull),
            _ => (Symptom::Flaky(dice.pick(&[1, 2, 5])), self.duration(), Seen::StoreFlaky),
        };
        let prefix = dice.pick(&["/", "/", STORES[0], STORES[0], OUTPUTS, OUTPUTS, INPUTS]);
        let ailment = Ailment { symptom, prefix, host: dice.one_in(3).then(|| self.victim().host) };
        world.see(seen);
        self.afflict(ailment, duration).await;
    }

    pub(super) async fn afflict(&self, ailment: Ailment, duration: Duration) {
        let world = self.world();
        self.process.trace(format_args!("begins {ailment:?} for {duration:?}"));
        world.storage.ailments.borrow_mut().push(ailment.clone());
        self.process.sleep(duration).await;
        let mut ailments = world.storage.ailments.borrow_mut();
        let index = ailments.iter().position(|other| *other == ailment).expect("only this thread ends it");
        ailments.remove(index);
    }

    /// And kills a worker, so that they are read.
    async fn damage_saved_files(&self) {
        let (world, dice) = (self.world(), self.dice());
        world.await_seeing(&self.process, Seen::CheckpointLogged, seconds(2)).await;
        let odds = dice.among(1..=4);
        for path in world.checks.saved_files().into_iter().filter(|_| dice.one_in(odds)) {
            world.see(Seen::SavedFileDamaged);
            let truncated = world.storage.get(&path).map(|bytes| bytes.slice(..bytes.len() / 2));
            world.storage.tamper(&path, truncated.filter(|_| dice.one_in(2)), world.now());
            world.checks.damaged.borrow_mut().insert(path);
        }
        self.kill(vec![self.worker()]).await;
    }

    async fn spoil_parts(&self) {
        let storage = &self.world().storage;
        storage.parts_to_spoil.set(self.dice().among(1..=2));
        self.process.sleep(self.duration()).await;
        storage.parts_to_spoil.set(0);
    }

    /// Once, or in each of several attempts before it gets anywhere.
    async fn crash_executors(&self) {
        for _ in 0..self.dice().pick(&[1, 1, 8]) {
            if let Some(worker) = self.workers().iter().find(|worker| worker.executor().is_some()) {
                self.kill_executor(worker);
            }
            self.world().await_seeing(&self.process, Seen::Rollback, seconds(1)).await;
            self.process
                .sleep(3 * self.world().scenario.network_delay + self.world().scenario.store_delay)
                .await;
        }
    }

    async fn fill_scratch(&self) {
        self.world().see(Seen::ScratchFull);
        let victim = self.worker();
        victim.scratch_faults.update(|count| count + 1);
        self.kill(vec![self.worker()]).await;
        victim.scratch_faults.update(|count| count - 1);
    }

    fn change_input(&self) {
        let world = self.world();
        let job = self.dice().among(0..=world.scenario.jobs.len() - 1);
        world.see(Seen::InputChanged);
        world.storage.tamper(&world.scenario.jobs[job].spec.input.edges, Some("new".into()), world.now());
        world.checks.input_changed(job);
    }
}
