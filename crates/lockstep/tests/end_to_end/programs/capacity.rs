//! Graphs that are larger than the workers' memory.

use std::fs;

use lockstep_protocol::{JobState, JobStatus};

use crate::support::{Cluster, Limits, Site, graphs};

const HASHED: &str = "generated:web?scale=16&ids=random&copies=8";

fn has_read_pages_from_disk(status: &JobStatus) -> bool {
    status.workers.iter().all(|worker| worker.disk_seconds > 0.0)
}

/// Runs a job with exactly what its first refusal advises.
#[track_caller]
fn check_as_advised(site: &Site, question: &str, how: &str) -> (Limits, JobStatus) {
    let limits = Limits::TINY.advice_for(site, &format!("{question} {how}"), 2);
    let report = limits.start(site, "store", 2).check_into("out", question, how);
    limits.assert_kept(&report);
    assert_eq!(report.attempt.0, 1, "{report:?}");
    (limits, report)
}

#[test]
fn hashed_ids_in_shuffled_files_are_ranked_from_disk_to_the_same_bits_in_the_advised_memory() {
    let site = Site::new();
    let shape = "web --scale 16 --ids random --copies 8 --shuffle --uneven --files 9 --format parquet";
    site.lockstep(&format!("generate {shape} --output edges")).succeeded();
    let question = "pagerank --iterations 5 --input edges";
    let (_, tight) = check_as_advised(&site, question, "--repeatable");
    assert!(has_read_pages_from_disk(&tight) && tight.bottleneck.is_some(), "{tight:?}");

    let limits = Limits { memory_mebibytes: 1024, scratch_mebibytes: None };
    let ample = limits.start(&site, "ample", 2).check_into("in-memory", question, "--repeatable");
    assert!(ample.workers.iter().all(|worker| worker.disk_seconds == 0.0), "{ample:?}");
    let parts = |folder| {
        Vec::from_iter(site.names_in(folder).iter().map(|it| fs::read(site.path(folder).join(it)).unwrap()))
    };
    assert!(parts("out") == parts("in-memory"));
}

#[test]
fn the_first_advice_is_enough_for_every_kind_of_program() {
    for (question, how) in [
        ("checksum --iterations 3 --input generated:power-law?scale=18", ""),
        ("checksum --iterations 2 --input generated:web?scale=16", "--no-combiner"),
        ("wcc --input generated:web?scale=16&ids=scrambled", ""),
        ("wcc --sizes --input generated:duplicates?scale=21&ids=random", ""),
        ("sssp --source 0 --input generated:road?scale=19", ""),
        ("sssp --source 0 --input generated:road?scale=17&ids=scrambled", ""),
    ] {
        check_as_advised(&Site::new(), question, how);
    }
}

#[test]
fn a_large_input_is_refused_when_a_part_of_it_has_been_read_with_figures_that_are_enough() {
    let (checksum, uneven) = ("checksum --iterations 2 --input edges", "web --ids random --shuffle --uneven");
    for (question, shape) in
        [(checksum, "web"), (checksum, uneven), (checksum, "power-law"), ("wcc --input edges", uneven)]
    {
        let site = Site::new();
        site.lockstep(&format!("generate {shape} --scale 18 --files 256 --output edges")).succeeded();
        let refusal = Limits::TINY.refusal_of(&site, question, 2);
        let limits = Limits::advised_by(&refusal);
        let report = limits.start(&site, "store", 2).check(question, "");
        limits.assert_kept(&report);
        assert_eq!(report.attempt.0, 1, "{report:?}");
        assert!((1..report.input_bytes_read / 4).contains(&refusal.input_bytes_read), "{refusal:?}");
    }
}

