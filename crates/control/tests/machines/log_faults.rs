//! A log in which both files of an entry are lost, damaged, foreign or of another version. `log_copies.rs` harms only one.

use std::cell::Cell;
use std::time::Duration;

use ciborium::Value;
use lockstep_control::io::{Answer, StoreCall};
use lockstep_control::log;
use lockstep_control::sealed::{FORMAT, seal, unseal};
use lockstep_protocol::JobState::{Cancelled, Done, Failed, Paused, Running};
use lockstep_protocol::{Build, JobSpec, MOST_WORKERS, Reply, Request};
use lockstep_store::{Bytes, Error};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::world::*;

fn url(position: u64) -> String {
    format!("/store/{}", log::path(position))
}

pub fn length(world: &World) -> u64 {
    world.storage.under("/store/log").len() as u64
}

pub fn log_of(world: &World) -> Vec<(String, Bytes)> {
    let objects = world.storage.objects.clone().into_iter();
    objects.filter(|(url, _)| url.starts_with("/store/log")).collect()
}

/// Replaces all processes of a cluster, which has one job running and one queued, by those of a build with this protocol.
fn upgraded_to(protocol: u32) -> World {
    let mut world = World::running(2, spec("out", 2));
    world.checkpoint(4);
    world.submit("queued", spec("queued", 1));
    world.kill_coordinator(0);
    (0..2).for_each(|worker| world.kill_worker(worker));
    let build = Build { source: 1, dependencies: 1 };
    world.add_coordinator_with(|config| (config.build, config.protocol) = (build, protocol));
    (0..3).for_each(|_| _ = world.add_worker_with(|config| config.build = build));
    world.run(6 * TIMEOUT);
    world
}

#[test]
fn a_paused_job_of_another_build_holds_up_no_other_and_resumes_once_its_build_is_back() {
    for protocol in [lockstep_protocol::VERSION, !lockstep_protocol::VERSION] {
        let mut world = upgraded_to(protocol);
        assert_eq!(world.submit("newer", spec("newer", 1)), Reply::Submitted);
        world.run(4 * TIMEOUT);
        assert_eq!(
            ["job", "queued", "newer"].map(|job| world.status_of(job).state),
            [Paused, Running, Running]
        );

        world.kill_coordinator(1);
        world.add_coordinator();
        (0..2).for_each(|_| world.add_worker());
        world.run(6 * TIMEOUT);
        assert_eq!((world.status().state, world.status().checkpoint_superstep), (Running, Some(4)));
    }
}

#[test]
fn a_job_whose_build_stays_away_says_so_and_runs_again_under_any_leader() {
    let protocols = [lockstep_protocol::VERSION, !lockstep_protocol::VERSION];
    for (protocol, loses_leader) in protocols.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut world = upgraded_to(protocol);
        world.assert_job(Paused, 1, "it will soon run again from its input");
        assert_eq!(world.submit("newer", spec("newer", 2)), Reply::Submitted);
        world.run(8 * TIMEOUT);
        if loses_leader {
            world.kill_coordinator(1);
            world.add_coordinator_with(|config| config.build = Build { source: 1, dependencies: 1 });
            world.run(2 * TIMEOUT);
        }
        ["queued", "newer"].into_iter().for_each(|job| _ = world.ask(Request::Cancel(id(job).into())));
        world.run(2 * TIMEOUT);
        world.assert_job(Running, 2, "");
        let status = world.status();
        assert_eq!((status.superstep, status.supersteps_redone, status.checkpoint_superstep), (0, 4, None));
        assert_eq!(status.build, Some(Build { source: 1, dependencies: 1 }));
        assert!(world.plan().graph.is_empty() && world.plan().resume_from.is_none());
        world.checkpoint(2);
        assert_eq!(world.status().checkpoint_superstep, Some(2));
        world.finish();
        world.assert_job(lockstep_protocol::JobState::Done, 2, "");
    }
}

#[test]
fn a_job_of_another_protocol_can_be_cancelled() {
    let mut world = upgraded_to(!lockstep_protocol::VERSION);
    world.ask(Request::Cancel(id("job").into()));
    assert_eq!(["job", "queued"].map(|job| world.status_of(job).state), [Cancelled, Running]);
}

pub fn with_finished_job() -> World {
    with_finished_job_at(UNIX_TIME_AT_ZERO)
}

pub fn with_finished_job_at(unix_time: Duration) -> World {
    let mut world = World::default();
    world.add_coordinator_with(|config| config.unix_time_at_zero = unix_time);
    world.add_worker();
    world.run(SECOND);
    world.submit("job", spec("out", 1));
    world.finish();
    world.assert_job(Done, 1, "");
    world
}

