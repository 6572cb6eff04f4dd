//! Building lost partitions again reads the input in proportion to what was lost.

use lockstep_protocol::{JobState, JobStatus};

use crate::support::{Limits, Site};

#[test]
fn workers_without_room_for_spools_read_only_the_lost_part_of_a_sorted_input_again() {
    let site = Site::new();
    site.lockstep("generate road --scale 22 --files 3 --format parquet --output edges").succeeded();
    let files = std::fs::read_dir(site.path("edges")).unwrap();
    let input_bytes: u64 = files.map(|file| file.unwrap().metadata().unwrap().len()).sum();
    let mut cluster = Limits { memory_mebibytes: 2048, scratch_mebibytes: Some(1) }.start(&site, "store", 6);
    // The job is never meant to end, so the loss cannot come too late.
    let job = cluster
        .submit("checksum --iterations 1000000 --input edges --output out --workers 6 --checkpoint-every 0");
    let computes_on = |workers: usize| {
        move |it: &JobStatus| {
            let held_edges = it.workers.iter().map(|worker| worker.edges).sum::<u64>();
            it.state == JobState::Running
                && it.superstep > 0
                && it.workers.len() == workers
                && held_edges == it.edges
        }
    };
    let before = cluster.await_status(&job, computes_on(6));
    assert!(before.input_bytes_read > input_bytes * 3 / 2, "most spools found room: {before:?}");

    cluster.workers.remove("w2");
    let after = cluster.await_status(&job, computes_on(5));
    let again = (after.input_bytes_read - before.input_bytes_read) as f64 / input_bytes as f64;
    // The lost sixth is read once to check it against the survey, and once more for its edges.
    assert!(
        after.edges == before.edges && (0.15..0.6).contains(&again),
        "{again} of the input was read again"
    );
}
