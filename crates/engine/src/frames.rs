//! The payloads of the engine's frames.
//!
//! ```text
//! in a plan  { partition_and_tape  named  ids } ...
//! in reply   { partition_and_tape  sink_mask } ...
//! in a join  { partition_and_lane  numbers } ...
//! BY_SLOT    { partition_and_lane  messages  entries  length:u32  body } ...
//! BY_GUEST_MIRROR is the same, from the tape of the sender's guests
//! body       PLAIN  [mirror:u32 ...]  message ...  |  CODED  or  CODED_ALONE  (see `coding/history.rs`)
//! LENT       ticket  frame                 a BY_SLOT frame whose bodies, but for their first bytes, lie together in shared memory
//! ADDRESSED  partition  ids  message ...   in a strict superstep several may share a frame, each but the last followed by its count of messages
//! MEASURED   partition  ids  length:u32  message ...  { length  heap_bytes } ...   may stand for ADDRESSED in a strict superstep
//! REQUESTS   partition  asking_partition  first  ids
//! responses  asking_partition  first  value ...
//! ```
//! A *batch* in a `BY_MIRROR` frame lists its mirrors only if it has fewer entries than the plan has mirrors.

use std::mem::needs_drop;
use std::ops::Range;

use lockstep_graph::bytes::{put_array, put_count, take_array, take_bytes, take_count};
use lockstep_graph::{Ascending, Packed};
use lockstep_program::Datum;
use lockstep_protocol::PartitionId;

use crate::Result;

pub const BY_MIRROR: u8 = 0;
const ADDRESSED: u8 = 1;
pub const REQUESTS: u8 = 2;
pub const LENT: u8 = 3;
pub const BY_GUEST_MIRROR: u8 = 4;
/// See `in_edges/frame.rs`.
pub const ALONG_IN_EDGES: u8 = 9;
const MEASURED: u8 = 10;

/// A member has a tape for the partitions that it had when it last planned afresh, and one for its [guests](crate::KeptPlan).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Tape {
    Guests,
    /// A relay's own mirrors count as this one's too.
    Home,
}

impl Tape {
    /// Returns the first byte of a frame that has this tape's batches.
    pub fn frame_kind(self) -> u8 {
        if self == Tape::Home { BY_MIRROR } else { BY_GUEST_MIRROR }
    }

    pub fn of_frame(frame: &[u8]) -> Tape {
        if frame.first() == Some(&BY_GUEST_MIRROR) { Tape::Guests } else { Tape::Home }
    }
}

fn put_run(frame: &mut Vec<u8>, (partition, tape): (PartitionId, Tape)) {
    put_count(frame, u64::from(partition.0) << 1 | tape as u64);
}

fn take_run(input: &mut &[u8]) -> Option<(PartitionId, Tape)> {
    let both = take_count(input)?;
    Some((PartitionId((both >> 1).try_into().ok()?), [Tape::Guests, Tape::Home][both as usize & 1]))
}

/// Says which vertices of a partition the sender has mirrors for. `ids` ascend. They stand for so many `named` mirrors, which
/// are more if the sender is a relay that has merged its row's lists.
pub fn put_mirror_list(frame: &mut Vec<u8>, run: (PartitionId, Tape), named: u32, ids: &[u64]) {
    put_run(frame, run);
    put_count(frame, named.into());
    Ascending::put(ids, frame);
}

/// What [`put_mirror_list`] has written.
pub struct CodedList<'a> {
    pub partition: PartitionId,
    pub tape: Tape,
    pub named: u32,
    pub len: usize,
    /// This is an [`Ascending`].
    pub ids: &'a [u8],
    /// This is all that was written.
    pub whole: &'a [u8],
}

pub fn take_mirror_list<'a>(input: &mut &'a [u8]) -> Option<CodedList<'a>> {
    let start = *input;
    let ((partition, tape), named): (_, u32) = (take_run(input)?, take_count(input)?.try_into().ok()?);
    let coded = *input;
    let ids = Ascending::borrow(input).filter(|ids| ids.len() <= named as usize)?;
    let (len, [ids, whole]) = (ids.len(), [coded, start].map(|from| &from[..from.len() - input.len()]));
    Some(CodedList { partition, tape, named, len, ids, whole })
}

/// Says which of the receiver's mirrors in a partition lead to sinks.
pub fn put_sink_mask(frame: &mut Vec<u8>, run: (PartitionId, Tape), mask: &[u64]) {
    put_run(frame, run);
    put_array(frame, mask);
}

pub fn take_sink_mask(input: &mut &[u8]) -> Option<((PartitionId, Tape), Vec<u64>)> {
    Some((take_run(input)?, take_array(input)?))
}

/// All mirrors are in the main lane, unless the plan has [set sinks apart](crate::Intent::lumps_sinks_for).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    Main,
    Sinks,
}

