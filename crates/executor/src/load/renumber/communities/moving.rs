//! Moves each page's links, under their names, to the *section* of its label.
//!
//! The sections are ranges of *keys*, one for each home, with about as many edges each. A key is a label followed by a
//! fingerprint, so a community that is too large for one section is cut by hash.

use lockstep_engine::{Error, Result};

use super::ballots::{LABEL_BITS, Label};
use super::fingerprints::{self, Fingerprints};
use super::links::Queries;
use super::popular::Popular;
use super::runs::runs;
use crate::all_to_all::{AllToAll, Outbox, RecordBatches, Stop};
use crate::load::Share;

/// A run's *head* has its label, and then its length in so many bits. So it fits four bytes, and longer runs are cut.
const LENGTH_BITS: u32 = 7;
const LONGEST_RUN: usize = (1 << LENGTH_BITS) - 1;
/// This is the label of a *stray* run, whose source belongs to any section: a link of a popular page, or a listed vertex with none.
pub const STRAY: Label = 1 << LABEL_BITS;
/// About so many links wait for all sections together, if those are few enough.
const WAITING_LINKS: usize = 1 << 16;
/// The head of a batch then takes about 2% of it.
const LEAST_BATCH_LINKS: usize = 160;

/// The columns of a batch are the runs' sources, their heads, their links' targets, and the bits of any weights.
pub type Moved = RecordBatches<4>;

#[inline]
pub fn key_of(label: Label, fingerprint: u64) -> u64 {
    u64::from(label) << fingerprints::MOST_BITS | fingerprint
}

/// Returns the label and the length.
#[inline]
pub fn open_head(head: u64) -> (Label, usize) {
    ((head >> LENGTH_BITS) as Label, head as usize & LONGEST_RUN)
}

/// Returns the runs of each of this member's sections. The `voters` of each home have their labels, and what was asked
/// about them when the `share` was sampled. `release` is told of each split that has been sent.
pub fn run(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    share: Share,
    release: &(dyn Fn(usize) + Sync),
    popular: &Popular,
    voters: Vec<(Vec<Label>, Queries)>,
) -> Result<Vec<Moved>, Stop> {
    let answers =
        all_to_all.step(all_to_all.own.iter().zip(voters), |(&home, (labels, queries)), outbox| {
            outbox.set_label(home as u64)?;
            let mut answers = Vec::new();
            queries.sources.for_each_batch(|asker, [voters]| {
                answers.clear();
                answers.extend(voters.iter().map(|&voter| u64::from(labels[voter as usize])));
                outbox.send_columns(asker as usize, [&answers])
            })?;
            Ok(Vec::from_iter(queries.sampled.iter().map(|&(voter, it)| key_of(labels[voter], it))))
        })?;
    let splitters = splitters(all_to_all, answers.results.concat())?;

    let moved = all_to_all.step(answers.delivered.into_iter().enumerate(), |(nth, answers), outbox| {
        let mut bins = Bins::new(all_to_all, outbox, answers.records() * 8)?;
        let mut labels = vec![Vec::new(); all_to_all.homes()];
        answers.for_each_batch(|home, [more]| {
            let labels = labels.get_mut(home as usize).ok_or_else(Error::malformed_frame)?;
            labels.extend(more.iter().map(|&label| label as Label % STRAY));
            Ok::<_, Error>(())
        })?;
        drop(answers);
        let mut labels = Vec::from_iter(labels.into_iter().map(Vec::into_iter));
        for split in share.lot(nth, all_to_all.own.len()) {
            (share.replay)(split, &mut |chunk| {
                all_to_all.note_edges(chunk.len());
                let links = |run: std::ops::Range<usize>| {
                    (&chunk.targets[run.clone()], chunk.weights.get(run).unwrap_or_default())
                };
                for (source, run) in runs(chunk) {
                    if popular.includes(source) {
                        for link in run {
                            let home = all_to_all.home_of(chunk.targets[link]);
                            bins.add(home, source, STRAY, links(link..link + 1))?;
                        }
                        continue;
                    }
                    let fingerprint = fingerprints.of(source);
                    let label =
                        labels[fingerprints.home_of(fingerprint)].next().ok_or_else(Error::input_changed)?;
                    let section = splitters.partition_point(|&it| it <= key_of(label, fingerprint));
                    for first in run.clone().step_by(LONGEST_RUN) {
                        bins.add(section, source, label, links(first..run.end.min(first + LONGEST_RUN)))?;
                    }
                }
                chunk
                    .vertices
                    .iter()
                    .try_for_each(|&it| bins.add(all_to_all.home_of(it), it, STRAY, (&[], &[])))
            })?;
            release(split);
        }
        Ok((0..all_to_all.homes()).try_for_each(|section| bins.empty(section))?)
    })?;
    Ok(moved.delivered)
}

/// Returns the least key of each section but the first, given this member's part of a sample of the edges' keys.
fn splitters(all_to_all: &AllToAll, own: Vec<u64>) -> Result<Vec<u64>> {
    let (mut keys, sections) = (all_to_all.mesh.all_gather(own)?.concat(), all_to_all.homes());
    keys.sort_unstable();
    let evenly = |section: usize| section as u64 * (key_of(STRAY, 0) / sections as u64);
    Ok(Vec::from_iter(
        (1..sections)
            .map(|nth| keys.get(nth * keys.len() / sections).copied().unwrap_or_else(|| evenly(nth))),
    ))
}

/// The runs that wait for each section.
struct Bins<'a, 'b> {
    outbox: &'a mut Outbox<'b, 4>,
    bins: Vec<[Vec<u64>; 4]>,
    batch_links: usize,
}

impl<'a, 'b> Bins<'a, 'b> {
    /// Also asks for room for so many `more_bytes`.
    fn new(all_to_all: &AllToAll, outbox: &'a mut Outbox<'b, 4>, more_bytes: u64) -> Result<Self, Stop> {
        let batch_links = (WAITING_LINKS / all_to_all.homes()).max(LEAST_BATCH_LINKS);
        all_to_all.admit((all_to_all.homes() * batch_links * 24) as u64 + more_bytes)?;
        Ok(Bins { outbox, bins: vec![Default::default(); all_to_all.homes()], batch_links })
    }

    #[inline]
    fn add(&mut self, section: usize, source: u64, label: Label, links: (&[u64], &[f64])) -> Result<()> {
        let [sources, heads, targets, weights] = &mut self.bins[section];
        sources.push(source);
        heads.push(u64::from(label) << LENGTH_BITS | links.0.len() as u64);
        targets.extend_from_slice(links.0);
        weights.extend_from_slice(bytemuck::cast_slice(links.1));
        if targets.len().max(sources.len()) >= self.batch_links { self.empty(section) } else { Ok(()) }
    }

    fn empty(&mut self, section: usize) -> Result<()> {
        let bin = &mut self.bins[section];
        if !bin[0].is_empty() {
            self.outbox.send_columns(section, bin.each_ref().map(Vec::as_slice))?;
            bin.iter_mut().for_each(Vec::clear);
        }
        Ok(())
    }
}
