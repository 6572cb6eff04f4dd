//! The vertices that an input lists although they are in no edge, so that edge files cannot hold them.

use std::ops::ControlFlow;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_protocol::InputSpec;
use rayon::prelude::*;

use crate::{Batch, Listing, Reader, Result, Split, Weights};

const SPLITS_PER_THREAD: usize = 8;

/// In ascending order. If the input is in a format that lists its vertices, this reads it twice, and checks its
/// count of edges. All such formats number the vertices densely, so a bit for each id is little.
pub(super) fn isolated_vertices(url: &str) -> Result<Vec<u64>> {
    let input = InputSpec { edges: url.to_owned(), ..InputSpec::default() };
    let listing = Listing::list(&input)?;
    let reader = Reader::new(&listing, &input, Weights::Ignored)?;
    if !reader.edge_files_list_vertices()? {
        return Ok(Vec::new());
    }
    let splits = listing.splits(SPLITS_PER_THREAD * rayon::current_num_threads());
    let read = |split: &Split, take: &mut dyn FnMut(Batch<'_>)| {
        reader.read(split, &mut |batch| {
            take(batch);
            ControlFlow::Continue(())
        })
    };

    let list = |split| {
        let (mut listed, mut edges) = (Vec::new(), 0);
        read(split, &mut |batch| match batch {
            Batch::Vertices(ids) => listed.extend_from_slice(ids),
            Batch::Edges { sources, .. } => edges += sources.len() as u64,
        })?;
        Ok((listed, edges))
    };
    let (listed, edges): (Vec<Vec<u64>>, Vec<u64>) = splits.par_iter().map(list).collect::<Result<_>>()?;
    listing.check_edge_count(edges.iter().sum())?;

    let words = listed.iter().flatten().max().map_or(0, |largest| largest / 64 + 1);
    let in_an_edge = Vec::from_iter((0..words).map(|_| AtomicU64::new(0)));
    let place_of = |id: u64| Some((in_an_edge.get((id / 64) as usize)?, 1 << (id % 64)));
    let is_unmarked = |&(word, bit): &(&AtomicU64, u64)| word.load(Relaxed) & bit == 0;
    splits.par_iter().try_for_each(|split| {
        read(split, &mut |batch| {
            let Batch::Edges { sources, targets, .. } = batch else { return };
            for (word, bit) in
                sources.iter().chain(targets).filter_map(|&id| place_of(id)).filter(is_unmarked)
            {
                word.fetch_or(bit, Relaxed);
            }
        })
    })?;
    let is_isolated = |&id: &u64| place_of(id).is_some_and(|place| is_unmarked(&place));
    let mut isolated = Vec::from_iter(listed.into_iter().flatten().filter(is_isolated));
    isolated.sort_unstable();
    isolated.dedup();
    Ok(isolated)
}
