//! Programs that change their graph, against the harness.

use lockstep_program::{InEdges, Master, ParallelEdges};
use lockstep_programs::Louvain;

use super::*;

const LAST_SUPERSTEP: u64 = 7;

/// Makes every kind of change at random while messages are in flight, and hashes all that it sees. Its hubs are split.
#[derive(Clone, Copy)]
struct Restless {
    parallel_edges: ParallelEdges,
    ends_with_a_change: bool,
}

impl Program for Restless {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = Sum<u64>;

    const EDGES: Edges = Edges::Own;
    const IN_EDGES: InEdges = InEdges::FollowedAndListed;
    const WEIGHTS: Weights = Weights::Any;
    const SENDS_BY_ID: bool = true;
    const CHANGES_GRAPH: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Restless { parallel_edges: ParallelEdges::Keep, ends_with_a_change: false })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let seen = [
            vertex.id(),
            messages.combined(),
            vertex.vertex_count(),
            vertex.in_degree(),
            *vertex.aggregated(),
        ];
        let edges = vertex.edges().flat_map(|edge| [edge.target, edge.weight.to_bits()]);
        let hash = seen.into_iter().chain(edges).fold(*vertex.value, |hash, it| scramble(hash ^ it));
        *vertex.value = hash;
        vertex.aggregate(hash);
        vertex.vote_to_halt();
        if vertex.superstep() == LAST_SUPERSTEP {
            return;
        }
        let mut random = vertex.random(0);
        match random.below(3) {
            0 => vertex.send_to_neighbours(hash),
            1 => vertex.send_to_in_neighbours(hash),
            _ => vertex.send(vertex.id(), hash),
        }
        // The bits tell whether it removes edges, adds them, contracts, and removes vertices.
        let kinds = [0b0000, 0b0011, 0b1111, 0b0000, 0b1000, 0b0100, 0b1111][vertex.superstep() as usize];
        let mut does = |kind: u8, one_in| kinds >> kind & 1 == 1 && random.below(one_in) == 0;
        for edge in vertex.edges() {
            if does(0, 9) {
                vertex.remove_edges(edge.target);
            }
            if does(2, 20) {
                vertex.contract_with(edge.target);
            }
        }
        for edge in vertex.in_edges() {
            if does(1, 9) {
                vertex.add_edge(edge.source, 3.0);
            }
        }
        if does(3, 200) {
            vertex.remove();
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        if self.ends_with_a_change && master.superstep() == LAST_SUPERSTEP - 1 {
            master.end_job();
        }
    }

    fn along_edge(&self, message: u64, weight: f64) -> u64 {
        message ^ weight.to_bits()
    }

    fn parallel_edges(&self) -> ParallelEdges {
        self.parallel_edges
    }

    fn expand(&self, own: &mut u64, of_group: &u64) {
        *own = scramble(*own) ^ of_group;
    }
}

/// Its weights add up exactly.
pub fn graph_with_whole_weights() -> Vec<Edge> {
    graph().into_iter().map(|(source, target, weight)| (source, target, weight.round())).collect()
}

#[test]
fn every_kind_of_change_matches_the_harness() {
    let edges = graph_with_whole_weights();
    for (parallel_edges, cluster) in [
        (ParallelEdges::Keep, Cluster { threads: 2, ..THREE }),
        (
            ParallelEdges::Sum,
            Cluster { members: 5, exchange: Relayed, compression: coding::ROUNDING, ..THREE },
        ),
        (ParallelEdges::Min, Cluster { combine: false, page_bytes: 0, allowance_bytes: 0, ..THREE }),
        (ParallelEdges::Max, Cluster { members: 1, ..THREE }),
    ] {
        for ends_with_a_change in [false, true] {
            let program = Restless { parallel_edges, ends_with_a_change };
            let ((values, messages), outcome) =
                (serial::run(program, &edges), cluster.run(program, &edges).unwrap());
            assert!(outcome.values == values, "{parallel_edges:?}, {ends_with_a_change}");
            let totals = outcome.totals;
            assert_eq!([totals.messages_sent, totals.messages_received], [messages; 2]);
            assert_eq!((totals.vertices, totals.edges), (VERTICES, edges.len() as u64));
            assert_eq!(outcome.supersteps, LAST_SUPERSTEP + u64::from(!ends_with_a_change));
        }
    }
}

