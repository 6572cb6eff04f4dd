//! Divides a wave of the tape into one for each [`Lane`].
//!
//! Invariant: a mirror keeps its rows and their order, so its total has the same bits as in the undivided wave.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::{Block, RowShape};

use crate::dense::lane::{Division, Masks, mask_of, page_kind};
use crate::dense::rows::{Piece, RowMap};
use crate::dense::stripe::{SendMap, Stripe, Tile};
use crate::dense::wave::Wave;
use crate::frames::Lane;
use crate::partition::BlockPage;
use crate::{Page, PageBuffer, Pager, ReadAhead, Result, bits, parallel_map};

/// A stripe whose mirrors are divided, but whose tiles are not yet. Each pair has an item for each lane.
struct DividedStripe {
    mirrors: Division,
    send_maps: Vec<SendMap>,
    /// These are the numbers of its own tiles among all of the wave's.
    tiles: Range<usize>,
    spans: Vec<DividedSpan>,
    /// These have an entry for each row, span after span.
    leads_to_sink: Vec<bool>,
    row_mirrors: [Vec<u32>; 2],
}

struct DividedSpan {
    source: usize,
    /// This is the number of its tile among all of the wave's.
    tile: usize,
    first_row: usize,
    /// These are its entries in [`DividedStripe::leads_to_sink`].
    entries: Range<usize>,
    /// These are its rows in the divided tiles. They count from 0 until the tile is divided.
    rows: [Range<usize>; 2],
    /// These are of its rows that lead to sinks, and are known once the tile is divided.
    sink_lengths: Lengths,
}

/// How many edges some rows of one class have.
enum Lengths {
    Each(u32),
    Bounds(Box<[u32]>),
}

impl Lengths {
    fn sum(&self, rows: Range<usize>) -> u64 {
        match self {
            Lengths::Each(length) => u64::from(*length) * rows.len() as u64,
            Lengths::Bounds(bounds) => (bounds[rows.end] - bounds[rows.start]).into(),
        }
    }
}

/// Each page of the `wave` is dropped as soon as it has been read, so the two new waves take its memory. Those on scratch
/// are freed when the wave is done.
pub(super) fn divide(wave: Wave, masks: &Masks, pager: &Arc<Pager>) -> Result<[Wave; 2]> {
    let (mut tiles, mut stripes) = wave.into_parts();
    let sparse_tiles = tiles.len();
    let gather = |stripe: &mut Stripe| {
        let first = tiles.len();
        tiles.append(&mut stripe.tiles);
        first..tiles.len()
    };
    let dense_tiles = Vec::from_iter(stripes.iter_mut().map(gather));
    let pages = stripes.iter().map(|stripe| &stripe.rows).chain(tiles.iter().map(|tile| tile.edges.page()));
    let on_scratch = Vec::from_iter(pages.filter(|page| page.is_on_scratch()).cloned());
    let ahead = ReadAhead::new(&on_scratch);
    let mut stripes = parallel_map(stripes.into_iter().zip(dense_tiles), |buffer, (stripe, tiles)| {
        ahead.reach(&stripe.rows);
        DividedStripe::new(stripe, (sparse_tiles, tiles), masks, buffer)
    })?;

    let mut by_tile = Vec::from_iter(tiles.into_iter().map(|tile| (tile, Vec::new())));
    for DividedStripe { spans, leads_to_sink, .. } in &mut stripes {
        for span in spans {
            by_tile[span.tile].1.push((&leads_to_sink[span.entries.clone()], span));
        }
    }
    let tiles = parallel_map(by_tile, |memory, (tile, spans)| {
        ahead.reach(tile.edges.page());
        divide_tile(tile, spans, pager, memory)
    })?;
    drop(ahead);
    on_scratch.into_iter().for_each(Page::free);

    let tiles: [Vec<Tile>; 2] = tiles.into_iter().unzip().into();
    let stripes = parallel_map(stripes, |(), stripe| {
        let sink_edges = stripe.count_sink_edges();
        let write = |lane: Lane| stripe.write(lane, &tiles[lane as usize], &sink_edges, pager);
        Ok((write(Lane::Main)?, write(Lane::Sinks)?))
    })?;
    let (main, to_sinks) = stripes.into_iter().unzip();
    let wave_of = |lane: Lane, mut stripes: Vec<Stripe>| {
        stripes.retain(|stripe| stripe.mirrors > 0);
        Wave::new(tiles[lane as usize][..sparse_tiles].to_vec(), stripes)
    };
    Ok([wave_of(Lane::Main, main), wave_of(Lane::Sinks, to_sinks)])
}

/// The `spans` have all rows of the tile between them. They learn where their rows lie in the two new tiles.
fn divide_tile(
    tile: Tile,
    mut spans: Vec<(&[bool], &mut DividedSpan)>,
    pager: &Arc<Pager>,
    (buffer, leads_to_sink, senders): &mut (PageBuffer, Vec<bool>, Vec<u16>),
) -> Result<(Tile, Tile)> {
    spans.sort_unstable_by_key(|(_, span)| span.first_row);
    leads_to_sink.clear();
    let mut ends = [0; 2];
    for (entries, span) in &mut spans {
        leads_to_sink.extend(*entries);
        for (rows, end) in span.rows.iter_mut().zip(&mut ends) {
            *rows = *end..*end + rows.len();
            *end = rows.end;
        }
    }
    let keep = |part, lane| {
        BlockPage::new(part, pager, page_kind(lane)).map(|edges| Tile {
            shard: tile.shard,
            block: tile.block,
            edges,
        })
    };
    let [main, to_sinks] = Block::divide(tile.edges.read(buffer)?, leads_to_sink, senders);
    let view = to_sinks.view();
    for (_, span) in spans.into_iter().filter(|(_, span)| !span.rows[Lane::Sinks as usize].is_empty()) {
        span.sink_lengths = match view.shape(view.rows(span.rows[Lane::Sinks as usize].clone())) {
            RowShape::Short { length, .. } => Lengths::Each(length as u32),
            RowShape::Long { bounds } => Lengths::Bounds(bounds.into()),
        };
    }
    Ok((keep(main, Lane::Main)?, keep(to_sinks, Lane::Sinks)?))
}

