//! A scratch disk that goes bad while a worker computes from it costs time, but never a right answer.

use std::fs::{self, File};
use std::io::Read;
use std::os::unix::fs::FileExt;

use lockstep_protocol::{JobState, JobStatus};

use super::assert_went_on_without;
use crate::support::own_programs::compile;
use crate::support::storage_rig::build_shim;
use crate::support::{Cluster, Limits, Process, Site, side_by_side};

/// With their weights, the edges take much more than [`TIGHT`] leaves for pages.
const QUESTION: &str = "pagerank --weighted --iterations 40 --input generated:web?scale=20";
const TIGHT: Limits = Limits { memory_mebibytes: 150, scratch_mebibytes: None };
const AMPLE: Limits = Limits { memory_mebibytes: 1024, ..TIGHT };

/// Runs a job on three workers, of which `w0` is short of memory and has `faulty` for its scratch folder. `strike` acts while that
/// computes from its disk. Returns the job's status before then, and its report.
fn run_with(strike: impl FnOnce(&Site, &Cluster, &str)) -> (JobStatus, JobStatus) {
    run_as("", strike)
}

fn run_as(how: &str, strike: impl FnOnce(&Site, &Cluster, &str)) -> (JobStatus, JobStatus) {
    let site = Site::new();
    let cluster = start_three_workers(&site, TIGHT);
    let job = cluster
        .submit(&format!("{QUESTION} --output out --workers 3 --min-workers 2 --checkpoint-every 5 {how}"));
    let before = cluster.await_status(&job, |it| it.state == JobState::Running && it.superstep >= 7);
    strike(&site, &cluster, &job);
    let report = cluster.await_done(&job);
    site.lockstep(&format!("verify {QUESTION} --output out")).succeeded();
    (before, report)
}

fn start_three_workers(site: &Site, of_faulty: Limits) -> Cluster {
    let mut cluster = Cluster::new(site, "store");
    cluster.add_coordinator("--failure-timeout 2s");
    add_faulty_worker(site, &mut cluster, of_faulty);
    (1..3).for_each(|number| AMPLE.add_worker(&mut cluster, number));
    cluster.await_workers(3);
    cluster
}

fn add_faulty_worker(site: &Site, cluster: &mut Cluster, limits: Limits) {
    let line = format!("worker --name w0 --threads 1 --machine m0 {limits} --scratch faulty --store store");
    let mut faulty = site.command(&line);
    faulty.env("LD_PRELOAD", build_shim("storage/scratch_reads.c"));
    cluster.workers.insert("w0".into(), Process::spawn(faulty));
}

fn has_faulty_worker(status: &JobStatus) -> bool {
    status.workers.iter().any(|worker| worker.name == "w0")
}

/// Overwrites a byte in each disk block of the files that executors have open in `faulty`, though they have no names.
fn damage_open_files(site: &Site) {
    let folders = site
        .processes_running("execute")
        .into_iter()
        .map(|it| format!("/proc/{}/fd", it.pid.as_raw_nonzero()));
    let mut files = Vec::new();
    for link in folders
        .flat_map(|folder| fs::read_dir(folder).into_iter().flatten().flatten())
        .map(|entry| entry.path())
    {
        // A file may be closed at any moment, and its number be used for another.
        let Ok(file) = File::options().read(true).write(true).open(&link) else { continue };
        let name =
            fs::read_link(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(&file))).unwrap();
        if name.to_string_lossy().contains("/faulty/") {
            files.push(file);
        }
    }
    assert!(!files.is_empty(), "no executor has pages on disk");
    // The pages are not cached, so a write to part of a block would wait for the disk, and the job would be over first.
    for mut file in files {
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes).unwrap();
        bytes.chunks_mut(4096).flat_map(|block| block.iter_mut().take(8)).for_each(|byte| *byte = 0xa5);
        file.write_all_at(&bytes, 0).unwrap();
    }
}

