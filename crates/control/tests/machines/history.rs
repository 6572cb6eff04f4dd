//! What a job's history says, and what it outlives.

use std::time::Duration;

use lockstep_net::Routes;
use lockstep_protocol::EventKind::{Checkpoint, Rollback, State, Takeover};
use lockstep_protocol::JobState::{Done, Failed, Loading, Queued, Recovering, Running, Writing};
use lockstep_protocol::{
    Engine, EventKind, Exchange, FailureReason, HistoryEvent, JobHistory, JobSpec, LinkUse, MOST_SPANS, Rank,
    Reply, Request, Series, Span, Wait,
};

use crate::world::*;

const SAVED: Duration = Duration::from_secs(3);

pub fn history(world: &mut World) -> JobHistory {
    match world.ask(Request::History(id("job").into())) {
        Reply::History { history, .. } => *history,
        other => panic!("no history: {other:?}"),
    }
}

/// The first member reports every superstep of its attempt before this one.
pub fn compute_until(world: &mut World, superstep: u64) {
    let start = world.resumed_superstep().unwrap_or(0);
    let first = world.executors.values_mut().find(|executor| executor.rank == Rank(0)).unwrap();
    let span = |number| Span { attempt: first.progress.attempt, first: number, count: 1, ..Span::default() };
    let spans = (start..superstep).map(span).collect();
    first.progress.series = Some(Series { engine: Engine::Strict, aggregator_names: vec![], spans }.into());
    world.advance_to(superstep);
}

fn supersteps(history: &JobHistory) -> Vec<(u32, u64)> {
    history.supersteps.iter().map(|span| (span.attempt.0, span.first)).collect()
}

fn events(history: &JobHistory, kind: EventKind) -> Vec<&HistoryEvent> {
    assert!(history.events.is_sorted_by_key(|event| event.at_seconds));
    history.events.iter().filter(|event| event.kind == kind).collect()
}

fn replace_leader(world: &mut World) {
    world.kill_coordinator(world.coordinators.len() - 1);
    world.add_coordinator();
    world.run(2 * TIMEOUT);
}

/// Loses the member that reports the supersteps, in superstep 3, and goes back to 2.
fn rolled_back() -> World {
    let mut world = World::running(4, spec("out", 3));
    compute_until(&mut world, 2);
    world.checkpoint(2);
    compute_until(&mut world, 3);
    world.kill_worker(0);
    world.run(SECOND);
    compute_until(&mut world, 4);
    world
}

#[test]
fn a_history_tells_of_a_rollback_and_is_the_same_from_a_coordinator_that_never_saw_the_job() {
    let mut world = rolled_back();
    world.finish();
    let (past, report) = (history(&mut world), world.status());
    assert_eq!(supersteps(&past), [(1, 0), (1, 1), (1, 2), (2, 2), (2, 3)]);
    let [rollback] = events(&past, Rollback)[..] else { panic!("{past:#?}") };
    assert_eq!(
        (rollback.superstep, rollback.to_superstep, &*rollback.lost),
        (3, Some(2), &["w0".into()][..])
    );
    assert!(past.first_error.as_ref().unwrap().message.contains("w0"));
    assert_eq!(Vec::from_iter(events(&past, Checkpoint).iter().map(|event| event.superstep)), [2]);
    let states = Vec::from_iter(events(&past, State).iter().filter_map(|event| event.state));
    assert_eq!(states, [Queued, Loading, Running, Recovering, Running, Writing, Done]);
    assert_eq!(Vec::from_iter(past.workers.iter().map(|worker| &worker.name)), ["w3", "w1", "w2"]);
    let submitted = (UNIX_TIME_AT_ZERO + SECOND).as_secs_f64();
    assert_eq!(report.submitted_unix_seconds, submitted);
    assert!((report.ended_unix_seconds.unwrap() - submitted - report.seconds.total).abs() < 0.01);

    replace_leader(&mut world);
    assert_eq!(history(&mut world), past);
}

#[test]
fn a_rollback_begins_at_the_furthest_superstep_that_was_reported_before_it_was_logged() {
    let mut world = World::running(4, spec("out", 3));
    world.advance_to(2);
    world.checkpoint(2);
    world.advance_to(3);
    world.hanging_prefix = Some("log/");
    world.kill_worker(0);
    world.run(SECOND / 2);
    world.advance_to(6);
    world.answer_late();
    world.run(SECOND);
    world.finish();
    let past = history(&mut world);
    let [rollback] = events(&past, Rollback)[..] else { panic!("{past:#?}") };
    assert_eq!(
        (rollback.superstep, rollback.to_superstep, world.status().supersteps_redone),
        (6, Some(2), 4)
    );
}

#[test]
fn a_new_leader_goes_on_from_the_saved_history_and_repeats_none_of_it() {
    let mut world = rolled_back();
    world.run(SAVED);
    let before = history(&mut world);
    compute_until(&mut world, 5);
    replace_leader(&mut world);
    let after = history(&mut world);
    assert_eq!(supersteps(&after), [supersteps(&before), vec![(2, 4)]].concat());
    let (takeover, earlier) = after.events.split_last().unwrap();
    assert_eq!(
        (takeover.kind, earlier, &after.first_error),
        (Takeover, &*before.events, &before.first_error)
    );
    assert!(takeover.at_seconds > earlier.last().unwrap().at_seconds + SAVED.as_secs_f64());
}

