//! The numbering of mirrors within their [`Lane`]s.

use std::collections::BTreeMap;
use std::ops::Range;

use lockstep_protocol::PartitionId;

use crate::frames::{Lane, Tape};
use crate::{Error, PageKind, Result};

/// For each of a member's runs of mirrors, this has a bit for each mirror that leads to a sink.
pub(crate) type Masks = BTreeMap<(PartitionId, Tape), Vec<u64>>;

/// Returns the mask for a `run` of so many `mirrors`, which a peer must have sent.
pub(crate) fn mask_of(masks: &Masks, run: (PartitionId, Tape), mirrors: usize) -> Result<&[u64]> {
    let mask = masks.get(&run).filter(|mask| mask.len() == mirrors.div_ceil(64));
    mask.map(Vec::as_slice).ok_or_else(Error::malformed_frame)
}

/// Returns the kind of a `lane`'s pages.
pub(crate) fn page_kind(lane: Lane) -> PageKind {
    if lane == Lane::Sinks { PageKind::SinkTape } else { PageKind::Tape }
}

/// Divides some mirrors between the lanes, and keeps their order within each.
pub(crate) struct Division {
    /// For each mirror, and for the end, this counts the earlier mirrors that lead to sinks.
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

    /// Returns whether the `mirror` leads to a sink, and its number in its lane.
    #[inline]
    pub fn place_of(&self, mirror: usize) -> (bool, u32) {
        let (after, before) = (self.sinks_before[mirror + 1], self.sinks_before[mirror]);
        (after != before, std::hint::select_unpredictable(after != before, before, mirror as u32 - before))
    }

    /// Returns the numbers of those of the `mirrors` that are in the `lane`.
    pub fn range_in(&self, lane: Lane, mirrors: &Range<usize>) -> Range<usize> {
        let [start, end] = [mirrors.start, mirrors.end].map(|mirror| self.sinks_before[mirror] as usize);
        if lane == Lane::Sinks { start..end } else { mirrors.start - start..mirrors.end - end }
    }

    pub fn len_of(&self, lane: Lane) -> usize {
        self.range_in(lane, &(0..self.sinks_before.len() - 1)).end
    }
}
