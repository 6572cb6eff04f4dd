//! What is removed from the store, and what never is.

use std::time::Duration;

use lockstep_control::log;
use lockstep_protocol::{JobState, Reply, Request};

use crate::world::{DAY, SECOND, World, assert_refused, id, spec};

const CODE: &str = "code/lockstep-0123456789abcdef0123456789abcdef";

/// Coordinators that start from now on take over at once, and sweep.
fn restart_after(world: &mut World, time: Duration) {
    world.storage.age_by(time);
    world.kill_coordinator(world.coordinators.len() - 1);
    world.add_coordinator();
    world.run(3 * SECOND);
}

fn listed(world: &mut World) -> Vec<String> {
    let Reply::Cluster { status, .. } = world.ask(Request::Cluster) else { panic!("nobody leads") };
    status.jobs.into_iter().map(|job| job.job.0).collect()
}

fn put(world: &mut World, path: &str) {
    world.storage.objects.insert(format!("/store/{path}"), "content".into());
}

#[test]
fn a_job_expires_a_retention_after_its_end_but_keeps_its_id_status_and_output() {
    let mut world = World::running(2, spec("ranks", 2));
    put(&mut world, "history/job/0000000001");
    restart_after(&mut world, 40 * DAY);
    world.finish();
    let (last, output) = (world.status(), world.storage.under("/data/ranks"));
    assert_eq!(last.state, JobState::Done);

    restart_after(&mut world, 29 * DAY);
    assert_eq!(listed(&mut world), ["job"]);
    assert!(!world.storage.under("/store/history/job").is_empty());

    restart_after(&mut world, 2 * DAY);
    assert!(listed(&mut world).is_empty() && world.storage.under("/store/history").is_empty());
    assert_eq!(world.submit("job", spec("ranks", 2)), Reply::Submitted);
    assert_refused(world.submit("job", spec("elsewhere", 2)), "exists");
    assert_eq!((world.status(), world.storage.under("/data/ranks")), (last, output));
}

#[test]
fn files_that_only_share_a_folder_with_an_expired_history_stay() {
    let mut world = World::running(2, spec("ranks", 2));
    world.finish();
    put(&mut world, "history/job/memoirs.txt");
    restart_after(&mut world, 31 * DAY);
    assert!(listed(&mut world).is_empty());
    assert!(world.storage.objects.contains_key("/store/history/job/memoirs.txt"));
}

#[test]
fn no_sweep_deletes_a_file_that_the_cluster_did_not_write() {
    let theirs = [
        "clients/lockstep-000000000000000b/contract.pdf",
        "coordinators/rota.txt",
        "history/job/1700000000",
        "jobs/job/checkpoints/1-2/0",
        "jobs/job/checkpoints/1-2/model.bin",
        "jobs/job/graph/1-0",
        "jobs/job/graph/2024-11",
        "jobs/job/in/edges.tsv",
        "jobs/job/out/_SUCCESS",
        "jobs/job/trials/1",
    ];
    let mut world = World::running(2, spec("ranks", 2));
    theirs.iter().for_each(|path| put(&mut world, path));
    put(&mut world, "clients/lockstep-000000000000000b/edges.parquet");
    put(&mut world, "history/job/0000000001");
    [2, 4, 6, 8].into_iter().for_each(|superstep| world.checkpoint(superstep));
    world.finish();
    restart_after(&mut world, 31 * DAY);
    world.run(600 * SECOND);

    let mut left = world.storage.under("/store");
    left.retain(|path| {
        log::position_of(path).is_none() && path.strip_prefix("coordinators/").is_none_or(|it| it.len() != 16)
    });
    assert_eq!(left, theirs);
}

#[test]
fn old_strays_go_unless_they_are_in_use_or_are_results_or_are_not_ours() {
    let mut job = spec("ranks", 2);
    job.input.edges = "file:///store/clients/lockstep-000000000000000a/edges.parquet".into();
    let mut world = World::running(2, job);
    let (own_code, refused_code) = (format!("jobs/job/{CODE}"), format!("jobs/refused/{CODE}"));
    let doomed = [
        "clients/lockstep-000000000000000b/edges.parquet",
        "clients/lockstep-000000000000000e/result/part-0",
        &refused_code,
    ];
    let kept = [
        "clients/lockstep-000000000000000d/result/_SUCCESS",
        "clients/lockstep-000000000000000a/edges.parquet",
        "clients/lockstep-000000000000000c/edges.parquet",
        "clients/acme/contract.pdf",
        "history/rome/fall.txt",
        "jobs/vacancies/engineer.txt",
        &own_code,
    ];
    doomed.iter().chain(&kept).for_each(|path| put(&mut world, path));
    world.storage.age_by(31 * DAY);
    put(&mut world, "clients/lockstep-000000000000000c/vertices.parquet");
    restart_after(&mut world, DAY);

    let exists = |path: &&str| world.storage.objects.contains_key(&format!("/store/{path}"));
    assert_eq!((doomed.iter().find(|it| exists(it)), kept.iter().find(|it| !exists(it))), (None, None));
}

#[test]
fn a_short_retention_spares_code_that_is_about_to_be_submitted() {
    let mut world = World::default();
    world.add_coordinator_with(|config| config.retention = SECOND);
    put(&mut world, &format!("jobs/soon/{CODE}"));
    for (age, is_kept) in [(DAY / 2, true), (DAY, false)] {
        world.storage.age_by(age);
        world.run(4 * SECOND);
        assert_eq!(
            world.storage.under(&format!("/store/{}", id("soon").folder())).len(),
            usize::from(is_kept)
        );
    }
}

#[test]
fn files_that_are_older_than_the_cluster_are_no_strays() {
    let mut world = World::default();
    let theirs =
        ["clients/lockstep-4000123412341234/edges.parquet".to_owned(), format!("jobs/crawler/{CODE}")];
    theirs.iter().for_each(|path| put(&mut world, path));
    world.storage.age_by(90 * DAY);
    world.add_coordinator();
    world.run(3 * SECOND);
    restart_after(&mut world, 90 * DAY);
    assert!(theirs.iter().all(|path| world.storage.objects.contains_key(&format!("/store/{path}"))));
}

#[test]
fn a_users_later_files_stay_although_their_names_are_hexadecimal() {
    let mut world = World::running(2, spec("ranks", 2));
    let hashed = "code/d41d8cd98f00b204e9800998ecf8427e";
    let theirs = [
        "clients/4000123412341234/edges.parquet".to_owned(),
        format!("jobs/crawler/{hashed}"),
        format!("jobs/job/{hashed}"),
    ];
    world.storage.age_by(DAY);
    theirs.iter().for_each(|path| put(&mut world, path));
    world.finish();
    restart_after(&mut world, 90 * DAY);
    assert!(theirs.iter().all(|path| world.storage.objects.contains_key(&format!("/store/{path}"))));
}