#[test]
fn a_deposed_leader_that_still_writes_replaces_nothing_newer() {
    let mut world = World::running(3, spec("out", 3));
    world.add_coordinator();
    world.run(SAVED);
    let stale = world.storage.objects["/store/history/job/0000000001"].clone();
    world.coordinators[0].is_frozen = true;
    world.run(4 * TIMEOUT);
    compute_until(&mut world, 5);
    world.finish();
    let newest = history(&mut world);
    world.wake_coordinator(0);
    world.run(TIMEOUT);
    world.storage.objects.insert("/store/history/job/0000000001".into(), stale);
    assert_eq!((newest.supersteps.len(), history(&mut world)), (5, newest));
}

#[test]
fn a_damaged_history_costs_only_what_the_log_and_the_members_cannot_tell_again() {
    let damage = |world: &mut World| {
        let histories = world.storage.objects.iter_mut().filter(|(url, _)| url.starts_with("/store/history"));
        assert!(histories.map(|(_, bytes)| *bytes = bytes.slice(..bytes.len() - 1)).count() > 0);
    };
    let mut world = rolled_back();
    world.run(SAVED);
    damage(&mut world);
    replace_leader(&mut world);
    let rest = history(&mut world);
    assert_eq!((supersteps(&rest), events(&rest, Rollback).len()), (vec![(2, 2), (2, 3)], 1));

    world.complain(1, FailureReason::Fatal("the program panicked".into()));
    world.run(TIMEOUT);
    damage(&mut world);
    let rest = history(&mut world);
    assert_eq!((rest.events.len(), rest.events[0].state), (1, Some(Failed)));
    assert!(rest.first_error.unwrap().message.contains("panicked"));
}

#[test]
fn a_queued_job_leaves_a_trace_outside_the_log_as_it_is_confirmed() {
    let mut world = World::with_workers(0);
    assert_eq!(world.submit("job", spec("out", 1)), Reply::Submitted);
    assert_eq!(world.storage.under("/store/history/job").len(), 1);
}

#[test]
fn a_job_ends_and_is_tidied_up_while_the_store_hangs_on_its_history() {
    let mut world = World::with_workers(2);
    world.hanging_prefix = Some("history/job");
    let mut beside_the_history = spec("out", 2);
    beside_the_history.output = "/store/out".into();
    world.submit("job", beside_the_history);
    world.run(SAVED);
    compute_until(&mut world, 2);
    world.checkpoint(2);
    world.finish();
    world.assert_job(Done, 1, "");
    assert!(world.storage.under("/store/jobs").is_empty());
    assert_eq!(history(&mut world).supersteps.len(), 2);
}

/// For a second, each worker of these is blocked on those ranks. Returns whom the barrier then waits for.
fn awaited(world: &mut World, blocked: &[(usize, &[u32])]) -> Vec<String> {
    for lasted in (1..=10).map(|tenths| SECOND * tenths / 10) {
        for &(worker, peers) in blocked {
            let peers = peers.iter().copied().map(Rank).collect();
            world.executor(worker).progress.wait = Some(Wait { peers, lasted });
        }
        world.run(SECOND / 10);
    }
    history(world).barrier.map_or(Vec::new(), |barrier| barrier.waiting_for)
}

#[test]
fn the_barrier_waits_for_whoever_is_slow_or_stopped_and_not_for_its_relays() {
    let mut world = World::running(4, spec("out", 4));
    assert!(awaited(&mut world, &[]).is_empty());
    assert_eq!(awaited(&mut world, &[(0, &[1]), (1, &[3]), (2, &[3])]), ["w3"]);
    // The last word of w1 is that it waits for w3, which has long since answered.
    world.executor(1).is_frozen = true;
    assert_eq!(awaited(&mut world, &[(0, &[1]), (2, &[0]), (3, &[1, 2])]), ["w1"]);
    world.assert_job(Running, 1, "");
}

#[test]
fn a_relay_is_not_blamed_before_it_could_say_that_it_waits_too() {
    // The rows are `0 2` and `1 3`.
    let mut world = World::running(4, JobSpec { exchange: Some(Exchange::Relayed), ..spec("out", 4) });
    world.workers[1].is_frozen = true;
    world.run(SECOND / 2);
    world.executor(0).progress.wait = Some(Wait { peers: vec![Rank(1)], lasted: SECOND / 10 });
    world.run(SECOND / 10);
    assert_eq!(history(&mut world).barrier, None);
    assert_eq!(awaited(&mut world, &[(0, &[1])]), ["w1"]);
}

#[test]
fn the_barrier_waits_for_both_ends_of_a_link_that_does_not_deliver() {
    let mut world = World::running(3, spec("out", 3));
    assert_eq!(awaited(&mut world, &[(0, &[1, 2]), (1, &[2]), (2, &[1])]), ["w1", "w2"]);
}

