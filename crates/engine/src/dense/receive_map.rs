//! Where the mirrors of several members meet: at the shard that they are for, or at a relay on the way.
//!
//! Invariant: the senders' batches are folded in a fixed order, whenever they arrive. In a fresh plan that is the order of their
//! [turns](turn_of), which is about that in which they are sent. So a member that is short of memory can fold most of them as they come, with the same bits.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::Ascending;
use lockstep_net::{Loan, Routes, SharedMemory};
use lockstep_program::{Combiner, Datum, Program};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

use super::lane::{Divided, Division, Stretch, look_up, mask_from, page_kind};
use crate::bits::Set;
use crate::cache::{LINE_BYTES, STREAM_AHEAD_BYTES, prefetch_all, prefetch_past};
use crate::coding::{Decoder, History, open_body};
use crate::frames::{self, LANES, Lane, MessageBatch, Tape};
use crate::{Error, Page, PageBuffer, PageKind, Pager, Reservation, Result};

/// A group has at least this many mirrors, so that its page is worth a read.
const LEAST_GROUP_MIRRORS: usize = if cfg!(test) { 1 } else { 1 << 15 };
/// It also has a mirror for one in this many places, since folding it brings all their totals into the cache.
const PLACES_A_GROUP_MIRROR: usize = 2;
/// The batches of fewer groups take no more memory than their totals and one group do, so they are not folded early.
const LEAST_EARLY_GROUPS: usize = 4;

thread_local! {
    /// Its buffers are kept from one group to the next.
    static DECODER: Cell<Decoder> = Cell::default();
}

/// Whose mirrors a run has. A receiver has at most one run from each origin, for each partition and lane.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Origin {
    pub rank: Rank,
    pub tape: Tape,
}

impl From<Rank> for Origin {
    fn from(rank: Rank) -> Origin {
        Origin { rank, tape: Tape::Home }
    }
}

/// For some runs, this has their origin and a bit for each of their mirrors.
pub(crate) type RunMasks = Vec<(Origin, Vec<u64>)>;

/// The ids that members' mirrors in one partition stand for, as they come in while a plan is made.
#[derive(Default)]
pub(crate) struct MirrorLists(Vec<MirrorList>);

struct MirrorList {
    from: Origin,
    turn: u64,
    len: usize,
    /// This holds an [`Ascending`] from the byte `start` on.
    ids: Page,
    start: usize,
}

/// What the mirrors of each member stand for.
#[derive(Default)]
pub(crate) struct ReceiveMaps {
    /// These are in the order in which they are folded.
    groups: Vec<Group>,
}

/// Some receive maps whose turns follow each other, and which are folded together.
struct Group {
    receive_maps: Vec<ReceiveMap>,
    /// This holds the low 16 bits of each mirror's *place*, which is a shard's vertex or a relay's own mirror. Places ascend within a receive map.
    places: Page,
}

struct ReceiveMap {
    from: Origin,
    /// These count within its group.
    mirrors: Range<usize>,
    /// For each value of a place's high bits, this counts the receive map's mirrors whose places have that value or a lower one.
    ends: Vec<u32>,
    history: Mutex<History>,
}

/// One superstep's, for one partition.
#[derive(Default)]
pub(crate) struct MessageBatches {
    /// These are in the order of their origins.
    waiting: Vec<Delivered>,
    /// So many of the first groups have been folded already, and had so many messages. All their mirrors had one.
    folded_groups: usize,
    folded_messages: u64,
}

/// A batch that waits to be folded.
pub(crate) struct Delivered {
    from: Origin,
    pub batch: MessageBatch,
    body: Body,
}

enum Body {
    InFrame(Arc<(Vec<u8>, Reservation)>),
    Lent(Arc<Loan>),
    OnScratch(Page),
}

/// What folding some batches has come to.
pub(crate) struct Folded {
    /// Before combining.
    pub messages: u64,
    /// Whether every mirror of every receive map had a message.
    pub all_full: bool,
}

/// Returns when a member's batches are folded at the `own` one. Each member serves the rows after its own and then the ranks
/// after its own, so the nearest earlier ones come first.
pub(crate) fn turn_of(routes: &Routes, from: Rank, own: Rank) -> u64 {
    let before = |from: u32, own: u32| u64::from(own.wrapping_sub(from).wrapping_sub(1));
    before(routes.row_of(from) as u32, routes.row_of(own) as u32) << 32 | before(from.0, own.0)
}

