//! Neither an old job that stays open, nor retries, nor what programs report makes a lasting coordinator grow.

use std::cell::RefCell;

use lockstep_control::ledger::{Entry, Ledger};
use lockstep_control::log;
use lockstep_protocol::{
    JobRef, JobState, JobStatus, Remarks, Reply, Request, StoreId, SubmissionKey, Submitter, Summary,
};
use serde_json::json;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::restores::log_alone;
use crate::snapshots::{BASE, fail_jobs, known, restart_twice_after, submit_failure};
use crate::world::*;

fn retry(number: u64) -> Submitter {
    Submitter { key: SubmissionKey(1000 + number), may_retry: true, ..SUBMISSION }
}

fn ledger(world: &World) -> &Ledger {
    world.coordinators.last().unwrap().machine.ledger()
}

#[test]
fn a_job_that_stays_open_keeps_no_later_one_in_the_ledger_and_goes_on() {
    let mut world = World::running(2, spec("ranks", 2));
    world.checkpoint(2);
    for prefix in ["old", "newer"] {
        fail_jobs(&mut world, prefix);
        restart_twice_after(&mut world, 31 * DAY);
        assert_eq!(known(&world), ["job"]);
    }
    restart_twice_after(&mut world, SECOND);
    world.assert_job(JobState::Running, 1, "");
    world.finish();
    let done = world.status();
    assert_eq!((done.state, world.storage.under("/data/ranks").len()), (JobState::Done, 3));

    fail_jobs(&mut world, "last");
    restart_twice_after(&mut world, 31 * DAY);
    assert_eq!((known(&world), world.status()), (vec![], done));
}

#[test]
fn an_id_that_is_retried_for_ever_keeps_only_the_runs_within_the_retention() {
    let (mut world, mut first) = (World::with_workers(1), None);
    for night in 0..100 {
        assert_eq!(submit_failure(&mut world, "nightly", retry(night)), Reply::Submitted);
        first.get_or_insert(world.status_of("nightly"));
        world.storage.age_by(DAY);
    }
    restart_twice_after(&mut world, DAY / 2);
    assert_eq!(ledger(&world).jobs[&id("nightly")].earlier_runs.len(), 28);
    let histories = world.storage.under("/store/history");
    assert!(histories.len() <= 29, "{histories:?}");
    let first = first.unwrap();
    assert!(
        matches!(world.ask(Request::Status(JobRef::from(&first))), Reply::Job { status, .. } if *status == first)
    );
}

/// Checks the ledger of the leader, and one that begins at the snapshot, against one that has read the whole log.
fn compare_with_the_whole_log(world: &mut World) {
    let (snapshot, storage) = (world.storage.objects.get(BASE).cloned(), RefCell::new(&mut world.storage));
    let perform = |batch: Vec<_>| batch.into_iter().map(|it| storage.borrow_mut().perform(it)).collect();
    let short = log::find_ledger("/store", perform).unwrap();
    storage.borrow_mut().objects.remove(BASE);
    let mut whole = log::find_ledger("/store", perform).unwrap();
    world.storage.objects.extend(snapshot.map(|it| (BASE.to_owned(), it)));
    let stays = |ended: Option<u64>| ended.is_none_or(|position| position >= short.base);
    whole.jobs.retain(|_, job| {
        job.earlier_runs.retain(|run| stays(run.ended_at_position));
        stays(job.ended_at_position)
    });
    let [from_start, from_snapshot, of_leader] = [&whole, &short, ledger(world)]
        .map(|it| format!("{:#?}", (&it.leader, &it.predecessors, &it.jobs, &it.open_jobs, it.length)));
    assert_eq!(from_snapshot, from_start);
    assert_eq!(of_leader, from_start);
}

#[test]
fn jobs_that_are_carried_over_a_base_are_as_the_whole_log_has_them() {
    for seed in 0..6 {
        let mut world = World::running(2, spec("ranks", 2));
        for step in 0..48u64 {
            let draw = xxh3_64_with_seed(&step.to_le_bytes(), seed);
            let name = format!("open-{}", (draw >> 8) % 4);
            match draw % 8 {
                0..3 => drop(world.submit(&name, spec(&name, 1))),
                3 => drop(world.ask(Request::Cancel(id(&name).into()))),
                4 => drop(world.ask(Request::Resume(id(&name).into()))),
                5 => drop(submit_failure(&mut world, &name, retry(step))),
                kind => {
                    world.kill_coordinator(world.coordinators.len() - 1);
                    let entry = match (kind, (draw >> 16) % 2) {
                        (6, 0) => Some(Entry::Adopted { store: StoreId(step), url: "/store".into() }),
                        (6, _) => Some(Entry::Restored { dates: Default::default() }),
                        _ => None,
                    };
                    entry.into_iter().for_each(|it| log_alone(&mut world, "/store", it));
                    world.add_coordinator();
                    world.run(3 * SECOND);
                }
            }
            if step % 16 == 11 {
                world.kill_coordinator(world.coordinators.len() - 1);
                world.add_coordinator_with(|config| config.max_queued_jobs = 10);
                world.run(3 * SECOND);
                fail_jobs(&mut world, &format!("old-{step}"));
                world.storage.age_by(31 * DAY);
            } else if step % 16 == 15 {
                let base = ledger(&world).base;
                restart_twice_after(&mut world, SECOND);
                assert!(
                    ledger(&world).base >= base && known(&world).len() <= 5,
                    "seed {seed}: {:?}",
                    known(&world)
                );
                compare_with_the_whole_log(&mut world);
            }
        }
    }
}

/// Returns the last status of a job whose program has much to say.
fn run_a_talker(world: &mut World, number: usize) -> JobStatus {
    let name = format!("talker-{number}");
    assert_eq!(world.submit(&name, spec(&name, 1)), Reply::Submitted);
    world.run(MOMENT);
    let long = || json!(vec![number; 1000]).into();
    let remarks = Remarks {
        printed: vec![name.clone()],
        aggregator_history: [("long".to_owned(), long())].into(),
        ..Remarks::default()
    };
    let aggregators = [("long".to_owned(), long()), ("short".to_owned(), json!(number).into())].into();
    world.write_part(0);
    let progress = &mut world.executor(0).progress;
    progress.remarks = Some((1, remarks.clone()).into());
    progress.staged.summary = Some(Summary { aggregators, ..Summary::default() }.into());
    world.run(2 * SECOND);
    let status = world.status_of(&name);
    assert_eq!((status.state, &*status.remarks, status.aggregators.len()), (JobState::Done, &remarks, 2));
    status
}

#[test]
fn the_details_of_ended_jobs_are_read_from_the_log_and_are_in_no_listing() {
    let mut world = World::with_workers(1);
    let statuses = Vec::from_iter((0..60).map(|number| run_a_talker(&mut world, number)));
    for _ in 0..2 {
        assert_eq!(ledger(&world).jobs.values().filter(|job| job.tally.status.has_details()).count(), 16);
        statuses.iter().for_each(|it| assert_eq!(world.status_of(&it.job.0), *it));
        let Reply::Cluster { status, .. } = world.ask(Request::Cluster) else { panic!("nobody leads") };
        assert!(
            status.jobs.iter().all(|it| it.remarks.printed.is_empty() && it.aggregators.keys().eq(["short"]))
        );
        restart_twice_after(&mut world, SECOND);
    }
    restart_twice_after(&mut world, SECOND);
    let position = ledger(&world).jobs[&id("talker-0")].details_at_position.unwrap();
    world.storage.lose_entry(position);
    assert_refused(world.ask(Request::Status(id("talker-0").into())), &log::path(position));
}
