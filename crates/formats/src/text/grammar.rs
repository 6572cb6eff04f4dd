//! The general parser, which defines what every line means. Faster routes must agree with it.

use super::fields::{Delimiter, as_text};
use crate::reader::batch::{Rows, Weights, check_weight};
use crate::reader::columns::{Columns, Request};

pub(super) const MAX_LINE_BYTES: usize = 1 << 20;
const MAX_EXCERPT_BYTES: usize = 60;

#[derive(Debug, PartialEq, thiserror::Error)]
pub(super) enum Problem {
    #[error(
        "{0:?} is not a vertex id; ids are whole numbers separated by tabs, commas or spaces. \
         If this line is a header, pass --header; if it is a comment, start it with #; \
         if the file is DIMACS, end its name in .gr; if the ids are strings, pass --ids string"
    )]
    NotAnId(String),
    #[error(
        "the id {0} is out of range; ids run from -2^63 to 2^64 - 1, so renumber the vertices or pass --ids string"
    )]
    IdOutOfRange(String),
    #[error("{0:?} is not a vertex id; write ids as whole numbers, without a plus, a point or an exponent")]
    FractionalId(String),
    #[error(
        "{0:?} has too few columns; an edge needs a source and a target, separated by a tab, comma or space"
    )]
    TooFewColumns(String),
    #[error("the weight {0:?} {1}")]
    Weight(String, &'static str),
    #[error("{0}")]
    Columns(String),
    #[error("--columns needs a header that names the columns, and this is none; add one, or pass --header")]
    NoHeader,
    #[error(
        "the line is longer than {MAX_LINE_BYTES} bytes; check that this is a list with one row on each line"
    )]
    TooLong,
    #[error("there is a carriage return inside the line; end lines with LF or CRLF")]
    CarriageReturn,
    #[error("this is not text; the input must be Parquet, or UTF-8 text that is plain, gzip or zstd")]
    NotText,
    #[error("{0:?} has an empty id; correct or remove the line")]
    EmptyId(String),
    #[error("{0:?} has a stray quote; double the quotes inside a quoted id, and keep each row on one line")]
    StrayQuote(String),
    #[error(
        "{0:?} has more columns than expected; separate ids that hold commas or spaces by tabs, or quote \
         them in CSV. If the file has other columns, name them in a header and pass --header"
    )]
    TooManyColumns(String),
    #[error(transparent)]
    Declared(#[from] super::declared::Problem),
}

#[derive(Debug, PartialEq)]
pub(super) struct BadLine {
    pub(super) start: usize,
    pub(super) problem: Problem,
}

/// How to read the rows of one file.
pub(super) struct Grammar {
    pub(super) columns: Columns,
    pub(super) weights: Weights,
    /// The header's, when other columns must be counted past. Otherwise each line shows its own.
    delimiter: Option<Delimiter>,
}

impl Grammar {
    pub(super) fn without_header(request: &Request) -> Result<Grammar, Problem> {
        if !request.names.is_empty() {
            return Err(Problem::NoHeader);
        }
        Ok(Grammar { columns: request.by_position(), weights: request.weights, delimiter: None })
    }

    pub(super) fn from_header(line: &[u8], request: &Request) -> Result<Grammar, Problem> {
        let delimiter = Delimiter::of_header(line);
        let names: Vec<_> = delimiter.fields(line).map(String::from_utf8_lossy).collect();
        let mut names: Vec<&str> = names.iter().map(AsRef::as_ref).collect();
        if names.len() == 2 && request.names.is_empty() {
            // A third field is a weight even if the header does not name it.
            names.push("");
        }
        let columns = request.by_name(&names).map_err(Problem::Columns)?;
        let delimiter = (!columns.are_leading()).then_some(delimiter);
        Ok(Grammar { columns, weights: request.weights, delimiter })
    }

