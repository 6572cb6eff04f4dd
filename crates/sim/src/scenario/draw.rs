//! Draws the scenario of each suite from the seed.

use std::time::Duration;

use lockstep_protocol::{
    Exchange, InputSpec, InputWeights, JobId, JobSpec, Layout, OutputFormat, PreparedGraph, ProgramSpec,
};

use super::{
    AMPLE_MEMORY_BYTES, ClusterPlan, INPUTS, JobPlan, LINK, LinkPlan, OUTPUTS, STORES, Scale, Scenario, Theme,
};
use crate::world::{Dice, millis, seconds};

/// A folder inside that output folder.
const INNER: &str = "/out/0/inner";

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
            Scale::LogFiles => Scenario { spoils_log: true, theme: Theme::Faults, ..Scenario::small(dice) },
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
            Scale::BadDisks => Scenario::bad_disks(dice),
            Scale::Upgrade => Scenario { theme: Theme::Upgrade, ..Scenario::disks(dice) },
            Scale::Outage => Scenario { theme: Theme::Outage, ..Scenario::peers(dice) },
            Scale::Restore => Scenario { theme: Theme::Restore, ..Scenario::peers(dice) },
            Scale::HungWrite => Scenario::eviction(dice, Theme::HungWrite),
            Scale::FullDisks => Scenario::eviction(dice, Theme::FullDisks),
            Scale::Abandonment => Scenario::eviction(dice, Theme::Abandonment),
            Scale::Fallback => Scenario::fast_store(dice, Theme::Fallback),
            Scale::FalseStart => Scenario::fast_store(dice, Theme::FalseStart),
            Scale::OldDisks => Scenario::fast_store(dice, Theme::OldDisks),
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
            Scale::FullLinks(machines) => {
                let mut scenario = Scenario::wide(dice, machines, &[1]);
                let job = &mut scenario.jobs[0];
                (job.superstep_time, job.last_superstep, job.spec.checkpoint_every) =
                    (millis(50), 40, Some(dice.pick(&[4, 32])));
                scenario.links.have_queues = true;
                Scenario { max_store_transfers: Some((machines as u32 / 8).clamp(1, 32)), ..scenario }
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
            spoils_log: false,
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
            spoils_log: false,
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

    /// The job has a spare, and runs for long enough to have many failure timeouts at stake.
    fn bad_disks(dice: &Dice) -> Scenario {
        let mut scenario =
            Scenario { theme: Theme::BadDisks, transfer_time: millis(300), ..Scenario::disks(dice) };
        let (workers, job) = (scenario.clusters[0].worker_machines.len() as u32, &mut scenario.jobs[0]);
        job.spec.workers = job.spec.workers.min(Some(workers - 1));
        (job.spec.checkpoint_every, job.superstep_time) = (Some(2), scenario.failure_timeout / 3);
        job.last_superstep = 100;
        scenario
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

    /// The job takes many checkpoints, which reach the store at once.
    fn fast_store(dice: &Dice, theme: Theme) -> Scenario {
        let mut scenario = Scenario { theme, ..Scenario::peers(dice) };
        let job = &mut scenario.jobs[0];
        (job.spec.checkpoint_every, job.last_superstep) = (Some(2), 40);
        Scenario { transfer_time: millis(1), store_bytes_per_second: None, ..scenario }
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
                return Scenario { has_bad_control_connections: true, ..scenario };
            }
        }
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

impl LinkPlan {
    fn draw(dice: &Dice, theme: Theme) -> LinkPlan {
        let are_faulty = dice.one_in(if theme == Theme::Calm { 2 } else { 8 });
        LinkPlan {
            are_faulty,
            splits_writes: dice.one_in(4),
            has_scarce_credit: dice.one_in(4),
            are_lazy: false,
            have_queues: false,
        }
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
