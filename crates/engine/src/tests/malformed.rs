//! Frames and saved state that decode, but do not fit the job. Each is an error, not a panic.

use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lockstep_net::Mesh;
use lockstep_program::Datum;
use lockstep_programs::PageRank;
use lockstep_protocol::Exchange::Direct;
use lockstep_protocol::{FailureReason, PartitionId, Rank};

use super::cluster::paged;
use super::cluster::partition;
use super::snapshot::Snapshot;
use super::{Edge, graph, program};
use crate::barrier::StepReport;
use crate::{Error, InitialValues, Pager, Plan, PlanRoom, Result, Settings, Spill, erase, frames};

fn small_graph() -> Vec<Edge> {
    graph()[2990..3020].to_vec()
}

fn plan(mesh: &Mesh) -> Result<Arc<Plan>> {
    plan_of(&small_graph(), mesh)
}

/// Member 0 has all of the graph.
fn plan_of(edges: &[Edge], mesh: &Mesh) -> Result<Arc<Plan>> {
    let (partitioning, mut partitions) = partition::<PageRank>(edges, |_| None);
    let owners = vec![Rank(0); partitions.len()];
    partitions.retain(|_| mesh.rank() == Rank(0));
    let room =
        PlanRoom { pager: Pager::new(Default::default()), working_bytes: 1 << 30, wave_rows: u64::MAX };
    Plan::agree(
        mesh,
        partitioning.clone(),
        owners,
        paged(partitions, &partitioning, &room.pager),
        true,
        &room,
    )
    .map(Arc::new)
}

fn start(edges: &[Edge], mesh: &Mesh) -> Result<Box<dyn crate::Computation>> {
    let (spill, initial) = (Arc::new(Spill::new(std::env::temp_dir())), InitialValues::default());
    let settings = Settings {
        loader: None,
        settle: false,
        may_deliver_early: false,
        combine: true,
        compression: crate::Compression::NONE,
        has_memory_for_index: true,
        spill,
        initial,
        links: Default::default(),
    };
    erase(program::<PageRank>(&[])).start(plan_of(edges, mesh)?, settings)
}

/// How the first superstep ends for a member whose one peer acts so.
fn error_beside(peer: impl Fn(&Mesh) -> Result<()> + Sync) -> Option<Error> {
    error_on(&small_graph(), peer)
}

fn error_on(edges: &[Edge], peer: impl Fn(&Mesh) -> Result<()> + Sync) -> Option<Error> {
    let meshes = Mesh::on_loopback(2, Direct, Duration::from_secs(60)).unwrap();
    let pool = || rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    thread::scope(|scope| {
        scope.spawn(|| pool().install(|| peer(&meshes[1])));
        pool().install(|| start(edges, &meshes[0]).and_then(|mut it| it.step(&meshes[0], &|| false)).err())
    })
}

#[test]
fn a_list_of_mirrors_must_have_as_many_ids_as_it_says() {
    let list = |named| {
        let mut frame = Vec::new();
        frames::put_mirror_list(&mut frame, (PartitionId(0), frames::Tape::Home), named, &[7, 8, 9]);
        frame
    };
    assert!(frames::take_mirror_list(&mut &list(3)[..]).is_some());
    let (mut lacks_an_id, names_too_few) = (list(3), list(2));
    *lacks_an_id.last_mut().unwrap() &= !1;
    for frame in [lacks_an_id, names_too_few] {
        let peer = |mesh: &Mesh| {
            let round = mesh.round(&|_, _, _| Result::Ok(()));
            round.send(Rank(0), 3, frame.clone()).and_then(|()| round.turn(()).map(drop))
        };
        assert_eq!(error_beside(peer), Some(Error::malformed_frame()));
    }
}

#[test]
fn mirrors_must_come_to_their_owner_or_its_relay() {
    let meshes = Mesh::on_loopback(2, Direct, Duration::from_secs(60)).unwrap();
    let mut frame = Vec::new();
    frames::put_mirror_list(&mut frame, (PartitionId(0), frames::Tape::Home), 1, &[7]);
    let round = meshes[0].round(&|_, _, _| Result::<()>::Ok(()));
    round.send(Rank(1), 1, frame).unwrap();
    thread::scope(|scope| {
        scope.spawn(|| round.turn(()).map(drop));
        let outcome = plan(&meshes[1]);
        meshes[0].abandon();
        assert_eq!(outcome.err(), Some(Error::malformed_frame()));
    });
}

