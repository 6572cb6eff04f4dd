//! Clusters whose processes have different builds.
//!
//! Compiling a second build would take minutes, so [`other_build`] copies a binary and changes the identity that is
//! written in it. The `identity` tests show that a change of the source does the same.

use std::fs;
use std::io::Read;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::Duration;

use lockstep_protocol::{Attempt, Beacon, Build, JobState, JobStatus, Tls, VERSION, WorkerBuild};
use lockstep_security::{Handshake, Identity, Introduction, Secret};
use serde_json::{Value, json};

use crate::support::own_programs::{binary, spawn};
use crate::support::scripts::shell;
use crate::support::{Cluster, ENDLESS, Signal, Site, eventually, graphs, names, signal};

const COMMAND: &str = env!("CARGO_BIN_EXE_lockstep");
const OURS: &str = env!("LOCKSTEP_BUILD");
const OTHER: &str = "01234567-89abcdef";

/// Writes a copy of the binary that has this build. Children write it, because a file that this process had open
/// for writing could leak to another test's child, and could then not be executed.
fn other_build(site: &Site, original: &Path, build: &str) -> PathBuf {
    let bytes = fs::read(original).unwrap();
    let places = bytes.windows(OURS.len()).enumerate().filter(|(_, text)| *text == OURS.as_bytes());
    let edits = places.map(|(at, _)| format!("printf {build} | dd of={build} bs=1 seek={at} conv=notrunc"));
    let edits = edits.collect::<Vec<_>>().join(" && ");
    shell(site, &format!("cp {} {build} && {edits}", original.display())).finish().succeeded();
    site.path(build)
}

fn site_with_edges() -> Site {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(1000, 5000).tsv());
    site
}

/// Kills any earlier worker of this name.
fn add_worker_from(cluster: &mut Cluster, binary: &Path, name: &str) {
    let line = format!("worker --store store --threads 1 --name {name}");
    cluster.workers.insert(name.into(), spawn(&cluster.site, binary, &line));
}

#[track_caller]
fn await_reason(cluster: &Cluster, job: &str, state: JobState, phrases: &[&str]) -> JobStatus {
    let says_all = |reason: &String| phrases.iter().all(|phrase| reason.contains(phrase));
    cluster.await_status(job, |status| status.state == state && status.reason.as_ref().is_some_and(says_all))
}

#[test]
fn a_worker_of_another_build_gets_no_part_of_a_job_and_is_named_everywhere() {
    let site = site_with_edges();
    let mut cluster = Cluster::start(&site, 3);
    add_worker_from(&mut cluster, &other_build(&site, Path::new(COMMAND), OTHER), "odd");
    cluster.await_workers(4);
    let named = format!("build {OURS}, but worker odd has build {OTHER}");

    let report = cluster.check("pagerank --input edges.tsv", "");
    assert_eq!((names(&report), report.build), (vec!["w0", "w1", "w2"], OURS.parse().ok()));

    assert!(cluster.lockstep("status").succeeded().stdout.contains(&named));
    let status: Value = cluster.lockstep("status --json").json();
    assert_eq!((&status["build"], &status["workers"][0]["build"]), (&json!(OURS), &json!(OTHER)));
    let doctor =
        cluster.lockstep("doctor --json --rounds 1 --workers 3").exited_with(1, &["found a problem"]);
    let doctor: Value = serde_json::from_str(&doctor.stdout).unwrap();
    assert_eq!(
        (&doctor["problems"][0]["workers"], &doctor["cluster"]["workers"]),
        (&json!(["odd"]), &json!(3))
    );
    assert!(doctor["problems"][0]["text"].as_str().unwrap().contains(&named));
    cluster.coordinators[0].await_log(&format!("it has build {OTHER}, and this coordinator {OURS}"));
    let warning = format!("this worker has build {OTHER}, and the coordinator {OURS}");
    assert_eq!(cluster.workers["odd"].log().matches(&warning).count(), 1);

    // A job that needs all four waits until the odd one has been replaced.
    let job = cluster.submit("pagerank --input edges.tsv --output all --workers 4 --min-workers 4");
    await_reason(&cluster, &job, JobState::Queued, &[&format!("worker odd has build {OTHER}")]);
    cluster.add_worker("odd", "--threads 1");
    assert_eq!(cluster.await_done(&job).workers.len(), 4);
}

