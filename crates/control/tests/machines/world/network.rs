//! A job whose supersteps are an exchange between all machines, played by a fluid model of their network.

use std::time::Duration;

use lockstep_protocol::{Attempt, JobSpec, LinkUse, Packets, Phase, Rank, Reply, Transit, Wait};

use super::computing::partitions_of;
use super::{SECOND, STEP, World, spec};

const TICK: Duration = Duration::from_millis(5);
/// A lost packet stalls its connection for this long, and for twice as long each time that it is lost again.
const RETRANSMISSION: Duration = Duration::from_millis(200);
/// A file fills the queue of its link, and messages then wait for this long behind it.
const FULL_QUEUE: Duration = Duration::from_millis(400);

#[derive(Clone, Copy)]
pub struct Host {
    pub bytes_per_second: f64,
    /// The chance that a transfer to this machine stalls as it begins, and again as it resumes.
    pub stall_chance: f64,
    /// What each other machine sends it in a superstep, if both have their first shares.
    pub bytes: f64,
}

/// Eight of these take about 90 ms for a superstep.
pub const HOST: Host = Host { bytes_per_second: 50e6, stall_chance: 0.0, bytes: 500e3 };

#[derive(Clone, Copy, Default)]
struct Transfer {
    bytes_left: f64,
    stall_left: Duration,
    transit: Transit,
    packets: Packets,
    awaited: Duration,
}

pub struct NetworkJob {
    pub world: World,
    /// Machine `i` is called `mi`. Worker `i` is on machine `i` modulo their number.
    pub hosts: Vec<Host>,
    pub computing: Duration,
    /// Each member reports this much more busy time for a superstep, whatever its share is.
    pub overhead: Duration,
    /// While this is set, exchanges end no superstep.
    pub is_loading: bool,
    /// By machine, the bytes of files that have yet to cross its link.
    pub file_bytes: Vec<f64>,
    /// An idle link saves up to so many bytes, which then arrive at once.
    pub burst_bytes: f64,
    /// Whether members report their retransmissions.
    pub counts_packets: bool,
    saved_up: Vec<f64>,
    /// By machine, the partitions that it began with.
    first_shares: Vec<usize>,
    attempt: Attempt,
    /// By the sending and the receiving machine.
    transfers: Vec<Vec<Transfer>>,
    computing_left: Duration,
    random: u64,
}

impl World {
    /// Worker `i` is on machine `i % machines`.
    pub fn on_machines(machines: usize, workers: usize, spec: JobSpec) -> World {
        World::with_workers(0).run_on_machines(machines, workers, spec)
    }

    pub fn run_on_machines(self, machines: usize, workers: usize, spec: JobSpec) -> World {
        let mut world = self;
        for worker in 0..workers {
            world.add_worker_with(|config| {
                (config.name, config.machine) = (format!("w{worker:02}"), format!("m{}", worker % machines));
            });
        }
        world.run(SECOND);
        assert_eq!(world.submit("job", spec), Reply::Submitted);
        world
    }
}

impl NetworkJob {
    pub fn new(hosts: Vec<Host>, workers: usize) -> NetworkJob {
        NetworkJob::of(World::on_machines(hosts.len(), workers, spec("out", workers as u32)), hosts)
    }

    pub fn of(world: World, hosts: Vec<Host>) -> NetworkJob {
        NetworkJob {
            first_shares: Vec::from_iter((0..hosts.len()).map(|it| partitions_on(&world, it, hosts.len()))),
            world,
            file_bytes: vec![0.0; hosts.len()],
            burst_bytes: 0.0,
            counts_packets: false,
            saved_up: vec![f64::INFINITY; hosts.len()],
            hosts,
            computing: Duration::from_millis(20),
            overhead: Duration::ZERO,
            is_loading: false,
            attempt: Attempt(0),
            transfers: Vec::new(),
            computing_left: TICK,
            random: 1,
        }
    }

