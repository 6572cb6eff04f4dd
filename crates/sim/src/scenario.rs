//! What a seed decides before its run begins: the clusters, the jobs, and the kind of trouble.

use std::time::Duration;

use lockstep_protocol::{
    Exchange, Footprint, InputSpec, InputWeights, JobId, JobSpec, Layout, OutputFormat, PreparedGraph,
    ProgramSpec,
};

use crate::world::{Dice, millis, seconds};

pub const INPUTS: &str = "/in";
pub const OUTPUTS: &str = "/out";
/// A link to the output folder `/out/0`, which no coordinator can tell from a folder.
pub const LINK: &str = "/out/latest";
/// A folder inside that output folder.
const INNER: &str = "/out/0/inner";
/// The machines of a cluster that has zones are in each of this many in turn.
pub const ZONES: usize = 3;
pub const STORES: [&str; 2] = ["/first", "/second"];

/// So a worker of n + 1 MiB holds n partitions. A small job has 16 for each of its workers.
pub const FOOTPRINT: Footprint = Footprint::in_memory(1 << 20, 1 << 20);
pub const AMPLE_MEMORY_BYTES: u64 = 1 << 30;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Scale {
    /// Up to nine workers, and any trouble.
    Small,
    /// As small, but two clusters always race for one output, through a link or for a folder inside it.
    Overlapping,
    /// As small, but the only faults are that workers' connections to coordinators stall or are reset.
    BadControlConnections,
    /// As small, but a file of the first job's output is also lost or damaged after its commit.
    LostParts,
    /// As small, but four longer jobs that can spare no member compete for one cluster's workers.
    Crowd,
    /// Jobs that fill the cluster each lose a member for long, with their checkpoints on the peers alone. Other faults follow.
    Rivals,
    /// Five jobs of different priorities and sizes compete for one cluster, with or without faults.
    Priorities,
    /// As rivals, but each job after the first has workers that serve it alone, as those of `lockstep run` do.
    Runs,
    /// As rivals, but all workers are given notice once the jobs have paused.
    Exodus,
    /// One longer job on up to twelve workers, with faults that aim at its copies and its moves.
    Peers,
    /// One job with a store too slow to help, which loses machines or a zone with their disks, or every process.
    Disks,
    /// As disks, but the only fault is a rolling upgrade to another build, which is then taken back.
    Upgrade,
    /// As peers, but the only fault is an outage of the whole network.
    Outage,
    /// As peers, but the store is put back to an earlier copy in the middle of the job.
    Restore,
    /// One job, in which a member is stuck in the write of its part as its holder dies.
    HungWrite,
    /// One job, which loses a member as the scratch disks of all its workers but one fill up.
    FullDisks,
    /// One job, whose silent members return with a checkpoint just after it has gone back behind that.
    Abandonment,
    /// One job, whose newest checkpoint is damaged both in the store and on its workers.
    Fallback,
    /// One job, whose leader freezes just as it has dropped loading members that have notice. They compute on without it.
    Unled,
    /// One job that needs every worker, while each coordinator is cut off from some of them.
    Divide,
    /// One job on nine workers, of which one falls silent in some way.
    Silence,
    /// One job on this many workers, through each of the faults that a large cluster expects.
    Wide(usize),
    /// As wide, but most machines have eight workers, and some have fewer.
    WideSharing(usize),
}

