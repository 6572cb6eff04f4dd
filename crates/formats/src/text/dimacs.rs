//! Graphs of the 9th DIMACS challenge: comments `c`, one line `p sp N M`, and then M arcs `a U V W`.
//!
//! The vertices are 1 to N, even those that no arc names; each split lists its share of them. A file is
//! refused unless it has exactly M arcs. No split of a plain file sees them all, so the first one also
//! counts the other splits' arcs, which is several times faster than parsing them.

use std::ops::{ControlFlow, Range};

use memchr::memchr;

use super::grammar::{BadLine, Problem, excerpt, parse_id, parse_weight};
use super::lines::{Lines, Stop};
use super::portable::number;
use super::stream::Stream;
use super::{explain, read_rows, skip_to};
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::reader::batch::{BATCH_ROWS, Batch, Content, Rows, Sink, Weights};
use crate::{Error, Result};

/// Beyond this many vertices that no arc can name, N is taken for a mistake: listing them might never end.
const MOST_ISOLATED: u64 = 1 << 32;

/// Whether the name ends in `.gr`, before any extension for compression.
pub(crate) fn is_named(path: &str) -> bool {
    let extensions = usize::from(Encoding::from_name(path) != Encoding::Plain);
    path.rsplitn(extensions + 1, '.').last().is_some_and(|name| name.to_ascii_lowercase().ends_with(".gr"))
}

/// Reads the arcs whose lines start in `range`. `first_bytes` is a prefix of the file.
pub(crate) fn read_plain(
    file: &InputFile,
    first_bytes: Vec<u8>,
    range: Range<u64>,
    weights: Weights,
    sink: &mut Sink<'_>,
) -> Result<()> {
    if range.is_empty() {
        return Ok(());
    }
    let read = || {
        let end = file.object.bytes;
        let wanted = first_bytes.len() as u64..if range.start == 0 { end } else { 0 };
        let mut lines = Lines::new(Stream::plain(file, wanted), 0, first_bytes);
        let sizes = Sizes::read(&mut lines)?;
        skip_to(&mut lines, file, &range)?;
        let Some(arcs) = sizes.read_arcs(&mut lines, range.end, weights, sink)? else { return Ok(()) };
        if range.start == 0 {
            sizes.check_arcs(arcs + count_arcs(&mut lines)?, file)?;
        }
        let share = |offset: u64| (u128::from(sizes.vertices) * u128::from(offset) / u128::from(end)) as u64;
        list_vertices(share(range.start)..share(range.end), sink);
        Ok(())
    };
    read().map_err(|stop| explain(stop, file, Encoding::Plain))
}

pub(crate) fn read_compressed(
    file: &InputFile,
    encoding: Encoding,
    first_bytes: Vec<u8>,
    weights: Weights,
    sink: &mut Sink<'_>,
) -> Result<()> {
    let read = || {
        let mut lines = Lines::new(Stream::whole(file, encoding, first_bytes)?, 0, Vec::new());
        let sizes = Sizes::read(&mut lines)?;
        let Some(arcs) = sizes.read_arcs(&mut lines, u64::MAX, weights, sink)? else { return Ok(()) };
        sizes.check_arcs(arcs, file)?;
        list_vertices(0..sizes.vertices, sink);
        Ok(())
    };
    read().map_err(|stop| explain(stop, file, encoding))
}

/// What the `p` line declares.
struct Sizes {
    vertices: u64,
    arcs: u64,
}

impl Sizes {
    /// Passes over the top of the file.
    fn read(lines: &mut Lines<'_>) -> Result<Sizes, Stop> {
        while !lines.peek_line()?.is_empty() && is_comment(lines.peek_line()?) {
            lines.skip_line()?;
        }
        let offset = lines.offset();
        let sizes = Sizes::parse(lines.peek_line()?.trim_ascii_end())
            .map_err(|problem| Stop::Line { offset, problem })?;
        lines.skip_line()?;
        Ok(sizes)
    }

    fn parse(line: &[u8]) -> Result<Sizes, Problem> {
        let malformed = || Problem::NoSizes(excerpt(line));
        let [b"p", b"sp", vertices, arcs] = words(line)[..] else { return Err(malformed()) };
        let (Ok(vertices), Ok(arcs)) = (parse_id(vertices), parse_id(arcs)) else { return Err(malformed()) };
        if vertices.saturating_sub(arcs.saturating_mul(2)) > MOST_ISOLATED {
            return Err(Problem::TooManyVertices { vertices, arcs });
        }
        Ok(Sizes { vertices, arcs })
    }

