//! What snapshots leave out, and that a job which resumes from them cannot tell.

use lockstep_program::{Max, Messages, Parameters, Program, Sum, Vertex, Weights};
use lockstep_programs::{Checksum, PageRank, ShortestPaths};
use lockstep_protocol::Exchange::{Direct, Relayed};
use lockstep_protocol::FailureReason;

use super::cluster::{Cluster, Edge, Outcome, THREE};
use super::coding::ROUNDING;
use super::plain_components::Components;
use super::{VERTICES, graph, program, scramble, serial};
use crate::Error;

/// Tags add a little on these small graphs. The checksums and lengths of each partition's three blocks are not counted.
fn bytes_a_vertex(stopped: &Outcome) -> f64 {
    let partitions = stopped.snapshots.iter().flat_map(|snapshot| snapshot.pieces.values());
    let bytes: usize = partitions.map(|pieces| pieces.concat().len() - 12 * pieces.len().min(3)).sum();
    bytes as f64 / stopped.values.len() as f64
}

#[test]
fn a_snapshot_of_pagerank_or_of_checksums_has_only_the_values() {
    for combine in [true, false] {
        let cluster = Cluster { combine, stop_at: Some(5), ..THREE };
        let ranks = cluster.run(program::<PageRank>(&[]), &graph()).unwrap();
        let checksums = cluster.run(program::<Checksum>(&[]), &graph()).unwrap();
        for bytes in [ranks, checksums].each_ref().map(bytes_a_vertex) {
            assert!(bytes < 8.2, "{bytes}");
        }
    }
}

#[test]
fn a_snapshot_leaves_out_the_repeated_values_of_components_and_of_unreached_vertices() {
    let labels = THREE.run(program::<Components>(&[]), &graph()).unwrap();
    let chain: Vec<Edge> = (1..VERTICES).map(|id| (id - 1, id, 1.0)).collect();
    let distances = Cluster { strict: false, stop_at: Some(1), ..THREE }
        .run(program::<ShortestPaths>(&[("source", "2900")]), &chain)
        .unwrap();
    for bytes in [labels, distances].each_ref().map(bytes_a_vertex) {
        assert!(bytes < 1.0, "{bytes}");
    }
}

#[test]
fn messages_that_are_sent_again_are_rounded_as_they_were_and_counted_once() {
    let ranks =
        |cluster: Cluster| cluster.run(program::<PageRank>(&[("iterations", "9")]), &graph()).unwrap();
    for (members, exchange) in [(3, Direct), (7, Relayed)] {
        let cluster = Cluster { members, exchange, compression: ROUNDING, ..THREE };
        let (whole, mut stopped) = (ranks(cluster), Outcome::default());
        // The second stop at 4 takes a snapshot straight after a restore.
        for stop_at in [Some(1), Some(4), Some(4), Some(9), None] {
            stopped = ranks(Cluster { stop_at, resume_from: &stopped.snapshots, ..cluster });
        }
        assert!(stopped.values == whole.values);
        assert_eq!(
            [stopped.totals.messages_sent, stopped.totals.messages_received],
            [whole.totals.messages_sent; 2]
        );
    }
}

/// A share of the vertices, which halves in each superstep, send their values to all neighbours. In superstep 3, the
/// vertex `odd` also does the `deed`.
struct AlmostRegular {
    odd: u64,
    deed: fn(&mut Vertex<Self>),
}

impl Program for AlmostRegular {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::Any;
    const SENDS_BY_ID: bool = true;
    const REQUESTS: bool = true;

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(AlmostRegular { odd: 0, deed: |_| {} })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let response = vertex.response().copied().unwrap_or(0);
        *vertex.value = scramble(*vertex.value ^ vertex.id() ^ messages.combined() ^ response);
        if vertex.superstep() == 10 {
            return vertex.vote_to_halt();
        }
        if vertex.id() == self.odd || vertex.value.is_multiple_of(1 << vertex.superstep()) {
            vertex.send_to_neighbours(*vertex.value);
        }
        if (vertex.id(), vertex.superstep()) == (self.odd, 3) {
            (self.deed)(vertex);
        }
    }

    fn along_edge(&self, message: u64, weight: f64) -> u64 {
        message.rotate_left(weight as u32)
    }
}

