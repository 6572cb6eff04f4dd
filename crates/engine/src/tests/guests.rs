//! Plans that are kept from one attempt to the next, while members come and go, and partitions move.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use lockstep_graph::{Alone, Chunk, Partition, Partitioning};
use lockstep_net::Mesh;
use lockstep_program::{Edges, Program, Weights};
use lockstep_programs::{Checksum, PageRank};
use lockstep_protocol::{Attempt, Compress, PartitionId, Rank};

use super::cluster::{Edge, Outcome, bits};
use super::coding::{ROUNDING, worst_error};
use super::sinks::{Linear, graphs};
use super::snapshot::Snapshot;
use super::{Components, Erratic, program, scramble, serial};
use crate::{
    AnyProgram, Compression, Error, Intent, KeptPlan, Mirroring, OwnGraph, PagedPartition, Pager, Plan,
    PlanRoom, Result, Settings, Spill, Succession, erase,
};

const PARTITIONS: u32 = 48;

/// What a member has between attempts.
struct Worker {
    name: usize,
    machine: usize,
    pager: Arc<Pager>,
    partitions: BTreeMap<PartitionId, Arc<PagedPartition>>,
    kept: Option<KeptPlan>,
}

impl Worker {
    fn new(name: usize, machine: usize, scratch: &Path, page_bytes: u64) -> Worker {
        let pager = Pager::new(scratch.into());
        pager.allow(page_bytes).unwrap();
        Worker { name, machine, pager, partitions: BTreeMap::new(), kept: None }
    }
}

/// A job's workers, by rank, and all that they have computed.
struct Job {
    program: Arc<dyn AnyProgram>,
    partitioning: Arc<Partitioning>,
    /// Each partition is in its saved form.
    graph: Vec<Vec<u8>>,
    workers: Vec<Worker>,
    /// The name of each partition's owner.
    owners: Vec<usize>,
    attempt: Attempt,
    /// There are no more rows than machines, whatever this says.
    most_rows: u32,
    /// Plans are kept whether or not that pays, unless this is `None`.
    uncombined_share: Option<usize>,
    /// This is what the members are told then.
    supersteps_left: Option<u64>,
    outcome: Outcome,
    scratch: tempfile::TempDir,
}

/// How the members of an attempt came by their plans.
#[derive(Debug, Default)]
struct Planning {
    were_kept: bool,
    /// So many members wrote a new home tape while others kept theirs.
    newcomers: usize,
    sent_bytes: u64,
    /// These are the mirrors of all relay buffers.
    relayed_mirrors: usize,
    /// By partition, this is the sink that gets its lump.
    addressees: BTreeMap<PartitionId, u64>,
}

impl Job {
    /// There are four machines of three workers each.
    fn new(program: Arc<dyn AnyProgram>, edges: &[Edge], page_bytes: u64) -> Job {
        let (program_info, scratch) = (program.program_info(), tempfile::tempdir().unwrap());
        let (sources, targets, weights) = edges.iter().copied().collect();
        let mut chunk = Chunk { sources, targets, weights, vertices: Vec::new() };
        chunk.weights.retain(|_| program_info.weights != Weights::Ignored);
        if program_info.edges == Edges::Both {
            chunk.add_reversed();
        }
        let partitioning = Alone::cut(&chunk, 1, PARTITIONS, program_info.allows_split_hubs());
        let save = |partition: &Partition| {
            let mut bytes = Vec::new();
            partition.put(&mut bytes);
            bytes
        };
        let worker = |name| Worker::new(name, name / 3, scratch.path(), page_bytes);
        Job {
            program,
            graph: Alone::build(&chunk, &partitioning).iter().map(save).collect(),
            partitioning: Arc::new(partitioning),
            workers: (0..12).map(worker).collect(),
            owners: (0..PARTITIONS as usize).map(|partition| partition / 4).collect(),
            attempt: Attempt(0),
            most_rows: u32::MAX,
            uncombined_share: Some(1),
            supersteps_left: None,
            outcome: Outcome::default(),
            scratch,
        }
    }

