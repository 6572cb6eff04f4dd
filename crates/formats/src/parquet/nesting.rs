//! Refuses a schema that the library could not build, before it tries.
//!
//! A footer lists the schema's elements depth first, each with its number of children, in Thrift's compact protocol.
//! The library makes a tree of them by recursion, which can overflow the stack, and gives each leaf a copy of the names
//! above it, which can take memory quadratic in the footer's size. Neither can be caught.
//!
//! The library reads a field that it knows by its id, whatever type the field declares. A false type could therefore
//! hide elements from this walk, so each known field must declare the type that Parquet's specification gives it.

use bytes::Bytes;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::ChunkReader;

use super::thrift::{MOST_DEPTH, Thrift, kind};

/// For the paths of all elements together.
const MOST_PATH_BYTES: u64 = 128 << 20;

/// The footer's length and the magic number.
pub(super) const TAIL_BYTES: u64 = 8;
const SCHEMA_FIELD: i64 = 2;
const NAME_FIELD: i64 = 4;
const CHILDREN_FIELD: i64 = 5;
const LOGICAL_TYPE_FIELD: i64 = 10;

/// Returns `None` for a file that has no footer. The library says what is wrong with that.
pub(super) fn stored_footer(file: &impl ChunkReader) -> Result<Option<Bytes>> {
    let Some(end) = file.len().checked_sub(TAIL_BYTES) else { return Ok(None) };
    let [a, b, c, d, b'P', b'A', b'R', b'1'] = file.get_bytes(end, TAIL_BYTES as usize)?[..] else {
        return Ok(None);
    };
    let footer_bytes = u32::from_le_bytes([a, b, c, d]);
    end.checked_sub(footer_bytes.into()).map(|start| file.get_bytes(start, footer_bytes as usize)).transpose()
}

pub(crate) fn check_nesting(file: &impl ChunkReader) -> Result<()> {
    let Some(footer) = stored_footer(file)? else { return Ok(()) };
    let verdict = Thrift(&footer).check_schema().unwrap_or(Err("its schema cannot be decoded"));
    verdict.map_err(|why| ParquetError::General(why.to_owned()))
}

/// A page's type, and its size once it is unpacked, if its `header` begins with those as usual.
pub(super) fn page_type_and_bytes(header: &[u8]) -> Option<(i64, u32)> {
    let (mut header, mut id) = (Thrift(header), 0);
    let mut next = |expected| header.field(&mut id).filter(|_| id == expected).and_then(|_| header.integer());
    Some((next(1)?, next(2)?.try_into().ok()?))
}

impl Thrift<'_> {
    fn check_schema(&mut self) -> Option<Result<(), &'static str>> {
        let mut id = 0;
        loop {
            match (self.field(&mut id)?, id) {
                (kind::LIST, SCHEMA_FIELD) => break,
                (other @ kind::I16..=kind::I64, 1 | 3) | (other, 10..) => self.skip(other, 0)?,
                _ => return None,
            }
        }
        // For each group that is still open: its children that are to come, and the bytes of its path.
        let (mut groups, mut all_path_bytes) = (Vec::<(i64, u64)>::new(), 0);
        for _ in 0..self.list()?.0 {
            let (children, name_bytes) = self.element()?;
            let mut path_bytes = name_bytes + size_of::<String>() as u64;
            if let Some((left, above_bytes)) = groups.last_mut() {
                *left -= 1;
                path_bytes += *above_bytes;
            }
            groups.push((children, path_bytes));
            all_path_bytes += path_bytes;
            if groups.len() > MOST_DEPTH || all_path_bytes > MOST_PATH_BYTES {
                return Some(Err("its schema is nested too deeply, or is too large"));
            }
            while groups.pop_if(|(left, _)| *left <= 0).is_some() {}
        }
        Some(Ok(()))
    }

    /// Returns the number of an element's children, and the length of its name.
    fn element(&mut self) -> Option<(i64, u64)> {
        let (mut id, mut children, mut name_bytes) = (0, 0, 0);
        loop {
            match (self.field(&mut id)?, id) {
                (kind::STOP, _) => return Some((children, name_bytes)),
                (kind::BINARY, NAME_FIELD) => name_bytes = self.binary()?,
                (kind::I16..=kind::I64, CHILDREN_FIELD) => {
                    children = i32::try_from(self.integer()?).ok()?.into()
                }
                (kind::STRUCT, LOGICAL_TYPE_FIELD) => self.union(Thrift::logical_type)?,
                (other @ kind::I16..=kind::I64, 1..=3 | 6..=9) | (other, 11..) => self.skip(other, 0)?,
                _ => return None,
            }
        }
    }

    /// The variants that have fields are decimal (5), time (7), timestamp (8), integer (10), variant (16), geometry
    /// (17) and geography (18).
    fn logical_type(&mut self, variant: i64) -> Option<()> {
        let mut id = 0;
        loop {
            match (self.field(&mut id)?, (variant, id)) {
                (kind::STOP, _) => return Some(()),
                (kind::STRUCT, (7 | 8, 2)) => self.union(|unit, _| unit.skip(kind::STRUCT, 0))?,
                (other @ kind::I16..=kind::I64, (5, 1 | 2) | (18, 2))
                | (other @ (kind::TRUE | kind::FALSE), (7 | 8, 1) | (10, 2))
                | (other @ kind::BYTE, (10 | 16, 1))
                | (other @ kind::BINARY, (17 | 18, 1))
                | (other, (_, 3..) | (16 | 17, 2) | (19.., _)) => self.skip(other, 0)?,
                _ => return None,
            }
        }
    }

    /// Has `variant` walk the one struct that a union holds.
    fn union(&mut self, variant: impl FnOnce(&mut Self, i64) -> Option<()>) -> Option<()> {
        let mut id = 0;
        (self.field(&mut id)? == kind::STRUCT).then(|| variant(self, id))??;
        (self.field(&mut id)? == kind::STOP).then_some(())
    }
}
