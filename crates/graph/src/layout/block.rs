//! The out-edges of up to 65,536 senders, laid out for the dense superstep.
//!
//! The layout is compressed sparse column (CSC) for the adjacency matrix, which is compressed sparse row (CSR) for its transpose.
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
use crate::{BlockView, Packed, RowShape, Rows, deal, words};

pub const BLOCK_SENDERS: usize = 1 << 16;

/// The arrays of fixed length, and the lengths and padding of all, take fewer words than this.
const HEAD_WORDS: usize = 40;

/// It is one array of words, which can be moved to a file and back, and is read through a [`BlockView`].
#[derive(Debug, PartialEq)]
pub struct Block(Vec<u64>);

/// A block's rows in the order of their targets, before they are grouped in classes. None is empty.
pub(super) struct RowsByTarget<'a> {
    pub targets: &'a [u64],
    /// This has the index of each row's first edge, and then the number of edges.
    pub starts: &'a [u32],
    /// This has [`LONG`] more items than there are edges.
    pub padded_senders: &'a [u16],
    pub weights: &'a [f64],
}

/// Working memory for laying blocks out.
#[derive(Default)]
pub(super) struct Memory {
    targets: Vec<u64>,
    packed_targets: Packed,
    senders: Vec<u16>,
    weights: Vec<f64>,
}

