//! NetworkX makes a graph and answers questions about it. A cluster must give the same answers.

use std::fs;

use super::{answer, assert_agree, parse};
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
        let found = answer(&cluster, &format!("{question} --input edges.txt --vertices vertices.txt"));
        assert_agree(&found, &parse(&expected), 1e-9, question);
    }
}
