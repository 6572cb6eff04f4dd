//! What a bucket's provider does every day: it lets a token expire, throttles, and leaves a request unanswered.

use std::time::Duration;
use std::{fs, thread};

use lockstep_protocol::JobState;
use lockstep_testkit::{S3Server, Stall};

use crate::support::network_rig::Target;
use crate::support::storage_rig::*;
use crate::support::{Cluster, Process, Storage, eventually, graphs};

#[test]
fn a_run_whose_token_expires_ends_with_that_reason_and_the_same_command_finishes_its_job() {
    for is_store_in_bucket in [false, true] {
        let ((site, bucket), tap) = (Storage::Bucket.site(), Tap::new(Storage::Bucket));
        let bucket = bucket.unwrap();
        let store = if is_store_in_bucket { format!("{bucket}/store") } else { "store".to_owned() };
        site.write("edges.tsv", graphs::random(100, 300).tsv());
        let question = format!("checksum --iterations 30 --input edges.tsv --output {bucket}/out");
        let line = format!(
            "run {question} --workers 2 --threads 1 --store {store} --job-id job --checkpoint-every 10"
        );
        // SeaweedFS knows no session tokens, so the proxy gives Azure's words for a signature that has expired.
        let expiry = "AuthenticationFailed</Code><AuthenticationErrorDetail>Signed expiry time<Code>";
        let mut command = site.command(&line);
        command.envs(tap.bucket_env());
        tap.hold_writes("/part-");
        let run = Process::spawn(command);
        tap.await_struck("/part-");
        tap.proxy().answer_with(403, expiry, |_| true);
        tap.proxy().hold_requests(|_| false);
        run.finish().exited_with(1, &["the credentials have expired", "the same command resumes it"]);

        // A store that stayed in reach has all of the work, so the input is not needed again.
        let away = site.path(if is_store_in_bucket { "edges.tsv" } else { "away" });
        fs::rename(site.path("edges.tsv"), &away).unwrap();
        site.lockstep(&line).succeeded();
        fs::rename(&away, site.path("edges.tsv")).unwrap();
        site.lockstep(&format!("verify {question}")).succeeded();
    }
}

#[test]
fn an_open_job_that_is_submitted_again_reads_none_of_its_input_and_still_notices_a_change() {
    let ((site, bucket), tap) = (Storage::Bucket.site(), Tap::new(Storage::Bucket));
    let bucket = bucket.unwrap();
    let write = |part: u32, row: &str| {
        site.store(&bucket).put(&format!("in/part-{part}.csv"), format!("src,dst\n{row}\n").into()).unwrap()
    };
    (0..4).for_each(|part| write(part, "1,2"));
    let cluster = Cluster::start(&site, 0);
    for (id, retry) in [("plain", ""), ("retried", "--retry")] {
        let line = format!("submit wcc --input {bucket}/in --output {id} --job-id {id} {retry}");
        cluster.lockstep(&line).succeeded();
        cluster.spawn_in(&line, &tap.bucket_env()).finish().exited_with(0, &["is an earlier job"]);
        write(3, &format!("1,{}", id.len()));
        cluster.spawn_in(&line, &tap.bucket_env()).finish().exited_with(1, &["its input has changed"]);
    }
    let requests = tap.proxy().requests();
    assert!(!requests.is_empty() && !requests.iter().any(|it| it.contains("/in/part-")), "{requests:?}");
}

#[test]
fn a_worker_that_is_throttled_in_all_that_it_asks_stays_in_its_job() {
    in_each([BUCKET], |rig| {
        let tap = Tap::new(rig.storage);
        rig.start("--failure-timeout 2s", 2);
        rig.add_worker_through(&tap, "throttled");
        rig.cluster.await_workers(3);
        tap.proxy().answer_with(503, "SlowDown", |_| true);
        let job = rig.submit("--workers 3");
        job.until_reason(JobState::Paused, "SlowDown");
        // A worker that cannot reach the job's files is evicted after twelve failure timeouts.
        thread::sleep(Duration::from_secs(30));
        tap.heal();
        let report = rig.finish(&job);
        assert_eq!((report.attempt.0, report.workers.len()), (1, 3), "{report:?}");
    });
}

/// Each stall outlasts the job, and what was held then reaches the bucket.
#[test]
fn a_job_outruns_stalled_requests_and_a_lost_worker_and_its_output_outlasts_their_arrival() {
    let cases = [
        ["/part-00000", "/success-"],
        ["partNumber=", ".parquet?uploadId="],
        [CHECKPOINTS, "_SUCCESS?uploadId="],
        [GRAPH, "/claim-"],
    ];
    in_each_case(cases.map(|it| (BUCKET, it)), |rig, fragments| {
        rig.start("", 3);
        for (tap, fragment) in [&rig.worker_tap, &rig.coordinator_tap].into_iter().zip(fragments) {
            let is_write = |line: &str| line.starts_with("PUT") || line.starts_with("POST");
            tap.proxy().stall_next(Stall::Request, move |line| is_write(line) && line.contains(fragment));
        }
        let job = rig.submit("--workers 3 --checkpoint-every 3");
        job.until_checkpoint();
        rig.kill_worker("w1");
        rig.finish(&job);
        assert!(rig.taps().iter().all(|tap| tap.proxy().has_stalled()));
        let published = job.output.now();
        rig.taps().iter().for_each(|tap| tap.heal());
        thread::sleep(Duration::from_secs(1));
        assert!(job.output.now() == published);
        rig.cluster.site.lockstep(&format!("verify {}", rig.question("out"))).succeeded();
        job.output.assert_sound();
    });
}