pub const LANES: [Lane; 2] = [Lane::Main, Lane::Sinks];

fn put_lane(frame: &mut Vec<u8>, (partition, lane): (PartitionId, Lane)) {
    put_count(frame, u64::from(partition.0) << 1 | lane as u64);
}

fn take_lane(input: &mut &[u8]) -> Option<(PartitionId, Lane)> {
    let both = take_count(input)?;
    Some((PartitionId((both >> 1).try_into().ok()?), LANES[both as usize & 1]))
}

/// Says how one lane of a run of a kept plan changes. See `plan/joining.rs` for the `numbers`.
pub fn put_edit(frame: &mut Vec<u8>, run: (PartitionId, Lane), numbers: &Ascending) {
    put_lane(frame, run);
    numbers.put_coded(frame);
}

pub fn take_edit(input: &mut &[u8]) -> Option<((PartitionId, Lane), Ascending)> {
    Some((take_lane(input)?, Ascending::take(input)?))
}

/// One member's combined messages for one lane of one partition.
pub struct MessageBatch {
    pub partition: PartitionId,
    pub lane: Lane,
    /// Before combining.
    pub messages: u64,
    pub entries: usize,
    /// This is the first byte of its body, which says how the rest is [coded](crate::coding).
    pub coding: u8,
    /// This is where that rest is in the frame.
    pub body: Range<usize>,
}

/// Appends a batch with so many `entries`, which stand for so many `messages`.
pub fn put_batch(
    frame: &mut Vec<u8>,
    place: (PartitionId, Lane),
    messages: u64,
    entries: usize,
    put_body: impl FnOnce(&mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    begin_batch(frame, place, messages, entries, put_body, 0)
}

/// Does what [`put_batch`] does, for a body whose last `later_bytes` the caller will add.
pub fn begin_batch(
    frame: &mut Vec<u8>,
    place: (PartitionId, Lane),
    messages: u64,
    entries: usize,
    put_body: impl FnOnce(&mut Vec<u8>) -> Result<()>,
    later_bytes: usize,
) -> Result<()> {
    put_lane(frame, place);
    [messages, entries as u64].into_iter().for_each(|count| put_count(frame, count));
    let length_at = frame.len();
    0u32.encode(frame);
    put_body(frame)?;
    let length =
        u32::try_from(frame.len() - length_at - 4 + later_bytes).expect("a batch is shorter than 4 GiB");
    frame[length_at..][..4].copy_from_slice(&length.to_le_bytes());
    Ok(())
}

/// Returns the batches that fill a `frame` from its byte `first` on. One that does not decode is `None`.
pub fn batches_from(frame: &[u8], first: usize) -> impl Iterator<Item = Option<MessageBatch>> {
    take_each(&frame[first..], |input| {
        let batch = take_head(input, |rest| frame.len() - rest.len())?;
        take_bytes(input, batch.body.len()).map(|_| batch)
    })
}

/// Does the same for the `heads` of a `LENT` frame, whose bodies have so many `bytes` together.
///
/// Heads that lay between their bodies would cost the reader one cache miss after another.
pub fn lent_batches(heads: &[u8], bytes: usize) -> impl Iterator<Item = Option<MessageBatch>> {
    let mut end = 0;
    take_each(heads, move |input| {
        let batch = take_head(input, |_| end)?;
        end = batch.body.end;
        (end <= bytes).then_some(batch)
    })
}

fn take_each<'a, T>(
    mut input: &'a [u8],
    mut take: impl FnMut(&mut &'a [u8]) -> Option<T>,
) -> impl Iterator<Item = Option<T>> {
    std::iter::from_fn(move || {
        let item = (!input.is_empty()).then(|| take(&mut input))?;
        if item.is_none() {
            input = &[];
        }
        Some(item)
    })
}

/// `start_of` is given what follows the head, and returns where the body starts.
#[inline]
fn take_head(input: &mut &[u8], start_of: impl FnOnce(&[u8]) -> usize) -> Option<MessageBatch> {
    let (partition, lane) = take_lane(input)?;
    let (messages, entries) = (take_count(input)?, take_count(input)? as usize);
    let (length, coding) = (u32::decode(input)?.checked_sub(1)? as usize, u8::decode(input)?);
    let start = start_of(input);
    Some(MessageBatch { partition, lane, messages, entries, coding, body: start..start + length })
}

/// A job that settles needs the `ids` to ascend.
pub fn addressed<M: Datum>(partition: PartitionId, ids: &[u64], messages: &[M]) -> Vec<u8> {
    let mut frame = Vec::with_capacity(32 + size_of_val(ids) + size_of_val(messages));
    put_addressees(&mut frame, ADDRESSED, partition, ids);
    M::encode_all(messages, &mut frame);
    frame
}

fn put_addressees(frame: &mut Vec<u8>, kind: u8, partition: PartitionId, ids: &[u64]) {
    frame.push(kind);
    put_count(frame, partition.0.into());
    Packed::put_ids(ids, frame);
}

/// Appends a message for each of the `ids`. Those that may own memory are measured, so that the receiver can keep them encoded.
#[inline]
pub fn put_addressed<'m, M: Datum>(
    frame: &mut Vec<u8>,
    (partition, ids): (PartitionId, &[u64]),
    messages: impl Iterator<Item = &'m M>,
) {
    if !needs_drop::<M>() {
        put_addressees(frame, ADDRESSED, partition, ids);
        return messages.for_each(|message| message.encode(frame));
    }
    put_addressees(frame, MEASURED, partition, ids);
    0u32.encode(frame);
    let (start, mut measures) = (frame.len(), Vec::with_capacity(2 * ids.len()));
    for message in messages {
        let before = frame.len();
        message.encode(frame);
        put_count(&mut measures, (frame.len() - before) as u64);
        put_count(&mut measures, message.heap_bytes() as u64);
    }
    let length = u32::try_from(frame.len() - start).expect("a batch is shorter than 4 GiB");
    frame[start - 4..start].copy_from_slice(&length.to_le_bytes());
    frame.append(&mut measures);
}

