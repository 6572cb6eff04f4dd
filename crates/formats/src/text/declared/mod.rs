//! Text files that declare their numbers of vertices and entries before they list the entries: DIMACS and
//! Matrix Market.
//!
//! The vertices are 1 to N, even those that no entry names, and each split lists its share of them. A file is
//! refused unless it has exactly as many entries as it declares. No split of a plain file sees them all, so
//! the first one also counts the other splits' entries, which is several times faster than parsing them.

pub(crate) mod dimacs;
pub(crate) mod matrix_market;
mod syntax;
mod triangles;

use std::ops::{ControlFlow, Range};
use std::sync::atomic::Ordering;

use self::syntax::{Sizes, Syntax, skip_lines_while};
pub(crate) use self::syntax::{Wanted, whole_number, words};

use self::triangles::Triangles;
use super::grammar::parse_each_line;
use super::lines::{Lines, Stop};
use super::problem::{BadLine, LineProblem};
use super::{Text, explain, read_rows, skip_to};
use crate::file::encoding::Encoding;
use crate::file::{InputFile, extension};
use crate::reader::batch::{BATCH_ROWS, Batch, Rows, Sink};
use crate::reader::columns::Table;
use crate::{Error, ReadAhead, Result};

/// Beyond this many vertices that no entry can name, N is taken for a mistake: listing them might never end.
const MOST_ISOLATED: u64 = 1 << 32;
/// Two digits, a space and a newline.
const LEAST_ENTRY_BYTES: u64 = 4;
const COUNT_ADVICE: &str = "if it is truncated, copy it again, and if it was edited, correct that line";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Declared {
    Dimacs,
    MatrixMarket,
}

impl Declared {
    pub(crate) fn from_name(path: &str) -> Option<Declared> {
        match extension(path).as_str() {
            "gr" => Some(Declared::Dimacs),
            "mtx" => Some(Declared::MatrixMarket),
            _ => None,
        }
    }

    pub(crate) fn name(self) -> &'static str {
        match self {
            Declared::Dimacs => "DIMACS",
            Declared::MatrixMarket => "Matrix Market",
        }
    }

    /// Reads the entries whose lines start in `range`, or all entries of a compressed file. `first_bytes` is a
    /// prefix of the file.
    pub(crate) fn read(
        self,
        text: &Text,
        first_bytes: Vec<u8>,
        range: Range<u64>,
        wanted: Wanted,
        sink: &mut Sink,
    ) -> Result<()> {
        let read = match self {
            Declared::Dimacs => read::<dimacs::Dimacs>,
            Declared::MatrixMarket => read::<matrix_market::MatrixMarket>,
        };
        read(text, first_bytes, range, wanted, sink).map_err(|stop| explain(stop, text.file, text.encoding))
    }
}

fn read<S: Syntax>(
    text @ &Text { file, encoding, .. }: &Text,
    first_bytes: Vec<u8>,
    range: Range<u64>,
    wanted: Wanted,
    sink: &mut Sink<'_>,
) -> Result<(), Stop> {
    let Some(range) = text.own_bytes(range) else { return Ok(()) };
    let end = if encoding == Encoding::Plain { file.object.bytes } else { u64::MAX };
    let mut lines = text.lines_from_top(first_bytes, if range.start == 0 { end } else { 0 })?;
    let (syntax, sizes) = read_top::<S>(&mut lines, wanted)?;
    wanted.has_mirrored.fetch_or(syntax.mirror_factor().is_some(), Ordering::Relaxed);
    // The first split will find the count wrong, and the others must not list the vertices that go with it.
    if range.start > 0 && sizes.entries > file.object.bytes / LEAST_ENTRY_BYTES {
        let (url, declared, entries, size_line) = (&file.url, sizes.entries, S::ENTRIES, S::SIZE_LINE);
        let why = format!(
            "{url} is too short for its {entries}: its {size_line} declares {declared}; {COUNT_ADVICE}"
        );
        return Err(Error::BadInput(why).into());
    }
    skip_to(&mut lines, file, &range)?;
    let mut triangles = (range.start == 0 && syntax.is_symmetric()).then(Triangles::default);
    let Some(entries) = read_entries(&syntax, &sizes, &mut lines, range.end, &mut triangles, sink)? else {
        return Ok(());
    };
    if range.start == 0 {
        check_count::<S>(entries + count_entries(&syntax, &mut lines, &mut triangles)?, &sizes, file)?;
    }
    drop(lines);
    if let Some(triangles) = triangles {
        let file = &InputFile { read_ahead: ReadAhead::default(), ..file.clone() };
        triangles.check(file, || {
            let mut lines = Text { file, ..*text }.lines_from_top(Vec::new(), end)?;
            read_top::<S>(&mut lines, wanted).map(|_| lines)
        })?;
    }
    let share = |offset: u64| (u128::from(sizes.vertices) * u128::from(offset) / u128::from(end)) as u64;
    list_vertices(share(range.start)..share(range.end), sink);
    Ok(())
}

/// Passes over everything before the first entry.
fn read_top<S: Syntax>(lines: &mut Lines<'_>, wanted: Wanted) -> Result<(S, Sizes), Stop> {
    lines.skip_byte_order_mark()?;
    let syntax = S::read_preamble(lines, wanted)?;
    skip_lines_while(lines, S::is_comment)?;
    let offset = lines.offset();
    let sizes @ Sizes { vertices, entries } =
        S::parse_sizes(lines.peek_line()?).map_err(|problem| problem.at(offset))?;
    if vertices.saturating_sub(entries.saturating_mul(2)) > MOST_ISOLATED {
        return Err(LineProblem::TooManyVertices { vertices, entries }.at(offset));
    }
    lines.skip_line()?;
    Ok((syntax, sizes))
}

