//! Open bugs that programs in Rust meet. Each test demands the right outcome, and is expected to fail.

use lockstep_program::{Edges, Harness, Messages, Output, Parameters, Program, Sum, Vertex};

/// Takes its weight as a seed. On request it joins its neighbours.
struct Probe {
    contracts: bool,
}

impl Program for Probe {
    type Value = f64;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregator = ();

    const EDGES: Edges = Edges::Own;
    const SENDS_BY_ID: bool = true;
    const CHANGES_GRAPH: bool = true;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        parameters.has_seeds();
        Ok(Probe { contracts: parameters.optional("contracts")?.unwrap_or(false) })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        if vertex.superstep() == 0 {
            *vertex.value = vertex.seed_weight().unwrap_or(0.0);
            if self.contracts {
                vertex.edges().for_each(|edge| vertex.contract_with(edge.target));
            }
        }
        vertex.vote_to_halt();
    }

    fn drops_unknown_ids(&self) -> bool {
        true
    }
}

fn harness(flags: &[&str]) -> Harness<Probe> {
    let options = Vec::from_iter(flags.iter().map(|&flag| (flag, "true")).chain([("seeds", "")]));
    Harness::from_options(&options).unwrap().edges([(1, 2)])
}

#[test]
#[should_panic(expected = "the group has another member's value")]
fn the_harness_takes_a_negative_id_for_the_smallest_of_its_group() {
    let negative = (-1i64).cast_unsigned();
    let harness = harness(&["contracts", Parameters::SIGNED_IDS]).edges([(negative, 1)]);
    let report = harness.seeds([(negative, 1.0)]).run().unwrap();
    assert_eq!(report.values[&1], 1.0, "the group has another member's value");
}

#[test]
#[should_panic(expected = "the weights do not sum to 1")]
fn the_harness_counts_a_repeated_seed_once() {
    let report = harness(&[]).seeds([(1, 1.0), (1, 1.0), (2, 1.0)]).run().unwrap();
    assert_eq!(report.values, [(1, 0.5), (2, 0.5)].into(), "the weights do not sum to 1");
}

#[test]
#[should_panic(expected = "the run has passed")]
fn the_harness_fails_a_seed_that_is_no_vertex() {
    assert!(harness(&[]).seeds([(1, 1.0), (9, 1.0)]).run().is_err(), "the run has passed");
}

#[test]
#[should_panic(expected = "two lists are written alike")]
fn lists_of_strings_with_spaces_can_be_told_apart_in_the_output() {
    let written = |items: [&str; 2]| Output::columns(&[Vec::from(items.map(String::from))]);
    assert_ne!(written(["new york", "city"]), written(["new", "york city"]), "two lists are written alike");
}
