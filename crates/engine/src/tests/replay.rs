//! Replays after attempts that are cut short at any moment, on other members and routes than the logs were written on.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use lockstep_graph::Partitioning;
use lockstep_net::Mesh;
use lockstep_program::{Master, Max, Messages, Parameters, Program, Sum, Vertex};
use lockstep_programs::{Checksum, PageRank};
use lockstep_protocol::{Attempt, CheckpointId, Compress, PartitionId, Rank};
use parking_lot::Mutex;

use super::cluster::{Edge, Outcome, bits, paged, partition};
use super::coding::{ALONE, ROUNDING, chain_below_a_hub, crawl, worst_error};
use super::sinks::{Linear, graphs};
use super::snapshot::Snapshot;
use super::{program, scramble, serial};
use crate::{
    AnyProgram, Compression, Computation, Error, Intent, Mirroring, PagedPartition, Pager, Plan, PlanRoom,
    ReplayLog, Result, Settings, Spill, erase,
};

type Partitions = Vec<(PartitionId, Arc<PagedPartition>)>;

/// Returns all partitions, newly built.
type Build<'a> = Box<dyn Fn(&Arc<Pager>) -> Partitions + Sync + 'a>;

/// What a member has between attempts.
struct Worker {
    machine: u32,
    pager: Arc<Pager>,
    partitions: Partitions,
    log: Arc<ReplayLog>,
}

/// When an attempt ends for all members.
#[derive(Clone, Copy, PartialEq)]
enum Cut {
    /// The first member has sent all of this superstep. Those of an even rank besides never begin it.
    Within(u64),
    /// The same, but only once all have passed the barrier before it, so that the number of supersteps to replay is certain.
    Amid(u64),
    /// The first member has passed this superstep's barrier, which others may not have.
    After(u64),
    /// This much time has passed since the first member began to replay.
    InReplay(Duration),
    Never,
}

struct Job<'a> {
    program: Arc<dyn AnyProgram>,
    build: Build<'a>,
    partitioning: Arc<Partitioning>,
    workers: Vec<Worker>,
    attempt: Attempt,
    most_rows: u32,
    compression: Compression,
    /// The members take checkpoints at these supersteps, and only the first of each attempt counts.
    checkpoints_at: fn(u64) -> bool,
    checkpoint: Option<(CheckpointId, Vec<Snapshot>)>,
    scratch: tempfile::TempDir,
}

/// What the members of one attempt have come to.
#[derive(Default)]
struct Ended {
    outcome: Outcome,
    snapshots: BTreeMap<u64, Vec<Snapshot>>,
    replayed: usize,
    has_mismatched: bool,
}

