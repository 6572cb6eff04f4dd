//! Writes the [tape](crate::dense::wave) within bounded memory.
//!
//! One pass over the member's blocks cuts each into tiles, and lists its rows' targets in a page for each wave. Then each wave
//! by itself reads its lists, and numbers the targets of each of its stripes.

use std::ops::Range;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use lockstep_graph::{Block, BlockView, Numbering, Packed, Rows, words};

use super::outline::{Outline, Placement, interleave};
use super::threads::threads_for;
use crate::dense::rows::{Piece, RowMap, by_range};
use crate::dense::stripe::{SendMap, Stripe, Tile};
use crate::dense::wave::Wave;
use crate::partition::BlockPage;
use crate::{Page, PageBuffer, PageKind, Pager, ReadAhead, Result, parallel_map_on};

/// The tape takes at least about this much.
const TAPE_BYTES_AN_EDGE: u64 = 3;
const SLICES_AHEAD: usize = 4;
const PREFETCHES_A_SLICE: usize = 128;

/// What one block has in one wave.
struct Cell {
    /// This holds [`RowRun`]s in the order of their stripes, and then their targets in the order of their rows, which compresses.
    targets: Page,
    sparse: Option<Tile>,
    /// Each comes with its stripe, and they ascend.
    dense: Vec<(u32, Tile)>,
}

/// Some rows of one block that are of one class and one stripe.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct RowRun {
    stripe: u32,
    /// This counts the rows of their tile.
    first_row: u32,
    len: u32,
    /// This counts the targets of their cell.
    first_target: u32,
}

pub(super) struct Tiling<'a> {
    pub placement: &'a Placement<'a>,
    pub pager: &'a Arc<Pager>,
    pub working_bytes: u64,
    /// Without mirrors, only the targets are found, and no tape is written.
    pub by_mirror: bool,
}

/// Takes a stripe's send maps, and the id of each of its mirrors.
type Announce<'a> = &'a (dyn Fn(&[SendMap], &[u64]) -> Result<()> + Sync);

