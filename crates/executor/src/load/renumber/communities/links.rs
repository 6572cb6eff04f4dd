//! The sample of the graph that labels travel along: some of each vertex's out-edges, as fingerprints at that vertex's home.
//!
//! The edges of *popular* vertices are left out. They join communities that have nothing else in common, and
//! would all go to one home. Of the rest, a vertex keeps those with the least hashes (bottom-k sampling). That
//! choice can be made on any part of its edges first, so it does not matter where they lie in the input.
//!
//! The sample travels as *runs*: a source, marked by the bit above a fingerprint's, and then its targets.

use lockstep_engine::{Error, Result};
use lockstep_graph::{Chunk, radix_sort_by_key};

use super::ballots::{Label, MOST_LINKS, label_from};
use super::fingerprints::{self, Fingerprints};
use crate::all_to_all::{AllToAll, Outbox, RecordBatches, Stop, hash};
use crate::load::Share;
use crate::load::renumber::filter::Filter;
use crate::load::renumber::index::Index;

/// A vertex is popular if it is an end of more than this fraction of a partition's share of the edges.
const POPULAR_FRACTION: u64 = 64;
/// In that share, fewer partitions count as this many.
const LEAST_PARTITIONS: u64 = 256;
const LEAST_POPULAR_DEGREE: u64 = 256;
/// Edges are sampled so that a vertex that is just popular is an end of about this many.
const POPULAR_SAMPLES: u64 = 16;
/// About so many fingerprints wait for all homes together, if those are few enough.
const WAITING_FINGERPRINTS: usize = 1 << 15;
const VOTER_BITS: u32 = u64::BITS - fingerprints::MOST_BITS;
const SAMPLE_SALT: u64 = 6;
const LINK_SALT: u64 = 7;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// The fingerprint of a target, followed by the number of a voter.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Link(u64);

impl Link {
    pub fn target(self) -> u64 {
        self.0 >> VOTER_BITS
    }

    pub fn voter(self) -> u32 {
        self.0 as u32 % (1 << VOTER_BITS)
    }
}

/// The voters of one home, and the links that they keep.
pub struct Chosen {
    /// The fingerprint of each.
    pub voters: Vec<u64>,
    /// Each is a min-hash of the voter and its targets, so pages with much the same links start with the same.
    pub first_labels: Vec<Label>,
    /// These are distinct, and sorted by target.
    pub links: Vec<Link>,
}

/// Returns the runs by home. A source may have several, with more than [`MOST_LINKS`] targets in all.
pub fn sample(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    share: Share,
    edges: u64,
) -> Result<Vec<RecordBatches<1>>, Stop> {
    let popular = find_popular(all_to_all, share, edges)?;
    let step = all_to_all.step(share.splits, |&split, outbox| {
        let mut bins = vec![Vec::new(); all_to_all.homes()];
        (share.replay)(split, &mut |chunk| {
            all_to_all.note_edges(chunk.len());
            send_runs(fingerprints, chunk, &popular, &mut bins, outbox)
        })?;
        let mut rest = bins.iter().enumerate().filter(|(_, bin)| !bin.is_empty());
        Ok(rest.try_for_each(|(home, bin)| outbox.send_columns(home, [bin]))?)
    })?;
    Ok(step.delivered)
}

/// Numbers the sources of one home's `runs`, and chooses the links of each.
pub fn choose(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    runs: RecordBatches<1>,
) -> Result<Chosen, Stop> {
    // The places of all ballots are counted in 32 bits.
    i32::try_from(runs.records()).map_err(|_| Stop::NoRoom)?;
    all_to_all.admit(runs.records() * 18)?;
    let (voters, mut links) = number_voters(all_to_all, fingerprints, runs)?;
    let mut starts = vec![0u32; voters.len() + 1];
    links.iter().for_each(|link| starts[link.voter() as usize] += 1);
    (1..starts.len()).for_each(|voter| starts[voter] += starts[voter - 1]);
    let mut by_voter = vec![Link::default(); links.len()];
    for link in links.drain(..) {
        let start = &mut starts[link.voter() as usize];
        *start -= 1;
        by_voter[*start as usize] = link;
    }

    let mut first_labels = Vec::with_capacity(voters.len());
    for (&voter, bounds) in voters.iter().zip(starts.windows(2)) {
        let kept = keep_least(voter, &mut by_voter[bounds[0] as usize..bounds[1] as usize], Link::target);
        let hashes = kept.iter().map(|link| link.target().wrapping_mul(ODD));
        first_labels.push(label_from(hashes.fold(voter.wrapping_mul(ODD), u64::min)));
        links.extend_from_slice(kept);
    }
    // The sort is stable, so it brings the repeats of a link together.
    let spare = &mut by_voter[..links.len()];
    radix_sort_by_key(&mut links, spare, Link::target);
    links.dedup();
    Ok(Chosen { voters, first_labels, links })
}