/// A starting coordinator, a standby and the leader must each exit with the reason, and add nothing to the log.
fn assert_all_refuse(harm: impl Fn(&mut World), reason: &str) {
    for role in ["starting", "standby", "leader"] {
        let mut world = with_finished_job();
        match role {
            "starting" => world.kill_coordinator(0),
            "standby" => _ = world.add_coordinator(),
            _ => {}
        }
        harm(&mut world);
        let harmed = log_of(&world);
        if role == "starting" {
            world.add_coordinator();
        }
        world.run(3 * TIMEOUT);
        let exit = world.exits.get(&(world.coordinators.len() - 1));
        assert!(exit.is_some_and(|exit| exit.contains(reason)), "{role} gave {exit:?}, not {reason:?}");
        assert!(log_of(&world) == harmed, "{role} wrote to the log");
    }
}

#[test]
fn any_run_of_missing_entries_is_refused_with_its_position() {
    let length = length(&with_finished_job());
    for first in 0..length {
        for end in first + 1..=length {
            let remove = |world: &mut World| {
                (first..end).for_each(|position| drop(world.storage.lose_entry(position)))
            };
            assert_all_refuse(remove, &format!("{} is missing", url(first)));
        }
    }
}

#[test]
fn no_job_is_confirmed_behind_a_hole() {
    let mut world = with_finished_job();
    world.storage.lose_entry(1);
    let harmed = log_of(&world);
    world.send_submission("later", spec("later", 1));
    world.run(SECOND);
    assert!(world.exits[&0].contains(&format!("{} is missing", url(1))), "{:?}", world.exits);
    assert!(log_of(&world) == harmed, "the job was logged");
}

/// The manual says that the leader of a long log takes jobs in until its next check, and that they come back with the entry.
#[test]
fn a_job_behind_a_hole_in_a_long_log_is_back_once_the_entry_is() {
    let mut world = with_finished_job();
    while length(&world) <= 1000 {
        let name = format!("job-{}", length(&world));
        world.submit(&name, spec(&name, 2));
        world.ask(Request::Cancel(id(&name).into()));
    }
    let entry = world.storage.lose_entry(1).unwrap();
    world.submit("later", spec("later", 1));
    world.run(30 * SECOND);
    assert!(world.exits[&0].contains(&format!("{} is missing", url(1))), "{:?}", world.exits);
    world.storage.objects.insert(url(1), entry);
    world.add_coordinator();
    world.run(60 * SECOND);
    assert_eq!(world.status_of("later").state, Running);
}

#[test]
fn a_hole_is_refused_even_without_beacons() {
    let harm = |world: &mut World| {
        world.storage.delete_under("/store/coordinators");
        world.storage.lose_entry(1);
    };
    assert_all_refuse(harm, &format!("{} is missing, although {} exists", url(1), log::path(2)));
}

#[test]
fn a_copy_with_a_hole_after_the_end_that_its_beacon_gives_is_refused_with_a_way_to_mend_it() {
    let mut world = World::running(1, spec("out", 1));
    world.run(TIMEOUT);
    let (earlier, hole) = (world.storage.objects.clone(), length(&world));
    world.finish();
    let (last, whole) = (length(&world) - 1, log_of(&world));
    world.kill_coordinator(0);
    let refusal_without = |world: &mut World, position| {
        world.storage.objects.extend(earlier.clone().into_iter().filter(|it| it.0.starts_with("/store")));
        world.storage.objects.extend(whole.clone());
        world.storage.lose_entry(position);
        let coordinator = world.add_coordinator();
        world.run(3 * TIMEOUT);
        world.exits[&coordinator].clone()
    };
    assert!(!refusal_without(&mut world, hole - 1).contains("delete"));
    assert!(
        refusal_without(&mut world, hole).contains(&format!("delete the entries after {}", log::path(hole)))
    );

    (hole..=last).for_each(|position| drop(world.storage.lose_entry(position)));
    world.add_coordinator();
    world.run(4 * TIMEOUT);
    assert_eq!(world.status().state, Done);
}

#[test]
fn a_damaged_truncated_or_misplaced_entry_is_refused() {
    let harms: [fn(&mut Vec<u8>, &Bytes); 4] = [
        |bytes, _| bytes[20] ^= 1,
        |bytes, _| bytes.truncate(bytes.len() / 2),
        |bytes, _| bytes.clear(),
        |bytes, first| *bytes = first.to_vec(),
    ];
    for harm in harms {
        let harm = |world: &mut World| {
            let mut bytes = world.storage.objects[&url(2)].to_vec();
            harm(&mut bytes, &world.storage.objects[&url(0)]);
            world.storage.replace_entry(2, bytes.into());
        };
        assert_all_refuse(harm, &format!("{} is damaged", url(2)));
    }
}