#[derive(Debug)]
pub struct Scenario {
    pub theme: Theme,
    pub has_zones: bool,
    pub has_bad_control_connections: bool,
    /// See [`Scale::LostParts`].
    pub loses_parts: bool,
    /// See [`Scale::Rivals`].
    pub starves_jobs: bool,
    /// See [`Scale::Exodus`].
    pub has_exodus: bool,
    /// See [`Scale::Runs`]. By machine, the one job that its worker serves, if not any.
    pub only_jobs: Vec<Option<JobId>>,
    /// See [`Scale::Silence`]. Executors then report as often as real ones do.
    pub has_one_silence: bool,
    pub failure_timeout: Duration,
    /// The grain of time.
    pub tick: Duration,
    /// The most by which members differ in the time that they take for a piece of work.
    pub skew: Duration,
    /// The longest that a message, or each way of a store's operation, takes when all is well.
    pub network_delay: Duration,
    pub store_delay: Duration,
    /// The longest that a member holds a permit for, besides the time that the store takes.
    pub transfer_time: Duration,
    /// The longest that a member takes to encode what it copies or transfers.
    pub copy_time: Duration,
    pub stores_are_remote: bool,
    pub links: LinkPlan,
    pub max_queued_jobs: u32,
    /// With `None` the coordinator sets the bound by the speed of the store.
    pub max_store_transfers: Option<u32>,
    pub store_bytes_per_second: Option<u64>,
    /// Faults aim at the first. A second shares only the output folders.
    pub clusters: Vec<ClusterPlan>,
    pub jobs: Vec<JobPlan>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Theme {
    /// No faults but those of a [`LinkPlan`], so nothing may be redone.
    Calm,
    /// Any faults, all of which pass.
    Faults,
    /// Something sleeps until its job's output folder has been emptied and taken by another.
    Zombie,
    /// Partitions that never heal, but leave enough workers that reach each other and a coordinator.
    Rift,
    /// Workers die sooner than the job's own checkpoint interval, for as long as it runs.
    Storm,
    /// Any faults that pass, most of them in the middle of a copy, a transfer or a move.
    Peers,
    /// Workers join, are given notice and slow down, but none fails, so no superstep may be run twice.
    Moves,
    /// The network goes away and comes back. No worker fails, so the checkpoint on the peers may not be lost.
    Outage,
    /// See [`Scale::Disks`].
    Disks,
    /// See [`Scale::Upgrade`].
    Upgrade,
    /// See [`Scale::Divide`].
    Divide,
    /// See [`Scale::HungWrite`].
    HungWrite,
    /// See [`Scale::Abandonment`].
    Abandonment,
    /// See [`Scale::Fallback`].
    Fallback,
    /// See [`Scale::Unled`].
    Unled,
    /// See [`Scale::FullDisks`].
    FullDisks,
    /// See [`Scale::Restore`].
    Restore,
    /// See [`Scale::Wide`]. What the cluster asks of the coordinator and the store is bounded.
    Wide,
}

/// What the connections between members are like. None of this may cost an attempt.
#[derive(Debug, Default)]
pub struct LinkPlan {
    /// Connections stall, are reset and deliver late, at any byte.
    pub are_faulty: bool,
    pub splits_writes: bool,
    /// Most frames must wait for a grant.
    pub has_scarce_credit: bool,
    /// Links ping and acknowledge only about three times in a failure timeout, and are that much slower to doubt a
    /// connection. On a wide cluster those segments would otherwise take most of a run's time.
    pub are_lazy: bool,
}

impl LinkPlan {
    fn draw(dice: &Dice, theme: Theme) -> LinkPlan {
        let are_faulty = dice.one_in(if theme == Theme::Calm { 2 } else { 8 });
        LinkPlan {
            are_faulty,
            splits_writes: dice.one_in(4),
            has_scarce_credit: dice.one_in(4),
            are_lazy: false,
        }
    }
}

#[derive(Debug)]
pub struct ClusterPlan {
    pub store_url: &'static str,
    pub coordinators: usize,
    pub worker_memory_bytes: Vec<u64>,
    /// The machine that each worker names. That decides ranks and routes, but each worker still fails on its own.
    pub worker_machines: Vec<usize>,
}

#[derive(Debug)]
pub struct JobPlan {
    pub id: JobId,
    pub cluster: usize,
    pub spec: JobSpec,
    pub last_superstep: u64,
    /// The longest that a member takes for each.
    pub superstep_time: Duration,
    pub load_time: Duration,
    /// Whether members have the memory for more than two snapshots.
    pub has_spare_memory: bool,
    /// If the input is one. Its layout suits the job unless its edges lead both ways.
    pub prepared: Option<PreparedGraph>,
    /// The job whose output folder is emptied for this one, once it has ended.
    pub follows: Option<usize>,
}

impl Scenario {
    pub fn draw(dice: &Dice, scale: Scale) -> Scenario {
        match scale {
            Scale::Small => Scenario::small(dice),
            Scale::Overlapping => Scenario::overlapping(dice),
            Scale::BadControlConnections => Scenario::bad_control_connections(dice),
            Scale::LostParts => {
                let scenario = Scenario::small(dice);
                let theme = if scenario.theme == Theme::Calm { Theme::Faults } else { scenario.theme };
                Scenario { loses_parts: true, theme, ..scenario }
            }
            Scale::Crowd => Scenario::crowd(dice),
            Scale::Priorities => Scenario::priorities(dice),
            Scale::Rivals => Scenario::rivals(dice),
            Scale::Runs => {
                let mut scenario = Scenario::rivals(dice);
                for (index, job) in scenario.jobs.iter().enumerate() {
                    let only_job = (index > 0).then(|| job.id.clone());
                    let workers = job.spec.workers.expect("rivals say how many they want") as usize;
                    scenario.only_jobs.extend(vec![only_job; workers]);
                }
                scenario
            }
            Scale::Exodus => Scenario { has_exodus: true, ..Scenario::rivals(dice) },
            Scale::Peers => {
                let mut scenario = Scenario::peers(dice);
                if scenario.theme == Theme::Peers && dice.one_in(5) {
                    scenario.clusters[0].worker_memory_bytes.fill((dice.pick(&[16, 20, 24, 32]) + 1) << 20);
                }
                scenario
            }
            Scale::Disks => Scenario::disks(dice),
            Scale::Upgrade => Scenario { theme: Theme::Upgrade, ..Scenario::disks(dice) },
            Scale::Outage => Scenario { theme: Theme::Outage, ..Scenario::peers(dice) },
            Scale::Restore => Scenario { theme: Theme::Restore, ..Scenario::peers(dice) },
            Scale::HungWrite => Scenario::eviction(dice, Theme::HungWrite),
            Scale::FullDisks => Scenario::eviction(dice, Theme::FullDisks),
            Scale::Abandonment => Scenario::eviction(dice, Theme::Abandonment),
            Scale::Fallback => {
                let mut scenario = Scenario { theme: Theme::Fallback, ..Scenario::peers(dice) };
                let job = &mut scenario.jobs[0];
                (job.spec.checkpoint_every, job.last_superstep) = (Some(2), 40);
                Scenario { transfer_time: millis(1), store_bytes_per_second: None, ..scenario }
            }
            Scale::Unled => {
                let mut scenario = Scenario::eviction(dice, Theme::Unled);
                let (cluster, job) = (&mut scenario.clusters[0], &mut scenario.jobs[0]);
                (cluster.coordinators, job.spec.workers) = (2, Some(cluster.worker_machines.len() as u32));
                (job.load_time, job.last_superstep) = (millis(500), 40);
                Scenario { failure_timeout: seconds(2), ..scenario }
            }
            Scale::Divide => {
                let mut scenario = Scenario { theme: Theme::Divide, ..Scenario::peers(dice) };
                let (cluster, spec) = (&mut scenario.clusters[0], &mut scenario.jobs[0].spec);
                cluster.coordinators = dice.among(2..=3);
                spec.workers = Some(cluster.worker_machines.len() as u32);
                spec.min_workers = spec.workers;
                scenario
            }
            Scale::Silence => {
                let mut scenario = Scenario::wide(dice, 9, &[dice.pick(&[1, 2, 9])]);
                scenario.jobs[0].spec.exchange = Some(dice.pick(&[Exchange::Direct, Exchange::Relayed]));
                Scenario { has_one_silence: true, links: LinkPlan::default(), ..scenario }
            }
            Scale::Wide(workers) => Scenario::wide(dice, workers, &[1]),
            Scale::WideSharing(workers) => Scenario::wide(dice, workers, &[8, 8, 7, 8, 1, 8, 5]),
        }
    }

