//! A member that is frozen or cut off is given up before the failure timeout, but only on its peers' word.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_net::{Routes, Timers, accusations};
use lockstep_protocol::{JobSpec, JobState, Phase, Rank};

use crate::world::{MOMENT, SECOND, TIMEOUT, World, spec};

const STEP: Duration = Duration::from_millis(50);
const ABOUT_A_SECOND: std::ops::Range<Duration> = SECOND..Duration::from_millis(1400);

/// A job whose executors report the neighbours that they have not heard from, as their links would.
struct Watched {
    world: World,
    /// The workers whose executors are silent to their peers, and for how long they have been.
    silent: BTreeMap<usize, Duration>,
    /// These workers hear every peer, even a silent one.
    hearers: Vec<usize>,
    /// These workers cannot tell whom they hear.
    abstainers: Vec<usize>,
}

impl Watched {
    /// Worker `i` is on machine `i % machines`.
    fn start(machines: usize, workers: usize) -> Watched {
        Watched::of(World::on_machines(machines, workers, spec("out", workers as u32)))
    }

    fn of(world: World) -> Watched {
        let mut job = Watched { world, silent: BTreeMap::new(), hearers: Vec::new(), abstainers: Vec::new() };
        assert_eq!(job.run(2 * SECOND), None);
        job
    }

    fn set_frozen(&mut self, workers: impl IntoIterator<Item = usize>, is_frozen: bool) {
        for worker in workers {
            self.world.workers[worker].is_frozen = is_frozen;
            self.set_executor_frozen(worker, is_frozen);
        }
    }

    fn set_executor_frozen(&mut self, worker: usize, is_frozen: bool) {
        self.world.executor(worker).is_frozen = is_frozen;
        match is_frozen {
            true => self.silent.insert(worker, Duration::ZERO),
            false => self.silent.remove(&worker),
        };
    }

    /// Returns whether a new attempt began during the pause.
    fn pause(&mut self, worker: usize, length: Duration) -> bool {
        self.set_frozen([worker], true);
        let noticed = self.run(length);
        assert_eq!(self.run(length - noticed.unwrap_or(length)), None);
        self.set_frozen([worker], false);
        assert_eq!(self.run(MOMENT), None);
        noticed.is_some()
    }

    fn time_to_notice(&mut self, workers: impl IntoIterator<Item = usize>) -> Duration {
        self.set_frozen(workers, true);
        self.run(2 * TIMEOUT).expect("the failure timeout is the longest wait")
    }

    /// Runs until a new attempt begins, and returns the time that this took, if it was within `limit`.
    fn run(&mut self, limit: Duration) -> Option<Duration> {
        let (plan, mut elapsed) = (self.world.plan(), Duration::ZERO);
        let routes = Routes::new(plan.machines.clone(), plan.rows);
        let notable = Timers { failure_timeout: TIMEOUT }.notable_silence();
        while self.world.plan().attempt == plan.attempt {
            if elapsed >= limit {
                return None;
            }
            let is_missed = |worker| self.silent.get(worker).is_some_and(|&lasted| lasted > notable);
            let executors = self.world.executors.iter().filter(|(_, it)| it.progress.attempt == plan.attempt);
            let missed = Vec::from_iter(executors.filter(|(it, _)| is_missed(*it)).map(|(_, it)| it.rank));
            let members =
                self.world.executors.iter_mut().filter(|(_, it)| it.progress.attempt == plan.attempt);
            for (worker, executor) in members {
                let hears = |peer: Rank| (peer, self.hearers.contains(worker) || !missed.contains(&peer));
                let neighbours = Vec::from_iter(routes.neighbours(executor.rank).map(hears));
                executor.progress.silent_peers =
                    accusations(neighbours.into_iter()).filter(|_| !self.abstainers.contains(worker));
            }
            self.world.run(STEP);
            self.silent.values_mut().for_each(|lasted| *lasted += STEP);
            elapsed += STEP;
        }
        Some(elapsed)
    }

    fn members(&mut self) -> Vec<String> {
        let mut names = Vec::from_iter(self.world.status().workers.into_iter().map(|member| member.name));
        names.sort();
        names
    }
}

#[track_caller]
fn assert_within(time: Duration, range: std::ops::Range<Duration>) {
    assert!(range.contains(&time), "{time:?} is not in {range:?}");
}

#[track_caller]
fn assert_waited_for_the_timeout(time: Duration) {
    assert_within(time, TIMEOUT - 2 * STEP..TIMEOUT + MOMENT);
}

