//! Links that the job itself has filled, and a store that is slow for everybody, cost no worker.

use std::time::Duration;

use lockstep_protocol::FileRange;
use lockstep_protocol::JobState::Running;

use crate::world::*;

/// Its messages leave the link nearly idle.
const QUIET: Host = Host { bytes: 20e3, ..HOST };

/// A superstep's messages are about what this link lets through at once.
const NARROW: Host = Host { bytes_per_second: 40e3, bytes: 1e3, ..HOST };

fn stays_whole(job: &mut NetworkJob, seconds: u64) -> bool {
    job.run(seconds).is_none() && !job.world.status().reason.is_some_and(|it| it.contains("slow or lossy"))
}

#[test]
fn machines_whose_links_are_full_of_their_uploads_stay() {
    for (machines, uploaders, seconds) in [(16, 1, 20), (16, 4, 20), (100, 24, 6)] {
        let mut world = World::with_workers(0);
        world.kill_coordinator(0);
        world.add_coordinator_with(|config| config.max_store_transfers = Some(uploaders as u32));
        world.run(2 * TIMEOUT);
        let world = world.run_on_machines(machines, machines, spec("out", machines as u32));
        let mut job = NetworkJob::of(world, vec![QUIET; machines]);
        assert_eq!(job.run(1), None);
        (0..uploaders).for_each(|worker| job.upload(worker, HOST.bytes_per_second * seconds as f64));
        assert!(stays_whole(&mut job, seconds), "with {uploaders} of {machines}");
    }
}

#[test]
fn a_machine_whose_link_is_full_of_the_input_stays() {
    let mut job = NetworkJob::new(vec![QUIET; 8], 8);
    job.is_loading = true;
    assert_eq!(job.run(1), None);
    (job.file_bytes[3], job.world.executor(3).progress.wants_permit) = (HOST.bytes_per_second * 20.0, true);
    for _ in 0..15 {
        job.world.executor(3).progress.own.input_bytes_read += HOST.bytes_per_second as u64;
        assert!(stays_whole(&mut job, 1));
    }
}

#[test]
fn an_upload_excuses_a_machine_only_for_about_as_long_as_that_of_another_took() {
    let mut job = NetworkJob::new(vec![HOST; 8], 8);
    assert_eq!(job.run(2), None);
    job.hosts[3].bytes_per_second /= 10.0;
    [2, 3].into_iter().for_each(|worker| job.upload(worker, HOST.bytes_per_second * 3.0));
    assert!(job.run(25).is_some() && job.file_bytes[3] > 0.0);
    assert!(job.share(3) < 0.2 && job.share(2) >= 1.0);
}

#[test]
fn an_upload_does_not_excuse_a_machine_for_ever() {
    let mut job = NetworkJob::new(vec![HOST; 8], 8);
    assert_eq!(job.run(2), None);
    job.hosts[3].bytes_per_second /= 1000.0;
    job.upload(3, HOST.bytes_per_second * 3.0);
    job.run_on(50);
    assert_eq!(job.machines(), [0, 1, 2, 4, 5, 6, 7]);
}

#[test]
fn an_upload_that_is_over_excuses_nothing() {
    let mut job = NetworkJob::new(vec![QUIET; 8], 8);
    assert_eq!(job.run(1), None);
    job.upload(3, HOST.bytes_per_second * 3.0);
    assert!(stays_whole(&mut job, 4));
    job.hosts[3].bytes_per_second /= 100.0;
    assert!(job.run(6).is_some());
}

#[test]
fn a_machine_that_loses_packets_goes_although_it_uploads() {
    let mut job = NetworkJob::new(vec![QUIET; 8], 8);
    job.counts_packets = true;
    assert_eq!(job.run(1), None);
    job.hosts[3].stall_chance = 0.7;
    job.upload(3, HOST.bytes_per_second * 100.0);
    assert!(job.run(30).is_some());
    job.run(1);
    assert_eq!(job.machines(), [0, 1, 2, 4, 5, 6, 7]);
}

#[test]
fn machines_with_a_little_more_to_carry_stay_although_only_their_links_keep_a_queue() {
    let mut job = NetworkJob::new(vec![NARROW; 16], 16);
    job.burst_bytes = 32e3;
    job.run(2);
    (job.hosts[3].bytes, job.hosts[9].bytes) = (NARROW.bytes * 1.2, NARROW.bytes * 1.2);
    assert!(stays_whole(&mut job, 40));
}

/// A link that is full from the first moment looks just like a slow one, but its load goes where the partitions go.
#[test]
fn busier_machines_whose_links_have_never_kept_up_stay() {
    let mut job = NetworkJob::new(vec![NARROW; 16], 16);
    job.burst_bytes = 32e3;
    [3, 9].into_iter().for_each(|machine| job.hosts[machine].bytes *= 1.2);
    assert!(job.keeps_all(120));
}