    /// Parses the whole lines of `text` until `rows` is full, and returns the bytes that they took.
    pub(super) fn parse_lines(&self, text: &[u8], rows: &mut Rows) -> Result<usize, BadLine> {
        let mut start = 0;
        for end in memchr::memchr_iter(b'\n', text) {
            if rows.is_full() {
                break;
            }
            self.parse_line(&text[start..end], rows).map_err(|problem| BadLine { start, problem })?;
            start = end + 1;
        }
        Ok(start)
    }

    /// `line` comes without its newline.
    pub(super) fn parse_line(&self, line: &[u8], rows: &mut Rows) -> Result<(), Problem> {
        let Some(line) = significant(line)? else { return Ok(()) };
        let Columns { source, target, weight } = self.columns;
        let wanted = [Some(source), target, weight];
        let last = source.max(target.max(weight).unwrap_or(0));
        let mut found = [None; 3];
        let delimiter = self.delimiter.unwrap_or_else(|| Delimiter::of_row(line));
        for (column, field) in delimiter.fields(line).take(last + 1).enumerate() {
            for (found, wanted) in found.iter_mut().zip(wanted) {
                if wanted == Some(column) {
                    *found = Some(field);
                }
            }
        }
        let id = |field: Option<&[u8]>| parse_id(field.ok_or_else(|| Problem::TooFewColumns(excerpt(line)))?);
        let source = id(found[0])?;
        let target = if target.is_some() { id(found[1])? } else { 0 };
        let weight =
            found[2].filter(|field| !field.is_empty()).map(|field| parse_weight(field, self.weights));
        rows.push_numbers(source, target, weight.transpose()?);
        Ok(())
    }
}

pub(super) fn parse_weight(field: &[u8], weights: Weights) -> Result<f64, Problem> {
    let weight = str::from_utf8(field).ok().and_then(|text| text.parse().ok());
    check_weight(weight.unwrap_or(f64::NAN), weights).map_err(|fault| Problem::Weight(excerpt(field), fault))
}

/// The line without its trailing blanks, or `None` if it is blank or a comment.
pub(super) fn significant(line: &[u8]) -> Result<Option<&[u8]>, Problem> {
    if line.len() > MAX_LINE_BYTES {
        return Err(Problem::TooLong);
    }
    let line = line.trim_ascii_end();
    // In a file whose lines end in a bare CR, all edges but the first would pass for further columns.
    if line.contains(&b'\r') {
        return Err(Problem::CarriageReturn);
    }
    Ok(match line.trim_ascii_start() {
        [] | [b'#' | b'%', ..] => None,
        _ => Some(line),
    })
}

pub(super) fn parse_id(field: &[u8]) -> Result<i128, Problem> {
    let append_digit = |id: u64, byte: &u8| {
        let digit = byte.wrapping_sub(b'0');
        if digit < 10 { id.checked_mul(10)?.checked_add(u64::from(digit)) } else { None }
    };
    let digits = field.strip_prefix(b"-").unwrap_or(field);
    let magnitude = digits.iter().try_fold(0, append_digit).filter(|_| !digits.is_empty());
    magnitude.and_then(|it| with_sign(digits.len() < field.len(), it)).ok_or_else(|| why_not_an_id(field))
}

/// `None` below -2^63.
#[inline]
pub(super) fn with_sign(has_minus: bool, magnitude: u64) -> Option<i128> {
    let number = if has_minus { -i128::from(magnitude) } else { magnitude.into() };
    (number >= i64::MIN.into()).then_some(number)
}

#[cold]
fn why_not_an_id(field: &[u8]) -> Problem {
    let Some(text) = as_text(field) else { return Problem::NotText };
    if text.parse::<f64>().is_err() {
        Problem::NotAnId(excerpt(field))
    } else if text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
        Problem::IdOutOfRange(excerpt(field))
    } else {
        Problem::FractionalId(excerpt(field))
    }
}

pub(super) fn excerpt(text: &[u8]) -> String {
    let shown = String::from_utf8_lossy(&text[..text.len().min(MAX_EXCERPT_BYTES)]);
    if text.len() > MAX_EXCERPT_BYTES { format!("{shown}…") } else { shown.into_owned() }
}