    /// Runs until a new attempt begins, and gives the time that this took, if it was within `seconds`.
    pub fn run(&mut self, seconds: u64) -> Option<Duration> {
        let (began, attempt) = (self.world.now, self.world.plan().attempt);
        if std::mem::replace(&mut self.attempt, attempt) != attempt {
            self.transfers = vec![vec![Transfer::default(); self.hosts.len()]; self.hosts.len()];
            self.computing_left = TICK;
        }
        while self.world.plan().attempt == attempt {
            if self.world.now - began >= Duration::from_secs(seconds) {
                return None;
            }
            (0..STEP.as_millis() / TICK.as_millis()).for_each(|_| self.tick());
            self.report();
            self.world.run(STEP);
        }
        Some(self.world.now - began)
    }

    /// Runs for so many seconds, through any moves and rollbacks.
    pub fn run_on(&mut self, seconds: u64) {
        let end = self.world.now + Duration::from_secs(seconds);
        while self.world.now < end {
            self.run(1);
        }
    }

    /// As [`Self::run_on`]. Says whether all workers have stayed, with no rollback, and no link has been called bad.
    pub fn keeps_all(&mut self, seconds: u64) -> bool {
        let members = self.world.plan().members;
        (0..seconds).all(|_| {
            self.run_on(1);
            let status = self.world.status();
            (self.world.plan().members, status.attempt.0) == (members, 1)
                && !status.reason.is_some_and(|it| it.contains("slow or lossy"))
        })
    }

    /// The machines that have a member.
    pub fn machines(&self) -> Vec<usize> {
        let has_member =
            |&machine: &usize| self.world.executors.keys().any(|it| it % self.hosts.len() == machine);
        (0..self.hosts.len()).filter(has_member).collect()
    }

    /// Returns a machine's partitions as a multiple of those that it began with, or that the first one did if it was a spare.
    pub fn share(&self, machine: usize) -> f64 {
        let first = Some(self.first_shares[machine]).filter(|&it| it > 0).unwrap_or(self.first_shares[0]);
        partitions_on(&self.world, machine, self.hosts.len()) as f64 / first as f64
    }

    /// The worker, which is its machine's first, begins to save a file. It counts all of the bytes at once, as a buffer takes them.
    pub fn upload(&mut self, worker: usize, bytes: f64) {
        let progress = &mut self.world.executor(worker).progress;
        (progress.wants_permit, progress.background_bytes) = (true, progress.background_bytes + bytes as u64);
        self.file_bytes[worker] += bytes;
    }

    fn serve_queues(&mut self) {
        for (machine, host) in self.hosts.iter().enumerate() {
            let bytes = host.bytes_per_second * TICK.as_secs_f64();
            if self.file_bytes[machine] > 0.0 {
                self.file_bytes[machine] = (self.file_bytes[machine] - bytes).max(0.0);
                if let Some(executor) = self.world.executors.get_mut(&machine) {
                    executor.progress.wants_permit &= self.file_bytes[machine] > 0.0;
                }
            } else if self.transfers.iter().all(|from| from[machine].bytes_left == 0.0) {
                self.saved_up[machine] = (self.saved_up[machine] + bytes).min(self.burst_bytes);
            }
        }
    }

