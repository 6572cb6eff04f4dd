//! Delimited text, plain or compressed.
//!
//! A line belongs to the split that holds its first byte. Every split looks at the top of the file for
//! a header, so all agree on where the rows begin and what their columns are.

mod advice;
mod comments;
pub(crate) mod declared;
mod fastest;
mod fields;
mod first_row;
mod grammar;
mod lines;
mod portable;
mod problem;
mod stream;
mod strings;
mod top;

use std::mem::take;
use std::ops::{ControlFlow, Range};

pub(crate) use self::lines::BYTE_ORDER_MARK;
use self::problem::{BadLine, LineProblem, excerpt};
use lockstep_program::Number;

use self::grammar::{Grammar, parse_each_line, parse_id};
use self::lines::{Lines, Stop, starting_by};
use self::stream::Stream;
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::reader::batch::{Content, NumberOf, Rows, Sink, TakeRow};
use crate::reader::columns::Request;
use crate::{Error, Result};

/// Options are tried on this much of a refused file before they are advised.
const TRIAL_BYTES: usize = 64 << 10;

/// Reads the lines that start in `range`. `first_bytes` is a prefix of the file.
pub(crate) fn read_plain(
    file: &InputFile,
    first_bytes: Vec<u8>,
    range: Range<u64>,
    request: &Request,
    strings: Option<NumberOf<'_>>,
    sink: &mut Sink<'_>,
) -> Result<()> {
    if range.is_empty() {
        return Ok(());
    }
    let read = || {
        let mut lines = lines_from_top(file, first_bytes, &range);
        let Some(parse) = parser(&mut lines, range.end, file, request, strings)? else { return Ok(()) };
        skip_to(&mut lines, file, &range)?;
        read_rows(&mut lines, range.end, content_of(request), parse, sink).map(drop)
    };
    read().map_err(|stop| advise(stop, file, Encoding::Plain, request))
}

pub(crate) fn read_compressed(
    file: &InputFile,
    encoding: Encoding,
    first_bytes: Vec<u8>,
    request: &Request,
    strings: Option<NumberOf<'_>>,
    sink: &mut Sink<'_>,
) -> Result<()> {
    let read = || {
        let mut lines = Lines::new(Stream::whole(file, encoding, first_bytes)?, 0, Vec::new());
        let Some(parse) = parser(&mut lines, u64::MAX, file, request, strings)? else { return Ok(()) };
        read_rows(&mut lines, u64::MAX, content_of(request), parse, sink).map(drop)
    };
    read().map_err(|stop| advise(stop, file, encoding, request))
}

/// As [`read_rows`] takes it. It is called once for thousands of lines.
type Parser<'a> = Box<dyn Fn(&[u8], &mut Rows) -> Result<usize, BadLine> + 'a>;

/// Passes over what comes before the first row. `None` means that no row starts before `end`.
fn parser<'a>(
    lines: &mut Lines<'_>,
    end: u64,
    file: &'a InputFile,
    request: &'a Request,
    strings: Option<NumberOf<'a>>,
) -> Result<Option<Parser<'a>>, Stop> {
    Ok(top::read(lines, end, &file.url, request)?.map(|grammar| -> Parser {
        match strings {
            None => Box::new(move |text, rows| {
                let first = rows.count;
                let parsed = fastest::parse_some_lines(text, &grammar, rows)?;
                let ids = [&rows.sources[first..rows.count], &rows.targets[first..rows.count]];
                request.id_notes.note(&file.url, ids, take(&mut rows.id_bits), take(&mut rows.negative_ids));
                Ok(parsed)
            }),
            Some(number_of) => Box::new(move |text, rows| {
                parse_each_line(text, rows, |line, rows| grammar.parse_string_line(line, number_of, rows))
            }),
        }
    }))
}

fn content_of(request: &Request) -> Content {
    if request.table.id_columns() == 2 { Content::Edges } else { Content::Vertices }
}

/// Reads only as far as it takes for `request` to choose the file's columns.
pub(crate) fn read_top(file: &InputFile, first_bytes: Vec<u8>, request: &Request) -> Result<()> {
    let top = top::read(&mut lines_from_top(file, first_bytes, &(0..0)), u64::MAX, &file.url, request);
    top.map(drop).map_err(|stop| advise(stop, file, Encoding::Plain, request))
}

