//! Runs of a block's rows, and the mirrors that their totals are folded into.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use lockstep_graph::{BlockView, Partitioning, Rows, words};
use lockstep_program::{Combiner, Program};
use lockstep_protocol::PartitionId;

use super::lane::Stretch;
use super::totals::{Pass, Source, Store};
use crate::cache::{LINE_BYTES, STREAM_AHEAD_BYTES, prefetch_all, prefetch_past};
use crate::{Page, PageBuffer, PageKind, Pager, Result};

/// Rows are totalled so many at a time, and then folded into their mirrors. Two short loops overlap more of their
/// loads than one long one does.
const CHUNK_ROWS: usize = 256;

/// Returns a block's rows in ascending runs, each of one class and with the partition of its targets.
pub fn by_partition(
    block: BlockView,
    partitioning: &Partitioning,
) -> impl Iterator<Item = (PartitionId, Rows)> {
    by_range(block, move |id| {
        let partition = partitioning.partition_of(id);
        (partition, partitioning.end_of(partition))
    })
}

/// As [`by_partition`], for any ranges of ids. `range_of` returns that of an id, and the least id above it if there is one.
pub fn by_range<T>(
    block: BlockView,
    range_of: impl Fn(u64) -> (T, Option<u64>) + Copy,
) -> impl Iterator<Item = (T, Rows)> {
    block.classes().flat_map(move |mut rest| {
        std::iter::from_fn(move || {
            let (range, end) = range_of(block.targets.get(rest.range().next()?));
            let rows = end.map_or(rest, |end| block.split(rest, end).0);
            Some((range, rest.take_first(rows.range().len())))
        })
    })
}

/// Some rows of one class.
pub struct Piece {
    /// This is the number of their block or tile.
    pub source: u32,
    pub rows: Range<usize>,
}

/// A piece whose rows' mirrors all lie among the 65,536 from a multiple of that.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct Span {
    source: u32,
    first_row: u32,
    later_rows: u16,
    high_mirror_bits: u16,
}

impl Span {
    /// Its mirrors have these `high` bits above their lowest 16.
    pub fn new(source: usize, rows: Range<usize>, high: usize) -> Span {
        let later_rows = u16::try_from(rows.len() - 1).expect("the rows of a piece have different mirrors");
        Span {
            source: source as u32,
            first_row: rows.start as u32,
            later_rows,
            high_mirror_bits: high as u16,
        }
    }

    #[inline]
    pub fn source(&self) -> usize {
        self.source as usize
    }

    #[inline]
    pub fn rows(&self) -> Range<usize> {
        self.first_row as usize..self.first_row as usize + usize::from(self.later_rows) + 1
    }

    #[inline]
    pub fn first_mirror(&self) -> usize {
        usize::from(self.high_mirror_bits) << 16
    }
}

/// Some rows, each with the mirror that it is folded into. It is read in place from a page.
#[derive(Clone, Copy)]
pub struct RowMap<'a> {
    spans: &'a [Span],
    /// The mirror of each row, counted from its span's first, span after span.
    mirrors: &'a [u16],
}

impl<'a> RowMap<'a> {
    /// `mirrors` has one for each row, piece after piece. They ascend within a piece, as targets do.
    pub fn write(pieces: Vec<Piece>, mirrors: &[u32], pager: &Arc<Pager>, kind: PageKind) -> Result<Page> {
        let (mut later_mirrors, mut spans) = (mirrors, Vec::new());
        for Piece { source, rows } in pieces {
            let mut row = rows.start;
            for Stretch { high, len } in
                Stretch::all_of(later_mirrors.split_off(..rows.len()).expect("a mirror for each row"))
            {
                spans.push(Span::new(source as usize, row..row + len, high));
                row += len;
            }
        }
        RowMap::of(&spans, &Vec::from_iter(mirrors.iter().map(|&mirror| mirror as u16))).keep(pager, kind)
    }

