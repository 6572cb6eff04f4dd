//! A job whose supersteps take as long as the member that needs the most time for its partitions.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Activity, Attempt, Footprint, JobSpec, Phase};

use super::{Executor, STEP, World};

pub struct ComputingJob {
    pub world: World,
    /// The time that a usual worker takes for one partition.
    pub partition_time: Duration,
    /// By worker, how many times as long it takes for the same work. Those that are not listed have 1.
    pub slownesses: BTreeMap<usize, f64>,
    /// By worker, how many times as much work its partitions are.
    pub loads: BTreeMap<usize, f64>,
    /// By worker, how many times as long as it runs it also waits for a core. Those that are not listed do not wait.
    pub core_waits: BTreeMap<usize, f64>,
    /// In each superstep, each member takes up to this share longer, at random.
    pub noise: f64,
    /// What a superstep takes beyond its computing.
    pub exchange_time: Duration,
    /// How long each attempt takes before it computes.
    pub start_time: Duration,
    /// How much longer the first load reads, before that time begins.
    pub read_time: Duration,
    /// How much longer an attempt takes for each first share that its busiest member gives or takes. The first takes all.
    pub build_time: Duration,
    pub last_superstep: Option<u64>,
    pub footprint: Option<Footprint>,
    attempt: Attempt,
    /// By worker, the partitions that each had when the job last computed.
    built: BTreeMap<usize, usize>,
    /// The time that has passed in the present superstep, or since the attempt began.
    spent: Duration,
    /// By worker, the time that each needs for the present superstep.
    busy: BTreeMap<usize, Duration>,
    random: u64,
}

impl ComputingJob {
    /// With 16 partitions for each worker, a superstep takes 80 ms.
    pub fn new(workers: usize, spec: JobSpec) -> ComputingJob {
        ComputingJob::of(World::running(workers, spec))
    }

    pub fn of(mut world: World) -> ComputingJob {
        world.begins_by_loading = true;
        ComputingJob {
            attempt: world.plan().attempt,
            world,
            partition_time: Duration::from_millis(5),
            slownesses: BTreeMap::new(),
            loads: BTreeMap::new(),
            core_waits: BTreeMap::new(),
            noise: 0.0,
            exchange_time: Duration::ZERO,
            start_time: Duration::from_millis(200),
            read_time: Duration::ZERO,
            build_time: Duration::ZERO,
            built: BTreeMap::new(),
            last_superstep: Some(100_000),
            footprint: None,
            spent: Duration::ZERO,
            busy: BTreeMap::new(),
            random: 1,
        }
    }

    pub fn run(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / STEP.as_millis() {
            self.compute();
            self.world.run(STEP);
        }
    }

    /// Returns the number of partitions that a worker holds.
    pub fn share(&self, worker: usize) -> usize {
        self.world.executors.get(&worker).map_or(0, partitions_of)
    }

    fn compute(&mut self) {
        let attempt = self.world.plan().attempt;
        if std::mem::replace(&mut self.attempt, attempt) != attempt {
            (self.spent, self.busy) = Default::default();
        }
        let executors = &mut self.world.executors;
        if !self.read_time.is_zero() {
            self.read_time = self.read_time.saturating_sub(STEP);
            for (worker, executor) in executors {
                let own = &mut executor.progress.own;
                own.coding += STEP.mul_f64(*self.slownesses.get(worker).unwrap_or(&1.0) / 10.0);
                (own.coded_edges, own.footprint) = (own.coded_edges + 10_000, self.footprint);
                own.reading += STEP;
                let activity = if self.read_time.is_zero() { Activity::Survey } else { Activity::Read };
                own.timing.activity_micros[activity as usize] += STEP.as_micros() as u64;
            }
            return;
        }
        self.spent += STEP;
        let shares = BTreeMap::from_iter(executors.iter().map(|(&worker, it)| (worker, partitions_of(it))));
        let change = |(worker, share): (_, &usize)| share.abs_diff(*self.built.get(worker).unwrap_or(&0));
        let building = self.build_time * shares.iter().map(change).max().unwrap_or(0).min(16) as u32 / 16;
        for progress in executors.values_mut().map(|executor| &mut executor.progress) {
            (progress.last_superstep, progress.own.footprint) = (self.last_superstep, self.footprint);
            let (micros, mut planning) = (&mut progress.own.timing.activity_micros, self.start_time);
            if progress.phase == Phase::Loading {
                micros[Activity::Build as usize] = building.min(self.spent).as_micros() as u64;
                planning = planning.min(self.spent.saturating_sub(building));
            }
            micros[Activity::Plan as usize] = planning.as_micros() as u64;
        }
        if executors.values().any(|it| it.progress.phase == Phase::Loading) {
            if self.spent >= self.start_time + building {
                self.built = shares;
                executors.values_mut().for_each(|it| it.progress.phase = Phase::Running);
                self.spent = Duration::ZERO;
            }
        } else if executors.values().any(|it| it.progress.stopped.is_some()) {
            self.spent = Duration::ZERO;
        } else {
            while self.finish_superstep() {}
        }
    }

    fn finish_superstep(&mut self) -> bool {
        let load = |worker: &usize| self.loads.get(worker).unwrap_or(&1.0);
        let core_wait = |worker: &usize| self.core_waits.get(worker).unwrap_or(&0.0);
        for (worker, executor) in &self.world.executors {
            self.random = self.random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            let noise = 1.0 + self.noise * (self.random >> 40) as f64 / f64::from(1 << 24);
            let factor = self.slownesses.get(worker).unwrap_or(&1.0) * load(worker) * noise;
            let busy = self.partition_time.mul_f64(partitions_of(executor) as f64 * factor);
            self.busy.entry(*worker).or_insert(busy.mul_f64(1.0 + core_wait(worker)));
        }
        let Some(rest) = self
            .busy
            .values()
            .max()
            .and_then(|&longest| self.spent.checked_sub(longest + self.exchange_time))
        else {
            return false;
        };
        for (worker, executor) in &mut self.world.executors {
            executor.progress.own.work += (1000.0 * partitions_of(executor) as f64 * load(worker)) as u64;
            executor.progress.own.busy += self.busy[worker];
            let (cores, running) =
                (&mut executor.progress.own.cores, self.busy[worker].div_f64(1.0 + core_wait(worker)));
            cores.running += running;
            cores.queued += self.busy[worker].saturating_sub(running);
            executor.progress.superstep += 1;
        }
        (self.spent, self.busy) = (rest, BTreeMap::new());
        true
    }
}

pub(super) fn partitions_of(executor: &Executor) -> usize {
    executor.plan.iter().flat_map(|plan| plan.owners.iter()).filter(|&&owner| owner == executor.rank).count()
}