    /// The last ranks fill the vacant ones, and the `seed` chooses who adopts each lost partition.
    fn lose(&mut self, is_lost: impl Fn(&Worker) -> bool, seed: u64) {
        for rank in (0..self.workers.len()).rev() {
            if is_lost(&self.workers[rank]) {
                self.workers.swap_remove(rank);
            }
        }
        for (nth, owner) in (seed..).zip(&mut self.owners) {
            if self.workers.iter().all(|worker| worker.name != *owner) {
                *owner = self.workers[scramble(nth) as usize % self.workers.len()].name;
            }
        }
    }

    /// Gives every guest to a worker that the `seed` chooses, as a move would.
    fn move_guests(&mut self, seed: u64) {
        for (partition, owner) in self.owners.iter_mut().enumerate().filter(|(nth, owner)| **owner != nth / 4)
        {
            *owner = self.workers[scramble(seed + partition as u64) as usize % self.workers.len()].name;
        }
    }

    /// Gives about half of the partitions of each worker that `sheds` to workers that the `seed` chooses.
    fn shed(&mut self, sheds: impl Fn(&Worker) -> bool, seed: u64) {
        let names = Vec::from_iter(self.workers.iter().filter(|it| sheds(it)).map(|it| it.name));
        for (nth, owner) in (seed..).zip(&mut self.owners) {
            if names.contains(owner) && scramble(!nth).is_multiple_of(2) {
                *owner = self.workers[scramble(nth) as usize % self.workers.len()].name;
            }
        }
    }

    /// Gives each partition back to its first owner, if that is still there.
    fn take_back(&mut self) {
        for (partition, owner) in self.owners.iter_mut().enumerate() {
            if self.workers.iter().any(|worker| worker.name == partition / 4) {
                *owner = partition / 4;
            }
        }
    }

    /// Adds a worker on the `machine`, which gets up to three partitions that the `seed` chooses. Returns its name.
    fn join(&mut self, machine: usize, seed: u64) -> usize {
        let name = 100 * self.attempt.0 as usize + self.workers.len();
        let page_bytes = self.workers[0].pager.allowance_bytes();
        self.workers.push(Worker::new(name, machine, self.scratch.path(), page_bytes));
        (0..3).for_each(|nth| self.owners[scramble(seed + nth) as usize % PARTITIONS as usize] = name);
        name
    }

    /// A spare on the same machine takes the rank and the partitions of the worker at this `rank`.
    fn replace(&mut self, rank: usize) {
        let Worker { machine, name, ref pager, .. } = self.workers[rank];
        self.workers[rank] = Worker::new(name, machine, self.scratch.path(), pager.allowance_bytes());
    }

    /// Makes one of the first so many `kinds` of change, which the `draw` chooses.
    fn change(&mut self, draw: u64, kinds: u64) {
        let (rank, workers) = (draw as usize % self.workers.len(), self.workers.len());
        let Worker { name, machine, .. } = self.workers[rank];
        match (draw >> 8) % kinds {
            0 | 1 if workers > 6 => self.lose(|worker| worker.machine == machine, draw),
            0..=2 => self.lose(|worker| worker.name == name, draw),
            3 => self.move_guests(draw),
            4 => self.workers.rotate_left(1),
            5 | 6 => self.shed(|worker| worker.name == name, draw),
            7 | 8 => self.shed(|worker| worker.machine == machine, draw),
            9 => self.take_back(),
            10 => drop(self.join(machine, draw)),
            11 => (0..2).for_each(|nth| _ = self.join(100 + self.attempt.0 as usize, draw ^ nth)),
            _ => self.replace(rank),
        }
    }