#[test]
fn work_that_does_not_shrink_with_a_small_share_is_not_taken_for_slow_cores() {
    let mut job = NetworkJob::new(vec![Host { bytes: 2e6, ..HOST }; 16], 16);
    (job.computing, job.overhead) = (Duration::from_millis(5), Duration::from_millis(20));
    job.run(4);
    job.hosts[3].bytes_per_second /= 6.0;
    for second in 0..150 {
        if second == 75 {
            assert!(job.share(3) < 0.3);
            job.hosts[9].bytes_per_second /= 3.0;
        }
        assert_eq!(job.world.plan().members, 16);
        job.run_on(1);
    }
    assert!(job.share(9) < 0.5);
}

#[test]
fn a_link_that_has_never_kept_up_is_slow_however_little_the_job_sends() {
    let mut job = NetworkJob::new(vec![Host { bytes: 1e3, ..HOST }; 8], 8);
    job.hosts[3].bytes_per_second = 20e3;
    job.run_on(20);
    assert!(job.share(3) < 0.1);
}

/// Each member probes the store once in a failure timeout. `is_answered` takes the number of the probe and the worker.
fn probe_store(world: &mut World, probes: usize, is_answered: impl Fn(usize, usize) -> bool) {
    for half in 0..2 * probes {
        for (&worker, executor) in &mut world.executors {
            let silence = &mut executor.progress.store_silence;
            let is_answer = half % 2 == 1 && is_answered(half / 2, worker);
            *silence = if is_answer { Duration::ZERO } else { *silence + TIMEOUT / 2 };
        }
        world.run(TIMEOUT / 2);
    }
}

#[test]
fn a_run_of_bad_luck_with_an_erratic_store_costs_no_worker_but_one_that_stays_cut_off_goes() {
    let mut world = World::running(8, spec("out", 8));
    probe_store(&mut world, 4, |_, _| true);
    probe_store(&mut world, 12, |probe, worker| worker != 5 && (probe + worker) % 3 != 0);
    world.assert_job(Running, 1, "");
    probe_store(&mut world, 14, |_, worker| worker != 5);
    assert_eq!((world.plan().members, world.executors.contains_key(&5)), (7, false));
    world.assert_job(Running, 1, "");
}

/// Workers 0 and 8 are named as one machine, but what they send each other takes 95% of its link.
#[test]
fn a_machine_whose_link_also_carries_the_traffic_between_its_own_workers_stays() {
    let mut job = NetworkJob::new(vec![HOST; 8], 9);
    job.hosts[0].bytes_per_second /= 20.0;
    for _ in 0..60 {
        for worker in [0, 8] {
            job.world.executor(worker).progress.own.network_bytes += (0.475 * HOST.bytes_per_second) as u64;
        }
        job.run_on(1);
        assert_eq!(
            (job.world.plan().members, job.world.status().attempt.0),
            (9, 1),
            "a sound machine is left"
        );
    }
    // A smaller share relieves that link, and one move is enough.
    assert!(job.world.status().moves <= 1 && job.share(0) > 0.0);
}

/// The storage still gives the file's size and version.
fn world_whose_leader_and_one_member_cannot_read_a_file() -> World {
    let mut world = World::with_workers(8);
    world.begins_by_loading = true;
    world.submit("job", spec("out", 8));
    world.hanging_prefix = Some("/edges");
    let progress = &mut world.executor(3).progress;
    progress.unanswered = Some("/edges does not answer".into());
    progress.unserved_reads =
        vec![FileRange { store_url: "/edges".into(), path: "7.tsv".into(), bytes: 0..9 }];
    world.run(65 * TIMEOUT);
    assert_eq!((world.plan().members, world.status().attempt.0), (8, 1));
    world
}

#[test]
fn a_spare_tries_a_file_that_neither_a_member_nor_the_leader_can_read() {
    let mut world = world_whose_leader_and_one_member_cannot_read_a_file();
    // The leader's read stays unanswered, but it can list the input.
    world.hanging_prefix = None;
    let spare = world.add_worker_with(|_| {});
    world.run(14 * TIMEOUT);
    assert_eq!([spare, 3].map(|it| world.executors.contains_key(&it)), [true, false]);
}

#[test]
fn a_worker_that_waits_for_a_file_stays_until_the_leader_can_read_the_same_bytes() {
    let mut world = world_whose_leader_and_one_member_cannot_read_a_file();
    world.answer_late();
    world.run(13 * TIMEOUT);
    assert_eq!((world.plan().members, world.executors.contains_key(&3)), (7, false));
}