impl MirrorLists {
    /// `coded` is an [`Ascending`] of so many ids.
    #[cfg(test)]
    pub fn push(&mut self, from: Rank, turn: u64, len: usize, coded: Page) {
        self.push_part(from.into(), turn, len, (coded, 0));
    }

    /// The page has an [`Ascending`] of so many ids from the byte `start` on.
    pub fn push_part(&mut self, from: Origin, turn: u64, len: usize, (ids, start): (Page, usize)) {
        let place = self.0.partition_point(|list| (list.turn, list.from) <= (turn, from));
        self.0.insert(place, MirrorList { from, turn, len, ids, start });
    }

    pub fn ids(&self) -> usize {
        self.0.iter().map(|list| list.len).sum()
    }

    pub fn read_ahead(&self) {
        self.0.iter().for_each(|list| _ = list.ids.read_ahead());
    }

    /// Appends all lists to `ids`, in the order of their turns.
    pub fn append_to(&self, ids: &mut Vec<u64>, buffer: &mut PageBuffer) -> Result<()> {
        self.read_ahead();
        self.0.iter().try_for_each(|list| list.append_to(ids, buffer))
    }

    /// Returns the place of each id of all lists, in the order of their turns. The ids must be among the ascending `vertices`.
    pub fn places_among(&self, vertices: &[u64], buffer: &mut PageBuffer) -> Result<Vec<u32>> {
        self.read_ahead();
        let (mut places, mut ids) = (Vec::with_capacity(self.ids()), Vec::new());
        for list in &self.0 {
            ids.clear();
            list.append_to(&mut ids, buffer)?;
            let mut place = 0;
            for &id in &ids {
                place = seek(vertices, place, id);
                if vertices.get(place) != Some(&id) {
                    return Err(Error::broken("a peer has a mirror of a vertex that the kept plan lacks"));
                }
                places.push(place as u32);
            }
        }
        Ok(places)
    }
}

/// Returns the first index from `start` on whose item is not below the `wanted` one. The `items` ascend, and that is mostly a few further.
#[inline]
pub(crate) fn seek<T: Copy + Ord>(items: &[T], mut start: usize, wanted: T) -> usize {
    const STRIDE: usize = 8;
    for stride in [STRIDE * STRIDE * STRIDE, STRIDE * STRIDE, STRIDE] {
        while items.get(start + stride).is_some_and(|&item| item <= wanted) {
            start += stride;
        }
    }
    start + items[start..].iter().take(STRIDE).filter(|&&item| item < wanted).count()
}

impl MirrorList {
    fn append_to(&self, ids: &mut Vec<u64>, buffer: &mut PageBuffer) -> Result<()> {
        Ascending::borrow(&mut &self.ids.read(buffer)?[self.start..])
            .expect("it was checked when it came")
            .append_to(ids);
        Ok(())
    }
}

impl ReceiveMaps {
    /// `places` has one for each id of the `lists`.
    pub fn new(lists: &MirrorLists, places: &[u32], pager: &Arc<Pager>) -> Result<ReceiveMaps> {
        let runs = Vec::from_iter(lists.0.iter().map(|list| (list.from, list.len)));
        ReceiveMaps::of_runs(&runs, places, pager, Lane::Main)
    }

    /// Each of the `runs` has a sender, and its number of the `places`.
    pub fn of_runs(
        runs: &[(Origin, usize)],
        mut places: &[u32],
        pager: &Arc<Pager>,
        lane: Lane,
    ) -> Result<ReceiveMaps> {
        let mut writer = Writer::new(pager, lane);
        for &(from, len) in runs {
            writer.push_places(from, places.split_off(..len).expect("each mirror has a place"))?;
        }
        writer.finish()
    }

    /// Hands each receive map's sender and places to `visit`.
    pub fn visit(&self, mut visit: impl FnMut(Origin, &[u32])) -> Result<()> {
        let mut places = Vec::new();
        self.visit_lows(|receive_map, lows| {
            places.clear();
            receive_map.places(lows).for_each(|run| places.extend(run));
            visit(receive_map.from, &places);
            Ok(())
        })
    }

    /// Hands each receive map to `visit`, with the low bits of its group's places.
    fn visit_lows(&self, mut visit: impl FnMut(&ReceiveMap, &[u16]) -> Result<()>) -> Result<()> {
        let mut buffer = PageBuffer::default();
        self.groups.iter().for_each(|group| _ = group.places.read_ahead());
        for group in &self.groups {
            let lows = group.places.read_as(&mut buffer)?;
            group.receive_maps.iter().try_for_each(|receive_map| visit(receive_map, lows))?;
        }
        Ok(())
    }