    /// With the command's defaults. Time is coarse, or every frame would be a turn of its own.
    /// The machines take the `machine_sizes` in turn.
    fn wide(dice: &Dice, workers: usize, machine_sizes: &[usize]) -> Scenario {
        let machines = machine_sizes.iter().cycle().enumerate();
        let worker_machines =
            machines.flat_map(|(machine, &size)| std::iter::repeat_n(machine, size)).take(workers).collect();
        let worker_memory_bytes = vec![AMPLE_MEMORY_BYTES; workers];
        let cluster = ClusterPlan {
            store_url: STORES[0],
            coordinators: dice.among(1..=2),
            worker_memory_bytes,
            worker_machines,
        };
        let spares = dice.pick(&[0, 0, 3]);
        let job = JobPlan {
            id: JobId("job0".to_owned()),
            cluster: 0,
            spec: JobSpec { workers: Some((workers - spares) as u32), ..plain_spec(0, 0) },
            last_superstep: 7,
            superstep_time: millis(1200),
            load_time: millis(500),
            has_spare_memory: true,
            prepared: None,
            follows: None,
        };
        Scenario {
            theme: Theme::Wide,
            has_bad_control_connections: false,
            loses_parts: false,
            starves_jobs: false,
            has_exodus: false,
            has_zones: false,
            only_jobs: Vec::new(),
            has_one_silence: false,
            failure_timeout: seconds(5),
            tick: millis(2),
            skew: millis(1),
            network_delay: millis(2),
            store_delay: millis(8),
            transfer_time: millis(8),
            copy_time: Duration::ZERO,
            stores_are_remote: true,
            links: LinkPlan { are_lazy: true, ..LinkPlan::default() },
            max_queued_jobs: 16,
            max_store_transfers: Some(32),
            store_bytes_per_second: None,
            clusters: vec![cluster],
            jobs: vec![job],
        }
    }

