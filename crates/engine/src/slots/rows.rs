//! Runs of a block's rows, and the slots that their totals are folded into.

use lockstep_graph::{Block, Cuts, Partition, Rows};
use lockstep_program::{Combiner, Program};
use lockstep_protocol::PartitionId;

use super::totals::{Pass, Source};
use crate::bits::Set;
use crate::cache::prefetch_all;

/// Rows are totalled so many at a time, and then folded into their slots. Two short loops overlap more of their
/// loads than one long one does.
const CHUNK_ROWS: usize = 256;

/// The messages to all neighbours of one superstep, by sender.
pub struct Broadcast<M> {
    pub messages: Vec<M>,
    /// Which of them were sent; empty for none. Not kept up in a superstep in which all were.
    pub mask: Vec<bool>,
    /// A shard's vertices, or the hubs' numbers.
    pub senders: Set,
}

impl<M: Clone + Default> Broadcast<M> {
    pub fn new(vertices: usize, places: usize) -> Self {
        Broadcast { messages: vec![M::default(); places], mask: Vec::new(), senders: Set::none(vertices) }
    }
}

/// A run of rows of one block.
#[derive(Clone, Copy)]
pub struct Piece {
    pub shard: u32,
    pub block: u32,
    pub rows: Rows,
}

impl Piece {
    /// The rows of a shard's own senders: the *inner* ones, whose targets are in its own range, and those
    /// that leave it.
    pub fn inner_and_leaving(
        shard: u32,
        id: PartitionId,
        partition: &Partition,
        cuts: &Cuts,
    ) -> [Vec<Piece>; 2] {
        let (mut inner, mut leaving) = (Vec::new(), Vec::new());
        for (block, edges) in (0..).zip(&partition.blocks) {
            let piece = |rows: Rows| (!rows.range().is_empty()).then_some(Piece { shard, block, rows });
            for rows in edges.classes() {
                let (below, rest) = edges.split(rows, cuts.start_of(id));
                let halves = cuts.end_of(id).map(|end| edges.split(rest, end));
                inner.extend(piece(halves.map_or(rest, |(within, _)| within)));
                leaving.extend(piece(below).into_iter().chain(halves.and_then(|(_, above)| piece(above))));
            }
        }
        [inner, leaving]
    }

    /// Returns how many rows it has.
    #[inline]
    pub fn len(&self) -> usize {
        self.rows.range().len()
    }

    #[inline]
    pub fn has_block_of(&self, other: &Piece) -> bool {
        (self.shard, self.block) == (other.shard, other.block)
    }

    /// Of its rows, if it is of one of these `blocks`.
    pub fn targets<'a>(&self, blocks: &'a [Block]) -> impl Iterator<Item = u64> + use<'a> {
        blocks[self.block as usize].targets.slice(self.rows.range())
    }
}

/// A piece whose rows' slots all lie among the 65,536 from `first_slot` on.
#[derive(Clone, Copy)]
pub struct Span {
    pub piece: Piece,
    pub first_slot: u32,
    /// Where its rows begin in [`RowMap::slots`].
    start: usize,
}

/// Some rows, each with the slot that it is folded into.
pub struct RowMap {
    spans: Vec<Span>,
    /// The slot of each row, counted from its span's first, span after span.
    slots: Vec<u16>,
}

impl RowMap {
    /// `slots` has one for each row, piece after piece. They ascend within a piece, as targets do.
    pub fn new(pieces: impl IntoIterator<Item = Piece>, slots: &[u32]) -> RowMap {
        let (mut later_slots, mut spans, mut start) = (slots, Vec::new(), 0);
        for mut piece in pieces {
            let mut slots = later_slots.split_off(..piece.len()).expect("a slot for each row");
            while let Some(page) = slots.first().map(|slot| slot >> 16) {
                let count = slots.partition_point(|slot| slot >> 16 == page);
                let piece = Piece { rows: piece.rows.take_first(count), ..piece };
                spans.push(Span { piece, first_slot: page << 16, start });
                (slots, start) = (&slots[count..], start + count);
            }
        }
        RowMap { spans, slots: slots.iter().map(|&slot| slot as u16).collect() }
    }