#[test]
fn a_running_job_does_not_go_back_to_loading_under_a_new_leader() {
    let mut world = World::running(3, spec("out", 3));
    world.kill_coordinator(0);
    world.workers.iter_mut().for_each(|worker| worker.is_frozen = true);
    world.add_coordinator();
    world.run(SECOND);
    world.assert_job(Recovering, 1, "new coordinator");
    world.workers[0].is_frozen = false;
    world.run(2 * SECOND);
    world.assert_job(Recovering, 1, "new coordinator");
}

#[test]
fn the_saved_history_counts_what_is_redone_if_the_leader_and_all_disks_are_lost() {
    let mut world = rolled_back();
    compute_until(&mut world, 9);
    world.run(SAVED);
    world.kill_coordinator(0);
    (0..world.workers.len()).for_each(|worker| world.kill_worker(worker));
    world.add_coordinator();
    (0..2).for_each(|_| world.add_worker());
    world.run(6 * TIMEOUT);
    assert_eq!((world.status().superstep, world.status().supersteps_redone), (2, 1 + 7));
}

#[test]
fn reports_carry_only_new_supersteps_and_still_leave_no_gap() {
    let mut world = World::running(2, spec("out", 2));
    let mut series = Series { engine: Engine::Strict, aggregator_names: Vec::new(), spans: Vec::new() };
    for superstep in 0..MOST_SPANS as u64 + 100 {
        let span = Span { attempt: world.plan().attempt, first: superstep, count: 1, ..Span::default() };
        series.push(span.clone(), Vec::new);
        series.amend(&Span { first: superstep.saturating_sub(1), network_bytes: 1, ..span });
        world.executor(0).progress.series = Some(series.clone().into());
        match superstep {
            100 => world.stall_connections(0),
            200 => {
                world.kill_coordinator(0);
                world.add_coordinator();
            }
            _ => {}
        }
        world.advance_to(superstep + 1);
    }
    world.assert_job(Running, 1, "");
    assert_eq!(history(&mut world).supersteps, series.spans);
    assert!(world.reported_spans < 4 * MOST_SPANS, "{}", world.reported_spans);
}

/// Each member has done a billion units of work, and has waited for each peer for the seconds that `awaited` gives.
fn slownesses(world: &mut World, awaited: impl Fn(Rank, Rank) -> u64) -> Vec<f64> {
    let plan = world.plan();
    let routes = Routes::new(plan.machines.clone(), plan.rows);
    for executor in world.executors.values_mut() {
        let (own, (to_peer, from_peer, packets)) = (executor.rank, Default::default());
        let link =
            |peer| LinkUse { peer, to_peer, from_peer, packets, awaited: SECOND * awaited(own, peer) as u32 };
        executor.progress.links = routes.neighbours(own).map(link).collect();
        executor.progress.own.work = 1_000_000_000;
    }
    world.run(MOMENT);
    history(world).machines.iter().map(|machine| machine.slowness).collect()
}

#[test]
fn a_machine_is_as_slow_as_most_others_have_waited_for_it() {
    let mut world = World::on_machines(5, 5, spec("out", 5));
    // A machine with a slow link also waits for all others.
    let slow_link = |own: Rank, peer: Rank| if own.0 == 1 || peer.0 == 1 { 8 } else { 1 };
    assert_eq!(slownesses(&mut world, slow_link), [1.0, 8.0, 1.0, 1.0, 1.0]);
    assert_eq!(slownesses(&mut world, |_, peer| [0, 9, 0, 6, 0][peer.index()]), [0.0, 9.0, 0.0, 6.0, 0.0]);
}

#[test]
fn a_member_is_not_slow_for_waiting_for_another_machine_unless_it_waits_for_all() {
    let mut world = World::on_machines(9, 9, JobSpec { exchange: Some(Exchange::Relayed), ..spec("out", 9) });
    let plan = world.plan();
    let routes = Routes::new(plan.machines.clone(), plan.rows);
    let is_in_row = |rank| routes.row_of(rank) == routes.row_of(Rank(4));
    let awaited = |own, peer: Rank| if peer.0 == 4 || (is_in_row(peer) && !is_in_row(own)) { 7 } else { 0 };
    let only_the_fifth = [0.0, 0.0, 0.0, 0.0, 7.0, 0.0, 0.0, 0.0, 0.0];
    assert_eq!(slownesses(&mut world, awaited), only_the_fifth);
    let slow_link = |own: Rank, peer: Rank| if own.0 == 4 || peer.0 == 4 { 7 } else { 0 };
    assert_eq!(slownesses(&mut world, slow_link), only_the_fifth);
    // It has stopped just before its last frame to one relay, whose row has gone on to the next superstep.
    let stuck = routes.relay(Rank(4), Rank(0));
    let torn = |own: Rank, peer: Rank| {
        if peer.0 == 4 || (peer == stuck && own.0 != 4) { 7 } else { 0 }
    };
    assert_eq!(slownesses(&mut world, torn), only_the_fifth);
}
