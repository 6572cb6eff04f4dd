//! The built-in programs beside the reference's and other people's answers, on awkward graphs, and through
//! the loss of a worker.

mod advice;
mod answers;
mod capacity;
mod components;
mod compression;
mod convergence;
mod corners;
mod faults;
mod graphalytics;
pub mod louvain;
mod memory;
mod networkx;
mod paths;
mod searches;
mod seeds;
mod skew;

use std::collections::BTreeMap;
use std::fs;

use crate::support::Cluster;

/// By id, as written.
type Answer = BTreeMap<u64, String>;

/// From lines of an id and a value.
fn parse(text: &str) -> Answer {
    let row =
        |line: &str| line.split_once([' ', '\t']).map(|(id, value)| (id.parse().unwrap(), value.into()));
    text.lines().map(|line| row(line).unwrap()).collect()
}

/// Of a job that `verify` has accepted too.
#[track_caller]
fn answer(cluster: &Cluster, question: &str) -> Answer {
    answer_with(cluster, question, "")
}

/// Only the job gets the options in `how`, since `verify` does not take them.
#[track_caller]
fn answer_with(cluster: &Cluster, question: &str, how: &str) -> Answer {
    let folder = cluster.site.path("answer");
    cluster.check_into("answer", question, &format!("--output-format tsv {how}"));
    let read = |name: String| fs::read_to_string(folder.join(name)).unwrap();
    let text: String = cluster.site.names_in("answer").into_iter().map(read).collect();
    fs::remove_dir_all(folder).unwrap();
    parse(&text)
}

/// Two integers must be the same, and so must infinities.
#[track_caller]
fn assert_agree(found: &Answer, expected: &Answer, relative_bound: f64, case: &str) {
    assert!(found.keys().eq(expected.keys()), "{case}: the vertices differ");
    for ((id, found), expected) in found.iter().zip(expected.values()) {
        let agree = match (found.parse::<u64>(), expected.parse::<u64>()) {
            (Ok(found), Ok(expected)) => found == expected,
            _ => {
                let [found, expected] = [found, expected].map(|value| value.parse::<f64>().unwrap());
                found == expected || (found / expected - 1.0).abs() <= relative_bound
            }
        };
        assert!(agree, "{case}: vertex {id} has {found} instead of {expected}");
    }
}
