//! The columns that a part can have.

use std::ops::Range;

use crate::Integer;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Column<'a> {
    F64(&'a [f64]),
    U64(&'a [u64]),
    I64(&'a [i64]),
    Text(&'a [String]),
    /// Each is given in hexadecimal, and is written so in text.
    Bytes(&'a [String]),
    /// Each is given modulo 2^64, and must fit the type.
    Ids(Integer, &'a [u64]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnKind {
    F64,
    U64,
    I64,
    Text,
    Bytes,
    Ids(Integer),
}

impl<'a> Column<'a> {
    pub fn kind(self) -> ColumnKind {
        self.shape().0
    }

    pub(super) fn shape(self) -> (ColumnKind, usize) {
        match self {
            Column::F64(values) => (ColumnKind::F64, values.len()),
            Column::U64(values) => (ColumnKind::U64, values.len()),
            Column::I64(values) => (ColumnKind::I64, values.len()),
            Column::Text(values) => (ColumnKind::Text, values.len()),
            Column::Bytes(values) => (ColumnKind::Bytes, values.len()),
            Column::Ids(integer, ids) => (ColumnKind::Ids(integer), ids.len()),
        }
    }

    pub(super) fn slice(self, rows: Range<usize>) -> Column<'a> {
        match self {
            Column::F64(values) => Column::F64(&values[rows]),
            Column::U64(values) => Column::U64(&values[rows]),
            Column::I64(values) => Column::I64(&values[rows]),
            Column::Text(values) => Column::Text(&values[rows]),
            Column::Bytes(values) => Column::Bytes(&values[rows]),
            Column::Ids(integer, ids) => Column::Ids(integer, &ids[rows]),
        }
    }
}
