//! Gathers the edges of one bin from its records, and groups them by sender.
//!
//! In a graph with locality, most targets lie in a short *window* of ids around the partition's own range. Those are *near*, and
//! are kept as offsets in the window, which one counting sort can put in order. The others are *far*.

use std::ops::Range;
use std::slice::{from_mut, from_ref};

use multiversion::multiversion;

use super::senders::Senders;
use crate::Record;
use crate::compact::numbering::Word;
use crate::prefetch::prefetch_for_sort;
use crate::route::near::{self, REACH};

/// Edges in the order in which they came. A *run* is some consecutive edges of one sender.
#[derive(Default)]
pub(super) struct Runs<Target> {
    senders: Vec<u32>,
    lengths: Vec<u32>,
    pub targets: Vec<Target>,
    /// This is by the senders' provisional numbers. [`Self::group`] uses it up.
    degrees: Vec<u32>,
    /// Once the runs are grouped, this has the place of each sender's first edge, and then the number of edges.
    pub bounds: Vec<u32>,
}

/// Its buffers are reused from one bin to the next.
#[derive(Default)]
pub(super) struct Edges {
    pub senders: Senders,
    pub window: Range<u64>,
    pub near: Runs<u32>,
    pub far: Runs<u64>,
    /// Edges with weights are all far.
    pub weights: Vec<f64>,
    /// These are the runs of the current record, less the edges that have been found near.
    record_senders: Vec<u32>,
    record_lengths: Vec<u32>,
    flags: Vec<u64>,
}

impl Edges {
    /// Either range may be empty. Otherwise all sources lie in the first.
    pub fn begin(&mut self, sources: Range<u64>, window: Range<u64>) {
        self.senders.begin(sources);
        self.window = window;
        self.near.clear();
        self.far.clear();
        self.weights.clear();
    }

    /// Frees the edges as they came, once they have been grouped.
    pub fn free_runs(&mut self) {
        self.near = Runs { bounds: std::mem::take(&mut self.near.bounds), ..Runs::default() };
        self.far = Runs { bounds: std::mem::take(&mut self.far.bounds), ..Runs::default() };
        self.weights = Vec::new();
    }

    pub fn len(&self) -> usize {
        self.near.targets.len() + self.far.targets.len()
    }

    /// Fails if the `record` does not belong with those before it.
    pub fn add(&mut self, record: &mut Record) -> Option<()> {
        let Edges { record_senders: senders, record_lengths: lengths, near, far, flags, .. } = self;
        self.senders.number(&record.rest.sources, senders)?;
        lengths.clear();
        lengths.extend(record.run_lengths.iter().map(|&length| length as u32));
        lengths.resize(senders.len(), 1);

        let (start, length) = (self.window.start, self.window.end - self.window.start);
        let shift = record.near.base().wrapping_sub(start);
        if !record.near.offsets().is_empty() && shift.saturating_add(2 * REACH) <= length {
            near.targets.extend(record.near.offsets().iter().map(|&offset| shift as u32 + u32::from(offset)));
            take_flagged(record.near.flags(), senders, lengths, near);
        } else {
            record.merge_near();
        }
        if length == 0 {
            far.targets.extend_from_slice(&record.rest.targets);
        } else {
            let inside = (&mut near.targets, |offset| offset as u32);
            near::split(&record.rest.targets, (start, length), flags, inside, &mut far.targets);
            take_flagged(flags, senders, lengths, near);
        }
        far.extend(senders, lengths.iter().copied());
        self.weights.extend_from_slice(&record.rest.weights);
        let are_all_weighted = near.targets.is_empty() && self.weights.len() == far.targets.len();
        (self.weights.is_empty() || are_all_weighted).then_some(())
    }

