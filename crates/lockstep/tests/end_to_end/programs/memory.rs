//! Hubs, strings, tables and threads stay within the memory limit, and what a refusal advises is enough for them.

use lockstep_protocol::{JobState, JobStatus};

use crate::support::{Cluster, Limits, Site, graphs, side_by_side};

fn memory(memory_mebibytes: u64) -> Limits {
    Limits { memory_mebibytes, scratch_mebibytes: None }
}

fn lines(count: u64, line: impl Fn(u64) -> String) -> String {
    (0..count).map(|nth| line(nth) + "\n").collect()
}

fn ending(cluster: &Cluster, job: &str) -> JobStatus {
    cluster.await_status(&cluster.submit(job), |status| status.state.has_ended())
}

#[test]
fn the_advice_is_enough_to_survive_a_loss_with_every_kind_of_id_and_table() {
    let cases = [
        "pagerank --initial table.txt --input edges.tsv",
        "pagerank --weighted --seeds table.txt --input edges.tsv",
        "pagerank --seeds table.txt --initial table.txt --ids string --input prepared",
        "checksum --input edges.tsv",
    ];
    side_by_side(cases, |question| {
        let (site, hub) = (Site::new(), graphs::star(50_000).and(graphs::star(50_000).reversed()));
        site.write("edges.tsv", hub.and(graphs::chain(100_000)).renamed(graphs::scramble).tsv());
        site.write(
            "table.txt",
            "id\tweight\n".to_owned() + &lines(100_000, |id| format!("{}\t0.5", graphs::scramble(id))),
        );
        if question.ends_with("prepared") {
            site.lockstep(
                "prepare --input edges.tsv --output prepared --ids string --for pagerank --workers 2",
            )
            .succeeded();
        }
        let question = format!("{question} --iterations 500");
        let limits = Limits::TINY.advice_for(&site, &question, 2);
        let mut cluster = limits.start(&site, "store", 2);
        let job = cluster.submit(&format!("{question} --output out --checkpoint-every 20"));
        limits.assert_kept(&cluster.await_status(&job, |it| it.superstep > 20));
        limits.add_worker(&mut cluster, 0);
        limits.assert_kept(&cluster.await_done(&job));
        site.lockstep(&format!("verify {question} --output out")).succeeded();
    });
}

#[test]
fn the_advice_allows_for_the_threads_that_more_memory_brings() {
    let (site, job) = (Site::new(), "harmonic --registers 1024 --input generated:web?scale=13");
    let start = |store, limits: Limits| {
        Cluster::new(&site, store).with_processes(1, &format!("--threads 16 {limits}"))
    };
    let limits =
        Limits::advised_by(&ending(&start("refusing", memory(48)), &format!("{job} --output refused")));
    limits.assert_kept(&start("store", limits).check(job, ""));
}

/// Users link to items whose ids form a range of their own. Returns why a job ends that stops before it sends any message.
fn with_in_edges_on_one_worker(is_prepared: bool) -> String {
    let site = Site::new();
    site.write(
        "edges",
        lines(4_000_000, |nth| format!("{} {}", nth / 16, (1 << 22) + graphs::scramble(nth) % 2000)),
    );
    if is_prepared {
        site.lockstep("prepare --input edges --output prepared --for kcore --workers 8 --threads 1")
            .succeeded();
    }
    let job = format!("kcore --max-supersteps 1 --input {}", if is_prepared { "prepared" } else { "edges" });
    let limits = Limits { scratch_mebibytes: Some(1), ..memory(48) }.advice_for(&site, &job, 8);
    let cluster = limits.start(&site, "store", 8);
    let lacks_scratch = |it: &JobStatus| it.reason.as_ref().is_some_and(|reason| reason.contains("scratch"));
    let job = cluster.submit(&format!("{job} --output out"));
    cluster
        .await_status(&job, |it| it.state.has_ended() || (it.attempt.0 > 1 && lacks_scratch(it)))
        .reason
        .unwrap_or_default()
}

#[test]
fn the_advice_allows_for_in_edges_that_all_lead_to_one_worker() {
    let reason = with_in_edges_on_one_worker(false);
    assert!(reason.contains("--max-supersteps"), "{reason}");
}

