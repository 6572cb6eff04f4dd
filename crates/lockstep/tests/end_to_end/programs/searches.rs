//! Searches with a limit, targets, nearest sources or a row for each source.

use std::collections::BTreeSet;
use std::fs;

use crate::support::Storage::{Bucket, Folder};
use crate::support::network_rig::{FAILURE_TIMEOUT, NetworkRig, Target};
use crate::support::{Cluster, Site, graphs, side_by_side};

const QUESTIONS: [&str; 10] = [
    "",
    "--max-distance 9",
    "--targets targets.txt",
    "--nearest",
    "--nearest --predecessors --max-distance 14",
    "--nearest --targets targets.txt",
    "--predecessors --stop-at STOP",
    "--each-source",
    "--each-source --max-distance 6",
    "--each-source --targets targets.txt",
];

fn rows(cluster: &Cluster, question: &str) -> BTreeSet<String> {
    let folder = cluster.site.path("rows");
    let report = cluster.check_into("rows", question, "--output-format csv");
    let text = String::from_iter(
        cluster.site.names_in("rows").iter().map(|it| fs::read_to_string(folder.join(it)).unwrap()),
    );
    assert_eq!(report.rows, Some(text.lines().count() as u64));
    fs::remove_dir_all(folder).unwrap();
    text.lines().map(Into::into).collect()
}

#[test]
fn a_limit_of_minus_zero_is_one_of_zero() {
    let site = Site::new();
    site.write("edges.txt", "1 2 0\n2 3 0\n3 4 0.7\n");
    let cluster = Cluster::start(&site, 1);
    let found = rows(&cluster, "sssp --each-source --source 2 --max-distance=-0.0 --input edges.txt");
    assert_eq!(found, ["2,0.0,2", "3,0.0,2"].map(String::from).into());
}

#[test]
fn each_option_gives_the_rows_that_it_is_defined_to() {
    let site = Site::new();
    // Vertex 3 is as near to both sources, and nothing leads to 9.
    site.write("edges.txt", "-1 3 2\n7 3 2\n3 4 0.5\n7 5 1\n5 4 3\n9 7 1\n");
    site.write("depots.csv", "name,id\nnorth,7\nsouth,-1\nnorth again,7\n");
    site.write("targets.txt", "4\n9\n");
    let cluster = Cluster::start(&site, 2);
    for (question, expected) in [
        ("sssp --max-distance 2", "-1,0.0 3,2.0 5,1.0 7,0.0"),
        ("sssp --targets targets.txt", "4,2.5 9,inf"),
        ("sssp --targets targets.txt --max-distance 1", ""),
        ("sssp --nearest", "-1,0.0,-1 3,2.0,-1 4,2.5,-1 5,1.0,7 7,0.0,7 9,inf,9"),
        ("sssp --stop-at 5 --predecessors", "-1,0.0,-1 5,1.0,7 7,0.0,7"),
        ("sssp --each-source --targets targets.txt", "4,2.5,-1 4,2.5,7 9,inf,-1 9,inf,7"),
        ("bfs --each-source --max-distance 1", "-1,0,-1 3,1,-1 3,1,7 5,1,7 7,0,7"),
        ("bfs --targets targets.txt --predecessors", "4,2,3 9,9223372036854775807,9"),
    ] {
        let found = rows(&cluster, &format!("{question} --input edges.txt --seeds depots.csv"));
        assert_eq!(Vec::from_iter(found).join(" "), expected, "{question}");
    }
    cluster.check_into("near", "sssp --input edges.txt --source 7 --max-distance 2", "");
    for (other, complaint) in [("1", "should not have vertex 3"), ("3", "lacks vertex 4")] {
        let verify = format!("verify sssp --input edges.txt --source 7 --max-distance {other} --output near");
        site.lockstep(&verify).exited_with(1, &[complaint]);
    }
    let job = cluster
        .submit("sssp --input edges.txt --source 7 --targets edges.txt --target-column 3 --output out");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &["edges.txt"]);
    site.write("targets.txt", "4\n44\n");
    let job = cluster.submit("sssp --input edges.txt --source 7 --targets targets.txt --output out");
    cluster.lockstep(&format!("wait {job}")).exited_with(1, &["1 id that is not a vertex: \"44\""]);
    for (options, complaint) in [
        ("--max-distance 3", "--source or --seeds"),
        ("--source 7 --max-distance -1", "0 or more"),
        ("--source 7 --each-source --nearest", "only one of"),
        ("--source 7 --missing-seeds skip", "needs --seeds"),
    ] {
        site.lockstep(&format!("run sssp --input edges.txt --output out {options}"))
            .exited_with(2, &[complaint]);
    }
}

