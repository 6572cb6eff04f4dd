//! A seeded simulator: the real state machines of coordinator, worker and executor, and the real links and
//! barrier, in a made-up world.
//!
//! A seed decides the clusters, the jobs, every delay and every fault, and replays exactly. Safety is
//! checked at every write and every reply, and completion at the end.
//!
//! | Module | Subject |
//! |---|---|
//! | `world` | Time, processes, connections and stores |
//! | `node` | Drivers for the real machines of `lockstep-control` |
//! | `executor`, `graph` | A driver for the real machine of `lockstep-recovery`, and the answer that it computes |
//! | `client` | A model of the client |
//! | `scenario`, `user`, `faults` | What is asked of the clusters, and what is done to them |
//! | `checks`, `facts`, `coverage` | The promises, what their checks have noted, and how often each path was taken |
//!
//! ```
//! assert!(lockstep_sim::run(7, lockstep_sim::Scale::Small, None).failures.is_empty());
//! ```

mod checks;
mod client;
mod coverage;
mod executor;
mod facts;
mod faults;
mod graph;
mod node;
mod scenario;
mod user;
mod world;

use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

pub use crate::coverage::{Coverage, Seen};
pub use crate::facts::{Load, Measure};
use crate::faults::Saboteur;
use crate::node::Role;
pub use crate::scenario::Scale;
use crate::scenario::Theme;
pub use crate::world::Tracer;
use crate::world::{Host, Process, World, seconds};

/// From the last fault to the end of the last job. Without faults no run takes a fifth of this.
const LONGEST_RECOVERY: Duration = seconds(200);

/// For runs in which the faults go on until the job ends.
const LONGEST_RUN: Duration = seconds(900);

#[derive(Debug, thiserror::Error)]
#[error(
    "seed {seed} fails at {at:.3?}: {broken_promise}\n  \
     to see its trace: cargo run -p lockstep-sim -- --trace {seed}{}",
    match scale {
        Scale::Small => String::new(),
        Scale::Overlapping => " --overlapping".to_owned(),
        Scale::BadControlConnections => " --bad-control-connections".to_owned(),
        Scale::LogFiles => " --log-files".to_owned(),
        Scale::LostParts => " --lost-parts".to_owned(),
        Scale::Crowd => " --crowd".to_owned(),
        Scale::Priorities => " --priorities".to_owned(),
        Scale::Rivals => " --rivals".to_owned(),
        Scale::Runs => " --runs".to_owned(),
        Scale::Exodus => " --exodus".to_owned(),
        Scale::Peers => " --peers".to_owned(),
        Scale::Wide(workers) => format!(" --workers {workers}"),
        Scale::WideSharing(workers) => format!(" --workers {workers} --sharing"),
        Scale::FullLinks(machines) => format!(" --full-links {machines}"),
        Scale::BadDisks => " --bad-disks".to_owned(),
        Scale::Disks => " --disks".to_owned(),
        Scale::Upgrade => " --upgrade".to_owned(),
        Scale::Divide => " --divide".to_owned(),
        Scale::Unled => " --unled".to_owned(),
        Scale::HungWrite => " --hung-write".to_owned(),
        Scale::FullDisks => " --full-disks".to_owned(),
        Scale::Abandonment => " --abandonment".to_owned(),
        Scale::OldDisks => " --old-disks".to_owned(),
        Scale::Fallback => " --fallback".to_owned(),
        Scale::FalseStart => " --false-start".to_owned(),
        Scale::Outage => " --outage".to_owned(),
        Scale::Restore => " --restore".to_owned(),
        Scale::Silence => " --silence".to_owned(),
    }
)]
pub struct Failure {
    pub seed: u64,
    pub scale: Scale,
    pub at: Duration,
    pub broken_promise: String,
}

/// Of one seed, or of many together.
#[derive(Default)]
pub struct Summary {
    pub coverage: Coverage,
    /// Only of wide clusters.
    pub load: Load,
    /// In the order of their seeds.
    pub failures: Vec<Failure>,
}

impl Summary {
    pub fn merge(mut self, later: Summary) -> Summary {
        self.load.add(&later.load);
        self.coverage.add(&later.coverage);
        self.failures.extend(later.failures);
        self
    }
}

pub fn run(seed: u64, scale: Scale, tracer: Option<Tracer>) -> Summary {
    let world = World::new(seed, scale, tracer);
    world.trace("", format_args!("{:#?}", world.scenario));
    let director = world.start_process("director", Host::OUTSIDE);
    director.spawn(direct(director.clone()));
    director.spawn(limit_run(director.clone()));
    let verdict =
        catch_unwind(AssertUnwindSafe(|| world.run())).unwrap_or_else(|_| Err("a panic".to_owned()));
    world.dissolve();
    let failure =
        verdict.err().map(|broken_promise| Failure { seed, scale, at: world.now(), broken_promise });
    Summary {
        coverage: world.coverage(),
        load: world.checks.load.peaks.take(),
        failures: Vec::from_iter(failure),
    }
}

/// Each thread of the current rayon pool takes seeds in turn. A parallel iterator would let a thread that
/// waits take on another caller's seeds, on the same stack and to any depth.
pub fn run_all(seeds: Range<u64>, scale: Scale) -> Summary {
    let next = AtomicU64::new(seeds.start);
    let of_threads = rayon::broadcast(|_| {
        let taken = std::iter::repeat_with(|| next.fetch_add(1, Ordering::Relaxed));
        let runs = taken.take_while(|seed| seeds.contains(seed)).map(|seed| run(seed, scale, None));
        runs.fold(Summary::default(), Summary::merge)
    });
    let mut all = of_threads.into_iter().fold(Summary::default(), Summary::merge);
    all.failures.sort_by_key(|failure| failure.seed);
    all
}

/// One run, from the first process to the last check.
async fn direct(director: Rc<Process>) {
    let (world, scenario) = (&director.world, &director.world.scenario);
    let mut nodes = Vec::new();
    for plan in &scenario.clusters {
        nodes.extend(node::cluster(world, plan, nodes.len() + 1));
    }
    if scenario.theme == Theme::Wide {
        nodes.iter().filter(|node| node.role == Role::Coordinator).for_each(|node| node.start());
        director.sleep(seconds(1)).await;
    }
    nodes.iter().for_each(|node| node.start());
    for (job, _) in scenario.jobs.iter().enumerate().filter(|(_, job)| job.follows.is_none()) {
        user::start(world, job);
    }
    nodes.truncate(scenario.clusters[0].coordinators + scenario.clusters[0].worker_memory_bytes.len());
    Saboteur::new(&director, nodes).run().await;

    let calm_since = world.now();
    while world.times_seen(Seen::UserLeft) < scenario.jobs.len() as u64 {
        if world.now() > calm_since + LONGEST_RECOVERY {
            return world
                .conclude(Err(format!("a job has not ended {LONGEST_RECOVERY:?} after the last fault")));
        }
        world.await_seeing(&director, Seen::UserLeft, seconds(10)).await;
    }
    // Files are deleted after a job's end, perhaps by a leader that has yet to take over.
    let is_tidy = || checks::at_the_end(world, calm_since);
    let deadline = world.now() + LONGEST_RECOVERY;
    director.sleep(seconds(1)).await;
    while is_tidy().is_err() && world.now() < deadline {
        director.sleep(seconds(5)).await;
    }
    world.conclude(is_tidy());
}

async fn limit_run(director: Rc<Process>) {
    director.sleep(LONGEST_RUN).await;
    director.world.conclude(Err(format!("a job has not ended in {LONGEST_RUN:?}")));
}