    /// Replaces `degrees` by those of the senders, by their provisional numbers. This must come before the runs are grouped.
    pub fn count_degrees(&mut self, degrees: &mut Vec<u32>) {
        let count = self.senders.count();
        let (near, far) = (self.near.count_degrees(count), self.far.count_degrees(count));
        degrees.clear();
        degrees.extend(near.iter().zip(far).map(|(near, far)| near + far));
    }
}

/// Moves the edges whose bits are set in `flags` from the runs of these `senders` and `lengths` to new runs in `near`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+popcnt"))]
fn take_flagged(flags: &[u64], senders: &[u32], lengths: &mut [u32], near: &mut Runs<u32>) {
    let (mut words, mut count) = (Vec::with_capacity(flags.len() + 1), 0);
    for &bits in flags.iter().chain(&[0]) {
        words.push(Word { bits, first: count });
        count += bits.count_ones();
    }
    if count == 0 {
        return;
    }
    let (mut end, mut before) = (0, 0);
    let flagged = lengths.iter_mut().map(|length| {
        end += *length as usize;
        let flagged = words[end / 64].number(end as u64 % 64) - before;
        (*length, before) = (*length - flagged, before + flagged);
        flagged
    });
    near.extend(senders, flagged);
}

impl<Target> Runs<Target> {
    fn clear(&mut self) {
        self.senders.clear();
        self.lengths.clear();
        self.targets.clear();
    }

    /// Appends the runs that are not empty, without a branch.
    #[inline(always)]
    fn extend(&mut self, senders: &[u32], lengths: impl Iterator<Item = u32>) {
        let mut count = self.senders.len();
        self.senders.resize(count + senders.len(), 0);
        self.lengths.resize(count + senders.len(), 0);
        let (all_senders, all_lengths) = (&mut self.senders[..], &mut self.lengths[..]);
        for (&sender, length) in senders.iter().zip(lengths) {
            (all_senders[count], all_lengths[count]) = (sender, length);
            count += usize::from(length > 0);
        }
        self.senders.truncate(count);
        self.lengths.truncate(count);
    }

    fn count_degrees(&mut self, senders: usize) -> &[u32] {
        self.degrees.clear();
        self.degrees.resize(senders, 0);
        let degrees = &mut self.degrees[..];
        self.senders
            .iter()
            .zip(&self.lengths)
            .for_each(|(&sender, length)| degrees[sender as usize] += length);
        degrees
    }

    /// Does a counting sort of the runs into `grouped`, with the senders in this `order`. `fill` is given each run's new place, its
    /// targets, the index of its first edge, and its sender.
    #[inline(always)]
    pub fn group<T>(
        &mut self,
        order: &[u32],
        grouped: &mut [T],
        fill: impl Fn(&mut [T], &[Target], usize, u32),
    ) {
        let (cursors, mut edge, mut end) = (&mut self.degrees[..], 0, 0);
        self.bounds.clear();
        self.bounds.push(0);
        self.bounds.extend(order.iter().map(|&sender| {
            end += std::mem::replace(&mut cursors[sender as usize], end);
            end
        }));
        let (senders, targets) = (&self.senders[..], &self.targets[..]);
        // Rows in no order come as runs of one edge, and a loop that knows this is much shorter.
        if senders.len() == targets.len() {
            for (edge, (&sender, target)) in senders.iter().zip(targets).enumerate() {
                prefetch_for_sort(senders, edge, cursors, grouped);
                fill(
                    from_mut(&mut grouped[cursors[sender as usize] as usize]),
                    from_ref(target),
                    edge,
                    sender,
                );
                cursors[sender as usize] += 1;
            }
            return;
        }
        for (run, (&sender, &length)) in senders.iter().zip(&self.lengths).enumerate() {
            prefetch_for_sort(senders, run, cursors, grouped);
            let (first, end) = (cursors[sender as usize] as usize, edge + length as usize);
            fill(&mut grouped[first..][..length as usize], &targets[edge..end], edge, sender);
            cursors[sender as usize] += length;
            edge = end;
        }
    }
}
