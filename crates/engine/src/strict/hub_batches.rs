//! The form in which hubs' messages travel with the barrier.
//!
//! A partition's hubs have consecutive numbers, so their messages are [compressed](crate::coding) like those for its mirrors.
//! Every member reads every batch, including its own, so all get the same bits even if those are rounded.

use std::collections::BTreeMap;
use std::ops::Range;

use lockstep_graph::Partitioning;
use lockstep_program::Datum;
use lockstep_protocol::PartitionId;

use crate::coding::{Decoder, Encoder, Filled, History, SenderState, open_body};
use crate::{Error, Result, frames};

#[derive(Default)]
pub(super) struct HubBatches {
    sent: BTreeMap<PartitionId, SenderState>,
    received: BTreeMap<PartitionId, History>,
}

impl HubBatches {
    /// Appends the messages that the hubs of a `partition` have `sent`. Each comes with its hub's number.
    pub fn put<M: Datum>(
        &mut self,
        (partitioning, partition): (&Partitioning, PartitionId),
        sent: &mut [(u32, M)],
        encoder: &Encoder,
        out: &mut Vec<u8>,
    ) -> Result<()> {
        // A hub that sends again begins another batch.
        for batch in sent.chunk_by_mut(|a, b| a.0 < b.0) {
            let (hubs, state) = (partitioning.hubs_in(partition), self.sent.entry(partition).or_default());
            let (listed, messages): (Vec<u32>, Vec<M>) = batch
                .iter_mut()
                .map(|(hub, message)| (*hub - hubs.start as u32, std::mem::take(message)))
                .unzip();
            let filled =
                Filled { mirrors: hubs.len(), listed: if listed.len() < hubs.len() { &listed } else { &[] } };
            frames::put_batch(out, (partition, frames::Lane::Main), 0, messages.len(), |body| {
                encoder.put_body_for_all(state, filled, &messages, body)
            })?;
        }
        Ok(())
    }

    /// Passes the messages in all members' `batches` to `take`, in runs that each have one for every hub of a range.
    pub fn read<M: Datum>(
        &mut self,
        partitioning: &Partitioning,
        batches: &[u8],
        mut take: impl FnMut(Range<usize>, &mut [M]),
    ) -> Result<()> {
        let (mut decoder, mut messages) = (Decoder::default(), Vec::new());
        let read_one = |batch: Option<_>| {
            let frames::MessageBatch { partition, entries, coding, body, .. } = batch?;
            let hubs =
                (partition.index() < partitioning.partitions()).then(|| partitioning.hubs_in(partition))?;
            let history = self.received.entry(partition).or_default();
            let mut input =
                open_body::<M>((coding, &batches[body]), (entries, hubs.len()), history, &mut decoder)?;
            let listed =
                input.split_off(..if hubs.len().checked_sub(entries)? > 0 { 4 * entries } else { 0 })?;
            messages.resize(entries, M::default());
            M::decode_all(&mut input, &mut messages)?;
            if entries == hubs.len() {
                take(hubs.clone(), &mut messages);
            }
            for (&nth, message) in listed.as_chunks().0.iter().zip(messages.chunks_mut(1)) {
                let hub = hubs.clone().nth(u32::from_le_bytes(nth) as usize)?;
                take(hub..hub + 1, message);
            }
            Some(())
        };
        frames::batches_from(batches, 0).try_for_each(read_one).ok_or_else(Error::malformed_frame)
    }
}
