//! The edges of one range of labels, in the order of their sources' new ids.
//!
//! A section gives each distinct name in its edges a *number*. Most of its links stay within it, so it has far fewer names than
//! edges, and only the names need to ask for their ids (`owners.rs`).
//!
//! Invariant: runs arrive in any order, and so the numbers and the order of one page's links are arbitrary. Neither the new
//! ids nor the sample depend on them.

use std::iter::repeat_n;

use lockstep_engine::{Error, PageBuffer, Result};
use lockstep_graph::{Chunk, prefetch_past, radix_sort_by_key};

use super::fingerprints::{self, Fingerprints};
use super::moving::{Moved, STRAY, key_of, open_head};
use super::runs::CHUNK_EDGES;
use crate::all_to_all::{AllToAll, Kept, Stop, draw};
use crate::load::TakeChunk;
use crate::load::renumber::index::Index;

/// So many links are numbered at a time, which stay in the first-level cache.
const BATCH_LINKS: usize = 1024;
/// The links of the run that comes so much later are prefetched.
const RUNS_AHEAD: usize = 8;

/// A section's edges, between numbers.
pub struct Edges {
    /// Each has the number of a source, and how many links it has here. A listed vertex may have none.
    pages: Kept<[u32; 2]>,
    targets: Kept<u32>,
    weights: Kept<f64>,
    /// These are the sampled edges.
    pub sample: Vec<[u32; 2]>,
}

/// A section's names, by number. The pages that belong here come first, and the others in the order in which links first name them.
#[derive(Clone)]
pub struct Names {
    pub all: Vec<u64>,
    /// This has how many links lead to each, up to the most that it can count.
    pub links: Vec<u8>,
    /// For each label in turn, this has where its pages end, and where the other names end that they are the first to link to.
    pub communities: Vec<[u32; 2]>,
}

/// Some consecutive links of one page, as they have arrived.
#[derive(Clone, Copy)]
struct Run {
    key: u64,
    source: u64,
    first: u32,
    len: u32,
}

impl Run {
    fn label(&self) -> u64 {
        self.key >> fingerprints::MOST_BITS
    }

    fn links(&self) -> std::ops::Range<usize> {
        self.first as usize..(self.first + self.len) as usize
    }
}

/// Numbers the `moved` runs of one `section`, and samples one in `stride` of its edges.
pub fn number(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    (section, moved): (usize, Moved),
    stride: u64,
) -> Result<(Edges, Names), Stop> {
    let (runs, Chunk { targets, weights, .. }) = sorted_runs(all_to_all, fingerprints, moved)?;
    let same_page = |a: &Run, b: &Run| (a.key, a.source) == (b.key, b.source);
    let sources = Vec::from_iter(runs.chunk_by(same_page).map(|page| page[0].source));
    let strays = runs.partition_point(|run| run.label() < STRAY.into());
    let own_pages = runs[..strays].chunk_by(same_page).count();
    let mut index = Index::of_distinct(all_to_all, sources[..own_pages].to_vec(), 3 * own_pages)?;

    let (mut numbers, mut waiting, mut batch) = (Vec::with_capacity(targets.len()), Vec::new(), Vec::new());
    for (nth, run) in runs.iter().enumerate() {
        if let Some(later) = runs.get(nth + RUNS_AHEAD) {
            (0..3).for_each(|line| prefetch_past(&targets[..], later.first as usize * 8 + line * 64));
        }
        waiting.extend_from_slice(&targets[run.links()]);
        if waiting.len() >= BATCH_LINKS || nth + 1 == runs.len() {
            index.add(all_to_all, &waiting, &mut batch)?;
            numbers.extend_from_slice(&batch);
            waiting.clear();
        }
    }
    all_to_all.note_edges(2 * targets.len());
    drop(targets);

    let (mut communities, mut rest, mut ends) = (Vec::new(), &numbers[..], [0, own_pages as u32]);
    for community in runs[..strays].chunk_by(|a, b| a.label() == b.label()) {
        let links =
            rest.split_off(..community.iter().map(|run| run.len as usize).sum()).expect("they add up");
        ends[0] += community.chunk_by(same_page).count() as u32;
        ends[1] = links.iter().fold(ends[1], |end, &number| end.max(number + 1));
        communities.push(ends);
    }
    index.add(all_to_all, &sources[own_pages..], &mut batch)?;
    communities.push([ends[0], index.ids().len() as u32]);

    let degrees = runs.chunk_by(same_page).map(|page| page.iter().map(|run| run.len).sum());
    let pages = Vec::from_iter((0..own_pages as u32).chain(batch).zip(degrees).map(<[u32; 2]>::from));
    let weights = Vec::from_iter(runs.iter().map_while(|run| weights.get(run.links())).flatten().copied());
    let mut links = vec![0u8; index.ids().len()];
    numbers.iter().for_each(|&number| links[number as usize] = links[number as usize].saturating_add(1));
    let sample = sample(section, stride, &pages, &numbers, index.ids());
    let (pages, targets, weights) =
        (all_to_all.keep(pages), all_to_all.keep(numbers), all_to_all.keep(weights));
    Ok((Edges { pages, targets, weights, sample }, Names { all: index.into_ids(), links, communities }))
}

