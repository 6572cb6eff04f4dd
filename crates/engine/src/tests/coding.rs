//! Compression: what it saves, and that rounding keeps to its bound on graphs that are built to break it.

use lockstep_program::{Harness, Messages, Number, Parameters, Precision, Program, Sum, Vertex};
use lockstep_programs::{Checksum, PageRank, PersonalisedPageRank};
use lockstep_protocol::Exchange::{Direct, Relayed};
use lockstep_protocol::{Compress, FailureReason};

use super::cluster::{Cluster, Edge, Outcome, THREE};
use super::{graph, program, scramble, serial};
use crate::{Compression, Error};

pub const ROUNDING: Compression = Compression { when: Compress::Always, may_round: true, with_history: true };
const LOSSLESS: Compression = Compression { may_round: false, ..ROUNDING };

pub const ALONE: Compression = Compression { with_history: false, ..ROUNDING };
const CHAIN: u64 = 1002;

/// A thousand pages link to a hub, below which hangs a chain that ends in a loop. Every link of the chain leads to
/// another third of the ids, so the hub's rank is rounded again in every superstep on its way down.
pub fn chain_below_a_hub() -> Vec<Edge> {
    let id = |nth: u64| nth % 3 * 1000 + nth / 3;
    let to_hub = (CHAIN..CHAIN + 1000).map(|page| (page, 0));
    let chain = (0..CHAIN).map(|link| (link, (link + 1).min(CHAIN - 1)));
    to_hub.chain(chain).map(|(source, target)| (id(source), id(target), 1.0)).collect()
}

pub fn worst_error(outcome: &Outcome, exact: impl IntoIterator<Item = (u64, u64)>) -> f64 {
    let error = |(id, bits)| match (f64::from_bits(outcome.values[&id]), f64::from_bits(bits)) {
        (got, exact) if got == exact => 0.0,
        (got, exact) => (got / exact - 1.0).abs(),
    };
    exact.into_iter().map(error).max_by(f64::total_cmp).unwrap()
}

/// With a damping this close to 1, an update changes a rank by less than half of the last bit that is kept. Rounding then
/// undoes every update, so the errors all have one sign and add up. One of these dampings does so for any number of bits
/// near the right one.
#[test]
fn a_thousand_roundings_in_one_direction_stay_within_the_declared_error() {
    let (edges, mut worst) = (chain_below_a_hub(), 0f64);
    for bits in 38..=43 {
        let damping = (1.0 - 0.95 / (1u64 << bits) as f64).to_string();
        let new = || program::<PageRank>(&[("iterations", "1000"), ("damping", &damping)]);
        let outcome = Cluster { compression: ROUNDING, ..THREE }.run(new(), &edges).unwrap();
        worst = worst.max(worst_error(&outcome, serial::run(new(), &edges).0));
    }
    assert!(worst <= 5e-10, "{worst:e}");
    assert!(worst > 1e-10, "{worst:e} is too far from the bound to test it");
}

/// Every vertex gets the same sum from every member, so all roundings go one way. With so little damping a rank is nearly
/// all teleport, and the absolute error counts in full.
#[test]
fn absolute_errors_from_every_member_in_one_direction_stay_within_their_part_of_the_declared_error() {
    let edges = Vec::from_iter((0..120 * 120).map(|edge| (edge / 120, edge % 120, 1.0)));
    for (members, exchange) in [(3, Direct), (6, Relayed)] {
        let error_with = |percent: u32| {
            let damping = (f64::from(percent) / 100.0).to_string();
            let new = || program::<PageRank>(&[("iterations", "8"), ("damping", &damping)]);
            let cluster = Cluster { members, exchange, compression: ROUNDING, ..THREE };
            worst_error(&cluster.run(new(), &edges).unwrap(), serial::run(new(), &edges).0)
        };
        let worst = (0..30).map(error_with).fold(0.0, f64::max);
        assert!((1.5e-10..=4e-10).contains(&worst), "{worst:e} on {members} members");
    }
}

#[test]
fn ranks_stay_within_the_error_through_relays_and_across_a_rollback_to_other_routes() {
    let new = || program::<PageRank>(&[("iterations", "50")]);
    let relayed = Cluster { members: 7, exchange: Relayed, threads: 2, compression: ROUNDING, ..THREE };
    for edges in [graph(), chain_below_a_hub()] {
        let stopped =
            Cluster { stop_at: Some(20), compression: ROUNDING, ..THREE }.run(new(), &edges).unwrap();
        for resume_from in [&[][..], &stopped.snapshots] {
            let outcome = Cluster { resume_from, ..relayed }.run(new(), &edges).unwrap();
            let error = worst_error(&outcome, serial::run(new(), &edges).0);
            assert!((1e-13..=5e-10).contains(&error), "{error:e}");
        }
    }
}