    pub fn origins(&self) -> impl Iterator<Item = Origin> {
        self.groups.iter().flat_map(|group| &group.receive_maps).map(|receive_map| receive_map.from)
    }

    /// Removes the groups that have a run from any origin that `is_named`, and returns them.
    pub fn take_groups_of(&mut self, is_named: impl Fn(Origin) -> bool) -> ReceiveMaps {
        let has_named = |group: &mut Group| group.receive_maps.iter().any(|it| is_named(it.from));
        ReceiveMaps { groups: self.groups.extract_if(.., has_named).collect() }
    }

    /// The `later` runs are folded after these, whatever their turns.
    pub fn followed_by(mut self, later: ReceiveMaps) -> ReceiveMaps {
        self.groups.extend(later.groups);
        self
    }

    /// Gives each sender its `new_rank`.
    pub fn rename(&mut self, new_rank: impl Fn(Origin) -> Rank) {
        self.each_mut().for_each(|receive_map| receive_map.from.rank = new_rank(receive_map.from));
    }

    pub fn forget_histories(&mut self) {
        self.each_mut().for_each(|receive_map| receive_map.history = Mutex::default());
    }

    fn each_mut(&mut self) -> impl Iterator<Item = &mut ReceiveMap> {
        self.groups.iter_mut().flat_map(|group| &mut group.receive_maps)
    }

    /// Returns the origin of each run, with a bit for each of its mirrors that says whether its place is among these `places`.
    pub fn masks(&self, places: &[u64]) -> Result<RunMasks> {
        let (mut masks, mut flags) = (Vec::new(), Vec::new());
        self.visit_lows(|receive_map, lows| {
            flags.clear();
            receive_map
                .stretches(lows)
                .for_each(|(high, lows)| look_up(&places[(high << 16) / 64..], lows, &mut flags));
            masks.push((receive_map.from, mask_from(&flags)));
            Ok(())
        })?;
        Ok(masks)
    }

    /// Returns the receive maps of each lane, and the [masks](Self::masks) of the places that are sinks or lead to them.
    pub fn divide(&self, division: &Division, pager: &Arc<Pager>) -> Result<([ReceiveMaps; 2], RunMasks)> {
        let (mut writers, mut masks) = (LANES.map(|lane| Writer::new(pager, lane)), Vec::new());
        let (mut divided, mut stretches) = (Divided::default(), Vec::new());
        self.visit_lows(|receive_map, lows| {
            divided.clear();
            stretches.clear();
            stretches.extend(
                receive_map.stretches(lows).map(|(high, lows)| division.divide(high, lows, &mut divided)),
            );
            masks.push((receive_map.from, mask_from(&divided.leads_to_sink)));
            for (lane, (writer, lows)) in writers.iter_mut().zip(&divided.lows).enumerate() {
                if !lows.is_empty() {
                    writer.push(
                        receive_map.from,
                        stretches.iter().flat_map(|it| it[lane]),
                        lows.iter().copied(),
                    )?;
                }
            }
            Ok(())
        })?;
        let [main, to_sinks] = writers;
        Ok(([main.finish()?, to_sinks.finish()?], masks))
    }

    /// Returns the pages that folding the `batches` reads.
    pub fn pages_for<'a>(&'a self, batches: &'a MessageBatches) -> impl Iterator<Item = &'a Page> {
        let bodies = batches.waiting.iter().filter_map(|delivered| match &delivered.body {
            Body::InFrame(_) | Body::Lent(_) => None,
            Body::OnScratch(page) => Some(page),
        });
        let groups = if batches.waiting.is_empty() { &[] } else { &self.groups[batches.folded_groups..] };
        groups.iter().map(|group| &group.places).chain(bodies)
    }

    /// Prefetches what folding looks at before any message. The cache misses of several such calls overlap.
    #[inline]
    pub fn prefetch(&self) {
        self.groups.iter().for_each(|group| prefetch_all(&group.receive_maps, 0));
    }

    /// Returns how many batches can come in one superstep: one from each member that has mirrors here.
    pub fn senders(&self) -> usize {
        self.groups.iter().map(|group| group.receive_maps.len()).sum()
    }