/// Reads the rows of a table whose lines start in `range`. `first_bytes` is a prefix of the file.
pub(crate) fn read_table(
    file: &InputFile,
    first_bytes: Vec<u8>,
    range: Range<u64>,
    request: &Request,
    strings: Option<NumberOf<'_>>,
    take: TakeRow,
) -> Result<()> {
    let read = || {
        let mut lines = lines_from_top(file, first_bytes, &range);
        let Some(grammar) = top::read(&mut lines, range.end, &file.url, request)? else { return Ok(()) };
        skip_to(&mut lines, file, &range)?;
        while lines.offset() < range.end {
            let offset = lines.offset();
            let stop = |problem| Stop::Line { offset, problem };
            let Some((_newline, line)) = lines.peek_line()?.split_last() else { break };
            let row = table_row(&grammar, line, strings).map_err(stop)?;
            if row.is_some_and(|(id, value)| take(id, value).is_break()) {
                break;
            }
            let bytes = line.len() + 1;
            lines.consume(bytes);
        }
        Ok(())
    };
    read().map_err(|stop| advise(stop, file, Encoding::Plain, request))
}

/// Returns the id and any number of a line, unless that is blank or a comment.
fn table_row(
    grammar: &Grammar,
    line: &[u8],
    strings: Option<NumberOf<'_>>,
) -> Result<Option<(i128, Option<Number>)>, LineProblem> {
    let fields =
        if strings.is_some() { grammar.fields_with_strings(line) } else { grammar.fields_with_numbers(line) };
    let Some([Some(id), value, _]) = fields? else { return Ok(None) };
    let id = match strings {
        Some(number_of) => grammar.string_id(id, line, number_of)?.into(),
        None => parse_id(id.text)?,
    };
    Ok(Some((id, value.map(|value| parse_value(value.text.trim_ascii())).transpose()?)))
}

fn parse_value(field: &[u8]) -> Result<Number, LineProblem> {
    let text = str::from_utf8(field).unwrap_or_default();
    let integer = text.parse().map(Number::U64).or_else(|_| text.parse().map(Number::I64));
    integer.or_else(|_| text.parse().map(Number::F64)).map_err(|_| LineProblem::NotAValue(excerpt(field)))
}

fn lines_from_top<'a>(file: &'a InputFile, first_bytes: Vec<u8>, range: &Range<u64>) -> Lines<'a> {
    Lines::new(Stream::plain(file, first_bytes.len() as u64..range.end), 0, first_bytes)
}

/// Moves on to the first line that starts in `range` or later.
fn skip_to<'a>(lines: &mut Lines<'a>, file: &'a InputFile, range: &Range<u64>) -> Result<(), Stop> {
    if lines.offset() < range.start {
        // The line that holds the byte before the range belongs to an earlier split.
        let before = range.start - 1;
        *lines = Lines::new(Stream::plain(file, before..range.end), before, Vec::new());
        lines.skip_line()?;
    }
    Ok(())
}

/// Reads the lines that start before `end`, until `sink` breaks. `parse` takes one or more whole lines
/// while the rows have room, and returns their bytes.
fn read_rows(
    lines: &mut Lines<'_>,
    end: u64,
    content: Content,
    mut parse: impl FnMut(&[u8], &mut Rows) -> Result<usize, BadLine>,
    sink: &mut Sink<'_>,
) -> Result<ControlFlow<()>, Stop> {
    let mut rows = Rows::new();
    loop {
        let offset = lines.offset();
        let text = lines.peek_lines_before(end)?;
        if text.is_empty() {
            return Ok(rows.flush(content, sink));
        }
        let parsed = parse(text, &mut rows)
            .map_err(|BadLine { start, problem }| Stop::Line { offset: offset + start as u64, problem })?;
        lines.consume(parsed);
        if rows.is_full() && rows.flush(content, sink).is_break() {
            return Ok(ControlFlow::Break(()));
        }
    }
}

/// As [`explain`], with the options under which the file could be read, if there are any.
fn advise(stop: Stop, file: &InputFile, encoding: Encoding, request: &Request) -> Error {
    let try_options = |problem| {
        let mut lines = Lines::new(Stream::whole(file, encoding, Vec::new()).ok()?, 0, Vec::new());
        let top = starting_by(lines.peek_ahead(TRIAL_BYTES as u64).ok()?, TRIAL_BYTES);
        Some(advice::advice(problem, top, &file.url, request))
    };
    let advice = if let Stop::Line { problem, .. } = &stop { try_options(problem) } else { None };
    match explain(stop, file, encoding) {
        Error::BadInput(message) => Error::BadInput(message + &advice.unwrap_or_default()),
        error => error,
    }
}

/// Lines are counted only here, by reading the file again from its top: a split cannot know how many
/// came before it.
fn explain(stop: Stop, file: &InputFile, encoding: Encoding) -> Error {
    let (offset, problem): (u64, LineProblem) = match stop {
        Stop::Line { offset, problem } => (offset, problem),
        Stop::Read(error) => return error,
    };
    match Stream::whole(file, encoding, Vec::new()).and_then(|stream| stream.count_newlines(offset)) {
        Ok(newlines) => Error::BadInput(format!("{}, line {}: {problem}", file.url, newlines + 1)),
        Err(error) => error,
    }
}
