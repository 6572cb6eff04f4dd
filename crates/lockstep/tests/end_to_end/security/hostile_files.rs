//! A file that was made to do harm fails its own job, and no process of the cluster notices more than that.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;

use lockstep_protocol::JobState;
use lockstep_testkit::nested_parquet;
use rustix::process::kill_process;

use crate::support::storage_rig::{BUCKET, FOLDER, in_each_case};
use crate::support::{Cluster, Process, Signal, Site, graphs};

/// Returns the reason.
#[track_caller]
fn assert_fails(cluster: &Cluster, job: &str) -> String {
    let job = cluster.submit(&format!("{job} --output out"));
    let status = cluster.await_status(&job, |status| status.state.has_ended());
    assert_eq!((status.state, status.attempt.0), (JobState::Failed, 1), "{status:?}");
    status.reason.unwrap()
}

#[test]
fn a_parquet_schema_that_is_too_deep_or_too_large_fails_its_job_wherever_it_is_met() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 2);
    site.write("edges.csv", "src,dst\n1,2\n");
    // The coordinator looks at the first file alone, so only a worker meets the second.
    site.write("second/a.csv", "src,dst\n1,2\n");
    for file in [nested_parquet(20_000, "group", 1), nested_parquet(1, &"long".repeat(25_000), 20_000)] {
        site.write("second/b.parquet", file);
        for job in ["second/b.parquet", "second", "edges.csv --initial second/b.parquet"] {
            let reason = assert_fails(&cluster, &format!("pagerank --input {job}"));
            assert!(reason.contains("b.parquet") && reason.contains("nested too deeply"), "{reason}");
        }
    }
    site.write("second/b.parquet", nested_parquet(50, "group", 3));
    cluster.check("wcc --input second", "--workers 2");
}

/// No known file crashes a decoder, so the test sends the signal that a stack overflow ends with.
#[test]
fn a_crash_in_listing_an_input_fails_only_that_job_and_a_kill_fails_none() {
    let cases = [(Signal::ABORT, true), (Signal::KILL, true), (Signal::ABORT, false), (Signal::KILL, false)];
    in_each_case(
        cases.map(|case| (if case.1 { FOLDER } else { BUCKET }, case)),
        |rig, (signal, submitter_lists)| {
            rig.start("", 1);
            rig.release_brake();
            let job = rig.submit_held(submitter_lists, |_| {
                kill_process(rig.cluster.site.processes_running("inspect")[0].pid, signal).unwrap()
            });
            if signal == Signal::ABORT {
                rig.assert_ends_without_output(
                    &job,
                    JobState::Failed,
                    &[&format!("{}/input", rig.volume.url()), "crashed"],
                );
                let next = rig.submit_as("next", "out", "");
                rig.finish(&next);
            } else {
                rig.finish(&job);
            }
        },
    );
}

#[test]
fn a_header_of_a_megabyte_gives_a_short_reason_or_a_short_name() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    let name = "a://".repeat(250_000);
    site.write("unclear.csv.gz", graphs::gzip(&format!("{name},b,c\n1,2,3\n")));
    let reason = assert_fails(&cluster, "wcc --input unclear.csv.gz");
    assert!(reason.len() <= 8 << 10 && reason.contains("--columns"), "{} bytes", reason.len());
    let report = cluster.check("wcc --input unclear.csv.gz --columns 1,2 --header", "");
    assert_eq!(report.reading.columns[0].name.as_deref(), Some(&name[..200]));
}

#[test]
fn a_small_file_that_unpacks_to_more_than_a_workers_memory_fails_its_job_within_that_memory() {
    const LIMIT_MIB: u64 = 96;
    let site = Site::new();
    let cluster =
        Cluster::new(&site, "store").with_processes(1, &format!("--threads 1 --memory {LIMIT_MIB}MiB"));
    site.write("edges/a.csv", "src,dst\n1,2\n");
    let mut python = site.program(lockstep_testkit::python());
    python.arg("-c").arg(
        "import pyarrow as pa, pyarrow.parquet as pq
zeros = pa.repeat(0, 16 << 20)
pq.write_table(pa.table({'id': zeros, 'value': zeros}), 'ranks.parquet')
one_page = dict(row_group_size=len(zeros), data_page_size=1 << 30, max_rows_per_page=len(zeros), use_dictionary=False)
pq.write_table(pa.table({'src': zeros, 'dst': zeros}), 'edges/b.parquet', compression='zstd', **one_page)",
    );
    Process::spawn(python).finish().succeeded();
    for (job, phrase) in
        [("edges", "b.parquet has a page of 128 MiB"), ("edges/a.csv --initial ranks.parquet", "memory")]
    {
        let job = cluster.submit(&format!("pagerank --input {job} --output out"));
        let status = cluster.await_status(&job, |status| status.state.has_ended());
        assert!(status.reason.as_ref().is_some_and(|reason| reason.contains(phrase)), "{status:?}");
        assert!(status.workers.iter().all(|it| it.peak_memory_bytes <= LIMIT_MIB << 20), "{status:?}");
    }
    cluster.check("wcc --input edges/a.csv", "");
}

#[test]
fn no_command_passes_on_an_escape_sequence_from_a_files_name() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 1);
    site.write("in/a.tsv", "1\t2\n");
    site.write("in/b\x1b]0;title\x07\u{9b}2J.tsv", "1\t2\n3\t4\n5\tfive\n");
    let job = cluster.submit("wcc --input in --output out");
    let lines = [format!("wait {job}"), format!("status {job}"), format!("status {job} --json")];
    let mut outcomes = Vec::from(lines.map(|line| cluster.lockstep(&line)));
    outcomes.push(site.lockstep("verify wcc --input in/b* --output out"));
    for shown in outcomes.into_iter().map(|it| it.stdout + &it.stderr) {
        assert!(shown.contains("u001b]0;title") && !shown.contains(['\x1b', '\x07', '\u{9b}']), "{shown:?}");
    }
}

#[test]
fn a_list_that_every_user_can_change_names_only_files_that_all_can_read() {
    let (site, folder) = (Site::new(), tempfile::tempdir_in("/dev/shm").unwrap());
    let set_mode =
        |name, mode| fs::set_permissions(folder.path().join(name), Permissions::from_mode(mode)).unwrap();
    fs::write(folder.path().join("list"), "edges.tsv\n")
        .and(fs::write(folder.path().join("edges.tsv"), "1\t2\n"))
        .unwrap();
    let run = |output| {
        site.lockstep(&format!(
            "run wcc --input list:{}/list --output {output} --workers 1",
            folder.path().display()
        ))
    };
    [("", 0o755), ("list", 0o666), ("edges.tsv", 0o600)]
        .into_iter()
        .for_each(|(name, mode)| set_mode(name, mode));
    run("refused").exited_with(1, &["can be changed by every user", "edges.tsv"]);
    set_mode("edges.tsv", 0o644);
    run("public").succeeded();
    set_mode("edges.tsv", 0o600);
    set_mode("", 0o700);
    run("out-of-reach").succeeded();
}
