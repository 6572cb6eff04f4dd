//! A job says which columns it took for what, and the example of `docs/input.md` runs as it is written.

use lockstep_protocol::ColumnRole;

use crate::support::scripts::shell;
use crate::support::{Cluster, Site};

const PAGE: &str = include_str!("../../../../../docs/input.md");

fn block(kind: &str) -> impl Iterator<Item = &'static str> {
    let block = PAGE.split("```").find_map(|block| block.strip_prefix(kind)).unwrap();
    block.lines().skip(1).map(|line| line.trim_start_matches("$ "))
}

#[test]
fn every_command_says_which_columns_it_took_and_gives_the_first_edge() {
    let site = Site::new();
    let roads = site.path("roads.csv").display().to_string();
    let assert_told = |text: &str| {
        for line in block("text").map(|line| line.replace("/data/roads.csv", &roads)) {
            assert!(text.contains(&line), "{text:?} lacks {line:?}");
        }
    };
    assert_told(&shell(&site, &block("console").collect::<Vec<_>>().join("\n")).finish().succeeded().stderr);
    let input = "--input roads.csv --columns source,destination,km";
    assert_told(
        &site.lockstep(&format!("verify sssp --source 1 {input} --output distances")).succeeded().stderr,
    );

    let cluster = Cluster::start(&site, 1);
    assert_told(&cluster.lockstep(&format!("prepare {input} --output prepared")).succeeded().stderr);
    let job = cluster.submit(&format!("wcc {input} --output again"));
    cluster.await_done(&job);
    assert_told(&cluster.lockstep(&format!("wait {job} --report report.json")).succeeded().stderr);
    assert_told(&cluster.lockstep(&format!("status {job}")).succeeded().stdout);
    let columns = site.report("report.json").reading.columns;
    assert_eq!(
        Vec::from_iter(columns.iter().map(|column| (column.role, column.position))),
        [(ColumnRole::Source, 3), (ColumnRole::Target, 2), (ColumnRole::Weight, 4)]
    );

    let unclear = cluster.submit("sssp --source 1 --input roads.csv --output unclear");
    cluster
        .lockstep(&format!("wait {unclear}"))
        .exited_with(1, &["\"year\"", "--columns source,destination,WEIGHT"]);
}

#[test]
fn the_columns_of_vertices_and_initial_values_can_be_chosen() {
    let site = Site::new();
    site.write("edges.tsv", "1\t2\n");
    site.write("people.csv", "age,person,height\n30,7,180\n");
    let job = "pagerank --input edges.tsv --vertices people.csv --initial people.csv --output ranks";
    site.lockstep(&format!("run {job} --workers 1")).exited_with(1, &["\"person\"", "--vertex-column"]);
    let job = format!("{job} --vertex-column person --initial-columns person,3");
    site.lockstep(&format!("run {job} --workers 1"))
        .exited_with(1, &["no column \"3\"", "--initial-columns"]);
    let outcome = site.lockstep(&format!("run {} --workers 1", job.replace(",3", ",height")));
    outcome.exited_with(0, &["the vertex is column 2", "the initial value is column 3 \"height\""]);
}

#[test]
fn a_glob_keeps_its_final_slash_on_the_command_line() {
    let site = Site::new();
    for (name, text) in
        [("links/day/a", "1 2\n"), ("links/b", "3 4\n"), ("pages/day/a", "5\n"), ("pages/b", "6\n")]
    {
        site.write(name, text);
    }
    site.lockstep(
        "run wcc --input links/*/ --vertices pages/*/ --output out --workers 1 --report report.json",
    )
    .succeeded();
    let report = site.report("report.json");
    assert_eq!((report.vertices, report.edges), (3, 1));
}