/// Returns the distinct sources of the `runs`, and all of their links.
fn number_voters(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    runs: RecordBatches<1>,
) -> Result<(Vec<u64>, Vec<Link>), Stop> {
    let (mut index, mut links) = (Index::default(), Vec::with_capacity(runs.records() as usize));
    let (mark, mut sources, mut numbers) = (1 << fingerprints.bits, Vec::new(), Vec::new());
    runs.for_each_batch(|_, [column]| {
        if column.first().is_none_or(|&first| first < mark) {
            return Err(Error::malformed_frame().into());
        }
        // Runs end at random, so nothing branches on that.
        let mut count = 0;
        sources.resize(column.len(), 0);
        for &word in column {
            sources[count] = word % mark;
            count += usize::from(word >= mark);
        }
        index.add(all_to_all, &sources[..count], &mut numbers)?;
        let (start, mut begun) = (links.len(), 0);
        links.resize(start + column.len(), Link::default());
        for (nth, &word) in column.iter().enumerate() {
            // What is written for a source is overwritten by its first target.
            let place = start + nth - begun;
            begun += usize::from(word >= mark);
            links[place] = Link(word << VOTER_BITS | u64::from(numbers[begun - 1]));
        }
        links.truncate(start + column.len() - count);
        if index.ids().len() > 1 << VOTER_BITS { Err(Stop::NoRoom) } else { Ok(()) }
    })?;
    Ok((index.into_ids(), links))
}

/// Returns those of the `links` of a `source` that it keeps, which are moved to the front. Their order is random, and no two
/// targets tie in it.
#[inline]
fn keep_least<T: Copy>(source: u64, links: &mut [T], target: impl Fn(T) -> u64) -> &[T] {
    if links.len() <= MOST_LINKS {
        return links;
    }
    let salt = hash(source, LINK_SALT);
    links.select_nth_unstable_by_key(MOST_LINKS, |&link| (target(link) ^ salt).wrapping_mul(ODD)).0
}

/// There are at most about twice [`POPULAR_FRACTION`] for each partition, and every member learns of all.
/// The few other vertices that pass the filter lose their links too, which costs only a little locality.
fn find_popular(all_to_all: &AllToAll, share: Share, edges: u64) -> Result<Filter, Stop> {
    let degree = edges / (all_to_all.homes() as u64).max(LEAST_PARTITIONS) / POPULAR_FRACTION;
    let threshold = u64::MAX / (degree.max(LEAST_POPULAR_DEGREE) / POPULAR_SAMPLES);
    let ends = all_to_all.step(share.splits, |&split, outbox| {
        Ok((share.replay)(split, &mut |chunk| {
            all_to_all.note_edges(chunk.len());
            let edges = chunk.sources.iter().zip(&chunk.targets);
            edges
                .filter(|&(&source, &target)| {
                    hash(source.wrapping_mul(ODD) ^ target, SAMPLE_SALT) <= threshold
                })
                .try_for_each(|(&source, &target)| outbox.send([source]).and_then(|()| outbox.send([target])))
        })?)
    })?;
    let own = all_to_all.map(ends.delivered, |ends| {
        all_to_all.admit(ends.records() * 8)?;
        let ends = ends.sorted()?;
        let frequent = ends.chunk_by(|a, b| a == b).filter(|same| same.len() as u64 >= POPULAR_SAMPLES);
        Ok(Vec::from_iter(frequent.map(|same| same[0][0])))
    })?;
    Ok(Filter::new(all_to_all.mesh.all_gather(own.concat())?.concat().into_iter()))
}

/// Of consecutive edges with one source, only those are sent that it might keep. They wait in the `bins` of their homes.
fn send_runs(
    fingerprints: Fingerprints,
    chunk: &Chunk,
    popular: &Filter,
    bins: &mut [Vec<u64>],
    outbox: &mut Outbox<1>,
) -> Result<()> {
    let (bin_len, mut rest) = ((WAITING_FINGERPRINTS / bins.len()).max(2 * MOST_LINKS), &chunk.targets[..]);
    let mut links = vec![0; chunk.targets.len()];
    for run in chunk.sources.chunk_by(|a, b| a == b) {
        let (targets, mut count) = (rest.split_off(..run.len()).expect("each edge has a target"), 0);
        for &target in targets {
            links[count] = fingerprints.of(target);
            count += usize::from(!popular.may_hold(target) & (target != run[0]));
        }
        if count == 0 || popular.may_hold(run[0]) {
            continue;
        }
        let source = fingerprints.of(run[0]);
        let home = fingerprints.home_of(source);
        let bin = &mut bins[home];
        bin.push(1 << fingerprints.bits | source);
        bin.extend_from_slice(keep_least(source, &mut links[..count], |target| target));
        if bin.len() >= bin_len {
            outbox.send_columns(home, [bin])?;
            bin.clear();
        }
    }
    Ok(())
}