pub fn is_addressed(frame: &[u8]) -> bool {
    matches!(frame.first(), Some(&(ADDRESSED | MEASURED)))
}

pub fn is_measured(frame: &[u8]) -> bool {
    frame.first() == Some(&MEASURED)
}

/// Takes so many messages of a `MEASURED` frame off the `input`. Returns each as it is encoded, with what it owned on the heap.
pub fn take_measured<'a>(input: &mut &'a [u8], count: usize) -> Option<Vec<(&'a [u8], usize)>> {
    let length = u32::decode(input)? as usize;
    let (mut encoded, mut messages) = (take_bytes(input, length)?, Vec::with_capacity(count));
    for _ in 0..count {
        let message = take_bytes(&mut encoded, take_count(input)? as usize)?;
        messages.push((message, take_count(input)?.min(u32::MAX.into()) as usize));
    }
    encoded.is_empty().then_some(messages)
}

/// The partition that an `ADDRESSED` or a `REQUESTS` frame is for.
pub fn addressee(frame: &[u8]) -> Option<PartitionId> {
    Some(PartitionId(take_count(&mut frame.get(1..)?)?.try_into().ok()?))
}

/// The partition and ids of a whole `ADDRESSED` or `MEASURED` frame, and its encoded messages.
pub fn open_addressed(frame: &[u8]) -> Option<(PartitionId, Vec<u64>, &[u8])> {
    let (mut input, mut ids) = (frame.get(1..).filter(|_| is_addressed(frame))?, Vec::new());
    let partition = PartitionId(take_count(&mut input)?.try_into().ok()?);
    Packed::take_ids(&mut input, &mut ids)?;
    Some((partition, ids, input))
}

/// Where the responses to a frame of requests belong: the partition that asks, and a place among its values.
#[derive(Clone, Copy)]
pub struct ReturnAddress {
    pub partition: PartitionId,
    pub first: usize,
}

impl ReturnAddress {
    fn put(self, frame: &mut Vec<u8>) {
        put_count(frame, self.partition.0.into());
        put_count(frame, self.first as u64);
    }

    fn take(input: &mut &[u8]) -> Option<ReturnAddress> {
        let partition = PartitionId(take_count(input)?.try_into().ok()?);
        Some(ReturnAddress { partition, first: take_count(input)? as usize })
    }
}

/// `ids` ascend, and are of partition `to`.
pub fn requests(to: PartitionId, from: ReturnAddress, ids: &[u64]) -> Vec<u8> {
    let mut frame = vec![REQUESTS];
    put_count(&mut frame, to.0.into());
    from.put(&mut frame);
    Packed::put_ids(ids, &mut frame);
    frame
}

/// Where a whole `REQUESTS` frame came from, and its ids.
pub fn open_requests(frame: &[u8]) -> Option<(ReturnAddress, Packed)> {
    let mut input = frame.strip_prefix(&[REQUESTS])?;
    take_count(&mut input)?;
    Some((ReturnAddress::take(&mut input)?, Packed::take(&mut input)?))
}

/// The start of a frame, with room for its values.
pub fn responses(to: ReturnAddress, value_bytes: usize) -> Vec<u8> {
    let mut frame = Vec::with_capacity(16 + value_bytes);
    to.put(&mut frame);
    frame
}

/// Also returns the encoded values.
pub fn open_responses(mut frame: &[u8]) -> Option<(ReturnAddress, &[u8])> {
    Some((ReturnAddress::take(&mut frame)?, frame))
}
