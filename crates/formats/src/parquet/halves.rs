//! Columns of 16-bit floats, which Parquet stores as two bytes each.

use bytes::Bytes;
use half::f16;
use parquet::basic::{Encoding, LogicalType};
use parquet::schema::types::ColumnDescriptor;

use super::byte_arrays::ByteArrays;
use super::column::{Fault, ValueDecoder};

/// The column may lie in a list.
pub(super) fn has_halves(column: &ColumnDescriptor) -> bool {
    column.logical_type_ref() == Some(&LogicalType::Float16)
}

/// Bytes of another length give NaN.
pub(super) fn widen(bytes: &[u8]) -> f64 {
    bytes.try_into().map_or(f64::NAN, |bytes| f16::from_le_bytes(bytes).into())
}

/// Gives the bits of an `f64`.
pub(super) struct Halves(pub(super) ByteArrays);

impl ValueDecoder for Halves {
    fn set_dictionary(&mut self, page: Bytes, entries: usize) -> Option<()> {
        self.0.set_dictionary(page, entries)
    }

    fn begin_page(&mut self, page: Bytes, encoding: Encoding, _rows: usize) -> Option<()> {
        self.0.begin_page(page, encoding)
    }

    fn read(&mut self, into: &mut [u64]) -> Result<(), Fault> {
        self.0.read(into, |bytes| Ok(widen(bytes).to_bits()))
    }

    fn skip(&mut self, scratch: &mut [u64]) -> Option<()> {
        self.0.skip(scratch)
    }
}
