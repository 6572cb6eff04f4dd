//! PageRank that sends only changes: what that saves, and that it keeps to its bound through any series of attempts.

use lockstep_programs::PageRank;
use lockstep_protocol::Exchange::{Direct, Relayed};

use super::cluster::{Cluster, Edge, Outcome, THREE};
use super::coding::{ROUNDING, chain_below_a_hub, random_graph, worst_error};
use super::{program, scramble, serial};
use crate::Compression;

pub const CHANGES: Compression = Compression { with_history: false, ..ROUNDING };
/// This is the part of PageRank's error that the senders may spend.
const ERROR: f64 = 8.5e-10 * 7.0 / 16.0;

fn pagerank(iterations: u64, damping: f64) -> PageRank {
    program(&[("iterations", &iterations.to_string()), ("damping", &damping.to_string())])
}

/// Half of the pages are sinks, and the others have from 1 to 32 links.
pub fn crawl() -> Vec<Edge> {
    let links = |page: u64| {
        (0..=scramble(page) % 32).map(move |nth| (2 * page, scramble(page << 8 | nth) % 4000, 1.0))
    };
    (0..2000).flat_map(links).collect()
}

#[test]
fn changes_take_far_fewer_bytes_than_whole_sums_that_are_coded_alone() {
    for (members, exchange) in [(3, Direct), (4, Relayed)] {
        let cluster = Cluster { members, exchange, compression: CHANGES, ..THREE };
        // Initial values rule changes out, and none are given.
        let whole = program::<PageRank>(&[("iterations", "50"), ("initial", "ranks")]);
        let [changes, whole] =
            [pagerank(50, 0.85), whole].map(|it| cluster.run(it, &random_graph()).unwrap());
        assert!(worst_error(&changes, serial::run(pagerank(50, 0.85), &random_graph()).0) <= ERROR);
        let [changes, whole] = [changes, whole].map(|outcome| outcome.totals.network_bytes);
        assert!(changes < whole * 60 / 100, "{changes} of {whole}");
    }
}

#[test]
fn any_number_of_updates_keeps_to_the_bound_whether_or_not_sinks_are_lumped() {
    for (iterations, damping) in
        (0..6).map(|it| (it, 0.85)).chain([(30, 0.0), (149, 0.85), (9, 0.99), (40, 1.0)])
    {
        let exact = serial::run(pagerank(iterations, damping), &crawl()).0;
        for sets_sinks_apart in [false, true] {
            let cluster = Cluster { sets_sinks_apart, compression: CHANGES, ..THREE };
            let error =
                worst_error(&cluster.run(pagerank(iterations, damping), &crawl()).unwrap(), exact.clone());
            assert!(error <= ERROR, "{error:e} after {iterations} updates with a damping of {damping}");
        }
    }
}

/// A thousand pages round their shares in one direction, and the chain below them passes all of that error on.
#[test]
fn roundings_in_one_direction_come_close_to_the_bound_and_stay_within_it() {
    let (edges, mut worst) = (chain_below_a_hub(), 0f64);
    for percent in 60..90 {
        let new = || pagerank(12, f64::from(percent) / 100.0);
        let outcome = Cluster { compression: CHANGES, ..THREE }.run(new(), &edges).unwrap();
        worst = worst.max(worst_error(&outcome, serial::run(new(), &edges).0));
    }
    assert!((ERROR * 0.7..=ERROR).contains(&worst), "{worst:e}");
}

#[test]
fn an_attempt_of_either_kind_resumes_from_a_checkpoint_of_any_superstep() {
    let (edges, mut random) = (crawl(), (1..).map(scramble));
    let exact = serial::run(pagerank(9, 0.85), &edges).0;
    for case in 0..27 {
        let (mut outcome, mut stop_at) = (Outcome::default(), case % 9);
        while outcome.supersteps < 10 {
            let dice = random.next().unwrap() >> 32;
            let is_first = outcome.snapshots.is_empty();
            let compression = if is_first || dice % 3 > 0 { CHANGES } else { ROUNDING };
            let (members, exchange) = [(2, Direct), (3, Direct), (4, Relayed)][dice as usize / 3 % 3];
            let (sets_sinks_apart, resume_from) = (dice / 9 % 2 == 0, &outcome.snapshots[..]);
            let cluster = Cluster { members, exchange, sets_sinks_apart, compression, resume_from, ..THREE };
            outcome = Cluster { stop_at: Some(stop_at), ..cluster }.run(pagerank(9, 0.85), &edges).unwrap();
            stop_at += dice / 18 % 5;
        }
        let error = worst_error(&outcome, exact.clone());
        assert!(error <= 8.5e-10, "{error:e} in case {case}");
    }
}
