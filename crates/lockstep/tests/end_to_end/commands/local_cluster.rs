//! `run`, `demo` and `cluster` see their jobs through, and leave nothing behind however they end.

use std::io;

use lockstep_protocol::{JobState, JobStatus};

use crate::support::{Cluster, ENDLESS, Hold, Process, Signal, Site, eventually, graphs, signal};

const LONG_JOB: &str = "checksum --iterations 2000 --input edges.tsv --output out";

fn site_with_edges() -> Site {
    with_edges(Site::new())
}

fn with_edges(site: Site) -> Site {
    site.write("edges.tsv", graphs::random(500, 4_000).tsv());
    site
}

/// A test's signals mostly strike [`LONG_JOB`] while it computes. If they are late, it waits for them near its end.
fn site_with_hold() -> (Site, Hold) {
    let hold = Hold::before(1900);
    (with_edges(hold.site()), hold)
}

/// Kills the coordinator, and returns once another has taken over the running job.
fn lose_coordinator(site: &Site) {
    let killed = site.processes_running("coordinator")[0].pid;
    signal(killed, Signal::KILL);
    eventually(|| {
        let is_replaced = site.processes_running("coordinator").iter().any(|it| it.pid != killed);
        is_replaced.then_some(()).ok_or("no new coordinator".into())
    });
    await_job(site, |job| job.state == JobState::Running);
}

/// Processes and temporary files.
fn leftovers(site: &Site) -> Result<(), String> {
    let (processes, files) = (site.processes(), site.names_in("tmp"));
    if processes.is_empty() && files.is_empty() { Ok(()) } else { Err(format!("{processes:?} {files:?}")) }
}

fn await_job(site: &Site, wanted: impl Fn(&JobStatus) -> bool) {
    let store = eventually(|| {
        let coordinator = site.processes_running("coordinator").pop().ok_or("no coordinator")?;
        Ok(coordinator.option("--store").unwrap().to_owned())
    });
    site.await_cluster(&store, |cluster| cluster.jobs.iter().any(&wanted).then_some(()));
}

/// Returns once the job is computing.
fn start_run(site: &Site, job: &str) -> Process {
    let run = site.spawn(&format!("run {job} --workers 3 --report report.json"));
    await_job(site, |job| job.superstep > 0);
    run
}

fn start_endless_run(site: &Site) -> Process {
    start_run(site, &format!("{ENDLESS} --input edges.tsv --output out"))
}

/// Also asserts that no claim or staged part is left beside the folder.
#[track_caller]
fn assert_output_folder_is_usable(site: &Site) {
    site.lockstep("run wcc --input edges.tsv --output out --workers 2 --report report.json").succeeded();
    site.lockstep("verify wcc --input edges.tsv --output out").succeeded();
    assert_eq!(site.names_in("."), ["edges.tsv", "out", "report.json", "tmp"]);
}

#[test]
fn run_says_where_the_time_went_and_prints_no_result() {
    let site = site_with_edges();
    let outcome = site.lockstep("run pagerank --input edges.tsv --output out --report report.json");
    let outcome = outcome.exited_with(0, &["is done in", "load", "compute", "write", "4,000 edges"]);
    assert_eq!(leftovers(&site), Ok(()));
    assert_eq!(outcome.stdout, "");
    assert!(
        ["WARN", "INFO", "\x1b", "\r"].iter().all(|noise| !outcome.stderr.contains(noise)),
        "{outcome:?}"
    );
    assert_eq!(site.report("report.json").state, JobState::Done);
    site.lockstep("verify pagerank --input edges.tsv --output out").succeeded();
    site.lockstep("verify pagerank --input edges.tsv --output out --iterations 3").exited_with(1, &["wrong"]);
}

#[test]
fn a_run_that_fails_writes_its_report_and_leaves_nothing() {
    let site = site_with_edges();
    for (job, phrase) in
        [("wcc --input missing.tsv", "missing.tsv"), ("sssp --source 999 --input edges.tsv", "999")]
    {
        site.lockstep(&format!("run {job} --output out --workers 2 --report report.json"))
            .exited_with(1, &[phrase]);
        assert_eq!(leftovers(&site), Ok(()));
        let report = site.report("report.json");
        assert!(report.state == JobState::Failed && report.reason.unwrap().contains(phrase));
    }
    assert_output_folder_is_usable(&site);
}

#[test]
fn a_run_whose_processes_cannot_serve_fails_with_their_reason() {
    let site = site_with_edges();
    for option in ["--store edges.tsv/store", "--scratch edges.tsv/scratch"] {
        let outcome = site.lockstep(&format!("run wcc --input edges.tsv --output out --workers 2 {option}"));
        outcome.exited_with(1, &["edges.tsv/s"]);
        assert_eq!(leftovers(&site), Ok(()));
    }
}

#[test]
fn ctrl_c_or_sigterm_cancels_the_job_and_leaves_nothing() {
    for signal in [Signal::INT, Signal::TERM] {
        let site = site_with_edges();
        let run = start_endless_run(&site);
        assert_eq!(site.processes_running("execute").len(), 3);
        run.signal_group(signal);
        run.finish().exited_with(1, &["cancelled"]);
        assert_eq!(leftovers(&site), Ok(()));
        assert_eq!(site.report("report.json").state, JobState::Cancelled);
        assert_eq!(site.names_in("."), ["edges.tsv", "report.json", "tmp"]);
        assert_output_folder_is_usable(&site);
    }
}