    /// Returns each member that has mirrors here, with their number.
    pub fn mirrors(&self) -> impl Iterator<Item = (Rank, usize)> {
        self.groups
            .iter()
            .flat_map(|group| &group.receive_maps)
            .map(|receive_map| (receive_map.from.rank, receive_map.mirrors.len()))
    }

    /// Returns whether [`Self::fold_early`] would fold any of the `batches`.
    pub fn can_fold_early(&self, batches: &MessageBatches) -> bool {
        self.groups.len() >= LEAST_EARLY_GROUPS
            && self.groups.get(batches.folded_groups).is_some_and(|it| it.is_filled_by(batches))
    }

    /// Begins to read the places of the next group that the `batches` need, if the `others` have had more groups folded.
    pub fn read_ahead_if_behind(&self, batches: &MessageBatches, others: &MessageBatches) {
        let next =
            self.groups.get(batches.folded_groups).filter(|_| batches.folded_groups < others.folded_groups);
        next.filter(|_| self.groups.len() >= LEAST_EARLY_GROUPS).inspect(|group| group.places.read_next());
    }

    /// Folds the next groups into `combined`, as far as the `batches` fill them. [`Self::fold`] must go on with the same array.
    pub fn fold_early<P: Program>(
        &self,
        batches: &mut MessageBatches,
        combined: &mut [P::Message],
        buffers: &mut [PageBuffer; 2],
    ) -> Result<()> {
        while self.can_fold_early(batches) {
            let group = &self.groups[batches.folded_groups];
            batches.folded_messages += group.fold::<P>(batches, combined, None, buffers)?;
            batches.folded_groups += 1;
        }
        Ok(())
    }

    /// Empties the `batches` into `combined`. Unless all were full, adds the places that they reached to `has_message`.
    pub fn fold<P: Program>(
        &self,
        batches: &mut MessageBatches,
        combined: &mut [P::Message],
        has_message: &mut Set,
        buffers: &mut [PageBuffer; 2],
    ) -> Result<Folded> {
        let (folded, rest) = self.groups.split_at(std::mem::take(&mut batches.folded_groups));
        let all_full = rest.iter().all(|group| group.is_filled_by(batches));
        for group in folded.iter().filter(|_| !all_full) {
            let lows = group.places.read_as(&mut buffers[0])?;
            let places = group.receive_maps.iter().flat_map(|receive_map| receive_map.places(lows)).flatten();
            places.for_each(|place| has_message.insert(place as usize));
        }
        let mut messages = std::mem::take(&mut batches.folded_messages);
        for group in rest {
            messages += group.fold::<P>(batches, combined, (!all_full).then_some(has_message), buffers)?;
        }
        batches.waiting.is_empty().then_some(Folded { messages, all_full }).ok_or_else(Error::malformed_frame)
    }
}

impl Group {
    /// Returns whether the `batches` have a message for each of its mirrors.
    fn is_filled_by(&self, batches: &MessageBatches) -> bool {
        let entries_from = |from| batches.find(from).map(|index| batches.waiting[index].batch.entries);
        self.receive_maps
            .iter()
            .rev()
            .all(|receive_map| entries_from(receive_map.from) == Some(receive_map.mirrors.len()))
    }

    /// Removes its own from the `batches` and folds them. Returns how many messages they stood for.
    fn fold<P: Program>(
        &self,
        batches: &mut MessageBatches,
        combined: &mut [P::Message],
        mut has_message: Option<&mut Set>,
        [places_buffer, body_buffer]: &mut [PageBuffer; 2],
    ) -> Result<u64> {
        if self.receive_maps.iter().all(|receive_map| batches.find(receive_map.from).is_none()) {
            return Ok(0);
        }
        let all_places: &[u16] = self.places.read_as(places_buffer)?;
        let (mut messages, mut decoder) = (0, DECODER.take());
        for receive_map in &self.receive_maps {
            let Some(index) = batches.find(receive_map.from) else { continue };
            let Delivered { batch, body, .. } = batches.waiting.remove(index);
            let body = match &body {
                Body::InFrame(frame) => &frame.0[batch.body],
                Body::Lent(frame) => &frame[batch.body],
                Body::OnScratch(page) => page.read(body_buffer)?,
            };
            let (places, mut history) =
                (&all_places[receive_map.mirrors.clone()], receive_map.history.lock());
            // A relay's maps have only one end, which is not worth a cache miss.
            let only_end = [places.len() as u32];
            let ends = if receive_map.ends.len() == 1 { &only_end } else { &receive_map.ends[..] };
            open_body::<P::Message>(
                (batch.coding, body),
                (batch.entries, places.len()),
                &mut history,
                &mut decoder,
            )
            .and_then(|input| {
                fold_body::<P>(input, batch.entries, (places, ends), combined, has_message.as_deref_mut())
            })
            .ok_or_else(Error::malformed_frame)?;
            messages += batch.messages;
        }
        DECODER.set(decoder);
        Ok(messages)
    }
}