/// Returns whether the snapshot had messages in flight, which only one without inboxes has.
fn resumes_rightly(odd: u64, deed: fn(&mut Vertex<AlmostRegular>), stop_at: u64) -> bool {
    let (edges, new) = (graph(), || AlmostRegular { odd, deed });
    let stopped = Cluster { stop_at: Some(stop_at), ..THREE }.run(new(), &edges).unwrap();
    let resumed = Cluster { members: 5, exchange: Relayed, resume_from: &stopped.snapshots, ..THREE };
    let resumed = resumed.run(new(), &edges).unwrap();
    assert!((resumed.values, resumed.totals.messages_received) == serial::run(new(), &edges));
    stopped.totals.messages_received < stopped.totals.messages_sent
}

#[test]
fn one_message_that_cannot_be_regenerated_makes_all_members_keep_their_inboxes() {
    // Vertex 7 is a hub.
    for odd in [7, 2000] {
        assert!(!resumes_rightly(odd, |vertex| *vertex.value ^= 1, 4));
        assert!(!resumes_rightly(odd, |vertex| vertex.send(5, *vertex.value), 4));
        assert!(!resumes_rightly(odd, |vertex| vertex.send_to_neighbours(*vertex.value), 4));
        assert!(resumes_rightly(odd, |vertex| vertex.send(5, 1), 5));
        assert!(resumes_rightly(odd, |vertex| vertex.request(5), 4));
    }
}

#[test]
fn only_the_vertices_that_had_sent_send_again_in_dense_and_in_sparse_supersteps() {
    assert!([1, 2, 9].into_iter().all(|stop_at| resumes_rightly(7, |_| {}, stop_at)));
}

#[test]
fn a_snapshot_that_regenerates_another_number_of_messages_is_a_damaged_checkpoint() {
    let run = |cluster: Cluster| cluster.run(program::<AlmostRegular>(&[]), &graph());
    let mut stopped = run(Cluster { stop_at: Some(2), ..THREE }).unwrap();
    stopped.snapshots[0].header =
        run(Cluster { stop_at: Some(3), ..THREE }).unwrap().snapshots.remove(0).header;
    let error = run(Cluster { resume_from: &stopped.snapshots, ..THREE }).err();
    assert!(matches!(error, Some(Error::FailureReason(FailureReason::CheckpointDamaged(_)))), "{error:?}");
}

/// A random walk in which some vertices rest. In superstep 3, the vertex `odd` sends a share that is off in its last bit.
struct AlmostAWalk {
    odd: u64,
}

impl Program for AlmostAWalk {
    type Value = f64;
    type Message = f64;
    type Combiner = Max<f64>;
    type Aggregator = ();

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(AlmostAWalk { odd: 0 })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let noise = scramble(vertex.value.to_bits() ^ vertex.id() ^ messages.combined().to_bits());
        *vertex.value = (noise >> 20) as f64;
        if vertex.superstep() == 6 {
            return vertex.vote_to_halt();
        }
        let (share, is_odd) = (*vertex.value / vertex.out_degree() as f64, vertex.id() == self.odd);
        if vertex.out_degree() > 0 && (is_odd || !noise.is_multiple_of(5)) {
            vertex.send_to_neighbours(if is_odd && vertex.superstep() == 3 {
                share.next_up()
            } else {
                share
            });
        }
    }
}

#[test]
fn a_walk_keeps_its_inboxes_only_if_a_share_is_off() {
    // Vertex 7 is a hub.
    for (odd, stop_at) in [(7, 3), (7, 4), (2000, 4), (2000, 5)] {
        let (edges, new) = (graph(), || AlmostAWalk { odd });
        let stopped = Cluster { stop_at: Some(stop_at), ..THREE }.run(new(), &edges).unwrap();
        assert_eq!(stopped.totals.messages_received == stopped.totals.messages_sent, stop_at == 4);
        let resumed = Cluster { members: 5, resume_from: &stopped.snapshots, ..THREE }.run(new(), &edges);
        assert!(resumed.unwrap().values == serial::run(new(), &edges).0);
    }
}
