//! Lumped sinks, and plans that have a lane for them.

use lockstep_program::{Master, Messages, Parameters, Program, Sum, Vertex};
use lockstep_programs::{Checksum, PageRank};
use lockstep_protocol::Exchange::Relayed;
use lockstep_protocol::FailureReason;

use super::cluster::{Cluster, Edge, THREE};
use super::coding::{ROUNDING, worst_error};
use super::{graph, program, scramble, serial};
use crate::Error;

const DIVIDED: Cluster = Cluster { sets_sinks_apart: true, ..THREE };

const CLUSTERS: [Cluster; 5] = [
    Cluster { members: 1, ..DIVIDED },
    Cluster { threads: 2, wave_rows: 500, ..DIVIDED },
    Cluster { members: 5, exchange: Relayed, compression: ROUNDING, ..DIVIDED },
    Cluster { members: 11, exchange: Relayed, threads: 2, ..DIVIDED },
    Cluster { page_bytes: 0, ..DIVIDED },
];

/// Every third of the first 2,000 vertices is a sink, so the last partitions have none. Vertex 10 has more edges to one than a
/// byte can count. With hubs a snapshot holds the inboxes, and without them it does not.
pub fn graphs() -> [Vec<Edge>; 2] {
    let mut edges = graph();
    edges.retain(|&(source, ..)| source >= 2000 || source % 3 != 0);
    let without_hubs = edges.iter().copied().filter(|(source, ..)| ![7, 8, 2500].contains(source)).collect();
    edges.extend([(10, 3, 1.0); 260]);
    [edges, without_hubs]
}

/// It is linear in exact arithmetic, and every value depends on every message to a sink. Options make it break its promise.
pub struct Linear {
    /// In every third superstep of these, only some vertices send.
    updates: u64,
    ends_after: Option<u64>,
    sinks_halt_in: Option<u64>,
}

impl Program for Linear {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = Sum<u64>;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(Linear {
            updates: parameters.optional("updates")?.unwrap_or(8),
            ends_after: parameters.optional("ends")?,
            sinks_halt_in: parameters.optional("halt")?,
        })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (superstep, is_sink) = (vertex.superstep(), vertex.out_degree() == 0);
        let updated = messages.combined().wrapping_mul(3).wrapping_add(scramble(*vertex.aggregated()));
        *vertex.value = match superstep {
            0 => scramble(vertex.id()),
            _ if superstep == self.updates => scramble(*vertex.value) ^ updated,
            _ => updated,
        };
        vertex.aggregate(if is_sink { *vertex.value } else { 0 });
        if superstep == self.updates || (is_sink && Some(superstep) == self.sinks_halt_in) {
            vertex.vote_to_halt();
        } else if superstep % 3 != 2 || !scramble(*vertex.value).is_multiple_of(4) {
            vertex.send_to_neighbours(*vertex.value);
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        if Some(master.superstep()) == self.ends_after {
            master.end_job();
        }
    }

    fn lumps_sinks_until(&self) -> u64 {
        self.updates
    }
}

#[test]
fn lumping_changes_no_value_and_no_count_of_messages() {
    for (edges, updates) in graphs().iter().flat_map(|edges| ["1", "2", "3", "8"].map(|it| (edges, it))) {
        let new = || program::<Linear>(&[("updates", updates)]);
        let (values, messages) = serial::run(new(), edges);
        for cluster in CLUSTERS {
            let outcome = cluster.run(new(), edges).unwrap();
            assert!(outcome.values == values, "{} members, {updates} updates", cluster.members);
            assert_eq!(
                (outcome.totals.messages_sent, outcome.totals.messages_received),
                (messages, messages)
            );
        }
    }
}

#[test]
fn a_tape_on_scratch_is_divided_as_one_in_memory_is() {
    for (edges, cluster) in graphs().iter().flat_map(|edges| CLUSTERS.map(|it| (edges, it))) {
        let run = |cluster: Cluster| cluster.run(program::<Linear>(&[]), edges).unwrap();
        let ample = run(cluster);
        for page_bytes in [0, 10_000, 30_000] {
            let paged = run(Cluster { page_bytes, ..cluster });
            assert!(paged.values == ample.values && (paged.paged_out_bytes > 0 || page_bytes > 0));
            assert_eq!(paged.totals.messages_received, ample.totals.messages_received);
        }
    }
}

#[test]
fn a_snapshot_of_any_superstep_resumes_on_a_plan_with_a_lane_for_sinks_or_without() {
    let new = || program::<Linear>(&[]);
    for edges in graphs() {
        let (values, _) = serial::run(new(), &edges);
        for (superstep, (first, second)) in (1..=8).flat_map(|it| {
            [(DIVIDED, CLUSTERS[2]), (DIVIDED, THREE), (THREE, DIVIDED)].map(|pair| (it, pair))
        }) {
            let stopped = Cluster { stop_at: Some(superstep), ..first }.run(new(), &edges).unwrap();
            let resumed = Cluster { resume_from: &stopped.snapshots, ..second }.run(new(), &edges).unwrap();
            assert!(resumed.values == values, "from superstep {superstep}");
        }
    }
}

#[test]
fn a_program_that_does_not_lump_gets_the_same_bits_from_both_lanes() {
    let [edges, _] = graphs();
    for cluster in CLUSTERS {
        let whole = Cluster { sets_sinks_apart: false, ..cluster };
        let ranks = |cluster: Cluster| {
            cluster.run(program::<PageRank>(&[("tolerance", "1e-3")]), &edges).unwrap().values
        };
        let sums = |cluster: Cluster| {
            cluster.run(program::<Checksum>(&[("iterations", "3")]), &edges).unwrap().values
        };
        assert!(ranks(cluster) == ranks(whole) && sums(cluster) == sums(whole));
    }
}

#[test]
fn pagerank_sends_fewer_bytes_by_the_share_of_sinks_and_keeps_its_ranks() {
    let edges = Vec::from_iter((0..60_000).map(|edge| (edge / 12 * 2, scramble(edge) % 10_000, 1.0)));
    let new = || program::<PageRank>(&[("iterations", "40")]);
    let clusters = [THREE, DIVIDED, Cluster { page_bytes: 0, ..DIVIDED }];
    let [whole, divided, paged] = clusters.map(|cluster| cluster.run(new(), &edges).unwrap());
    assert!(
        paged.values == divided.values && paged.totals.network_bytes < whole.totals.network_bytes * 55 / 100
    );
    assert!(worst_error(&divided, whole.values) < 1e-13);
    assert!(divided.totals.network_bytes < whole.totals.network_bytes * 55 / 100);
}

#[test]
fn a_program_that_ends_early_or_halts_a_lumped_sink_fails() {
    let [edges, _] = graphs();
    for (option, expected) in [
        (("ends", "6"), "ended after superstep 6"),
        (("halt", "0"), "a sink voted to halt"),
        (("halt", "3"), "a sink voted to halt"),
    ] {
        let error = DIVIDED.run(program::<Linear>(&[option]), &edges).err();
        assert!(
            matches!(&error, Some(Error::FailureReason(FailureReason::Fatal(why))) if why.contains(expected)),
            "{error:?}"
        );
    }
}