#[test]
fn an_entry_from_another_store_is_refused_at_its_own_position() {
    let other = with_finished_job_at(DAY);
    for position in 1..length(&other) {
        let foreign = &other.storage.objects[&url(position)];
        let harm = |world: &mut World| world.storage.replace_entry(position, foreign.clone());
        assert_all_refuse(harm, if position == 1 { "restore it" } else { "from another store" });
    }
}

#[test]
fn a_store_of_another_version_is_refused_as_such() {
    let replace_first = |change: fn(&[u8]) -> Vec<u8>| {
        move |world: &mut World| {
            let changed = change(&world.storage.objects[&url(0)]);
            world.storage.replace_entry(0, changed.into());
        }
    };
    let next_format = |object: &[u8]| {
        let content = [b"LOCKSTEP", &(FORMAT + 1).to_le_bytes()[..], &object[20..]].concat();
        [&xxh3_64_with_seed(&content, 0).to_le_bytes(), &content[..]].concat()
    };
    let new_field = |object: &[u8]| {
        let mut body: Value = unseal(0, object).unwrap().1;
        let entry = &mut body.as_map_mut().unwrap()[2].1.as_array_mut().unwrap()[0];
        entry.as_map_mut().unwrap()[0].1.as_map_mut().unwrap().push(("zone".into(), "north".into()));
        seal(0, &body).1
    };
    assert_all_refuse(replace_first(next_format), &format!("reads none after {FORMAT}; use the newer"));
    assert_all_refuse(replace_first(new_field), "unknown field `zone`");
}

#[test]
fn a_log_that_ends_in_an_earlier_format_is_refused_until_it_is_migrated() {
    let earlier = Bytes::from_static(include_bytes!("../recorded/log-unversioned"));
    let mut world = World::default();
    world.storage.objects.insert(url(0), earlier.clone());
    world.add_coordinator();
    world.run(TIMEOUT);
    assert!(world.exits[&0].contains("run `lockstep store migrate"), "{:?}", world.exits);
    assert_eq!(length(&world), 1);

    let replace = |world: &mut World| world.storage.replace_entry(0, earlier.clone());
    assert_all_refuse(replace, "the cluster's log cannot be used");
}

#[test]
fn one_wrong_reading_of_an_entry_does_not_end_a_coordinator() {
    thread_local!(static READS: Cell<(u32, u32)> = const { Cell::new((0, 0)) });
    for wrong in 0.. {
        READS.set((0, wrong));
        let mut world = with_finished_job();
        world.kill_coordinator(0);
        world.storage.meddler = Some(|url, call| {
            let (reads, wrong) = READS.get();
            let is_read = *call == StoreCall::Get && url.starts_with("/store/log/");
            READS.set((reads + u32::from(is_read), wrong));
            (is_read && reads == wrong).then(|| Ok(Answer::Bytes("misread".into())))
        });
        world.add_coordinator();
        world.run(3 * TIMEOUT);
        assert_eq!(world.submit("next", spec("next", 1)), Reply::Submitted);
        assert!(world.exits.is_empty(), "read {wrong}: {:?}", world.exits);
        if READS.get().0 <= wrong {
            return assert!(wrong > 20);
        }
    }
}

#[test]
fn a_standby_does_not_bid_into_a_hole_that_it_has_not_read() {
    for later_entries in [true, false] {
        let mut world = World::running(1, spec("out", 1));
        let standby = world.add_coordinator();
        world.run(SECOND);
        let hole = length(&world);
        world.cut_from_stores.push(standby);
        world.finish();
        world.kill_coordinator(0);
        let end = if later_entries { hole + 1 } else { length(&world) };
        (hole..end).for_each(|position| drop(world.storage.lose_entry(position)));
        world.cut_from_stores.clear();
        world.run(3 * TIMEOUT);
        assert!(world.exits[&standby].contains(&format!("{} is missing", url(hole))), "{:?}", world.exits);
        assert!(!world.storage.objects.contains_key(&url(hole)));
    }
}

#[test]
fn a_deposed_leader_that_wakes_does_not_write_where_its_successors_entry_was() {
    let mut world = World::running(1, spec("out", 1));
    world.add_coordinator();
    let hole = length(&world);
    world.coordinators[0].is_frozen = true;
    world.run(3 * TIMEOUT);
    world.kill_coordinator(1);
    world.storage.lose_entry(hole).expect("the successor's bid");
    world.send(0, Request::Cancel(id("job").into()));
    world.wake_coordinator(0);
    world.run(TIMEOUT);
    assert!(world.exits[&0].contains(&format!("{} is missing", url(hole))), "{:?}", world.exits);
    assert!(!world.storage.objects.contains_key(&url(hole)));
}