    fn small(dice: &Dice) -> Scenario {
        use Theme::*;
        let theme = dice.pick(&[Calm, Faults, Faults, Faults, Faults, Faults, Zombie, Zombie, Rift, Storm]);
        let is_storm = theme == Storm;
        let mut scenario = Scenario {
            theme,
            has_bad_control_connections: false,
            loses_parts: false,
            starves_jobs: false,
            has_exodus: false,
            has_zones: false,
            only_jobs: Vec::new(),
            has_one_silence: false,
            failure_timeout: dice.pick(&[seconds(1), seconds(2), seconds(5)]),
            tick: Duration::from_nanos(1),
            skew: Duration::MAX,
            network_delay: dice.pick(&[Duration::from_micros(200), millis(2), millis(20)]),
            store_delay: if is_storm { millis(2) } else { dice.pick(&[millis(1), millis(8), millis(40)]) },
            transfer_time: if !is_storm && dice.one_in(5) { seconds(2) } else { millis(1) },
            copy_time: Duration::ZERO,
            stores_are_remote: dice.one_in(2),
            links: if is_storm { LinkPlan::default() } else { LinkPlan::draw(dice, theme) },
            max_queued_jobs: dice.pick(&[1, 8, 8]),
            max_store_transfers: Some(dice.among(1..=3) as u32),
            store_bytes_per_second: dice.one_in(3).then_some(1000),
            clusters: vec![ClusterPlan::draw(dice, STORES[0], theme)],
            jobs: Vec::new(),
        };
        for output in 0..if is_storm { 1 } else { dice.pick(&[1, 1, 1, 2, 3]) } {
            scenario.add_job(dice, 0, output, None);
        }
        let has_second_cluster = matches!(theme, Calm | Faults | Zombie) && dice.one_in(3);
        if has_second_cluster {
            let worker_memory_bytes = vec![AMPLE_MEMORY_BYTES; dice.among(1..=2)];
            scenario.clusters.push(ClusterPlan {
                store_url: STORES[1],
                coordinators: 1,
                worker_machines: (0..worker_memory_bytes.len()).collect(),
                worker_memory_bytes,
            });
        }
        if theme == Zombie || has_second_cluster {
            let is_rival = theme != Zombie && dice.one_in(2);
            scenario.add_job(dice, has_second_cluster.into(), 0, (!is_rival).then_some(0));
        }
        scenario
    }