#[test]
fn a_frozen_worker_that_its_peers_miss_is_given_up_in_about_a_second_in_any_phase() {
    for phase in [Phase::Loading, Phase::Running, Phase::Writing] {
        for (machines, workers) in [(1, 4), (3, 3), (4, 12)] {
            let mut job = Watched::start(machines, workers);
            job.world.executors.values_mut().for_each(|executor| executor.progress.phase = phase);
            assert_within(job.time_to_notice([1]), ABOUT_A_SECOND);
            assert_eq!(job.members().len(), workers - 1);
            assert!(!job.members().contains(&"w01".to_owned()));
        }
    }
}

#[test]
fn a_frozen_executor_is_given_up_in_about_a_second_although_its_worker_reports() {
    let mut job = Watched::start(1, 4);
    job.set_executor_frozen(2, true);
    assert_within(job.run(TIMEOUT).unwrap(), ABOUT_A_SECOND);
    assert_eq!(job.members(), ["w00", "w01", "w03"]);
    // It is in reserve until the members have reported that they compute again.
    job.world.run(STEP);
    assert!(!job.world.executors.contains_key(&2), "its worker ends it");
}

#[test]
fn a_frozen_executor_is_given_up_as_soon_whenever_its_workers_next_heartbeat_is_due() {
    for steps in 0..12 {
        let mut job = Watched::start(4, 4);
        job.set_executor_frozen(2, true);
        // A change of the files makes the worker report, which shifts its heartbeats.
        assert_eq!(job.run(steps * STEP), None);
        job.world.write_segment(2, 1);
        assert_within(steps * STEP + job.run(TIMEOUT).unwrap(), ABOUT_A_SECOND);
    }
}

#[test]
fn a_silent_machine_of_eight_workers_costs_one_attempt_among_800() {
    let mut job = Watched::start(100, 800);
    assert!(job.world.plan().rows > 1);
    assert_within(job.time_to_notice((7..800).step_by(100)), SECOND..Duration::from_millis(2200));
    assert_eq!((job.world.plan().attempt.0, job.world.plan().members), (2, 792));
}

#[test]
fn the_spares_of_frozen_machines_do_not_replace_their_members() {
    for machines in [1, 2, 4] {
        let mut job = Watched::of(World::on_machines(16, 128, spec("out", 96)));
        for worker in (0..128).filter(|worker| worker % 16 < machines) {
            job.world.workers[worker].is_frozen = true;
            if job.world.executors.contains_key(&worker) {
                job.set_executor_frozen(worker, true);
            }
        }
        assert_within(job.run(TIMEOUT).unwrap(), SECOND..Duration::from_millis(1500));
        assert_eq!(job.run(2 * TIMEOUT), None);
        assert_eq!((job.world.plan().attempt.0, job.world.plan().members), (2, 96));
    }
}

#[test]
fn a_silent_worker_whose_connection_has_closed_is_given_up_as_soon() {
    let mut job = Watched::start(4, 4);
    job.set_frozen([1], true);
    job.world.disconnect_worker(1);
    assert_within(job.run(TIMEOUT).unwrap(), ABOUT_A_SECOND);
}

#[test]
fn a_kill_beside_a_worker_that_is_already_missed_costs_one_attempt() {
    let mut job = Watched::start(8, 8);
    job.set_frozen([1], true);
    assert_eq!(job.run(SECOND), None);
    job.world.kill_worker(2);
    job.run(SECOND).unwrap();
    assert_eq!((job.world.plan().attempt.0, job.world.plan().members), (2, 6));
}

#[test]
fn a_worker_that_one_peer_still_hears_gets_the_whole_timeout() {
    let mut job = Watched::start(8, 8);
    job.hearers = vec![5];
    assert_waited_for_the_timeout(job.time_to_notice([1]));
}

#[test]
fn a_worker_that_the_coordinator_still_hears_is_not_given_up_on_its_peers_silence_alone() {
    let mut job = Watched::start(8, 8);
    job.silent.insert(1, Duration::ZERO);
    assert_eq!(job.run(TIMEOUT), None);
}

#[test]
fn a_worker_that_few_observers_miss_gets_longer_and_a_machine_is_one_observer() {
    let halfway = 3 * SECOND..3 * SECOND + MOMENT;
    let mut job = Watched::start(8, 8);
    job.abstainers = vec![2, 3, 4, 5];
    assert_within(job.time_to_notice([1]), halfway.clone());

    let mut job = Watched::start(2, 8);
    assert_within(job.time_to_notice([1, 3, 5, 7]), halfway);
}

