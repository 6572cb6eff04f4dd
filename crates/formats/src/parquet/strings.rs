//! Columns of string ids.

use bytes::Bytes;
use parquet::basic::{ConvertedType, Encoding, LogicalType, Type};
use parquet::schema::types::ColumnDescriptor;

use super::byte_arrays::ByteArrays;
use super::column::{Fault, ValueDecoder, is_flat};
use crate::reader::batch::NumberOf;

/// Some writers do not mark their strings as such, so bare bytes count too.
pub(super) fn holds_strings(column: &ColumnDescriptor) -> bool {
    is_flat(column)
        && column.physical_type() == Type::BYTE_ARRAY
        && matches!(column.converted_type(), ConvertedType::NONE | ConvertedType::UTF8 | ConvertedType::ENUM)
        && matches!(column.logical_type_ref(), None | Some(LogicalType::String | LogicalType::Enum))
}

/// Such a column has hashes or UUIDs, for example.
pub(super) fn holds_bytes(column: &ColumnDescriptor) -> bool {
    is_flat(column)
        && matches!(column.physical_type(), Type::BYTE_ARRAY | Type::FIXED_LEN_BYTE_ARRAY)
        && column.converted_type() == ConvertedType::NONE
        && matches!(column.logical_type_ref(), None | Some(LogicalType::Uuid))
}

/// Gives each string's number.
pub(super) struct Strings<'a> {
    stored: ByteArrays,
    number_of: NumberOf<'a>,
    is_binary: bool,
}

impl<'a> Strings<'a> {
    pub(super) fn new(column: &ColumnDescriptor, number_of: NumberOf<'a>, is_binary: bool) -> Strings<'a> {
        Strings { stored: ByteArrays::new(column), number_of, is_binary }
    }
}

/// As [`str::from_utf8`], which takes several times as long for a short string of ASCII.
#[inline]
fn as_text(bytes: &[u8]) -> Result<&str, std::str::Utf8Error> {
    // SAFETY: ASCII is valid UTF-8.
    if bytes.is_ascii() { Ok(unsafe { str::from_utf8_unchecked(bytes) }) } else { str::from_utf8(bytes) }
}

impl ValueDecoder for Strings<'_> {
    fn set_dictionary(&mut self, page: Bytes, entries: usize) -> Option<()> {
        self.stored.set_dictionary(page, entries)
    }

    fn begin_page(&mut self, page: Bytes, encoding: Encoding, _rows: usize) -> Option<()> {
        self.stored.begin_page(page, encoding)
    }

    fn read(&mut self, into: &mut [u64]) -> Result<(), Fault> {
        self.stored.read(into, |string| match as_text(string) {
            Ok("") => Err("the id is empty; correct or remove the row".to_owned()),
            _ if self.is_binary => Ok((self.number_of)(&hex::encode(string))),
            Ok(string) => Ok((self.number_of)(string)),
            Err(_) => Err("the id is not UTF-8; re-encode it, or pass --ids binary".to_owned()),
        })
    }

    fn skip(&mut self, scratch: &mut [u64]) -> Option<()> {
        self.stored.skip(scratch)
    }
}