impl<'a> Job<'a> {
    /// There are three machines of two workers each.
    fn new<P: Program>(program: P, edges: &'a [Edge]) -> Job<'a> {
        let build = |pager: &Arc<Pager>| {
            let (partitioning, partitions) = partition::<P>(edges, |_| None);
            paged(partitions, &partitioning, pager)
        };
        let scratch = tempfile::tempdir().unwrap();
        let worker = |name: u32| {
            let pager = Pager::new(scratch.path().into());
            let partitions = build(&pager).into_iter().filter(|(id, _)| id.0 / 2 == name).collect();
            Worker { machine: name / 2, log: ReplayLog::new(&pager), pager, partitions }
        };
        Job {
            program: erase(program),
            partitioning: partition::<P>(edges, |_| None).0,
            workers: (0..6).map(worker).collect(),
            build: Box::new(build),
            attempt: Attempt(0),
            most_rows: 3,
            compression: ROUNDING,
            checkpoints_at: |superstep| superstep % 4 == 2,
            checkpoint: None,
            scratch,
        }
    }

    /// The `seed` chooses who adopts each of the worker's partitions.
    fn lose(&mut self, rank: usize, seed: u64) -> Worker {
        let lost = self.workers.remove(rank);
        for (nth, &(id, _)) in (seed..).zip(&lost.partitions) {
            let adopter = scramble(nth) as usize % self.workers.len();
            let Worker { pager, partitions, .. } = &mut self.workers[adopter];
            partitions.push((self.build)(pager).swap_remove(id.index()));
            partitions.sort_by_key(|&(id, _)| id);
        }
        lost
    }

    fn run(&mut self, cut: Cut) -> Ended {
        let mut machines = Vec::from_iter(self.workers.iter().map(|worker| worker.machine));
        machines.dedup();
        let number = |worker: &Worker| machines.iter().position(|&it| it == worker.machine).unwrap() as u32;
        let (numbers, rows) =
            (self.workers.iter().map(number).collect(), self.most_rows.min(machines.len() as u32));
        self.attempt.0 += 1;
        let meshes = Mesh::on_loopback_as(numbers, rows, self.attempt, Duration::from_secs(60)).unwrap();
        let (ended, end_all) = (Mutex::new(Ended::default()), || meshes.iter().for_each(Mesh::abandon));
        let run = |worker: &Worker, mesh: &Mesh| {
            let pool =
                rayon::ThreadPoolBuilder::new().num_threads(1 + mesh.rank().index() % 2).build().unwrap();
            pool.install(|| self.run_member(worker, mesh, (cut, &end_all), &ended)).inspect_err(|_| end_all())
        };
        thread::scope(|scope| {
            let members = self.workers.iter().zip(&meshes);
            for member in Vec::from_iter(members.map(|(worker, mesh)| scope.spawn(move || run(worker, mesh))))
            {
                let result = member.join().unwrap();
                assert!(matches!(result, Ok(()) | Err(Error::Interrupted)), "{result:?}");
            }
        });
        let mut ended = ended.into_inner();
        if let Some((superstep, snapshots)) =
            ended.snapshots.pop_first().filter(|it| it.1.len() == meshes.len())
        {
            self.checkpoint = Some((CheckpointId { attempt: self.attempt, superstep }, snapshots));
        }
        ended
    }

    fn restore(&self, plan: &Arc<Plan>) -> Result<Box<dyn Computation>> {
        let spill = Arc::new(Spill::new(self.scratch.path().into()));
        spill.allow(1 << 30);
        let (initial, links) = Default::default();
        let settings = Settings {
            may_deliver_early: false,
            settle: false,
            combine: true,
            compression: self.compression,
            has_memory_for_index: true,
            spill,
            initial,
            links,
            loader: None,
        };
        let mut computation = self.program.clone().start(plan.clone(), settings)?;
        if let Some((_, snapshots)) = &self.checkpoint {
            computation.restore(&snapshots[0].header, &|partition, take| {
                snapshots.iter().find(|it| it.pieces.contains_key(&partition)).unwrap().read(partition, take)
            })?;
        }
        Ok(computation)
    }

    fn plan(&self, worker: &Worker, mesh: &Mesh) -> Result<Arc<Plan>> {
        let held = (0..)
            .zip(&self.workers)
            .flat_map(|(rank, it)| it.partitions.iter().map(move |it| (it.0, Rank(rank))));
        let owners = BTreeMap::from_iter(held).into_values().collect();
        let room = PlanRoom { pager: worker.pager.clone(), working_bytes: 1 << 30, wave_rows: 400 };
        let lumps_sinks_for = self.program.program_info().lumps_sinks_until * 100;
        let intent = Intent { mirroring: Mirroring::ForThisAttempt, lumps_sinks_for, input_digest: 0 };
        let mut plan = Plan::agree_for(
            mesh,
            self.partitioning.clone(),
            owners,
            worker.partitions.clone(),
            intent,
            &room,
        )?;
        plan.share_memory_from(mesh, 8, usize::MAX, 0)?;
        Ok(Arc::new(plan))
    }

    fn run_member(
        &self,
        worker: &Worker,
        mesh: &Mesh,
        (cut, end_all): (Cut, &(dyn Fn() + Sync)),
        ended: &Mutex<Ended>,
    ) -> Result<()> {
        let (plan, rank) = (self.plan(worker, mesh)?, mesh.rank().0);
        let (mut computation, resumed) = (self.restore(&plan)?, self.checkpoint.as_ref().map(|it| it.0));
        let replayed = thread::scope(|scope| {
            if let (Cut::InReplay(time), 0) = (cut, rank) {
                scope.spawn(move || (thread::sleep(time), end_all()));
            }
            computation.replay(mesh, &worker.log, resumed)
        })?;
        match replayed {
            Some(replayed) => ended.lock().replayed = replayed.len(),
            None => {
                ended.lock().has_mismatched = true;
                computation = self.restore(&plan)?;
                worker.log.clear();
                assert_eq!(computation.replay(mesh, &worker.log, resumed)?, Some(Vec::new()));
            }
        }
        while !computation.position().finished {
            let superstep = computation.position().superstep;
            let cut = if cut == Cut::Amid(superstep) {
                mesh.barrier()?;
                Cut::Within(superstep)
            } else {
                cut
            };
            if cut == Cut::Within(superstep) && rank > 0 && rank % 2 == 0 {
                return Ok(());
            }
            let end_at = |moment| (rank == 0 && cut == moment).then(end_all).is_some();
            computation.step(mesh, &|| end_at(Cut::Within(superstep)))?;
            end_at(Cut::After(superstep));
            if (self.checkpoints_at)(superstep + 1) && !computation.position().finished {
                let snapshot = Snapshot::of(&mut *computation, mesh)?;
                ended.lock().snapshots.entry(superstep + 1).or_default().push(snapshot);
            }
        }
        let outcome = &mut ended.lock().outcome;
        for (index, shard) in plan.shards.iter().enumerate() {
            let values = bits(computation.results(index, 0..shard.ids.len()).columns.remove(0).1);
            outcome.values.extend(shard.ids.iter().zip(values));
        }
        outcome.totals = computation.position().totals;
        Ok(())
    }
}

/// Each program of these tests runs this many supersteps after the first.
const UPDATES: u64 = 14;

/// Runs a job through four losses that the `seed` chooses, and then to its end. Also returns how many supersteps were replayed.
fn run_with_losses(mut job: Job, seed: u64) -> (Outcome, usize) {
    job.most_rows = 1 + seed as u32 % 3;
    job.compression = [
        ROUNDING,
        Compression { when: Compress::Auto, ..ROUNDING },
        Compression { with_history: false, ..ROUNDING },
        Compression { when: Compress::Never, ..ROUNDING },
    ][seed as usize / 3 % 4];
    let (mut superstep, mut replayed) = (0, 0);
    for loss in 0..4 {
        let draw = scramble(seed * 100 + loss);
        superstep += 1 + draw % 4;
        let cut = match (draw >> 8) % 5 {
            0 if loss > 0 => Cut::InReplay(Duration::from_micros((draw >> 16) % 4000)),
            0..=2 => Cut::Within(superstep),
            _ => Cut::After(superstep),
        };
        replayed += job.run(cut).replayed;
        job.lose((draw >> 32) as usize % job.workers.len(), draw);
    }
    let ended = job.run(Cut::Never);
    (ended.outcome, replayed + ended.replayed)
}

fn assert_exact_through_losses<P: Program>(options: &[(&str, &str)], seeds: std::ops::Range<u64>) {
    for (edges, parity) in graphs().iter().zip(0..) {
        let ((values, messages), mut all_replayed) = (serial::run(program::<P>(options), edges), 0);
        for seed in seeds.clone().filter(|seed| seed % 2 == parity) {
            let (outcome, replayed) = run_with_losses(Job::new(program::<P>(options), edges), seed);
            assert!(outcome.values == values, "seed {seed}");
            assert_eq!(
                (outcome.totals.messages_sent, outcome.totals.messages_received),
                (messages, messages)
            );
            all_replayed += replayed;
        }
        assert!(all_replayed > 0);
    }
}

#[test]
fn checksums_are_exact_through_torn_barriers_and_losses_during_a_replay() {
    assert_exact_through_losses::<Checksum>(&[("iterations", "14")], 0..12);
}

#[test]
fn lumped_sinks_are_exact_through_replays() {
    assert_exact_through_losses::<Linear>(&[("updates", "14")], 12..24);
}

/// It halts at random, is woken by the master step, and hashes all that it sees. Its supersteps grow sparse and dense again, and the
/// master step ends it while messages are on their way.
#[derive(Default)]
struct Fitful {
    /// Each vertex sends twice in this superstep.
    sends_twice_in: Option<u64>,
    /// If it is set, this counts the calls, which makes them depend on chance.
    calls: Option<AtomicU64>,
}

impl Program for Fitful {
    type Value = u64;
    type Message = u64;
    type Combiner = Sum<u64>;
    type Aggregator = (Sum<u64>, Max<u64>);

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Ok(Fitful { sends_twice_in: parameters.optional("twice")?, calls: None })
    }

    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let ((sum, most), superstep) = (*vertex.aggregated(), vertex.superstep());
        let seen = [vertex.id(), sum, most, messages.combined()];
        let dice = seen.into_iter().fold(*vertex.value, |hash, item| scramble(hash ^ item));
        *vertex.value = dice;
        vertex.aggregate((dice, dice));
        if dice.is_multiple_of(1 << (superstep % 4 * 3)) {
            let message = dice ^ self.calls.as_ref().map_or(0, |calls| calls.fetch_add(1, Relaxed));
            (0..=u64::from(self.sends_twice_in == Some(superstep)))
                .for_each(|_| vertex.send_to_neighbours(message));
        }
        if (dice >> 40) % 4 > 0 {
            vertex.vote_to_halt();
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        match master.superstep() {
            UPDATES => master.end_job(),
            superstep if superstep % 3 == 2 => master.wake_all(),
            _ => {}
        }
    }
}

