//! A scheduler repeats one command, with its own run id and `--retry`, until the job is done.

use lockstep_protocol::JobState;

use crate::support::own_programs::{binary, spawn};
use crate::support::{Cluster, Site, Storage, eventually, graphs, side_by_side};

/// Airflow's id for a run.
const RUN: &str = "scheduled__2031-05-04T00:00:00+00:00";

#[test]
fn a_failed_job_runs_again_under_its_id_and_one_that_is_done_is_left_alone() {
    side_by_side([Storage::Folder, Storage::Bucket], |storage| {
        let (site, bucket) = storage.site();
        let store = bucket.map_or("store".to_owned(), |bucket| format!("{bucket}/store"));
        let cluster = Cluster::new(&site, &store).with_processes(2, "--threads 1");
        let job = format!("checksum --input edges --output out --checkpoint-every 5 --job-id {RUN}");
        let (submit, retry) = (format!("submit {job}"), format!("submit {job} --retry"));
        for line in [&submit, &retry] {
            cluster.lockstep(line);
            cluster.lockstep(&format!("wait {RUN}")).exited_with(1, &["no files found"]);
        }

        site.write("edges/a.tsv", graphs::random(100, 300).tsv());
        cluster.lockstep(&submit).exited_with(1, &["no files found", "add --retry"]);
        assert!(!cluster.lockstep(&retry).succeeded().stderr.contains("earlier"));
        let report = cluster.await_done(RUN);
        site.lockstep("verify checksum --input edges --output out").succeeded();
        assert_eq!((cluster.history(RUN).first_error, report.attempt.0), (None, 1));
        assert!(0.0 < report.seconds.queued && report.seconds.queued < report.seconds.load, "{report:?}");

        cluster.lockstep(&retry).exited_with(0, &["no new job was started", "is done"]);
        assert_eq!(cluster.status(RUN), report);
        eventually(|| match site.store(&store).list("jobs").unwrap() {
            files if files.is_empty() => Ok(()),
            files => Err(format!("{files:?} are left")),
        });
    });
}

/// The cancelled run's folder is emptied once more a failure timeout after its end.
#[test]
fn a_retry_that_waits_in_the_queue_keeps_its_program() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(100, 300).tsv());
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("--failure-timeout 1s");
    let line = "submit --store store --input edges.tsv --output out --alpha 0.1 --job-id job";
    spawn(&site, &binary("katz"), line).finish().succeeded();
    cluster.lockstep("cancel job").succeeded();
    spawn(&site, &binary("katz"), &format!("{line} --retry")).finish().succeeded();
    cluster.await_status("job", |status| status.seconds.queued > 3.0);
    let shown = cluster.lockstep("status job").succeeded().stdout;
    assert!(shown.contains("queue  ") && !shown.contains("load  "), "{shown}");

    cluster.coordinators.clear();
    cluster.with_processes(1, "--threads 1").await_done("job");
}

#[test]
fn run_retries_a_job_on_its_kept_store() {
    let site = Site::new();
    let run =
        format!("run wcc --store store --input edges.tsv --output out --workers 1 --job-id {RUN} --retry");
    site.write("edges.tsv", "1 2\n3 x\n");
    site.lockstep(&run).exited_with(1, &["line 2"]);
    site.write("edges.tsv", "1 2\n3 4\n");
    site.lockstep(&format!("{run} --report report.json")).succeeded();
    assert_eq!(site.report("report.json").state, JobState::Done);
    site.lockstep("run wcc --input edges.tsv --output other --retry").exited_with(2, &["--job-id"]);
}