#[test]
fn verify_takes_no_answer_from_the_cache_that_another_build_has_computed() {
    let site = site_with_edges();
    site.lockstep("run wcc --input edges.tsv --output out --workers 1").succeeded();
    let other = other_build(&site, Path::new(COMMAND), OTHER);
    for (binary, answers) in [(Path::new(COMMAND), 1), (&other, 2), (Path::new(COMMAND), 2)] {
        spawn(&site, binary, "verify wcc --input edges.tsv --output out --cache answers")
            .finish()
            .succeeded();
        assert_eq!(shell(&site, "find answers -type f").finish().succeeded().stdout.lines().count(), answers);
    }
}

#[test]
fn a_job_stays_with_its_build_when_the_coordinator_and_then_all_workers_are_upgraded() {
    let site = site_with_edges();
    let new = other_build(&site, Path::new(COMMAND), OTHER);
    let mut cluster = Cluster::start(&site, 2);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --checkpoint-every 20"));
    cluster.await_status(&job, |status| status.checkpoint_superstep.is_some());

    // A standby of the new build takes over, and the job goes on with its own workers.
    let standby = spawn(&site, &new, "coordinator --store store --http 127.0.0.1:0");
    standby.await_log("standing by");
    signal(cluster.coordinators[0].pid(), Signal::TERM);
    cluster.coordinators[0].await_exit().succeeded();
    site.await_cluster("store", |status| (status.build.to_string() == OTHER).then_some(()));
    let taken_over = cluster.await_status(&job, |status| status.state == JobState::Running);
    let before = cluster.await_status(&job, |it| it.checkpoint_superstep > Some(taken_over.superstep));

    ["w0", "w1"].into_iter().for_each(|name| add_worker_from(&mut cluster, &new, name));
    let phrases = [&format!("began with build {OURS}"), &format!("workers w0, w1 have build {OTHER}")];
    let await_pause = || await_reason(&cluster, &job, JobState::Paused, &phrases.map(String::as_str));
    await_pause();
    // A rollback for the first loss may be on its way to the log. It is there once a later entry is.
    let other = cluster.submit("checksum --input edges.tsv --output other");
    let paused = await_pause();
    let report = cluster.await_done(&other);
    assert_eq!(report.build, OTHER.parse().ok());
    let verified: Value = site.lockstep("verify checksum --input edges.tsv --output other").json();
    assert!(verified["vertices"] == report.vertices && verified["edges"] == report.edges, "{verified}");
    for log in cluster.workers.values().map(|worker| worker.log()) {
        assert!(!log.lines().any(|line| line.contains("has rank") && line.contains(&job)), "{log}");
    }
    let still = cluster.status(&job);
    assert_eq!(
        (still.state, still.attempt, still.build),
        (JobState::Paused, paused.attempt, OURS.parse().ok())
    );

    cluster.add_worker("old", "--threads 1");
    let resumed = cluster.await_status(&job, |status| status.state == JobState::Running);
    assert_eq!(names(&resumed), ["old"]);
    assert!(Some(resumed.superstep) >= before.checkpoint_superstep, "{resumed:?} started over");
}