#[test]
fn sparse_supersteps_aggregates_and_the_master_step_are_exact_through_replays() {
    assert_exact_through_losses::<Fitful>(&[], 24..36);
}

#[test]
fn pagerank_stays_within_its_error_through_replays_with_each_coding() {
    let ([edges, _], new) = (graphs(), || program::<PageRank>(&[("iterations", "14")]));
    let (exact, _) = serial::run(new(), &edges);
    for seed in 36..48 {
        let (outcome, replayed) = run_with_losses(Job::new(new(), &edges), seed);
        let error = worst_error(&outcome, exact.clone());
        assert!(error <= 8.5e-10 && replayed > 0, "seed {seed}: {error:e} after {replayed} supersteps");
    }
}

#[test]
fn attempts_with_and_without_histories_replay_alike() {
    let (edges, new) = (crawl(), || program::<PageRank>(&[("iterations", "14")]));
    let (exact, _) = serial::run(new(), &edges);
    for (first, second) in [(ROUNDING, ROUNDING), (ROUNDING, ALONE), (ALONE, ROUNDING), (ALONE, ALONE)] {
        for cut in [Cut::After(0), Cut::Within(5), Cut::Amid(6), Cut::After(12)] {
            let mut job = Job { compression: first, ..Job::new(new(), &edges) };
            job.run(cut);
            job.lose(3, 0);
            job.compression = second;
            let Ended { outcome, replayed, .. } = job.run(Cut::Never);
            assert!(replayed > 0 || !matches!(cut, Cut::Amid(_)));
            assert!(worst_error(&outcome, exact.clone()) <= 8.5e-10);
        }
    }
}