#[test]
fn the_smallest_source_counts_beyond_another_source_and_where_rounding_makes_the_tie() {
    let site = Site::new();
    site.write("edges.txt", "1 2 0\n2 3 5\n1 4 0.1\n4 5 0.2\n7 5 0.3\n5 6 1\n");
    let cluster = Cluster::start(&site, 2);
    let found = rows(&cluster, "sssp --nearest --input edges.txt --source 1,2,7");
    assert_eq!(Vec::from_iter(found).join(" "), "1,0.0,1 2,0.0,2 3,5.0,1 4,0.1,1 5,0.3,7 6,1.3,1 7,0.0,7");
}

/// Weights of tenths make ties that rounding decides, and those of 0 make level edges.
fn awkward_roads(side: u64, name: impl Fn(u64) -> String) -> String {
    let edge = |&(from, to): &(u64, u64)| {
        format!("{}\t{}\t0.{}\n", name(from), name(to), graphs::scramble(from * 7919 + to) % 10)
    };
    graphs::grid(side, side).0.iter().map(edge).collect()
}

#[test]
fn the_rows_do_not_depend_on_the_ids_the_workers_or_the_engine() {
    let cases = [
        ("sssp", "number", ""),
        ("sssp", "number", "--strict --workers 2"),
        ("bfs", "number", "--no-combiner"),
        ("sssp", "string", ""),
    ];
    side_by_side(cases, |(program, ids, how)| {
        let name = |id: u64| {
            if ids == "string" { format!("https://{:x}.org", graphs::scramble(id)) } else { id.to_string() }
        };
        let (site, list) =
            (Site::new(), |ids: &[u64]| String::from_iter(ids.iter().map(|&id| name(id) + "\n")));
        site.write("edges.tsv", awkward_roads(90, name));
        site.write("seeds.txt", list(&[5, 17, 4000, 4004, 8000]));
        site.write("targets.txt", list(&[17, 300, 3500, 3777]));
        let cluster = Cluster::start(&site, 3);
        for question in QUESTIONS.map(|it| it.replace("STOP", &name(1000))) {
            cluster
                .check(&format!("{program} --ids {ids} --input edges.tsv --seeds seeds.txt {question}"), how);
        }
    });
}

#[test]
fn searches_go_on_from_a_checkpoint_and_write_parts_without_rows() {
    let cases =
        [(Folder, "--each-source --max-distance 40"), (Bucket, "--nearest --predecessors --max-distance 90")];
    side_by_side(cases, |(storage, options)| {
        let mut rig = NetworkRig::with_timeout(storage, 3, FAILURE_TIMEOUT);
        rig.put_edges(graphs::grid(3, 3000).renamed(graphs::scramble).tsv());
        let sources = [0, 100, 5000].map(|id| graphs::scramble(id).to_string()).join(",");
        let question = format!("bfs --source {sources} {options}");
        let mut job = rig.submit("job", (&question, ""), [2, 3], "--checkpoint-every 5 --strict");
        let before = job.advance_past_checkpoint(10);
        rig.kill("w1", Target::Both);
        let report = job.finish();
        assert!(
            before.superstep < report.superstep && report.supersteps_redone < before.superstep,
            "{report:?}"
        );
    });
}
