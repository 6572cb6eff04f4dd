//! Finds vertices by id in a partition's sorted list, through a bitmap with a rank directory.
//!
//! Each bit stands for a *cell* of consecutive ids. Where ids are dense, a cell is one id, and its rank is the vertex's place.
//! Otherwise a few cells hold several vertices, so the rank is only where the search begins.

use std::sync::Arc;

use lockstep_graph::Packed;
use multiversion::multiversion;

use crate::cache::prefetch_past;
use crate::{Error, Result};

/// There are between half this many cells for each vertex and this many, unless the ids are denser than that.
const MOST_CELLS_A_VERTEX: u64 = 16;

pub(super) struct VertexIndex {
    ids: Arc<Packed>,
    least: u64,
    /// A cell has `1 << shift` ids.
    shift: u32,
    words: Vec<Word>,
}

#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Word {
    /// This says which of 64 cells hold a vertex.
    cells: u64,
    vertices_below: u32,
}

impl VertexIndex {
    pub fn new(ids: Arc<Packed>) -> VertexIndex {
        let Some(last) = ids.len().checked_sub(1) else {
            return VertexIndex { ids, least: 0, shift: 0, words: Vec::new() };
        };
        let (least, span) = (ids.get(0), ids.get(last) - ids.get(0));
        let shift =
            (span / (MOST_CELLS_A_VERTEX * ids.len() as u64)).checked_ilog2().map_or(0, |bits| bits + 1);
        let mut words = vec![Word::default(); (span >> shift) as usize / 64 + 1];
        for cell in ids.iter().map(|id| (id - least) >> shift) {
            let word = &mut words[cell as usize / 64];
            word.cells |= 1 << (cell % 64);
            word.vertices_below += 1;
        }
        let mut below = 0;
        for word in &mut words {
            (word.vertices_below, below) = (below, below + word.vertices_below);
        }
        VertexIndex { ids, least, shift, words }
    }

    /// Appends the place of each of the `wanted` ids to `places`. Peers name only vertices that exist, so any other id is an error.
    pub fn find_all(&self, wanted: &[u64], places: &mut Vec<u32>) -> Result<()> {
        let first = places.len();
        places.resize(first + wanted.len(), 0);
        let places = &mut places[first..];
        let has_all =
            rank_cells(self, wanted, places) && (self.shift == 0 || self.search_from(wanted, places));
        has_all.then_some(()).ok_or_else(Error::malformed_frame)
    }

    /// Moves each of the `places` on to its id, and returns whether all are there.
    fn search_from(&self, wanted: &[u64], places: &mut [u32]) -> bool {
        let ids = &*self.ids;
        places.iter().for_each(|&place| ids.prefetch(place as usize));
        let last = ids.len() - 1;
        places.iter_mut().zip(wanted).all(|(place, &id)| {
            // One step without a branch is nearly always enough.
            let mut found = (*place as usize + usize::from(ids.get(*place as usize) < id)).min(last);
            let is_there = ids.get(found) == id || {
                found = ids.seek(found..last, id);
                ids.get(found) == id
            };
            *place = found as u32;
            is_there
        })
    }
}

/// Sets each of the `places` to the rank of its id's cell, and returns whether all those cells hold a vertex.
#[multiversion(targets("x86_64+bmi1+bmi2+popcnt"))]
fn rank_cells(index: &VertexIndex, wanted: &[u64], places: &mut [u32]) -> bool {
    let cell_of = |id: u64| id.wrapping_sub(index.least) >> index.shift;
    for &id in wanted {
        prefetch_past(&index.words[..], (cell_of(id) / 64) as usize * size_of::<Word>());
    }
    let mut has_all = true;
    for (place, &id) in places.iter_mut().zip(wanted) {
        let (word, bit) = (cell_of(id) / 64, 1 << (cell_of(id) % 64));
        let Word { cells, vertices_below } = index.words.get(word as usize).copied().unwrap_or_default();
        *place = vertices_below + (cells & (bit - 1)).count_ones();
        has_all &= cells & bit != 0;
    }
    has_all
}

#[cfg(test)]
mod tests {
    use lockstep_program::split_mix;

    use super::*;

    #[test]
    fn every_vertex_is_found_and_no_other_id_however_the_ids_are_spread() {
        let spreads: [fn(u64) -> u64; 3] =
            [|nth| 2 * nth, |nth| split_mix(nth) << 1, |nth| (nth % 3) << 62 | nth << 1];
        for spread in spreads {
            let mut ids = Vec::from_iter((1..5000).map(spread));
            ids.sort_unstable();
            let (index, mut places) = (VertexIndex::new(Arc::new(Packed::new(&ids))), Vec::new());
            index.find_all(&ids, &mut places).unwrap();
            assert!(places.iter().copied().eq(0..ids.len() as u32));
            for stranger in ids.iter().map(|id| id + 1).chain([0, u64::MAX]) {
                assert!(index.find_all(&[stranger], &mut places).is_err(), "{stranger}");
            }
        }
    }
}
