//! Where pages lie must change no bit of an answer.

use lockstep_program::Program;
use lockstep_programs::{PageRank, ShortestPaths, WeightedPageRank};
use lockstep_protocol::Compress;
use lockstep_protocol::Exchange::{Direct, Relayed};

use super::cluster::{Cluster, THREE};
use super::plain_components::Components;
use super::{Erratic, Trails, VERTICES, graph, program, scramble};
use crate::Compression;

/// Runs with all, some and none of the pages in memory, from the start and from a snapshot.
fn assert_paging_changes_nothing<P: Program>(cluster: Cluster, options: &[(&str, &str)]) {
    let run = |cluster: Cluster| cluster.run(program::<P>(options), &graph()).unwrap();
    let ample = run(cluster);
    let mut paged_out_bytes = ample.paged_out_bytes;
    assert_eq!(paged_out_bytes, 0);
    for (page_bytes, wave_rows) in [(20_000, VERTICES / 4), (0, 1)] {
        let cluster = Cluster { page_bytes, wave_rows, ..cluster };
        let (whole, stopped) = (run(cluster), run(Cluster { stop_at: Some(3), ..cluster }));
        let resumed = run(Cluster { resume_from: &stopped.snapshots, ..cluster });
        assert!(whole.values == ample.values && resumed.values == ample.values, "with {page_bytes} bytes");
        assert_eq!(whole.totals.messages_received, ample.totals.messages_received);
        assert!(whole.paged_out_bytes > paged_out_bytes, "with {page_bytes} bytes");
        paged_out_bytes = whole.paged_out_bytes;
    }
}

#[test]
fn sums_of_floats_have_the_same_bits_from_scratch_directly_and_through_relays() {
    for (members, exchange, threads) in [(1, Direct, 1), (3, Direct, 3), (5, Relayed, 2)] {
        assert_paging_changes_nothing::<PageRank>(Cluster { members, exchange, threads, ..THREE }, &[]);
    }
}

#[test]
fn batches_give_the_same_bits_whether_they_wait_in_memory_or_on_scratch_or_are_folded_as_they_come() {
    let edges = Vec::from_iter((0..200_000).map(|edge| (edge / 50, scramble(edge) % 4000, 1.0)));
    for (threads, with_history) in [(1, false), (2, true)] {
        let compression = Compression { when: Compress::Always, may_round: true, with_history };
        let cluster = Cluster { members: 6, threads, compression, ..THREE };
        let ranks = |page_bytes| {
            Cluster { page_bytes, ..cluster }
                .run(program::<PageRank>(&[("iterations", "4")]), &edges)
                .unwrap()
        };
        let ample = ranks(u64::MAX);
        for paged in [0, 8000, 60_000].map(ranks) {
            assert!(paged.values == ample.values && paged.paged_out_bytes > 0);
        }
    }
}

#[test]
fn sparse_supersteps_find_their_weighted_edges_on_scratch_with_or_without_an_index() {
    for has_memory_for_index in [true, false] {
        assert_paging_changes_nothing::<ShortestPaths>(
            Cluster { has_memory_for_index, ..THREE },
            &[("source", "2")],
        );
    }
}

#[test]
fn a_program_that_reads_its_edges_gets_the_same_bits_without_an_index() {
    let without_index = Cluster { has_memory_for_index: false, ..THREE };
    assert_paging_changes_nothing::<WeightedPageRank>(without_index, &[]);
    let run = |cluster: Cluster| cluster.run(program::<WeightedPageRank>(&[]), &graph()).unwrap().values;
    assert!(run(without_index) == run(THREE));
}

#[test]
fn a_job_that_settles_builds_its_subgraphs_from_scratch() {
    let cluster = Cluster { strict: false, threads: 2, ..THREE };
    assert_paging_changes_nothing::<ShortestPaths>(cluster, &[("source", "2")]);
}

#[test]
fn programs_that_address_request_or_read_their_edges_run_from_scratch_too() {
    assert_paging_changes_nothing::<Erratic>(THREE, &[]);
    assert_paging_changes_nothing::<Erratic>(Cluster { combine: false, ..THREE }, &[]);
    assert_paging_changes_nothing::<Components>(THREE, &[]);
    assert_paging_changes_nothing::<Trails>(THREE, &[]);
}