impl Block {
    pub(super) fn new(
        rows: RowsByTarget,
        Memory { targets, packed_targets, senders, weights }: &mut Memory,
    ) -> Block {
        let edges_of_rows = || rows.starts.windows(2).map(|bounds| bounds[0] as usize..bounds[1] as usize);
        let class_of = |edges: &Range<usize>| (edges.end - edges.start - 1).min(LONG);
        // Neighbouring rows use different counters, so that none waits for the last to be written.
        let mut counts = [[0; 4]; LONG + 1];
        edges_of_rows().enumerate().for_each(|(row, edges)| counts[class_of(&edges)][row % 4] += 1);
        let mut class_rows = [0; LONG + 2];
        (0..=LONG)
            .for_each(|class| class_rows[class + 1] = class_rows[class] + counts[class].iter().sum::<u32>());
        let class_edges = class_edges(&class_rows).expect("a partition has fewer than 2^32 edges");

        // A short row is copied at a fixed length, which needs no loop. The surplus is overwritten by the next row of its class, or
        // else falls in a gap after that class.
        let places: [Range<usize>; LONG + 1] = std::array::from_fn(|class| {
            let end = class_edges.get(class + 1).unwrap_or(&rows.starts[rows.targets.len()]);
            class * LONG + class_edges[class] as usize..class * LONG + *end as usize
        });
        targets.resize(rows.targets.len(), 0);
        senders.resize(places[LONG].end, 0);
        weights.resize(if rows.weights.is_empty() { 0 } else { senders.len() }, 0.0);
        let (targets, senders, weights) = (&mut targets[..], &mut senders[..], &mut weights[..]);
        let (mut next_row, mut next_edge) = (class_rows, places.clone().map(|edges| edges.start));
        let mut long_edges = vec![class_edges[LONG]];
        for (edges, &target) in edges_of_rows().zip(rows.targets) {
            let class = class_of(&edges);
            let (row, start) = (next_row[class], next_edge[class]);
            (next_row[class], next_edge[class]) = (row + 1, start + edges.len());
            targets[row as usize] = target;
            if class < LONG {
                senders[start..][..LONG].copy_from_slice(&rows.padded_senders[edges.start..][..LONG]);
            } else {
                senders[start..][..edges.len()].copy_from_slice(&rows.padded_senders[edges.clone()]);
                long_edges.push(long_edges[long_edges.len() - 1] + edges.len() as u32);
            }
            if !weights.is_empty() {
                weights[start..][..edges.len()].copy_from_slice(&rows.weights[edges]);
            }
        }
        packed_targets.replace(targets);
        let with_gaps = BlockView {
            class_rows: &class_rows,
            class_edges: &class_edges,
            sender_count: count_senders(&rows.padded_senders[..rows.padded_senders.len() - LONG]),
            long_edges: &long_edges,
            senders,
            targets: packed_targets.as_view(),
            weights,
        };
        Block::from_parts(with_gaps, places.into_iter(), once(0..targets.len()))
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
    pub fn divide(whole: BlockView, chosen: &[bool], senders: &mut [Vec<u16>; 2]) -> [Block; 2] {
        assert_eq!(chosen.len(), whole.row_count());
        senders.iter_mut().for_each(Vec::clear);
        let (mut class_rows, mut long_lengths) = ([[0; LONG + 2]; 2], [Vec::new(), Vec::new()]);
        for rows in whole.classes() {
            let (chosen, edges) = (&chosen[rows.range()], &whole.senders[whole.edges(rows)]);
            let count = chosen.iter().map(|&is_chosen| u32::from(is_chosen)).sum();
            class_rows[0][rows.class as usize + 1] = chosen.len() as u32 - count;
            class_rows[1][rows.class as usize + 1] = count;
            match whole.shape(rows) {
                RowShape::Short { length: 1, .. } => deal(edges, chosen, senders),
                RowShape::Short { length: length @ 2..=4, .. } => {
                    deal_rows::<4>(edges, length, chosen, senders)
                }
                RowShape::Short { length, .. } => deal_rows::<LONG>(edges, length, chosen, senders),
                RowShape::Long { bounds } => {
                    for (bounds, part) in bounds.windows(2).zip(chosen.iter().map(|&it| usize::from(it))) {
                        senders[part]
                            .extend_from_slice(&whole.senders[bounds[0] as usize..bounds[1] as usize]);
                        long_lengths[part].push(bounds[1] - bounds[0]);
                    }
                }
            }
        }
        [0, 1].map(|part| {
            let mut view = whole;
            (view.senders, view.weights) = (&senders[part], &[]);
            Block::with_rows(
                view,
                class_rows[part],
                long_lengths[part].iter().copied(),
                once(0..view.senders.len()),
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
        Block::of_arrays(class_rows, long_edges, targets, take_array(input)?)
    }

    pub(super) fn of_arrays(
        class_rows: [u32; LONG + 2],
        long_edges: Vec<u32>,
        targets: Packed,
        senders: Vec<u16>,
    ) -> Option<Block> {
        let (rows, class_edges) = (class_rows[LONG + 1], class_edges(&class_rows)?);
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

/// As [`deal`], for rows of one `length`. Each is copied with what follows it up to `COPIED`, because a copy of fixed length is
/// much the quickest.
fn deal_rows<const COPIED: usize>(edges: &[u16], length: usize, chosen: &[bool], parts: &mut [Vec<u16>; 2]) {
    const CHUNK_ROWS: usize = 64;
    let mut dealt = [0; 2 * CHUNK_ROWS * LONG];
    let padded_rows = edges.len().saturating_sub(COPIED) / length;
    for (chosen, first) in chosen[..padded_rows].chunks(CHUNK_ROWS).zip((0..).step_by(CHUNK_ROWS * length)) {
        let (mut other_end, mut chosen_end) = (0, CHUNK_ROWS * LONG);
        for (row, &is_chosen) in edges[first..].windows(COPIED).step_by(length).zip(chosen) {
            let end = select_unpredictable(is_chosen, chosen_end, other_end);
            dealt[end..end + COPIED].copy_from_slice(row);
            let chosen_length = length * usize::from(is_chosen);
            (other_end, chosen_end) = (other_end + length - chosen_length, chosen_end + chosen_length);
        }
        parts[0].extend_from_slice(&dealt[..other_end]);
        parts[1].extend_from_slice(&dealt[CHUNK_ROWS * LONG..chosen_end]);
    }
    for (row, &is_chosen) in edges[padded_rows * length..].chunks(length).zip(&chosen[padded_rows..]) {
        parts[usize::from(is_chosen)].extend_from_slice(row);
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
