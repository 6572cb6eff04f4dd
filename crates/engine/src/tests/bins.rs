//! Bins must change no bit of an answer, whatever memory they are given.

use lockstep_program::{Messages, Parameters, Program, Sum, Vertex, Weights};
use lockstep_programs::PageRank;

use super::cluster::{Cluster, THREE};
use super::{VERTICES, graph, program, scramble};

/// Sums floats along weighted edges. Supersteps take turns in which all vertices send, some do, and some of only the
/// lower ids do, so that whole shards are silent while their bins still hold earlier totals.
struct Intermittent;

impl Program for Intermittent {
    type Value = f64;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::Any;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Intermittent)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (id, superstep) = (vertex.id(), vertex.superstep());
        *vertex.value += messages.combined() + 1.0 / (id + 3) as f64;
        let is_chosen = !scramble(id ^ superstep).is_multiple_of(3);
        if superstep == 6 {
            vertex.vote_to_halt();
        } else if [true, is_chosen, is_chosen && id < VERTICES / 4][superstep as usize % 3] {
            vertex.send_to_neighbours(*vertex.value);
        }
    }

    fn along_edge(&self, message: f64, weight: f64) -> f64 {
        message * weight
    }
}

fn assert_bins_change_nothing<P: Program>() {
    // Several threads make for several stripes.
    let cluster = Cluster { members: 2, threads: 4, ..THREE };
    let run = |wave_rows, page_bytes| {
        Cluster { wave_rows, page_bytes, ..cluster }.run(program::<P>(&[]), &graph()).unwrap()
    };
    // Without an allowance there are no bins.
    let (without, few, plenty) = (run(u64::MAX, 0), run(VERTICES * 3 / 4, u64::MAX), run(u64::MAX, u64::MAX));
    assert!(few.waves > 1 && plenty.waves == 1, "{} and {} waves", few.waves, plenty.waves);
    for binned in [few, plenty] {
        assert!(binned.values == without.values);
        assert_eq!(binned.totals.messages_received, without.totals.messages_received);
    }
}

#[test]
fn bins_change_no_bit_when_all_vertices_send() {
    assert_bins_change_nothing::<PageRank>();
}

#[test]
fn bins_change_no_bit_when_only_some_vertices_send() {
    assert_bins_change_nothing::<Intermittent>();
}
