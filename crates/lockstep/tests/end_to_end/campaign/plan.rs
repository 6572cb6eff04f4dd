//! What a round's suite and seed decide.

use std::time::Duration;

use fastrand::Rng;
use lockstep_protocol::{JobState, JobStatus};

use super::fault::{Fault, Kind};
use super::{long_graphs, programs};
use crate::support::Storage;
use crate::support::network_rig::Order;

pub const FAILURE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Suite {
    /// Hundreds of strict supersteps, most of them busy.
    Strict,
    /// Shortest paths that settle, components, and prepared graphs: see [`long_graphs`].
    LongGraphs,
    /// Users' own programs, the other built-in ones, and more kinds of input: see [`programs`].
    Programs,
}

impl Suite {
    /// A paced job gains at most a superstep in each. Short jobs must not outrun their checkpoints.
    pub fn tick(self) -> Duration {
        Duration::from_millis(if self == Suite::Strict { 10 } else { 30 })
    }
}

pub struct Plan {
    pub storage: Storage,
    /// Large jobs at full speed, rather than small ones that the network's gate paces.
    pub is_heavy: bool,
    /// Jobs that exchange by row and column. They take 5 to 7 workers, so that most have a short row.
    pub is_relayed: bool,
    pub most_threads: u32,
    /// Each client runs its jobs in turn, and empties a folder before it uses it again.
    pub clients: Vec<Vec<PlannedJob>>,
}

pub struct PlannedJob {
    pub input: Input,
    /// Its question is the program alone, which lacks the input and any source.
    pub order: Order,
    pub sources: usize,
    pub faults: Vec<(Trigger, Fault)>,
}

impl PlannedJob {
    /// Whether its output must have the very bytes of a run without faults. How rows are divided into parts depends on
    /// the threads, and on a prepared graph's partitions.
    pub fn must_keep_bits(&self, most_threads: u32) -> bool {
        let has_clean_parts =
            most_threads == 1 && !self.order.prepares() && !matches!(self.input, Input::Prepared);
        has_clean_parts && self.order.min_workers == self.order.workers
    }
}

pub enum Input {
    /// The arguments of `lockstep generate`.
    Generated(String),
    /// So few random edges that most components are tiny trees, and a few are long ones.
    Forest { ids: u64, edges: u64 },
    /// What the client has prepared last.
    Prepared,
}

#[derive(Clone, Copy, Debug)]
pub enum Trigger {
    State(JobState),
    /// Once this share of the supersteps is behind.
    Progress(f64),
    /// While it computes, once this share of the supersteps is in a checkpoint.
    Saved(f64),
    /// Once regions are sought for the first time, and loading is this far.
    Regions(f64),
}

impl Trigger {
    pub fn fires(self, status: &JobStatus, supersteps: u64) -> bool {
        match self {
            Trigger::State(state) => status.state == state,
            Trigger::Progress(share) => {
                !status.state.has_ended() && status.superstep as f64 > share * supersteps as f64
            }
            Trigger::Saved(share) => {
                let is_enough = |saved: u64| saved as f64 > share * supersteps as f64;
                status.state == JobState::Running && status.checkpoint_superstep.is_some_and(is_enough)
            }
            Trigger::Regions(loaded) => {
                status.state == JobState::Loading
                    && status.phases.regions > 0.0
                    && status.loaded_fraction >= loaded
            }
        }
    }
}

impl Plan {
    pub fn draw(suite: Suite, seed: u64) -> Plan {
        let mut plan = Plan::draw_jobs(suite, seed);
        // This has a generator of its own, so that it changes nothing else that a seed draws.
        let mut rng = Rng::with_seed(!seed);
        for job in plan.clients.iter_mut().flatten().filter(|it| !it.order.prepares()) {
            if rng.u8(0..3) == 0 {
                job.order.how += " --compress always";
            } else if plan.is_heavy && job.must_keep_bits(plan.most_threads) {
                // Its links may prove slow, and the superstep from which it would then round depends on timing.
                // The other heavy jobs keep the default options, so that faults also strike around that superstep.
                job.order.how += " --repeatable";
            }
        }
        plan
    }

