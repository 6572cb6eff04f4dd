//! Runs that wait to be sent, until there are enough to fill a batch for each home.
//!
//! A bin for each of thousands of homes would miss the cache several times for each run. So the runs wait in one array in the
//! order in which they come, and are gathered by home after a counting sort, when each can be prefetched.

use lockstep_engine::Result;
use lockstep_graph::prefetch_past;

use crate::all_to_all::{AllToAll, Stop};
use crate::load::renumber::index::group_by_number;

/// The head of a batch then takes about 1% of it.
const WORDS_A_HOME: usize = 256;
/// So many words wait for all homes together, if those are few.
const LEAST_WORDS: usize = 1 << 16;
/// A run that has fewer words counts as this many, which bounds the size of the sort.
const LEAST_WORDS_A_RUN: usize = 4;
/// A batch ends once it has so many words, even if more wait for its home.
const BATCH_WORDS: usize = 2048;
/// The words of the run that comes so much later are prefetched, and its bounds twice as early.
const RUNS_AHEAD: usize = 8;

/// It hands `send` each batch, as a home and some runs. The runs for one home keep their order.
pub struct Waiting<F> {
    send: F,
    words: Vec<u64>,
    /// The runs lie between these in `words`.
    bounds: Vec<u32>,
    /// This has the home of each run.
    homes: Vec<u32>,
    all_homes: usize,
    first_home: usize,
}

impl<F: FnMut(usize, &[&[u64]]) -> Result<()>> Waiting<F> {
    pub fn new(all_to_all: &AllToAll, send: F) -> Result<Self, Stop> {
        let words = (all_to_all.homes() * WORDS_A_HOME).max(LEAST_WORDS);
        let runs = words / LEAST_WORDS_A_RUN;
        all_to_all.admit((words * 8 + runs * 12) as u64)?;
        let (words, homes, mut bounds) =
            (Vec::with_capacity(words), Vec::with_capacity(runs), Vec::with_capacity(runs + 1));
        bounds.push(0);
        Ok(Waiting {
            send,
            words,
            bounds,
            homes,
            all_homes: all_to_all.homes(),
            first_home: all_to_all.first_home(),
        })
    }

    /// Adds a run that consists of these `parts`.
    #[inline]
    pub fn add<const N: usize>(&mut self, home: usize, parts: [&[u64]; N]) -> Result<()> {
        let len = parts.iter().map(|part| part.len()).sum::<usize>();
        if self.words.len() + len > self.words.capacity() || self.homes.len() == self.homes.capacity() {
            self.send_all()?;
        }
        parts.iter().for_each(|part| self.words.extend_from_slice(part));
        self.bounds.push(self.words.len() as u32);
        self.homes.push(home as u32);
        Ok(())
    }

    pub fn send_all(&mut self) -> Result<()> {
        let (order, ends) = group_by_number(&self.homes, self.all_homes);
        let (words, bounds, mut batch) = (&self.words[..], &self.bounds[..], Vec::new());
        for home in (self.first_home..self.all_homes).chain(0..self.first_home) {
            let (places, mut batch_words) = (ends[home] as usize..ends[home + 1] as usize, 0);
            for nth in places.clone() {
                if let Some(&later) = order.get(nth + 2 * RUNS_AHEAD) {
                    prefetch_past(bounds, later as usize * 4);
                    let start = bounds[order[nth + RUNS_AHEAD] as usize] as usize;
                    (0..4).for_each(|line| prefetch_past(words, start * 8 + line * 64));
                }
                let run = order[nth] as usize;
                batch.push(&words[bounds[run] as usize..bounds[run + 1] as usize]);
                batch_words += (bounds[run + 1] - bounds[run]) as usize;
                if nth + 1 == places.end || batch_words >= BATCH_WORDS {
                    (self.send)(home, &batch)?;
                    batch.clear();
                    batch_words = 0;
                }
            }
        }
        self.words.clear();
        self.bounds.truncate(1);
        self.homes.clear();
        Ok(())
    }
}
