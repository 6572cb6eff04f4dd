//! The round that fills the slots.
//!
//! ```text
//! { partition  block  first_slot  length  count  [is_filled:bool ...]  message ... } ...
//! ```
//! The flags are left out if all of so many slots are filled.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_graph::BLOCK_SENDERS;
use lockstep_graph::bytes::{put_count, take_bytes, take_count};
use lockstep_net::{Cost, Mesh};
use lockstep_program::{Datum, Program};
use parking_lot::Mutex;

use super::index::{BlockId, GatherIndex, Reader};
use super::{Contents, Gathering, Slots};
use crate::dense::outgoing::OutgoingValues;
use crate::dense::totals::uses_weights;
use crate::spill::unsorted::owned_bytes;
use crate::strict::neighbours::mask;
use crate::{CallScope, Caller, Error, Frames, PageBuffer, Plan, Result, Shard, Spill, parallel_calls};

/// A batch ends once its messages take this much, or it has this many slots.
const BATCH_BYTES: usize = 16 << 10;

/// The slots of one block's senders, with their flags.
type BlockSlots<'a, M> = Mutex<(&'a mut [M], &'a mut [bool])>;

impl<M: Datum> Gathering<M> {
    /// Sends the `broadcasts` that are given, which are by shard. Returns whether all members have had room for them, and what
    /// that cost. If not, it is as if nothing had been sent. All members call this together, after a barrier.
    pub fn send<P: Program<Message = M>>(
        &mut self,
        (mesh, plan, spill): (&Mesh, &Plan, &Arc<Spill>),
        program: &P,
        broadcasts: &[Option<&OutgoingValues<M>>],
    ) -> Result<(bool, Cost)> {
        if let Gathering::Untried = self {
            let shape = (size_of::<M>(), CallScope::Building.run(|| uses_weights(program)));
            *self = match GatherIndex::agree(mesh, plan, spill, shape)? {
                Some(index) => Gathering::Agreed(CallScope::Data.run(|| Slots::new(index))),
                None => Gathering::Refused,
            };
        }
        let Gathering::Agreed(slots) = self else { return Ok((false, Cost::default())) };
        let (all_fit, cost) = slots.fill((mesh, plan, spill), broadcasts)?;
        if !all_fit {
            self.clear();
        }
        Ok((all_fit, cost))
    }
}

impl<M: Datum> Slots<M> {
    fn fill(
        &mut self,
        (mesh, plan, spill): (&Mesh, &Plan, &Arc<Spill>),
        broadcasts: &[Option<&OutgoingValues<M>>],
    ) -> Result<(bool, Cost)> {
        let by_block = split_by_block(&self.index, &mut self.messages, &mut self.is_filled);
        let contents = Mutex::new(Contents { filled: 0, most_owned_bytes: 0, room: spill.no_room() });
        let fits = AtomicBool::new(true);
        let take_batch = |input: &mut &[u8]| {
            let (block, first) = ((take_count(input)?, take_count(input)?), take_count(input)? as usize);
            let length = take_count(input)? as usize;
            let (batch, (messages, is_filled)) =
                (take_bytes(input, length)?, &mut *by_block.get(&block)?.lock());
            let (filled, owned) = decode(batch, messages.get_mut(first..)?, &mut is_filled[first..])?;
            let mut contents = contents.lock();
            contents.filled += filled;
            contents.most_owned_bytes = contents.most_owned_bytes.max(owned.most_bytes);
            fits.fetch_and(contents.room.grow(owned.all_bytes), Relaxed);
            Some(())
        };
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let input = &mut &frame[..];
            while !input.is_empty() && fits.load(Relaxed) {
                CallScope::Data.run(|| take_batch(input)).ok_or_else(Error::malformed_frame)?;
            }
            Ok(())
        };
        let round = mesh.round(&receive);
        let shards = plan.shards.iter().zip(&self.index.readers).zip(broadcasts);
        let sending = shards.filter_map(|(shard, broadcast)| Some((shard, (*broadcast)?)));
        parallel_calls(sending, |buffer: &mut PageBuffer, ((shard, readers), broadcast)| {
            let has_sent = mask(shard, shard.read_send_indices(buffer)?, broadcast);
            let mut frames = Frames::new(&round, mesh.members());
            // Members begin with different readers, so that they do not all wait for one.
            let (earlier, later) = readers.split_at(readers.len() * mesh.rank().index() / mesh.members());
            for reader in later.iter().chain(earlier) {
                send_to(reader, shard, (&broadcast.messages, &has_sent), &mut frames)?;
            }
            Caller::waiting(|| frames.finish())
        })?;
        let cost = round.turn(())?.0.finish(())?.1;
        self.contents = Some(contents.into_inner());
        // Only a message that owns memory can fail to fit.
        let all_fit = !std::mem::needs_drop::<M>() || mesh.all_reduce(fits.into_inner(), |a, b| a && b)?;
        Ok((all_fit, cost))
    }
}