#[test]
fn a_rounded_checkpoint_is_much_smaller_and_costs_no_more_than_its_part_of_the_error() {
    let edges = Vec::from_iter((0..1_800_000).map(|edge| (edge / 6, scramble(edge) % 300_000, 1.0)));
    let run = |cluster: Cluster| cluster.run(program::<PageRank>(&[("iterations", "5")]), &edges).unwrap();
    let [exact, rounded] = [LOSSLESS, ROUNDING].map(|compression| run(Cluster { compression, ..THREE }));
    let bytes = |outcome: &Outcome| -> usize {
        outcome.snapshots.iter().flat_map(|snapshot| snapshot.pieces.values().flatten()).map(Vec::len).sum()
    };
    assert!(bytes(&rounded) * 100 < bytes(&exact) * 70, "{} of {}", bytes(&rounded), bytes(&exact));
    let error_of =
        |saved: Outcome| worst_error(&run(Cluster { resume_from: &saved.snapshots, ..THREE }), saved.values);
    let midway = run(Cluster { stop_at: Some(3), compression: ROUNDING, ..THREE });
    let resumed = run(Cluster { resume_from: &midway.snapshots, compression: ROUNDING, ..THREE });
    assert!(resumed.values != rounded.values && worst_error(&resumed, exact.values.clone()) <= 8.5e-10);
    assert_eq!(error_of(exact), 0.0);
    assert!((5e-11..6e-11).contains(&error_of(rounded)));
}

#[test]
fn initial_ranks_from_subnormal_to_huge_stay_within_the_error() {
    let initial = |id| Some(Number::from(2f64.powi(900 - (scramble(id) % 1950) as i32)));
    let new = || program::<PageRank>(&[("iterations", "30"), ("damping", "1"), ("initial", "ranks")]);
    let run =
        |compression| Cluster { initial, compression, ..THREE }.run(new(), &chain_below_a_hub()).unwrap();
    let error = worst_error(&run(ROUNDING), run(Compression::NONE).values);
    assert!(error <= 5e-10, "{error:e}");
}

/// Far from the seed, ranks fall through the subnormal numbers, where a dropped bit can be the only one.
#[test]
fn ranks_that_fall_to_zero_along_a_chain_stay_within_the_error() {
    let options = [("iterations", "300"), ("damping", "0.05"), ("personalise", "0")];
    let (edges, new) = (chain_below_a_hub(), || program::<PersonalisedPageRank>(&options));
    let exact = Harness::new(new()).weighted_edges(edges.iter().copied()).run().unwrap().values;
    assert!(exact.values().any(|value| value.rank.is_subnormal()));
    let outcome = Cluster { compression: ROUNDING, ..THREE }.run(new(), &edges).unwrap();
    let error = worst_error(&outcome, exact.into_iter().map(|(id, value)| (id, value.rank.to_bits())));
    assert!(error <= 5e-10, "{error:e}");
}

#[test]
fn a_repeatable_job_and_one_with_a_tolerance_get_the_bits_that_they_would_without_compression() {
    for (options, compression) in [(("iterations", "40"), LOSSLESS), (("tolerance", "1e-7"), ROUNDING)] {
        for (members, exchange) in [(3, Direct), (7, Relayed)] {
            let cluster = Cluster { members, exchange, ..THREE };
            let run = |cluster: Cluster| cluster.run(program::<PageRank>(&[options]), &graph()).unwrap();
            let (coded, plain) = (run(Cluster { compression, ..cluster }), run(cluster));
            assert!(coded.values == plain.values && coded.supersteps == plain.supersteps);
            assert!(coded.totals.network_bytes < plain.totals.network_bytes);
        }
    }
}

/// The mirrors of this graph far outweigh the barrier's reports.
fn random_graph() -> Vec<Edge> {
    (0..60_000).map(|edge| (edge / 6, scramble(edge) % 10_000, 1.0)).collect()
}

#[test]
fn lossless_coding_saves_bytes_and_rounding_saves_more_directly_and_through_relays() {
    for (members, exchange) in [(3, Direct), (4, Relayed)] {
        let bytes = [Compression::NONE, LOSSLESS, ROUNDING].map(|compression| {
            let cluster = Cluster { members, exchange, compression, ..THREE };
            cluster
                .run(program::<PageRank>(&[("iterations", "50")]), &random_graph())
                .unwrap()
                .totals
                .network_bytes
        });
        assert!(bytes[1] < bytes[0] / 2 && bytes[2] < bytes[0] / 4, "{bytes:?}");
    }
}

