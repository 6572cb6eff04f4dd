//! A program that goes wrong fails its own job, once, and says where. Nothing else is taken for that.

use std::time::Duration;
use std::{fs, thread};

use lockstep_protocol::{Attempt, JobState};
use rustix::process::Pid;

use crate::support::graphs::{self, Graph};
use crate::support::own_programs::{binary, spawn};
use crate::support::{Cluster, Signal, Site, eventually, side_by_side, signal};

const ENGINES: [&str; 2] = ["--strict", ""];

/// Its ids are not its indices, and the faulty vertex is in neither the first shard nor the first worker.
fn site() -> Site {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(3000).renamed(|id| id * 7).tsv());
    site
}

fn submit(cluster: &Cluster, options: &str) -> String {
    let line = format!("submit --store store --input edges.tsv --output out --at 19439 {options}");
    spawn(&cluster.site, &binary("faulty"), &line).finish().succeeded().stdout.trim().into()
}

/// Returns the executor that has come to the vertex.
fn await_lingering(site: &Site) -> Pid {
    let path = site.path("lingering");
    let read = || fs::read_to_string(&path).ok()?.strip_suffix('\n')?.parse().ok();
    let pid = eventually(|| read().ok_or("no call lingers".into()));
    fs::remove_file(&path).unwrap();
    Pid::from_raw(pid).unwrap()
}

/// One in which a pause of some seconds costs no worker.
fn cluster_with_long_timeout(site: &Site, workers: usize) -> Cluster {
    let mut cluster = Cluster::new(site, "store");
    cluster.add_coordinator("--failure-timeout 60s");
    (0..workers).for_each(|number| cluster.add_worker(&format!("w{number}"), "--threads 1"));
    cluster.await_workers(workers);
    cluster
}

#[test]
fn a_program_that_goes_wrong_fails_its_own_job_with_the_vertex_and_the_superstep() {
    let faults = [
        ("panic", "panicked at vertex 19439 in superstep 1: as asked"),
        ("segfault", "a segmentation fault or a stack overflow at vertex 19439 in superstep 1"),
        ("overflow", "a segmentation fault or a stack overflow at vertex 19439 in superstep 1"),
        ("abort", "aborted at vertex 19439 in superstep 1"),
        ("exit", "called exit at vertex 19439 in superstep 1"),
        ("spin --vertex-timeout 300ms", "did not return within 300ms at vertex 19439 in superstep 1"),
        ("sleep --vertex-timeout 300ms", "did not return within 300ms at vertex 19439 in superstep 1"),
        ("allocate", "ran out of its worker's 512 MiB of memory at vertex 19439 in superstep 1"),
        ("abort-at-start", "aborted while the job was loading"),
    ];
    side_by_side(ENGINES, |engine| {
        let site = site();
        let cluster = Cluster::new(&site, "store").with_processes(2, "--threads 2 --memory 512MiB");
        for (fault, phrase) in faults {
            let job = submit(&cluster, &format!("--fault {fault} {engine}"));
            let status = cluster.await_status(&job, |status| status.state == JobState::Failed);
            assert!(status.reason.as_ref().unwrap().contains(phrase), "{fault}: {status:?}");
            let is_crash = phrase.contains("segmentation fault") || phrase.contains("aborted");
            assert_eq!(status.attempt, Attempt(if is_crash { 2 } else { 1 }), "{fault}");
        }
        assert_eq!(cluster.check("checksum --input edges.tsv", "").workers.len(), 2);
    });
}

#[test]
fn a_crash_fails_the_job_only_if_it_recurs_on_another_machine() {
    let site = site();
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 60s");
    for machine in ["a", "b"] {
        cluster.add_worker(machine, &format!("--threads 1 --machine {machine}"));
    }
    cluster.await_workers(2);
    let faults = [
        ("abort", "aborted"),
        ("segfault", "or a stack overflow"),
        ("overflow", "or a stack overflow"),
        #[cfg(target_arch = "x86_64")]
        ("trap", "an illegal instruction"),
        #[cfg(target_arch = "x86_64")]
        ("unknown-instruction", "an illegal instruction"),
        ("bus-error", "a bus error"),
        ("lost-code", "a bus error"),
    ];
    for (fault, phrase) in faults {
        let job = submit(&cluster, &format!("--workers 1 --fault {fault}"));
        let status = cluster.await_status(&job, |status| status.state == JobState::Failed);
        assert!(status.reason.as_ref().unwrap().contains(&format!("{phrase} at vertex 19439")), "{status:?}");
        assert_eq!(status.attempt, Attempt(2), "{fault}");
    }
    for fault in ["lost-code-once", "segfault-once"] {
        let job = submit(&cluster, &format!("--workers 1 --fault {fault}"));
        assert_eq!(cluster.await_done(&job).attempt, Attempt(2), "{fault}");
        fs::remove_dir_all(site.path("out")).unwrap();
    }
}

