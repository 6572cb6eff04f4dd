//! Deals a graph's edges to files at random, and shuffles each file, without holding the graph.
//!
//! With `K` copies and `F` files there are `K * F` places, and each file has `K` consecutive ones. A hash of an edge of
//! the base picks the place of its first copy, and each further copy lies `F` places on. Every edge is therefore as
//! likely to be in one file as in another, and one pass over the base finds all the edges of any run of files.

use std::ops::{ControlFlow, Range};

use lockstep_generate::Edge;
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Batch, ExportError, Listing, Reader, Split};

/// A pass gathers about this many edges, or one file if that has more. They take 1.5 GiB, and up to
/// as much again while their files are shuffled.
const PASS_EDGES: u64 = 1 << 26;
const BASE_SPLITS: usize = 256;

/// Hands `write` the rows of each of the `own` files, which are among `files` in all. Returns the number of rows.
pub(super) fn for_each_file(
    listing: &Listing,
    reader: &Reader,
    files: usize,
    own: Range<usize>,
    write: impl Fn(usize, &[Edge]) -> Result<(), ExportError> + Sync,
) -> Result<u64, ExportError> {
    let copies = listing.copies();
    let mut base = listing.splits(BASE_SPLITS * copies as usize);
    base.retain(|split| split.copy == 0);
    let count = |split| {
        let mut edges = 0;
        for_each_edge(reader, split, |_| edges += 1).map(|()| edges)
    };
    let file_edges = base.par_iter().map(count).sum::<crate::Result<u64>>()? * copies / files as u64;
    let (files_at_once, mut written) = ((PASS_EDGES / (file_edges + 1)).max(1) as usize, 0);
    for first in own.clone().step_by(files_at_once) {
        let pass = first..own.end.min(first + files_at_once);
        let deal = |split| deal(listing, reader, split, files as u64, pass.clone());
        let by_split = base.par_iter().map(deal).collect::<crate::Result<Vec<_>>>()?;
        let shuffle_and_write = |file: usize| {
            let mut rows = Vec::from_iter(by_split.iter().map(|by_file| &by_file[file - first][..])).concat();
            fastrand::Rng::with_seed(file as u64).shuffle(&mut rows);
            write(file, &rows).map(|()| rows.len() as u64)
        };
        written += pass.into_par_iter().with_max_len(1).map(shuffle_and_write).sum::<Result<u64, _>>()?;
    }
    Ok(written)
}

/// Gives the copies of a `split` of the base that belong in each of the `wanted` files.
fn deal(
    listing: &Listing,
    reader: &Reader,
    split: &Split,
    files: u64,
    wanted: Range<usize>,
) -> crate::Result<Vec<Vec<Edge>>> {
    let (copies, mut by_file) = (listing.copies(), vec![Vec::new(); wanted.len()]);
    let places = wanted.start as u64 * copies..wanted.end as u64 * copies;
    let (first_lap, first_offset) = (places.start / files, places.start % files);
    for_each_edge(reader, split, |edge| {
        // The edge's copies have the places `lap * files + offset`, one in each lap.
        let draw = xxh3_64((u128::from(edge.source) << 64 | u128::from(edge.target)).to_le_bytes().as_ref());
        let (offset, copy_in_lap_0) = (((draw >> 32) * files) >> 32, (u64::from(draw as u32) * copies) >> 32);
        let mut lap = first_lap + u64::from(offset < first_offset);
        while lap * files + offset < places.end {
            let copy = (copy_in_lap_0 + lap) % copies;
            by_file[((lap * files + offset) / copies) as usize - wanted.start].push(match listing.lift {
                Some(lift) => {
                    let target = lift.target(copy, edge.source, lift.place_of(edge.target).1);
                    Edge { source: lift.id(copy, edge.source), target, ..edge }
                }
                None => edge,
            });
            lap += 1;
        }
    })?;
    Ok(by_file)
}

fn for_each_edge(reader: &Reader, split: &Split, mut take: impl FnMut(Edge)) -> crate::Result<()> {
    reader.read(split, &mut |batch| {
        if let Batch::Edges { sources, targets, weights } = batch {
            for (row, (&source, &target)) in sources.iter().zip(targets).enumerate() {
                take(Edge { source, target, weight: weights.get(row).copied().unwrap_or(1.0) });
            }
        }
        ControlFlow::Continue(())
    })
}
