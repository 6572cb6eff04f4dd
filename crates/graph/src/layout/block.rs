//! The out-edges of up to 65,536 senders, laid out for the busy superstep.
//!
//! A *row* lists the block's edges to one target, as 16-bit sender numbers. The senders' messages are
//! few enough to stay in a core's own cache once they are fetched. Rows are grouped in *classes* by
//! length, so that the loop over a row's edges has no surprises for the branch predictor, and within
//! a class their targets ascend, so that the rows for any range of ids are one run in each class.

use std::ops::Range;

use multiversion::multiversion;

use super::by_sender::Index;
use crate::Packed;
use crate::bytes::{put_array, take_array};
use crate::prefetch::{ITEMS_AHEAD, prefetch_at, prefetch_for_sort};

pub const BLOCK_SENDERS: usize = 1 << 16;

/// Class `c` holds the rows of `c + 1` edges, and class `LONG` all longer ones.
const LONG: usize = 16;

#[derive(Debug, PartialEq)]
pub struct Block {
    /// The first row of each class, and the end of the last.
    class_rows: [u32; LONG + 2],
    /// The first edge of each class.
    class_edges: [u32; LONG + 1],
    /// The first edge of each long row, and the end of the last.
    long_edges: Vec<u32>,
    /// One for each row.
    pub targets: Packed,
    /// One for each edge, ascending within a row.
    senders: Vec<u16>,
    /// Invariant: every sender is below this. The engine's edge loop relies on that instead of checking its indices.
    sender_count: usize,
    /// One for each edge, or none.
    pub weights: Vec<f64>,
    pub(crate) index: Index,
}

/// A run of rows of one class.
#[derive(Clone, Copy, Debug)]
pub struct Rows {
    class: u32,
    first: u32,
    end: u32,
}

impl Rows {
    #[inline]
    pub fn range(self) -> Range<usize> {
        self.first as usize..self.end as usize
    }

