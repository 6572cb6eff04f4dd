//! Delimited text, plain or compressed.
//!
//! A line belongs to the split that holds its first byte. Every split looks at the top of the file for
//! a header, so all agree on where the rows begin and what their columns are.

mod advice;
pub(crate) mod declared;
mod fastest;
mod fields;
mod grammar;
mod lines;
pub(crate) mod marks;
mod numbers;
mod portable;
mod problem;
mod short_ids;
mod stream;
mod strings;
mod tables;
mod top;

use std::mem::take;
use std::ops::{ControlFlow, Range};

use self::grammar::{Grammar, parse_each_line};
pub(crate) use self::lines::BYTE_ORDER_MARK;
use self::lines::{Lines, Stop, starting_by};
use self::problem::{BadLine, LineProblem};
use self::stream::Stream;
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::reader::batch::{NumberOf, Rows, Sink};
use crate::reader::columns::{Request, Table};
use crate::{Error, Result};

/// Options are tried on this much of a refused file before they are advised.
const TRIAL_BYTES: usize = 64 << 10;

/// A file of rows, and what is wanted from it. Each method takes `first_bytes`, a prefix of the file as it is stored.
///
/// The lines that start in a range of a plain file belong to that range. All of a compressed file belongs to its first.
pub(crate) struct Text<'a> {
    pub(crate) file: &'a InputFile,
    pub(crate) encoding: Encoding,
    pub(crate) request: &'a Request,
    /// This must be there if the ids are strings.
    pub(crate) strings: Option<NumberOf<'a>>,
}

impl<'a> Text<'a> {
    /// Reads the edges or vertices that belong to `range`.
    pub(crate) fn read(&self, first_bytes: Vec<u8>, range: Range<u64>, sink: &mut Sink<'_>) -> Result<()> {
        let Text { file, request, strings, .. } = *self;
        self.read_lines(first_bytes, range, |grammar, lines, end| {
            let parse = |text: &[u8], rows: &mut Rows| match strings {
                None => {
                    let first = rows.count;
                    let parsed = fastest::parse_some_lines(text, grammar, rows)?;
                    let ids = [&rows.sources[first..rows.count], &rows.targets[first..rows.count]];
                    request.id_notes.note(
                        &file.url,
                        ids,
                        take(&mut rows.id_bits),
                        take(&mut rows.negative_ids),
                    );
                    Ok(parsed)
                }
                Some(number_of) => parse_each_line(
                    text,
                    rows,
                    |_, _| None,
                    |line, rows| grammar.parse_string_line(line, number_of, rows),
                ),
            };
            read_rows(lines, end, request.table, parse, sink).map(drop)
        })
    }

    /// Hands `read` the lines from the first that belongs to `range`, and the offset before which the last starts.
    fn read_lines(
        &self,
        first_bytes: Vec<u8>,
        range: Range<u64>,
        read: impl FnOnce(&Grammar, &mut Lines<'a>, u64) -> Result<(), Stop>,
    ) -> Result<()> {
        let Some(range) = self.own_bytes(range) else { return Ok(()) };
        let read_all = || {
            let mut lines = self.lines_from_top(first_bytes, range.end)?;
            let Some(grammar) = top::read(&mut lines, range.end, &self.file.url, self.request)? else {
                return Ok(());
            };
            skip_to(&mut lines, self.file, &range)?;
            read(&grammar, &mut lines, range.end)?;
            drop(lines);
            // The check may take the whole file, so it is left to whoever reads all rows.
            if self.file.is_glance {
                return Ok(());
            }
            short_ids::check(&grammar, &self.file.url, range.start, |start| {
                let mut lines = self.lines_from_top(Vec::new(), self.file.object.bytes)?;
                top::read(&mut lines, u64::MAX, &self.file.url, self.request)?;
                skip_to(&mut lines, self.file, &(start..self.file.object.bytes)).map(|()| lines)
            })
        };
        read_all().map_err(|stop| self.advise(stop))
    }

    /// Returns the decoded bytes in which the lines of a `range` start, if it has any.
    fn own_bytes(&self, range: Range<u64>) -> Option<Range<u64>> {
        match self.encoding {
            Encoding::Plain if !range.is_empty() => Some(range),
            _ => range.contains(&0).then_some(0..u64::MAX),
        }
    }

    /// A plain file is read ahead up to `end`.
    fn lines_from_top(&self, first_bytes: Vec<u8>, end: u64) -> Result<Lines<'a>> {
        Ok(match self.encoding {
            Encoding::Plain => {
                Lines::new(Stream::plain(self.file, first_bytes.len() as u64..end), 0, first_bytes)
            }
            encoding => Lines::new(Stream::whole(self.file, encoding, first_bytes)?, 0, Vec::new()),
        })
    }

    /// As [`explain`], with the options under which the file could be read, if there are any.
    fn advise(&self, stop: Stop) -> Error {
        let Text { file, encoding, request, .. } = *self;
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
    table: Table,
    mut parse: impl FnMut(&[u8], &mut Rows) -> Result<usize, BadLine>,
    sink: &mut Sink<'_>,
) -> Result<ControlFlow<()>, Stop> {
    let mut rows = Rows::new();
    loop {
        let offset = lines.offset();
        let text = lines.peek_lines_before(end)?;
        if text.is_empty() {
            return Ok(rows.flush(table, sink));
        }
        let parsed = parse(text, &mut rows)
            .map_err(|BadLine { start, problem }| Stop::Line { offset: offset + start as u64, problem })?;
        lines.consume(parsed);
        if rows.is_full() && rows.flush(table, sink).is_break() {
            return Ok(ControlFlow::Break(()));
        }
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
