//! A chosen column of any type that a job reads, as a 64-bit word for each row.

use lockstep_protocol::Ids;
use parquet::basic::Type;
use parquet::errors::Result;
use parquet::file::metadata::RowGroupMetaData;
use parquet::schema::types::ColumnDescriptor;

use super::column::{Column, Fault, Nulls};
use super::decimals::{Decimals, holds_decimals};
use super::numbers::{Number, Numbers, integer_of};
use super::strings::{Strings, holds_bytes, holds_strings};
use super::window::Window;
use crate::reader::batch::NumberOf;

/// What a column's values are turned into.
#[derive(Clone, Copy)]
pub(crate) enum Kind<'a> {
    /// Each word is a whole number modulo 2^64.
    Integers,
    /// Each word has the bits of an `f64`.
    Floats,
    /// Each word is the number of a string id.
    Strings(NumberOf<'a>),
    /// Each word is the number of a binary id.
    Bytes(NumberOf<'a>),
}

impl<'a> Kind<'a> {
    /// Returns the kind for a column of such `ids`, and what the column must hold in words.
    pub(super) fn of_ids(ids: Ids, strings: Option<NumberOf<'a>>) -> (Self, &'static str) {
        match strings {
            None => (Kind::Integers, "integers"),
            Some(number_of) if ids == Ids::Binary => (Kind::Bytes(number_of), "raw bytes"),
            Some(number_of) => (Kind::Strings(number_of), "strings"),
        }
    }

    pub(super) fn suits(self, column: &ColumnDescriptor) -> bool {
        match self {
            Kind::Integers => integer_of(column).is_some() || holds_decimals(column),
            Kind::Floats => Number::of(column).is_some() || holds_decimals(column),
            Kind::Strings(_) => holds_strings(column),
            Kind::Bytes(_) => holds_bytes(column),
        }
    }

    /// Gives the kind that keeps a column's numbers as they are. A 32-bit float has too few digits to start from.
    pub(super) fn of_initial_values(column: &ColumnDescriptor) -> Option<Self> {
        let has_fractions = holds_decimals(column) && column.type_scale() > 0;
        let kind = if Kind::Integers.suits(column) && !has_fractions { Kind::Integers } else { Kind::Floats };
        (kind.suits(column) && column.physical_type() != Type::FLOAT).then_some(kind)
    }
}

pub(super) enum Cells<'a> {
    Numbers(Column<Numbers>),
    Decimals(Column<Decimals>),
    Strings(Column<Strings<'a>>),
}

impl<'a> Cells<'a> {
    /// `kind` must suit the column at `index`.
    pub(super) fn open(file: Window, group: &RowGroupMetaData, index: usize, kind: Kind<'a>) -> Result<Self> {
        let (column, as_floats) = (group.column(index).column_descr(), matches!(kind, Kind::Floats));
        match (kind, Number::of(column)) {
            (Kind::Strings(number_of) | Kind::Bytes(number_of), _) => {
                let strings = Strings::new(column, number_of, matches!(kind, Kind::Bytes(_)));
                Column::open(file, group, index, strings).map(Cells::Strings)
            }
            (_, Some(number)) => {
                Column::open(file, group, index, Numbers::new(column, number, as_floats)).map(Cells::Numbers)
            }
            (_, None) => {
                Column::open(file, group, index, Decimals::new(column, as_floats)).map(Cells::Decimals)
            }
        }
    }

    pub(super) fn skip(&mut self, rows: usize) -> Result<(), Fault> {
        match self {
            Cells::Numbers(column) => column.skip(rows),
            Cells::Decimals(column) => column.skip(rows),
            Cells::Strings(column) => column.skip(rows),
        }
    }

    /// Gives the words of the next `rows`, and which kind of number they are, unless they stand for strings.
    pub(super) fn next(&mut self, rows: usize, nulls: Nulls) -> Result<(&[u64], Option<Number>), Fault> {
        match self {
            Cells::Numbers(column) => column.next(rows, nulls).map(|(words, it)| (words, Some(it.number()))),
            Cells::Decimals(column) => column.next(rows, nulls).map(|(words, it)| (words, Some(it.number()))),
            Cells::Strings(column) => column.next(rows, nulls).map(|(words, _)| (words, None)),
        }
    }
}
