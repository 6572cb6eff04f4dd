//! A prepared graph gives the answers of its edge files, whatever its layout and whoever takes it.

use std::fs;

use lockstep_protocol::JobStatus;
use lockstep_testkit::S3Server;

use crate::support::graphs::{self, Graph, programs, scramble};
use crate::support::{Cluster, Site, built_nothing, side_by_side};

const SOURCE: u64 = 2_500;

/// With a hub, whose id is [`SOURCE`].
fn graph() -> Graph {
    graphs::star(5_000).and(graphs::random(9_000, 6_000))
}

/// Runs `program` on the folder `prepared`, and checks the answer against that and against `original`.
fn check(cluster: &Cluster, program: &str, original: &str, how: &str) -> JobStatus {
    let report = cluster.check_into("out", &format!("{program} --input prepared"), how);
    let verify = format!("verify {program} {original} --output out");
    assert_eq!(cluster.site.lockstep(&verify).json::<serde_json::Value>()["edges"], report.edges);
    fs::remove_dir_all(cluster.site.path("out")).unwrap();
    report
}

#[test]
fn every_program_is_right_on_every_layout_and_loads_anew_only_if_it_must() {
    // For pagerank, sssp, cdlp and checksum: whether the partitions will do.
    let cases = [
        ("", "", [true, true, false, true]),
        ("--for wcc", "", [false, false, true, false]),
        ("--for pagerank", "", [true, false, false, true]),
        ("--for wcc", "--undirected --vertices more.txt", [true, false, true, true]),
    ];
    side_by_side(cases, |(layout, options, fits)| {
        let site = Site::new();
        site.write("edges.tsv", graph().tsv());
        site.write("more.txt", "7\n123456789012\n");
        let (cluster, original) = (Cluster::start(&site, 3), format!("--input edges.tsv {options}"));
        cluster.lockstep(&format!("prepare {original} {layout} --workers 2 --output prepared")).succeeded();
        // `wcc` reads the plain edges whatever the layout is, so it has no advice to log.
        check(&cluster, "wcc", &original, "--workers 3");
        for (program, fits) in programs(SOURCE).map(|it| it.replace("wcc", "cdlp")).iter().zip(fits) {
            let report = check(&cluster, program, &original, "--workers 3");
            assert_eq!(built_nothing(&report), fits, "{program}");
        }
        let logs: String = cluster.workers.values().map(|worker| worker.log()).collect();
        assert_eq!(logs.matches("anew from its edges").count(), fits.iter().filter(|fits| !**fits).count());
    });
}

#[test]
fn a_renumbered_graph_serves_every_program_that_uses_no_id_as_an_address() {
    let site = Site::new();
    site.write("edges.tsv", graphs::grid(150, 150).renamed(scramble).tsv());
    let (cluster, original) = (Cluster::start(&site, 3), "--input edges.tsv --undirected");
    cluster
        .lockstep(&format!("prepare {original} --workers 2 --output prepared --report report.json"))
        .succeeded();
    assert!(site.report("report.json").phases.regions > 0.0);
    let sssp = format!("sssp --source {}", scramble(77));
    let cases = [
        (&*sssp, ""),
        (&*sssp, "--strict"),
        ("pagerank", ""),
        ("checksum", "--no-combiner"),
        ("wcc", ""),
        ("lcc", ""),
    ];
    for (program, how) in cases {
        let report = check(&cluster, program, original, &format!("--workers 3 {how}"));
        assert_eq!(
            (built_nothing(&report), report.phases.regions),
            (!["wcc", "lcc"].contains(&program), 0.0)
        );
    }
    // The new ids are no vertices of the user's.
    let job = cluster.submit("sssp --source 1 --input prepared --output out");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &["not a vertex"]);
}

#[test]
fn edges_without_weights_weigh_one_even_beside_others_that_have_them() {
    side_by_side([false, true], |has_some| {
        let site = Site::new();
        let bare: String = graph().0.iter().map(|(source, target)| format!("{source} {target}\n")).collect();
        site.write("edges/bare.txt", bare);
        site.write("edges/weighted.txt", if has_some { graphs::chain(3_000).tsv() } else { String::new() });
        let cluster = Cluster::start(&site, 2);
        cluster.lockstep("prepare --input edges --workers 2 --output prepared").succeeded();
        let report = check(&cluster, &format!("sssp --source {SOURCE}"), "--input edges", "--workers 2");
        assert!(built_nothing(&report));
    });
}

#[test]
fn a_prepared_graph_may_be_moved_and_taken_by_any_number_of_workers() {
    let site = Site::new();
    site.write("edges.tsv", graph().tsv());
    site.lockstep("prepare --input edges.tsv --workers 1 --output elsewhere --report report.json")
        .succeeded();
    fs::rename(site.path("elsewhere"), site.path("prepared")).unwrap();
    let (cluster, prepared) = (Cluster::start(&site, 17), site.report("report.json"));
    // One worker makes 16 partitions.
    for workers in [1, 7, 16, 17] {
        let report = check(&cluster, "checksum", "--input edges.tsv", &format!("--workers {workers}"));
        assert_eq!((report.workers.len(), built_nothing(&report)), (workers, workers <= 16));
        assert_eq!((report.vertices, report.edges), (prepared.vertices, prepared.edges));
    }
}

#[test]
fn a_later_job_may_add_vertices_or_directions_and_the_graph_may_be_prepared_again() {
    let site = Site::new();
    site.write("edges.tsv", graph().tsv());
    site.write("more.txt", "123456789012\n");
    let cluster = Cluster::start(&site, 2);
    cluster.lockstep("prepare --input edges.tsv --workers 2 --output prepared").succeeded();
    for options in ["--undirected", "--vertices more.txt"] {
        check(&cluster, &format!("checksum {options}"), "--input edges.tsv", "--workers 2");
    }
    for options in ["--undirected", "--for wcc"] {
        fs::rename(site.path("prepared"), site.path("earlier")).unwrap();
        cluster
            .lockstep(&format!("prepare --input earlier {options} --workers 2 --output prepared"))
            .succeeded();
        fs::remove_dir_all(site.path("earlier")).unwrap();
        // It is undirected from the first of these on, and saying so again doubles nothing.
        assert!(built_nothing(&check(&cluster, "checksum", "--input edges.tsv --undirected", "--workers 2")));
        check(&cluster, "checksum --undirected", "--input edges.tsv", "--workers 2");
    }
}

#[test]
fn a_graph_is_prepared_into_a_bucket_and_read_from_it() {
    let server = S3Server::shared();
    let (site, bucket) = (Site::with_env(server.env()), server.new_bucket_url());
    site.write("edges.tsv", graph().tsv());
    site.lockstep(&format!("prepare --input edges.tsv --workers 2 --threads 2 --output {bucket}/prepared"))
        .succeeded();
    for (output, program) in [("distances", format!("sssp --source {SOURCE}")), ("labels", "wcc".into())] {
        site.lockstep(&format!("run {program} --input {bucket}/prepared --workers 3 --output {output}"))
            .succeeded();
        site.lockstep(&format!("verify {program} --input edges.tsv --output {output}")).succeeded();
    }
}
