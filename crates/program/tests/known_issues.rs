//! Open bugs of the [`Harness`]. Each test is expected to fail, and has a page in `journal/bugs`.

use lockstep_program::{Harness, Messages, Parameters, Program, Sum, Vertex};

/// Removes vertex 1, and in the same superstep sends to the next id, which the last vertex lacks.
struct Shrink;

impl Program for Shrink {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const SENDS_BY_ID: bool = true;
    const CHANGES_GRAPH: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Shrink)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        *vertex.value = messages.combined();
        if vertex.superstep() == 0 {
            vertex.send(vertex.id() + 1, vertex.id());
        }
        if vertex.id() == 1 {
            vertex.remove();
        }
        vertex.vote_to_halt();
    }

    fn drops_unknown_ids(&self) -> bool {
        true
    }
}

#[test]
#[should_panic(expected = "no entry found for key")]
fn a_message_to_an_unknown_id_is_dropped_in_a_superstep_that_changes_the_graph() {
    let report = Harness::new(Shrink).edges([(1, 2), (2, 3)]).run().unwrap();
    assert_eq!(report.values, [(1, 0), (2, 1), (3, 2)].into());
}
