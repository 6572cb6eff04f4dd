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

/// Waits until the `small` workers refuse the job, and has it finish on one that has the advised memory.
fn follow_advice(cluster: &mut Cluster, job: &str, small: Limits) {
    let refusal =
        cluster.await_status(job, |it| it.reason.as_ref().is_some_and(|why| why.contains("--memory ")));
    small.assert_kept(&refusal);
    let limits = Limits::advised_by(&refusal);
    limits.add_worker(cluster, 0);
    limits.assert_kept(&cluster.await_done(job));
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

#[test]
fn the_advice_allows_for_a_message_along_each_edge_without_a_combiner() {
    let (site, question) = (Site::new(), "harmonic --registers 1024 --input generated:web?scale=13");
    let limits = Limits::TINY.advice_for(&site, &format!("{question} --no-combiner"), 2);
    limits.assert_kept(&limits.start(&site, "store", 2).check(question, "--no-combiner"));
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
    side_by_side([false, true], |is_prepared| {
        let reason = with_in_edges_on_one_worker(is_prepared);
        assert!(reason.contains("--max-supersteps"), "{reason}");
    });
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
    // Only the first takes the partitions as they are.
    for (program, limit) in
        [("pagerank --iterations 2", 112), ("pagerank --iterations 2 --undirected", 111), ("wcc", 110)]
    {
        let question = format!("{program} --ids string --input prepared");
        let refusal = memory(limit).refusal_of(&site, &question, 1);
        memory(limit).assert_kept(&refusal);
        let limits = Limits::advised_by(&refusal);
        let cluster = limits.start(&site, &format!("store-{limit}"), 1);
        limits.assert_kept(&cluster.check_into(&format!("out-{limit}"), &question, ""));
    }
}

#[test]
fn the_first_advice_is_enough_for_string_ids() {
    // The first limit refuses them as they are read, and the second as they are sorted.
    side_by_side([48, 112], |limit| {
        let (site, question) = (site_with_long_ids(), "pagerank --iterations 2 --ids string --input edges");
        let limits = memory(limit).advice_for(&site, question, 1);
        limits.assert_kept(&limits.start(&site, "store", 1).check(question, ""));
    });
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

#[test]
fn the_rows_of_each_source_stay_within_the_limit_and_the_job_resumes_on_the_advised_worker() {
    let (site, small) = (Site::new(), memory(96));
    site.write("edges.tsv", graphs::star(50_000).tsv());
    site.write("seeds", lines(120, |id| id.to_string()));
    let question = "bfs --each-source --undirected --seeds seeds --input edges.tsv --output out";
    let mut cluster = small.start(&site, "store", 1);
    let job = cluster.submit(&format!("{question} --checkpoint-every 40"));
    follow_advice(&mut cluster, &job, small);
    site.lockstep(&format!("verify {question}")).succeeded();
}

#[test]
fn string_ids_whose_sort_outgrows_the_scratch_limit_are_refused_with_a_figure_that_is_enough() {
    let (site, question) = (site_with_long_ids(), "pagerank --iterations 2 --ids string --input edges");
    let limits = Limits { scratch_mebibytes: Some(20), ..memory(160) }.advice_for(&site, question, 1);
    limits.assert_kept(&limits.start(&site, "store", 1).check(question, ""));
}

#[test]
fn the_advice_before_any_search_allows_for_the_rows_of_each_source() {
    let site = Site::new();
    site.write("edges.tsv", graphs::star(50_000).tsv());
    site.write("seeds", lines(1000, |id| id.to_string()));
    let limits =
        Limits::TINY.advice_for(&site, "bfs --each-source --undirected --seeds seeds --input edges.tsv", 1);
    assert!(limits.memory_mebibytes << 20 > 50_000 * 1000 * 16, "the advice was too low");
}

#[test]
fn the_rows_of_many_sources_that_reach_nothing_are_written_within_the_limit() {
    let (site, limits) = (Site::new(), memory(96));
    site.write("edges.tsv", graphs::self_loops(40_000).tsv());
    site.write("seeds", lines(2000, |id| id.to_string()));
    let cluster = limits.start(&site, "store", 1);
    let job = "bfs --each-source --seeds seeds --targets seeds --input edges.tsv --output out";
    limits.assert_kept(&cluster.await_done(&cluster.submit(job)));
}

#[test]
fn short_searches_from_each_source_take_no_memory_for_the_vertices_that_they_do_not_reach() {
    let (site, limits) = (Site::new(), memory(180));
    site.write("edges.tsv", graphs::grid(1000, 1000).tsv());
    site.write("seeds", lines(3, |id| id.to_string()));
    let question = "bfs --each-source --max-distance 3 --seeds seeds --input edges.tsv";
    limits.assert_kept(&limits.start(&site, "store", 1).check(question, ""));
    let advised = memory(100).advice_for(&site, question, 1);
    assert!(advised.memory_mebibytes < 300, "{advised} is far more than it takes");
}

#[test]
fn rows_that_outgrow_the_limit_within_one_superstep_are_refused_before_they_pass_it() {
    let (site, small) = (Site::new(), memory(180));
    site.write("edges.tsv", graphs::grid(1000, 1000).tsv());
    site.write("seeds", lines(3, |id| id.to_string()));
    let question = "bfs --each-source --max-distance 9000 --seeds seeds --input edges.tsv --output out";
    let mut cluster = small.start(&site, "store", 1);
    let job = cluster.submit(question);
    follow_advice(&mut cluster, &job, small);
}

#[test]
fn four_tied_paths_at_every_vertex_are_refused_within_the_limit_and_fit_the_advised_one() {
    let (site, small) = (Site::new(), memory(380));
    // Four sources lead to the hub 4, the smallest by the longest edge. The heavy edge makes all their paths tie.
    let leaves = lines(2_000_000, |nth| format!("4 {} 1", nth + 6));
    site.write("edges", format!("0 4 4\n1 4 3\n2 4 2\n3 4 1\n6 5 1e19\n{leaves}"));
    site.write("seeds", lines(4, |id| id.to_string()));
    let mut cluster = small.start(&site, "store", 1);
    site.write("untied", format!("0 4 4\n1 4 3\n2 4 2\n3 4 1\n6 5 1\n{leaves}"));
    small.assert_kept(&ending(&cluster, "sssp --nearest --seeds seeds --input untied --output untied-out"));
    let job = cluster.submit("sssp --nearest --seeds seeds --input edges --output out");
    follow_advice(&mut cluster, &job, small);
}

#[test]
fn searches_that_only_just_fit_finish_after_a_recovery() {
    let site = Site::new();
    site.write("edges.tsv", graphs::random(200_000, 800_000).tsv());
    site.write("seeds", lines(40, |id| id.to_string()));
    // These workers take the job only part of the way.
    let mut cluster = Cluster::new(&site, "store").with_processes(2, "--threads 2 --memory 165MiB");
    let question = "bfs --each-source --max-distance 99 --seeds seeds --input edges.tsv --output out";
    let job = cluster.submit(&format!("{question} --checkpoint-every 60 --workers 2 --min-workers 2"));
    cluster.await_status(&job, |it| it.reason.as_ref().is_some_and(|why| why.contains("--memory ")));
    for name in ["w0", "w1"] {
        cluster.add_worker(name, "--threads 2 --memory 200MiB");
    }
    memory(200).assert_kept(&cluster.await_done(&job));
}
