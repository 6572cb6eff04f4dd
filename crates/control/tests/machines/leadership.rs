//! Losing coordinators and the store.

use lockstep_control::coordinator::Event;
use lockstep_control::{ConnectionId, log};
use lockstep_protocol::JobState::{Done, Failed, Paused, Running};
use lockstep_protocol::{Beacon, JobSpec, Reply, Request, Term};

use crate::world::*;

fn with_standby() -> World {
    let mut world = World::running(3, spec("out", 3));
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    world
}

#[test]
fn a_standby_carries_the_attempt_on_however_the_leader_is_lost() {
    let faults: [fn(&mut World); 4] = [
        |world| world.kill_coordinator(0),
        |world| world.coordinators[0].is_frozen = true,
        |world| world.cut_from_workers.push(0),
        |world| world.cut_from_stores.push(0),
    ];
    for fault in faults {
        let mut world = with_standby();
        fault(&mut world);
        world.run(12 * TIMEOUT);
        world.assert_job(Running, 1, "");
        assert_eq!(world.coordinators[1].machine.ledger().term(), Term(2));
        world.finish();
        world.assert_job(Done, 1, "");
        let seconds = world.status().seconds;
        assert!((70.0..72.0).contains(&seconds.total) && seconds.compute > 69.0, "{seconds:?}");
    }
}

#[test]
fn a_worker_that_hears_no_coordinator_does_not_make_them_take_turns() {
    let mut world = World::with_workers(1);
    world.add_coordinator();
    world.delay_directives(0, |world| world.run(12 * TIMEOUT));
    assert_eq!(world.coordinators[1].machine.ledger().term(), Term(1));
}

#[test]
fn time_without_a_coordinator_is_counted_even_if_the_attempt_broke_meanwhile() {
    let mut world = World::running(3, spec("out", 3));
    world.kill_coordinator(0);
    world.run(10 * SECOND);
    world.kill_executor(1);
    world.run(20 * SECOND);
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    world.assert_job(Running, 2, "");
    let seconds = world.status().seconds;
    assert!((50.0..52.0).contains(&seconds.total), "{seconds:?}");
}