    /// Runs an attempt from the last snapshot, for so many `supersteps` or to the end.
    fn run(&mut self, supersteps: u64) -> Planning {
        let mut numbers = BTreeMap::new();
        let number = |worker: &Worker| {
            let next = numbers.len() as u32;
            *numbers.entry(worker.machine).or_insert(next)
        };
        let machines: Arc<[u32]> = self.workers.iter().map(number).collect();
        let rows = self.most_rows.min(numbers.len() as u32);
        self.attempt.0 += 1;
        let meshes = Mesh::on_loopback_as(machines, rows, self.attempt, Duration::from_secs(60)).unwrap();
        let mut workers = std::mem::take(&mut self.workers);
        let rank_of = |name: &usize| Rank(workers.iter().position(|it| it.name == *name).unwrap() as u32);
        let owners = Vec::from_iter(self.owners.iter().map(rank_of));
        let run = |worker: &mut Worker, mesh: &Mesh| {
            let pool = rayon::ThreadPoolBuilder::new().num_threads(1 + worker.name % 2).build().unwrap();
            let result = pool.install(|| self.run_member(worker, mesh, &owners, supersteps));
            result.inspect_err(|_| meshes.iter().for_each(Mesh::abandon))
        };
        let results: Vec<_> = thread::scope(|scope| {
            let members = workers.iter_mut().zip(&meshes);
            let threads =
                Vec::from_iter(members.map(|(worker, mesh)| scope.spawn(move || run(worker, mesh))));
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let errors = Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err()));
        assert!(errors.is_empty(), "{errors:?}");
        (self.workers, self.outcome) = (workers, Outcome::default());
        let mut all = Planning { were_kept: true, ..Planning::default() };
        for (outcome, planning) in results.into_iter().flatten() {
            self.outcome.values.extend(outcome.values);
            self.outcome.snapshots.extend(outcome.snapshots);
            self.outcome.totals = outcome.totals;
            all.were_kept &= planning.were_kept;
            all.newcomers = planning.newcomers;
            all.addressees.extend(planning.addressees);
            all.relayed_mirrors += planning.relayed_mirrors;
            all.sent_bytes += planning.sent_bytes;
        }
        all
    }

    fn plan(&self, worker: &mut Worker, mesh: &Mesh, owners: &[Rank]) -> Result<(Plan, Planning)> {
        worker.partitions.retain(|id, _| owners[id.index()] == mesh.rank());
        for id in (0..PARTITIONS).map(PartitionId).filter(|id| owners[id.index()] == mesh.rank()) {
            let page = || {
                PagedPartition::new(
                    Partition::take(&mut &self.graph[id.index()][..]).unwrap(),
                    &self.partitioning,
                    &worker.pager,
                )
            };
            worker.partitions.entry(id).or_insert_with(|| Arc::new(page().unwrap()));
        }
        let (own, partitioning) = (Vec::from_iter(worker.partitions.clone()), self.partitioning.clone());
        let room = PlanRoom { pager: worker.pager.clone(), working_bytes: 1 << 30, wave_rows: 400 };
        let kept = worker.kept.take().and_then(|kept| kept.fitted_to(&own));
        let graph = OwnGraph { input_digest: 0, partitions: &own };
        let succession = match self.uncombined_share {
            Some(share) => Succession::propose(mesh, kept.as_ref(), graph, owners, share)?,
            None => Succession::agree(mesh, kept.as_ref(), graph, owners, self.supersteps_left)?,
        };
        let (were_kept, newcomers) =
            (succession.is_some(), succession.as_ref().map_or(0, Succession::newcomers));
        let mut plan = match succession {
            Some(succession) => Plan::succeed(mesh, (&succession, kept), partitioning, own, true, &room)?,
            None => {
                // A program that lumps its sinks has no weights, so a divided tape keeps none.
                let may_lump = self.program.program_info().weights == Weights::Ignored;
                let lumps_sinks_for = if may_lump { u64::MAX } else { 0 };
                let intent = Intent { mirroring: Mirroring::Lasting, lumps_sinks_for, input_digest: 0 };
                Plan::agree_for(mesh, partitioning, owners.to_vec(), own, intent, &room)?
            }
        };
        let relayed_mirrors = plan.relay_buffers.send_map_mirrors().map(|(_, mirrors)| mirrors).sum();
        let addressees =
            plan.shards.iter().filter_map(|it| Some((it.id, it.sinks.as_ref()?.addressee))).collect();
        let planning =
            Planning { were_kept, newcomers, sent_bytes: mesh.sent_bytes(), relayed_mirrors, addressees };
        plan.share_memory_from(mesh, 8, usize::MAX, 0).map(|_| (plan, planning))
    }