/// The writes of a job that must leave nothing if they come late.
const WRITES_AT_THE_END: [(&str, &str); 6] = [
    ("PUT", "/part-00000"),
    ("PUT", "begun.lockstep-upload-"),
    ("PUT", ".parquet.lockstep-upload-"),
    ("POST", ".parquet?uploads"),
    ("POST", lockstep_store::outputs::WITNESS_PREFIX),
    ("PUT", "/success-"),
];

#[test]
fn a_write_that_reaches_the_bucket_late_leaves_nothing_behind() {
    let cases = [false, true].into_iter().flat_map(|is_local| WRITES_AT_THE_END.map(|it| (is_local, it)));
    crate::support::side_by_side(cases, |(is_local, (method, fragment))| {
        let ((site, bucket), tap) = (Storage::Bucket.site(), Tap::new(Storage::Bucket));
        let bucket = bucket.unwrap();
        tap.proxy().stall_next(Stall::Request, move |it| it.starts_with(method) && it.contains(fragment));
        let question = format!("wcc --input generated:chain?length=1000 --output {bucket}/out");
        let (job, mut cluster) =
            (format!("{question} --workers 2 --min-workers 2"), Cluster::new(&site, "store"));
        let command = if is_local {
            cluster.spawn_in(&format!("run {job} --threads 1"), &tap.bucket_env())
        } else {
            cluster.add_coordinator_in("c0", "--failure-timeout 3s", &tap.bucket_env());
            ["w0", "w1"]
                .into_iter()
                .for_each(|it| cluster.add_worker_in(it, "--threads 1", &tap.bucket_env()));
            cluster.spawn(&format!("wait {}", cluster.submit(&job)))
        };
        eventually(|| tap.proxy().has_stalled().then_some(()).ok_or(format!("no {method} of {fragment}")));
        // A job that overtakes the write has by then been done for more than a failure timeout.
        thread::sleep(Duration::from_secs(10));
        tap.heal();
        command.finish().succeeded();
        thread::sleep(Duration::from_secs(1));
        eventually(|| {
            let staged = site.store(&bucket).list(".out.lockstep").unwrap();
            let uploads = S3Server::shared().incomplete_uploads(&bucket);
            (staged.is_empty() && uploads == 0)
                .then_some(())
                .ok_or(format!("{staged:?} and {uploads} uploads"))
        });
        site.lockstep(&format!("verify {question}")).succeeded();
    });
}

/// A server that copies no pieces gets plain copies, as Google and Azure do.
#[test]
fn a_folder_is_not_used_again_while_a_lost_leaders_copy_may_still_reach_it() {
    let ((site, bucket), tap) = (Storage::Bucket.site(), Tap::new(Storage::Bucket));
    let (bucket, mut cluster) = (bucket.unwrap(), Cluster::new(&site, "store"));
    tap.proxy().answer_with(501, "NotImplemented", |line| line.contains("/out/_SUCCESS?partNumber"));
    tap.proxy().stall_next(Stall::Request, |line| line.starts_with("PUT") && line.contains("/_SUCCESS "));
    cluster.add_coordinator_in("c0", "", &tap.bucket_env());
    cluster.add_worker("w0", "--threads 1");
    let question = format!("wcc --input generated:chain?length=1000 --output {bucket}/out");
    let job = cluster.submit(&question);
    eventually(|| tap.proxy().has_stalled().then_some(()).ok_or("no marker was copied".to_owned()));
    cluster.kill("c0", Target::Parent);
    cluster.add_coordinator_in("c1", "", &[]);
    cluster.await_done(&job);
    site.lockstep(&format!("verify {question}")).succeeded();

    let store = site.store(&bucket);
    store.delete_folder("out").unwrap();
    let refusal = ["may still get a file of an earlier job", ".out.lockstep/unanswered-*"];
    cluster.lockstep(&format!("submit {question}")).exited_with(1, &refusal);
    tap.reset();
    store.delete_folder(".out.lockstep").unwrap();
    cluster.await_done(&cluster.submit(&question));
    site.lockstep(&format!("verify {question}")).succeeded();
}

/// Only the reply names the upload, so it is left to the bucket's lifecycle rule.
#[test]
fn a_lost_reply_to_the_start_of_an_upload_leaves_only_that_upload_behind() {
    for lost in [0, 1] {
        let ((site, bucket), tap) = (Storage::Bucket.site(), Tap::new(Storage::Bucket));
        let bucket = bucket.unwrap();
        tap.proxy().swallow_replies(lost, |line| line.starts_with("POST") && line.contains("/out/part-"));
        let mut cluster = Cluster::new(&site, "store");
        cluster.add_coordinator("");
        // A job's first part is staged without an upload, so it takes two workers.
        ["w0", "w1"]
            .into_iter()
            .for_each(|name| cluster.add_worker_in(name, "--threads 1", &tap.bucket_env()));
        let question = format!("wcc --input generated:chain?length=1000 --output {bucket}/out");
        cluster.await_done(&cluster.submit(&format!("{question} --workers 2 --min-workers 2")));
        site.lockstep(&format!("verify {question}")).succeeded();
        assert_eq!(tap.proxy().replies_left_to_swallow(), 0);
        assert_eq!(S3Server::shared().incomplete_uploads(&bucket), lost);
    }
}