#[test]
fn a_worker_that_the_job_cannot_spare_gets_the_whole_timeout() {
    let spec = JobSpec { min_workers: Some(4), ..spec("out", 4) };
    let mut job = Watched::of(World::on_machines(4, 4, spec));
    assert!(!job.pause(1, 4 * SECOND));
    job.world.assert_job(JobState::Running, 1, "");
}

#[test]
fn a_worker_with_a_billion_edges_gets_the_whole_timeout_and_one_with_a_tenth_of_that_does_not() {
    let time_with = |edges_each: u64| {
        let mut world = World::default();
        world.storage.input_edges = Some(4 * edges_each);
        world.add_coordinator();
        Watched::of(world.run_on_machines(4, 4, spec("out", 4))).time_to_notice([1])
    };
    assert_waited_for_the_timeout(time_with(1_000_000_000));
    assert_within(time_with(100_000_000), ABOUT_A_SECOND);
}

#[test]
fn a_single_failure_timeout_is_waited_for_in_full() {
    let mut world = World::default();
    world.add_coordinator_with(|config| config.suspicion_timeout = TIMEOUT);
    let mut job = Watched::of(world.run_on_machines(4, 4, spec("out", 4)));
    assert_waited_for_the_timeout(job.time_to_notice([1]));
}

#[test]
fn a_machine_that_has_lately_paused_gets_longer_until_that_is_long_over_and_others_do_not() {
    let pause = |millis| Duration::from_millis(millis);
    let mut job = Watched::start(8, 8);
    assert!(!job.pause(1, pause(800)));
    assert!(!job.pause(1, pause(1700)));
    assert_within(job.time_to_notice([2]), ABOUT_A_SECOND);
    assert_eq!(job.run(13 * TIMEOUT), None);
    assert_within(job.time_to_notice([1]), ABOUT_A_SECOND);
}

#[test]
fn a_worker_that_runs_only_in_short_spells_is_never_given_up_for_its_silence() {
    for (machines, workers) in [(1, 3), (3, 3)] {
        for millis in [100, 400, 800] {
            let mut job = Watched::start(machines, workers);
            for (is_frozen, length) in [(true, Duration::from_millis(millis)), (false, STEP)].repeat(100) {
                job.set_frozen([1], is_frozen);
                assert_eq!(job.run(length), None);
            }
        }
    }
}

#[test]
fn a_false_alarm_excludes_nobody_and_makes_the_next_alarm_later() {
    let mut job = Watched::start(4, 4);
    assert!(job.pause(1, Duration::from_millis(1500)));
    assert!(!job.pause(2, 2 * SECOND));
    job.world.kill_worker(0);
    job.run(SECOND).unwrap();
    assert_eq!(job.members(), ["w01", "w02", "w03"]);
}

#[test]
fn a_worker_that_wakes_long_after_the_timeout_was_no_false_alarm() {
    let mut job = Watched::start(8, 8);
    assert!(job.pause(1, 6 * TIMEOUT));
    assert_within(job.time_to_notice([2]), ABOUT_A_SECOND);
}

#[test]
fn recovery_counts_from_the_last_barrier_before_a_loss() {
    for phase in [Phase::Running, Phase::Writing] {
        let mut job = Watched::start(4, 4);
        job.world.executors.values_mut().for_each(|executor| executor.progress.phase = phase);
        job.world.advance_to(7);
        let before = job.world.status().seconds;
        let to_notice = job.time_to_notice([1]).as_secs_f64();
        let after = job.world.status().seconds;
        assert!((to_notice..to_notice + 0.6).contains(&after.recovery), "{after:?}");
        assert!(
            after.compute > 2.0 && after.compute + after.write < before.compute + before.write,
            "{after:?}"
        );
        assert!((after.load + after.compute + after.recovery + after.write - after.total).abs() < 1e-6);
    }
}

#[test]
fn no_status_shows_a_job_as_running_without_the_member_that_it_has_given_up() {
    let mut job = Watched::start(4, 4);
    job.set_executor_frozen(2, true);
    assert_eq!(job.run(SECOND), None);
    while job.world.plan().attempt.0 == 1 {
        let status = job.world.status();
        assert!(status.state != JobState::Running || status.attempt.0 > 1 || status.workers.len() == 4);
        job.world.run(Duration::from_millis(1));
    }
}