/// Cuts the first attempt within superstep 5, lets `change` act, loses a worker and runs to the end, which must be exact. Returns how
/// many supersteps were replayed, and whether one has differed.
fn recover<P: Program>(options: &[(&str, &str)], change: fn(&mut Job)) -> (usize, bool) {
    let [edges, _] = graphs();
    let mut job = Job::new(program::<P>(options), &edges);
    job.run(Cut::Amid(5));
    change(&mut job);
    job.lose(3, 0);
    let ended = job.run(Cut::Never);
    assert!(ended.outcome.values == serial::run(program::<P>(options), &edges).0);
    (ended.replayed, ended.has_mismatched)
}

#[test]
fn a_full_log_gives_way_and_its_partitions_compute_again() {
    fn leave_only(worker: &Worker, bytes: u64) {
        assert!(worker.pager.give_back(worker.pager.held_bytes() - bytes));
        worker.pager.allow(u64::MAX).unwrap();
    }
    assert_eq!(recover::<Checksum>(&[], |_| {}), (3, false));
    assert_eq!(recover::<Checksum>(&[], |job| leave_only(&job.workers[1], 0)), (3, false));
    assert_eq!(
        recover::<Checksum>(&[], |job| job.workers.iter().for_each(|it| leave_only(it, 0))),
        (0, false)
    );
}

