//! The engine's own count of triangles, held to a plain one, with every amount of room for it.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_programs::{Clustering, Triangles};
use lockstep_protocol::Exchange::{Direct, Relayed};

use super::cluster::{Cluster, Edge, THREE};
use super::{graph, program, scramble, serial};

const COUNTING: Cluster = Cluster { strict: false, ..THREE };

/// Adds a dense core to the usual hubs, in which many edges lead both ways or repeat, and some are self-loops.
pub fn with_core(name: fn(u64) -> u64) -> Vec<Edge> {
    let core = (0..4000).map(|nth| (scramble(nth) % 70 * 41, scramble(!nth) % 70 * 41, 1.0));
    graph().into_iter().chain(core).map(|(from, to, weight)| (name(from), name(to), weight)).collect()
}

pub fn plain_count(edges: &[Edge]) -> BTreeMap<u64, u64> {
    let mut neighbours = BTreeMap::<u64, BTreeSet<u64>>::new();
    for (one, other) in edges.iter().flat_map(|&(from, to, _)| [(from, to), (to, from)]) {
        neighbours.entry(one).or_default().extend((one != other).then_some(other));
    }
    let twice =
        |own: &BTreeSet<u64>| own.iter().map(|it| neighbours[it].intersection(own).count()).sum::<usize>();
    neighbours.iter().map(|(&id, own)| (id, twice(own) as u64 / 2)).collect()
}

#[test]
fn triangles_and_coefficients_are_counted_in_one_superstep() {
    for edges in [with_core(|id| id), with_core(|id| !scramble(id))] {
        let (triangles, coefficients) =
            (plain_count(&edges), serial::run(program::<Clustering>(&[]), &edges).0);
        // The last has a member without partitions.
        for (members, exchange, threads, page_bytes) in
            [(1, Direct, 3, u64::MAX), (3, Direct, 1, 0), (13, Relayed, 1, u64::MAX)]
        {
            let cluster = Cluster { members, exchange, threads, page_bytes, ..COUNTING };
            let counted = cluster.run(program::<Triangles>(&[]), &edges).unwrap();
            assert!(counted.values == triangles, "{members} members");
            assert_eq!((counted.supersteps, counted.totals.messages_sent), (1, 0));
            assert!(cluster.run(program::<Clustering>(&[]), &edges).unwrap().values == coefficients);
        }
    }
}

#[test]
fn all_members_search_by_messages_if_any_lacks_the_room_to_count() {
    let edges = with_core(|id| id);
    let (triangles, mut were_counted) = (plain_count(&edges), Vec::new());
    for allowance_bytes in (0..8).map(|nth| nth * (500 << 10)) {
        let outcome = Cluster { allowance_bytes, ..COUNTING }.run(program::<Triangles>(&[]), &edges).unwrap();
        assert!(outcome.values == triangles, "{allowance_bytes} bytes");
        were_counted.push(outcome.supersteps == 1);
    }
    assert!(were_counted.is_sorted() && !were_counted[1] && were_counted[7], "{were_counted:?}");
}

#[test]
fn a_search_by_messages_goes_on_so_when_it_resumes_with_more_room() {
    let (edges, new) = (with_core(|id| id), || program::<Triangles>(&[]));
    for stop_at in [0, 1, 2].map(Some) {
        let stopped =
            Cluster { stop_at, members: 2, allowance_bytes: 0, ..COUNTING }.run(new(), &edges).unwrap();
        let resumed = Cluster { resume_from: &stopped.snapshots, ..COUNTING }.run(new(), &edges).unwrap();
        assert!(resumed.values == plain_count(&edges), "stopped at {stop_at:?}");
    }
}
