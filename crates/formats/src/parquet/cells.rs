//! A chosen column of any type that a job reads, as a 64-bit word for each row.

use lockstep_protocol::Ids;
use parquet::basic::{LogicalType, Type};
use parquet::errors::Result;
use parquet::file::metadata::RowGroupMetaData;
use parquet::schema::types::ColumnDescriptor;

use super::byte_arrays::ByteArrays;
use super::column::{ColumnReader, Fault, Nulls, is_flat};
use super::decimals::{Decimals, holds_decimals};
use super::halves::{Halves, has_halves};
use super::numbers::{Number, Numbers, integer_of};
use super::strings::{Strings, holds_bytes, holds_strings};
use super::window::Window;
use crate::reader::batch::NumberOf;

/// What a column's values are turned into.
#[derive(Clone, Copy)]
pub(crate) enum CellKind<'a> {
    /// Each word is a whole number modulo 2^64.
    Integers,
    /// Each word has the bits of an `f64`.
    Floats,
    /// Each word is the number of a string id.
    Strings(NumberOf<'a>),
    /// Each word is the number of a binary id.
    Bytes(NumberOf<'a>),
}

impl<'a> CellKind<'a> {
    /// Returns the kind for a column of such `ids`, and what the column must hold in words.
    pub(super) fn of_ids(ids: Ids, strings: Option<NumberOf<'a>>) -> (Self, &'static str) {
        match strings {
            None => (CellKind::Integers, "integers"),
            Some(number_of) if ids == Ids::Binary => (CellKind::Bytes(number_of), "raw bytes"),
            Some(number_of) => (CellKind::Strings(number_of), "strings"),
        }
    }

    pub(super) fn suits(self, column: &ColumnDescriptor) -> bool {
        match self {
            CellKind::Integers => integer_of(column).is_some() || holds_decimals(column),
            CellKind::Floats => {
                stored_number(column).is_some()
                    || holds_decimals(column)
                    || is_flat(column) && has_halves(column)
            }
            CellKind::Strings(_) => holds_strings(column),
            CellKind::Bytes(_) => holds_bytes(column),
        }
    }

    /// Returns the kind that keeps a column's numbers as they are. A 32-bit float has too few digits to start from.
    pub(super) fn of_initial_values(column: &ColumnDescriptor) -> Option<Self> {
        let has_fractions = holds_decimals(column) && column.type_scale() > 0;
        let kind = if CellKind::Integers.suits(column) && !has_fractions {
            CellKind::Integers
        } else {
            CellKind::Floats
        };
        (kind.suits(column) && column.physical_type() != Type::FLOAT && !has_halves(column)).then_some(kind)
    }
}

/// A writer that has seen only nulls gives their column no type. It has no values, so any will do.
fn stored_number(column: &ColumnDescriptor) -> Option<Number> {
    let has_only_nulls = is_flat(column) && column.logical_type_ref() == Some(&LogicalType::Unknown);
    Number::of(column).or(has_only_nulls.then_some(Number::Signed))
}

pub(super) enum Cells<'a> {
    Halves(ColumnReader<Halves>),
    Numbers(ColumnReader<Numbers>),
    Decimals(ColumnReader<Decimals>),
    Strings(ColumnReader<Strings<'a>>),
}

impl<'a> Cells<'a> {
    /// `kind` must suit the column at `index`.
    pub(super) fn open(
        file: Window,
        group: &RowGroupMetaData,
        index: usize,
        kind: CellKind<'a>,
    ) -> Result<Self> {
        let (column, as_floats) = (group.column(index).column_descr(), matches!(kind, CellKind::Floats));
        match (kind, stored_number(column)) {
            (CellKind::Strings(number_of) | CellKind::Bytes(number_of), _) => {
                let strings = Strings::new(column, number_of, matches!(kind, CellKind::Bytes(_)));
                ColumnReader::open(file, group, index, strings).map(Cells::Strings)
            }
            (_, Some(number)) => {
                ColumnReader::open(file, group, index, Numbers::new(column, number, as_floats))
                    .map(Cells::Numbers)
            }
            (_, None) if has_halves(column) => {
                ColumnReader::open(file, group, index, Halves(ByteArrays::new(column))).map(Cells::Halves)
            }
            (_, None) => {
                ColumnReader::open(file, group, index, Decimals::new(column, as_floats)).map(Cells::Decimals)
            }
        }
    }

    pub(super) fn skip(&mut self, rows: usize) -> Result<(), Fault> {
        match self {
            Cells::Numbers(column) => column.skip(rows),
            Cells::Decimals(column) => column.skip(rows),
            Cells::Halves(column) => column.skip(rows),
            Cells::Strings(column) => column.skip(rows),
        }
    }

    /// Returns the words of the next `rows`, and which kind of number they are, unless they stand for strings.
    pub(super) fn next(&mut self, rows: usize, nulls: Nulls) -> Result<(&[u64], Option<Number>), Fault> {
        match self {
            Cells::Numbers(column) => column.next(rows, nulls).map(|(words, it)| (words, Some(it.number()))),
            Cells::Decimals(column) => column.next(rows, nulls).map(|(words, it)| (words, Some(it.number()))),
            Cells::Halves(column) => column.next(rows, nulls).map(|(words, _)| (words, Some(Number::Float))),
            Cells::Strings(column) => column.next(rows, nulls).map(|(words, _)| (words, None)),
        }
    }
}
