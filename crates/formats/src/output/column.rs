//! The columns that a part can have.

use lockstep_program::{Cell, CellType};
use lockstep_protocol::Holds;
use parquet::basic::{LogicalType, Type as PhysicalType};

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
    /// Unless its ids are integers, each is given as a [`Cell::Text`].
    Nested(&'static CellType, IdKind, &'a [Cell]),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnKind {
    F64,
    Plain(IdKind),
    Nested(&'static CellType, IdKind),
}

/// The type of a column of integers or strings, or of the ids within a nested column.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IdKind {
    Integer(Integer),
    Text,
    Bytes,
}

impl ColumnKind {
    pub const U64: ColumnKind = ColumnKind::Plain(IdKind::Integer(Integer::U64));
}

impl IdKind {
    pub(super) fn parquet_types(self) -> (PhysicalType, Option<LogicalType>) {
        match self {
            IdKind::Integer(Integer::I64) => (PhysicalType::INT64, None),
            IdKind::Integer(integer) => (
                if integer.bits() == 64 { PhysicalType::INT64 } else { PhysicalType::INT32 },
                Some(LogicalType::integer(integer.bits() as i8, integer.is_signed())),
            ),
            IdKind::Text => (PhysicalType::BYTE_ARRAY, Some(LogicalType::String)),
            IdKind::Bytes => (PhysicalType::BYTE_ARRAY, None),
        }
    }
}

impl<'a> Column<'a> {
    pub fn kind(self) -> ColumnKind {
        self.shape().0
    }

    pub(super) fn shape(self) -> (ColumnKind, usize) {
        match self {
            Column::F64(values) => (ColumnKind::F64, values.len()),
            Column::U64(values) => (ColumnKind::U64, values.len()),
            Column::I64(values) => (ColumnKind::Plain(IdKind::Integer(Integer::I64)), values.len()),
            Column::Text(values) => (ColumnKind::Plain(IdKind::Text), values.len()),
            Column::Bytes(values) => (ColumnKind::Plain(IdKind::Bytes), values.len()),
            Column::Ids(integer, ids) => (ColumnKind::Plain(IdKind::Integer(integer)), ids.len()),
            Column::Nested(of, ids, cells) => (ColumnKind::Nested(of, ids), cells.len()),
        }
    }
}

/// Describes a column.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub name: &'static str,
    pub kind: ColumnKind,
    /// If there is one, each row has a list of so many entries. It is at least 1.
    pub list_length: Option<usize>,
}

impl Head {
    pub fn new(name: &'static str, kind: ColumnKind) -> Head {
        Head { name, kind, list_length: None }
    }

    pub(super) fn holds(&self) -> Holds {
        let of_ids = |ids| match ids {
            IdKind::Integer(_) => Holds::Integers,
            IdKind::Text => Holds::Strings,
            IdKind::Bytes => Holds::Bytes,
        };
        match self.kind {
            _ if self.list_length.is_some() => Holds::Other,
            ColumnKind::F64 => Holds::Floats,
            ColumnKind::Plain(kind) => of_ids(kind),
            ColumnKind::Nested(of, ids) => match if let CellType::Optional(it) = of { it } else { of } {
                CellType::F64 => Holds::Floats,
                CellType::I64 => Holds::Integers,
                CellType::Text => Holds::Strings,
                CellType::Bytes => Holds::Bytes,
                CellType::Id => of_ids(ids),
                _ => Holds::Other,
            },
        }
    }

    /// Returns how many entries each row has in this column.
    pub(super) fn entries(&self) -> usize {
        self.list_length.unwrap_or(1)
    }
}