    /// `mirrors` has the low 16 bits of each row's, span after span.
    pub fn of(spans: &'a [Span], mirrors: &'a [u16]) -> RowMap<'a> {
        RowMap { spans, mirrors }
    }

    pub fn keep(self, pager: &Arc<Pager>, kind: PageKind) -> Result<Page> {
        let lengths = [size_of_val(self.spans), size_of_val(self.mirrors)];
        let mut out = Vec::with_capacity(lengths.map(|bytes| 1 + bytes.div_ceil(8)).iter().sum());
        words::put(&mut out, self.spans);
        words::put(&mut out, self.mirrors);
        pager.keep(kind, out)
    }

    pub fn read(page: &Page, buffer: &'a mut PageBuffer) -> Result<RowMap<'a>> {
        let input = &mut page.read_as(buffer)?;
        Ok(RowMap { spans: words::take(input), mirrors: words::take(input) })
    }

    pub fn spans(self) -> &'a [Span] {
        self.spans
    }

    /// Returns each span with its rows' mirrors, which are counted from its first.
    #[inline]
    pub fn iter(self) -> impl Iterator<Item = (&'a Span, &'a [u16])> {
        let mut mirrors = self.mirrors;
        self.spans
            .iter()
            .map(move |span| (span, mirrors.split_off(..span.rows().len()).expect("a mirror for each row")))
    }

    /// Divides the map into those of each block or tile.
    #[inline]
    pub fn by_source(self) -> impl Iterator<Item = (usize, RowMap<'a>)> {
        let mut mirrors = self.mirrors;
        self.spans.chunk_by(|a, b| a.source == b.source).map(move |spans| {
            let rows = spans.iter().map(|span| span.rows().len()).sum();
            (
                spans[0].source(),
                RowMap { spans, mirrors: mirrors.split_off(..rows).expect("a mirror for each row") },
            )
        })
    }

    /// Returns the mirrors of some ascending `rows`, if the map has all rows of one block, in order.
    pub fn mirrors_of(self, rows: &[u32]) -> impl Iterator<Item = u32> {
        let mut spans = self.spans;
        rows.iter().map(move |&row| {
            let is_before = |span: &Span| span.rows().end <= row as usize;
            if is_before(&spans[0]) {
                spans = &spans[spans.partition_point(is_before)..];
            }
            spans[0].first_mirror() as u32 + u32::from(self.mirrors[row as usize])
        })
    }

    /// Folds the rows, which must all be of the `source`, into their mirrors' `totals`. `scratch` is working memory.
    pub fn fold<P: Program, K: Pass<P>>(
        self,
        program: &P,
        source: &Source<P::Message>,
        totals: &mut [K::Total],
        scratch: &mut Vec<K::Total>,
    ) {
        scratch.resize_with(CHUNK_ROWS, Default::default);
        source.load_for(self.spans.iter().map(|span| source.rows(span.rows())));
        for (span, mirrors) in self.iter() {
            let totals = &mut totals[span.first_mirror()..];
            for (rows, mirrors) in source.rows(span.rows()).chunks(CHUNK_ROWS).zip(mirrors.chunks(CHUNK_ROWS))
            {
                prefetch_all(mirrors, 0);
                K::totals(program, source, rows, (&mut scratch[..mirrors.len()], Store::InCache));
                scatter::<_, K::Combiner>(&mut scratch[..mirrors.len()], mirrors, totals);
            }
        }
    }
}

/// Takes what owns memory, and copies anything else, which saves a store.
#[inline(always)]
fn move_out<T: Clone + Default>(item: &mut T) -> T {
    if std::mem::needs_drop::<T>() { std::mem::take(item) } else { item.clone() }
}

/// Folds the total of each of the `rows` into that of its mirror.
#[inline(never)]
fn scatter<T: Clone + Default, C: Combiner<T>>(rows: &mut [T], mirrors: &[u16], totals: &mut [T]) {
    let ((groups, rest), (row_groups, last_rows)) = (mirrors.as_chunks(), rows.as_chunks_mut::<8>());
    for (mirrors, rows) in groups.iter().zip(row_groups) {
        scatter_eight::<T, C>(|nth| move_out(&mut rows[nth]), mirrors, totals);
    }
    for (&mirror, row) in rest.iter().zip(last_rows) {
        C::combine(&mut totals[usize::from(mirror)], move_out(row));
    }
}

/// Does the same for `bins`, of which the first few have been prefetched. Most runs of bins are very short.
#[inline(always)]
pub fn scatter_bins<T: Clone, C: Combiner<T>>(bins: &[T], mirrors: &[u16], totals: &mut [T]) {
    let ((groups, rest), (bin_groups, last_bins)) = (mirrors.as_chunks(), bins.as_chunks::<8>());
    for (mirrors, bins) in groups.iter().zip(bin_groups) {
        prefetch_past(mirrors, STREAM_AHEAD_BYTES);
        (0..size_of_val(bins))
            .step_by(LINE_BYTES)
            .for_each(|line| prefetch_past(bins, STREAM_AHEAD_BYTES + line));
        scatter_eight::<T, C>(|nth| bins[nth].clone(), mirrors, totals);
    }
    for (&mirror, bin) in rest.iter().zip(last_bins) {
        C::combine(&mut totals[usize::from(mirror)], bin.clone());
    }
}

/// Eight mirrors are loaded before the first total is stored, because a processor may hold a load back behind earlier stores.
#[inline(always)]
fn scatter_eight<T, C: Combiner<T>>(mut row: impl FnMut(usize) -> T, mirrors: &[u16; 8], totals: &mut [T]) {
    let mirrors: [u64; 2] = bytemuck::cast(*mirrors);
    for nth in 0..8 {
        C::combine(&mut totals[usize::from((mirrors[nth / 4] >> (nth % 4 * 16)) as u16)], row(nth));
    }
}