#[test]
fn a_worker_whose_pages_are_all_damaged_gets_its_partitions_again_in_one_rollback() {
    let (before, report) = run_with(|site, _, _| {
        // This keeps the job from ending before the damage is done.
        site.write("faulty.slow", "");
        damage_open_files(site);
        fs::remove_file(site.path("faulty.slow")).unwrap();
    });
    assert!(has_faulty_worker(&report) && report.attempt.0 == before.attempt.0 + 1, "{report:?}");
}

#[test]
fn a_job_goes_on_without_a_worker_whose_pages_can_no_longer_be_read() {
    for fault in ["faulty.broken", "faulty.hung"] {
        run_with(|site, cluster, job| {
            site.write(fault, "");
            assert_went_on_without("w0", cluster, &cluster.await_done(job));
        });
    }
}

/// It holds an array and a list while it asks for each edge.
const COUNTS_EDGES: &str = "
import numpy
from lockstep import Sum, Vertex, program

edges = Sum(int)

@program()
def counts(vertex: Vertex[int, int], messages):
    count, targets = numpy.zeros(1), []
    for edge in vertex.edges:
        count += 1
        targets.append(edge.target)
    assert targets[-1] == max(targets) if targets else vertex.out_degree == 0
    vertex.aggregate(edges, int(count[0]))
    if vertex.superstep == 1:
        vertex.vote_to_halt()
";

#[test]
fn a_read_that_fails_within_a_python_program_costs_only_a_recovery() {
    let site = Site::new();
    site.write("counts.py", COUNTS_EDGES);
    compile(&site, &site.path("counts.py"), "counts");
    site.write("faulty.broken-for-programs", "");
    let cluster = start_three_workers(&site, Limits { memory_mebibytes: 120, ..TIGHT });
    let job =
        cluster.submit("counts.so --input generated:web?scale=20 --output out --workers 3 --min-workers 2");
    let report = cluster.await_done(&job);
    assert!(report.attempt.0 > 1, "no read has failed: {report:?}");
    assert_eq!(report.aggregators["edges"].to_json(), report.edges);
}

/// A repeatable job moves nothing for speed. Any other may relieve the worker, or leave it out, before it has waited that long.
#[test]
fn a_slow_scratch_disk_costs_no_rollback_and_shows_in_the_status() {
    let disk_seconds = |status: &JobStatus| {
        status.workers.iter().find(|it| it.name == "w0").map_or(0.0, |it| it.disk_seconds)
    };
    side_by_side([("--repeatable", false), ("", true)], |(how, may_move)| {
        let (before, report) = run_as(how, |site, cluster, job| {
            let sound = cluster.status(job);
            site.write("faulty.slow", "");
            cluster.await_status(job, |status| {
                disk_seconds(status) > disk_seconds(&sound) + 3.0 || (may_move && status.moves > sound.moves)
            });
            fs::remove_file(site.path("faulty.slow")).unwrap();
        });
        assert_eq!((report.attempt, report.supersteps_redone), (before.attempt, 0), "{report:?}");
        assert!(has_faulty_worker(&report) || (may_move && report.moves > 0), "{report:?}");
    });
}

#[test]
fn a_worker_that_cannot_read_its_spools_back_builds_its_partitions_from_the_input() {
    let site = Site::new();
    // Each split has several chunks, of which some lie in one partition and some in two.
    site.lockstep("generate web --scale 17 --files 3 --format parquet --output edges").succeeded();
    let files = fs::read_dir(site.path("edges")).unwrap();
    let input_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    site.write("faulty.broken", "");
    let mut cluster = Cluster::new(&site, "store");
    cluster.add_coordinator("");
    add_faulty_worker(&site, &mut cluster, AMPLE);
    cluster.await_workers(1);

    let question = "checksum --iterations 2 --input edges --output out";
    let report = cluster.await_done(&cluster.submit(&format!("{question} --workers 1 --checkpoint-every 0")));
    site.lockstep(&format!("verify {question}")).succeeded();
    assert!(report.attempt.0 == 1 && report.input_bytes_read > 2 * input_bytes, "{report:?}");
}
