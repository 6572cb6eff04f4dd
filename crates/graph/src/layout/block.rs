//! The out-edges of up to 65,536 senders, laid out for the busy superstep.
//!
//! A *row* lists the block's edges to one target, as 16-bit sender numbers. The senders' messages are
//! few enough to stay in a core's own cache once they are fetched. Rows are grouped in *classes* by
//! length, so that the loop over a row's edges has no surprises for the branch predictor, and within
//! a class their targets ascend, so that the rows for any range of ids are one run in each class.

use std::hint::select_unpredictable;
use std::iter::{empty, once};
use std::ops::Range;

use multiversion::multiversion;

use super::view::LONG;
use crate::bytes::{put_array, take_array};
use crate::prefetch::{ITEMS_AHEAD, prefetch_at, prefetch_for_sort};
use crate::{BlockView, Packed, Rows, words};

pub const BLOCK_SENDERS: usize = 1 << 16;

/// The arrays of fixed length, and the lengths and padding of all, take fewer words than this.
const HEAD_WORDS: usize = 40;

/// It is one array of words, which can be moved to a file and back, and is read through a [`BlockView`].
#[derive(Debug, PartialEq)]
pub struct Block(Vec<u64>);

/// Working memory for laying blocks out.
#[derive(Default)]
pub(crate) struct Memory {
    /// By target.
    cursors: Vec<u32>,
    /// The numbers of the targets that the block has edges to.
    reached: Vec<u32>,
    row_targets: Vec<u64>,
    senders: Vec<u16>,
    row_weights: Vec<f64>,
}

impl Block {
    /// Lays out the edges of consecutive senders, given grouped by sender: `degrees` of each, with
    /// `numbers` that index the ascending `targets`.
    pub(crate) fn new(
        degrees: &[u32],
        numbers: &[u32],
        weights: &[f64],
        targets: &[u64],
        Memory { cursors, reached, row_targets, senders, row_weights }: &mut Memory,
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

        senders.resize(numbers.len(), 0);
        row_weights.resize(weights.len(), 0.0);
        let (senders, row_weights) = (&mut senders[..], &mut row_weights[..]);
        let mut edge = 0;
        for (sender, &degree) in degrees.iter().enumerate() {
            for &number in &numbers[edge..edge + degree as usize] {
                prefetch_for_sort(numbers, edge, cursors, senders);
                let cursor = &mut cursors[number as usize];
                senders[*cursor as usize] = sender as u16;
                if let Some(&weight) = weights.get(edge) {
                    row_weights[*cursor as usize] = weight;
                }
                *cursor += 1;
                edge += 1;
            }
        }
        Block::of(BlockView {
            class_rows: &class_rows,
            class_edges: &class_edges,
            sender_count: count_senders(senders),
            long_edges: &long_edges,
            senders,
            targets: Packed::new(row_targets).as_view(),
            weights: row_weights,
        })
    }

    /// Returns a copy of a block.
    pub fn of(view: BlockView) -> Block {
        Block::from_parts(view, once(0..view.senders.len()), once(0..view.targets.len()))
    }

    /// Returns a block with only these `runs` of the rows of a `whole` one, and without targets. The classes of the runs must
    /// not descend. Rows keep their order and their edges, so their totals have the same bits.
    pub fn select(whole: BlockView, runs: &[Rows]) -> Block {
        assert!(runs.is_sorted_by_key(|run| run.class));
        let mut class_rows = [0; LONG + 2];
        runs.iter().for_each(|run| class_rows[run.class as usize + 1] += run.range().len() as u32);
        let long_runs = runs.iter().filter(|run| run.class as usize == LONG);
        let long_lengths = long_runs.flat_map(|&run| whole.lengths(run)).map(|length| length as u32);
        Block::with_rows(whole, class_rows, long_lengths, runs.iter().map(|&run| whole.edges(run)))
    }

    /// Returns a block with the rows of a `whole` one that are not `chosen`, and one with those that are. Neither has targets or
    /// weights. Rows keep their order and their edges. `senders` is working memory.
    pub fn divide(whole: BlockView, chosen: &[bool], senders: &mut Vec<u16>) -> [Block; 2] {
        assert_eq!(chosen.len(), whole.row_count());
        // A short row is copied with what follows it, because a copy of fixed length is much the quickest.
        let room = whole.senders.len() + LONG;
        senders.resize(senders.len().max(2 * room), 0);
        let (mut ends, mut class_rows) = ([0, room], [[0; LONG + 2]; 2]);
        let mut long_lengths = [Vec::new(), Vec::new()];
        for rows in whole.classes() {
            let (chosen, mut rest) = (&chosen[rows.range()], &whole.senders[whole.edges(rows).start..]);
            let count = chosen.iter().filter(|&&is_chosen| is_chosen).count();
            class_rows[0][rows.class as usize + 1] = (chosen.len() - count) as u32;
            class_rows[1][rows.class as usize + 1] = count as u32;
            for (&is_chosen, length) in chosen.iter().zip(whole.lengths(rows)) {
                let into = &mut senders[select_unpredictable(is_chosen, ends[1], ends[0])..];
                match rest.first_chunk::<LONG>() {
                    Some(padded) if length <= LONG => into[..LONG].copy_from_slice(padded),
                    _ => {
                        into[..length].copy_from_slice(&rest[..length]);
                        long_lengths[usize::from(is_chosen)].extend((length > LONG).then_some(length as u32));
                    }
                }
                let chosen_length = length * usize::from(is_chosen);
                (ends, rest) = ([ends[0] + length - chosen_length, ends[1] + chosen_length], &rest[length..]);
            }
        }
        [0, 1].map(|part| {
            let senders = &senders[part * room..ends[part]];
            let mut view = whole;
            (view.senders, view.weights) = (senders, &[]);
            Block::with_rows(
                view,
                class_rows[part],
                long_lengths[part].iter().copied(),
                once(0..senders.len()),
            )
        })
    }

