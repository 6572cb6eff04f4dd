//! The harness treats signed ids, tables and dropped messages as a job does.

use lockstep_program::{Edges, Harness, Messages, Parameters, Program, Sum, Vertex};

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
fn the_harness_takes_a_negative_id_for_the_smallest_of_its_group() {
    let negative = (-1i64).cast_unsigned();
    let harness = harness(&["contracts", Parameters::SIGNED_IDS]).edges([(negative, 1)]);
    let report = harness.seeds([(negative, 1.0)]).run().unwrap();
    assert_eq!(report.values[&1], 1.0, "the group has another member's value");
}

#[test]
fn the_harness_counts_a_repeated_seed_once() {
    let report = harness(&[]).seeds([(1, 1.0), (1, 1.0), (2, 1.0)]).run().unwrap();
    assert_eq!(report.values, [(1, 0.5), (2, 0.5)].into(), "the weights do not sum to 1");
}

#[test]
fn the_harness_fails_a_seed_that_is_no_vertex() {
    assert!(harness(&[]).seeds([(1, 1.0), (9, 1.0)]).run().is_err(), "the run has passed");
}

#[test]
fn the_harness_fails_the_tables_that_fail_a_job() {
    let fails =
        |harness: Harness<Probe>, why| assert!(harness.run().is_err_and(|it| it.contains(why)), "{why}");
    fails(harness(&[]).targets([9]), "9 is not a vertex");
    fails(harness(&[]).seeds([(1, 1.0), (1, 2.0)]), "two weights");
    fails(harness(&[]).seeds([(1, 0.0)]), "not all 0");
    fails(harness(&[]).initial([(1, 1.0), (1, 2.0)]), "two initial values");
}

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
fn a_message_to_an_unknown_id_is_dropped_in_a_superstep_that_changes_the_graph() {
    let report = Harness::new(Shrink).edges([(1, 2), (2, 3)]).run().unwrap();
    assert_eq!(report.values, [(1, 0), (2, 1), (3, 2)].into());
}
