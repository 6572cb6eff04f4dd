//! The string ids of a split, kept on scratch beside its edges.

use lockstep_engine::{Extent, Scratch};

use crate::strings::{Sorted, Table};

/// The distinct strings of one split.
#[derive(Default)]
pub struct SpooledStrings {
    /// As [`Sorted`], unless scratch ran out.
    extent: Option<Extent>,
    pub(crate) count: u64,
}

impl SpooledStrings {
    pub fn new(table: Table, scratch: Option<&mut Scratch>) -> SpooledStrings {
        let (sorted, mut bytes) = (table.into_sorted(), Vec::new());
        sorted.put(&mut bytes);
        let extent = scratch.and_then(|scratch| scratch.append(&bytes).ok());
        SpooledStrings { extent, count: sorted.places.len() as u64 }
    }

    pub(super) fn read(&self) -> Option<Sorted> {
        let mut bytes = Vec::new();
        self.extent.as_ref()?.read(&mut bytes).ok()?;
        Sorted::take(&mut &bytes[..])
    }
}