#[test]
fn a_large_share_stays_within_its_limit_through_the_last_checkpoint() {
    let (site, limits) = (Site::new(), Limits { memory_mebibytes: 515, scratch_mebibytes: None });
    // Each vertex has one edge, so the vertices' state is most of the need.
    site.write("edges", String::from_iter((0..16_000_000).map(|id| format!("{id} {}\n", id ^ 1))));
    let cluster = limits.start(&site, "store", 1);
    let job = cluster.submit("checksum --iterations 2 --input edges --output out --checkpoint-every 1");
    limits.assert_kept(&cluster.await_done(&job));
}

#[test]
fn a_graph_is_prepared_and_then_computed_on_from_disk() {
    let site = Site::new();
    let limits = Limits::TINY.advice_for(&site, &format!("checksum --input {HASHED}"), 2);
    let cluster = Limits { scratch_mebibytes: None, ..limits }.start(&site, "store", 2);
    cluster.lockstep(&format!("prepare --input {HASHED} --output prepared --for checksum")).succeeded();
    let report = cluster.check("checksum --iterations 3 --input prepared", "");
    limits.assert_kept(&report);
    assert!(has_read_pages_from_disk(&report) && report.phases.shuffle == 0.0, "{report:?}");
}

#[test]
fn string_ids_that_recur_in_every_split_are_sorted_within_the_limit() {
    let site = Site::new();
    // Every split has most of the ids, so all splits together have 200 MB of them.
    let name = |id: u64| format!("{:016x}", graphs::scramble(id)).repeat(5);
    let edge = |nth: u64| format!("{} {}\n", name(nth % 30_011), name(nth * 7 % 40_009));
    let file = graphs::zstd(&String::from_iter((0..40_000).map(edge)));
    (0..64).for_each(|number| site.write(&format!("edges/{number}.zst"), &file));
    let limits = Limits { memory_mebibytes: 96, scratch_mebibytes: None };
    let cluster = limits.start(&site, "store", 1);
    limits.assert_kept(&cluster.check("pagerank --iterations 2 --ids string --input edges", ""));
}

#[test]
fn too_little_scratch_space_is_refused_with_a_figure_that_is_enough() {
    let (site, question) = (Site::new(), &format!("checksum --iterations 3 --input {HASHED}"));
    let short = Limits { scratch_mebibytes: Some(1), ..Limits::TINY.advice_for(&site, question, 2) };
    let limits = short.advice_for(&site, question, 2);
    assert!(limits.memory_mebibytes <= short.memory_mebibytes, "{limits} after {short}");
    limits.assert_kept(&limits.start(&site, "store", 2).check(question, ""));
}

#[test]
fn workers_that_compute_from_disk_are_killed_in_every_phase_and_survivors_take_their_share() {
    let (site, question) = (Site::new(), "checksum --iterations 200 --input edges");
    site.lockstep("generate web --scale 16 --ids random --copies 8 --format parquet --output edges")
        .succeeded();
    let limits = Limits::TINY.advice_for(&site, question, 2);
    let mut cluster = limits.start(&site, "store", 3);
    let job =
        cluster.submit(&format!("{question} --output out --workers 3 --min-workers 2 --checkpoint-every 10"));
    let after = |cluster: &Cluster, earlier: &JobStatus, supersteps: u64| {
        let status = cluster.await_status(&job, |it| {
            it.state == JobState::Running
                && it.attempt > earlier.attempt
                && it.superstep >= earlier.superstep + supersteps
        });
        limits.assert_kept(&status);
        status
    };

    let loading = cluster.await_status(&job, |it| it.state != JobState::Queued);
    limits.add_worker(&mut cluster, 0);
    let running = after(&cluster, &loading, 6);
    limits.add_worker(&mut cluster, 1);
    let running = after(&cluster, &running, 6);
    cluster.workers.remove("w2");
    after(&cluster, &running, 1);

    let report = cluster.await_done(&job);
    site.lockstep(&format!("verify {question} --output out")).succeeded();
    limits.assert_kept(&report);
    assert!(report.workers.len() == 2 && has_read_pages_from_disk(&report), "{report:?}");
}