impl ReceiveMap {
    /// Returns its places in runs, given the `lows` of its group.
    fn places(&self, lows: &[u16]) -> impl Iterator<Item = impl Iterator<Item = u32>> {
        self.stretches(lows)
            .map(|(high, lows)| lows.iter().map(move |&low| (high as u32) << 16 | u32::from(low)))
    }

    /// As [`Self::places`], with the high bits of each run apart from its low ones. None is empty.
    fn stretches<'a>(&self, lows: &'a [u16]) -> impl Iterator<Item = (usize, &'a [u16])> {
        let (lows, mut start) = (&lows[self.mirrors.clone()], 0);
        let stretch = move |&end: &u32| &lows[std::mem::replace(&mut start, end as usize)..end as usize];
        self.ends.iter().map(stretch).enumerate().filter(|(_, lows)| !lows.is_empty())
    }
}

/// Puts runs together in groups.
struct Writer<'a> {
    pager: &'a Arc<Pager>,
    lane: Lane,
    groups: Vec<Group>,
    /// These two are of the group that is still open.
    receive_maps: Vec<ReceiveMap>,
    lows: Vec<u16>,
    last_place: usize,
}

impl<'a> Writer<'a> {
    fn new(pager: &'a Arc<Pager>, lane: Lane) -> Writer<'a> {
        Writer { pager, lane, groups: Vec::new(), receive_maps: Vec::new(), lows: Vec::new(), last_place: 0 }
    }

    fn push_places(&mut self, from: Origin, places: &[u32]) -> Result<()> {
        self.push(from, Stretch::all_of(places), places.iter().map(|&place| place as u16))
    }

    fn push(
        &mut self,
        from: Origin,
        stretches: impl Iterator<Item = Stretch>,
        lows: impl Iterator<Item = u16>,
    ) -> Result<()> {
        let (start, mut ends, mut end) = (self.lows.len(), Vec::new(), 0);
        self.lows.extend(lows);
        for Stretch { high, len } in stretches.filter(|it| it.len > 0) {
            ends.resize(high + 1, end);
            end += len as u32;
            ends[high] = end;
        }
        if let Some(&low) = self.lows[start..].last() {
            self.last_place = self.last_place.max((ends.len() - 1) << 16 | usize::from(low));
        }
        let mirrors = start..self.lows.len();
        self.receive_maps.push(ReceiveMap { from, mirrors, ends, history: Mutex::default() });
        match self.lows.len() >= LEAST_GROUP_MIRRORS.max(self.last_place / PLACES_A_GROUP_MIRROR) {
            true => self.close_group(),
            false => Ok(()),
        }
    }

    fn close_group(&mut self) -> Result<()> {
        if !self.receive_maps.is_empty() {
            let places = self.pager.keep(page_kind(self.lane), self.lows.to_vec())?;
            self.groups.push(Group { receive_maps: self.receive_maps.split_off(0), places });
            self.lows.clear();
        }
        Ok(())
    }

    fn finish(mut self) -> Result<ReceiveMaps> {
        self.close_group()?;
        Ok(ReceiveMaps { groups: self.groups })
    }
}

/// Folds a plain body with so many `entries`. There must be `has_message` unless it has one for each of the `places`.
#[inline]
fn fold_body<P: Program>(
    mut input: &[u8],
    entries: usize,
    (places, ends): (&[u16], &[u32]),
    combined: &mut [P::Message],
    mut has_message: Option<&mut Set>,
) -> Option<()> {
    if entries == places.len() {
        let mut start = 0;
        for (first, &end) in (0..).step_by(1 << 16).zip(ends) {
            let (places, combined) = (&places[start..end as usize], &mut combined[first..]);
            let (groups, rest) = places.as_chunks::<8>();
            for places in groups {
                prefetch_past(places, STREAM_AHEAD_BYTES);
                (0..size_of::<[P::Message; 8]>())
                    .step_by(LINE_BYTES)
                    .for_each(|line| prefetch_past(input, STREAM_AHEAD_BYTES + line));
                let mut messages: [P::Message; 8] = Default::default();
                Datum::decode_all(&mut input, &mut messages)?;
                let places: [u64; 2] = bytemuck::cast(*places);
                for (nth, message) in messages.iter_mut().enumerate() {
                    P::Combiner::combine(
                        &mut combined[usize::from((places[nth / 4] >> (nth % 4 * 16)) as u16)],
                        std::mem::take(message),
                    );
                }
            }
            for &place in rest {
                P::Combiner::combine(&mut combined[usize::from(place)], Datum::decode(&mut input)?);
            }
            if let Some(has_message) = &mut has_message {
                places.iter().for_each(|&place| has_message.insert(first + usize::from(place)));
            }
            start = end as usize;
        }
        return Some(());
    }
    let (has_message, mut high, mut last) = (has_message?, 0, 0);
    for mirror in input.split_off(..entries.checked_mul(4)?)?.as_chunks().0 {
        last = Some(u32::from_le_bytes(*mirror)).filter(|&mirror| mirror >= last)?;
        while *ends.get(high)? <= last {
            high += 1;
        }
        let place = high << 16 | usize::from(places[last as usize]);
        P::Combiner::combine(&mut combined[place], Datum::decode(&mut input)?);
        has_message.insert(place);
    }
    Some(())
}

impl Delivered {
    /// Hands each batch of a `LENT` frame to `take`. The `frame` lacks its first byte.
    pub fn each_lent(
        rank: Rank,
        frame: &[u8],
        shared_memory: &SharedMemory,
        mut take: impl FnMut(Delivered) -> Result<()>,
    ) -> Result<()> {
        let (ticket, frame) = frame.split_first_chunk().ok_or_else(Error::malformed_frame)?;
        let loan = shared_memory.borrow(rank, *ticket).map(Arc::new);
        let (loan, heads) = loan.zip(frame.get(1..)).ok_or_else(Error::malformed_frame)?;
        let from = Origin { rank, tape: Tape::of_frame(frame) };
        frames::lent_batches(heads, loan.len()).try_for_each(|batch| {
            take(Delivered {
                from,
                batch: batch.ok_or_else(Error::malformed_frame)?,
                body: Body::Lent(loan.clone()),
            })
        })
    }

