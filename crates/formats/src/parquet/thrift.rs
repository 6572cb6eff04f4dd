//! Walks Thrift's compact protocol, in which footers and the headers of pages are written.

use lockstep_graph::bytes::{take_bytes, take_count};

use super::encodings::take_zigzag;

pub(super) const MOST_DEPTH: usize = 100;

/// What is left of a footer. Each method gives `None` if that is malformed.
pub(super) struct Thrift<'a>(pub(super) &'a [u8]);

/// The types of Thrift's compact protocol that a footer has.
pub(super) mod kind {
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
    pub(super) fn skip(&mut self, of_kind: u8, depth: usize) -> Option<()> {
        match of_kind {
            _ if depth > MOST_DEPTH => None,
            kind::TRUE | kind::FALSE => Some(()),
            kind::BYTE => self.byte().map(drop),
            kind::I16..=kind::I64 => take_count(&mut self.0).map(drop),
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
    pub(super) fn field(&mut self, id: &mut i64) -> Option<u8> {
        let byte = self.byte()?;
        match (byte >> 4, byte & 15) {
            (_, kind::STOP) => {}
            (0, _) => *id = i16::try_from(self.integer()?).ok()?.into(),
            (step, _) => *id += i64::from(step),
        }
        Some(byte & 15)
    }

    /// Returns the number and the type of its items.
    pub(super) fn list(&mut self) -> Option<(u64, u8)> {
        let byte = self.byte()?;
        Some((if byte >> 4 == 15 { take_count(&mut self.0)? } else { (byte >> 4).into() }, byte & 15))
    }

    /// Returns its length.
    pub(super) fn binary(&mut self) -> Option<u64> {
        let bytes = take_count(&mut self.0)?;
        take_bytes(&mut self.0, bytes.try_into().ok()?).map(|_| bytes)
    }

    pub(super) fn integer(&mut self) -> Option<i64> {
        take_zigzag(&mut self.0).map(u64::cast_signed)
    }

    fn byte(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }
}
