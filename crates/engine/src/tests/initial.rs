//! Initial values, in both kinds of superstep.

use lockstep_program::{Delivery, Harness, Messages, Min, Number, Parameters, Program, Vertex};

use super::cluster::{Cluster, THREE};
use super::{VERTICES, graph, scramble};
use crate::Error;

/// Gives each vertex the least initial value of those that lead to it.
struct Least;

impl Program for Least {
    type Value = u64;
    type Message = u64;
    type Combiner = Min<u64>;
    type Aggregator = ();

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Least)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let is_first = vertex.superstep() == 0;
        let least = if is_first { vertex.initial().unwrap_or(u64::MAX) } else { messages.combined() };
        if is_first || least < *vertex.value {
            *vertex.value = least;
            vertex.send_to_neighbours(least);
        }
        vertex.vote_to_halt();
    }
}

#[test]
fn each_vertex_reads_its_own_whether_or_not_the_job_settles() {
    let initial = |id: u64| (!id.is_multiple_of(3)).then(|| Number::U64(scramble(id) % 50 + VERTICES - id));
    let chain = &graph()[..VERTICES as usize - 1];
    let given = (0..VERTICES).filter_map(|id| Some((id, initial(id)?)));
    let expected = Harness::new(Least).weighted_edges(chain.to_vec()).initial(given).run().unwrap().values;
    assert_eq!((expected[&0], Some(expected[&1].into())), (u64::MAX, initial(1)));
    for strict in [true, false] {
        assert!(
            Cluster { strict, initial, threads: 2, ..THREE }.run(Least, chain).unwrap().values == expected
        );
    }
}

#[test]
fn a_number_of_the_wrong_kind_fails_the_job_and_the_harness() {
    let (initial, why) =
        (|id| (id == 9).then_some(Number::F64(0.5)), "its initial value 0.5 is not a whole number");
    let harness = Harness::new(Least).weighted_edges(graph()).initial([(9, 0.5)]);
    assert_eq!(harness.run().err().as_deref(), Some(why));
    let expected = Error::fatal(format!("the program failed at vertex 9 in superstep 0: {why}"));
    assert_eq!(Cluster { initial, ..THREE }.run(Least, &graph()).err(), Some(expected));
}
