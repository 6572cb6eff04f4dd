//! A sum for each vertex, modulo 2^64, to which all threads add.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

const RECENT_VERTICES: usize = 1024;

pub(crate) struct Tally(Vec<AtomicU64>);

impl Tally {
    pub fn new(vertices: usize) -> Tally {
        Tally(bytemuck::zeroed_vec(vertices))
    }

    /// Terms for a vertex that was seen recently are added up first, or threads would queue at the hubs.
    pub fn add(&self, terms: impl Iterator<Item = (usize, u64)>) {
        let settle = |(vertex, sum): (usize, u64)| {
            if sum != 0 {
                self.0[vertex].fetch_add(sum, Relaxed);
            }
        };
        let mut recent = [(0, 0u64); RECENT_VERTICES];
        for (vertex, term) in terms {
            match &mut recent[vertex % RECENT_VERTICES] {
                (held, sum) if *held == vertex => *sum = sum.wrapping_add(term),
                other => settle(std::mem::replace(other, (vertex, term))),
            }
        }
        recent.into_iter().for_each(settle);
    }

    pub fn into_sums(self) -> Vec<u64> {
        self.0.into_iter().map(AtomicU64::into_inner).collect()
    }
}
