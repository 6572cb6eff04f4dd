//! Routes between pairs on one member, in a graph with hubs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Mesh;
use lockstep_program::{Column, Harness, Program};
use lockstep_programs::ShortestPaths;
use lockstep_protocol::{Exchange, PartitionId, Rank};
use parking_lot::Mutex;

use super::cluster::{paged, partition};
use super::{graph, program};
use crate::{Computation, Pager, PairSearch, Plan, PlanRoom, Query, ReplicaRoom, Routing};

#[test]
fn a_restore_that_is_tried_again_leaves_each_route_once() {
    let mesh = Mesh::on_loopback(1, Exchange::Direct, Duration::from_secs(60)).unwrap().remove(0);
    let (partitioning, partitions) = partition::<ShortestPaths>(&graph(), |_| None);
    let room =
        PlanRoom { pager: Pager::new(Default::default()), working_bytes: 1 << 30, wave_rows: u64::MAX };
    let (owners, partitions) =
        (vec![Rank(0); partitions.len()], paged(partitions, &partitioning, &room.pager));
    let plan = Arc::new(Plan::agree(&mesh, partitioning, owners, partitions, false, &room).unwrap());
    let (sources, targets) = ([0, 7, 100, 1400, 2000, 2500, 2600, 2990], [3, 1400, 2999]);
    let pairs = Vec::from_iter(sources.into_iter().flat_map(|source| targets.map(|target| [source, target])));
    let start = |file: &std::fs::File| {
        let routes = program::<PairSearch>(&[("pairs", "")]).routes().unwrap();
        let mut query = Query::of_pairs(&mesh, &plan, pairs.clone()).unwrap().unwrap();
        let room = ReplicaRoom { file, kept: None, key: None, free_bytes: 1 << 30, insist: None };
        Routing::on_whole_graph(&mesh, plan.clone(), routes, &mut query, room).unwrap().unwrap()
    };
    let files = [(); 2].map(|()| tempfile::tempfile().unwrap());
    let (mut first, mut second) = (start(&files[0]), start(&files[1]));

    while first.heap_bytes() == 0 {
        first.step(&mesh, &|| false).unwrap();
    }
    // On many threads the searches may have ended, and the snapshot is then that of a finished job.
    if first.position().finished {
        second = Routing::finished(plan.clone(), program::<PairSearch>(&[("pairs", "")]).routes().unwrap());
    }
    let saved = Mutex::new(BTreeMap::<PartitionId, Vec<Vec<u8>>>::new());
    let write = |id, pieces: &[&[u8]]| {
        saved.lock().entry(id).or_default().extend(pieces.iter().map(|piece| piece.to_vec()));
        Ok(())
    };
    let header = first.save(&mesh, &write).unwrap();
    let saved = saved.into_inner();
    for _ in 0..2 {
        second.restore(&header, &|id, take| saved[&id].iter().try_for_each(|piece| take(piece))).unwrap();
    }
    while !second.position().finished {
        second.step(&mesh, &|| false).unwrap();
    }

    let mut found = Vec::new();
    for (nth, shard) in plan.shards.iter().enumerate() {
        let rows = second.results(nth, 0..shard.ids.len());
        let [(_, Column::F64(distances)), (_, Column::U64(sources))] = &rows.columns[..] else { panic!() };
        let targets = rows.vertices.unwrap().into_iter().map(|vertex| shard.ids.get(vertex));
        found.extend(targets.enumerate().map(|(row, target)| ([sources[row], target], distances[row])));
    }
    found.sort_by_key(|row| row.0);
    let expected = sources.into_iter().flat_map(|source| {
        let search = Harness::<ShortestPaths>::from_options(&[("source", &source.to_string())]).unwrap();
        let distances = search.weighted_edges(graph()).run().unwrap().values;
        targets.map(|target| ([source, target], distances[&target]))
    });
    assert_eq!(found, Vec::from_iter(expected));
}
