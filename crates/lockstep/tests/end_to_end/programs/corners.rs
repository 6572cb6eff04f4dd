//! Hubs in little memory, long paths, and questions that have no answer.

use crate::support::{Cluster, Site, graphs};

#[test]
fn hubs_and_dense_cores_are_clustered_and_labelled_within_the_memory_limit() {
    const LIMIT_MIB: u64 = 72;
    let site = Site::new();
    // The hub's list, sent to each of its neighbours, would be 320 GB. The core's offers are about 120 MB.
    let hub = graphs::star(200_000).and(graphs::star(200_000).reversed());
    let core = graphs::random(500, 200_000).renamed(|id| id * 400);
    site.write("edges.tsv", hub.and(graphs::chain(100_000)).and(core).tsv());
    let options = format!("--threads 1 --memory {LIMIT_MIB}MiB");
    let cluster = Cluster::new(&site, "store").with_processes(2, &options);
    for program in ["cdlp --iterations 2", "lcc", "kcore"] {
        let report = cluster.check(&format!("{program} --input edges.tsv"), "");
        assert!(report.workers.iter().all(|it| it.peak_memory_bytes <= LIMIT_MIB << 20), "{report:?}");
        assert!(program != "lcc" || report.spilled_bytes > 0, "{report:?}");
    }
}

#[test]
fn a_search_settles_in_far_fewer_supersteps_than_its_depth() {
    let site = Site::new();
    site.write("edges.tsv", graphs::chain(500).tsv());
    let cluster = Cluster::start(&site, 2);
    let supersteps = |how| cluster.check("bfs --source 0 --input edges.tsv", how).superstep;
    assert_eq!(supersteps("--strict"), 500);
    assert!(supersteps("") < 50);
}

#[test]
fn ranks_may_be_too_small_for_a_float_and_weights_may_be_missing() {
    let site = Site::new();
    site.write("edges.txt", String::from_iter((0..200).map(|id| format!("{id} {}\n{id} 0\n", id + 1))));
    let question = "pagerank --weighted --personalise 0 --damping 0.01 --iterations 200 --input edges.txt";
    let cluster = Cluster::start(&site, 2);
    cluster.check(question, "");
    assert!(cluster.check("pagerank --personalise 7 --tolerance 1e-6 --input edges.txt", "").superstep < 200);
}

#[test]
fn unknown_seeds_and_unusable_weights_fail_the_job_and_are_named() {
    let site = Site::new();
    let cluster = Cluster::start(&site, 2);
    let cases = [
        ("pagerank --personalise 1,77", "1", "77"),
        ("pagerank --personalise 1,77 --weighted", "1", "77"),
        ("bfs --source 77", "1", "77"),
        ("pagerank --weighted", "-1", "line 2"),
        ("pagerank --weighted", "inf", "rescale the weights"),
    ];
    for (number, (program, weight, complaint)) in cases.into_iter().enumerate() {
        site.write("edges.txt", format!("1 2 1\n2 3 {weight}\n"));
        let job = cluster.submit(&format!("{program} --input edges.txt --output out-{number}"));
        let status = cluster.await_status(&job, |status| status.state.has_ended());
        assert!(status.reason.as_ref().is_some_and(|reason| reason.contains(complaint)), "{status:?}");
    }
}

#[test]
fn an_option_that_is_set_to_false_is_off_for_the_job_and_for_verify() {
    let site = Site::new();
    site.write("edges.txt", "0 1 1\n0 2 9\n1 0 1\n2 0 1\n");
    let cluster = Cluster::start(&site, 1);
    for (program, option) in [("pagerank", "weighted"), ("sssp --source 0", "predecessors")] {
        cluster.check_into(option, &format!("{program} --param {option}=false --input edges.txt"), "");
        let verify = format!("verify {program} --input edges.txt --output {option}");
        site.lockstep(&verify).succeeded();
        site.lockstep(&format!("{verify} --param {option}=true")).exited_with(1, &["the output is wrong"]);
    }
}