    pub fn rows(&self) -> u64 {
        self.slots.len() as u64
    }

    pub fn spans(&self) -> &[Span] {
        &self.spans
    }

    /// Returns the spans in runs that each belong to one block.
    pub fn by_block(&self) -> impl Iterator<Item = &[Span]> {
        self.spans.chunk_by(|a, b| a.piece.has_block_of(&b.piece))
    }

    /// Returns the slots of a span's rows, counted from its first.
    #[inline]
    pub fn slots(&self, span: &Span) -> &[u16] {
        &self.slots[span.start..][..span.piece.len()]
    }

    /// Each piece, a first slot, and its rows' slots counted from that.
    pub fn iter(&self) -> impl Iterator<Item = (&Piece, u32, &[u16])> {
        self.spans.iter().map(|span| (&span.piece, span.first_slot, self.slots(span)))
    }

    /// The slots of some ascending `rows` of a block, if the map has all rows of one shard, in order.
    pub fn slots_of(&self, block: usize, rows: &[u32]) -> impl Iterator<Item = u32> {
        let mut spans = &self.spans[..];
        rows.iter().map(move |&row| {
            let is_before = |Span { piece, .. }: &Span| {
                (piece.block as usize, piece.rows.range().end) <= (block, row as usize)
            };
            if is_before(&spans[0]) {
                spans = &spans[spans.partition_point(is_before)..];
            }
            let Span { piece, first_slot, start } = spans[0];
            first_slot + u32::from(self.slots[start + row as usize - piece.rows.range().start])
        })
    }

    /// Folds all rows into their slots' `totals`, if they are rows of these `blocks`.
    pub fn fold<P: Program, K: Pass<P>>(
        &self,
        program: &P,
        blocks: &[Block],
        broadcast: &Broadcast<P::Message>,
        totals: &mut [K::Total],
    ) {
        let mut scratch = Vec::new();
        for spans in self.by_block() {
            let source = Source::new(blocks, spans[0].piece.block, broadcast);
            self.fold_block::<P, K>(program, &source, spans, totals, &mut scratch);
        }
    }

    /// Folds the rows of some `spans` of one block into their slots' `totals`. `scratch` is working memory.
    pub fn fold_block<P: Program, K: Pass<P>>(
        &self,
        program: &P,
        source: &Source<P::Message>,
        spans: &[Span],
        totals: &mut [K::Total],
        scratch: &mut Vec<K::Total>,
    ) {
        scratch.resize_with(CHUNK_ROWS, Default::default);
        source.load_for(spans.iter().map(|span| span.piece.rows));
        for span in spans {
            let totals = &mut totals[span.first_slot as usize..];
            for (rows, slots) in span.piece.rows.chunks(CHUNK_ROWS).zip(self.slots(span).chunks(CHUNK_ROWS)) {
                prefetch_all(slots, 0);
                K::totals(program, source, rows, &mut scratch[..slots.len()]);
                scatter::<_, K::Combiner>(scratch.iter_mut().map(move_out), slots, totals);
            }
        }
    }
}

/// Takes what owns memory, and copies anything else, which saves a store.
#[inline(always)]
fn move_out<T: Clone + Default>(item: &mut T) -> T {
    if std::mem::needs_drop::<T>() { std::mem::take(item) } else { item.clone() }
}

/// Folds the total of each of some `rows` into that of its slot.
#[inline(never)]
pub fn scatter<T, C: Combiner<T>>(rows: impl Iterator<Item = T>, slots: &[u16], totals: &mut [T]) {
    for (&slot, row) in slots.iter().zip(rows) {
        C::combine(&mut totals[usize::from(slot)], row);
    }
}