    fn draw_jobs(suite: Suite, seed: u64) -> Plan {
        let mut rng = Rng::with_seed(seed);
        let storage = if seed.is_multiple_of(2) { Storage::Bucket } else { Storage::Folder };
        let (is_heavy, is_relayed) = (seed % 10 >= 8, matches!(seed % 4, 0 | 3));
        let mut plan = Plan { storage, is_heavy, is_relayed, most_threads: 1, clients: Vec::new() };
        if suite == Suite::LongGraphs {
            let clients = (0..3).map(|client| long_graphs::draw_client(&plan, &mut rng, client)).collect();
            return Plan { most_threads: rng.u32(1..4), clients, ..plan };
        }
        if suite == Suite::Programs {
            plan.most_threads = pick(&mut rng, &[1, 1, 3]);
            let clients = (0..3).map(|client| programs::draw_client(&plan, &mut rng, client)).collect();
            return Plan { clients, ..plan };
        }
        for (client, jobs) in [2, 1, 1].into_iter().enumerate() {
            let jobs = (0..jobs).map(|turn| plan.draw_job(&mut rng, client, turn)).collect();
            plan.clients.push(jobs);
        }
        plan
    }

    /// Two jobs of the mean size fit, so that some queue, and a lost worker often has no spare.
    pub fn workers(&self) -> usize {
        if self.is_relayed { 12 } else { 6 }
    }

    fn draw_job(&self, rng: &mut Rng, client: usize, turn: usize) -> PlannedJob {
        let (iterations, skewed) = (rng.u32(60..140), pick(rng, &["web", "power-law"]));
        let (program, kind) = match rng.u8(0..10) {
            0..3 => (format!("pagerank --iterations {iterations} --damping 0.99"), skewed),
            3..8 => (format!("checksum --iterations {iterations}"), skewed),
            8 => ("sssp".into(), "road"),
            _ => ("wcc".into(), "road"),
        };
        let combiner = pick(rng, &["", "", "--no-combiner"]);
        let scale = match (self.is_heavy, combiner) {
            (true, "") => 17,
            (true, _) => 14,
            _ if kind == "road" => 12,
            _ => rng.u32(9..12),
        };
        let (ids, files) = (pick(rng, &["natural", "scrambled", "random"]), rng.u32(1..4));
        let graph = format!("{kind} --scale {scale} --ids {ids} --files {files} --seed {}", rng.u32(..));

        let interval =
            rng.choice([None, None, None, Some(0), Some(1), Some(5), Some(20), Some(1000)]).unwrap();
        let interval = interval.map_or(String::new(), |every| format!("--checkpoint-every {every}"));
        let exchange = self.exchange();
        let format = pick(rng, &["parquet", "tsv", "csv"]);
        let strict = if program == "sssp" { "--strict" } else { "" };
        let how = format!("{strict} {combiner} {interval} {exchange} --output-format {format}");
        let (sources, order) = ((program == "sssp").into(), self.draw_order(rng, client, turn, program, how));
        let faults =
            (0..rng.usize(2..6)).map(|nth| (draw_trigger(rng, nth == 0), self.draw_fault(rng))).collect();
        PlannedJob { input: Input::Generated(graph), order, sources, faults }
    }

    pub fn exchange(&self) -> &'static str {
        if self.is_relayed { "--exchange relayed" } else { "" }
    }

    pub fn draw_order(
        &self,
        rng: &mut Rng,
        client: usize,
        turn: usize,
        question: String,
        how: String,
    ) -> Order {
        let workers = rng.u32(if self.is_relayed { 5..8 } else { 2..5 });
        let min_workers = if rng.bool() { workers } else { rng.u32(1..workers) };
        let (id, output) = (format!("job-{client}-{turn}"), format!("out-{client}"));
        Order { id, question, output, workers, min_workers, how }
    }

    pub fn draw_fault(&self, rng: &mut Rng) -> Fault {
        let kinds = match self.storage {
            Storage::Bucket if rng.u8(0..4) == 0 => Kind::OF_A_BUCKET,
            _ => Kind::ANYWHERE,
        };
        // From well under the failure timeout to well over it.
        let duration = FAILURE_TIMEOUT.mul_f64(4.0 * rng.f64().powi(2));
        Fault { kind: pick(rng, kinds), duration, seed: rng.u64(..) }
    }
}

/// A job may pass through a state unseen, so its first fault does not depend on one.
fn draw_trigger(rng: &mut Rng, is_first: bool) -> Trigger {
    match rng.u8(0..8) {
        _ if is_first => Trigger::Progress(0.6 * rng.f64()),
        0..2 => Trigger::Progress(rng.f64()),
        2..4 => Trigger::State(JobState::Loading),
        4..6 => Trigger::State(JobState::Recovering),
        _ => Trigger::State(JobState::Writing),
    }
}

pub fn pick<T: Copy>(rng: &mut Rng, choices: &[T]) -> T {
    choices[rng.usize(..choices.len())]
}
