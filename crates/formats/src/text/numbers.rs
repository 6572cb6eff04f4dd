//! Numbers in text. A whole number is never rounded on its way to an integer, however it is spelled.

use lockstep_program::{Number, NumberKind};

use super::problem::excerpt;

const MOST_SHORT_DIGITS: usize = 5;

/// Returns the number in a cell. A float that is too large to show whether it was rounded is given as the integer that
/// its digits say, if they say one.
pub(super) fn parse_value(cell: &[u8]) -> Option<Number> {
    let text = str::from_utf8(cell.trim_ascii()).ok()?;
    if let Some(integer) = text.parse().ok().and_then(Number::of_integer) {
        return Some(integer);
    }
    let float: f64 = text.parse().ok()?;
    let integer =
        (float.abs() >= Number::ALL_WHOLE_FROM).then(|| as_whole(text).and_then(Number::of_integer));
    Some(integer.flatten().unwrap_or(Number::F64(float)))
}

/// Returns the word that keeps a cell as this `kind`.
pub(super) fn parse_word(cell: &[u8], kind: NumberKind) -> Result<u64, String> {
    match parse_value(cell) {
        None => Err(format!("{:?} is not a number, as a property must be", excerpt(cell))),
        Some(Number::F64(_))
            if kind != NumberKind::F64 && as_whole(&String::from_utf8_lossy(cell.trim_ascii())).is_none() =>
        {
            Err(format!("{} is not a whole number", excerpt(cell)))
        }
        Some(number) => kind.word_of(number),
    }
}

/// Returns an id that has an exponent, unless its writer may have rounded it.
///
/// NumPy writes every digit, as in `5.000000000000000000e+00`. R writes `1e+05` where that is exact and shorter than the
/// digits. A spreadsheet's `1.2E+11` and the six digits of C's `1.23457e+11` are rounded, but `1.001E+03` is not.
pub(super) fn id_with_exponent(cell: &[u8]) -> Option<i128> {
    with_exponent(cell, MOST_SHORT_DIGITS)
}

/// Returns an id such as `12.0`, as pandas writes one that has been a float. `12.000` may be twelve thousand.
pub(super) fn id_with_point(cell: &[u8]) -> Option<i128> {
    let (whole, zeros) = str::from_utf8(cell).ok()?.split_once('.')?;
    let may_be_thousands = zeros.len() == 3 && whole.trim_start_matches('-').len() <= 3;
    let is_whole = !zeros.is_empty() && zeros.bytes().all(|byte| byte == b'0') && !whole.starts_with('+');
    whole.parse().ok().filter(|&id| is_whole && !may_be_thousands && fits_a_float(id))
}

/// Whether this is how some writer spells a whole number that it has held as a float. A hash such as `12e45` is not.
pub(super) fn is_a_whole_float(text: &str) -> bool {
    text.contains(['.', '+']) && !text.starts_with('+') && as_whole(text.trim_ascii()).is_some()
}

/// Whether no other whole number is rounded to this one as a float.
fn fits_a_float(id: i128) -> bool {
    id.unsigned_abs() < 1 << f64::MANTISSA_DIGITS
}

/// Whether the `cell` of a valid id leaves out some digits, as R's form does.
pub(super) fn is_short(cell: &[u8]) -> bool {
    cell.contains(&b'e') && with_exponent(cell, 0).is_none()
}

fn with_exponent(cell: &[u8], most_short_digits: usize) -> Option<i128> {
    let text = str::from_utf8(cell).ok()?;
    let magnitude = text.strip_prefix('-').unwrap_or(text);
    let (mantissa, exponent) = magnitude.split_once("e+").or(magnitude.split_once("E+"))?;
    let (written, needed) =
        (mantissa.bytes().filter(u8::is_ascii_digit).count(), usize::from(exponent.parse::<u8>().ok()?) + 1);
    let is_exact = matches!(mantissa.as_bytes(), [b'0'..=b'9'] | [b'0'..=b'9', b'.', ..])
        && (written >= needed
            || !text.contains('E')
                && written <= most_short_digits
                && magnitude.len() < needed
                && !mantissa.ends_with('0'));
    as_whole(text).filter(|&id| is_exact && fits_a_float(id))
}

/// Returns the whole number that a decimal stands for exactly, if it does.
fn as_whole(text: &str) -> Option<i128> {
    text.parse::<f64>().ok()?;
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = [whole, fraction].concat();
    let significant = digits.trim_end_matches('0');
    if significant.trim_start_matches(['-', '+']).is_empty() {
        return Some(0);
    }
    let zeros = i64::from(exponent.parse::<i32>().ok()?) + whole.len() as i64 - significant.len() as i64;
    significant.parse::<i128>().ok()?.checked_mul(10i128.checked_pow(zeros.try_into().ok()?)?)
}