    fn peers(dice: &Dice) -> Scenario {
        let theme = dice.pick(&[Theme::Peers, Theme::Peers, Theme::Peers, Theme::Moves]);
        let shapes: [&[usize]; 10] =
            [&[1; 2], &[1; 3], &[1; 4], &[1; 6], &[3], &[5], &[2, 2], &[3, 1], &[2, 3, 2], &[8, 2, 2]];
        let machines = dice.pick(&shapes).iter().enumerate();
        let worker_machines = Vec::from_iter(machines.flat_map(|(machine, &size)| vec![machine; size]));
        let cluster = ClusterPlan {
            store_url: STORES[0],
            coordinators: dice.among(1..=2),
            worker_memory_bytes: vec![AMPLE_MEMORY_BYTES; worker_machines.len()],
            worker_machines,
        };
        let mut scenario = Scenario {
            theme,
            skew: millis(5),
            transfer_time: dice.pick(&[millis(1), millis(300), seconds(2)]),
            copy_time: dice.pick(&[Duration::ZERO, millis(5), millis(40)]),
            max_store_transfers: dice.pick(&[None, Some(1), Some(3)]),
            clusters: vec![cluster],
            jobs: Vec::new(),
            ..Scenario::small(dice)
        };
        scenario.add_job(dice, 0, 0, None);
        let (workers, job) = (scenario.clusters[0].worker_machines.len(), &mut scenario.jobs[0]);
        job.spec.workers = Some((workers - dice.pick(&[0, 0, 1])) as u32);
        (job.spec.min_workers, job.spec.repeatable) = (Some(1), dice.one_in(8));
        job.last_superstep = dice.among(10..=40) as u64;
        job.superstep_time = dice.pick(&[millis(100), millis(250)]);
        job.has_spare_memory = !dice.one_in(4);
        scenario
    }

    fn disks(dice: &Dice) -> Scenario {
        let mut scenario =
            Scenario { theme: Theme::Disks, transfer_time: seconds(60), ..Scenario::peers(dice) };
        let (machines, size) = (dice.pick(&[4, 5, 6, 8, 12]), dice.pick(&[1, 1, 2]));
        let (cluster, job) = (&mut scenario.clusters[0], &mut scenario.jobs[0]);
        cluster.worker_machines = (0..machines * size).map(|worker| worker / size).collect();
        cluster.worker_memory_bytes = vec![AMPLE_MEMORY_BYTES; machines * size];
        job.spec.workers = Some(dice.pick(&[2, machines * size - 1, machines * size]) as u32);
        (job.spec.checkpoint_every, job.last_superstep) = (dice.pick(&[None, Some(3)]), 150);
        Scenario { has_zones: dice.one_in(2), max_store_transfers: None, ..scenario }
    }

    /// The job has two spares, and a store so slow that its checkpoints are on the peers alone.
    fn eviction(dice: &Dice, theme: Theme) -> Scenario {
        let mut scenario = Scenario { theme, transfer_time: seconds(20), ..Scenario::peers(dice) };
        let (cluster, job, members) = (&mut scenario.clusters[0], &mut scenario.jobs[0], dice.among(2..=4));
        cluster.worker_machines = (0..members + 2).collect();
        cluster.worker_memory_bytes = vec![AMPLE_MEMORY_BYTES; members + 2];
        (job.spec.workers, job.spec.checkpoint_every, job.prepared) = (Some(members as u32), Some(2), None);
        scenario
    }

    /// Whether members report how busy they are, by which the coordinator relieves them and takes in others.
    pub fn has_speeds(&self) -> bool {
        matches!(self.theme, Theme::Peers | Theme::Moves)
    }

    fn crowd(dice: &Dice) -> Scenario {
        let is_plain = |it: &Scenario| it.theme == Theme::Faults && it.clusters.len() == 1;
        let mut scenario = std::iter::repeat_with(|| Scenario::small(dice)).find(is_plain).expect("endless");
        (scenario.jobs.len()..4).for_each(|output| scenario.add_job(dice, 0, output, None));
        let most_workers = scenario.clusters[0].worker_machines.len().div_ceil(2);
        for job in &mut scenario.jobs {
            job.spec.workers = Some(dice.among(1..=most_workers) as u32);
            (job.spec.min_workers, job.superstep_time) = (job.spec.workers, millis(400));
        }
        Scenario { max_queued_jobs: 8, ..scenario }
    }

