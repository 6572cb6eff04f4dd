//! A thread or a process that cannot be started gives a clear error, or costs only time.

use std::path::PathBuf;
use std::sync::LazyLock;

use lockstep_testkit::S3Server;

use crate::support::storage_rig::build_shim;
use crate::support::{Cluster, Site, graphs, own_programs, side_by_side};

const JOB: &str = "wcc --input edges.tsv --output out";

static SHIM: LazyLock<PathBuf> = LazyLock::new(|| build_shim("commands/refusal.c"));

/// `refusal.c` describes the rule.
fn site_that_refuses(rule: &str, mut env: Vec<(String, String)>) -> Site {
    env.extend([("LD_PRELOAD".into(), SHIM.display().to_string()), ("REFUSAL".into(), rule.into())]);
    let site = Site::with_env(env);
    site.write("edges.tsv", graphs::random(50, 100).tsv());
    site
}

#[test]
fn a_run_ends_rightly_or_says_why_not_whichever_thread_does_not_start() {
    let threads =
        [("run", 6), ("sweep", 2), ("coordinator", 6), ("inspect", 2), ("worker", 4), ("execute", 5)];
    let first = threads.into_iter().flat_map(|(command, count)| (1..=count).map(move |nth| (command, nth)));
    side_by_side(first.chain([("coordinator", 30)]), |(command, nth)| {
        let site = site_that_refuses(&format!("{command} thread {nth}"), Vec::new());
        let outcome = site.lockstep(&format!("run {JOB} --workers 1 --threads 2"));
        assert!(site.path("refused").exists());
        match outcome.code {
            Some(0) => site.lockstep(&format!("verify {JOB}")).succeeded(),
            _ => outcome.exited_with(1, &["cannot start a thread"]),
        };
    });
}

#[test]
fn a_process_whose_first_request_to_a_bucket_finds_no_thread_goes_on_to_use_the_bucket() {
    // A coordinator cannot do without the threads that precede the bucket's, so the test notices if their number changes.
    const BUCKETS_FIRST: usize = 4;
    side_by_side([BUCKETS_FIRST - 1, BUCKETS_FIRST], |nth| {
        let site = site_that_refuses(&format!("coordinator thread {nth}"), S3Server::shared().env());
        let coordinator = site.spawn(&format!("coordinator --store {}", S3Server::shared().new_bucket_url()));
        match nth {
            BUCKETS_FIRST => coordinator.await_log("leading in term 1"),
            _ => _ = coordinator.finish().exited_with(1, &["cannot start a thread"]),
        }
        assert!(site.path("refused").exists());
    });
}

#[test]
fn a_worker_that_cannot_start_a_users_binary_does_not_fail_the_job() {
    let site = site_that_refuses("execute process 1", Vec::new());
    let cluster = Cluster::start(&site, 2);
    let line =
        "submit --store store --input edges.tsv --output out --alpha 0.01 --iterations 2 --min-workers 1";
    let job = own_programs::spawn(&site, &own_programs::binary("katz"), line).finish().succeeded().stdout;
    cluster.await_done(job.trim());
    assert!(site.path("refused").exists());
}
