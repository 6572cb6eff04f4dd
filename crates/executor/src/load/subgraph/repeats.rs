//! Finds the edges that `--distinct` leaves out: all but the lightest from each source to each target.
//!
//! Such edges meet in one partition, so its builder can merge them. That will not do if a built-in program's layout adds reversed copies
//! to a directed graph, since a copy would then merge with a real edge. Nor will it do for the plain edges of a prepared
//! graph. In those cases each edge is first sent to the home of its two ends, which tells its reader if it is a repeat.

use std::collections::BTreeMap;

use lockstep_engine::{Error, PageBuffer, Result};
use lockstep_graph::{Ascending, Chunk};

use super::questions::{Answers, ask_homes, in_steps};
use crate::all_to_all::{Outbox, hash};
use crate::load::read::{Spools, StringNumbers};
use crate::member::Assignment;
use crate::memory::Budget;

/// Where a load leaves out its repeated edges.
#[derive(Clone, Copy, PartialEq)]
pub enum Merging {
    Nowhere,
    InBuilder,
    BeforeShuffle,
}

/// For each split, the positions of its repeats among its edges as they were read.
#[derive(Default)]
pub struct Repeats(BTreeMap<usize, Option<Answers>>);

/// The repeats of one split that is being replayed.
#[derive(Default)]
pub struct SplitRepeats {
    /// They descend, so the next is the last.
    positions: Vec<u64>,
    edges_seen: u64,
}

impl Repeats {
    /// If the graph `is_undirected`, an edge also repeats its reverse. All members call this together.
    pub fn find(
        assignment: &Assignment,
        budget: &Budget,
        (spools, splits, numbers): (&Spools, &[usize], &StringNumbers),
        is_undirected: bool,
    ) -> Result<Repeats> {
        in_steps(assignment, budget, |all_to_all| {
            let ask = |split, outbox: &mut Outbox<4>| {
                let (numbers, mut positions) = (numbers.of(split)?, 0..);
                spools.replay_as_read(assignment, split, &mut |chunk| {
                    let Chunk { sources, targets, weights, .. } = numbers.apply(chunk);
                    for ((edge, (&from, &to)), position) in
                        sources.iter().zip(targets).enumerate().zip(&mut positions)
                    {
                        let (from, to) = if is_undirected && to < from { (to, from) } else { (from, to) };
                        let weight = sort_key(weights.get(edge).copied().unwrap_or(1.0));
                        outbox
                            .send_to(all_to_all.home_of(hash(from, 0) ^ to), [from, to, weight, position])?;
                    }
                    assignment.check()
                })
            };
            ask_homes(all_to_all, budget, splits, ask, |_, questions, reply| {
                all_to_all.admit(questions.records() * size_of::<[u64; 5]>() as u64)?;
                let mut edges = Vec::with_capacity(questions.records() as usize);
                questions.for_each(|label, [from, to, weight, position]| {
                    edges.push([from, to, weight, label, position]);
                    Ok::<_, Error>(())
                })?;
                drop(questions);
                // Of equal edges the first in the input stays, whoever has read it.
                edges.sort_unstable();
                let mut repeats = edges.windows(2).filter(|pair| pair[0][..2] == pair[1][..2]);
                Ok(repeats.try_for_each(|pair| reply(pair[1][3], [pair[1][4], 0]))?)
            })
        })
        .map(Repeats)
    }

    /// Returns how many this member's splits have.
    pub fn count(&self) -> u64 {
        self.0.values().flatten().map(|answers| answers.outline.count).sum()
    }

    pub fn of(&self, split: usize) -> Result<SplitRepeats> {
        let mut repeats = SplitRepeats::default();
        if let Some(Some(answers)) = self.0.get(&split) {
            let mut buffer = PageBuffer::default();
            let list = Ascending::borrow(&mut answers.page.read(&mut buffer)?).expect("it was encoded here");
            list.append_to(&mut repeats.positions);
            repeats.positions.reverse();
        }
        Ok(repeats)
    }
}

impl SplitRepeats {
    /// Removes them from the split's next `chunk`, which has reversed copies if its edges lead `both_ways`.
    pub fn remove_from(&mut self, chunk: &mut Chunk, both_ways: bool) {
        let first = self.edges_seen;
        self.edges_seen += (chunk.sources.len() >> u32::from(both_ways)) as u64;
        if self.positions.last().is_none_or(|&next| next >= self.edges_seen) {
            return;
        }
        if both_ways {
            chunk.remove_reversed();
        }
        let stays = Vec::from_iter(
            (first..self.edges_seen).map(|edge| self.positions.pop_if(|it| *it == edge).is_none()),
        );
        retain(&mut chunk.sources, &stays);
        retain(&mut chunk.targets, &stays);
        retain(&mut chunk.weights, &stays);
        if both_ways {
            chunk.add_reversed();
        }
    }
}

fn retain<T>(column: &mut Vec<T>, stays: &[bool]) {
    let mut stays = stays.iter();
    column.retain(|_| stays.next() == Some(&true));
}

/// Returns a number that sorts as the `weight` does.
fn sort_key(weight: f64) -> u64 {
    if weight.is_sign_negative() { !weight.to_bits() } else { weight.to_bits() | 1 << 63 }
}
