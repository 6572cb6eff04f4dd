//! The sample of the graph that labels travel along: a few of each vertex's out-edges, at that vertex's home.
//!
//! The edges of *popular* vertices are left out. They join communities that have nothing else in common, and
//! would all go to one home. Of the rest, a vertex keeps those with the least hashes (bottom-k sampling). That
//! choice can be made on any part of its edges first, so it does not matter where they lie in the input.

use std::hint::select_unpredictable;

use lockstep_engine::Result;
use lockstep_graph::Chunk;

use crate::all_to_all::{AllToAll, Outbox, RecordBatches, Stop, hash};
use crate::load::Share;
use crate::load::renumber::filter::Filter;
use crate::load::renumber::index::Index;

/// With the vertex's own label, the labels of so many links fill a cache line.
pub const MOST_LINKS: usize = 15;
/// A vertex is popular if it is an end of more than this fraction of a partition's share of the edges.
const POPULAR_FRACTION: u64 = 64;
/// In that share, fewer partitions count as this many.
const LEAST_PARTITIONS: u64 = 256;
const LEAST_POPULAR_DEGREE: u64 = 256;
/// Edges are sampled so that a vertex that is just popular is an end of about this many.
const POPULAR_SAMPLES: u64 = 16;
const SAMPLE_SALT: u64 = 6;
const LINK_SALT: u64 = 7;
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// The targets that one vertex has chosen, in no order.
#[derive(Clone, Default)]
pub struct Targets {
    count: usize,
    ids: [u64; MOST_LINKS],
}

/// Returns `[source, target]` by home. A source may have more than [`MOST_LINKS`] among them.
pub fn sample(all_to_all: &AllToAll, share: Share, edges: u64) -> Result<Vec<RecordBatches<2>>, Stop> {
    let popular = find_popular(all_to_all, share, edges)?;
    let step = all_to_all.step(share.splits, |&split, outbox| {
        let mut links = Vec::new();
        Ok((share.replay)(split, &mut |chunk| send_links(all_to_all, chunk, &popular, &mut links, outbox))?)
    })?;
    Ok(step.delivered)
}

/// Numbers the sources among one home's `links`, and gives the targets of each.
pub fn choose(all_to_all: &AllToAll, links: RecordBatches<2>) -> Result<(Index, Vec<Targets>), Stop> {
    let (mut index, mut chosen) = (Index::default(), Vec::<Targets>::new());
    let (mut runs, mut numbers) = (Vec::new(), Vec::new());
    links.for_each_batch(|_, [sources, targets]| {
        let same = || sources.chunk_by(|a, b| a == b);
        runs.clear();
        runs.extend(same().map(|run| run[0]));
        index.add(all_to_all, &runs, &mut numbers)?;
        all_to_all.admit(((index.ids().len() - chosen.len()) * size_of::<Targets>()) as u64)?;
        chosen.resize(index.ids().len(), Targets::default());
        let mut targets = targets.iter();
        for (run, &number) in same().zip(&numbers) {
            let chosen = &mut chosen[number as usize];
            run.iter().zip(&mut targets).for_each(|(&source, &target)| chosen.offer(source, target));
        }
        Ok::<_, Stop>(())
    })?;
    Ok((index, chosen))
}

impl Targets {
    pub fn ids(&self) -> &[u64] {
        &self.ids[..self.count]
    }

    #[inline]
    fn offer(&mut self, source: u64, target: u64) {
        if self.count < MOST_LINKS {
            self.ids[self.count] = target;
            self.count += 1;
            return;
        }
        // No branch depends on a key, so that the cache misses of many offers overlap.
        let key = link_key(source);
        let keys = self.ids.map(&key);
        let worst = keys.iter().fold(key(target), |worst, &key| worst.max(key));
        let place =
            (0..MOST_LINKS).fold(0, |found, place| select_unpredictable(keys[place] == worst, place, found));
        self.ids[place] = select_unpredictable(keys[place] == worst, target, self.ids[place]);
    }
}

/// Orders the targets of `source` at random. No two targets have the same key.
#[inline]
fn link_key(source: u64) -> impl Fn(u64) -> u64 {
    let salt = hash(source, LINK_SALT);
    move |target| (target ^ salt).wrapping_mul(ODD)
}

/// There are at most about twice [`POPULAR_FRACTION`] for each partition, and every member learns of all.
/// The few other vertices that pass the filter lose their links too, which costs only a little locality.
fn find_popular(all_to_all: &AllToAll, share: Share, edges: u64) -> Result<Filter, Stop> {
    let degree = edges / (all_to_all.homes() as u64).max(LEAST_PARTITIONS) / POPULAR_FRACTION;
    let threshold = u64::MAX / (degree.max(LEAST_POPULAR_DEGREE) / POPULAR_SAMPLES);
    let ends = all_to_all.step(share.splits, |&split, outbox| {
        Ok((share.replay)(split, &mut |chunk| {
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

/// Of consecutive edges with one source, only those are sent that it might keep. `links` is working memory.
fn send_links(
    all_to_all: &AllToAll,
    chunk: &Chunk,
    popular: &Filter,
    links: &mut Vec<[u64; 2]>,
    outbox: &mut Outbox<2>,
) -> Result<()> {
    links.resize(chunk.sources.len(), [0; 2]);
    let mut kept = 0;
    for (&source, &target) in chunk.sources.iter().zip(&chunk.targets) {
        links[kept] = [source, target];
        kept += usize::from(!popular.may_hold(target) & (source != target));
    }
    for run in links[..kept].chunk_by_mut(|a, b| a[0] == b[0]).filter(|run| !popular.may_hold(run[0][0])) {
        let source = run[0][0];
        if run.len() > MOST_LINKS {
            let key = link_key(source);
            run.select_nth_unstable_by_key(MOST_LINKS, |&[_, target]| key(target));
        }
        let home = all_to_all.home_of(source);
        run.iter().take(MOST_LINKS).try_for_each(|&link| outbox.send_to(home, link))?;
    }
    Ok(())
}
