//! Attempts that are stopped at many places, each with one member lost, must end as a serial run does.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lockstep_graph::{Cuts, Partition};
use lockstep_net::Mesh;
use lockstep_program::Program;
use lockstep_programs::{Checksum, ShortestPaths};
use lockstep_protocol::Exchange::{self, Direct, Relayed};
use lockstep_protocol::{PartitionId, Rank};

use super::cluster::{bits, partition};
use super::{Erratic, coding, graph, program, scramble, serial};
use crate::{
    AnyProgram, Computation, Error, InitialValues, Plan, Result, Settings, Snapshot, Spill, Survivor, erase,
};

/// Every attempt takes a snapshot here, unless it is in a replay.
const SNAPSHOT_AT: u64 = 3;

/// Where the last member is lost. The others are stopped wherever they then are.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    Before(u64),
    AtTheBarrierOf(u64),
    AfterTheEnd,
}

#[derive(Default)]
struct Member {
    survivor: Option<Survivor>,
    snapshot: Option<Snapshot>,
    behind: usize,
    replayed: u64,
    values: BTreeMap<u64, u64>,
    messages: u64,
}

struct Job<'a> {
    program: Arc<dyn AnyProgram>,
    graph: &'a (Arc<Cuts>, Vec<(PartitionId, Arc<Partition>)>),
    exchange: Exchange,
    owners: Vec<Rank>,
    checkpoint: Vec<Snapshot>,
    scratch: &'a Path,
    /// This member's scratch folder cannot be written to.
    without_disk: Option<Rank>,
}

impl Job<'_> {
    fn start(&self, mesh: &Mesh) -> Result<(Arc<Plan>, Box<dyn Computation>)> {
        let (cuts, partitions) = self.graph;
        let own = partitions.iter().filter(|(id, _)| self.owners[id.index()] == mesh.rank());
        let plan =
            Plan::agree(mesh, cuts.clone(), self.owners.clone(), own.cloned().collect(), true, 1 << 30)?;
        let has_disk = self.without_disk != Some(mesh.rank());
        let settings = Settings {
            log_folder: Some(if has_disk { self.scratch.into() } else { "/dev/null/log".into() }),
            spill: Arc::new(Spill::new(self.scratch.into())),
            initial: InitialValues::default(),
            compression: coding::ROUNDING,
            settle: false,
            combine: true,
            index: Ok(()),
            bin_bytes: 1 << 30,
        };
        let plan = Arc::new(plan);
        let mut computation = self.program.clone().start(plan.clone(), settings);
        if let Some(any) = self.checkpoint.first() {
            let holder =
                |id| self.checkpoint.iter().find(|it| it.partitions().any(|held| held == id)).unwrap();
            computation.restore(&any.header, &|id, take| holder(id).read(id, take))?;
        }
        Ok((plan, computation))
    }

    fn run(&self, meshes: &[Mesh], mesh: &Mesh, member: &mut Member, loss: Option<Loss>) -> Result<()> {
        let (plan, mut computation) = self.start(mesh)?;
        member.behind = computation.resume(mesh, &mut member.survivor)?.unwrap();
        let pass = |place| {
            if loss == Some(place) && mesh.rank().index() == meshes.len() - 1 {
                meshes.iter().for_each(Mesh::abandon);
            }
            true
        };
        let mut compute = || {
            mesh.barrier()?;
            while !computation.position().finished {
                let superstep = computation.position().superstep;
                pass(Loss::Before(superstep));
                let step = computation.step(mesh, &|| pass(Loss::AtTheBarrierOf(superstep)))?;
                member.replayed += u64::from(step.is_replay);
                if step.unanimous && superstep + 1 == SNAPSHOT_AT {
                    member.snapshot = Some(computation.snapshot(mesh)?);
                }
            }
            pass(Loss::AfterTheEnd);
            Ok(())
        };
        let outcome = compute();
        for (index, shard) in plan.shards.iter().enumerate() {
            let values = bits(computation.results(index, 0..shard.ids.len()).remove(0).1);
            member.values.extend(shard.names().iter().zip(values));
        }
        member.messages = computation.position().totals.messages_received;
        member.survivor = computation.suspend();
        outcome
    }

    fn attempt(&self, members: &mut [Member], loss: Option<Loss>) {
        let meshes = &Mesh::on_loopback(members.len(), self.exchange, Duration::from_secs(60)).unwrap();
        thread::scope(|scope| {
            for (mesh, member) in meshes.iter().zip(members) {
                *member = Member { survivor: member.survivor.take(), ..Member::default() };
                scope.spawn(move || {
                    let pool = rayon::ThreadPoolBuilder::new().num_threads(1 + mesh.rank().index() % 2);
                    let outcome = pool.build().unwrap().install(|| self.run(meshes, mesh, member, loss));
                    if let Err(error) = outcome {
                        meshes.iter().for_each(Mesh::abandon);
                        assert_eq!(error, Error::Interrupted);
                    }
                });
            }
        });
    }

    /// Runs an attempt for each loss and one more, and returns the members of the last.
    fn survive(&mut self, losses: &[Loss], saves: bool) -> Vec<Member> {
        let mut members = Vec::from_iter((0..6).map(|_| Member::default()));
        for &loss in losses {
            self.attempt(&mut members, Some(loss));
            let snapshots: Option<Vec<_>> = members.iter_mut().map(|it| it.snapshot.take()).collect();
            if let Some(snapshots) = snapshots.filter(|_| saves) {
                self.checkpoint = snapshots;
            }
            members.pop();
            let lost = self.owners.iter_mut().filter(|owner| owner.index() == members.len());
            lost.zip((0..members.len() as u32).cycle()).for_each(|(owner, rank)| *owner = Rank(rank));
        }
        self.attempt(&mut members, None);
        members
    }
}