#[test]
fn the_messages_of_hubs_are_compressed_and_keep_to_the_error() {
    let edges = Vec::from_iter((0..1_000_000).map(|edge| (edge / 1000, scramble(edge) % 1000, 1.0)));
    let [plain, lossless, rounded] = [Compression::NONE, LOSSLESS, ROUNDING].map(|compression| {
        Cluster { members: 4, exchange: Relayed, compression, ..THREE }
            .run(program::<PageRank>(&[("iterations", "30")]), &edges)
            .unwrap()
    });
    assert!(plain.arrivals == 0, "every vertex is meant to be a hub");
    assert!(lossless.values == plain.values);
    assert!(rounded.totals.network_bytes < plain.totals.network_bytes / 4);
    assert!((1e-14..=5e-10).contains(&worst_error(&rounded, plain.values)));
}

#[test]
fn coding_without_history_gives_the_same_bits_and_still_saves_bytes() {
    for (members, exchange, compression, percent) in
        [(3, Direct, ROUNDING, 75), (4, Relayed, ROUNDING, 75), (3, Direct, LOSSLESS, 97)]
    {
        let options = [("iterations", "50")];
        let run = |compression| {
            Cluster { members, exchange, compression, ..THREE }
                .run(program::<PageRank>(&options), &random_graph())
                .unwrap()
        };
        let [plain, remembering, alone] =
            [Compression::NONE, compression, Compression { with_history: false, ..compression }].map(run);
        assert!(alone.values == remembering.values);
        let [plain, alone] = [plain, alone].map(|outcome| outcome.totals.network_bytes);
        assert!(alone < plain * percent / 100, "{alone} of {plain}");
    }
}

/// Half of the pages are sinks, and the others have from 1 to 32 links.
pub fn crawl() -> Vec<Edge> {
    let links = |page: u64| {
        (0..=scramble(page) % 32).map(move |nth| (2 * page, scramble(page << 8 | nth) % 4000, 1.0))
    };
    (0..2000).flat_map(links).collect()
}

#[test]
fn an_attempt_with_or_without_histories_resumes_from_a_checkpoint_of_any_superstep() {
    let (edges, mut random) = (crawl(), (1..).map(scramble));
    let new = || program::<PageRank>(&[("iterations", "9")]);
    let exact = serial::run(new(), &edges).0;
    for case in 0..27 {
        let (mut outcome, mut stop_at) = (Outcome::default(), case % 9);
        while outcome.supersteps < 10 {
            let dice = random.next().unwrap() >> 32;
            let is_first = outcome.snapshots.is_empty();
            let compression = if is_first || dice % 3 > 0 { ALONE } else { ROUNDING };
            let (members, exchange) = [(2, Direct), (3, Direct), (4, Relayed)][dice as usize / 3 % 3];
            let (sets_sinks_apart, resume_from) = (dice / 9 % 2 == 0, &outcome.snapshots[..]);
            let cluster = Cluster { members, exchange, sets_sinks_apart, compression, resume_from, ..THREE };
            outcome = Cluster { stop_at: Some(stop_at), ..cluster }.run(new(), &edges).unwrap();
            stop_at += dice / 18 % 5;
        }
        let error = worst_error(&outcome, exact.clone());
        assert!(error <= 8.5e-10, "{error:e} in case {case}");
    }
}

#[test]
fn values_that_do_not_compress_cost_little_more() {
    let [plain, coded] = [Compression::NONE, ROUNDING].map(|compression| {
        Cluster { compression, ..THREE }
            .run(program::<Checksum>(&[("iterations", "3")]), &random_graph())
            .unwrap()
    });
    assert!(coded.values == plain.values);
    assert!(coded.totals.network_bytes < plain.totals.network_bytes * 102 / 100);
}

/// It declares an error, but breaks the promise that goes with it.
struct Negative;

impl Program for Negative {
    type Value = f64;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregator = ();

    fn new(_: &mut Parameters) -> Result<Self, String> {
        Ok(Negative)
    }

    fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
        if vertex.superstep() == 0 {
            vertex.send_to_neighbours(-0.5);
        }
        vertex.vote_to_halt();
    }

    fn precision(&self) -> Precision {
        Precision::NonNegative { relative_error: 1e-6 }
    }
}

#[test]
fn a_negative_sum_fails_a_job_that_would_round_it() {
    let run = |compression| Cluster { compression, ..THREE }.run(Negative, &graph()).err();
    assert!(
        matches!(run(ROUNDING), Some(Error::FailureReason(FailureReason::Fatal(why))) if why.contains("never negative"))
    );
    assert_eq!(run(LOSSLESS), None);
}
