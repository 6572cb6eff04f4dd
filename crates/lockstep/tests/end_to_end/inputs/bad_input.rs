//! Bad input gets a clear error, exit code 1 and no output, and the cluster serves the next job.

use std::fs;

use lockstep_protocol::JobState;

use crate::support::graphs::{self, gzip, zstd};
use crate::support::{Cluster, ENDLESS, Site};

const GOOD_JOB: &str = "checksum --input good.tsv";

fn good_edges() -> String {
    graphs::random(1_000, 20_000).tsv()
}

fn start(site: &Site) -> Cluster {
    site.write("good.tsv", good_edges());
    Cluster::start(site, 3)
}

/// The job may be refused at once, or fail later.
#[track_caller]
fn assert_rejected(cluster: &Cluster, job: &str, phrases: &[&str]) {
    let mut outcome = cluster.lockstep(&format!("submit {job}"));
    if outcome.code == Some(0) {
        outcome = cluster.lockstep(&format!("wait {} --report failed.json", outcome.stdout));
        let report = cluster.site.report("failed.json");
        assert!(report.state == JobState::Failed && report.reason.is_some(), "{report:?}");
    }
    assert_eq!(outcome.exited_with(1, phrases).stdout, "");
}

/// The next job takes every worker, and the very folder that the bad one had claimed.
#[track_caller]
fn assert_fails_harmlessly(cluster: &Cluster, question: &str, phrases: &[&str]) {
    assert_rejected(cluster, &format!("{question} --output out"), phrases);
    assert_eq!(cluster.site.names_in("out"), [""; 0]);
    cluster.check_into("out", GOOD_JOB, "--workers 3");
    fs::remove_dir_all(cluster.site.path("out")).unwrap();
}

#[test]
fn a_bad_line_is_named_by_file_and_number() {
    let site = Site::new();
    let cluster = start(&site);
    for (program, line, phrase) in [
        ("pagerank", "12\tbanana\t1", "banana"),
        ("pagerank", "12", "target"),
        ("wcc", "18446744073709551616\t1\t1", "18446744073709551616"),
        ("wcc", "-9223372036854775809\t1\t1", "-9223372036854775809"),
        ("sssp --source 1", "1\t2\t-0.5", "negative"),
        ("sssp --source 1", "1\t2\tNaN", "NaN"),
    ] {
        site.write("bad.tsv", format!("{0}{line}\n{0}", good_edges()));
        assert_fails_harmlessly(
            &cluster,
            &format!("{program} --input bad.tsv"),
            &["bad.tsv, line 20001", phrase],
        );
    }
}

#[test]
fn a_source_must_be_a_vertex() {
    let site = Site::new();
    assert_fails_harmlessly(&start(&site), "sssp --source 777777 --input good.tsv", &["777777", "vertex"]);
}

#[test]
fn an_input_must_exist_and_have_an_edge() {
    let site = Site::new();
    let cluster = start(&site);
    site.write("empty.tsv", "");
    site.write("comments.tsv", "# nothing but\n# comments\n");
    site.write("empty.tsv.gz", gzip(""));
    fs::create_dir(site.path("hollow")).unwrap();
    for input in ["missing.tsv", "missing-*.tsv", "hollow", "empty.tsv", "comments.tsv", "empty.tsv.gz"] {
        assert_fails_harmlessly(&cluster, &format!("pagerank --input {input}"), &[input]);
    }
    assert_fails_harmlessly(&cluster, "wcc --input good.tsv --vertices missing.txt", &["missing.txt"]);
}

#[test]
fn a_truncated_file_is_not_taken_for_a_shorter_one() {
    let site = Site::new();
    let cluster = start(&site);
    site.lockstep("generate web --scale 10 --format parquet --output whole").succeeded();
    let parquet = fs::read(site.path("whole/part-00000.parquet")).unwrap();
    for (name, whole) in
        [("cut.gz", gzip(&good_edges())), ("cut.zst", zstd(&good_edges())), ("cut.parquet", parquet)]
    {
        for kept_bytes in [whole.len() / 2, whole.len() - 1] {
            site.write(name, &whole[..kept_bytes]);
            assert_fails_harmlessly(&cluster, &format!("wcc --input {name}"), &[name, "truncated"]);
        }
    }
}

#[test]
fn a_missing_column_is_named_beside_those_that_exist() {
    let site = Site::new();
    site.write("named.csv", "from,to\n1,2\n");
    assert_fails_harmlessly(&start(&site), "wcc --input named.csv --columns from,onto", &["onto", "from"]);
}

#[test]
fn an_output_folder_that_is_not_empty_is_left_alone() {
    let site = Site::new();
    let cluster = start(&site);
    site.write("taken/precious.txt", "mine");
    assert_rejected(&cluster, &format!("{GOOD_JOB} --output taken"), &["taken", "not empty"]);
    assert_eq!(site.names_in("taken"), ["precious.txt"]);

    cluster.check_into("finished", GOOD_JOB, "");
    assert_rejected(&cluster, "wcc --input good.tsv --output finished", &["finished", "not empty"]);
    site.lockstep(&format!("verify {GOOD_JOB} --output finished")).succeeded();
}

#[test]
fn an_output_folder_that_cannot_be_made_is_refused() {
    let site = Site::new();
    assert_rejected(
        &start(&site),
        &format!("{GOOD_JOB} --output /proc/ranks"),
        &["/proc", "no folder can be made"],
    );
}

#[test]
fn an_output_folder_is_claimed_against_this_cluster_and_others() {
    let site = Site::new();
    let cluster = start(&site);
    let holder = cluster.submit(&format!("{ENDLESS} --input good.tsv --output out --workers 1"));
    cluster.await_status(&holder, |status| status.state == JobState::Running);

    let rival = format!("{GOOD_JOB} --output out --workers 1");
    assert_rejected(&cluster, &rival, &[&holder]);
    site.lockstep(&format!("run {rival}")).exited_with(1, &[&holder]);
    assert_eq!(cluster.status(&holder).state, JobState::Running);

    cluster.lockstep(&format!("cancel {holder}")).succeeded();
    cluster.check_into("out", GOOD_JOB, "--workers 3");
}
