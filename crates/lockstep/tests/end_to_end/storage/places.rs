//! Outputs that have two names or lie in one another, and users' files that lie in the store.

use std::fs;
use std::os::unix::fs::symlink;

use lockstep_protocol::JobState;

use crate::support::{Cluster, Site, Storage, eventually};

const EDGES: &str = "1\t2\n2\t3\n3\t1\n4\t1\n";
const ENDLESS: &str = "checksum --iterations 1000000000 --workers 1";

/// Runs `test` on a cluster of two workers, once on a folder and once on a bucket. It is given the URL of a
/// folder that holds `store` and `edges.tsv`.
fn on_each_storage(test: impl Fn(&Cluster, &str)) {
    for storage in [Storage::Folder, Storage::Bucket] {
        let (site, bucket) = storage.site();
        let root = bucket.unwrap_or_else(|| site.path("root").display().to_string());
        site.store(&root).put("edges.tsv", EDGES.into()).unwrap();
        test(&Cluster::new(&site, &format!("{root}/store")).with_processes(2, "--threads 1"), &root);
    }
}

fn files_in(site: &Site, url: &str) -> Vec<String> {
    site.store(url).list("").unwrap().into_iter().map(|object| object.path).collect()
}

#[test]
fn a_claim_holds_against_every_other_name_of_its_folder() {
    let site = Site::new();
    site.write("edges.tsv", EDGES);
    fs::create_dir_all(site.path("data/ranks")).unwrap();
    fs::create_dir_all(site.path("data/sub")).unwrap();
    for (link, target) in [("latest", "data/ranks"), ("parent", "data"), ("deep", "data/sub")] {
        symlink(target, site.path(link)).unwrap();
    }
    let cluster = Cluster::start(&site, 2);
    let holder = cluster.submit(&format!("{ENDLESS} --input edges.tsv --output latest"));
    cluster.await_status(&holder, |status| status.state == JobState::Running);

    let url = format!("file://{}", site.path("data/ranks").display());
    for name in ["data/ranks", "data//ranks/", "parent/ranks", "deep/../ranks", &url] {
        let rival = format!("wcc --input edges.tsv --output {name} --workers 1");
        cluster.lockstep(&format!("submit {rival}")).exited_with(1, &[&holder]);
        site.lockstep(&format!("run {rival}")).exited_with(1, &[&holder]);
    }
}

#[test]
fn an_output_stays_where_its_link_led_at_the_submission() {
    let site = Site::new();
    site.write("edges.tsv", EDGES);
    symlink("monday", site.path("latest")).unwrap();
    let mut cluster = Cluster::start(&site, 0);
    let job = cluster.submit("wcc --input edges.tsv --output latest --workers 1");
    fs::remove_file(site.path("latest")).unwrap();
    fs::create_dir(site.path("tuesday")).unwrap();
    symlink("tuesday", site.path("latest")).unwrap();
    cluster.add_worker("w0", "--threads 1");
    cluster.await_done(&job);
    site.lockstep("verify wcc --input edges.tsv --output monday").succeeded();
    assert_eq!(site.names_in("tuesday"), [""; 0]);
}

#[test]
fn a_submission_leaves_nothing_beside_the_output_once_it_is_refused_repeated_or_over() {
    let site = Site::new();
    site.write("edges.tsv", EDGES);
    site.write("results/taken/notes", "mine");
    let cluster = Cluster::start(&site, 1);
    let submit = |options: &str| cluster.lockstep(&format!("submit wcc --input edges.tsv {options}"));
    submit("--output results/taken").exited_with(1, &["not empty"]);
    submit("--output results/out --job-id first").succeeded();
    cluster.await_done("first");
    submit("--output results/out --job-id first").exited_with(0, &["earlier job"]);
    submit("--output results/new/deeper/out --job-id first").exited_with(1, &["with other options"]);
    assert_eq!(site.names_in("results"), ["out", "taken"]);
}

