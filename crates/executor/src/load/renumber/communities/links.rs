//! The sample of the graph that labels travel along: some of each vertex's out-edges, as fingerprints at that vertex's home.
//!
//! Links to popular vertices are left out. Of its other distinct targets, a vertex keeps those with the least hashes (bottom-k
//! sampling). That choice can be made on any part of its edges first, so it does not matter where they lie in the input.
//!
//! The sample travels as *runs*: a source, marked by the bit above a fingerprint's, and then its targets. Each run also asks for
//! its source's final label, so one is sent even if it has no targets left.

use std::hint::select_unpredictable;
use std::sync::Arc;

use lockstep_engine::{Error, Result};
use lockstep_graph::{Chunk, radix_sort_by_key};

use super::ballots::{Label, MOST_LINKS, label_from};
use super::fingerprints::{self, Fingerprints};
use super::popular::Popular;
use super::runs::runs;
use super::waiting::Waiting;
use crate::all_to_all::{AllToAll, RecordBatches, Stop, hash};
use crate::load::Share;
use crate::load::renumber::index::Index;

/// A lot has about so many edges for each home, unless the threads need more lots or the member has too few homes.
const LOT_EDGES_A_HOME: u64 = 2048;
const LEAST_LOTS_A_THREAD: usize = 4;
const VOTER_BITS: u32 = u64::BITS - fingerprints::MOST_BITS;
/// This is no fingerprint.
const UNUSED: u64 = u64::MAX;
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

/// What has been sent to one home.
pub struct Runs {
    pub asking: Arc<RecordBatches<1>>,
    /// These have the links, if an earlier attempt has sent them. They ask for nothing.
    pub earlier: Option<Arc<RecordBatches<1>>>,
}

impl Runs {
    pub fn read_ahead(&self) {
        self.asking.read_ahead();
    }

    fn records(&self) -> u64 {
        self.asking.records() + self.earlier.as_ref().map_or(0, |it| it.records())
    }

