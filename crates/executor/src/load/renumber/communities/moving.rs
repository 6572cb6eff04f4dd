//! Moves each page's links, under their names, to the *section* of its label.
//!
//! The sections are ranges of *keys*, one for each home, with about as many edges each. A key is a label followed by a
//! fingerprint, so a community that is too large for one section is cut by hash.

use std::ops::Range;

use lockstep_engine::{Error, Result};

use super::ballots::{LABEL_BITS, Label};
use super::fingerprints::{self, Fingerprints};
use super::links::Queries;
use super::popular::Popular;
use super::runs::runs;
use super::waiting::Waiting;
use crate::all_to_all::{AllToAll, Outbox, RecordBatches, Stop};
use crate::load::Share;

/// A run's *head* has its label, and then its length in so many bits. So it fits four bytes, and longer runs are cut.
const LENGTH_BITS: u32 = 7;
const LONGEST_RUN: usize = (1 << LENGTH_BITS) - 1;
/// This is the label of a *stray* run, whose source belongs to any section: a link of a popular page, or a listed vertex with none.
pub const STRAY: Label = 1 << LABEL_BITS;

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
/// about them when the `share` was sampled in so many `lots`. `release` is told of each split that has been sent. Only the
/// `wanted` sections get their runs.
pub fn run(
    all_to_all: &AllToAll,
    fingerprints: Fingerprints,
    (share, lots): (Share, usize),
    release: &(dyn Fn(usize) + Sync),
    popular: &Popular,
    voters: Vec<(Vec<Label>, Queries)>,
    wanted: &[bool],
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

    let answers = answers.delivered.into_iter().take(lots);
    let moved = all_to_all.step(answers.enumerate(), |(nth, answers), outbox| {
        let mut columns = Default::default();
        let mut waiting =
            Waiting::new(all_to_all, |section, runs| send(section, runs, &mut columns, outbox))?;
        all_to_all.admit(answers.records() * 8)?;
        let mut labels = vec![Vec::new(); all_to_all.homes()];
        answers.for_each_batch(|home, [more]| {
            let labels = labels.get_mut(home as usize).ok_or_else(Error::malformed_frame)?;
            labels.extend(more.iter().map(|&label| label as Label % STRAY));
            Ok::<_, Error>(())
        })?;
        drop(answers);
        let mut labels = Vec::from_iter(labels.into_iter().map(Vec::into_iter));
        let (mut found, mut sections) = (Vec::new(), Vec::new());
        for split in share.lot(nth, lots) {
            (share.replay)(split, &mut |chunk| {
                all_to_all.note_edges(chunk.len());
                let mut add = |section: usize, source, label: Label, links: Range<usize>| {
                    if !wanted[section] {
                        return Ok(());
                    }
                    let head = u64::from(label) << LENGTH_BITS | links.len() as u64;
                    let weights = bytemuck::cast_slice(chunk.weights.get(links.clone()).unwrap_or_default());
                    waiting.add(section, [&[source, head], &chunk.targets[links], weights])
                };
                // Labels and sections are looked up in loops of their own, so that the misses of the cache overlap.
                found.clear();
                found.extend(runs(chunk).map(|(source, run)| (source, run, None)));
                for (source, _, key) in found.iter_mut().filter(|(source, ..)| !popular.includes(*source)) {
                    let fingerprint = fingerprints.of(*source);
                    let label =
                        labels[fingerprints.home_of(fingerprint)].next().ok_or_else(Error::input_changed)?;
                    *key = Some(key_of(label, fingerprint));
                }
                sections.clear();
                sections.extend(
                    found.iter().map(|&(.., key)| splitters.partition_point(|&it| it <= key.unwrap_or(0))),
                );
                for ((source, run, key), &section) in found.drain(..).zip(&sections) {
                    let Some(key) = key else {
                        for link in run {
                            add(all_to_all.home_of(chunk.targets[link]), source, STRAY, link..link + 1)?;
                        }
                        continue;
                    };
                    let label = (key >> fingerprints::MOST_BITS) as Label;
                    for first in run.clone().step_by(LONGEST_RUN) {
                        add(section, source, label, first..run.end.min(first + LONGEST_RUN))?;
                    }
                }
                chunk.vertices.iter().try_for_each(|&it| add(all_to_all.home_of(it), it, STRAY, 0..0))
            })?;
            release(split);
        }
        Ok(waiting.send_all()?)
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

/// Each of the `runs` has its source, its head, its targets and any weights. The `columns` are working memory.
fn send(section: usize, runs: &[&[u64]], columns: &mut [Vec<u64>; 4], outbox: &mut Outbox<4>) -> Result<()> {
    columns.iter_mut().for_each(Vec::clear);
    let [sources, heads, targets, weights] = columns;
    for run in runs {
        let (more_targets, more_weights) = run[2..].split_at(open_head(run[1]).1);
        sources.push(run[0]);
        heads.push(run[1]);
        targets.extend_from_slice(more_targets);
        weights.extend_from_slice(more_weights);
    }
    outbox.send_columns(section, [sources, heads, targets, weights])
}