#[test]
fn other_members_resume_after_every_superstep() {
    let (edges, program) = (graph_with_whole_weights(), program::<Restless>(&[]));
    for combine in [true, false] {
        let mut outcome = cluster::Outcome::default();
        // A snapshot is also taken of a computation that has only been restored.
        for (nth, stop_at) in (1..=LAST_SUPERSTEP + 1).flat_map(|it| [Some(it); 2]).enumerate() {
            let cluster =
                Cluster { members: 2 + nth % 3, combine, stop_at, resume_from: &outcome.snapshots, ..THREE };
            outcome = cluster.run(program, &edges).unwrap();
        }
        assert!((outcome.values, outcome.totals.messages_received) == serial::run(program, &edges));
    }
}

#[test]
fn louvain_gives_what_the_harness_does_and_its_work_follows_what_is_left() {
    let edges = graph_with_whole_weights();
    for weighted in ["false", "true"] {
        let new = || program::<Louvain>(&[("weighted", weighted)]);
        let whole = Cluster { threads: 2, ..THREE }.run(new(), &edges).unwrap();
        let stopped = Cluster { stop_at: Some(whole.supersteps - 20), combine: false, ..THREE }
            .run(new(), &edges)
            .unwrap();
        let resumed = Cluster {
            members: 5,
            exchange: Relayed,
            combine: false,
            page_bytes: 0,
            resume_from: &stopped.snapshots,
            ..THREE
        };
        assert!(
            whole.values == serial::run(new(), &edges).0
                && whole.values == resumed.run(new(), &edges).unwrap().values
        );
        assert!(whole.work[whole.work.len() - 1] * 10 < whole.work[0], "{:?}", whole.work);
    }
}

/// Does one thing in superstep 0, and counts its calls.
struct Once(fn(&mut Vertex<Once>));

impl Program for Once {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::NonNegative;
    const REQUESTS: bool = true;
    const CHANGES_GRAPH: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Once(|_| ()))
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        *vertex.value += 1;
        if vertex.superstep() == 0 {
            self.0(vertex);
        }
        vertex.vote_to_halt();
    }
}

#[test]
fn a_graph_may_shrink_to_one_vertex_or_to_none() {
    for (program, calls) in [(Once(|vertex| vertex.contract_with(9)), 2), (Once(|vertex| vertex.remove()), 1)]
    {
        let outcome = THREE.run(program, &graph()).unwrap();
        assert!(
            outcome.supersteps == calls && outcome.values == (0..VERTICES).map(|id| (id, calls)).collect()
        );
    }
}

#[test]
fn a_change_that_makes_no_sense_fails_the_job_as_it_does_the_harness() {
    for (program, why) in [
        (Once(|vertex| vertex.contract_with(VERTICES)), "to 3000 or contracted"),
        (Once(|vertex| vertex.add_edge(VERTICES, 1.0)), "added an edge to 3000"),
        (Once(|vertex| vertex.add_edge(0, -1.0)), "cannot add an edge of weight -1"),
        (
            Once(|vertex| if vertex.id() == 0 { vertex.remove() } else { vertex.request(1) }),
            "cannot have requests",
        ),
    ] {
        let in_harness = lockstep_program::Harness::new(Once(program.0)).weighted_edges(graph()).run();
        assert!(in_harness.is_err_and(|it| it.contains(why)));
        let error = THREE.run(program, &graph()).err();
        assert!(
            matches!(&error, Some(Error::FailureReason(FailureReason::Fatal(it))) if it.contains(why)),
            "{error:?}"
        );
    }
}
