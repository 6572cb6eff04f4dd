//! Shares that are set while a job loads, that outlast a loss, and that follow the stolen time of a hundred real hosts.

use std::time::Duration;

use lockstep_protocol::JobState::Loading;
use lockstep_protocol::{
    Activity, EventKind, Footprint, JobSpec, LinkUse, READ_FRACTION, Rank, Reply, Request, Transit,
};

use crate::world::*;

/// A job on one worker for each machine, which will read for ten seconds and then take two to build and plan.
fn loading(machines: usize, spec: JobSpec) -> ComputingJob {
    let mut world = World::with_workers(0);
    world.begins_by_loading = true;
    let mut job = ComputingJob::of(world.run_on_machines(machines, machines, spec));
    (job.read_time, job.start_time) = (10 * SECOND, 2 * SECOND);
    job
}

fn counts(job: &mut ComputingJob) -> (u32, u32) {
    let status = job.world.status();
    (status.attempt.0, status.moves)
}

#[test]
fn a_machine_that_reads_slowly_has_its_smaller_share_before_the_first_superstep_and_no_rollback_shows() {
    let mut job = loading(8, spec("out", 8));
    job.slownesses.insert(3, 2.0);
    for _ in 0..115 {
        job.run(SECOND / 10);
        assert_eq!(job.world.status().state, Loading);
    }
    assert_eq!((counts(&mut job), job.share(3)), ((1, 1), 9));
    job.run(60 * SECOND);
    assert_eq!((counts(&mut job), job.world.status().seconds.recovery), ((1, 1), 0.0));
    let Reply::History { history, .. } = job.world.ask(Request::History(id("job").into())) else { panic!() };
    assert!(history.first_error.is_none() && history.events.iter().all(|it| it.kind != EventKind::Rollback));
}

#[test]
fn of_many_machines_those_that_read_at_half_speed_leave_while_the_job_loads() {
    let mut job = loading(40, spec("out", 40));
    job.slownesses = [(3, 2.5), (9, 1.5)].into();
    job.run(11 * SECOND);
    assert_eq!((counts(&mut job), job.share(3), job.world.status().state), ((1, 1), 0, Loading));
    assert!((10..=11).contains(&job.share(9)));
}

#[test]
fn a_load_keeps_its_shares_if_it_is_repeatable_short_nearly_even_or_short_of_memory() {
    let changes: [fn(&mut ComputingJob); 4] = [
        |job| *job = loading(8, JobSpec { repeatable: true, ..spec("out", 8) }),
        |job| job.read_time = SECOND / 5,
        |job| job.slownesses = [(3, 1.2)].into(),
        |job| job.footprint = Some(Footprint::in_memory(0, 6 << 20)),
    ];
    for (nth, change) in changes.into_iter().enumerate() {
        let mut job = loading(8, spec("out", 8));
        change(&mut job);
        job.slownesses.entry(3).or_insert(2.0);
        job.run(job.read_time + SECOND);
        assert_eq!(counts(&mut job), (1, 0), "change {nth}");
    }
}

#[test]
fn a_pause_in_the_coding_of_a_small_input_is_not_taken_for_slow_cores() {
    let mut job = loading(8, spec("out", 8));
    // All but one machine code for a hundredth of a second in all.
    job.slownesses = (0..8).map(|worker| (worker, if worker == 3 { 2.0 } else { 0.01 })).collect();
    job.run(11 * SECOND);
    assert_eq!(counts(&mut job), (1, 0));
}

#[test]
fn a_slow_worker_adopts_no_more_than_its_speed_allows_even_under_a_new_leader() {
    let mut job = loading(8, spec("out", 8));
    job.world.add_coordinator();
    job.slownesses.insert(3, 2.0);
    job.run(15 * SECOND);
    let superstep = job.world.status().superstep;
    job.world.checkpoint(superstep);
    job.world.kill_coordinator(0);
    job.run(3 * TIMEOUT);
    job.world.kill_worker(5);
    job.run(20 * SECOND);
    assert_eq!(counts(&mut job), (2, 1), "{:?}", job.world.status().reason);
    assert!((9..=10).contains(&job.share(3)), "{}", job.share(3));
}

/// Returns the seconds from the end of reading to superstep 50, and the moves. Each line of the trace has the percentage of
/// each machine's time that its host stole in four seconds.
fn replay(repeatable: bool, start_time: Duration) -> (f64, u32) {
    let slowness = |stolen: &str| (1.0 - stolen.parse::<f64>().unwrap() / 100.0).powf(-1.3);
    let mut job = loading(100, JobSpec { repeatable, ..spec("out", 100) });
    (job.partition_time, job.noise, job.last_superstep) = (Duration::from_millis(35), 0.3, Some(50));
    (job.read_time, job.start_time) = (16 * SECOND, start_time);
    for (nth, line) in include_str!("stolen.txt").lines().enumerate() {
        job.slownesses = line.split(' ').map(slowness).enumerate().collect();
        for quarter in 0..16 {
            job.run(SECOND / 4);
            if job.world.status().superstep >= 50 {
                assert_eq!(counts(&mut job).0, 1);
                return (4.0 * nth as f64 + f64::from(quarter) / 4.0 - 16.0, counts(&mut job).1);
            }
        }
    }
    panic!("the job has outlasted the trace")
}

