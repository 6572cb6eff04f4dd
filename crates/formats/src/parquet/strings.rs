//! Columns of string ids.

use parquet::basic::{ConvertedType, LogicalType, Type};
use parquet::schema::types::ColumnDescriptor;

use super::numbers::is_flat;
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

/// As [`str::from_utf8`], which takes several times as long for a short string of ASCII.
#[inline]
fn as_text(bytes: &[u8]) -> Result<&str, std::str::Utf8Error> {
    // SAFETY: ASCII is valid UTF-8.
    if bytes.is_ascii() { Ok(unsafe { str::from_utf8_unchecked(bytes) }) } else { str::from_utf8(bytes) }
}

#[inline]
pub(super) fn number_of_id(id: &[u8], number_of: NumberOf<'_>, is_binary: bool) -> Result<u64, String> {
    match as_text(id) {
        Ok("") => Err("the id is empty; correct or remove the row".to_owned()),
        _ if is_binary => Ok(number_of(&hex::encode(id))),
        Ok(string) => Ok(number_of(string)),
        Err(_) => Err("the id is not UTF-8; re-encode it, or pass --ids binary".to_owned()),
    }
}