    /// Hands `take` each batch, with the home to answer to.
    fn for_each_batch(
        &self,
        mut take: impl FnMut(Option<u64>, &[u64]) -> Result<(), Stop>,
    ) -> Result<(), Stop> {
        self.earlier.iter().try_for_each(|it| it.for_each_batch(|_, [column]| take(None, column)))?;
        self.asking.for_each_batch(|asker, [column]| take(Some(asker), column))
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
    pub queries: Queries,
}

/// The voters of one home whose final labels are wanted.
#[derive(Default)]
pub struct Queries {
    /// This has the voter of each run, labelled with the home to answer to. Answers keep this order, so they need no addresses.
    pub sources: RecordBatches<1>,
    /// This has the voter and the fingerprint of each sampled edge's source.
    pub sampled: Vec<(usize, u64)>,
}

/// Returns in how many *lots* this member goes through its splits, for a graph of so many `edges`.
///
/// Each lot ends with a short batch for every home, so few are better. But the labels of a lot's runs are held in memory together
/// when its edges move. A lot's answers come to the home that has its place among this member's.
pub fn count_lots(all_to_all: &AllToAll, edges: u64) -> usize {
    let (homes, own) = (all_to_all.homes() as u64, all_to_all.own.len());
    let lots = (edges / homes * own as u64 / homes / LOT_EDGES_A_HOME) as usize;
    lots.max(LEAST_LOTS_A_THREAD * rayon::current_num_threads()).min(own)
}

/// Returns the runs by home. A source may have several, with more than [`MOST_LINKS`] targets in all.
pub fn sample(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    (share, lots): (Share, usize),
    popular: &Popular,
) -> Result<Vec<RecordBatches<1>>, Stop> {
    let step = all_to_all.step(all_to_all.own[..lots].iter().enumerate(), |(nth, &home), outbox| {
        outbox.set_label(home as u64)?;
        let (mut column, mut seen) = (Vec::new(), Seen::default());
        let mut waiting = Waiting::new(all_to_all, |home, runs| {
            column.clear();
            runs.iter().for_each(|run| column.extend_from_slice(run));
            outbox.send_columns(home, [&column])
        })?;
        for split in share.lot(nth, lots) {
            (share.replay)(split, &mut |chunk| {
                all_to_all.note_edges(chunk.len());
                send_runs(fingerprints, chunk, popular, &mut seen, &mut waiting)
            })?;
        }
        Ok(waiting.send_all()?)
    })?;
    Ok(step.delivered)
}

/// Numbers the sources of one home's `runs`, and chooses the links of each. The `sampled` fingerprints are among them.
pub fn choose(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    runs: Runs,
    sampled: &[u64],
) -> Result<Chosen, Stop> {
    // The places of all ballots are counted in 32 bits.
    i32::try_from(runs.records()).map_err(|_| Stop::NoRoom)?;
    all_to_all.admit(runs.records() * 18)?;
    all_to_all.note_edges(2 * runs.records() as usize);
    let (index, mut links, sources) = number_voters(all_to_all, fingerprints, runs)?;
    let sampled = sampled.iter().map(|&it| Ok((index.number(it)?, it))).collect::<Result<_>>()?;
    let voters = index.into_ids();
    let mut starts = vec![0u32; voters.len() + 1];
    links.iter().for_each(|link| starts[link.voter() as usize] += 1);
    (1..starts.len()).for_each(|voter| starts[voter] += starts[voter - 1]);
    let mut by_voter = vec![Link::default(); links.len()];
    for link in links.drain(..) {
        let start = &mut starts[link.voter() as usize];
        *start -= 1;
        by_voter[*start as usize] = link;
    }

    let (mut first_labels, mut seen) = (Vec::with_capacity(voters.len()), Seen::default());
    for (&voter, bounds) in voters.iter().zip(starts.windows(2)) {
        let all = &mut by_voter[bounds[0] as usize..bounds[1] as usize];
        let count = if all.len() > MOST_LINKS { seen.drop_repeats(all, Link::target) } else { all.len() };
        let kept = keep_least(voter, &mut all[..count], Link::target);
        let hashes = kept.iter().map(|link| link.target().wrapping_mul(ODD));
        first_labels.push(label_from(hashes.fold(voter.wrapping_mul(ODD), u64::min)));
        links.extend_from_slice(kept);
    }
    // The sort is stable, so it brings the repeats of a link together.
    let spare = &mut by_voter[..links.len()];
    radix_sort_by_key(&mut links, spare, Link::target);
    links.dedup();
    Ok(Chosen { voters, first_labels, links, queries: Queries { sources, sampled } })
}

/// Returns the distinct sources of the `runs`, all of their links, and the voter of each run.
fn number_voters(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    runs: Runs,
) -> Result<(Index, Vec<Link>, RecordBatches<1>), Stop> {
    let mut asked = all_to_all.new_batches();
    let (mut index, mut links) = (Index::default(), Vec::with_capacity(runs.records() as usize));
    index.reserve(all_to_all, runs.records() as usize / 12)?;
    let (mark, mut sources, mut numbers) = (1 << fingerprints.bits, Vec::new(), Vec::new());
    runs.for_each_batch(|asker, column| {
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
        sources.iter_mut().zip(&numbers).for_each(|(source, &number)| *source = number.into());
        asker.inspect(|&asker| asked.add_columns(asker, [&sources[..count]]));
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
    asked.close_page();
    Ok((index, links, asked))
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

/// A hash set of the targets of one run. An entry has the number of its run above the fingerprint, so it needs no clearing.
#[derive(Default)]
struct Seen {
    entries: Vec<u64>,
    run: u64,
}

impl Seen {
    /// Moves the first of the `links` to each target to the front, and returns how many those are.
    #[inline]
    fn drop_repeats<T: Copy>(&mut self, links: &mut [T], target: impl Fn(T) -> u64) -> usize {
        // So few places are taken that the branch on another target's being there is predicted well.
        let places = (4 * links.len()).next_power_of_two().max(2048);
        self.run = (self.run + 1) % (1 << VOTER_BITS);
        if self.run == 0 || self.entries.len() < places {
            (self.entries, self.run) = (vec![0; places], 1);
        }
        let (entries, stamp, mut count) =
            (&mut self.entries[..places], self.run << fingerprints::MOST_BITS, 0);
        for nth in 0..links.len() {
            let entry = stamp | target(links[nth]);
            let mut place = entry as usize & (places - 1);
            while (entries[place] ^ entry).wrapping_sub(1) < (1 << fingerprints::MOST_BITS) - 1 {
                place = (place + 1) & (places - 1);
            }
            links[count] = links[nth];
            count += usize::from(std::mem::replace(&mut entries[place], entry) != entry);
        }
        count
    }
}

/// Of consecutive edges with one source, only those are sent that it might keep.
fn send_runs(
    fingerprints: Fingerprints,
    chunk: &Chunk,
    popular: &Popular,
    seen: &mut Seen,
    waiting: &mut Waiting<impl FnMut(usize, &[&[u64]]) -> Result<()>>,
) -> Result<()> {
    let link = |(&source, &target)| select_unpredictable(target == source, UNUSED, fingerprints.of(target));
    let mut links = Vec::from_iter(chunk.sources.iter().zip(&chunk.targets).map(link));
    popular.strike_out(&chunk.targets, &mut links);
    for (name, run) in runs(chunk).filter(|&(name, _)| !popular.includes(name)) {
        let (links, mut count) = (&mut links[run], 0);
        for nth in 0..links.len() {
            let link = links[nth];
            links[count] = link;
            count += usize::from(link != UNUSED);
        }
        let (source, count) =
            (fingerprints.of(name), seen.drop_repeats(&mut links[..count], |target| target));
        let kept = keep_least(source, &mut links[..count], |target| target);
        waiting.add(fingerprints.home_of(source), [&[1 << fingerprints.bits | source], kept])?;
    }
    Ok(())
}