/// Reads the lines that start before `end`, and counts their entries. Returns `None` if the sink had enough.
fn read_entries<S: Syntax>(
    syntax: &S,
    sizes: &Sizes,
    lines: &mut Lines<'_>,
    end: u64,
    triangles: &mut Option<Triangles>,
    sink: &mut Sink<'_>,
) -> Result<Option<u64>, Stop> {
    let mut entries = 0;
    let parse = |text: &[u8], rows: &mut Rows| parse_lines(syntax, sizes, text, rows);
    let mut mirrored = syntax.mirror_factor().map(|factor| (factor, Rows::new()));
    let flow = read_rows(lines, end, Table::Edges, parse, &mut |batch| {
        let Batch::Edges { sources, targets, weights } = batch else { unreachable!("entries are edges") };
        entries += sources.len() as u64;
        if let Some(triangles) = triangles {
            sources.iter().zip(targets).for_each(|(&row, &column)| triangles.add(row, column));
        }
        let Some((factor, rows)) = &mut mirrored else { return sink(batch) };
        // Each reverse edge follows its entry, so the order of the edges does not depend on the splits.
        for (row, (&source, &target)) in sources.iter().zip(targets).enumerate() {
            if rows.count + 2 > BATCH_ROWS {
                rows.flush(Table::Edges, sink)?;
            }
            let weight = weights.get(row).copied();
            rows.push(source, target, weight);
            if source != target {
                rows.push(target, source, weight.map(|weight| weight * *factor));
            }
        }
        rows.flush(Table::Edges, sink)
    })?;
    Ok(flow.is_continue().then_some(entries))
}

/// Parses the whole lines of `text` until `rows` is full, and returns the bytes that they took.
fn parse_lines<S: Syntax>(syntax: &S, sizes: &Sizes, text: &[u8], rows: &mut Rows) -> Result<usize, BadLine> {
    let undeclared = |ends: [u64; 2]| ends.into_iter().find(|id| !(1..=sizes.vertices).contains(id));
    let common = |text, rows: &mut Rows| {
        let ((ends, weight), rest) = syntax.parse_common_entry(text)?;
        undeclared(ends).is_none().then(|| rows.push(ends[0], ends[1], weight)).map(|()| rest)
    };
    parse_each_line(text, rows, common, |line, rows| {
        if !S::is_comment(line) {
            let (ends, weight) = syntax.parse_entry(line)?;
            if let Some(id) = undeclared(ends) {
                return Err(LineProblem::Undeclared { id, vertices: sizes.vertices });
            }
            rows.push(ends[0], ends[1], weight);
        }
        Ok(())
    })
}

/// Counts the entries in all the lines that are left.
fn count_entries<S: Syntax>(
    syntax: &S,
    lines: &mut Lines<'_>,
    triangles: &mut Option<Triangles>,
) -> Result<u64, Stop> {
    let mut entries = 0;
    loop {
        let mut offset = lines.offset();
        let text = lines.peek_lines_before(u64::MAX)?;
        let Some(&first) = text.first() else { return Ok(entries) };
        let common = usize::from(S::starts_entry(first)) + count_after_newlines(text, S::starts_entry);
        if common == memchr::memchr_iter(b'\n', text).count() {
            entries += common as u64;
        } else {
            for line in text.split_inclusive(|&byte| byte == b'\n') {
                // A stray line is reported as such, because a wrong count would not say where it is.
                if !S::is_comment(line) && !S::starts_entry(line.trim_ascii_start()[0]) {
                    syntax.parse_entry(line).map_err(|problem| Stop::Line { offset, problem })?;
                }
                entries += u64::from(!S::is_comment(line));
                offset += line.len() as u64;
            }
        }
        if let Some(triangles) = triangles {
            triangles.add_lines(text);
        }
        let bytes = text.len();
        lines.consume(bytes);
    }
}

/// Counts in bytes, and without a branch, so that the compiler uses vectors.
fn count_after_newlines(text: &[u8], is_counted: impl Fn(u8) -> bool) -> usize {
    let in_stretch = |(firsts, seconds): (&[u8], &[u8])| {
        let pairs = firsts.iter().zip(seconds);
        usize::from(
            pairs.map(|(&first, &second)| u8::from((first == b'\n') & is_counted(second))).sum::<u8>(),
        )
    };
    text.chunks(128).zip(text[1..].chunks(128)).map(in_stretch).sum()
}

fn check_count<S: Syntax>(found: u64, sizes: &Sizes, file: &InputFile) -> Result<()> {
    let (url, declared, entries, size_line) = (&file.url, sizes.entries, S::ENTRIES, S::SIZE_LINE);
    if found == declared {
        return Ok(());
    }
    Err(Error::BadInput(format!(
        "{url} has {found} {entries}, but its {size_line} declares {declared}; {COUNT_ADVICE}"
    )))
}

/// `places` count from 0, and ids from 1.
fn list_vertices(places: Range<u64>, sink: &mut Sink<'_>) {
    let _nothing_follows: ControlFlow<()> = places.clone().step_by(BATCH_ROWS).try_for_each(|first| {
        let ids: Vec<u64> = (first..places.end).take(BATCH_ROWS).map(|place| place + 1).collect();
        sink(Batch::Vertices(&ids))
    });
}
