//! Refuses a schema that the library could not build, before it tries.
//!
//! A footer lists the schema's elements depth first, each with its number of children, in Thrift's compact protocol.
//! The library makes a tree of them by recursion, which can overflow the stack, and gives each leaf a copy of the names
//! above it, which can take memory quadratic in the footer's size. Neither can be caught.
//!
//! The library reads a field that it knows by its id, whatever type the field declares. A false type could therefore
//! hide elements from this walk, so each known field must declare the type that Parquet's specification gives it.

use lockstep_graph::bytes::take_bytes;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::ChunkReader;

const MOST_DEPTH: usize = 100;
/// For the paths of all elements together.
const MOST_PATH_BYTES: u64 = 128 << 20;

/// The footer's length and the magic number.
const TAIL_BYTES: u64 = 8;
const SCHEMA_FIELD: i64 = 2;
const NAME_FIELD: i64 = 4;
const CHILDREN_FIELD: i64 = 5;
const LOGICAL_TYPE_FIELD: i64 = 10;

pub(crate) fn check_nesting(file: &impl ChunkReader) -> Result<()> {
    // The library says what is wrong with a file that has no footer.
    let Some(end) = file.len().checked_sub(TAIL_BYTES) else { return Ok(()) };
    let [a, b, c, d, b'P', b'A', b'R', b'1'] = file.get_bytes(end, TAIL_BYTES as usize)?[..] else {
        return Ok(());
    };
    let footer_bytes = u32::from_le_bytes([a, b, c, d]);
    let Some(start) = end.checked_sub(footer_bytes.into()) else { return Ok(()) };
    let footer = file.get_bytes(start, footer_bytes as usize)?;
    let verdict = Thrift(&footer).check_schema().unwrap_or(Err("its schema cannot be decoded"));
    verdict.map_err(|why| ParquetError::General(why.to_owned()))
}

/// A page's type, and its size once it is unpacked, if its `header` begins with those as usual.
pub(super) fn page_type_and_bytes(header: &[u8]) -> Option<(i64, u32)> {
    let (mut header, mut id) = (Thrift(header), 0);
    let mut next = |expected| header.field(&mut id).filter(|_| id == expected).and_then(|_| header.integer());
    Some((next(1)?, next(2)?.try_into().ok()?))
}

/// What is left of a footer. Each method gives `None` if that is malformed.
struct Thrift<'a>(&'a [u8]);

/// The types of Thrift's compact protocol that a schema has.
mod kind {
    pub const STOP: u8 = 0;
    pub const TRUE: u8 = 1;
    pub const FALSE: u8 = 2;
    pub const BYTE: u8 = 3;
    pub const I16: u8 = 4;
    pub const I64: u8 = 6;
    pub const DOUBLE: u8 = 7;
    pub const BINARY: u8 = 8;
    pub const LIST: u8 = 9;
    pub const STRUCT: u8 = 12;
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

    fn skip(&mut self, of_kind: u8, depth: usize) -> Option<()> {
        match of_kind {
            _ if depth > MOST_DEPTH => None,
            kind::TRUE | kind::FALSE => Some(()),
            kind::BYTE => self.byte().map(drop),
            kind::I16..=kind::I64 => self.varint().map(drop),
            kind::DOUBLE => take_bytes(&mut self.0, 8).map(drop),
            kind::BINARY => self.binary().map(drop),
            kind::LIST => {
                // In a list a boolean takes a byte, so every item takes at least one.
                let (count, items) = self.list()?;
                let items = if matches!(items, kind::TRUE | kind::FALSE) { kind::BYTE } else { items };
                (0..count).try_for_each(|_| self.skip(items, depth + 1))
            }
            kind::STRUCT => loop {
                match self.field(&mut 0)? {
                    kind::STOP => return Some(()),
                    field => self.skip(field, depth + 1)?,
                }
            },
            _ => None,
        }
    }

    /// Returns the type of a struct's next field, and moves `id` on to it.
    fn field(&mut self, id: &mut i64) -> Option<u8> {
        let byte = self.byte()?;
        match (byte >> 4, byte & 15) {
            (_, kind::STOP) => {}
            (0, _) => *id = i16::try_from(self.integer()?).ok()?.into(),
            (step, _) => *id += i64::from(step),
        }
        Some(byte & 15)
    }

    /// Returns the number and the type of its items.
    fn list(&mut self) -> Option<(u64, u8)> {
        let byte = self.byte()?;
        Some((if byte >> 4 == 15 { self.varint()? } else { (byte >> 4).into() }, byte & 15))
    }

    /// Returns its length.
    fn binary(&mut self) -> Option<u64> {
        let bytes = self.varint()?;
        take_bytes(&mut self.0, bytes.try_into().ok()?).map(|_| bytes)
    }

    fn integer(&mut self) -> Option<i64> {
        self.varint().map(|zigzag| (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
    }

    fn varint(&mut self) -> Option<u64> {
        let mut number = 0;
        for shift in (0..u64::BITS).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 127) << shift;
            if byte < 128 {
                return Some(number);
            }
        }
        None
    }

    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }
}