    fn priorities(dice: &Dice) -> Scenario {
        let is_plain =
            |it: &Scenario| matches!(it.theme, Theme::Calm | Theme::Faults) && it.clusters.len() == 1;
        let mut scenario = std::iter::repeat_with(|| Scenario::small(dice)).find(is_plain).expect("endless");
        (scenario.jobs.len()..5).for_each(|output| scenario.add_job(dice, 0, output, None));
        for job in &mut scenario.jobs {
            (job.spec.priority, job.superstep_time) = (dice.pick(&[-1, 0, 0, 1, 2]), millis(400));
        }
        Scenario { max_queued_jobs: 8, ..scenario }
    }

    fn rivals(dice: &Dice) -> Scenario {
        let mut scenario = Scenario::crowd(dice);
        scenario.jobs.truncate(dice.among(2..=3));
        let mut workers = 0;
        for job in &mut scenario.jobs {
            let members = dice.among(2..=4);
            (job.spec.workers, job.spec.min_workers) = (Some(members as u32), Some(members as u32));
            (job.spec.checkpoint_every, job.last_superstep) = (Some(2), 30);
            workers += members;
        }
        scenario.clusters[0].worker_machines = (0..workers).collect();
        scenario.clusters[0].worker_memory_bytes = vec![AMPLE_MEMORY_BYTES; workers];
        Scenario { starves_jobs: true, transfer_time: dice.pick(&[millis(300), seconds(2)]), ..scenario }
    }

    fn overlapping(dice: &Dice) -> Scenario {
        loop {
            let mut scenario = Scenario::small(dice);
            let last = scenario.jobs.len() - 1;
            if scenario.has_rival(last) && scenario.jobs[last].follows.is_none() {
                scenario.jobs[last].spec.output = dice.pick(&[LINK, LINK, INNER]).to_owned();
                return scenario;
            }
        }
    }

    /// The theme is calm, because these faults must cost nothing.
    fn bad_control_connections(dice: &Dice) -> Scenario {
        loop {
            let mut scenario = Scenario::small(dice);
            if scenario.theme == Theme::Calm {
                // A job must outlast the failure timeout for a stall to matter.
                scenario.jobs.iter_mut().for_each(|job| job.superstep_time = scenario.failure_timeout / 2);
                // A member whose links all stall together with its control connection is rightly given up.
                scenario.links.are_faulty = false;
                return Scenario { has_bad_control_connections: true, ..scenario };
            }
        }
    }

    /// Returns the one job that the workers of this machine serve, if not any.
    pub fn only_job_on(&self, machine: &str) -> Option<&JobId> {
        let index: usize = machine.strip_prefix("machine")?.parse().ok()?;
        self.only_jobs.get(index)?.as_ref()
    }

    /// The index of the job with this spec.
    pub fn job_of(&self, spec: &JobSpec) -> usize {
        self.jobs.iter().position(|job| job.spec.input == spec.input).expect("each job has its own input")
    }

    /// Whether another job races this one for its output folder, or for one above or inside it.
    pub fn has_rival(&self, job: usize) -> bool {
        let plan = &self.jobs[job];
        let is_racing =
            |other: &&JobPlan| other.outermost_output() == plan.outermost_output() && other.follows.is_none();
        self.jobs.iter().filter(is_racing).count() > 1
    }

