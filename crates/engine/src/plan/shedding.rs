//! Takes the partitions that a member has given up out of its home tape.
//!
//! Their tiles are dropped, and the other tiles stay as they are. One pass over the stripes' maps drops their rows, and the mirrors that
//! no other row has. Leaving those mirrors in would save neither the link nor the relay anything, and would wake vertices that
//! were sent no message.

use std::sync::Arc;

use lockstep_graph::BlockView;
use lockstep_protocol::PartitionId;

use crate::dense::lane::page_kind;
use crate::dense::rows::{Piece, RowMap};
use crate::dense::stripe::{SendMap, Stripe, Tile};
use crate::dense::wave::Wave;
use crate::frames::Lane;
use crate::{PageBuffer, Pager, Result, parallel_map};

pub(super) struct Shedding<'a> {
    /// This is by the tiles' numbers for their shards.
    pub is_shed: &'a [bool],
    pub lane: Lane,
    pub pager: &'a Arc<Pager>,
    /// This is called for each run that loses mirrors, with the ascending numbers that those had in it.
    pub on_narrowed: &'a (dyn Fn(PartitionId, &[u64]) + Sync),
}

/// Working memory.
#[derive(Default)]
struct Memory {
    buffers: [PageBuffer; 2],
    /// For each of a stripe's mirrors, and for the end, this counts the earlier mirrors that stay.
    staying_before: Vec<u32>,
    row_mirrors: Vec<u32>,
    dropped: Vec<u64>,
}

impl Shedding<'_> {
    /// Returns what is left of the `wave`, if anything is.
    pub fn narrow(&self, wave: Wave) -> Result<Option<Wave>> {
        let (mut tiles, stripes) = wave.into_parts();
        let mut buffers = Vec::from_iter(tiles.iter().map(|_| PageBuffer::default()));
        let shed_blocks = tiles.iter().zip(&mut buffers);
        let shed_blocks = shed_blocks
            .map(|(tile, buffer)| self.sheds(tile).then(|| tile.edges.read(buffer)).transpose())
            .collect::<Result<Vec<_>>>()?;
        let mut stripes =
            parallel_map(stripes, |memory, stripe| self.narrow_stripe(stripe, &shed_blocks, memory))?;
        stripes.retain(|stripe| stripe.mirrors > 0);
        tiles.retain(|tile| !self.sheds(tile));
        Ok((!stripes.is_empty()).then(|| Wave::new(tiles, stripes)))
    }

    fn sheds(&self, tile: &Tile) -> bool {
        self.is_shed[tile.shard as usize]
    }

    /// `shed_blocks` has an item for each of the wave's sparse tiles, which is its edges if it is shed.
    fn narrow_stripe(
        &self,
        Stripe { rows, mut tiles, mirrors, mut send_maps }: Stripe,
        shed_blocks: &[Option<BlockView>],
        Memory { buffers: [map_buffer, tile_buffer], staying_before, row_mirrors, dropped }: &mut Memory,
    ) -> Result<Stripe> {
        let is_shed =
            shed_blocks.iter().map(Option::is_some).chain(tiles.iter().map(|tile| self.sheds(tile)));
        let mut later_sources = 0u32..;
        let new_sources =
            Vec::from_iter(is_shed.map(|is_shed| if is_shed { None } else { later_sources.next() }));
        let map = RowMap::read(&rows, map_buffer)?;
        send_maps.sort_by_key(|send_map| send_map.mirrors.start);
        staying_before.clear();
        staying_before.resize(mirrors + 1, 0);
        for (source, map) in map.by_source() {
            if new_sources[source].is_some() {
                for (span, mirrors) in map.iter() {
                    let stays = &mut staying_before[span.first_mirror()..];
                    mirrors.iter().for_each(|&mirror| stays[usize::from(mirror)] = 1);
                }
                continue;
            }
            let block = match shed_blocks.get(source) {
                Some(block) => block.expect("it is shed"),
                None => tiles[source - shed_blocks.len()].edges.read(tile_buffer)?,
            };
            subtract_edges(map, block, &mut send_maps);
        }
        staying_before.iter_mut().fold(0, |count, stays| count + std::mem::replace(stays, count));

        let mut pieces = Vec::new();
        row_mirrors.clear();
        for (span, mirrors) in map.iter() {
            let Some(source) = new_sources[span.source()] else { continue };
            let new_mirrors = &staying_before[span.first_mirror()..];
            row_mirrors.extend(mirrors.iter().map(|&mirror| new_mirrors[usize::from(mirror)]));
            pieces.push(Piece { source, rows: span.rows() });
        }
        for SendMap { partition, mirrors, .. } in &mut send_maps {
            let counts = &staying_before[mirrors.start..=mirrors.end];
            dropped.resize(mirrors.len(), 0);
            let mut count = 0;
            // No pattern says which mirrors stay. Each is written, and the next one overwrites it unless it is dropped.
            for (number, pair) in (0..).zip(counts.windows(2)) {
                dropped[count] = number;
                count += usize::from(pair[0] == pair[1]);
            }
            if count > 0 {
                (self.on_narrowed)(*partition, &dropped[..count]);
            }
            *mirrors = counts[0] as usize..counts[counts.len() - 1] as usize;
        }
        send_maps.retain(|send_map| !send_map.mirrors.is_empty());
        tiles.retain(|tile| !self.sheds(tile));
        let rows = RowMap::write(pieces, row_mirrors, self.pager, page_kind(self.lane))?;
        Ok(Stripe { rows, tiles, mirrors: staying_before[mirrors] as usize, send_maps })
    }
}

/// Takes the edges of a `map`'s rows, which are all of one `block`, out of the counts of the `send_maps`, whose mirrors ascend.
fn subtract_edges(map: RowMap, block: BlockView, send_maps: &mut [SendMap]) {
    for (span, mut mirrors) in map.iter() {
        let (mut rows, number) =
            (block.rows(span.rows()), |&low: &u16| span.first_mirror() + usize::from(low));
        while let Some(first) = mirrors.first().map(number) {
            let send_map = &mut send_maps[send_maps.partition_point(|it| it.mirrors.end <= first)];
            let count = mirrors.partition_point(|low| number(low) < send_map.mirrors.end);
            send_map.edges -= block.edges(rows.take_first(count)).len() as u64;
            mirrors = &mirrors[count..];
        }
    }
}