    /// Takes in the `next` rows if they follow these in the same class, and tells whether they do.
    pub fn append(&mut self, next: Rows) -> bool {
        let follows = (self.class, self.end) == (next.class, next.first);
        if follows {
            self.end = next.end;
        }
        follows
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

/// Working memory for laying blocks out.
#[derive(Default)]
pub(crate) struct Memory {
    /// By target.
    cursors: Vec<u32>,
    /// The numbers of the targets that the block has edges to.
    reached: Vec<u32>,
    row_targets: Vec<u64>,
}

impl Block {
    /// Lays out the edges of consecutive senders, given grouped by sender: `degrees` of each, with
    /// `numbers` that index the ascending `targets`.
    pub(crate) fn new(
        degrees: &[u32],
        numbers: &[u32],
        weights: &[f64],
        targets: &[u64],
        Memory { cursors, reached, row_targets }: &mut Memory,
    ) -> Block {
        assert!(degrees.len() <= BLOCK_SENDERS);
        cursors.clear();
        cursors.resize(targets.len(), 0);
        let cursors = &mut cursors[..];
        for (edge, &number) in numbers.iter().enumerate() {
            if let Some(&later) = numbers.get(edge + ITEMS_AHEAD) {
                prefetch_at(cursors, later as usize);
            }
            cursors[number as usize] += 1;
        }

        // Most of a partition's targets have no edge from any one block, and no pattern says which. They are listed
        // without a branch, by overwriting those that have none.
        reached.resize(targets.len() + 1, 0);
        let mut rows = 0;
        for (number, &length) in (0..).zip(&*cursors) {
            reached[rows] = number;
            rows += usize::from(length > 0);
        }
        let (reached, class_of) = (&reached[..rows], |length: u32| (length as usize - 1).min(LONG));
        let mut class_rows = [0; LONG + 2];
        reached.iter().for_each(|&number| class_rows[class_of(cursors[number as usize]) + 1] += 1);
        (0..=LONG).for_each(|class| class_rows[class + 1] += class_rows[class]);
        let class_edges = class_edges(&class_rows).expect("a partition has fewer than 2^32 edges");

        // Each target's length becomes the place of its row's next edge.
        let (mut next_row, mut next_edge) = (class_rows, class_edges);
        row_targets.resize(rows, 0);
        let mut long_edges = vec![0; (class_rows[LONG + 1] - class_rows[LONG]) as usize + 1];
        for &number in reached {
            let cursor = &mut cursors[number as usize];
            let (length, class) = (*cursor, class_of(*cursor));
            long_edges[(next_row[LONG] - class_rows[LONG]) as usize] = next_edge[LONG];
            row_targets[next_row[class] as usize] = targets[number as usize];
            *cursor = next_edge[class];
            next_row[class] += 1;
            next_edge[class] += length;
        }
        *long_edges.last_mut().expect("it ends the last row") = next_edge[LONG];

        let (mut senders, mut row_weights) = (vec![0; numbers.len()], vec![0.0; weights.len()]);
        let mut edge = 0;
        for (sender, &degree) in degrees.iter().enumerate() {
            for &number in &numbers[edge..edge + degree as usize] {
                prefetch_for_sort(numbers, edge, cursors, &senders);
                let cursor = &mut cursors[number as usize];
                senders[*cursor as usize] = sender as u16;
                if let Some(&weight) = weights.get(edge) {
                    row_weights[*cursor as usize] = weight;
                }
                *cursor += 1;
                edge += 1;
            }
        }
        Block {
            class_rows,
            class_edges,
            long_edges,
            sender_count: count_senders(&senders),
            targets: Packed::new(row_targets),
            senders,
            weights: row_weights,
            index: Index::default(),
        }
    }

    /// Returns the sender of each edge. They ascend within a row.
    #[inline]
    pub fn senders(&self) -> &[u16] {
        &self.senders
    }

    /// Returns one more than the greatest of the [senders](Self::senders), or 0 if there are no edges.
    #[inline]
    pub fn sender_count(&self) -> usize {
        self.sender_count
    }

    /// All rows, a run for each class that has any.
    pub fn classes(&self) -> impl Iterator<Item = Rows> {
        let classes = (0..).zip(self.class_rows.windows(2));
        classes
            .map(|(class, rows)| Rows { class, first: rows[0], end: rows[1] })
            .filter(|rows| rows.first < rows.end)
    }

    /// Splits `rows` into those whose targets are below `id`, and the rest.
    pub fn split(&self, rows: Rows, id: u64) -> (Rows, Rows) {
        let middle = self.targets.seek(rows.range(), id) as u32;
        (Rows { end: middle, ..rows }, Rows { first: middle, ..rows })
    }

    #[inline]
    pub fn shape(&self, rows: Rows) -> RowShape<'_> {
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

    /// How many edges each of `rows` has.
    pub fn lengths(&self, rows: Rows) -> impl Iterator<Item = usize> {
        let shape = self.shape(rows);
        (0..rows.range().len()).map(move |row| match shape {
            RowShape::Short { length, .. } => length,
            RowShape::Long { bounds } => (bounds[row + 1] - bounds[row]) as usize,
        })
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        self.targets.heap_bytes()
            + size_of_val(&*self.long_edges)
            + size_of_val(&*self.senders)
            + size_of_val(&*self.weights)
    }

    /// Without the weights.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        put_array(out, &self.class_rows);
        put_array(out, &self.long_edges);
        self.targets.put(out);
        put_array(out, &self.senders);
    }

    /// Checks that every row's edges are among those there are.
    pub(crate) fn take(input: &mut &[u8]) -> Option<Block> {
        let class_rows: [u32; LONG + 2] = take_array(input)?.try_into().ok()?;
        let (long_edges, targets) = (take_array(input)?, Packed::take(input)?);
        let senders = take_array(input)?;
        let block = Block {
            class_rows,
            class_edges: class_edges(&class_rows)?,
            long_edges,
            targets,
            sender_count: count_senders(&senders),
            senders,
            weights: Vec::new(),
            index: Index::default(),
        };
        let (rows, long_edges) = (class_rows[LONG + 1], &block.long_edges);
        let is_sound = (class_rows[0], rows as usize) == (0, block.targets.len())
            && long_edges.len() == rows.checked_sub(class_rows[LONG])? as usize + 1
            && long_edges.is_sorted_by(|a, b| a < b)
            && long_edges[0] == block.class_edges[LONG]
            && long_edges[long_edges.len() - 1] as usize == block.senders.len();
        is_sound.then_some(block)
    }
}

#[multiversion(targets("x86_64+avx2"))]
fn count_senders(senders: &[u16]) -> usize {
    if senders.is_empty() {
        0
    } else {
        usize::from(senders.iter().fold(0, |most, &sender| sender.max(most))) + 1
    }
}

fn class_edges(class_rows: &[u32; LONG + 2]) -> Option<[u32; LONG + 1]> {
    let mut edges = [0u32; LONG + 1];
    for class in 0..LONG {
        let rows = class_rows[class + 1].checked_sub(class_rows[class])?;
        edges[class + 1] = edges[class].checked_add(rows.checked_mul(class as u32 + 1)?)?;
    }
    Some(edges)
}