#[test]
fn a_restored_entry_and_stray_files_are_accepted() {
    let mut world = with_finished_job();
    let entry = world.storage.lose_entry(2).unwrap();
    world.run(3 * TIMEOUT);
    world.storage.objects.insert(url(2), entry.clone());
    for stray in ["000000000099.bak", "99", "README"] {
        world.storage.objects.insert(format!("/store/log/{stray}"), entry.clone());
    }
    world.add_coordinator();
    world.run(3 * TIMEOUT);
    assert_eq!(Vec::from_iter(world.exits.keys()), [&0]);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_standby_takes_over_although_its_mount_has_cached_that_an_entry_is_absent() {
    let mut world = World::running(1, spec("out", 1));
    let standby = world.add_coordinator();
    world.run(SECOND);
    world.storage.cached_misses.insert(url(length(&world)));
    world.finish();
    world.kill_coordinator(0);
    world.run(4 * TIMEOUT);
    assert_eq!(world.exits.get(&standby), None);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_damaged_beacon_is_no_evidence_of_a_missing_entry() {
    let mut world = with_finished_job();
    world.kill_coordinator(0);
    let beacon = format!("/store/coordinators/{}", world.storage.under("/store/coordinators")[0]);
    let mut bytes = world.storage.objects[&beacon].to_vec();
    // The last byte is the log's length.
    *bytes.last_mut().unwrap() += 5;
    world.storage.objects.insert(beacon, bytes.into());
    let successor = world.add_coordinator();
    world.run(3 * TIMEOUT);
    assert_eq!(world.exits.get(&successor), None);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_job_with_more_workers_or_partitions_than_the_log_can_hold_harms_no_other() {
    let mut world = with_finished_job();
    for workers in [MOST_WORKERS + 1, 9_999_999, 1 << 30, u32::MAX] {
        let greedy = JobSpec { min_workers: Some(1), ..spec("greedy", workers) };
        assert_refused(world.submit("greedy", greedy), "at most");
    }
    let mut forged = spec("forged", 1);
    forged.input.edges = "/forged".into();
    world.submit("forged", forged);
    world.run(SECOND);
    let status = world.status_of("forged");
    assert!(status.state == Failed && status.reason.unwrap().contains("prepare it again"));

    world.kill_coordinator(0);
    world.add_coordinator();
    world.run(SECOND);
    world.assert_job(Done, 1, "");
}

#[test]
fn a_leader_that_is_replaced_while_awake_does_not_write_where_its_successors_entry_was() {
    let mut world = World::running(1, spec("out", 1));
    let hole = length(&world);
    // A coordinator that starts at the leader's address bids at once.
    world.add_coordinator_with(|config| config.address = "0".into());
    world.kill_coordinator(1);
    world.storage.lose_entry(hole).expect("the successor's bid");
    let request =
        world.send(0, Request::Submit(id("next"), spec("next", 1).into(), SUBMISSION, Default::default()));
    assert_eq!(world.reply(request), None);
    assert!(world.exits[&0].contains(&format!("{} is missing", url(hole))), "{:?}", world.exits);
    assert!(!world.storage.objects.contains_key(&url(hole)));
}

#[test]
fn an_attempt_or_a_saved_graph_does_not_count_in_the_place_of_a_successors_lost_entry() {
    let decisions: [fn(&mut World); 2] = [|world| world.kill_executor(0), |world| world.save_graph(0)];
    for decide in decisions {
        let mut world = World::running(1, spec("out", 1));
        let hole = length(&world);
        world.coordinators[0].is_frozen = true;
        for successor in [1, 2] {
            world.cut_from_workers.push(successor);
            world.add_coordinator_with(|config| config.address = "0".into());
            world.kill_coordinator(successor);
        }
        assert_eq!(length(&world), hole + 2);
        world.storage.lose_entry(hole);
        world.wake_coordinator(0);
        decide(&mut world);
        world.run(TIMEOUT);
        assert!(world.exits[&0].contains(&format!("{} does not follow", url(hole + 1))), "{:?}", world.exits);
        assert_eq!(world.coordinators[0].machine.ledger().length, hole);
    }
}

#[test]
fn a_leader_outlasts_a_proxy_that_finds_nothing_in_its_bucket() {
    let mut world = World::default();
    world.add_coordinator_with(|config| config.store_url = "s3://bucket/store".into());
    world.run(SECOND);
    // The outage begins after the look for a hole, which lists the beacons.
    world.storage.meddler = Some(|url, call| match call {
        _ if !url.contains("/store/log") => None,
        StoreCall::List => Some(Err(Error::Refused("no route".into()))),
        _ => Some(Err(Error::NotFound(url.into()))),
    });
    let request =
        world.send(0, Request::Submit(id("job"), spec("out", 1).into(), SUBMISSION, Default::default()));
    world.run(3 * TIMEOUT);
    assert_eq!(world.exits.get(&0), None);
    world.storage.meddler = None;
    world.run(3 * SECOND);
    assert_eq!(world.reply(request), Some(Reply::Submitted));
}
