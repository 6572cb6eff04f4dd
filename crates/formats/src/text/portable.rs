//! Lines whose ids are plain whole numbers and that have no quotes, on any processor and in any order of
//! columns. Any other line, and so every error, is left to the general parser.

use super::grammar::{Grammar, parse_each_line, parse_weight, with_sign};
use super::problem::{BadLine, MAX_LINE_BYTES};
use crate::reader::batch::Rows;
use crate::reader::columns::Columns;

/// As [`parse_each_line`] with the general parser.
pub(super) fn parse_lines(text: &[u8], grammar: &Grammar, rows: &mut Rows) -> Result<usize, BadLine> {
    let common = |text, rows: &mut _| parse_common_line(text, grammar, rows);
    parse_each_line(text, rows, common, |line, rows| grammar.parse_line(line, rows))
}

/// Returns what follows the line, if it was taken.
fn parse_common_line<'a>(text: &'a [u8], grammar: &Grammar, rows: &mut Rows) -> Option<&'a [u8]> {
    let (Columns { source: source_at, target: target_at, weight: weight_at }, delimiter) =
        (grammar.columns, grammar.dialect.delimiter);
    let (mut source, mut target, mut weight, mut width, mut rest) = (0, 0, None, 0, text);
    loop {
        if width == source_at {
            (source, rest) = id(rest)?;
        } else if Some(width) == target_at {
            (target, rest) = id(rest)?;
        } else {
            let end = rest.iter().position(|&byte| byte == delimiter || b"\t\n\r\"\0".contains(&byte))?;
            if end == 0 && delimiter == b' ' {
                return None;
            }
            if Some(width) == weight_at && end > 0 {
                weight = Some(parse_weight(&rest[..end], grammar.request.weights).ok()?);
            }
            rest = &rest[end..];
        }
        width += 1;
        match rest.split_first() {
            Some((&byte, after)) if byte == delimiter => rest = after,
            _ => break,
        }
    }
    if !grammar.widths.contains(&width) || text.len() - rest.len() >= MAX_LINE_BYTES {
        return None;
    }
    let ([b'\n', rest @ ..] | [b'\r', b'\n', rest @ ..]) = rest else { return None };
    rows.push_numbers(source, target, weight);
    Some(rest)
}

fn id(text: &[u8]) -> Option<(i128, &[u8])> {
    let has_minus = text.first() == Some(&b'-');
    let (magnitude, rest) = number(&text[usize::from(has_minus)..])?;
    Some((with_sign(has_minus, magnitude)?, rest))
}

/// The value of up to 20 leading digits, if there are any and it fits, and what follows them.
pub(super) fn number(text: &[u8]) -> Option<(u64, &[u8])> {
    let (mut value, mut digits) = (0u64, 0);
    for digit in text.iter().take(20).map(|byte| byte.wrapping_sub(b'0')).take_while(|&digit| digit < 10) {
        value = value.checked_mul(10)?.checked_add(digit.into())?;
        digits += 1;
    }
    (digits > 0).then(|| (value, &text[digits..]))
}