#[test]
fn sigkill_leaves_nothing_not_even_a_frozen_worker() {
    let site = site_with_edges();
    let run = start_endless_run(&site);
    for command in ["worker", "execute"] {
        signal(site.processes_running(command)[0].pid, Signal::STOP);
    }
    run.signal_group(Signal::KILL);
    eventually(|| leftovers(&site));
    assert_output_folder_is_usable(&site);
}

#[test]
fn run_goes_on_without_a_killed_worker() {
    let (site, hold) = site_with_hold();
    let run = start_run(&site, LONG_JOB);
    signal(site.processes_running("worker")[0].pid, Signal::KILL);
    hold.release();
    run.finish().succeeded();
    assert_eq!(site.report("report.json").workers.len(), 2);
    site.lockstep(&format!("verify {LONG_JOB}")).succeeded();
}

#[test]
fn run_replaces_workers_rather_than_stay_paused() {
    let (site, hold) = site_with_hold();
    let run = start_run(&site, LONG_JOB);
    site.processes_running("worker").iter().for_each(|worker| signal(worker.pid, Signal::KILL));
    hold.release();
    run.finish().succeeded();
    assert!(site.report("report.json").attempt.0 > 1);
    site.lockstep(&format!("verify {LONG_JOB}")).succeeded();
}

#[test]
fn run_restarts_a_killed_coordinator() {
    let (site, hold) = site_with_hold();
    let run = start_run(&site, LONG_JOB);
    lose_coordinator(&site);
    hold.release();
    run.finish().exited_with(0, &["lost the coordinator"]);
    assert_eq!(leftovers(&site), Ok(()));
    site.lockstep(&format!("verify {LONG_JOB}")).succeeded();
}

/// Starts `lockstep run` in place of a shell that has first run `prelude`.
fn run_after(site: &Site, prelude: &str, job: &str) -> Process {
    let mut command = site.program("bash");
    command.args([
        "-c",
        &format!("{prelude}; exec \"$0\" run {job} --workers 3"),
        env!("CARGO_BIN_EXE_lockstep"),
    ]);
    Process::spawn(command)
}

#[test]
fn run_does_not_wait_for_a_child_that_it_has_inherited() {
    let site = site_with_edges();
    run_after(&site, "exec 2> >(cat > run.log)", "wcc --input edges.tsv --output out").finish().succeeded();
    assert!(site.names_in("tmp").is_empty());
}

#[test]
fn run_restarts_a_killed_coordinator_although_its_parent_ignored_sigchld() {
    let (site, hold) = site_with_hold();
    let run = run_after(&site, "trap '' CHLD", LONG_JOB);
    await_job(&site, |job| job.superstep > 0);
    lose_coordinator(&site);
    hold.release();
    run.finish().exited_with(0, &["lost the coordinator"]);
}

#[test]
fn a_killed_run_on_a_lasting_store_resumes_under_its_job_id() {
    let (site, hold) = site_with_hold();
    let job = format!("{LONG_JOB} --store store --job-id nightly --checkpoint-every 100");
    let run = start_run(&site, &job);
    await_job(&site, |job| job.checkpoint_superstep.is_some());
    run.signal_group(Signal::KILL);
    eventually(|| leftovers(&site));
    hold.release();

    site.lockstep(&format!("run {job} --workers 3 --report report.json")).succeeded();
    assert!(site.report("report.json").attempt.0 > 1);
    site.lockstep(&format!("verify {LONG_JOB}")).succeeded();
}

#[test]
fn a_closed_pipe_does_not_stop_a_run() {
    let site = site_with_edges();
    for line in
        ["run wcc --input edges.tsv --output out --workers 2", "verify wcc --input edges.tsv --output out"]
    {
        let (reader, writer) = io::pipe().unwrap();
        drop(reader);
        let mut command = site.command(line);
        command.env("LOCKSTEP_LOG", "debug").stdout(writer.try_clone().unwrap()).stderr(writer);
        assert_eq!(command.status().unwrap().code(), Some(0), "{line}");
    }
}

#[test]
fn cluster_passes_its_options_on_and_serves_jobs_until_it_is_stopped() {
    for (signal, code) in [(Signal::INT, Some(0)), (Signal::KILL, None)] {
        let site = site_with_edges();
        let cluster = Cluster::new(&site, "store");
        let parent = cluster.spawn("cluster --workers 3 --threads 2 --memory 600MiB --failure-timeout 90s");
        cluster.await_workers(3);
        let worker = site.await_cluster("store", |status| status.workers.first().cloned());
        assert_eq!((worker.threads, worker.memory_bytes), (2, 600 << 20));
        assert_eq!(site.processes_running("coordinator")[0].option("--failure-timeout"), Some("1m 30s"));

        assert_eq!(cluster.check("pagerank --input edges.tsv", "").workers.len(), 3);
        let job = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output out"));
        cluster.await_status(&job, |status| status.superstep > 0);
        parent.signal_group(signal);
        assert_eq!(parent.finish().code, code);
        eventually(|| leftovers(&site));
    }
}

#[test]
fn the_demo_shows_ten_pages_by_falling_rank() {
    let site = Site::new();
    let table = site.lockstep("demo").succeeded().stdout;
    let rank = |row: &str| row.split_whitespace().nth(1).unwrap().parse().unwrap();
    let ranks: Vec<f64> = table.lines().skip(1).map(rank).collect();
    assert!(ranks.len() == 10 && ranks.is_sorted_by(|one, next| one >= next) && ranks[9] > 0.0, "{table}");
    assert_eq!((leftovers(&site), site.names_in(".")), (Ok(()), vec!["tmp".into()]));
}
