//! In-edges and waking all vertices, held to the harness.

use lockstep_program::{Edges, InEdges, Master, Messages, Parameters, Program, Sum, Vertex, Weights};

use super::cluster::{Cluster, Edge, THREE};
use super::{assert_matches_serial_run, scramble, serial};

/// Sends both ways, ever more rarely and sometimes twice, and hashes all that it sees of its in-edges.
struct Contrary;

impl Program for Contrary {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const EDGES: Edges = Edges::Own;
    const IN_EDGES: InEdges = InEdges::FollowedAndListed;
    const WEIGHTS: Weights = Weights::Any;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Contrary)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let listed = vertex.in_edges().flat_map(|edge| [edge.source, edge.weight.to_bits()]);
        let listed = listed.chain(vertex.edges().flat_map(|edge| [edge.target, edge.weight.to_bits()]));
        let seen = listed.chain([vertex.id(), vertex.in_degree(), messages.combined()]);
        let dice = seen.fold(*vertex.value, |hash, item| scramble(hash ^ item));
        *vertex.value = dice;
        if vertex.superstep() < 12 && dice.is_multiple_of(1 << vertex.superstep()) {
            let repeats = (dice >> 20) % 3 * vertex.superstep().min(1);
            (0..=repeats).for_each(|nth| vertex.send_to_in_neighbours(dice + nth));
            if vertex.superstep() == 1 {
                vertex.send_to_neighbours(dice);
            }
        }
        vertex.vote_to_halt();
    }

    fn master(&self, master: &mut Master<Self>) {
        if [2, 7, 10, 11].contains(&master.superstep()) {
            master.wake_all();
        }
    }

    fn along_edge(&self, message: u64, weight: f64) -> u64 {
        message ^ weight.to_bits()
    }
}

#[test]
fn in_edges_match_a_serial_run() {
    assert_matches_serial_run::<Contrary>(&[]);
}

#[test]
fn in_edges_work_from_scratch_with_several_blocks_and_batches_in_a_partition() {
    let edges =
        Vec::<Edge>::from_iter((0..900_000).map(|id| (id, scramble(id) % 900_000 * (id % 9).min(1), 1.0)));
    let cramped = Cluster { page_bytes: 0, allowance_bytes: 0, threads: 2, ..THREE };
    let outcome = cramped.run(Contrary, &edges).unwrap();
    assert!(outcome.paged_out_bytes > 0 && outcome.values == serial::run(Contrary, &edges).0);
}

#[test]
fn strong_components_match_a_serial_run() {
    assert_matches_serial_run::<lockstep_programs::StrongComponents>(&[]);
}