    fn add_job(&mut self, dice: &Dice, cluster: usize, output: usize, follows: Option<usize>) {
        let cluster_workers = self.clusters[cluster].worker_memory_bytes.len();
        let workers = match dice.among(0..=3) {
            0 => None,
            1 => Some(dice.among(1..=cluster_workers)),
            spares => Some(cluster_workers.saturating_sub(spares - 2).max(1)),
        };
        let min_workers = dice.one_in(3).then(|| dice.among(1..=workers.unwrap_or(cluster_workers)));
        let is_storm = self.theme == Theme::Storm;
        let checkpoint_every = match is_storm {
            true => dice.pick(&[None, Some(1000)]),
            false => dice.pick(&[None, None, Some(0), Some(1), Some(2), Some(4)]),
        };
        let spec = JobSpec {
            workers: workers.map(|count| count as u32),
            min_workers: min_workers.map(|count| count as u32),
            checkpoint_every,
            exchange: dice.one_in(3).then_some(Exchange::Relayed),
            ..plain_spec(self.jobs.len(), output)
        };
        // The clusters use the same ids, as real ones may.
        let id = JobId(format!("job{}", self.jobs.iter().filter(|job| job.cluster == cluster).count()));
        self.jobs.push(JobPlan {
            id,
            cluster,
            spec,
            last_superstep: if is_storm { 40 } else { dice.among(1..=10) as u64 },
            superstep_time: if is_storm {
                millis(100)
            } else {
                dice.pick(&[millis(10), millis(100), millis(400)])
            },
            load_time: dice.pick(&[millis(20), millis(500)]),
            has_spare_memory: true,
            prepared: dice.one_in(5).then(|| prepared_graph(dice)),
            follows,
        });
    }
}

fn plain_spec(input: usize, output: usize) -> JobSpec {
    let input = InputSpec { edges: format!("{INPUTS}/{input}"), ..InputSpec::default() };
    let output = format!("{OUTPUTS}/{output}");
    JobSpec {
        output_format: OutputFormat::Tsv,
        ..JobSpec::new(ProgramSpec::named("checksum"), input, output)
    }
}

/// With too few partitions for some jobs, and numbers that do not divide among the workers of others.
fn prepared_graph(dice: &Dice) -> PreparedGraph {
    PreparedGraph {
        partitions: dice.pick(&[2, 7, 16, 32]),
        layout: Layout { both_ways: dice.one_in(4), split_hubs: true, regions: false, communities: false },
        has_hubs: false,
        is_renumbered: false,
        is_undirected: false,
        weights: InputWeights::Absent,
    }
}

/// Replaces [`LINK`] in a path by its target.
pub fn real_path(path: &str) -> String {
    path.strip_prefix(LINK).map_or_else(|| path.to_owned(), |rest| format!("{OUTPUTS}/0{rest}"))
}

impl JobPlan {
    /// The folder right under [`OUTPUTS`] that is the job's output or holds it.
    pub fn outermost_output(&self) -> String {
        self.real_output().trim_end_matches("/inner").to_owned()
    }

    pub fn real_output(&self) -> String {
        real_path(&self.spec.output)
    }

    /// Whether a job with so many partitions takes those of its input as they are.
    pub fn uses_prepared(&self, partitions: u32) -> bool {
        self.prepared.is_some_and(|graph| !graph.layout.both_ways && graph.partitions == partitions)
    }
}

impl ClusterPlan {
    fn draw(dice: &Dice, store_url: &'static str, theme: Theme) -> ClusterPlan {
        let workers =
            if theme == Theme::Rift { dice.among(3..=9) } else { dice.pick(&[1, 2, 2, 3, 3, 4, 5]) };
        let is_tight = matches!(theme, Theme::Calm | Theme::Faults) && dice.one_in(4);
        let memory_bytes = |_| match is_tight {
            true => (dice.pick(&[0, 10, 16, 16, 20, 24, 32, 64]) + 1) << 20,
            false => AMPLE_MEMORY_BYTES,
        };
        let worker_memory_bytes = (0..workers).map(memory_bytes).collect();
        let worker_machines = match dice.pick(&[None, None, Some(1), Some(2), Some(3)]) {
            Some(machines) => (0..workers).map(|_| dice.among(1..=machines)).collect(),
            None => (0..workers).collect(),
        };
        ClusterPlan {
            store_url,
            coordinators: dice.pick(&[1, 2, 2, 3]),
            worker_memory_bytes,
            worker_machines,
        }
    }
}
