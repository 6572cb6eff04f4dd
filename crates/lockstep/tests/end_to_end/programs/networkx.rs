//! NetworkX makes a graph and answers questions about it. A cluster must give the same answers.

use std::fs;

use super::{answer_with, assert_agree, parse};
use crate::support::{Cluster, Process, Site};

#[test]
fn every_program_agrees_on_a_graph_with_hubs_duplicates_self_loops_and_lone_vertices() {
    let site = Site::new();
    let mut python = site.program(lockstep_testkit::python());
    python.args(["-c", include_str!("networkx_answers.py")]).env("OPENBLAS_NUM_THREADS", "1");
    let questions = Process::spawn(python).finish().succeeded().stdout;
    assert_eq!(questions.lines().count(), 24);

    let cluster = Cluster::start(&site, 3);
    for (number, question) in questions.lines().enumerate() {
        let expected = fs::read_to_string(site.path(&format!("expected-{number}.txt"))).unwrap();
        let question = format!("{question} --input edges.txt --vertices vertices.txt");
        // The engine counts the triangles of so small a graph itself, unless it has to search by messages.
        let counts_triangles = question.starts_with("lcc") || question.starts_with("triangles");
        for how in [""].into_iter().chain(counts_triangles.then_some("--strict")) {
            let found = answer_with(&cluster, &question, how);
            assert_agree(&found, &parse(&expected), 1e-9, &format!("{question} {how}"));
        }
    }
}