/// Its ids take 130 MB.
fn site_with_long_ids() -> Site {
    let (site, url) = (Site::new(), |id| format!("{:x}/{}", graphs::scramble(id), "path/".repeat(100)));
    site.write(
        "edges",
        "src dst\n".to_owned() + &lines(125_000, |nth| format!("{} {}", url(2 * nth), url(2 * nth + 1))),
    );
    site
}

#[test]
fn the_strings_of_a_prepared_graph_are_refused_before_they_are_read() {
    let site = site_with_long_ids();
    site.lockstep("prepare --input edges --output prepared --ids string --for pagerank --workers 1")
        .succeeded();
    let question = "pagerank --iterations 2 --ids string --input prepared";
    let refusal = memory(112).refusal_of(&site, question, 1);
    memory(112).assert_kept(&refusal);
    let limits = Limits::advised_by(&refusal);
    limits.assert_kept(&limits.start(&site, "store", 1).check(question, ""));
}

#[test]
fn a_whole_hub_with_weights_is_laid_out_in_the_advised_memory() {
    let (site, job) = (Site::new(), "pagerank --weighted --iterations 1 --input edges");
    site.write("edges", lines(4_000_000, |nth| format!("0 {} 0.5", graphs::scramble(nth))));
    let job = format!("{job} --checkpoint-every 0");
    let limits = Limits::TINY.advice_for(&site, &job, 8);
    let cluster = limits.start(&site, "store", 8);
    limits.assert_kept(&cluster.await_done(&cluster.submit(&format!("{job} --output out"))));
}

#[test]
fn a_seed_for_every_vertex_is_counted_or_refused() {
    let (site, limits) = (Site::new(), memory(375));
    site.write("seeds", lines(8_000_000, |id| id.to_string()));
    let job = "pagerank --iterations 1 --input generated:chain?length=8000000 --seeds seeds";
    let status = ending(&limits.start(&site, "store", 1), &format!("{job} --output out"));
    limits.assert_kept(&status);
    if status.state != JobState::Done {
        let limits = Limits::advised_by(&status);
        let cluster = limits.start(&site, "advised", 1);
        limits.assert_kept(&cluster.await_done(&cluster.submit(&format!("{job} --output again"))));
    }
}

#[test]
fn a_job_that_only_just_fits_its_scratch_space_resumes_after_a_loss() {
    let job = "checksum --iterations 1000000 --input generated:web?scale=20&ids=random --checkpoint-every 2 --workers 3";
    for scratch_mebibytes in [73, 83, 93, 100, 110] {
        let (site, limits) =
            (Site::new(), Limits { scratch_mebibytes: Some(scratch_mebibytes), ..memory(88) });
        let mut cluster = limits.start(&site, "store", 3);
        let job = cluster.submit(&format!("{job} --output out"));
        let before = cluster.await_status(&job, |it| it.state.has_ended() || it.superstep >= 10);
        if !before.state.has_ended() {
            limits.add_worker(&mut cluster, 0);
            cluster
                .await_status(&job, |it| it.attempt > before.attempt && it.superstep > before.superstep + 10);
            return;
        }
    }
    panic!("the job never ran");
}

/// Each of these is expected to fail. See `journal/bugs/memory-that-is-not-foreseen.md`.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic(expected = "the advice was too low")]
    fn the_advice_allows_for_a_prepared_graphs_in_edges_that_all_lead_to_one_worker() {
        let reason = with_in_edges_on_one_worker(true);
        assert!(reason.contains("--max-supersteps"), "the advice was too low: {reason}");
    }

    #[test]
    #[should_panic(expected = "the advice was too low")]
    fn the_first_advice_is_enough_for_string_ids() {
        let (site, job) = (site_with_long_ids(), "pagerank --ids string --input edges");
        let limits = memory(64).advice_for(&site, job, 1);
        let status = ending(&limits.start(&site, "store", 1), &format!("{job} --output out"));
        assert_eq!(status.state, JobState::Done, "the advice was too low");
    }

    #[test]
    #[should_panic(expected = "the rows have passed the limit")]
    fn the_rows_of_each_source_stay_within_the_limit() {
        let site = Site::new();
        site.write("edges.tsv", graphs::star(100_000).tsv());
        site.write("seeds", lines(80, |id| id.to_string()));
        let job = "bfs --each-source --undirected --seeds seeds --input edges.tsv --checkpoint-every 0 --output out";
        let status = ending(&memory(96).start(&site, "store", 1), job);
        assert!(status.workers[0].peak_memory_bytes <= 96 << 20, "the rows have passed the limit");
    }
}