#[test]
fn processes_whose_binary_is_replaced_start_their_children_from_the_one_that_they_run() {
    let site = site_with_edges();
    shell(&site, &format!("cp {COMMAND} lockstep")).finish().succeeded();
    let _local = spawn(&site, &site.path("lockstep"), "cluster --store store --workers 2 --http 127.0.0.1:0");
    let cluster = Cluster::new(&site, "store");
    cluster.await_workers(2);
    fs::rename(other_build(&site, Path::new(COMMAND), OTHER), site.path("lockstep")).unwrap();

    // The local cluster starts its coordinator again, and then each worker starts an executor.
    let killed = site.processes_running("coordinator")[0].pid;
    signal(killed, Signal::KILL);
    let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out --workers 2"));
    let status = cluster.await_status(&job, |status| status.state == JobState::Running);
    assert_eq!((status.attempt, status.build), (Attempt(1), OURS.parse().ok()));
    let executors = site.processes_running("execute");
    assert_eq!(executors.len(), 2);
    for executor in executors {
        let folder = PathBuf::from(format!("/proc/{}", executor.pid.as_raw_pid()));
        assert!(fs::read(folder.join("exe")).unwrap() == fs::read(COMMAND).unwrap());
        assert_eq!(fs::read_to_string(folder.join("comm")).unwrap(), "lockstep\n");
    }
}

#[test]
fn a_users_binary_needs_the_clusters_source_but_not_its_dependencies() {
    let site = site_with_edges();
    let cluster = Cluster::start(&site, 2);
    let run = |build: &str| {
        let line = format!("submit --store store --input edges.tsv --output out-{build} --alpha 0.1");
        let job =
            spawn(&site, &other_build(&site, &binary("katz"), build), &line).finish().succeeded().stdout;
        cluster.lockstep(&format!("wait {job}"))
    };
    run(OTHER)
        .exited_with(1, &[&format!("another source of Lockstep (01234567) than the workers' build {OURS}")]);
    run(&Build { dependencies: 1, ..OURS.parse().unwrap() }.to_string()).succeeded();
}

#[test]
fn a_worker_that_is_refused_for_its_protocol_is_named_too() {
    let site = site_with_edges();
    let (cluster, store) = (Cluster::start(&site, 0), site.store("store"));
    let leader = Beacon::decode(&store.get(&store.list(Beacon::FOLDER).unwrap()[0].path).unwrap()).unwrap();
    let identity = Identity::of(&Secret::read_or_create(&store).unwrap(), Tls::Auto);
    let job = cluster.submit("wcc --input edges.tsv --output out");
    let named = format!("worker odd has build {OTHER}");
    let call = || {
        let worker = Some(WorkerBuild { name: "odd".into(), build: OTHER.parse().unwrap() });
        let handshake =
            Handshake::as_client(&identity, TcpStream::connect(&leader.address).unwrap()).unwrap();
        let handshake = handshake.introducing(Introduction { version: VERSION ^ 1, worker });
        let _hung_up = (&handshake.complete(Duration::from_secs(120)).unwrap().stream).read(&mut [0]);
    };
    // A refused worker calls again and again, and the coordinator forgets one that stops.
    for line in ["status", &format!("status {job}"), "doctor"] {
        eventually(|| {
            call();
            let stdout = cluster.lockstep(line).stdout;
            stdout.contains(&named).then_some(()).ok_or(stdout)
        });
    }
    cluster.coordinators[0].await_log(&format!("worker odd was refused: its build {OTHER}"));
}

#[test]
fn a_job_that_is_open_across_an_upgrade_runs_again_and_gives_the_right_answer() {
    let site = site_with_edges();
    let new = other_build(&site, Path::new(COMMAND), OTHER);
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 600s");
    cluster.add_worker("w0", "--threads 1");
    cluster.await_workers(1);
    // The job starts on a frozen worker, so it cannot end before the upgrade.
    signal(cluster.workers["w0"].pid(), Signal::STOP);
    let job = cluster.submit("checksum --input edges.tsv --output out --workers 1");
    cluster.await_status(&job, |status| status.build.is_some());
    signal(cluster.coordinators[0].pid(), Signal::KILL);

    let leader = spawn(&site, &new, "coordinator --store store --http 127.0.0.1:0 --failure-timeout 2s");
    add_worker_from(&mut cluster, &new, "w0");
    assert_eq!(cluster.await_done(&job).build, OTHER.parse().ok());
    leader.await_log("which cannot read the job's checkpoints");
    site.lockstep("verify checksum --input edges.tsv --output out").succeeded();
}