#[test]
fn a_program_that_hangs_outside_the_calls_of_its_vertices_fails_its_job_too() {
    let places = [
        ("new", "setting itself up within 300ms while the job was loading"),
        ("combiner --strict", "encoding, decoding, a combiner or along_edge within 300ms"),
        ("aggregator", "an aggregator within 300ms in superstep 0"),
        ("aggregator --strict", "an aggregator within 300ms in superstep 0"),
        ("describe", "an aggregator within 300ms"),
        ("encode --checkpoint-every 1", "encoding, decoding, a combiner or along_edge within 300ms"),
        ("drop", "a destructor within 300ms while the job was loading"),
        ("columns", "writing its values within 300ms"),
    ];
    let site = site();
    let cluster = Cluster::start(&site, 2);
    for (place, phrase) in places {
        let job = submit(&cluster, &format!("--fault none --vertex-timeout 300ms --stuck-in {place}"));
        let status = cluster.await_status(&job, |status| status.state == JobState::Failed);
        assert!(status.reason.as_ref().unwrap().contains(phrase), "{place}: {status:?}");
    }
}

#[test]
fn a_program_that_hangs_in_a_restore_fails_its_job() {
    let site = site();
    let cluster = Cluster::new(&site, "store").with_processes(1, "--threads 1");
    let job =
        submit(&cluster, "--fault stay-awake --stuck-in decode --checkpoint-every 1 --vertex-timeout 1s");
    cluster.await_status(&job, |status| status.checkpoint_superstep > Some(0));
    signal(site.processes_running("execute")[0].pid, Signal::KILL);
    let status = cluster.await_status(&job, |status| status.state == JobState::Failed);
    assert!(status.reason.as_ref().unwrap().contains("did not return from encoding, decoding"), "{status:?}");
}

#[test]
fn a_program_whose_values_hang_as_an_attempt_drops_them_fails_its_job() {
    let site = site();
    let mut cluster = Cluster::new(&site, "store").with_processes(2, "--threads 1");
    let options = "--workers 2 --min-workers 1 --checkpoint-every 0 --vertex-timeout 1s";
    let job = submit(&cluster, &format!("--fault stay-awake --stuck-in drop-value {options}"));
    cluster.await_status(&job, |status| status.superstep > 1);
    cluster.workers.pop_first();
    let status = cluster.await_status(&job, |status| status.state == JobState::Failed);
    assert!(status.reason.as_ref().unwrap().contains("did not return from a destructor"), "{status:?}");
}

#[test]
fn a_users_binary_that_is_killed_within_a_call_is_recovered() {
    side_by_side([Signal::KILL, Signal::SEGV, Signal::ABORT], |kill| {
        let site = site();
        let cluster = Cluster::start(&site, 1);
        let job = submit(&cluster, "--fault linger");
        signal(await_lingering(&site), kill);
        await_lingering(&site);
        site.write("go-on", "");
        assert_eq!(cluster.await_done(&job).attempt, Attempt(2));
    });
}

#[test]
fn a_users_binary_outlasts_the_sigterm_that_is_meant_for_its_worker() {
    let site = site();
    let cluster = cluster_with_long_timeout(&site, 1);
    let job = submit(&cluster, "--fault linger");
    signal(await_lingering(&site), Signal::TERM);
    site.write("go-on", "");
    assert_eq!(cluster.await_done(&job).attempt, Attempt(1));
}

#[test]
fn a_pause_within_a_call_does_not_count_towards_its_time_limit() {
    let site = site();
    let cluster = cluster_with_long_timeout(&site, 1);
    let job = submit(&cluster, "--fault linger --vertex-timeout 2s");
    let executor = await_lingering(&site);
    // The guard looks at the call both before the pause and after it.
    for (next, millis) in [(Signal::STOP, 100), (Signal::CONT, 2500)] {
        thread::sleep(Duration::from_millis(millis));
        signal(executor, next);
    }
    thread::sleep(Duration::from_millis(100));
    site.write("go-on", "");
    assert_eq!(cluster.await_done(&job).attempt, Attempt(1));
}

#[test]
fn a_call_that_waits_for_a_paused_peer_is_not_taken_for_stuck() {
    let site = site();
    let to_the_peer = Graph(vec![(19439, 0); 30]);
    site.write("edges.tsv", graphs::chain(3000).renamed(|id| id * 7).and(to_the_peer).tsv());
    let cluster = cluster_with_long_timeout(&site, 2);
    // That is 24 MB, which no socket holds.
    let job = submit(&cluster, "--fault linger --then-send 100000 --no-combiner --vertex-timeout 2s");
    let sender = await_lingering(&site);
    let peer = site.processes_running("execute").iter().find(|it| it.pid != sender).unwrap().pid;
    signal(peer, Signal::STOP);
    site.write("go-on", "");
    thread::sleep(Duration::from_secs(3));
    signal(peer, Signal::CONT);
    assert_eq!(cluster.await_done(&job).attempt, Attempt(1));
}

#[test]
fn a_program_finds_its_standard_input_empty() {
    let site = site();
    let cluster = cluster_with_long_timeout(&site, 1);
    let job = submit(&cluster, "--fault read-input");
    cluster.lockstep(&format!("wait {job}")).succeeded();
}