#[test]
fn a_lone_coordinator_that_was_paused_evicts_nobody() {
    let mut world = World::running(3, spec("out", 3));
    world.coordinators[0].is_frozen = true;
    world.run(30 * SECOND);
    world.wake_coordinator(0);
    world.delay_directives(1, |world| world.run(SECOND));
    world.run(2 * TIMEOUT);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_pause_of_the_whole_machine_evicts_nobody_whoever_wakes_first() {
    let mut world = World::running(1, spec("out", 1));
    (world.coordinators[0].is_frozen, world.workers[0].is_frozen) = (true, true);
    world.executor(0).is_frozen = true;
    world.run(30 * SECOND);
    world.wake_coordinator(0);
    world.run(SECOND);
    world.workers[0].is_frozen = false;
    world.run(SECOND);
    world.executor(0).is_frozen = false;
    world.run(2 * TIMEOUT);
    world.assert_job(Running, 1, "");
}

#[test]
fn workers_ignore_a_leader_that_does_not_know_it_is_deposed() {
    let mut world = World::running(2, spec("out", 1));
    world.add_coordinator();
    world.cut_from_stores.push(0);
    while world.coordinators[1].machine.ledger().term() == Term(1) {
        world.run(MOMENT);
    }
    world.kill_worker(0);
    world.run(MOMENT);
    let spare = world.executor(1).id;
    world.run(2 * TIMEOUT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.executor(1).id, spare);
}

#[test]
fn a_woken_leader_does_not_deny_a_job_that_its_successor_took() {
    let mut world = with_standby();
    world.coordinators[0].is_frozen = true;
    world.run(3 * TIMEOUT);
    world.submit("later", spec("later", 1));
    world.cut_from_stores.push(0);
    world.wake_coordinator(0);
    let (unknown, known) = (
        world.send(0, Request::Status(id("later").into())),
        world.send(0, Request::Status(id("job").into())),
    );
    world.run(3 * TIMEOUT);
    assert_eq!(world.reply(unknown), None);
    assert!(matches!(world.reply(known), Some(Reply::Job { in_doubt: true, .. })));
    world.cut_from_stores.clear();
    world.run(2 * SECOND);
    assert_eq!(world.reply(unknown), Some(Reply::NotLeader));
    world.assert_job(Running, 1, "");
}

#[test]
fn a_minute_without_the_store_costs_no_election_and_pauses_only_a_job_that_needs_it() {
    let mut world = with_standby();
    world.storage.is_down = true;
    world.checkpoint(2);
    world.run(30 * SECOND);
    world.assert_job(Running, 1, "");
    world.kill_worker(2);
    world.run(30 * SECOND);
    world.assert_job(Paused, 1, "the store is down");
    world.storage.is_down = false;
    world.run(3 * TIMEOUT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.status().checkpoint_superstep, Some(2));
    assert_eq!(world.coordinators[1].machine.ledger().term(), Term(1));
}

#[test]
fn a_restarted_cluster_waits_for_its_workers_and_resumes_from_the_last_checkpoint() {
    let mut world = World::running(4, spec("out", 4));
    world.checkpoint(7);
    let before = world.plan();
    world.kill_coordinator(0);
    (0..4).for_each(|worker| world.kill_worker(worker));
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    for _ in 0..4 {
        world.add_worker();
        world.run(SECOND);
    }
    world.assert_job(Running, 2, "");
    assert_eq!((world.status().superstep, world.plan().owners), (7, before.owners));
}

#[test]
fn a_new_leader_does_not_wait_on_an_attempt_that_the_old_one_halted() {
    let mut world = World::running(2, JobSpec { min_workers: Some(2), ..spec("out", 2) });
    world.workers[1].is_frozen = true;
    world.run(2 * TIMEOUT);
    world.assert_job(Paused, 1, "");
    world.kill_coordinator(0);
    world.workers[1].is_frozen = false;
    world.add_coordinator();
    world.run(TIMEOUT);
    world.assert_job(Running, 2, "");
}

#[test]
fn a_coordinator_exits_rather_than_guess_at_a_damaged_entry() {
    let mut world = World::running(1, spec("out", 1));
    let entry = |position| format!("/store/{}", log::path(position));
    world.storage.replace_entry(2, world.storage.objects[&entry(0)].clone());
    let newcomer = world.add_coordinator();
    assert!(world.coordinators[newcomer].is_dead);
}

#[test]
fn a_new_leader_resumes_a_paused_job_only_once_its_members_have_had_time_to_find_it() {
    let mut world = World::running(3, JobSpec { min_workers: Some(3), ..spec("out", 3) });
    world.kill_worker(0);
    world.run(SECOND);
    world.assert_job(Paused, 1, "at least 3");
    world.workers[2].is_frozen = true;
    world.kill_coordinator(0);
    world.add_coordinator();
    (0..2).for_each(|_| world.add_worker());
    world.run(2 * SECOND);
    world.workers[2].is_frozen = false;
    world.run(TIMEOUT);
    world.assert_job(Running, 2, "");
    assert_eq!(world.member_names(), ["w3", "w1", "w2"]);
}

#[test]
fn a_deposed_leader_that_takes_a_job_for_paused_says_that_it_may_be_wrong() {
    let mut world = with_standby();
    (world.cut_from_stores, world.cut_from_workers) = (vec![0], vec![0]);
    world.run(6 * TIMEOUT);
    world.assert_job(Running, 1, "");
    for request in [Request::Status(id("job").into()), Request::Cluster] {
        let connection = world.send(0, request);
        let status = match world.reply(connection) {
            Some(Reply::Job { status, .. }) => *status,
            Some(Reply::Cluster { mut status, .. }) => status.jobs.remove(0),
            other => panic!("{other:?}"),
        };
        assert_eq!(status.state, Paused);
        assert!(status.reason.as_ref().unwrap().contains("may be out of date"), "{:?}", status.reason);
    }
}

#[test]
fn a_reader_at_a_fixed_address_hears_nothing_from_a_deposed_leader_but_its_doubt() {
    let mut world = World::running(2, spec("out", 2));
    let read = |world: &mut World| {
        let (connection, request) = (ConnectionId(u64::MAX), Box::new(Request::Status(id("job").into())));
        world.coordinators[0].inbox.push_back(Event::Asked(connection, request));
        world.run(3 * SECOND / 2);
        world.reply(connection).expect("a reader is not kept waiting")
    };
    assert!(matches!(read(&mut world), Reply::Job { in_doubt: false, .. }));
    world.cut_from_stores.push(0);
    assert!(matches!(read(&mut world), Reply::Job { in_doubt: true, .. }));
    world.cut_from_stores.clear();
    world.run(2 * SECOND);

    // One that starts at the leader's address bids at once, between two of the leader's looks at the log.
    world.add_coordinator_with(|config| config.address = "0".into());
    assert_eq!(read(&mut world), Reply::NotLeader);
}

#[test]
fn a_leader_that_wakes_looks_at_the_log_before_it_answers_a_waiting_reader() {
    let mut world = World::running(2, spec("out", 2));
    world.add_coordinator();
    world.coordinators[0].is_frozen = true;
    world.run(3 * TIMEOUT);
    let (connection, request) = (ConnectionId(u64::MAX), Box::new(Request::Status(id("job").into())));
    world.coordinators[0].inbox.push_back(Event::Asked(connection, request));
    world.wake_coordinator(0);
    world.run(MOMENT);
    assert_eq!(world.reply(connection), Some(Reply::NotLeader));
}

#[test]
fn members_that_cannot_find_a_new_leader_because_the_store_is_down_are_not_lost() {
    let mut world = World::running(2, spec("out", 2));
    world.workers[1].is_frozen = true;
    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(SECOND);
    world.storage.is_down = true;
    world.workers[1].is_frozen = false;
    world.run(4 * TIMEOUT);
    world.storage.is_down = false;
    world.run(2 * TIMEOUT);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_new_leader_waits_for_a_member_whose_dead_namesake_is_still_in_a_paused_job() {
    let mut world = World::running(1, spec("out", 1));
    (0..2).for_each(|_| world.add_worker());
    world.run(SECOND);
    let paused = JobSpec { min_workers: Some(2), ..spec("paused", 2) };
    assert_eq!(world.submit("paused", paused), Reply::Submitted);
    for worker in [2, 0] {
        world.kill_worker(worker);
        world.run(SECOND);
    }
    let namesake = world.add_worker_with(|config| config.name = "w2".into());
    world.run(3 * SECOND);
    let before = world.status();
    assert_eq!((before.state, before.workers.len()), (Running, 1), "{:?}", before.reason);
    assert_eq!(world.status_of("paused").state, Paused);

    world.kill_coordinator(0);
    world.workers[namesake].is_frozen = true;
    world.add_coordinator();
    while world.ask(Request::Status(id("job").into())) == Reply::NotLeader {
        world.run(MOMENT / 4);
    }
    let reason = world.status().reason.unwrap_or_default();
    assert!(!reason.contains("lost"), "{reason}");
    world.workers[namesake].is_frozen = false;
    world.run(TIMEOUT);
    world.assert_job(Running, before.attempt.0, "");
}

#[test]
fn a_standby_that_reaches_all_workers_takes_over_from_a_leader_that_reaches_half() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.add_coordinator();
    world.cut_pairs = vec![(0, 2), (0, 3)];
    world.run(12 * TIMEOUT);
    assert_eq!(world.coordinators[1].machine.ledger().term(), Term(2));
    assert_eq!(world.status().state, Running);
}

#[test]
fn a_standby_with_more_workers_leaves_the_lead_to_another_protocol_while_a_job_runs_there() {
    let own = lockstep_protocol::VERSION;
    for (version, runs_others, term) in [(own + 1, true, 1), (own + 1, false, 2), (own, true, 2)] {
        let mut world = with_standby();
        // A frozen leader whose beacon goes on plays one that refuses the standby's workers.
        world.coordinators[0].is_frozen = true;
        let path = format!("/store/{}", Beacon::path(world.coordinators[0].machine.id()));
        let last = Beacon::decode(&world.storage.objects[&path]).unwrap();
        for beat in 0..60 {
            let beacon =
                Beacon { beat, version, runs_others, workers: 2, lacks_workers: true, ..last.clone() };
            world.storage.objects.insert(path.clone(), beacon.encode().into());
            world.run(SECOND);
        }
        assert_eq!(world.coordinators[1].machine.ledger().term(), Term(term), "{version}, {runs_others}");
    }
}

#[test]
fn the_lead_moves_only_for_a_job_that_waits_and_to_a_standby_that_reaches_more() {
    for (min_workers, cut_pairs, term) in [
        (4, vec![(0, 2), (0, 3), (1, 0), (1, 1)], 1),
        (4, vec![(0, 3), (1, 0)], 1),
        (4, vec![(0, 2), (0, 3), (1, 0)], 2),
        (4, vec![(0, 3)], 2),
        (3, vec![(0, 3)], 1),
    ] {
        let mut world = World::running(4, JobSpec { min_workers: Some(min_workers), ..spec("out", 4) });
        world.add_coordinator();
        world.cut_pairs = cut_pairs;
        world.run(40 * TIMEOUT);
        assert_eq!(world.coordinators[1].machine.ledger().term(), Term(term), "{:?}", world.cut_pairs);
    }
}

#[test]
fn holders_that_only_the_leader_has_lost_are_waited_for_until_a_standby_has_taken_over() {
    let mut world = World::running(7, spec("out", 4));
    world.checkpoint_on_peers(50);
    world.add_coordinator();
    world.cut_pairs = vec![(0, 1), (0, 2), (0, 3)];
    world.run(12 * TIMEOUT);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_standby_finishes_a_job_whose_output_only_the_leader_cannot_reach() {
    let mut world = with_standby();
    world.stale_mounts.push(0);
    world.finish();
    world.run(7 * TIMEOUT);
    world.assert_job(Paused, 1, "stale file handle");
    world.run(4 * TIMEOUT);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_standby_makes_the_list_of_input_files_again_if_only_the_leader_cannot_reach_the_input() {
    let mut world = with_standby();
    world.stale_mounts.push(0);
    world.storage.objects.retain(|url, _| !url.contains("/input-"));
    world.complain(0, lockstep_protocol::FailureReason::ListingDamaged("it is gone".into()));
    world.run(7 * TIMEOUT);
    world.assert_job(Paused, 1, "stale file handle");
    world.run(4 * TIMEOUT);
    world.assert_job(Running, 2, "");
}

#[test]
fn a_standby_takes_no_turn_for_one_job_while_it_would_lose_members_of_another() {
    for cut_off in [vec![], vec![4], vec![3, 4, 5]] {
        let mut world = World::running(6, spec("out", 2));
        world.submit("other", JobSpec { output: "/elsewhere/other".into(), ..spec("other", 4) });
        world.add_coordinator();
        world.cut_pairs = cut_off.iter().map(|&worker| (1, worker)).collect();
        world.checkpoint_on_peers(50);
        world.stale_mounts.push(0);
        (0..2).for_each(|worker| world.write_part(worker));
        world.run(30 * TIMEOUT);
        let other = world.status_of("other");
        assert_eq!((other.state, other.attempt.0), (Running, 1), "{cut_off:?}");
        assert_eq!(world.status().state, if cut_off.is_empty() { Done } else { Paused });

        (2..6).for_each(|worker| world.write_part(worker));
        world.run(5 * TIMEOUT);
        assert_eq!(world.status().state, Done);
    }
}

#[test]
fn another_jobs_dead_members_keep_no_standby_from_its_turn() {
    let mut world = World::running(3, spec("out", 2));
    world.submit(
        "other",
        JobSpec { output: "/elsewhere/other".into(), min_workers: Some(1), ..spec("other", 1) },
    );
    world.add_coordinator();
    world.stale_mounts.push(0);
    world.kill_worker(2);
    world.finish();
    world.run(11 * TIMEOUT);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_new_job_fails_for_a_read_only_output_only_if_no_standby_can_write_there() {
    for (standbys, read_only_mounts, timeouts, state) in [
        (1, vec![0], 12, Running),
        (0, vec![0], 0, Failed),
        (1, vec![0, 1], 25, Failed),
        (2, vec![0, 1, 2], 35, Failed),
    ] {
        let mut world = World::with_workers(2);
        for _ in 0..standbys {
            world.add_coordinator();
        }
        world.run(TIMEOUT);
        world.read_only_mounts = read_only_mounts;
        world.submit("job", spec("out", 2));
        world.run(timeouts * TIMEOUT + SECOND);
        world.assert_job(state, 1, if state == Failed { "Read-only file system" } else { "" });
    }
}

#[test]
fn an_output_that_no_coordinator_reaches_costs_ever_fewer_elections() {
    let mut world = with_standby();
    world.stale_mounts = vec![0, 1];
    world.finish();
    world.run(200 * TIMEOUT);
    assert!(world.coordinators[1].machine.ledger().term() <= Term(7));
    world.stale_mounts.retain(|&it| world.coordinators[it].machine.is_leading());
    world.run(70 * TIMEOUT);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_worker_that_hears_standbys_but_no_leader_does_not_make_them_take_turns() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.add_coordinator();
    world.loses_directives = Some(3);
    world.run(60 * TIMEOUT);
    assert!(world.coordinators[1].machine.ledger().term() <= Term(3));
}

/// The lead goes to coordinator 1 and back, while worker 3 follows neither. Then only coordinator 1 reaches all workers.
fn move_the_lead_there_and_back(world: &mut World) {
    for (leader, cut_pairs) in [(1, vec![(0, 1), (0, 2), (0, 3)]), (0, vec![(0, 3), (1, 0), (1, 1)])] {
        world.cut_pairs = cut_pairs;
        world.run(8 * TIMEOUT);
        assert!(world.coordinators[leader].machine.is_leading());
    }
    world.cut_pairs = vec![(0, 3)];
}

#[test]
fn a_standby_takes_over_for_a_worker_that_could_not_hear_it_when_it_last_led() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.add_coordinator();
    world.delay_directives(3, move_the_lead_there_and_back);
    world.workers[3].inbox.clear();
    world.run(12 * TIMEOUT);
    assert_eq!(world.status().state, Running);
}

#[test]
fn a_standby_tries_again_in_the_end_for_a_worker_that_heard_it_and_did_not_follow() {
    let mut world = World::running(4, JobSpec { min_workers: Some(4), ..spec("out", 4) });
    world.add_coordinator();
    world.loses_directives = Some(3);
    move_the_lead_there_and_back(&mut world);
    world.loses_directives = None;
    world.run(64 * TIMEOUT);
    assert_eq!(world.status().state, Running);
}

#[test]
fn a_new_leader_knows_how_long_a_job_has_been_paused_or_queued_whatever_its_clock_says() {
    for (clock, tolerance) in
        [(UNIX_TIME_AT_ZERO, 0.2), (UNIX_TIME_AT_ZERO + DAY, 2.0), (UNIX_TIME_AT_ZERO - DAY, 2.0)]
    {
        let mut world = World::running(1, spec("out", 1));
        world.submit("queued", spec("queued", 1));
        world.kill_worker(0);
        world.run(20 * SECOND);
        let before = ["job", "queued"].map(|name| world.status_of(name).seconds);
        world.kill_coordinator(0);
        world.run(10 * SECOND);
        world.storage.age_by(30 * SECOND);
        world.add_coordinator_with(|config| config.unix_time_at_zero = clock);
        world.run(10 * SECOND);
        world.assert_job(Paused, 1, "");
        let [paused, queued] = ["job", "queued"].map(|name| world.status_of(name).seconds);
        let gains = [
            paused.total - before[0].total,
            paused.recovery + paused.load - before[0].recovery - before[0].load,
            queued.total - before[1].total,
            queued.load - before[1].load,
        ];
        assert!(gains.iter().all(|gain| (20.0 - tolerance..20.2).contains(gain)), "{gains:?}");
    }
}

#[test]
fn a_new_leader_shows_no_job_as_running_with_only_some_of_its_workers() {
    for is_cancelled in [false, true] {
        let mut world = World::running(4, spec("out", 4));
        world.checkpoint(7);
        world.kill_coordinator(0);
        world.add_coordinator();
        world.run(TIMEOUT);
        world.hanging_prefix = Some("log");
        if is_cancelled {
            world.send(1, Request::Cancel(id("job").into()));
        }
        (1..4).for_each(|worker| world.kill_worker(worker));
        for _ in 0..20 {
            world.run(MOMENT / 8);
            let status = world.status();
            assert!(status.state != Running || status.workers.len() == 4, "{status:?}");
        }
    }
}
