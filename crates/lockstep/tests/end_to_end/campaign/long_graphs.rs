//! The jobs of the second suite: shortest paths that settle, components, and prepared graphs.
//!
//! They have tens of supersteps, not hundreds, so they take checkpoints more often. Their roads are large
//! enough to be renumbered, and some faults are aimed at that stage of loading.

use fastrand::Rng;
use lockstep_protocol::JobState;

use super::plan::{Input, Plan, PlannedJob, Trigger, pick};
use crate::support::network_rig::Order;

#[derive(Clone, Copy, PartialEq)]
enum Program {
    Paths,
    Components,
    Checksum,
}

use Program::*;

/// The first client runs two jobs and the second one. The third prepares a graph, and runs a job on it.
pub fn draw_client(plan: &Plan, rng: &mut Rng, client: usize) -> Vec<PlannedJob> {
    if client == 2 {
        let program = pick(rng, &[Paths, Paths, Paths, Components, Checksum]);
        let preparation = draw_preparation(plan, rng, client, program);
        return vec![preparation, draw_job(plan, rng, (client, 1), program, Input::Prepared)];
    }
    let draw = |turn| {
        let program = pick(rng, &[Paths, Paths, Components]);
        let input = draw_input(plan, rng, program);
        draw_job(plan, rng, (client, turn), program, input)
    };
    (0..2 - client).map(draw).collect()
}

fn draw_input(plan: &Plan, rng: &mut Rng, program: Program) -> Input {
    let scale = if plan.is_heavy { 18 } else { rng.u32(14..17) };
    let kind = match (program, rng.u8(0..8)) {
        (Components, 0..2) => {
            return Input::Forest { ids: 1 << scale, edges: (1 << scale) * rng.u64(30..56) / 100 };
        }
        (Components, 2..4) => format!("chain --length {}", 1 << scale),
        (_, 4) => format!("power-law --scale {}", scale - 2),
        (_, 5) => format!("web --scale {} --directory-links {}", scale - 2, 1 << (scale - 3)),
        _ => {
            let (weights, one_way) =
                (pick(rng, &["times", "zero", "fractional", "spread"]), pick(rng, &[0, 20]));
            format!("road --scale {scale} --weights {weights} --one-way {one_way}")
        }
    };
    let (ids, files) = (pick(rng, &["natural", "scrambled", "random"]), rng.u32(1..4));
    Input::Generated(format!("{kind} --ids {ids} --files {files} --seed {}", rng.u32(..)))
}

fn draw_job(
    plan: &Plan,
    rng: &mut Rng,
    (client, turn): (usize, usize),
    program: Program,
    input: Input,
) -> PlannedJob {
    let (question, combiner, sources) = match program {
        Paths => (pick(rng, &["sssp", "sssp --predecessors"]), "", pick(rng, &[1, 1, 2, 5])),
        Components => ("wcc", pick(rng, &["", "", "", "--no-combiner"]), 0),
        Checksum => ("checksum --iterations 30", "", 0),
    };
    let interval = pick(rng, &[None, Some(0), Some(1), Some(1), Some(2), Some(3), Some(5)]);
    let interval = interval.map_or(String::new(), |every| format!("--checkpoint-every {every}"));
    let format = pick(rng, &["parquet", "tsv", "csv"]);
    let how = format!("{combiner} {interval} {} --output-format {format}", plan.exchange());
    let order = plan.draw_order(rng, client, turn, question.into(), how);
    let draw = |nth| {
        let trigger = match rng.u8(0..8) {
            _ if nth == 0 => Trigger::Progress(0.1 + 0.5 * rng.f64()),
            _ if nth > 4 => Trigger::Saved(0.6 * rng.f64()),
            0..3 => Trigger::Progress(rng.f64()),
            3..5 => draw_stage_of_regions(rng),
            5 => Trigger::State(JobState::Loading),
            6 => Trigger::State(JobState::Recovering),
            _ => Trigger::State(JobState::Writing),
        };
        (trigger, plan.draw_fault(rng))
    };
    PlannedJob { input, order, sources, faults: (0..7).map(draw).collect() }
}

/// Now and then it is laid out for another program than the one that will take it.
fn draw_preparation(plan: &Plan, rng: &mut Rng, client: usize, program: Program) -> PlannedJob {
    let layout = if (program == Components) == (rng.u8(0..6) > 0) { "wcc" } else { "sssp" };
    let order = plan.draw_order(rng, client, 0, format!("prepare --for {layout}"), String::new());
    let input = draw_input(plan, rng, program);
    let triggers =
        [Trigger::State(JobState::Loading), draw_stage_of_regions(rng), Trigger::State(JobState::Writing)];
    let faults = triggers.map(|trigger| (trigger, plan.draw_fault(rng))).into();
    PlannedJob { input, order: Order { output: format!("prepared-{client}"), ..order }, sources: 0, faults }
}

/// Regions are found while loading goes from 0.35 to about a half.
fn draw_stage_of_regions(rng: &mut Rng) -> Trigger {
    Trigger::Regions(0.35 + 0.15 * rng.f64())
}