#[test]
fn the_log_counts_towards_the_allowance_and_pushes_no_page_out() {
    let [edges, _] = graphs();
    let mut job = Job::new(program::<Checksum>(&[]), &edges);
    let unlogged_bytes = job.workers[0].pager.held_bytes();
    job.run(Cut::Never);
    let Worker { pager, log, .. } = &job.workers[0];
    let logged_bytes = pager.held_bytes() - unlogged_bytes;
    assert!(pager.give_back(logged_bytes / 2) && logged_bytes > 20 * 8 * 100);
    assert_eq!((pager.scratch_bytes(), pager.held_bytes() < unlogged_bytes + logged_bytes / 2), (0, true));
    log.clear();
    assert_eq!(pager.held_bytes(), unlogged_bytes);
}

#[test]
fn a_log_that_may_round_takes_far_less_room() {
    let edges = crawl();
    let logged_bytes = |when| {
        let mut job = Job::new(program::<PageRank>(&[("iterations", "50")]), &edges);
        (job.compression.when, job.checkpoints_at) = (when, |superstep| superstep % 16 == 0);
        let pager = job.workers[0].pager.clone();
        let unlogged_bytes = pager.held_bytes();
        job.run(Cut::Never);
        pager.held_bytes() - unlogged_bytes
    };
    let [coded, plain] = [Compress::Auto, Compress::Never].map(logged_bytes);
    assert!(coded < plain * 2 / 3, "{coded} of {plain} bytes");
}

/// See `a_thousand_roundings_in_one_direction_stay_within_the_declared_error`.
#[test]
fn roundings_in_one_direction_stay_within_the_error_if_all_supersteps_are_replayed() {
    let edges = chain_below_a_hub();
    for bits in 35..=38 {
        let damping = (1.0 - 0.95 / (1u64 << bits) as f64).to_string();
        let new = || program::<PageRank>(&[("iterations", "60"), ("damping", &damping)]);
        let mut job = Job { checkpoints_at: |_| false, ..Job::new(new(), &edges) };
        job.run(Cut::Amid(59));
        [4, 2, 0].into_iter().for_each(|rank| _ = job.lose(rank, bits));
        let Ended { outcome, replayed, .. } = job.run(Cut::Never);
        let error = worst_error(&outcome, serial::run(new(), &edges).0);
        assert!(replayed == 59 && error <= 8.5e-10, "{error:e} after {replayed} supersteps");
    }
}

#[test]
fn guests_compute_again_from_a_checkpoint_that_lies_within_their_chain() {
    let ([edges, _], new) = (graphs(), || program::<PageRank>(&[("iterations", "14")]));
    let mut job = Job { checkpoints_at: |superstep| superstep == 4, ..Job::new(new(), &edges) };
    job.run(Cut::Amid(7));
    let out_of_reach = job.checkpoint.take();
    job.lose(3, 0);
    assert_eq!(job.run(Cut::Amid(9)).replayed, 7);
    job.checkpoint = out_of_reach;
    job.lose(0, 0);
    let Ended { outcome, replayed, .. } = job.run(Cut::Never);
    assert!(replayed == 5 && worst_error(&outcome, serial::run(new(), &edges).0) <= 8.5e-10);
}