impl Tiling<'_> {
    /// A wave has no more than `wave_rows`, unless a single stripe does.
    pub fn write(&self, wave_rows: u64, announce: Announce) -> Result<Vec<Wave>> {
        let (outlines, edges) = self.placement.outline()?;
        let (mut waves, mut rows) = (Vec::<Range<usize>>::new(), 0);
        let mut stripe_of = vec![0; self.placement.partitioning.partitions()];
        let may_be_paged = edges.iter().sum::<u64>() * TAPE_BYTES_AN_EDGE > self.pager.allowance_bytes();
        let outlines = if may_be_paged { interleave(outlines) } else { outlines };
        // The last wave is the full one, because only its stripes can be left until the barrier. A short first one starts the sending early.
        for (stripe, outline) in outlines.iter().enumerate().rev() {
            outline.targets.iter().for_each(|target| stripe_of[target.index()] = stripe as u32);
            match waves.last_mut() {
                Some(wave) if rows + outline.rows <= wave_rows => {
                    (wave.start, rows) = (stripe, rows + outline.rows)
                }
                _ => {
                    waves.push(stripe..stripe + 1);
                    rows = outline.rows;
                }
            }
        }
        waves.reverse();
        let partitioning = self.placement.partitioning;
        let by_block = self.placement.map_blocks(self.working_bytes, |place, own, block| {
            let unwanted = (!self.placement.wants_inner_rows).then_some(own);
            let stripe_and_end = |id| {
                let partition = partitioning.partition_of(id);
                if Some(partition) == unwanted {
                    return (None, partitioning.end_of(partition));
                }
                let stripe = stripe_of[partition.index()];
                let last = outlines[stripe as usize].targets.last().expect("a stripe has a target");
                let next_unwanted = unwanted.map(|it| partitioning.start_of(it)).filter(|&start| start > id);
                (Some(stripe), partitioning.end_of(*last).into_iter().chain(next_unwanted).min())
            };
            let runs = by_range(block, stripe_and_end);
            let mut by_stripe = Vec::from_iter(runs.filter_map(|(stripe, rows)| Some((stripe?, rows))));
            by_stripe.sort_by_key(|&(stripe, _)| stripe);
            let (mut rest, mut cells) = (&by_stripe[..], Vec::new());
            while let Some(&(stripe, _)) = rest.first() {
                let wave = waves.partition_point(|wave| wave.end <= stripe as usize);
                let count = rest.partition_point(|&(stripe, _)| (stripe as usize) < waves[wave].end);
                cells.push((
                    wave,
                    self.cell(place, block, rest.split_off(..count).expect("a part of the rest"))?,
                ));
            }
            Ok(cells)
        })?;
        let mut by_wave = Vec::from_iter(waves.iter().map(|_| Vec::new()));
        by_block.into_iter().flatten().for_each(|(wave, cell)| by_wave[wave].push(cell));
        let mut by_wave = by_wave.into_iter();
        let write = |stripes| {
            let cells = by_wave.next().expect("each wave has a list of cells");
            let next_cells = by_wave.as_slice().first().map_or(&[][..], Vec::as_slice);
            self.wave(stripes, &outlines, &edges, (cells, next_cells), announce)
        };
        waves.into_iter().map(write).collect()
    }

    /// The `rows` of the block, which has this `place` among the shards' blocks, are in the order of their stripes.
    fn cell(&self, place: (u32, u32), block: BlockView, rows: &[(u32, Rows)]) -> Result<Cell> {
        let run = |&(stripe, rows): &(u32, Rows)| RowRun {
            stripe,
            len: rows.range().len() as u32,
            ..RowRun::zeroed()
        };
        let (mut runs, mut by_row) = (Vec::from_iter(rows.iter().map(run)), Vec::from_iter(0..rows.len()));
        by_row.sort_unstable_by_key(|&member| rows[member].1.range().start);
        let mut first_target = 0;
        for &member in &by_row {
            runs[member].first_target = first_target;
            first_target += runs[member].len;
        }
        let mut tile_of = |members: &[usize]| {
            let mut first_row = 0;
            for &member in members {
                runs[member].first_row = first_row;
                first_row += runs[member].len;
            }
            let selection =
                Block::select(block, &Vec::from_iter(members.iter().map(|&member| rows[member].1)));
            let (shard, block) = place;
            BlockPage::new(selection, self.pager, PageKind::Tape).map(|edges| Tile { shard, block, edges })
        };
        let (mut sparse, mut dense, mut first) = (Vec::new(), Vec::new(), 0);
        for same in rows.chunk_by(|a, b| a.0 == b.0).filter(|_| self.by_mirror) {
            let members = first..first + same.len();
            first = members.end;
            if same.iter().map(|(_, rows)| rows.range().len()).sum::<usize>() < block.sender_count() {
                sparse.extend(members);
            } else {
                dense.push((same[0].0, tile_of(&Vec::from_iter(members))?));
            }
        }
        sparse.sort_unstable_by_key(|&member| rows[member].1.range().start);
        let sparse = (!sparse.is_empty()).then(|| tile_of(&sparse)).transpose()?;
        let mut targets = Vec::new();
        words::put(&mut targets, &runs);
        let start = targets.len();
        block.targets.put_words(by_row.iter().map(|&member| rows[member].1.range()), &mut targets);
        let ids = Packed::view(&mut &targets[start..]).place_in(&targets);
        Ok(Cell {
            targets: self.pager.keep_with_ids(PageKind::Temporary, targets, Some(ids))?,
            sparse,
            dense,
        })
    }

    /// The `cells` are in the order of their blocks. `edges` has the member's edges to each partition.
    fn wave(
        &self,
        stripes: Range<usize>,
        outlines: &[Outline],
        edges: &[u64],
        (cells, next_cells): (Vec<Cell>, &[Cell]),
        announce: Announce,
    ) -> Result<Wave> {
        let ahead = ReadAhead::new(cells.iter().map(|cell| &cell.targets));
        let mut buffers = Vec::from_iter(cells.iter().map(|_| PageBuffer::default()));
        let (mut lists, mut sparse) = (Vec::new(), Vec::new());
        for (cell, buffer) in cells.iter().zip(&mut buffers) {
            ahead.reach(&cell.targets);
            let input = &mut cell.targets.read_as(buffer)?;
            lists.push((words::take::<RowRun>(input), Packed::view(input), sparse.len()));
            sparse.extend(cell.sparse.clone());
        }
        // The disk reads the next wave's targets while this one's are numbered, some with each stripe.
        let mut next_cells = next_cells.chunks(next_cells.len().div_ceil(stripes.len()).max(1));
        let threads = threads_for(self.working_bytes, outlines[stripes.clone()].iter().map(|it| it.rows));
        let stripes = stripes.inspect(move |_| {
            next_cells.next().into_iter().flatten().for_each(|cell| _ = cell.targets.read_ahead())
        });
        let stripes =
            parallel_map_on(threads, stripes, |(ids, numbering): &mut (Vec<u64>, Numbering), stripe| {
                let (stripe, mut pieces, mut tiles) = (stripe as u32, Vec::new(), Vec::new());
                let mut slices = Vec::new();
                ids.clear();
                for (cell, &(runs, targets, sparse_source)) in cells.iter().zip(&lists) {
                    let source = match cell.dense.binary_search_by_key(&stripe, |&(stripe, _)| stripe) {
                        Ok(nth) => {
                            tiles.push(cell.dense[nth].1.clone());
                            sparse.len() + tiles.len() - 1
                        }
                        Err(_) => sparse_source,
                    };
                    let later = &runs[runs.partition_point(|run| run.stripe < stripe)..];
                    for run in later.iter().take_while(|run| run.stripe == stripe) {
                        let [first_row, first_target, len] =
                            [run.first_row, run.first_target, run.len].map(|it| it as usize);
                        slices.push((targets, first_target..first_target + len));
                        pieces.push(Piece { source: source as u32, rows: first_row..first_row + len });
                    }
                }
                for (nth, (targets, slice)) in slices.iter().enumerate() {
                    // The slices are short and far apart, so the processor's own prefetching cannot follow them.
                    if let Some((targets, later)) = slices.get(nth + SLICES_AHEAD) {
                        later
                            .clone()
                            .step_by(8)
                            .take(PREFETCHES_A_SLICE)
                            .for_each(|index| targets.prefetch(index));
                    }
                    ids.extend(targets.slice(slice.clone()));
                }
                numbering.number_mostly_distinct(ids);
                let send_maps = self.placement.send_maps(&numbering.distinct, edges);
                announce(&send_maps, &numbering.distinct)?;
                if !self.by_mirror {
                    return Ok(None);
                }
                let rows = RowMap::write(pieces, &numbering.numbers, self.pager, PageKind::Tape)?;
                Ok(Some(Stripe { rows, tiles, mirrors: numbering.distinct.len(), send_maps }))
            })?;
        Ok(Wave::new(sparse, stripes.into_iter().flatten().collect()))
    }
}