    /// Reads the lines that start before `end`, and counts their arcs. `None` if the sink had enough.
    fn read_arcs(
        &self,
        lines: &mut Lines<'_>,
        end: u64,
        weights: Weights,
        sink: &mut Sink<'_>,
    ) -> Result<Option<u64>, Stop> {
        let mut arcs = 0;
        let parse = |text: &[u8], rows: &mut Rows| {
            let before = rows.count;
            let parsed = self.parse_lines(text, weights, rows);
            arcs += (rows.count - before) as u64;
            parsed
        };
        let flow = read_rows(lines, end, Content::Edges, parse, sink)?;
        Ok(flow.is_continue().then_some(arcs))
    }

    /// Parses the whole lines of `text` until `rows` is full, and returns the bytes that they took.
    fn parse_lines(&self, text: &[u8], weights: Weights, rows: &mut Rows) -> Result<usize, BadLine> {
        let mut rest = text;
        while !rest.is_empty() && !rows.is_full() {
            let start = text.len() - rest.len();
            let bad = |problem| BadLine { start, problem };
            let Some((ends, weight)) = take_line(&mut rest, weights).map_err(bad)? else { continue };
            if let Some(&id) = ends.iter().find(|id| !(1..=self.vertices).contains(id)) {
                return Err(bad(Problem::Undeclared { id, vertices: self.vertices }));
            }
            rows.push(ends[0], ends[1], (weights != Weights::Ignored).then_some(weight));
        }
        Ok(text.len() - rest.len())
    }

    fn check_arcs(&self, found: u64, file: &InputFile) -> Result<()> {
        let (url, declared) = (&file.url, self.arcs);
        if found == declared {
            return Ok(());
        }
        Err(Error::BadInput(format!(
            "{url} has {found} arcs, but its p line declares {declared}; if it is truncated, copy it again, and if \
             it was edited, correct that line"
        )))
    }
}

/// Takes the first line off `rest`, and gives the ends and weight of its arc, if it is one.
fn take_line(rest: &mut &[u8], weights: Weights) -> Result<Option<([u64; 2], f64)>, Problem> {
    if let Some(([source, target, weight], after)) = common_arc(rest) {
        *rest = after;
        return Ok(Some(([source, target], weight as f64)));
    }
    let line;
    (line, *rest) = rest.split_at(memchr(b'\n', rest).expect("every line ends in a newline") + 1);
    match words(line)[..] {
        _ if is_comment(line) => Ok(None),
        [b"a", source, target, weight] if line[0] == b'a' => {
            let weight = if weights == Weights::Ignored { 1.0 } else { parse_weight(weight, weights)? };
            Ok(Some(([parse_id(source)?, parse_id(target)?], weight)))
        }
        _ => Err(Problem::NotAnArc(excerpt(line.trim_ascii_end()))),
    }
}

/// An arc as the published files write it, and what follows its line.
fn common_arc(text: &[u8]) -> Option<([u64; 3], &[u8])> {
    let (source, rest) = number(text.strip_prefix(b"a ")?)?;
    let (target, rest) = number(rest.strip_prefix(b" ")?)?;
    let (weight, rest) = number(rest.strip_prefix(b" ")?)?;
    Some(([source, target, weight], rest.strip_prefix(b"\n")?))
}

fn is_comment(line: &[u8]) -> bool {
    matches!(line.trim_ascii_start(), [] | [b'c', ..])
}

fn words(line: &[u8]) -> Vec<&[u8]> {
    line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty()).collect()
}

/// Of all the lines that are left.
fn count_arcs(lines: &mut Lines<'_>) -> Result<u64, Stop> {
    let mut arcs = 0;
    loop {
        let text = lines.peek_lines_before(u64::MAX)?;
        let Some(&first) = text.first() else { return Ok(arcs) };
        arcs += u64::from(first == b'a') + count_pairs(text, b"\na");
        let bytes = text.len();
        lines.consume(bytes);
    }
}

/// Counts in bytes, and without a branch, so that the compiler uses vectors.
fn count_pairs(text: &[u8], pair: &[u8; 2]) -> u64 {
    let in_stretch = |(firsts, seconds): (&[u8], &[u8])| {
        let matches = firsts
            .iter()
            .zip(seconds)
            .map(|(&first, &second)| u8::from((first == pair[0]) & (second == pair[1])));
        u64::from(matches.sum::<u8>())
    };
    text.chunks(128).zip(text[1..].chunks(128)).map(in_stretch).sum()
}

/// `places` count from 0, and ids from 1.
fn list_vertices(places: Range<u64>, sink: &mut Sink<'_>) {
    let _nothing_follows: ControlFlow<()> = places.clone().step_by(BATCH_ROWS).try_for_each(|first| {
        let ids: Vec<u64> = (first..places.end).take(BATCH_ROWS).map(|place| place + 1).collect();
        sink(Batch::Vertices(&ids))
    });
}
