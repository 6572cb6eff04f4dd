//! Checks an output on several machines, each of which reads a share of its parts.
//!
//! A share confirms that each of its rows is a vertex and has the right value. It cannot know whether another
//! share has the same vertex, so it sums a hash of each vertex that it finds, which is an additive multiset hash
//! (Clarke et al., 2003). It also sums the hashes of its own share of the graph's vertices, so that no machine has
//! to go through them all. If every vertex is there once, the counts and the two totals are equal. Otherwise the
//! totals agree with a chance of about 2^-64.

use lockstep_formats::Share;
use lockstep_protocol::{InputSpec, ProgramSpec};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::algorithms::compensated_sum;
use crate::compare::{Expected, check_rank_sum};
use crate::output::Parts;
use crate::place_hash::PlaceHash;
use crate::{Error, Verified, contents};

/// What one share found. A share that holds a wrong value has no summary.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ShareSummary {
    share: u32,
    #[serde(flatten)]
    check: Check,
    rows: u64,
    found_hash: PlaceHash,
    /// This covers the share's range of the graph's vertices, which need not be the vertices in its parts.
    expected_hash: PlaceHash,
    /// It is `None` for a program whose values are not ranks.
    pub(crate) rank_sum: Option<f64>,
    worst_relative_error: f64,
    /// Which of the right answers its values match. There are several only after a close call with a tolerance.
    matches: Vec<usize>,
}

/// What all shares of one check have in common.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Check {
    shares: u32,
    /// A hash of the program, the input's options and contents, the output's URL, and the versions of all its parts.
    fingerprint: String,
    graph_vertices: u64,
    graph_edges: u64,
}

/// Checks one share of the parts at `output_url`. Its memory does not grow with the copies of a lift.
///
/// The output is right only if [`combine_shares`] then accepts the summaries of all shares.
pub fn verify_share(
    program: &ProgramSpec,
    input: &InputSpec,
    output_url: &str,
    cache_url: Option<&str>,
    share: Share,
) -> Result<ShareSummary, Error> {
    let (program, parts) = crate::open(program, input, output_url)?;
    if program.has_predecessors() {
        let why = "predecessors can be checked only against the whole output; verify without --share";
        return Err(Error::BadProgram(why.into()));
    }
    if program.has_sizes() {
        let why = "sizes can be checked only against the whole output; verify without --share";
        return Err(Error::BadProgram(why.into()));
    }
    let question = (format!("{program:?}"), input, contents::hash(input)?, output_url, parts.files());
    let fingerprint = format!("{:032x}", xxh3_128(&postcard::to_stdvec(&question).expect("plain data")));

    let parts = parts.only(share);
    let check = |expected: &Expected| summarise(expected, &parts, share, fingerprint.clone());
    let (mut verdicts, mut matches) = (Vec::new(), Vec::new());
    for (answer, verdict) in crate::verdicts(&program, input, cache_url, check)?.enumerate() {
        match verdict {
            Ok(_) => matches.push(answer),
            Err(Error::Wrong(_)) => {}
            Err(error) => return Err(error),
        }
        verdicts.push(verdict);
    }
    Ok(ShareSummary { matches, ..crate::most_lenient(verdicts.into_iter())? })
}

fn summarise(
    expected: &Expected,
    parts: &Parts,
    share: Share,
    fingerprint: String,
) -> Result<ShareSummary, Error> {
    let findings = expected.check_parts(parts, None)?;
    findings.check_values()?;
    let (graph_vertices, graph_edges) = (expected.truth.vertices(), expected.truth.edges());
    let own_places = share.of(graph_vertices as usize).into_par_iter();
    Ok(ShareSummary {
        share: share.index(),
        check: Check { shares: share.count(), fingerprint, graph_vertices, graph_edges },
        rows: findings.rows,
        found_hash: findings.places,
        expected_hash: own_places.map(|place| PlaceHash::of(place as u64)).sum(),
        rank_sum: expected.has_ranks().then_some(findings.rank_sum),
        worst_relative_error: findings.worst_relative_error,
        matches: Vec::new(),
    })
}

/// Accepts what [`verify`](crate::verify) accepts, given the summary of each share once, in any order.
pub fn combine_shares(summaries: &[ShareSummary]) -> Result<Verified, Error> {
    let &Check { graph_vertices: vertices, graph_edges: edges, .. } = common_check(summaries)?;
    let total = |hash: fn(&ShareSummary) -> PlaceHash| summaries.iter().map(hash).sum::<PlaceHash>();
    let wrong = |what: String| Err(Error::Wrong(format!("{what}; verify without --share to name one")));

    let rows: u64 = summaries.iter().map(|summary| summary.rows).sum();
    if rows != vertices {
        let fault = if rows < vertices { "are missing" } else { "appear more than once" };
        return wrong(format!("it has {rows} rows for {vertices} vertices, so some {fault}"));
    }
    if total(|summary| summary.found_hash) != total(|summary| summary.expected_hash) {
        return wrong("some vertices appear more than once, and others are missing".into());
    }
    if !summaries[0].matches.iter().any(|answer| summaries.iter().all(|it| it.matches.contains(answer))) {
        return wrong("its parts hold the ranks of different updates, so some vertices are wrong".into());
    }
    if summaries[0].rank_sum.is_some() {
        check_rank_sum(compensated_sum(summaries.iter().filter_map(|summary| summary.rank_sum)))?;
    }
    let worst_relative_error =
        summaries.iter().map(|summary| summary.worst_relative_error).fold(0.0, f64::max);
    Ok(Verified { vertices, edges, worst_relative_error })
}

/// Returns the check that the summaries belong to, if they are those of all its shares and no others.
fn common_check(summaries: &[ShareSummary]) -> Result<&Check, Error> {
    let first = summaries.first().ok_or_else(|| Error::BadShares("there are no summaries".into()))?;
    if let Some(other) = summaries.iter().find(|summary| summary.check != first.check) {
        return Err(Error::BadShares(format!(
            "shares {}/{} and {}/{} belong to different checks; give each the same program, input, output and N, \
             and check all again if the input or the output has changed",
            first.share, first.check.shares, other.share, other.check.shares
        )));
    }
    let shares = first.check.shares;
    if let Some(share) = (0..shares).find(|&share| summaries.iter().all(|summary| summary.share != share)) {
        return Err(Error::BadShares(format!(
            "share {share}/{shares} has no summary; see whether it failed"
        )));
    }
    if summaries.len() > shares as usize {
        let count = summaries.len();
        return Err(Error::BadShares(format!(
            "there are {count} summaries for {shares} shares; give each once"
        )));
    }
    Ok(&first.check)
}
