//! Columns of decimals, in which data warehouses export every number.
//!
//! A decimal is a signed integer, divided by ten to the power of the column's scale. Parquet stores that integer in
//! 32 or 64 bits, or as big-endian bytes.

use std::cell::Cell;

use bytes::Bytes;
use parquet::basic::{ConvertedType, Encoding, Type};
use parquet::schema::types::ColumnDescriptor;

use super::byte_arrays::ByteArrays;
use super::column::{Fault, ValueDecoder, is_flat};
use super::numbers::{Number, Numbers};

/// Ten to this power is the greatest that 128 bits hold.
const GREATEST_SCALE: i32 = 38;

pub(super) fn holds_decimals(column: &ColumnDescriptor) -> bool {
    is_flat(column)
        && column.converted_type() == ConvertedType::DECIMAL
        && (0..=GREATEST_SCALE).contains(&column.type_scale())
}

pub(super) struct Decimals {
    stored: StoredDecimals,
    conversion: Conversion,
}

enum StoredDecimals {
    Integers(Numbers),
    Bytes(ByteArrays),
}

struct Conversion {
    scale: u32,
    /// This is ten to the power of `scale`.
    divisor: i128,
    gives_floats: bool,
    /// A whole number that needs the top bit has shown what that bit means in this column, if this is set.
    top_bit: Cell<Option<Number>>,
}

impl Decimals {
    /// Returns the bits of the nearest `f64`, or else the whole number modulo 2^64.
    pub(super) fn new(column: &ColumnDescriptor, gives_floats: bool) -> Decimals {
        let stored = match column.physical_type() {
            Type::INT32 | Type::INT64 => {
                StoredDecimals::Integers(Numbers::new(column, Number::Signed, false))
            }
            _ => StoredDecimals::Bytes(ByteArrays::new(column)),
        };
        let scale = column.type_scale().cast_unsigned();
        let conversion =
            Conversion { scale, divisor: 10i128.pow(scale), gives_floats, top_bit: Cell::new(None) };
        Decimals { stored, conversion }
    }

    /// Says how to understand the words that have been read so far.
    pub(super) fn number(&self) -> Number {
        let Conversion { gives_floats, top_bit, .. } = &self.conversion;
        if *gives_floats { Number::Float } else { top_bit.get().unwrap_or(Number::Signed) }
    }
}

impl Conversion {
    fn word(&self, unscaled: i128) -> Result<u64, String> {
        if self.gives_floats {
            return Ok(self.float(unscaled).to_bits());
        }
        if self.scale > 0 && unscaled % self.divisor != 0 {
            return Err(format!("{} is not a whole number; correct or remove the row", self.float(unscaled)));
        }
        let whole = if self.scale > 0 { unscaled / self.divisor } else { unscaled };
        let kind = match (i64::try_from(whole), u64::try_from(whole)) {
            (Ok(_), Ok(word)) => return Ok(word),
            (Ok(_), Err(_)) => Number::Signed,
            (Err(_), Ok(_)) => Number::Unsigned,
            (Err(_), Err(_)) => return Err(format!("{whole} does not fit in 64 bits; {AS_STRINGS}")),
        };
        match self.top_bit.replace(Some(kind)) {
            Some(earlier) if earlier != kind => Err(format!(
                "no 64-bit type holds both negative numbers and those from 2^63 on; {AS_STRINGS}"
            )),
            _ => Ok(whole as u64),
        }
    }

    /// Returns the same float as the decimal's text would.
    fn float(&self, unscaled: i128) -> f64 {
        // A division rounds correctly if both operands are exact (Clinger, 1990).
        if unscaled.unsigned_abs() <= 1 << f64::MANTISSA_DIGITS && self.scale <= 22 {
            return unscaled as f64 / self.divisor as f64;
        }
        format!("{unscaled}e-{}", self.scale).parse().expect("this is the text of a float")
    }
}

const AS_STRINGS: &str = "if these are ids, cast them to strings and pass --ids string";

/// Returns `None` if there are no bytes, or the number needs more than 128 bits.
fn from_big_endian(bytes: &[u8]) -> Option<i128> {
    if let Ok(bytes) = bytes.try_into() {
        return Some(i128::from_be_bytes(bytes));
    }
    let (first, rest) = bytes.split_first()?;
    rest.iter().try_fold(i128::from(first.cast_signed()), |high, &low| {
        Some(high.checked_mul(256)? | i128::from(low))
    })
}

impl ValueDecoder for Decimals {
    fn set_dictionary(&mut self, page: Bytes, entries: usize) -> Option<()> {
        match &mut self.stored {
            StoredDecimals::Integers(integers) => integers.set_dictionary(page, entries),
            StoredDecimals::Bytes(arrays) => arrays.set_dictionary(page, entries),
        }
    }

    fn begin_page(&mut self, page: Bytes, encoding: Encoding, rows: usize) -> Option<()> {
        match &mut self.stored {
            StoredDecimals::Integers(integers) => integers.begin_page(page, encoding, rows),
            StoredDecimals::Bytes(arrays) => arrays.begin_page(page, encoding),
        }
    }

    fn read(&mut self, into: &mut [u64]) -> Result<(), Fault> {
        match &mut self.stored {
            StoredDecimals::Integers(integers) => {
                integers.read(into)?;
                into.iter_mut().enumerate().try_for_each(|(index, word)| {
                    let converted = self.conversion.word(word.cast_signed().into());
                    converted.map(|it| *word = it).map_err(|problem| Fault::Value { index, problem })
                })
            }
            StoredDecimals::Bytes(arrays) => arrays.read(into, |bytes| {
                let unscaled =
                    from_big_endian(bytes).ok_or("the decimal has over 38 digits; cast the column")?;
                self.conversion.word(unscaled)
            }),
        }
    }

    fn skip(&mut self, scratch: &mut [u64]) -> Option<()> {
        match &mut self.stored {
            StoredDecimals::Integers(integers) => integers.skip(scratch),
            StoredDecimals::Bytes(arrays) => arrays.skip(scratch),
        }
    }
}