/// Returns the runs by key and then by source, and a chunk with only their links' targets and any weights.
fn sorted_runs(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    moved: Moved,
) -> Result<(Vec<Run>, Chunk), Stop> {
    i32::try_from(moved.records()).map_err(|_| Stop::NoRoom)?;
    all_to_all.admit(moved.records() * 12)?;
    let (mut runs, mut targets, mut weights) =
        (Vec::new(), Vec::with_capacity(moved.records() as usize), Vec::<f64>::new());
    moved.for_each_batch(|_, [sources, heads, more_targets, more_weights]| {
        all_to_all.admit((sources.len() * 4 * size_of::<Run>() + more_weights.len() * 24) as u64)?;
        let mut end = targets.len();
        runs.extend(sources.iter().zip(heads).map(|(&source, &head)| {
            let (label, len) = open_head(head);
            end += len;
            Run {
                key: key_of(label, fingerprints.of(source)),
                source,
                first: (end - len) as u32,
                len: len as u32,
            }
        }));
        targets.extend_from_slice(more_targets);
        weights.extend_from_slice(bytemuck::cast_slice(more_weights));
        let is_sound =
            sources.len() == heads.len() && end == targets.len() && [0, end].contains(&weights.len());
        if is_sound { Ok(()) } else { Err(Stop::from(Error::malformed_frame())) }
    })?;
    drop(moved);
    let mut spare = runs.clone();
    radix_sort_by_key(&mut runs, &mut spare, |run| run.key);
    runs.chunk_by_mut(|a, b| a.key == b.key).for_each(|same| same.sort_unstable_by_key(|run| run.source));
    Ok((runs, Chunk { targets, weights, ..Chunk::default() }))
}

/// Takes an edge from each window of `stride`, at a random place. A page's links count in the order of their `names`.
fn sample(section: usize, stride: u64, pages: &[[u32; 2]], targets: &[u32], names: &[u64]) -> Vec<[u32; 2]> {
    let place = |window: u64| (window * stride + draw(window, section as u64, stride)) as usize;
    let (mut sample, mut places, mut first) = (Vec::new(), (0..).map(place).peekable(), 0);
    for &[source, degree] in pages {
        let end = first + degree as usize;
        if places.peek() < Some(&end) {
            let mut links = targets[first..end].to_vec();
            links.sort_unstable_by_key(|&number| names[number as usize]);
            while let Some(place) = places.next_if(|&place| place < end) {
                sample.push([source, links[place - first]]);
            }
        }
        first = end;
    }
    sample
}

impl Edges {
    /// As [`Share::replay`](crate::load::Share::replay), given the new id of each number.
    pub fn replay(&self, ids: &Kept<u64>, take: TakeChunk) -> Result<()> {
        let [a, b, c, d] = &mut <[PageBuffer; 4]>::default();
        let (ids, pages) = (ids.read(a)?, self.pages.read(b)?);
        let (mut targets, mut weights) = (self.targets.read(c)?, self.weights.read(d)?);
        let mut chunk = Chunk::default();
        let mut hand_over = |chunk: &mut Chunk| {
            let numbers = targets.split_off(..chunk.sources.len()).expect("each edge has a target");
            chunk.targets.extend(numbers.iter().map(|&number| ids[number as usize]));
            chunk.weights.extend_from_slice(weights.split_off(..numbers.len()).unwrap_or_default());
            take(chunk).map(|()| chunk.clear())
        };
        for &[source, degree] in pages {
            let (id, mut left) = (ids[source as usize], degree as usize);
            if left == 0 {
                chunk.vertices.push(id);
            }
            loop {
                let count = left.min(CHUNK_EDGES.saturating_sub(chunk.len()));
                chunk.sources.extend(repeat_n(id, count));
                left -= count;
                if chunk.len() < CHUNK_EDGES {
                    break;
                }
                hand_over(&mut chunk)?;
            }
        }
        if chunk.is_empty() { Ok(()) } else { hand_over(&mut chunk) }
    }
}
