//! The string ids of a split, kept on scratch beside its edges.

use lockstep_engine::{Extent, Scratch};

use crate::strings::{Sorted, Table};

/// The distinct strings of one split.
#[derive(Default)]
pub struct SpooledStrings {
    /// As [`Sorted`], unless scratch ran out.
    extent: Option<Extent>,
    pub(crate) count: u64,
    pub(super) table_bytes: u64,
}

impl SpooledStrings {
    pub fn new(table: Table, scratch: Option<&mut Scratch>) -> SpooledStrings {
        let table_bytes = table.bytes();
        let (sorted, mut bytes) = (table.into_sorted(), Vec::new());
        sorted.put(&mut bytes);
        let extent = scratch.and_then(|scratch| scratch.append(&bytes).ok());
        SpooledStrings { extent, count: sorted.places.len() as u64, table_bytes }
    }

    /// Returns the id that `id_of` gives each string, by the number that the string was read with.
    pub(super) fn ids_by_number(&self, id_of: impl Fn(&[u8]) -> u64) -> Option<Vec<u64>> {
        let Sorted { strings, places } = self.read()?;
        let mut cursor = strings.cursor();
        let by_place = Vec::from_iter((0..strings.len()).map(|place| id_of(cursor.get(place))));
        Some(places.iter().map(|&place| by_place[place as usize]).collect())
    }

    pub(super) fn read(&self) -> Option<Sorted> {
        let mut bytes = Vec::new();
        self.extent.as_ref()?.read(&mut bytes).ok()?;
        Sorted::take(&mut &bytes[..])
    }
}