#[test]
fn a_job_waits_while_the_cluster_has_another_folder_than_its_submitter_saw() {
    let site = Site::new();
    site.write("edges.tsv", EDGES);
    let mut cluster = Cluster::start(&site, 0);
    let job = cluster.submit("wcc --input edges.tsv --output disk/out --workers 1");
    eventually(|| {
        site.names_in("disk").contains(&".out.lockstep".into()).then_some(()).ok_or("no claim".into())
    });
    fs::rename(site.path("disk"), site.path("away")).unwrap();
    fs::create_dir(site.path("disk")).unwrap();
    cluster.add_worker("w0", "--threads 1");
    cluster.await_status(&job, |it| it.reason.as_ref().is_some_and(|it| it.contains("was submitted with")));
    fs::rename(site.path("away"), site.path("disk")).expect("nothing has been written to the other folder");
    cluster.await_done(&job);
    site.lockstep("verify wcc --input edges.tsv --output disk/out").succeeded();
}

#[test]
fn nothing_is_written_inside_a_finished_or_a_claimed_output() {
    on_each_storage(|cluster, root| {
        let (site, input) = (&cluster.site, format!("--input {root}/edges.tsv"));
        cluster.check_into(&format!("{root}/done"), &format!("wcc {input}"), "");
        let holder = cluster.submit(&format!("{ENDLESS} {input} --output {root}/above/busy"));
        cluster.await_status(&holder, |status| status.state == JobState::Running);

        for (outer, reason) in [("done", "finished output"), ("above/busy", "claimed")] {
            let outer = format!("{root}/{outer}");
            let before = files_in(site, &outer);
            let store = &cluster.store;
            for line in [
                format!("submit wcc {input} --output {outer}/a/b --store {store}"),
                format!("run wcc {input} --output {outer}/a --workers 1"),
                format!("prepare {input} --output {outer}/a --store {store}"),
                format!("generate web --scale 8 --output {outer}/a"),
                format!("verify wcc {input} --output {root}/done --cache {outer}"),
                format!("coordinator --store {outer}/store"),
            ] {
                site.lockstep(&line).exited_with(1, &[&outer, reason]);
            }
            assert_eq!(files_in(site, &outer), before);
        }
        cluster.lockstep(&format!("submit wcc {input} --output {root}/above")).exited_with(1, &["not empty"]);
    });
}

#[test]
fn a_report_replaces_no_other_json_and_no_file_in_shared_memory() {
    let site = Site::new();
    site.write("edges.tsv", EDGES);
    let in_memory = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
    let notebook = r#"{"cells": [], "nbformat": 4}"#;
    for (path, content) in [(site.path("notes.ipynb"), notebook), (in_memory.path().into(), EDGES)] {
        std::fs::write(&path, content).unwrap();
        let run = format!("run wcc --input edges.tsv --output out --workers 1 --report {}", path.display());
        site.lockstep(&run).exited_with(2, &["is not a report"]);
        assert_eq!(std::fs::read_to_string(path).unwrap(), content);
    }
}

#[test]
fn a_report_replaces_an_earlier_report_but_not_the_input() {
    let site = Site::new();
    site.write("edges.tsv", EDGES);
    let job = "wcc --input edges.tsv --output out --workers 1";
    site.lockstep(&format!("run {job} --report edges.tsv")).exited_with(2, &["is not a report"]);
    let cluster = Cluster::start(&site, 1);
    let job = cluster.submit(job);
    cluster.lockstep(&format!("wait {job} --report edges.tsv")).exited_with(1, &["is not a report"]);
    assert_eq!(std::fs::read_to_string(site.path("edges.tsv")).unwrap(), EDGES);
    for _ in 0..2 {
        cluster.lockstep(&format!("wait {job} --report report.json")).succeeded();
    }
}