    fn run_member(
        &self,
        worker: &mut Worker,
        mesh: &Mesh,
        owners: &[Rank],
        supersteps: u64,
    ) -> Result<(Outcome, Planning)> {
        let (plan, planning) = self.plan(worker, mesh, owners)?;
        let (plan, spill) = (Arc::new(plan), Arc::new(Spill::new(self.scratch.path().into())));
        spill.allow(1 << 30);
        let settings = Settings {
            settle: false,
            may_deliver_early: false,
            combine: true,
            // The links within a machine are coded in every second attempt, and use shared memory in the others.
            compression: if self.attempt.0.is_multiple_of(2) {
                ROUNDING
            } else {
                Compression { when: Compress::Auto, ..ROUNDING }
            },
            has_memory_for_index: true,
            spill,
            initial: Default::default(),
            links: Default::default(),
            loader: None,
        };
        let (mut computation, snapshots) =
            (self.program.clone().start(plan.clone(), settings)?, &self.outcome.snapshots);
        if let Some(any) = snapshots.first() {
            computation.restore(&any.header, &|partition, take| {
                snapshots.iter().find(|it| it.pieces.contains_key(&partition)).unwrap().read(partition, take)
            })?;
        }
        let last = computation.position().superstep.saturating_add(supersteps);
        while !computation.position().finished && computation.position().superstep < last {
            computation.step(mesh, &|| false)?;
        }
        let snapshots = vec![Snapshot::of(&mut *computation, mesh)?];
        let values = plan.shards.iter().enumerate().flat_map(|(index, shard)| {
            shard.ids.iter().zip(bits(computation.results(index, 0..shard.ids.len()).columns.remove(0).1))
        });
        let outcome = Outcome {
            values: values.collect(),
            snapshots,
            totals: computation.position().totals,
            ..Outcome::default()
        };
        drop(computation);
        worker.kept = Arc::into_inner(plan).expect("the computation has let go of it").keep();
        Ok((outcome, planning))
    }
}

/// The first kinds of [change](Job::change) leave all home tapes as they are.
const LOSSES: u64 = 5;
const ALL_CHANGES: u64 = 13;

/// Runs a job to its end through five changes that the `seed` chooses among so many `kinds`. Plans must be kept in each.
fn run_with_changes(program: Arc<dyn AnyProgram>, edges: &[Edge], (kinds, seed): (u64, u64)) -> Outcome {
    let mut job = Job::new(program, edges, [u64::MAX, 400_000][seed as usize / 6 % 2]);
    job.most_rows = [u32::MAX, 2, 1][seed as usize % 3];
    job.run(2);
    for change in 0..5 {
        let draw = scramble(seed * 100 + change);
        job.change(draw, kinds);
        job.uncombined_share = Some(if (draw >> 16).is_multiple_of(3) { PARTITIONS as usize } else { 1 });
        // An attempt without a superstep is one that a second loss has cut short.
        let supersteps = if change == 4 { u64::MAX } else { (draw >> 24) % 3 };
        assert!(job.run(supersteps).were_kept, "seed {seed}, change {change}");
    }
    job.outcome
}

fn with_all_kinds(seeds: impl Iterator<Item = u64>) -> impl Iterator<Item = (u64, u64)> {
    seeds.flat_map(|seed| [(LOSSES, seed), (ALL_CHANGES, seed)])
}

fn assert_exact_through_changes<P: Program>(options: &[(&str, &str)], seeds: std::ops::Range<u64>) {
    for (edges, parity) in graphs().iter().zip(0..) {
        let (values, messages) = serial::run(program::<P>(options), edges);
        for changes in with_all_kinds(seeds.clone().filter(|seed| seed % 2 == parity)) {
            let outcome = run_with_changes(erase(program::<P>(options)), edges, changes);
            assert!(outcome.values == values, "{changes:?}");
            assert_eq!(outcome.totals.messages_received, messages, "{changes:?}");
        }
    }
}