    /// Hands each batch of a `BY_MIRROR` frame to `take`. If memory has no room for the frame, each gets a page on scratch, since they are
    /// read at different times.
    pub fn each(
        rank: Rank,
        frame: Vec<u8>,
        pager: &Arc<Pager>,
        mut take: impl FnMut(Delivered) -> Result<()>,
    ) -> Result<()> {
        let from = Origin { rank, tape: Tape::of_frame(&frame) };
        let mut each = |frame: &[u8], body_of: &dyn Fn(&MessageBatch) -> Result<Body>| {
            frames::batches_from(frame, 1).try_for_each(|batch| {
                let batch = batch.ok_or_else(Error::malformed_frame)?;
                take(Delivered { from, body: body_of(&batch)?, batch })
            })
        };
        let Some(reservation) = pager.reserve(PageKind::Messages, frame.capacity() as u64)? else {
            return each(&frame, &|batch| {
                pager.write(PageKind::Messages, &frame[batch.body.clone()]).map(Body::OnScratch)
            });
        };
        let frame = Arc::new((frame, reservation));
        each(&frame.0, &|_| Ok(Body::InFrame(frame.clone())))
    }

    #[cfg(test)]
    pub fn all(rank: Rank, frame: Vec<u8>, pager: &Arc<Pager>) -> Result<Vec<Delivered>> {
        let mut all = Vec::new();
        let take = |batch| {
            all.push(batch);
            Ok(())
        };
        Delivered::each(rank, frame, pager, take).map(|()| all)
    }
}

impl MessageBatches {
    pub fn push(&mut self, batch: Delivered) {
        self.waiting.insert(self.waiting.partition_point(|it| it.from <= batch.from), batch);
    }

    /// Returns whether none has arrived.
    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.folded_groups == 0
    }

    fn find(&self, from: Origin) -> Option<usize> {
        self.waiting.binary_search_by_key(&from, |batch| batch.from).ok()
    }
}

#[cfg(test)]
mod tests {
    use lockstep_programs::{Checksum, PageRank};
    use lockstep_protocol::PartitionId;

