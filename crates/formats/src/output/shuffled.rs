//! Distributes a graph's edges to files at random, and shuffles each file, without holding the graph.
//!
//! With `K` copies and `U` [units](super::file_sizes) there are `K * U` places, and each unit has `K` consecutive ones. A
//! hash of an edge of the base picks the place of its first copy, and each further copy lies `U` places on. Every edge is
//! therefore as likely to be in one unit as in another, and one pass over the base finds all the edges of any run of files.
//!
//! For fetch order the hash is of the source alone, so the edges of each source stay together.

use std::ops::{ControlFlow, Range};

use lockstep_generate::{Edge, Recipe};
use rayon::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use super::file_sizes::FileSizes;
use crate::reader::batch::Sink;
use crate::{Batch, ExportError, Listing, Reader, Split, generated};

/// A pass gathers about this many edges, or one file if that has more. They take 1.5 GiB, and up to
/// as much again while their files are shuffled.
const PASS_EDGES: u64 = 1 << 26;
const BASE_SPLITS: usize = 256;

/// Hands `write` the rows of each of the `own` files, and returns their number. If it `keeps_pages`, it shuffles the
/// sources, and the edges of each follow each other as in the base.
pub(super) fn for_each_file(
    recipe: &Recipe,
    listing: &Listing,
    reader: &Reader,
    sizes: &FileSizes,
    own: Range<usize>,
    keeps_pages: bool,
    write: impl Fn(usize, &[Edge]) -> Result<(), ExportError> + Sync,
) -> Result<u64, ExportError> {
    let copies = listing.copies();
    let mut base = listing.splits(BASE_SPLITS * copies as usize);
    base.retain(|split| split.copy == 0);
    let count = |split| {
        let mut edges = 0;
        for_each_edge(recipe, reader, split, |_| edges += 1).map(|()| edges)
    };
    let unit_edges = base.par_iter().map(count).sum::<crate::Result<u64>>()? * copies / sizes.units() as u64;
    let (units_at_once, mut first, mut written) = ((PASS_EDGES / (unit_edges + 1)) as usize, own.start, 0);
    while first < own.end {
        let ends = (first + 2..=own.end).take_while(|&end| sizes.units_of(first..end).len() <= units_at_once);
        let pass = first..ends.last().unwrap_or(first + 1);
        let wanted = sizes.units_of(pass.clone());
        let distribute =
            |split| distribute(recipe, reader, split, sizes.units() as u64, wanted.clone(), keeps_pages);
        let by_split = base.par_iter().map(distribute).collect::<crate::Result<Vec<_>>>()?;
        let shuffle_and_write = |file: usize| {
            let units = sizes.units_of(file..file + 1);
            let units = units.start - wanted.start..units.end - wanted.start;
            let runs = by_split.iter().flat_map(|by_unit| &by_unit[units.clone()]);
            let rows = if keeps_pages {
                let mut pages =
                    Vec::from_iter(runs.flat_map(|run| run.chunk_by(|a, b| a.source == b.source)));
                pages.sort_by_cached_key(|page| (xxh3_64(&page[0].source.to_le_bytes()), page[0].source));
                pages.concat()
            } else {
                let mut rows = Vec::from_iter(runs.map(Vec::as_slice)).concat();
                fastrand::Rng::with_seed(file as u64).shuffle(&mut rows);
                rows
            };
            write(file, &rows).map(|()| rows.len() as u64)
        };
        first = pass.end;
        written += pass.into_par_iter().with_max_len(1).map(shuffle_and_write).sum::<Result<u64, _>>()?;
    }
    Ok(written)
}

/// Returns the copies of a `split` of the base that belong in each of the `wanted` units.
fn distribute(
    recipe: &Recipe,
    reader: &Reader,
    split: &Split,
    units: u64,
    wanted: Range<usize>,
    keeps_pages: bool,
) -> crate::Result<Vec<Vec<Edge>>> {
    let (copies, mut by_unit) = (recipe.copies(), vec![Vec::new(); wanted.len()]);
    let places = wanted.start as u64 * copies..wanted.end as u64 * copies;
    let (first_lap, first_offset) = (places.start / units, places.start % units);
    for_each_edge(recipe, reader, split, |edge| {
        // The edge's copies have the places `lap * units + offset`, one in each lap.
        let target = if keeps_pages { 0 } else { edge.target };
        let draw = xxh3_64((u128::from(edge.source) << 64 | u128::from(target)).to_le_bytes().as_ref());
        let (offset, copy_in_lap_0) = (((draw >> 32) * units) >> 32, (u64::from(draw as u32) * copies) >> 32);
        let mut lap = first_lap + u64::from(offset < first_offset);
        while lap * units + offset < places.end {
            let copy = (copy_in_lap_0 + lap) % copies;
            by_unit[((lap * units + offset) / copies) as usize - wanted.start].push(match recipe.lift() {
                Some(lift) => {
                    let target = lift.target(copy, edge.source, lift.place_of(edge.target).1);
                    let [source, target] = [lift.id(copy, edge.source), target].map(|id| recipe.final_id(id));
                    Edge { source, target, ..edge }
                }
                None => edge,
            });
            lap += 1;
        }
    })?;
    Ok(by_unit)
}

/// Hands `take` the edges of a split of the first copy, with the ids that they have before any hashing.
fn for_each_edge(
    recipe: &Recipe,
    reader: &Reader,
    split: &Split,
    mut take: impl FnMut(Edge),
) -> crate::Result<()> {
    let sink = &mut |batch: Batch<'_>| {
        if let Batch::Edges { sources, targets, weights } = batch {
            for (row, (&source, &target)) in sources.iter().zip(targets).enumerate() {
                take(Edge { source, target, weight: weights.get(row).copied().unwrap_or(1.0) });
            }
        }
        ControlFlow::Continue(())
    };
    let Some(lift) = recipe.lift() else { return reader.read(split, sink) };
    let read_base = |sink: &mut Sink| reader.read_base(split, &Default::default(), None, sink);
    generated::lifted(lift, |_| 0, |_| (), sink, read_base)
}