#[test]
fn neither_a_report_nor_scratch_files_go_into_an_output() {
    let site = Site::new();
    site.write("edges.tsv", EDGES);
    let job = "wcc --input edges.tsv --output out --workers 1";
    for option in ["--report", "--scratch"] {
        site.lockstep(&format!("run {job} {option} out/mine")).exited_with(2, &["lies in the output"]);
    }
    let cluster = Cluster::start(&site, 1);
    let job = cluster.submit(job);
    cluster.await_done(&job);
    let before = site.names_in("out");
    cluster.lockstep(&format!("wait {job} --report out/mine")).exited_with(1, &["finished output"]);
    cluster.lockstep("worker --scratch out/mine").exited_with(1, &["finished output"]);
    assert_eq!(site.names_in("out"), before);
}

#[test]
fn an_output_is_refused_where_the_input_or_the_cluster_would_take_it_in() {
    on_each_storage(|cluster, root| {
        cluster.site.store(root).put("in/edges.tsv", EDGES.into()).unwrap();
        for (input, output, reason) in [
            ("in", "in/ranks", "lies in the input"),
            ("in/*", "in/ranks", "lies in the input"),
            ("in", "store/jobs/tomorrow", "writes its own files"),
            ("in", "store/jobs/tomorrow/graph", "writes its own files"),
            ("in", "store/log/ranks", "writes its own files"),
            ("in", ".other.lockstep/staging-0/ranks", "staged"),
        ] {
            let line = format!("submit wcc --input {root}/{input} --output {root}/{output}");
            cluster.lockstep(&line).exited_with(1, &[reason]);
        }
        for (input, output) in [("in", "in/_ranks"), ("in/*.tsv", "in/ranks")] {
            cluster.check_into(&format!("{root}/{output}"), &format!("wcc --input {root}/{input}"), "");
        }
    });
}

#[test]
fn a_users_files_in_a_jobs_folder_outlast_the_job() {
    on_each_storage(|cluster, root| {
        let (site, folder) = (&cluster.site, format!("{root}/store/jobs/nightly"));
        site.store(&folder).put("in/edges.tsv", EDGES.into()).unwrap();
        let mut output = format!("{folder}/out");
        if site.store(root).is_local() {
            symlink(&folder, site.path("link")).unwrap();
            output = "link/out".to_owned();
        }
        let question = format!("wcc --input {root}/store/jobs/*/in");
        cluster.check_into(&output, &question, "--job-id nightly --checkpoint-every 1");
        eventually(|| {
            let mut left = files_in(site, &folder);
            left.retain(|path| !path.starts_with("in/") && !path.starts_with("out/"));
            if left.is_empty() { Ok(()) } else { Err(format!("{left:?}")) }
        });
        site.lockstep(&format!("verify {question} --output {output}")).succeeded();
    });
}

#[test]
fn a_users_files_outlast_a_job_even_if_they_are_named_like_its_own() {
    on_each_storage(|cluster, root| {
        let store = cluster.site.store(&cluster.store);
        let submit = |id: &str, program: &str| {
            let line =
                format!("submit {program} --input {root}/edges.tsv --output {root}/{id} --job-id {id}");
            cluster.lockstep(&line)
        };
        let theirs = ["checkpoints/1-1/0", "graph/1-0", "input-0123456789abcdef", "trials/1"];
        theirs.iter().for_each(|name| store.put(&format!("jobs/monday/{name}"), EDGES.into()).unwrap());
        submit("monday", "wcc --checkpoint-every 1").succeeded();
        cluster.await_done("monday");
        eventually(|| {
            let left = files_in(&cluster.site, &format!("{}/jobs/monday", cluster.store));
            if left == theirs { Ok(()) } else { Err(format!("{left:?}")) }
        });
        theirs.iter().for_each(|name| assert_eq!(store.get(&format!("jobs/monday/{name}")).unwrap(), EDGES));

        // A job's own files must not keep it from being submitted again.
        let endless = format!("{ENDLESS} --checkpoint-every 1");
        submit("busy", &endless).succeeded();
        cluster.await_status("busy", |status| status.checkpoint_superstep.is_some());
        submit("busy", &endless).exited_with(0, &["earlier job"]);
    });
}