#[test]
fn a_log_that_has_lost_a_record_takes_no_more_until_the_next_checkpoint() {
    let pager = Pager::new(Default::default());
    let log = ReplayLog::new(&pager);
    let held_after = |superstep| {
        log.add_sent(superstep, PartitionId(0), vec![0; 1 << 20], None);
        pager.held_bytes() >> 20
    };
    pager.allow(15 << 18).unwrap();
    assert_eq!([0, 1, 2, 3, 4].map(held_after), [1, 2, 3, 0, 0]);
    log.begin_stretch(5);
    assert_eq!([5, 6].map(held_after), [1, 2]);
    log.begin_stretch(7);
    assert_eq!([7, 8].map(held_after), [3, 3]);
}

#[test]
fn a_damaged_log_or_a_superstep_that_was_not_logged_is_rolled_back() {
    assert_eq!(recover::<Checksum>(&[], |job| job.workers[1].log.damage(3, PartitionId(2))), (0, true));
    let forget_nothing = |_: &mut Job| {};
    assert_eq!(recover::<Fitful>(&[("twice", "1")], forget_nothing), (3, false));
    assert_eq!(recover::<Fitful>(&[("twice", "4")], forget_nothing).0, 0);
}

#[test]
fn a_program_that_depends_on_chance_is_rolled_back() {
    let [edges, _] = graphs();
    let mut job = Job::new(Fitful { calls: Some(0.into()), ..Fitful::default() }, &edges);
    job.run(Cut::Amid(5));
    job.lose(3, 0);
    let ended = job.run(Cut::Never);
    assert_eq!((ended.replayed, ended.has_mismatched), (0, true));
}

#[test]
fn a_loss_after_the_last_superstep_is_replayed_to_the_end_even_from_the_start() {
    let [edges, _] = graphs();
    let mut job = Job::new(Fitful::default(), &edges);
    job.checkpoints_at = |_| false;
    let first = job.run(Cut::Never).outcome;
    job.lose(0, 0);
    let ended = job.run(Cut::Never);
    assert!(ended.replayed as u64 == UPDATES + 1 && ended.outcome.values == first.values);
    assert_eq!(ended.outcome.totals.messages_received, first.totals.messages_sent);
}

#[test]
fn members_roll_back_rather_than_replay_from_one_checkpoint_for_a_fourth_time() {
    let [edges, _] = graphs();
    let mut job = Job::new(program::<Checksum>(&[]), &edges);
    job.checkpoints_at = |superstep| superstep == 2;
    let replace_one_after = |superstep: u64| {
        let replayed = job.run(Cut::Amid(superstep)).replayed;
        job.workers[superstep as usize % 6].log.clear();
        replayed
    };
    assert_eq!([5, 6, 7, 8, 9, 10].map(replace_one_after), [0, 3, 4, 5, 0, 7]);
    assert!(job.run(Cut::Never).outcome.values == serial::run(program::<Checksum>(&[]), &edges).0);
}

#[test]
fn a_member_that_has_missed_an_attempt_computes_again() {
    let [edges, _] = graphs();
    let mut job = Job::new(program::<Checksum>(&[]), &edges);
    job.checkpoints_at = |superstep| superstep == 2;
    job.run(Cut::Amid(5));
    let zombie = job.lose(5, 0);
    assert_eq!(job.run(Cut::Amid(9)).replayed, 3);
    let is_its_own = |id: &PartitionId| zombie.partitions.iter().any(|it| it.0 == *id);
    job.workers.iter_mut().for_each(|worker| worker.partitions.retain(|(id, _)| !is_its_own(id)));
    job.workers.push(zombie);
    let ended = job.run(Cut::Never);
    assert!(ended.replayed == 7 && ended.outcome.values == serial::run(program::<Checksum>(&[]), &edges).0);
}