#[test]
fn a_report_must_name_only_hubs_that_there_are() {
    let edges = &graph();
    let (partitioning, _) = partition::<PageRank>(edges, |_| None);
    let mut partitions = (0..partitioning.partitions() as u32).map(PartitionId);
    // A batch lists its hubs by number only if some of the partition's hubs are silent.
    let shared =
        partitions.find(|&it| partitioning.hubs_in(it).len() >= 2).expect("a partition has two hubs");
    let error_for = |partition, hub: u32| {
        error_on(edges, |mesh| {
            plan_of(edges, mesh)?;
            let mut report = StepReport { aggregate: vec![0; 64], ..StepReport::default() };
            frames::put_batch(&mut report.from_hubs, (partition, frames::Lane::Main), 0, 1, |body| {
                (crate::coding::PLAIN, hub, 0.5f64).encode(body);
                Ok(())
            })?;
            let (second_hop, row) = mesh.round(&|_, _, _| Result::Ok(())).turn(report)?;
            second_hop.finish(StepReport::merge::<PageRank>(row)?.0).map(drop)
        })
    };
    let hubs = partitioning.hubs_in(shared).len() as u32;
    assert_eq!(error_for(shared, hubs - 1), None);
    for (partition, hub) in [(shared, hubs), (shared, 1_000_000), (PartitionId(1_000_000), 0)] {
        assert_eq!(error_for(partition, hub), Some(Error::malformed_frame()));
    }
}

#[test]
fn saved_state_that_names_a_vertex_beyond_its_partition_is_a_damaged_checkpoint() {
    let mesh = &Mesh::on_loopback(1, Direct, Duration::from_secs(60)).unwrap()[0];
    let mut computation = start(&small_graph(), mesh).unwrap();
    let snapshot = Snapshot::of(&mut *computation, mesh).unwrap();
    let mut restore = |bit: u8, page: &[u8]| {
        // The flags follow the values. All vertices are awake, which takes one byte. In its place comes a bitmap of one
        // word, which has the first vertex.
        let forged = snapshot.with_last_blocks(&plan(mesh).unwrap(), |plain| {
            _ = plain.splice(..1, [2, 1, 1, 0, 0, 0, 0, 0, 0, bit])
        });
        computation.restore(&snapshot.header, &|partition, take| {
            forged.read(partition, take)?;
            take(page)
        })
    };
    assert_eq!(restore(0, &[]), Ok(()));
    for outcome in [restore(0x80, &[]), restore(0, &[0x7f; 12])] {
        assert!(
            matches!(outcome, Err(Error::FailureReason(FailureReason::CheckpointDamaged(_)))),
            "{outcome:?}"
        );
    }
}

#[test]
fn saved_state_whose_blocks_are_each_sound_but_are_not_of_one_snapshot_is_a_damaged_checkpoint() {
    let mesh = &Mesh::on_loopback(1, Direct, Duration::from_secs(60)).unwrap()[0];
    let mut computation = start(&small_graph(), mesh).unwrap();
    let snapshot = Snapshot::of(&mut *computation, mesh).unwrap();
    // Here no vertex is awake.
    let other = snapshot.with_last_blocks(&plan(mesh).unwrap(), |plain| plain[0] = 0);
    let mut restore = |with_end: &Snapshot| {
        computation.restore(&snapshot.header, &|partition, take| {
            let (_, blocks) = other.pieces[&partition].split_last().unwrap();
            blocks.iter().chain(with_end.pieces[&partition].last()).try_for_each(|piece| take(piece))
        })
    };
    assert_eq!(restore(&other), Ok(()));
    assert!(matches!(restore(&snapshot), Err(Error::FailureReason(FailureReason::CheckpointDamaged(_)))));
}
