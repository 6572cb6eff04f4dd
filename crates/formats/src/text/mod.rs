//! Delimited text, plain or compressed.
//!
//! A line belongs to the split that holds its first byte. Every split looks at the top of the file for
//! a header, so all agree on where the rows begin and what their columns are.

pub(crate) mod declared;
mod fastest;
mod fields;
mod grammar;
mod lines;
mod portable;
mod stream;
mod strings;

use std::mem::take;
use std::ops::{ControlFlow, Range};

use self::grammar::{BadLine, Grammar, Problem, significant};
use self::lines::{Lines, Stop};
use self::stream::Stream;
use self::strings::StringGrammar;
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::reader::batch::{Content, NumberOf, Rows, Sink};
use crate::reader::columns::Request;
use crate::{Error, Result};

pub(crate) const BYTE_ORDER_MARK: &[u8] = b"\xef\xbb\xbf";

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
        let mut lines = Lines::new(Stream::plain(file, first_bytes.len() as u64..range.end), 0, first_bytes);
        let Some(parse) = parser(&mut lines, range.end, file, request, strings)? else { return Ok(()) };
        skip_to(&mut lines, file, &range)?;
        read_rows(&mut lines, range.end, request.content, parse, sink).map(drop)
    };
    read().map_err(|stop| explain(stop, file, Encoding::Plain))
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
        read_rows(&mut lines, u64::MAX, request.content, parse, sink).map(drop)
    };
    read().map_err(|stop| explain(stop, file, encoding))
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
    if lines.peek_line()?.starts_with(BYTE_ORDER_MARK) {
        lines.consume(BYTE_ORDER_MARK.len());
    }
    Ok(match strings {
        None => read_top(lines, end, request)?.map(|grammar| -> Parser {
            Box::new(move |text, rows| {
                let first = rows.count;
                let parsed = fastest::parse_some_lines(text, &grammar, rows)?;
                let ids = [&rows.sources[first..rows.count], &rows.targets[first..rows.count]];
                request.id_notes.note(&file.url, ids, take(&mut rows.id_bits), take(&mut rows.negative_ids));
                Ok(parsed)
            })
        }),
        Some(number_of) => {
            StringGrammar::read_top(lines, end, &file.url, request)?.map(|grammar| -> Parser {
                Box::new(move |text, rows| grammar.parse_lines(text, number_of, rows))
            })
        }
    })
}

fn read_top(lines: &mut Lines<'_>, end: u64, request: &Request) -> Result<Option<Grammar>, Stop> {
    loop {
        let offset = lines.offset();
        let stop = |problem| Stop::Line { offset, problem };
        let Some((_newline, line)) = lines.peek_line()?.split_last().filter(|_| offset < end) else {
            return Ok(None);
        };
        let Some(line) = significant(line).map_err(stop)? else {
            lines.skip_line()?;
            continue;
        };
        if !request.header.unwrap_or_else(|| fields::could_be_header(line)) {
            return Grammar::without_header(request).map(Some).map_err(stop);
        }
        let grammar = Grammar::from_header(line, request).map_err(stop)?;
        lines.skip_line()?;
        return Ok(Some(grammar));
    }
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

/// Lines are counted only here, by reading the file again from its top: a split cannot know how many
/// came before it.
fn explain(stop: Stop, file: &InputFile, encoding: Encoding) -> Error {
    let (offset, problem): (u64, Problem) = match stop {
        Stop::Line { offset, problem } => (offset, problem),
        Stop::Read(error) => return error,
    };
    match Stream::whole(file, encoding, Vec::new()).and_then(|stream| stream.count_newlines(offset)) {
        Ok(newlines) => Error::BadInput(format!("{}, line {}: {problem}", file.url, newlines + 1)),
        Err(error) => error,
    }
}