    use super::*;

    #[test]
    fn full_and_listed_batches_reach_places_beyond_16_bits_from_memory_and_from_scratch() {
        let places = [3, 65_535, 65_536, 200_000, 200_001];
        for (listed, allowance_bytes) in [(&[][..], u64::MAX), (&[], 0), (&[1, 3, 4], 0), (&[2], u64::MAX)] {
            let (pager, mut lists) = (Pager::new(std::env::temp_dir()), MirrorLists::default());
            pager.allow(allowance_bytes).unwrap();
            lists.push(Rank(0), 0, places.len(), pager.keep(PageKind::Temporary, vec![0u8]).unwrap());
            let reached = match listed {
                [] => places.to_vec(),
                _ => Vec::from_iter(listed.iter().map(|&mirror: &u32| places[mirror as usize])),
            };
            let mut frame = vec![frames::BY_MIRROR];
            let put_plain = |body: &mut Vec<u8>| {
                body.push(0);
                u32::encode_all(listed, body);
                reached.iter().for_each(|&place| u64::from(place).encode(body));
                Ok(())
            };
            frames::put_batch(&mut frame, (PartitionId(0), frames::Lane::Main), 9, reached.len(), put_plain)
                .unwrap();
            let mut batches = MessageBatches {
                waiting: Delivered::all(Rank(0), frame, &pager).unwrap(),
                ..MessageBatches::default()
            };
            let (receive_maps, mut combined) =
                (ReceiveMaps::new(&lists, &places, &pager).unwrap(), vec![0; 200_002]);
            receive_maps
                .fold::<Checksum>(
                    &mut batches,
                    &mut combined,
                    &mut Set::none(200_002),
                    &mut Default::default(),
                )
                .unwrap();
            let filled = (0..).zip(combined).filter(|&(_, total)| total != 0);
            assert!(filled.eq(reached.iter().map(|&place| (place, u64::from(place)))), "{listed:?}");
        }
    }

    #[test]
    fn batches_that_are_folded_as_they_come_give_the_same_bits_and_reach_the_same_vertices() {
        let (pager, mut lists) = (Pager::new(std::env::temp_dir()), MirrorLists::default());
        let (routes, unread) =
            (Routes::new([0; 4].into(), 1), pager.keep(PageKind::Temporary, vec![0u8]).unwrap());
        (0..4)
            .map(Rank)
            .for_each(|from| lists.push(from, turn_of(&routes, from, Rank(2)), 2, unread.clone()));
        let receive_maps = ReceiveMaps::new(&lists, &[0, 1, 0, 2, 0, 3, 0, 4], &pager).unwrap();
        assert!(receive_maps.mirrors().map(|(from, _)| from.0).eq([1, 0, 3, 2]));
        // The small values count only if they are added after both large ones.
        let values = [1e20, -1e20, 2.0, 1.0];
        for (order, early_groups, total, reached) in [
            (&[1, 0, 3, 2][..], 4, 3.0, &[][..]),
            (&[2, 3, 0, 1], 4, 3.0, &[]),
            (&[2, 1, 0], 2, 2.0, &[0, 1, 2, 4]),
            (&[3], 0, 1.0, &[0, 3]),
        ] {
            let (mut batches, mut combined, mut has_message) =
                (MessageBatches::default(), [0.0; 5], Set::none(5));
            let buffers = &mut Default::default();
            for &from in order {
                let mut frame = vec![frames::BY_MIRROR];
                let put_plain = |body: &mut Vec<u8>| {
                    body.push(0);
                    f64::encode_all(&[values[from as usize]; 2], body);
                    Ok(())
                };
                frames::put_batch(&mut frame, (PartitionId(0), Lane::Main), 5, 2, put_plain).unwrap();
                batches.push(Delivered::all(Rank(from), frame, &pager).unwrap().remove(0));
                receive_maps.fold_early::<PageRank>(&mut batches, &mut combined, buffers).unwrap();
            }
            assert_eq!(batches.waiting.len(), order.len() - early_groups);
            let folded = receive_maps
                .fold::<PageRank>(&mut batches, &mut combined, &mut has_message, buffers)
                .unwrap();
            assert_eq!(
                (combined[0], folded.messages, folded.all_full),
                (total, 5 * order.len() as u64, order.len() == 4)
            );
            assert!(has_message.ascending().eq(reached.iter().copied()), "{order:?}");
        }
    }
}