#[test]
fn checksums_are_exact_through_losses_and_moves() {
    assert_exact_through_changes::<Checksum>(&[("iterations", "12")], 0..12);
}

#[test]
fn lumped_sinks_are_exact_through_losses_and_moves() {
    assert_exact_through_changes::<Linear>(&[("updates", "12")], 12..24);
}

#[test]
fn sparse_and_addressed_messages_are_exact_through_losses_and_moves() {
    assert_exact_through_changes::<Erratic>(&[], 24..30);
    assert_exact_through_changes::<Components>(&[], 30..32);
}

#[test]
fn pagerank_stays_within_its_error_through_losses_and_moves() {
    let ([edges, _], new) = (graphs(), || program::<PageRank>(&[("iterations", "20")]));
    let (exact, _) = serial::run(new(), &edges);
    for changes in with_all_kinds(32..38) {
        let error = worst_error(&run_with_changes(erase(new()), &edges, changes), exact.clone());
        assert!(error <= 5e-10, "{changes:?}: {error:e}");
    }
}

fn checksum_job() -> Job {
    Job::new(erase(program::<Checksum>(&[("iterations", "12")])), &graphs()[1], u64::MAX)
}

fn job_on_random_edges() -> Job {
    let ids = 20_000;
    let edges = Vec::from_iter((0..300_000).map(|edge| (scramble(edge) % ids, scramble(!edge) % ids, 1.0)));
    Job::new(erase(program::<Checksum>(&[])), &edges, u64::MAX)
}

#[test]
fn a_move_whose_guests_are_combined_sends_a_small_part_of_a_fresh_plan() {
    let mut job = job_on_random_edges();
    job.uncombined_share = Some(2 * PARTITIONS as usize);
    let afresh = job.run(1).sent_bytes;
    job.owners[0] = 7;
    let moved = job.run(1).sent_bytes;
    assert!(moved < afresh / 3, "{afresh}, {moved}");
}

#[test]
fn relays_that_combine_guests_have_just_the_mirrors_of_a_fresh_plan() {
    for seed in 0..8 {
        let mut job = Job::new(erase(program::<Linear>(&[("updates", "12")])), &graphs()[seed % 2], u64::MAX);
        job.uncombined_share = Some(2 * PARTITIONS as usize);
        let mut kept = job.run(0);
        for change in 0..4 {
            job.change(scramble(seed as u64 * 100 + change), ALL_CHANGES);
            kept = job.run(0);
        }
        job.workers.iter_mut().for_each(|worker| worker.kept = None);
        assert!(kept.were_kept && kept.relayed_mirrors == job.run(0).relayed_mirrors, "seed {seed}");
    }
}

#[test]
fn relays_combine_a_few_guests_only_if_enough_supersteps_are_left() {
    let (values, _) = serial::run(program::<Checksum>(&[("iterations", "12")]), &graphs()[1]);
    let relayed_mirrors = |supersteps_left| {
        let mut job = Job { uncombined_share: None, supersteps_left, ..checksum_job() };
        job.run(2);
        job.owners[0] = 7;
        let planning = job.run(u64::MAX);
        assert!(planning.were_kept && job.outcome.values == values);
        planning.relayed_mirrors
    };
    // One partition of 48 is a guest.
    let [none, few, many, unknown] = [Some(0), Some(24), Some(25), None].map(relayed_mirrors);
    assert!(none == few && few < many && many == unknown, "{none}, {few}, {many}, {unknown}");
}

