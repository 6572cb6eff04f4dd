//! A chosen column of any type that a job reads, as a 64-bit word for each row.

use bytes::Bytes;
use lockstep_protocol::Ids;
use parquet::basic::{Encoding, LogicalType, Type};
use parquet::schema::types::ColumnDescriptor;

use super::byte_arrays::ByteArrays;
use super::decimals::{Decimals, holds_decimals};
use super::guard::Fault;
use super::numbers::{Number, Numbers, has_halves, integer_of, is_flat, widen_half};
use super::strings::{holds_bytes, holds_strings, number_of_id};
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

/// Decodes the values of a column's pages. A null has no value. `None` means that the page is damaged.
pub(super) struct Decoder<'a> {
    stored: Stored,
    kind: CellKind<'a>,
    decimals: Option<Decimals>,
}

enum Stored {
    Numbers(Numbers),
    Arrays(ByteArrays),
}

impl<'a> Decoder<'a> {
    pub(super) fn new(column: &ColumnDescriptor, kind: CellKind<'a>) -> Self {
        let as_floats = matches!(kind, CellKind::Floats);
        let stored = match (stored_number(column), column.physical_type()) {
            (Some(number), _) => Stored::Numbers(Numbers::new(column, number, as_floats)),
            (None, Type::INT32 | Type::INT64) => Stored::Numbers(Numbers::new(column, Number::Signed, false)),
            (None, _) => Stored::Arrays(ByteArrays::new(column)),
        };
        Decoder { stored, kind, decimals: holds_decimals(column).then(|| Decimals::new(column, as_floats)) }
    }

    /// Says how to understand the words that have been read so far, unless they stand for strings.
    pub(super) fn number(&self) -> Option<Number> {
        match (&self.stored, &self.decimals) {
            (_, Some(decimals)) => Some(decimals.number()),
            (Stored::Numbers(numbers), None) => Some(numbers.number()),
            (Stored::Arrays(_), None) => matches!(self.kind, CellKind::Floats).then_some(Number::Float),
        }
    }

    pub(super) fn set_dictionary(&mut self, page: Bytes, entries: usize) -> Option<()> {
        match &mut self.stored {
            Stored::Numbers(numbers) => numbers.set_dictionary(page, entries),
            Stored::Arrays(arrays) => arrays.set_dictionary(page, entries),
        }
    }

    pub(super) fn begin_page(&mut self, page: Bytes, encoding: Encoding, rows: usize) -> Option<()> {
        match &mut self.stored {
            Stored::Numbers(numbers) => numbers.begin_page(page, encoding, rows),
            Stored::Arrays(arrays) => arrays.begin_page(page, encoding),
        }
    }

    /// Fills `into` with the page's next values.
    pub(super) fn read(&mut self, into: &mut [u64]) -> Result<(), Fault> {
        match (&mut self.stored, &self.decimals, self.kind) {
            (Stored::Numbers(numbers), None, _) => numbers.read(into),
            (Stored::Numbers(numbers), Some(decimals), _) => {
                numbers.read(into)?;
                into.iter_mut().enumerate().try_for_each(|(index, word)| {
                    let converted = decimals.word(word.cast_signed().into());
                    converted.map(|it| *word = it).map_err(|problem| Fault::Value { index, problem })
                })
            }
            (Stored::Arrays(arrays), Some(decimals), _) => arrays.read(into, |it| decimals.word_of_bytes(it)),
            (Stored::Arrays(arrays), None, kind @ (CellKind::Strings(of) | CellKind::Bytes(of))) => {
                arrays.read(into, |id| number_of_id(id, of, matches!(kind, CellKind::Bytes(_))))
            }
            (Stored::Arrays(arrays), None, _) => arrays.read(into, |half| Ok(widen_half(half).to_bits())),
        }
    }

    /// Passes over as many values as `scratch` has room for.
    pub(super) fn skip(&mut self, scratch: &mut [u64]) -> Option<()> {
        match &mut self.stored {
            Stored::Numbers(numbers) => numbers.decode(scratch),
            Stored::Arrays(arrays) => arrays.skip(scratch),
        }
    }
}
