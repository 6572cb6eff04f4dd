//! Columns of decimals, in which data warehouses export every number.
//!
//! A decimal is a signed integer, divided by ten to the power of the column's scale. Parquet stores that integer in
//! 32 or 64 bits, or as big-endian bytes.

use std::cell::Cell;

use parquet::basic::ConvertedType;
use parquet::schema::types::ColumnDescriptor;

use super::numbers::{Number, is_flat};

/// Ten to this power is the greatest that 128 bits hold.
const GREATEST_SCALE: i32 = 38;

pub(super) fn holds_decimals(column: &ColumnDescriptor) -> bool {
    is_flat(column)
        && column.converted_type() == ConvertedType::DECIMAL
        && (0..=GREATEST_SCALE).contains(&column.type_scale())
}

/// Turns a decimal into the bits of the nearest `f64`, or else into the whole number modulo 2^64.
pub(super) struct Decimals {
    scale: u32,
    /// This is ten to the power of `scale`.
    divisor: i128,
    gives_floats: bool,
    /// A whole number that needs the top bit has shown what that bit means in this column, if this is set.
    top_bit: Cell<Option<Number>>,
}

impl Decimals {
    pub(super) fn new(column: &ColumnDescriptor, gives_floats: bool) -> Decimals {
        let scale = column.type_scale().cast_unsigned();
        Decimals { scale, divisor: 10i128.pow(scale), gives_floats, top_bit: Cell::new(None) }
    }

    /// Says how to understand the words that it has given so far.
    pub(super) fn number(&self) -> Number {
        if self.gives_floats { Number::Float } else { self.top_bit.get().unwrap_or(Number::Signed) }
    }

    pub(super) fn word_of_bytes(&self, bytes: &[u8]) -> Result<u64, String> {
        self.word(from_big_endian(bytes).ok_or("the decimal has over 38 digits; cast the column")?)
    }

    pub(super) fn word(&self, unscaled: i128) -> Result<u64, String> {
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