#[test]
fn shares_shorten_the_supersteps_on_hosts_that_steal_time() {
    let [(unmoved, _), (moved, moves)] = [true, false].map(|repeatable| replay(repeatable, 3 * SECOND));
    assert!(moved < 0.75 * unmoved && moves <= 4, "{moved} s with {moves} moves, against {unmoved}");
}

#[test]
fn a_machine_whose_input_arrives_slowly_gets_a_smaller_share_but_stays() {
    let mut job = loading(40, spec("out", 40));
    for _ in 0..110 {
        for own in job
            .world
            .executors
            .iter_mut()
            .filter(|(worker, _)| **worker != 3)
            .map(|(_, it)| &mut it.progress.own)
        {
            (own.coded_edges, own.coding) = (own.coded_edges + 60_000, own.coding + SECOND * 3 / 100);
        }
        job.run(SECOND / 10);
    }
    assert_eq!((counts(&mut job), job.share(3)), ((1, 1), 4));
}

#[test]
fn a_slow_reader_is_found_although_the_others_have_spent_as_long_waiting_for_it() {
    let mut job = loading(4, spec("out", 4));
    for _ in 0..110 {
        for (_, executor) in job.world.executors.iter_mut().filter(|(worker, _)| **worker != 3) {
            executor.progress.own.reading = executor.progress.own.reading.min(2 * SECOND);
        }
        job.run(SECOND / 10);
    }
    assert_eq!((counts(&mut job), job.share(3)), ((1, 1), 4));
}

#[test]
fn a_wide_jobs_wait_for_its_last_reader_does_not_count_against_new_shares() {
    let mut job = loading(40, spec("out", 40));
    job.slownesses.insert(3, 2.5);
    job.run(9 * SECOND);
    // This member was done after a second, and has waited in the first round since.
    let micros = &mut job.world.executor(0).progress.own.timing.activity_micros;
    (micros[Activity::Read as usize], micros[Activity::ReadSaved as usize]) = (1_000_000, 8_000_000);
    job.run(2 * SECOND);
    assert_eq!((counts(&mut job), job.share(3)), ((1, 1), 0));
}

#[test]
fn a_slow_machine_leaves_once_most_have_read_although_none_can_begin_the_survey() {
    let mut job = loading(40, spec("out", 40));
    job.read_time = 30 * SECOND;
    job.slownesses.insert(3, 3.0);
    let mut finish_reading = |workers: std::ops::Range<usize>| {
        job.run(5 * SECOND);
        workers.for_each(|worker| job.world.executor(worker).progress.loaded_fraction = READ_FRACTION);
        job.run(SECOND);
        (counts(&mut job), job.share(3))
    };
    assert_eq!(finish_reading(20..40), ((1, 0), 16));
    assert_eq!(finish_reading(19..20), ((1, 1), 0));
}

/// Plays the main job on machines of eight workers, and returns the seconds of its supersteps and its moves. The median machine is
/// busy for 0.66 s in each. Reading mostly waits for the store, and shows no slowness. A move of half a share takes 7 s.
fn main_job(machines: usize, repeatable: bool, slowness: impl Fn(usize, u32) -> f64) -> (u32, u32) {
    let (mut world, workers) = (World::with_workers(0), 8 * machines);
    world.begins_by_loading = true;
    let spec = JobSpec { repeatable, ..spec("out", workers as u32) };
    let mut job = ComputingJob::of(world.run_on_machines(machines, workers, spec));
    (job.read_time, job.build_time, job.start_time) = (31 * SECOND, 10 * SECOND, 2 * SECOND);
    (job.partition_time, job.exchange_time) = (Duration::from_millis(27), Duration::from_millis(160));
    (job.noise, job.last_superstep) = (0.4, Some(50));
    job.run(43 * SECOND);
    let mut second = 0;
    while job.world.status().superstep < 50 {
        let burst =
            |machine: usize| 1.0 + 0.4 * ((machine * 7 + second as usize * 5) % 16).pow(2) as f64 / 256.0;
        let of_worker = |worker| (worker, slowness(worker % machines, second) * burst(worker % machines));
        job.slownesses = (0..workers).map(of_worker).collect();
        job.run(SECOND);
        second += 1;
    }
    (second, counts(&mut job).1)
}

#[test]
fn a_machine_at_half_speed_from_the_first_superstep_is_relieved_early_although_reading_took_long() {
    let slowness = |machine, _| if machine == 5 { 2.0 } else { 1.0 };
    let [(unmoved, _), (moved, moves)] = [true, false].map(|repeatable| main_job(16, repeatable, slowness));
    assert!(moved + 12 <= unmoved && moves == 1, "{moved} s with {moves} moves, against {unmoved}");
}

