//! Lines of plain whole numbers, on any processor, and for lists of vertices. Any other line, and so
//! every error, is left to the general parser.

use super::grammar::{BadLine, Grammar, with_sign};
use crate::reader::batch::Rows;

/// As [`Grammar::parse_lines`], for rows in the leading columns.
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
    let (source, mut rest) = id(text)?;
    let (mut target, mut weight) = (0, None);
    if grammar.columns.target.is_some() {
        let [separator @ (b'\t' | b' ' | b','), after @ ..] = rest else { return None };
        (target, rest) = id(after)?;
        if let Some(after) = rest.strip_prefix(&[*separator]) {
            let third;
            (third, rest) = number(after)?;
            weight = grammar.columns.weight.map(|_| third as f64);
        }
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
