//! The numbering of slots within their [`Lane`]s.

use std::ops::Range;

use crate::PageKind;
use crate::frames::Lane;

/// Returns the kind of a `lane`'s pages.
pub(crate) fn page_kind(lane: Lane) -> PageKind {
    if lane == Lane::Sinks { PageKind::SinkTape } else { PageKind::Tape }
}

/// Divides some slots between the lanes, and keeps their order within each.
pub(crate) struct Division {
    /// For each slot, and for the end, this counts the earlier slots that lead to sinks.
    sinks_before: Vec<u32>,
}

impl Division {
    pub fn new(leads_to_sink: impl IntoIterator<Item = bool>) -> Division {
        let mut sinks = 0;
        let after = leads_to_sink.into_iter().map(|is_sink| {
            sinks += u32::from(is_sink);
            sinks
        });
        Division { sinks_before: std::iter::once(0).chain(after).collect() }
    }

    /// Returns whether the `slot` leads to a sink, and its number in its lane.
    #[inline]
    pub fn place_of(&self, slot: usize) -> (bool, u32) {
        let (after, before) = (self.sinks_before[slot + 1], self.sinks_before[slot]);
        (after != before, std::hint::select_unpredictable(after != before, before, slot as u32 - before))
    }

    /// Returns the numbers of those of the `slots` that are in the `lane`.
    pub fn range_in(&self, lane: Lane, slots: &Range<usize>) -> Range<usize> {
        let [start, end] = [slots.start, slots.end].map(|slot| self.sinks_before[slot] as usize);
        if lane == Lane::Sinks { start..end } else { slots.start - start..slots.end - end }
    }

    pub fn len_of(&self, lane: Lane) -> usize {
        self.range_in(lane, &(0..self.sinks_before.len() - 1)).end
    }
}