    fn tick(&mut self) {
        self.serve_queues();
        let machines = self.machines();
        let pairs = machines.iter().flat_map(|&from| machines.iter().map(move |&to| (from, to)));
        let mut pairs = Vec::from_iter(pairs.filter(|(from, to)| from != to));
        if !self.computing_left.is_zero() {
            self.computing_left = self.computing_left.saturating_sub(TICK);
            let shares = Vec::from_iter((0..self.hosts.len()).map(|it| self.share(it)));
            let bursts = Vec::from_iter(self.saved_up.iter().map(|it| it / (machines.len() - 1) as f64));
            for (from, to) in pairs.into_iter().filter(|_| self.computing_left.is_zero()).collect::<Vec<_>>()
            {
                let stalls = (0..4).take_while(|_| self.draw(to)).count();
                let bytes = self.hosts[to].bytes * shares[from] * shares[to];
                let transfer = &mut self.transfers[from][to];
                let burst = bursts[to].clamp(0.0, bytes);
                self.saved_up[to] -= burst;
                transfer.transit.bytes += burst as u64;
                transfer.bytes_left = bytes - burst;
                let is_queued = self.file_bytes[from] + self.file_bytes[to] > 0.0;
                transfer.stall_left = RETRANSMISSION * ((1 << stalls) - 1) + FULL_QUEUE * is_queued.into();
                transfer.packets = transfer.packets + Packets { sent: 10, retransmitted: 3 * stalls as u64 };
            }
            return;
        }
        let all_pairs = pairs.clone();
        pairs.retain(|&(from, to)| self.transfers[from][to].bytes_left > 0.0);
        if pairs.is_empty() {
            self.computing_left = self.computing;
            let executors = self.world.executors.values_mut();
            let executors = executors.filter(|it| !self.is_loading && it.progress.stopped.is_none());
            return executors.for_each(|executor| {
                executor.progress.superstep += 1;
                executor.progress.own.busy +=
                    self.overhead + self.computing.mul_f64(partitions_of(executor) as f64 / 16.0);
                executor.progress.own.work += 1000 * partitions_of(executor) as u64;
            });
        }
        // A machine waits for what a peer owes it, and for room for what it owes the peer.
        for &(from, to) in &all_pairs {
            if self.transfers[from][to].bytes_left + self.transfers[to][from].bytes_left > 0.0 {
                self.transfers[from][to].awaited += TICK;
            }
        }
        let mut flowing = vec![[0.0; 2]; self.hosts.len()];
        for &(from, to) in pairs.iter().filter(|&&(from, to)| self.transfers[from][to].stall_left.is_zero()) {
            flowing[from][0] += 1.0;
            flowing[to][1] += 1.0;
        }
        for (from, to) in pairs {
            let transfer = &mut self.transfers[from][to];
            transfer.transit.micros += TICK.as_micros() as u64;
            if transfer.stall_left.is_zero() {
                let share = |host: usize, way: usize| self.hosts[host].bytes_per_second / flowing[host][way];
                let bytes = transfer.bytes_left.min(share(from, 0).min(share(to, 1)) * TICK.as_secs_f64());
                transfer.bytes_left -= bytes;
                transfer.transit.bytes += bytes as u64;
            }
            transfer.stall_left = transfer.stall_left.saturating_sub(TICK);
        }
    }

    fn draw(&mut self, host: usize) -> bool {
        self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        ((self.random >> 40) as f64) < self.hosts[host].stall_chance * f64::from(1 << 24)
    }

    fn report(&mut self) {
        let count = self.hosts.len();
        let members: Vec<(usize, Rank)> =
            self.world.executors.iter().map(|(worker, executor)| (worker % count, executor.rank)).collect();
        for (worker, executor) in &mut self.world.executors {
            let (own, progress) = (worker % count, &mut executor.progress);
            let peers = members.iter().filter(|(machine, _)| *machine != own);
            let link = |&(machine, peer): &(usize, Rank)| LinkUse {
                awaited: self.transfers[own][machine].awaited,
                packets: if self.counts_packets {
                    self.transfers[own][machine].packets
                } else {
                    Packets::default()
                },
                peer,
                to_peer: self.transfers[own][machine].transit,
                from_peer: self.transfers[machine][own].transit,
            };
            progress.links = peers.clone().map(link).collect();
            let lasted = progress.wait.as_ref().map_or(Duration::ZERO, |wait| wait.lasted) + STEP;
            let wait = || Wait { peers: peers.map(|&(_, rank)| rank).collect(), lasted };
            progress.wait = self.computing_left.is_zero().then(wait);
            progress.phase = if self.is_loading { Phase::Loading } else { Phase::Running };
        }
    }
}

fn partitions_on(world: &World, machine: usize, machines: usize) -> usize {
    world
        .executors
        .iter()
        .filter(|(worker, _)| *worker % machines == machine)
        .map(|(_, it)| partitions_of(it))
        .sum()
}