    /// Returns a block without targets that has some ranges of the view's `edges`. `class_rows` has the size of each class,
    /// after a 0.
    fn with_rows(
        view: BlockView,
        mut class_rows: [u32; LONG + 2],
        long_lengths: impl Iterator<Item = u32>,
        edges: impl Iterator<Item = Range<usize>> + Clone,
    ) -> Block {
        (0..=LONG).for_each(|class| class_rows[class + 1] += class_rows[class]);
        let class_edges = class_edges(&class_rows).expect("a part has no more edges than its block");
        let mut long_edges = vec![class_edges[LONG]];
        for length in long_lengths {
            long_edges.push(long_edges[long_edges.len() - 1] + length);
        }
        let head =
            BlockView { class_rows: &class_rows, class_edges: &class_edges, long_edges: &long_edges, ..view };
        Block::from_parts(head, edges, empty())
    }

    /// Takes only some ranges of the view's edges and targets.
    fn from_parts(
        view: BlockView,
        edges: impl Iterator<Item = Range<usize>> + Clone,
        targets: impl Iterator<Item = Range<usize>> + Clone,
    ) -> Block {
        let edge_bytes = size_of::<u16>() + if view.weights.is_empty() { 0 } else { size_of::<f64>() };
        let target_bytes = view.targets.heap_bytes() * targets.clone().count();
        let bytes = edges.clone().map(|it| it.len() * edge_bytes).sum::<usize>()
            + target_bytes
            + size_of_val(view.long_edges);
        let mut out = Vec::with_capacity(bytes / size_of::<u64>() + HEAD_WORDS);
        words::put(&mut out, view.class_rows);
        words::put(&mut out, view.class_edges);
        words::put(&mut out, &[view.sender_count]);
        words::put(&mut out, view.long_edges);
        words::put_parts(&mut out, edges.clone().map(|edges| &view.senders[edges]));
        view.targets.put_words(targets, &mut out);
        words::put_parts(&mut out, edges.map(|edges| view.weights.get(edges).unwrap_or_default()));
        Block(out)
    }

    pub fn view(&self) -> BlockView<'_> {
        // SAFETY: these are a block's words.
        unsafe { BlockView::new(&self.0) }
    }

    pub fn into_words(self) -> Vec<u64> {
        self.0
    }

    pub(crate) fn with_weights(&self, weights: &[f64]) -> Block {
        Block::of(BlockView { weights, ..self.view() })
    }

    pub(crate) fn heap_bytes(&self) -> usize {
        size_of_val(&*self.0)
    }

    /// Appends the block's saved form, which has no weights.
    pub(crate) fn put(&self, out: &mut Vec<u8>) {
        let view = self.view();
        put_array(out, view.class_rows);
        put_array(out, view.long_edges);
        view.targets.put(out);
        put_array(out, view.senders);
    }

    /// Checks that every row's edges are among those there are.
    pub(crate) fn take(input: &mut &[u8]) -> Option<Block> {
        let class_rows: [u32; LONG + 2] = take_array(input)?.try_into().ok()?;
        let (long_edges, targets) = (take_array(input)?, Packed::take(input)?);
        let (senders, class_edges) = (take_array(input)?, class_edges(&class_rows)?);
        let rows = class_rows[LONG + 1];
        let is_sound = (class_rows[0], rows as usize) == (0, targets.len())
            && long_edges.len() == rows.checked_sub(class_rows[LONG])? as usize + 1
            && long_edges.is_sorted_by(|a, b| a < b)
            && long_edges[0] == class_edges[LONG]
            && long_edges[long_edges.len() - 1] as usize == senders.len();
        is_sound.then(|| {
            Block::of(BlockView {
                class_rows: &class_rows,
                class_edges: &class_edges,
                sender_count: count_senders(&senders),
                long_edges: &long_edges,
                senders: &senders,
                targets: targets.as_view(),
                weights: &[],
            })
        })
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