impl DividedStripe {
    fn new(
        stripe: Stripe,
        (sparse_tiles, tiles): (usize, Range<usize>),
        masks: &Masks,
        buffer: &mut PageBuffer,
    ) -> Result<DividedStripe> {
        let mut is_sink = vec![false; stripe.mirrors];
        for send_map in &stripe.send_maps {
            let mask = mask_of(masks, (send_map.partition, send_map.tape), send_map.mirrors.len())?;
            (0..)
                .zip(&mut is_sink[send_map.mirrors.clone()])
                .for_each(|(nth, it)| *it = bits::contains(mask, nth));
        }
        let (mirrors, map) = (Division::new(is_sink), RowMap::read(&stripe.rows, buffer)?);
        let rows = map.iter().map(|(_, mirrors)| mirrors.len()).sum();
        let (mut leads_to_sink, mut main, mut to_sinks) = (vec![false; rows], vec![0; rows], vec![0; rows]);
        let (mut spans, mut entry, mut sinks) = (Vec::with_capacity(map.iter().count()), 0, 0);
        for (span, old_mirrors) in map.iter() {
            let (entries, sinks_before) = (entry..entry + old_mirrors.len(), sinks);
            // No pattern says which lane a row has. It is written to both, and the next row overwrites the wrong copy.
            for &old_mirror in old_mirrors {
                let (is_sink, mirror) = mirrors.place_of(span.first_mirror() + usize::from(old_mirror));
                (leads_to_sink[entry], main[entry - sinks], to_sinks[sinks]) = (is_sink, mirror, mirror);
                (entry, sinks) = (entry + 1, sinks + usize::from(is_sink));
            }
            let rows = [0..entries.len() - (sinks - sinks_before), 0..sinks - sinks_before];
            let source = span.source();
            let tile = source.checked_sub(sparse_tiles).map_or(source, |nth| tiles.start + nth);
            let (first_row, sink_lengths) = (span.rows().start, Lengths::Each(0));
            spans.push(DividedSpan { source, tile, first_row, entries, rows, sink_lengths });
        }
        main.truncate(rows - sinks);
        main.shrink_to_fit();
        to_sinks.truncate(sinks);
        to_sinks.shrink_to_fit();
        Ok(DividedStripe {
            mirrors,
            send_maps: stripe.send_maps,
            tiles,
            spans,
            leads_to_sink,
            row_mirrors: [main, to_sinks],
        })
    }

    /// Returns the edges to sinks of each send map that has any, by the end of its mirrors in their lane.
    fn count_sink_edges(&self) -> BTreeMap<usize, u64> {
        let end_of = |send_map: &SendMap| self.mirrors.range_in(Lane::Sinks, &send_map.mirrors).end;
        let mut edges = BTreeMap::from_iter(self.send_maps.iter().map(|send_map| (end_of(send_map), 0)));
        let mut later_mirrors = &self.row_mirrors[Lane::Sinks as usize][..];
        for span in &self.spans {
            let mut rows = 0..span.rows[Lane::Sinks as usize].len();
            while !rows.is_empty() {
                let (&end, edges) =
                    edges.range_mut(later_mirrors[0] as usize + 1..).next().expect("a mirror has a send map");
                let count = later_mirrors[..rows.len()].partition_point(|&mirror| (mirror as usize) < end);
                *edges += span.sink_lengths.sum(rows.start..rows.start + count);
                (rows.start, later_mirrors) = (rows.start + count, &later_mirrors[count..]);
            }
        }
        edges
    }

    /// The `tiles` are all that the wave has in the `lane`.
    fn write(
        &self,
        lane: Lane,
        tiles: &[Tile],
        sink_edges: &BTreeMap<usize, u64>,
        pager: &Arc<Pager>,
    ) -> Result<Stripe> {
        let piece =
            |span: &DividedSpan| Piece { source: span.source as u32, rows: span.rows[lane as usize].clone() };
        let pieces = self.spans.iter().map(piece).collect();
        let part = |whole: &SendMap| {
            let sink_mirrors = self.mirrors.range_in(Lane::Sinks, &whole.mirrors);
            let to_sinks = if sink_mirrors.is_empty() { 0 } else { sink_edges[&sink_mirrors.end] };
            let edges = if lane == Lane::Sinks { to_sinks } else { whole.edges - to_sinks };
            whole.part(lane, self.mirrors.range_in(lane, &whole.mirrors), edges)
        };
        Ok(Stripe {
            rows: RowMap::write(pieces, &self.row_mirrors[lane as usize], pager, page_kind(lane))?,
            tiles: tiles[self.tiles.clone()].to_vec(),
            mirrors: self.mirrors.len_of(lane),
            send_maps: self
                .send_maps
                .iter()
                .map(part)
                .filter(|send_map| !send_map.mirrors.is_empty())
                .collect(),
        })
    }
}
