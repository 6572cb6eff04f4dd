//! The jobs of the third suite: users' programs in Python and Rust, the other built-in ones, initial values
//! and string ids.
//!
//! The reference does not know `kcore`, `routes` or `katz`. The first two must give the rows of a run without
//! faults. The sums of `katz` round, so it keeps its number of workers, and must give that run's very bytes.

use fastrand::Rng;
use lockstep_protocol::JobState;

use super::client::{EARLIER_RANKS, VERTEX};
use super::plan::{Input, Plan, PlannedJob, Trigger, pick};

/// The first client runs two jobs, and the others one.
pub fn draw_client(plan: &Plan, rng: &mut Rng, client: usize) -> Vec<PlannedJob> {
    (0..if client == 0 { 2 } else { 1 }).map(|turn| draw_job(plan, rng, client, turn)).collect()
}

/// A program with its options, and the kind and scale of a graph that keeps it busy.
fn draw_program(plan: &Plan, rng: &mut Rng) -> (String, &'static str, u32) {
    let iterations = format!("--iterations {}", rng.u32(30..70));
    let ranks = format!("{iterations} --damping 0.99");
    let (skewed, scale) = (pick(rng, &["web", "power-law"]), rng.u32(9..12));
    match rng.u8(0..13) {
        0 => (format!("pagerank.so {ranks}"), skewed, scale),
        1 => (format!("sssp.so --source {VERTEX} --source {VERTEX}"), "road", 14),
        2 => ("wcc.so".into(), "road", 11),
        3 => ("kcore.so".into(), skewed, 9),
        4 if plan.most_threads == 1 => (format!("katz --alpha 0.2 {iterations}"), skewed, scale),
        4..7 => (format!("routes --from {VERTEX} --to {VERTEX}"), "road", 12),
        7 => (format!("bfs --source {VERTEX}"), "road", 14),
        8 => (format!("cdlp {iterations}"), pick(rng, &[skewed, "road"]), 9),
        9 => ("lcc".into(), skewed, 9),
        10 => (format!("pagerank --weighted {ranks}"), "road", scale),
        11 => (format!("pagerank --personalise {VERTEX} {ranks}"), skewed, scale),
        // A road forgets slowly where its ranks began.
        _ => (format!("pagerank --initial {EARLIER_RANKS} {ranks}"), "road", scale),
    }
}

fn draw_job(plan: &Plan, rng: &mut Rng, client: usize, turn: usize) -> PlannedJob {
    let (program, kind, scale) = draw_program(plan, rng);
    let scale = if plan.is_heavy { scale + 3 } else { scale };
    let (ids, files) = (pick(rng, &["natural", "scrambled", "random"]), rng.u32(1..4));
    let graph = format!("{kind} --scale {scale} --ids {ids} --files {files} --seed {}", rng.u32(..));
    let takes_strings = !program.starts_with("routes") && !program.contains("--initial");
    let question = if takes_strings && rng.u8(0..3) == 0 { program + " --ids string" } else { program };

    let interval = pick(rng, &[None, Some(0), Some(1), Some(1), Some(2), Some(5)]);
    let interval = interval.map_or(String::new(), |every| format!("--checkpoint-every {every}"));
    let how = format!("{} {interval} {}", pick(rng, &["", "", "", "--no-combiner"]), plan.exchange());
    let mut order = plan.draw_order(rng, client, turn, question, how);
    let format = if order.is_compared_as_text() { "tsv" } else { pick(rng, &["parquet", "tsv", "csv"]) };
    order.how += &format!(" --output-format {format}");
    if order.program() == "lcc" {
        // The engine's own count takes a single superstep, in which no trigger of progress would fire.
        order.how += " --strict";
    }
    if order.program() == "katz" {
        order.min_workers = order.workers;
    }
    let draw = |nth| {
        let trigger = match rng.u8(0..8) {
            _ if nth == 0 => Trigger::Progress(0.6 * rng.f64()),
            0..3 => Trigger::Saved(0.6 * rng.f64()),
            3 => Trigger::Progress(rng.f64()),
            4..6 => Trigger::State(JobState::Loading),
            6 => Trigger::State(JobState::Recovering),
            _ => Trigger::State(JobState::Writing),
        };
        (trigger, plan.draw_fault(rng))
    };
    PlannedJob { input: Input::Generated(graph), order, sources: 0, faults: (0..5).map(draw).collect() }
}
