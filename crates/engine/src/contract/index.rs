//! Finds vertices by id in a partition's sorted list, through a directory of the ids' leading bits.

use std::sync::Arc;

use lockstep_graph::Packed;

use crate::{Error, Result};

pub(super) struct VertexIndex {
    pub ids: Arc<Packed>,
    least: u64,
    shift: u32,
    /// For each cell of `1 << shift` ids from the least on, this counts the vertices below it. There are no more cells than
    /// vertices.
    below: Vec<u32>,
}

impl VertexIndex {
    pub fn new(ids: Arc<Packed>) -> VertexIndex {
        let Some(last) = ids.len().checked_sub(1) else {
            return VertexIndex { ids, least: 0, shift: 0, below: Vec::new() };
        };
        let (least, span) = (ids.get(0), ids.get(last) - ids.get(0));
        let shift = (span / ids.len() as u64).checked_ilog2().map_or(0, |bits| bits + 1);
        let mut below = vec![0; (span >> shift) as usize + 1];
        ids.iter().for_each(|id| below[((id - least) >> shift) as usize] += 1);
        below.iter_mut().fold(0, |sum, count| sum + std::mem::replace(count, sum));
        VertexIndex { ids, least, shift, below }
    }

    /// Appends the place of each of the `wanted` ids to `places`. Peers name only vertices that exist, so any other id is an error.
    pub fn find_all(&self, wanted: &[u64], places: &mut Vec<u32>) -> Result<()> {
        let (ids, first) = (&*self.ids, places.len());
        let last = ids.len().checked_sub(1).ok_or_else(Error::malformed_frame)?;
        // Two loops without unpredictable branches let the processor wait for many cache lines at once.
        let cell_of =
            |id: u64| ((id.wrapping_sub(self.least) >> self.shift) as usize).min(self.below.len() - 1);
        places.extend(wanted.iter().map(|&id| self.below[cell_of(id)]));
        for (place, &id) in places[first..].iter_mut().zip(wanted) {
            let start = *place as usize;
            let is_below = |step: &usize| ids.get((start + step).min(last)) < id;
            let mut found = (start + (0..3).filter(is_below).count()).min(last);
            if ids.get(found) != id {
                found = ids.seek(found..last, id);
                if ids.get(found) != id {
                    return Err(Error::malformed_frame());
                }
            }
            *place = found as u32;
        }
        Ok(())
    }
}