#[test]
fn a_machine_that_is_slow_only_in_the_first_supersteps_or_in_a_few_later_ones_causes_no_move() {
    let is_slow = |machine, second| [(5, 0), (9, 3)].contains(&(machine, second / 8));
    assert_eq!(main_job(16, false, |machine, second| if is_slow(machine, second) { 3.0 } else { 1.0 }).1, 0);
}

/// These are the main job's times on 16 machines, where a move took 8 to 12 s.
#[test]
fn machines_that_are_slow_for_a_few_supersteps_each_cause_no_move() {
    let mut job = loading(16, spec("out", 16));
    (job.partition_time, job.exchange_time) = (Duration::from_millis(20), SECOND / 4);
    (job.noise, job.start_time, job.last_superstep) = (1.0, 4 * SECOND, Some(50));
    job.run(18 * SECOND);
    for (machine, slowness) in [(13, 4.0), (14, 2.6), (3, 2.7)] {
        job.slownesses = [(machine, slowness)].into();
        job.run(8 * SECOND);
        job.slownesses.clear();
        job.run(3 * SECOND);
    }
    assert_eq!(counts(&mut job), (1, 0));
}

/// Five workers wait for a core for `usual` times as long as they run, and a sixth for 20 times as long.
fn with_core_waits(usual: f64) -> ComputingJob {
    let mut job = loading(6, spec("out", 6));
    job.core_waits = (0..6).map(|worker| (worker, if worker == 4 { 20.0 } else { usual })).collect();
    job.partition_time = Duration::from_millis(1);
    job
}

#[test]
fn a_worker_that_waits_longest_for_a_core_keeps_its_share_where_most_wait_and_is_relieved_where_they_do_not()
{
    for (usual, is_relieved) in [(0.0, true), (0.3, true), (1.0, false), (4.0, false)] {
        let mut job = with_core_waits(usual);
        job.run(120 * SECOND);
        assert_eq!((counts(&mut job).1 > 0, job.share(4) < 16), (is_relieved, is_relieved), "at {usual}");
    }
}

#[test]
fn a_worker_whose_core_is_slow_is_relieved_although_all_wait_for_cores() {
    let mut job = with_core_waits(2.0);
    job.run(20 * SECOND);
    job.slownesses.insert(1, 10.0);
    job.run(60 * SECOND);
    assert!(job.share(1) < 8 && job.share(4) >= 16, "{} and {}", job.share(1), job.share(4));
}

#[test]
fn a_slow_machine_is_relieved_without_waiting_for_one_that_has_recovered_to_take_its_share_back() {
    let mut job = loading(16, spec("out", 16));
    (job.partition_time, job.read_time, job.slownesses) =
        (Duration::from_millis(20), 40 * SECOND, [(3, 3.5)].into());
    job.build_time = 38 * SECOND;
    job.run(82 * SECOND);
    let small = job.share(3);
    assert!(small < 6 && counts(&mut job) == (1, 1));
    job.slownesses = [(9, 1.6)].into();
    while counts(&mut job).1 == 1 {
        job.run(SECOND);
    }
    assert!(job.share(9) < 13 && job.share(3) < 13, "{} and {}", job.share(9), job.share(3));
}

/// Forty machines read alike and then renumber for half a minute. The median one is busy for a fifth of that time. The function
/// gives how many times as long a machine is busy, and how many times as many bytes it moves.
fn renumbering(of_machine: fn(usize) -> (f64, u64)) -> ComputingJob {
    let mut job = loading(40, spec("out", 40));
    job.start_time = 100 * SECOND;
    job.run(11 * SECOND);
    for second in 1..=30 {
        for (&worker, executor) in &mut job.world.executors {
            let ((busy, bytes), progress) = (of_machine(worker), &mut executor.progress);
            progress.own.timing.activity_micros[Activity::Regions as usize] += 1_000_000;
            progress.own.blocked_in_renumbering += SECOND.mul_f64(1.0 - busy / 5.0);
            let transit = Transit { bytes: (bytes * second) << 20, micros: 1000 * second };
            progress.links = vec![LinkUse {
                peer: Rank(u32::from(executor.rank == Rank(0))),
                to_peer: transit,
                from_peer: transit,
                packets: Default::default(),
                awaited: Duration::ZERO,
            }];
        }
        job.world.run(SECOND);
    }
    job
}

#[test]
fn a_machine_that_holds_a_renumbering_up_leaves_unless_it_has_more_to_do_or_is_only_somewhat_slow() {
    let mut job = renumbering(|machine| (if machine == 3 { 2.5 } else { 1.0 }, 1));
    assert_eq!((counts(&mut job), job.share(3), job.world.status().state), ((1, 1), 0, Loading));
    let mut job = renumbering(|machine| if machine == 3 { (4.5, 4) } else { (1.0, 1) });
    assert_eq!((counts(&mut job), job.share(3)), ((1, 0), 16));
    let mut job = renumbering(|machine| (if machine == 3 { 1.9 } else { 1.0 }, 1));
    assert_eq!((counts(&mut job), job.share(3)), ((1, 0), 16));
}
