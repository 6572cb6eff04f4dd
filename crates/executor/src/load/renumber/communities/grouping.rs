//! Brings each page's links together at its home, if the input's rows are in no order.
//!
//! That sends every edge once more. But each later step then names a page once, and not once for each of its links.

use std::collections::BTreeMap;

use lockstep_engine::{Error, PageBuffer, Result};
use lockstep_graph::{Chunk, Encoder, Record};
use parking_lot::Mutex;

use super::popular::Popular;
use super::runs::CHUNK_EDGES;
use crate::all_to_all::{AllToAll, Kept, RecordBatches, Stop};
use crate::load::renumber::index::{Index, group_by_number};
use crate::load::{Share, TakeChunk};

/// This label marks a batch of listed vertices, which travel as loops.
const LISTED: u64 = 1;

/// A share whose splits are this member's homes. Each is a series of coded chunks.
pub struct Grouped(BTreeMap<usize, Mutex<Vec<Kept<u8>>>>);

impl Grouped {
    /// A record has a source, a target and, if `K` is 3, a weight. `release` is told of each split that has been sent.
    pub fn new<const K: usize>(
        all_to_all: &AllToAll,
        share: Share,
        release: &(dyn Fn(usize) + Sync),
        popular: &Popular,
    ) -> Result<Grouped, Stop> {
        let rows = all_to_all.step(share.splits, |&split, outbox| {
            (share.replay)(split, &mut |chunk| {
                for (nth, (&source, &target)) in chunk.sources.iter().zip(&chunk.targets).enumerate() {
                    let home = all_to_all.home_of(if popular.includes(source) { target } else { source });
                    let field = |field| {
                        if field < 2 { [source, target][field] } else { chunk.weights[nth].to_bits() }
                    };
                    outbox.send_to(home, std::array::from_fn::<_, K, _>(field))?;
                }
                if !chunk.vertices.is_empty() {
                    outbox.set_label(LISTED)?;
                    chunk.vertices.iter().try_for_each(|&name| outbox.send([name; K]))?;
                    outbox.set_label(0)?;
                }
                Ok(())
            })?;
            release(split);
            Ok(())
        })?;
        let homes = all_to_all.map(rows.delivered, |rows| group(all_to_all, rows).map(Mutex::new))?;
        Ok(Grouped(all_to_all.own.iter().copied().zip(homes).collect()))
    }

    /// As [`Share::replay`].
    pub fn replay(&self, home: usize, take: TakeChunk) -> Result<()> {
        let (mut buffer, mut record) = (PageBuffer::default(), Record::default());
        Kept::in_turn(&self.0[&home].lock())
            .try_for_each(|page| take(record.decode(page.read(&mut buffer)?).expect("it was coded here")))
    }

    /// Frees a home's edges.
    pub fn release(&self, home: usize) {
        self.0[&home].lock().clear();
    }
}

fn group<const K: usize>(all_to_all: &AllToAll, rows: RecordBatches<K>) -> Result<Vec<Kept<u8>>, Stop> {
    let count = u32::try_from(rows.records()).map_err(|_| Stop::NoRoom)? as usize;
    all_to_all.admit(count as u64 * 8 * K as u64)?;
    let (mut index, mut sources, mut numbers) = (Index::default(), Vec::with_capacity(count), Vec::new());
    let (mut targets, mut weights, mut listed) = (Vec::with_capacity(count), Vec::new(), Vec::new());
    rows.for_each_batch(|label, columns| {
        if columns.iter().any(|column| column.len() != columns[0].len()) {
            return Err(Error::malformed_frame().into());
        } else if label == LISTED {
            listed.extend_from_slice(&columns[0]);
            return Ok(());
        }
        index.add(all_to_all, &columns[0], &mut numbers)?;
        sources.extend_from_slice(&numbers);
        targets.extend_from_slice(&columns[1]);
        weights.extend(columns.get(2).into_iter().flatten().map(|&bits| f64::from_bits(bits)));
        Ok::<_, Stop>(())
    })?;
    drop(rows);
    let (order, bounds) = group_by_number(&sources, index.ids().len());
    drop(sources);

    let (mut pages, mut encoder, mut chunk) = (Vec::new(), Encoder::default(), Chunk::default());
    let mut keep = |chunk: &Chunk| pages.push(all_to_all.keep(encoder.chunk(chunk).to_vec()));
    let names = index.ids().iter().zip(bounds.windows(2));
    let mut sources = names.flat_map(|(&name, ends)| std::iter::repeat_n(name, (ends[1] - ends[0]) as usize));
    for rows in order.chunks(CHUNK_EDGES) {
        all_to_all.note_edges(rows.len());
        chunk.clear();
        chunk.sources.extend(sources.by_ref().take(rows.len()));
        chunk.targets.extend(rows.iter().map(|&row| targets[row as usize]));
        chunk.weights.extend(rows.iter().map_while(|&row| weights.get(row as usize)));
        keep(&chunk);
    }
    listed
        .chunks(CHUNK_EDGES)
        .for_each(|names| keep(&Chunk { vertices: names.to_vec(), ..Chunk::default() }));
    Ok(pages)
}
