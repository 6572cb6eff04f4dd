//! A batch of messages for one member's mirrors of one partition's vertices.
//!
//! ```text
//! TO_MIRRORS  partition  batch  count  first_place  [place ...]  message ...
//! ```
//! A *place* is an index among those mirrors. The places ascend, and are not listed if they are consecutive.

use std::ops::Range;

use lockstep_graph::Packed;
use lockstep_graph::bytes::{put_count, take_count};
use lockstep_protocol::PartitionId;

use crate::frames::ALONG_IN_EDGES;

#[derive(Clone, Copy)]
pub(super) struct FrameHead {
    pub partition: PartitionId,
    /// It counts the batches that the partition has sent in the superstep.
    pub batch: u64,
    /// The number of messages, which is at least 1.
    pub count: usize,
}

impl FrameHead {
    pub fn frame(self, places: &[u64], encoded_messages: &[u8]) -> Vec<u8> {
        let mut frame = vec![ALONG_IN_EDGES];
        for number in [self.partition.0.into(), self.batch, self.count as u64, places[0]] {
            put_count(&mut frame, number);
        }
        let are_consecutive = places.is_sorted_by(|a, b| a + 1 == *b);
        Packed::put_ids(if are_consecutive { &[] } else { places }, &mut frame);
        frame.extend_from_slice(encoded_messages);
        frame
    }

    pub fn take(input: &mut &[u8]) -> Option<FrameHead> {
        *input = input.strip_prefix(&[ALONG_IN_EDGES])?;
        let partition = PartitionId(take_count(input)?.try_into().ok()?);
        Some(FrameHead {
            partition,
            batch: take_count(input)?,
            count: u32::try_from(take_count(input)?).ok()? as usize,
        })
    }
}

/// Reads the places that follow the head, and writes which of the partition's `mirrors` they are.
pub(super) fn take_places(input: &mut &[u8], mirrors: &Range<u32>, out: &mut [u32]) -> Option<()> {
    let (first, mut places) = (take_count(input)?, Vec::new());
    Packed::take_ids(input, &mut places)?;
    if places.is_empty() {
        places.extend(first..first.checked_add(out.len() as u64)?);
    }
    let is_sound = places.len() == out.len() && places.is_sorted() && *places.last()? < mirrors.len() as u64;
    is_sound.then(|| out.iter_mut().zip(places).for_each(|(out, place)| *out = mirrors.start + place as u32))
}