/// A replay counts on this, since some sinks may have read their lumps already.
#[test]
fn a_guest_without_sinks_sends_its_lump_where_it_did_before_the_loss() {
    // Only the first third of the ids has sinks.
    let senders = (0..6000).filter(|id| id >= &2000 || id % 3 != 0);
    let edges = Vec::from_iter(senders.flat_map(|id| [(id, (id + 1) % 6000, 1.0), (id, id % 600 * 3, 1.0)]));
    let mut job = Job::new(erase(program::<Linear>(&[])), &edges, u64::MAX);
    let before = job.run(1).addressees;
    assert_eq!(before[&PartitionId(PARTITIONS - 1)], before[&PartitionId(0)]);
    job.lose(|worker| worker.name == 11, 0);
    job.workers.rotate_left(1);
    let after = job.run(1);
    assert!(after.were_kept);
    assert_eq!(after.addressees, before);
}

#[test]
fn only_the_lists_of_runs_that_have_changed_are_sent_again() {
    let mut job = job_on_random_edges();
    let afresh = job.run(1).sent_bytes;
    let without_a_loss = job.run(1).sent_bytes;
    job.lose(|worker| worker.machine == 1, 0);
    let with_guests = job.run(1).sent_bytes;
    assert!(
        without_a_loss < afresh / 10 && with_guests < afresh * 4 / 5,
        "{afresh}, {without_a_loss}, {with_guests}"
    );
}

#[test]
fn a_kept_plan_without_guests_gives_the_bits_of_a_fresh_one() {
    let run = |keeps: bool| {
        let mut job = Job::new(erase(program::<PageRank>(&[])), &graphs()[0], u64::MAX);
        job.run(3);
        job.workers.iter_mut().for_each(|worker| drop(worker.kept.take_if(|_| !keeps)));
        assert_eq!(job.run(u64::MAX).were_kept, keeps);
        job.outcome.values
    };
    assert!(run(true) == run(false));
}

#[test]
fn only_a_member_that_has_no_plan_or_an_older_one_or_mostly_other_partitions_plans_afresh() {
    type Change = fn(&mut Job);
    let changes: [(Change, usize); 5] = [
        (|job| job.workers[5].kept = None, 1),
        (|job| drop(job.workers[5].partitions.pop_first()), 0),
        (|job| job.owners.swap(0, 47), 0),
        (|job| (0..3).for_each(|nth| job.owners.swap(nth, 47 - nth)), 2),
        (
            |job| {
                let zombie = job.workers.remove(11);
                job.lose(|_| false, 0);
                assert!(job.run(1).were_kept);
                job.owners[44..].fill(zombie.name);
                job.workers.push(zombie);
            },
            1,
        ),
    ];
    let (values, _) = serial::run(program::<Checksum>(&[("iterations", "12")]), &graphs()[1]);
    for (change, newcomers) in changes {
        let mut job = Job { uncombined_share: None, ..checksum_job() };
        job.run(2);
        change(&mut job);
        let [first, second] = [2, u64::MAX].map(|supersteps| job.run(supersteps));
        assert_eq!((first.newcomers, second.newcomers), (newcomers, 0));
        assert!(first.were_kept && second.were_kept && job.outcome.values == values);
    }
}

#[test]
fn a_kept_plan_counts_towards_the_allowance_until_it_is_dropped() {
    let mut job = checksum_job();
    job.run(2);
    let Worker { pager, partitions, kept, .. } = job.workers.remove(0);
    drop(partitions);
    assert!(pager.held_bytes() > 0);
    drop(kept);
    assert_eq!(pager.held_bytes(), 0);
}

#[test]
fn members_whose_graphs_are_from_different_readings_of_the_input_keep_no_plan() {
    let meshes = Mesh::on_loopback_as([0, 1].into(), 1, Attempt(2), Duration::from_secs(60)).unwrap();
    thread::scope(|scope| {
        for (mesh, input_digest) in meshes.iter().zip([7, 8]) {
            scope.spawn(move || {
                let error =
                    Succession::agree(mesh, None, OwnGraph { input_digest, partitions: &[] }, &[], None)
                        .err();
                assert_eq!(format!("{error:?}"), format!("{:?}", Some(Error::input_changed())));
            });
        }
    });
}