fn split_by_block<'a, M>(
    index: &GatherIndex,
    mut messages: &'a mut [M],
    mut is_filled: &'a mut [bool],
) -> BTreeMap<BlockId, BlockSlots<'a, M>> {
    let mut blocks = Vec::from_iter(index.blocks.iter().map(|(&block, slots)| (slots.start, block)));
    blocks.sort_unstable();
    let last_slots = |(start, block)| {
        let slots = messages.split_off_mut(start..).zip(is_filled.split_off_mut(start..));
        (block, Mutex::new(slots.expect("the blocks' slots do not overlap")))
    };
    blocks.into_iter().rev().map(last_slots).collect()
}

/// The `messages` and the flags that say who `has_sent` are by send index.
fn send_to<M: Datum>(
    &Reader { member, block, ref senders }: &Reader,
    shard: &Shard,
    (messages, has_sent): (&[M], &[bool]),
    frames: &mut Frames,
) -> Result<()> {
    let (messages, has_sent) = (&messages[block * BLOCK_SENDERS..], &has_sent[block * BLOCK_SENDERS..]);
    let (mut first, mut flags, mut encoded, mut batch) = (0, Vec::new(), Vec::new(), Vec::new());
    while first < senders.len() {
        let mut filled = 0;
        for sender in senders[first..].iter().take(BATCH_BYTES).map(|&sender| usize::from(sender)) {
            flags.push(u8::from(has_sent[sender]));
            if has_sent[sender] {
                messages[sender].encode(&mut encoded);
                filled += 1;
                if encoded.len() >= BATCH_BYTES {
                    break;
                }
            }
        }
        let (count, is_full) = (flags.len(), filled == flags.len());
        put_count(&mut batch, (count as u64) << 1 | u64::from(is_full));
        batch.extend(flags.drain(..).filter(|_| !is_full));
        batch.append(&mut encoded);
        if filled > 0 {
            let head = [shard.id.index(), block, first].map(|it| it as u64);
            Caller::waiting(|| frames.add(member, &head, &batch, filled as u64))?;
        }
        batch.clear();
        first += count;
    }
    Ok(())
}

/// What some messages own on the heap.
#[derive(Default)]
struct Owned {
    all_bytes: usize,
    most_bytes: usize,
}

/// Decodes a `batch` into the first of these slots. Returns how many it has filled, and what those own.
fn decode<M: Datum>(mut batch: &[u8], messages: &mut [M], is_filled: &mut [bool]) -> Option<(usize, Owned)> {
    let both = take_count(&mut batch)? as usize;
    let (messages, is_filled) = (messages.get_mut(..both >> 1)?, &mut is_filled[..both >> 1]);
    if both & 1 == 1 {
        is_filled.fill(true);
        M::decode_all(&mut batch, messages)?;
    } else {
        bool::decode_all(&mut batch, is_filled)?;
        for (message, _) in messages.iter_mut().zip(&*is_filled).filter(|(_, is_filled)| **is_filled) {
            *message = M::decode(&mut batch)?;
        }
    }
    let mut owned = Owned::default();
    for bytes in messages.iter().filter(|_| std::mem::needs_drop::<M>()).map(owned_bytes) {
        owned = Owned { all_bytes: owned.all_bytes + bytes, most_bytes: owned.most_bytes.max(bytes) };
    }
    Some((is_filled.iter().filter(|&&is_filled| is_filled).count(), owned))
}
