//! A set of addresses, as ranges that neither overlap nor adjoin.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

#[derive(Default)]
pub(super) struct Ranges {
    /// This has the end for each start.
    ends: BTreeMap<usize, usize>,
    /// These are the lengths and starts.
    by_length: BTreeSet<(usize, usize)>,
    bytes: usize,
}

impl Ranges {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn iter(&self) -> impl Iterator<Item = Range<usize>> {
        self.ends.iter().map(|(&start, &end)| start..end)
    }

    /// Returns the shortest range that has at least so many `bytes`.
    pub fn best_fit(&self, bytes: usize) -> Option<Range<usize>> {
        self.by_length.range((bytes, 0)..).next().map(|&(length, start)| start..start + length)
    }

    pub fn contains(&self, range: &Range<usize>) -> bool {
        self.last_before(range.end).is_some_and(|it| it.start <= range.start && range.end <= it.end)
    }

    /// None of the `range` may be in the set.
    pub fn insert(&mut self, mut range: Range<usize>) {
        if range.is_empty() {
            return;
        }
        if let Some(before) = self.last_before(range.start).filter(|it| it.end == range.start) {
            range.start = before.start;
            self.unlist(before);
        }
        if let Some(&end) = self.ends.get(&range.end) {
            self.unlist(range.end..end);
            range.end = end;
        }
        self.list(range);
    }

    /// Takes whatever it has of a `range` out of the set, and returns the least range that covers that.
    pub fn remove(&mut self, range: &Range<usize>) -> Option<Range<usize>> {
        let mut removed: Option<Range<usize>> = None;
        while let Some(found) = self.last_before(range.end).filter(|it| it.end > range.start) {
            self.unlist(found.clone());
            self.list(found.start..range.start);
            self.list(range.end..found.end);
            removed =
                Some(found.start.max(range.start)..removed.map_or(found.end.min(range.end), |it| it.end));
        }
        removed
    }

    fn last_before(&self, address: usize) -> Option<Range<usize>> {
        self.ends.range(..address).next_back().map(|(&start, &end)| start..end)
    }

    fn list(&mut self, range: Range<usize>) {
        if !range.is_empty() {
            self.ends.insert(range.start, range.end);
            self.by_length.insert((range.len(), range.start));
            self.bytes += range.len();
        }
    }

    fn unlist(&mut self, range: Range<usize>) {
        self.ends.remove(&range.start);
        self.by_length.remove(&(range.len(), range.start));
        self.bytes -= range.len();
    }
}