/// `check` is given the members of the last attempt of each of the `schedules`.
fn assert_survives<P: Program>(
    options: &[(&str, &str)],
    schedules: &[Vec<Loss>],
    without_disk: Option<Rank>,
    check: impl Fn(&[Member], bool),
) {
    let (edges, scratch) = (graph(), tempfile::tempdir().unwrap());
    let (values, messages) = serial::run(program::<P>(options), &edges);
    let graph = partition::<P>(&edges, |_| None);
    for losses in schedules {
        for (exchange, saves) in [(Direct, false), (Direct, true), (Relayed, false), (Relayed, true)] {
            let mut job = Job {
                program: erase(program::<P>(options)),
                graph: &graph,
                exchange,
                owners: (0..graph.1.len() as u32).map(|partition| Rank(partition / 2)).collect(),
                checkpoint: Vec::new(),
                scratch: scratch.path(),
                without_disk,
            };
            let members = job.survive(losses, saves);
            let found = BTreeMap::from_iter(members.iter().flat_map(|member| member.values.clone()));
            assert!(found == values, "after {losses:?}, {exchange:?}, saves {saves}");
            assert_eq!(members[0].messages, messages);
            check(&members, saves);
        }
    }
}

/// A loss that is earlier than the one before it falls in the replay.
fn schedules() -> Vec<Vec<Loss>> {
    let loss = |dice: u64| match dice % 7 {
        0 => Loss::AfterTheEnd,
        1..4 => Loss::Before((dice >> 8) % 9),
        _ => Loss::AtTheBarrierOf((dice >> 8) % 9),
    };
    (0..20).map(|seed| (0..3).map(|nth| loss(scramble(seed * 3 + nth))).collect()).collect()
}

#[test]
fn busy_supersteps_survive_losses_anywhere() {
    assert_survives::<Checksum>(&[("iterations", "8")], &schedules(), None, |_, _| {});
}

#[test]
fn every_way_of_sending_survives_losses_anywhere() {
    assert_survives::<Erratic>(&[], &schedules(), None, |_, _| {});
}

#[test]
fn supersteps_that_grow_busy_and_quiet_again_survive_losses_anywhere() {
    assert_survives::<ShortestPaths>(&[("source", "2")], &schedules()[..5], None, |_, _| {});
}

#[test]
fn after_two_interrupted_replays_all_partitions_roll_back() {
    let schedules = [vec![Loss::Before(8), Loss::Before(5), Loss::Before(5)]];
    assert_survives::<Checksum>(&[("iterations", "8")], &schedules, None, |members, _| {
        assert_eq!((members[0].behind, members[0].replayed), (12, 0));
    });
}

#[test]
fn only_the_lost_partitions_and_those_without_a_log_are_computed_again() {
    for (without_disk, behind) in [(None, 2), (Some(Rank(1)), 4)] {
        let schedules = [vec![Loss::AtTheBarrierOf(7)]];
        assert_survives::<Checksum>(&[("iterations", "8")], &schedules, without_disk, |members, saves| {
            let first = if saves { SNAPSHOT_AT } else { 0 };
            assert_eq!(members[0].behind, behind);
            // The survivors may all have been stopped just before the end of superstep 6.
            assert!([6, 7].contains(&(first + members[0].replayed)));
        });
    }
}
