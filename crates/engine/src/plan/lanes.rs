//! Divides a wave of the tape into one for each [`Lane`].
//!
//! Invariant: a mirror keeps its rows and their order, so its total has the same bits as in the undivided wave.

use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::{Block, RowShape};

use crate::dense::lane::{Divided, Division, Masks, Stretch, mask_of, page_kind};
use crate::dense::rows::{RowMap, Span};
use crate::dense::stripe::{SendMap, Stripe, Tile};
use crate::dense::wave::Wave;
use crate::frames::{LANES, Lane};
use crate::partition::BlockPage;
use crate::{Page, PageBuffer, Pager, ReadAhead, Result, parallel_map};

/// A stripe whose mirrors are divided, but whose tiles are not yet. Each pair has an item for each lane.
struct DividedStripe {
    mirrors: Division,
    send_maps: Vec<SendMap>,
    /// These are the numbers of its own tiles among all of the wave's.
    tiles: Range<usize>,
    spans: Vec<DividedSpan>,
    /// This has an entry for each row, span after span.
    rows: Divided,
}

struct DividedSpan {
    source: usize,
    /// This is the number of its tile among all of the wave's.
    tile: usize,
    first_row: usize,
    /// These are its entries in [`DividedStripe::rows`].
    entries: Range<usize>,
    /// These are its rows in the divided tiles. They count from 0 until the tile is divided.
    rows: [Range<usize>; 2],
    stretches: [[Stretch; 2]; 2],
    /// These are of its rows that lead to sinks, and are known once the tile is divided.
    sink_lengths: Lengths,
}

/// How many edges some rows of one class have.
enum Lengths {
    Each(u32),
    Bounds(Box<[u32]>),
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
    let mut stripes = parallel_map(stripes.into_iter().zip(dense_tiles), |memory, (stripe, tiles)| {
        ahead.reach(&stripe.rows);
        DividedStripe::new(stripe, (sparse_tiles, tiles), masks, memory)
    })?;

    let mut by_tile = Vec::from_iter(tiles.into_iter().map(|tile| (tile, Vec::new())));
    for DividedStripe { spans, rows, .. } in &mut stripes {
        for span in spans {
            by_tile[span.tile].1.push((&rows.leads_to_sink[span.entries.clone()], span));
        }
    }
    let tiles = parallel_map(by_tile, |memory, (tile, spans)| {
        ahead.reach(tile.edges.page());
        divide_tile(tile, spans, pager, memory)
    })?;
    drop(ahead);
    on_scratch.into_iter().for_each(Page::free);

    let tiles: [Vec<Tile>; 2] = tiles.into_iter().unzip().into();
    let stripes = parallel_map(stripes, |sink_edges, stripe| {
        stripe.count_sink_edges(sink_edges);
        let write = |lane: Lane| stripe.write(lane, &tiles[lane as usize], sink_edges, pager);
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
    (buffer, leads_to_sink, senders): &mut (PageBuffer, Vec<bool>, [Vec<u16>; 2]),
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
        (buffer, rows): &mut (PageBuffer, Divided),
    ) -> Result<DividedStripe> {
        let mut sinks = vec![0; stripe.mirrors / 64 + 2];
        for SendMap { partition, tape, mirrors, .. } in &stripe.send_maps {
            let mask = mask_of(masks, (*partition, *tape), mirrors.len())?;
            for (nth, &word) in (mirrors.start / 64..).zip(mask) {
                let shifted = u128::from(word) << (mirrors.start % 64);
                sinks[nth] |= shifted as u64;
                sinks[nth + 1] |= (shifted >> 64) as u64;
            }
        }
        let (mirrors, map) =
            (Division::of_mirrors(&sinks, stripe.mirrors), RowMap::read(&stripe.rows, buffer)?);
        rows.clear();
        let divide = |(span, lows): (&Span, &[u16])| {
            let (source, first_entry) = (span.source(), rows.leads_to_sink.len());
            let stretches = mirrors.divide(span.first_mirror() >> 16, lows, rows);
            DividedSpan {
                source,
                tile: source.checked_sub(sparse_tiles).map_or(source, |nth| tiles.start + nth),
                first_row: span.rows().start,
                entries: first_entry..first_entry + lows.len(),
                rows: stretches.map(|[first, second]| 0..first.len + second.len),
                stretches,
                sink_lengths: Lengths::Each(0),
            }
        };
        let spans = map.iter().map(divide).collect();
        Ok(DividedStripe { mirrors, send_maps: stripe.send_maps, tiles, spans, rows: rows.clone() })
    }

    /// Replaces `edges` by those of each mirror that leads to a sink.
    fn count_sink_edges(&self, edges: &mut Vec<u64>) {
        edges.clear();
        edges.resize(self.mirrors.len_of(Lane::Sinks), 0);
        let mut later_lows = &self.rows.lows[Lane::Sinks as usize][..];
        for span in &self.spans {
            let mut first_row = 0;
            for Stretch { high, len } in
                span.stretches[Lane::Sinks as usize].into_iter().filter(|it| it.len > 0)
            {
                let lows = later_lows.split_off(..len).expect("each row has a mirror");
                let edges = &mut edges[high << 16..];
                let add = |(&low, length): (&u16, u32)| edges[usize::from(low)] += u64::from(length);
                match &span.sink_lengths {
                    Lengths::Each(length) => lows.iter().map(|low| (low, *length)).for_each(add),
                    Lengths::Bounds(bounds) => {
                        lows.iter().zip(bounds[first_row..].windows(2).map(|it| it[1] - it[0])).for_each(add)
                    }
                }
                first_row += len;
            }
        }
    }

    /// The `tiles` are all that the wave has in the `lane`.
    fn write(&self, lane: Lane, tiles: &[Tile], sink_edges: &[u64], pager: &Arc<Pager>) -> Result<Stripe> {
        let mut spans = Vec::with_capacity(self.spans.len());
        for span in &self.spans {
            let mut row = span.rows[lane as usize].start;
            for Stretch { high, len } in span.stretches[lane as usize].into_iter().filter(|it| it.len > 0) {
                spans.push(Span::new(span.source, row..row + len, high));
                row += len;
            }
        }
        let part = |whole: &SendMap| {
            let mirrors = LANES.map(|lane| self.mirrors.range_in(lane, &whole.mirrors));
            let to_sinks = sink_edges[mirrors[Lane::Sinks as usize].clone()].iter().sum();
            let edges = if lane == Lane::Sinks { to_sinks } else { whole.edges - to_sinks };
            whole.part(lane, mirrors[lane as usize].clone(), edges)
        };
        Ok(Stripe {
            rows: RowMap::of(&spans, &self.rows.lows[lane as usize]).keep(pager, page_kind(lane))?,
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
