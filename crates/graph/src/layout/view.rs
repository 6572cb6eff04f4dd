//! A [`Block`](crate::Block) read in place, from words that may lie anywhere.
//!
//! ```text
//! class_rows  class_edges  sender_count  long_edges  senders  targets  weights
//! ```

use std::ops::Range;

use crate::{Packed, words};

/// Class `c` holds the rows of `c + 1` edges, and class `LONG` all longer ones.
pub(super) const LONG: usize = 16;
const SCANNED_ROWS: usize = 48;

#[derive(Clone, Copy)]
pub struct BlockView<'a> {
    /// The first row of each class, and the end of the last.
    pub(super) class_rows: &'a [u32; LONG + 2],
    /// The first edge of each class.
    pub(super) class_edges: &'a [u32; LONG + 1],
    /// Invariant: every sender is below this. The engine's edge loop relies on that instead of checking its indices.
    pub(super) sender_count: usize,
    /// The first edge of each long row, and the end of the last.
    pub(super) long_edges: &'a [u32],
    pub(super) senders: &'a [u16],
    /// One for each row, or none in a [selection](crate::Block::select).
    pub targets: Packed<&'a [u8]>,
    /// One for each edge, or none.
    pub weights: &'a [f64],
}

/// A run of rows of one class.
#[derive(Clone, Copy, Debug)]
pub struct Rows {
    pub(super) class: u32,
    first: u32,
    end: u32,
}

impl Rows {
    #[inline]
    pub fn range(self) -> Range<usize> {
        self.first as usize..self.end as usize
    }

    /// Divides the rows into runs of `count`, of which the last may be shorter.
    #[inline]
    pub fn chunks(self, count: usize) -> impl Iterator<Item = Rows> {
        let chunk =
            move |first: u32| Rows { first, end: first + (self.end - first).min(count as u32), ..self };
        (self.first..self.end).step_by(count).map(chunk)
    }

    /// Removes the first `count` rows, and gives them.
    pub fn take_first(&mut self, count: usize) -> Rows {
        assert!(count <= self.range().len());
        let first = self.first;
        self.first += count as u32;
        Rows { first, end: self.first, ..*self }
    }
}

/// Where the edges of some [`Rows`] are.
pub enum RowShape<'a> {
    Short {
        edges: Range<usize>,
        length: usize,
    },
    /// Row `r` has the edges from `bounds[r]` to `bounds[r + 1]`.
    Long {
        bounds: &'a [u32],
    },
}

impl<'a> BlockView<'a> {
    /// # Safety
    ///
    /// The `words` must equal those of a [`Block`](crate::Block), because the senders are not checked against their count.
    pub unsafe fn new(mut words: &'a [u64]) -> BlockView<'a> {
        let input = &mut words;
        BlockView {
            class_rows: words::take(input).try_into().expect("a block has every class"),
            class_edges: words::take(input).try_into().expect("a block has every class"),
            sender_count: words::take(input)[0],
            long_edges: words::take(input),
            senders: words::take(input),
            targets: Packed::view(input),
            weights: words::take(input),
        }
    }

    /// Returns the sender of each edge. They ascend within a row.
    #[inline]
    pub fn senders(&self) -> &'a [u16] {
        self.senders
    }

    /// Returns a number that is above all the [senders](Self::senders), or 0 if the block has no edges.
    #[inline]
    pub fn sender_count(&self) -> usize {
        self.sender_count
    }

    pub fn row_count(&self) -> usize {
        self.class_rows[LONG + 1] as usize
    }

    /// Returns the rows with these numbers, which must be of one class.
    pub fn rows(&self, numbers: Range<usize>) -> Rows {
        let class = self.class_rows.partition_point(|&first| first as usize <= numbers.start) - 1;
        assert!(numbers.end <= self.class_rows[class + 1] as usize);
        Rows { class: class as u32, first: numbers.start as u32, end: numbers.end as u32 }
    }

    /// All rows, a run for each class that has any.
    pub fn classes(&self) -> impl Iterator<Item = Rows> + Clone + use<'a> {
        let classes = (0..).zip(self.class_rows.windows(2));
        classes
            .map(|(class, rows)| Rows { class, first: rows[0], end: rows[1] })
            .filter(|rows| rows.first < rows.end)
    }

    /// Splits `rows` into those whose targets are below `id`, and the rest.
    pub fn split(&self, rows: Rows, id: u64) -> (Rows, Rows) {
        // Among thousands of partitions most runs are short. A scan mispredicts once for such a run, and a search at every step.
        let scanned = rows.first as usize..rows.range().end.min(rows.first as usize + SCANNED_ROWS);
        let middle = match self.targets.slice(scanned.clone()).position(|target| target >= id) {
            Some(count) => scanned.start + count,
            None => self.targets.seek(scanned.end..rows.range().end, id),
        } as u32;
        (Rows { end: middle, ..rows }, Rows { first: middle, ..rows })
    }

    #[inline]
    pub fn shape(&self, rows: Rows) -> RowShape<'a> {
        let class = rows.class as usize;
        let (first, end) =
            ((rows.first - self.class_rows[class]) as usize, (rows.end - self.class_rows[class]) as usize);
        if class == LONG {
            return RowShape::Long { bounds: &self.long_edges[first..=end] };
        }
        let (start, length) = (self.class_edges[class] as usize, class + 1);
        RowShape::Short { edges: start + first * length..start + end * length, length }
    }

    /// The edges of `rows`, which are consecutive.
    pub fn edges(&self, rows: Rows) -> Range<usize> {
        match self.shape(rows) {
            RowShape::Short { edges, .. } => edges,
            RowShape::Long { bounds } => bounds[0] as usize..bounds[bounds.len() - 1] as usize,
        }
    }

    /// Returns the edges of each row, in the order of the targets' list.
    pub fn edges_by_row(&self) -> impl Iterator<Item = Range<usize>> {
        let lengths = self.classes().flat_map(|rows| self.lengths(rows));
        lengths.scan(0, |start, length| Some(std::mem::replace(start, *start + length)..*start))
    }

    /// How many edges each of `rows` has.
    pub fn lengths(&self, rows: Rows) -> impl Iterator<Item = usize> {
        let shape = self.shape(rows);
        (0..rows.range().len()).map(move |row| match shape {
            RowShape::Short { length, .. } => length,
            RowShape::Long { bounds } => (bounds[row + 1] - bounds[row]) as usize,
        })
    }
}
