//! Lines of plain whole numbers, on any processor, and for lists of vertices. Any other line, and so
//! every error, is left to the general parser.

use super::grammar::{BadLine, Grammar};
use crate::reader::batch::Rows;

/// As [`parse_each_line`](super::grammar::parse_each_line) with the general parser, for rows in the leading columns.
pub(super) fn parse_lines(text: &[u8], grammar: &Grammar, rows: &mut Rows) -> Result<usize, BadLine> {
    let mut rest = text;
    while !rest.is_empty() && !rows.is_full() {
        let start = text.len() - rest.len();
        rest = match parse_common_line(rest, grammar, rows) {
            Some(rest) => rest,
            None => {
                let end = memchr::memchr(b'\n', rest).expect("every line ends in a newline");
                grammar.parse_line(&rest[..end], rows).map_err(|problem| BadLine { start, problem })?;
                &rest[end + 1..]
            }
        };
    }
    Ok(text.len() - rest.len())
}

/// Returns what follows the line, if it was taken.
fn parse_common_line<'a>(text: &'a [u8], grammar: &Grammar, rows: &mut Rows) -> Option<&'a [u8]> {
    let (source, mut rest) = number(text)?;
    let (mut target, mut weight, mut width) = (0, None, 1);
    if grammar.columns.target.is_some() {
        let delimiter = [grammar.dialect.delimiter];
        (target, rest) = number(rest.strip_prefix(&delimiter)?)?;
        width = 2;
        while let Some(after) = rest.strip_prefix(&delimiter) {
            let further;
            (further, rest) = number(after)?;
            if grammar.columns.weight == Some(width) {
                weight = Some(further as f64);
            }
            width += 1;
        }
    }
    if !grammar.widths.contains(&width) {
        return None;
    }
    let ([b'\n', rest @ ..] | [b'\r', b'\n', rest @ ..]) = rest else { return None };
    rows.push(source, target, weight);
    Some(rest)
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
