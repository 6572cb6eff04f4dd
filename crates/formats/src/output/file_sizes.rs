//! Decides how much of a generated graph each of its files gets.
//!
//! The graph is divided into equal *units*, and each file takes a run of them.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

/// An uneven file has one of these numbers of units. Most files are small, and most rows are in the few large ones.
const UNEVEN_UNITS: [usize; 16] = [1, 1, 1, 1, 1, 1, 2, 2, 2, 2, 3, 3, 4, 6, 8, 16];

pub(super) struct FileSizes {
    /// The first unit of each file, and the end of the last.
    bounds: Vec<usize>,
}

impl FileSizes {
    pub fn new(files: usize, is_uneven: bool) -> FileSizes {
        let mut bounds = vec![0];
        for file in 0..files {
            let draw = xxh3_64(&(file as u64).to_le_bytes()) as usize % UNEVEN_UNITS.len();
            bounds.push(bounds[file] + if is_uneven { UNEVEN_UNITS[draw] } else { 1 });
        }
        FileSizes { bounds }
    }

    pub fn units(&self) -> usize {
        *self.bounds.last().expect("the first bound is always there")
    }

    pub fn units_of(&self, files: Range<usize>) -> Range<usize> {
        self.bounds[files.start]..self.bounds[files.end]
    }
}
