//! What the parsers of DIMACS and Matrix Market each provide, and what they share.

use std::sync::atomic::AtomicBool;

use crate::Result;
use crate::reader::batch::Weights;
use crate::text::lines::{Lines, Stop};
use crate::text::problem::{LineProblem, excerpt};

impl LineProblem {
    pub(super) fn unexpected(expected: &'static str, line: &[u8], advice: &'static str) -> LineProblem {
        LineProblem::Unexpected { expected, found: excerpt(line.trim_ascii_end()), advice }
    }

    pub(super) fn at(self, offset: u64) -> Stop {
        Stop::Line { offset, problem: self }
    }
}

/// What the job wants from the file.
#[derive(Clone, Copy)]
pub(crate) struct Wanted<'a> {
    pub(crate) weights: Weights,
    /// Whether the job adds the reverse of every edge that it is given.
    pub(crate) is_undirected: bool,
    /// Set if the file's entries are given with their mirror images.
    pub(crate) has_mirrored: &'a AtomicBool,
}

/// The ends and the weight of one entry.
pub(super) type Entry = ([u64; 2], Option<f64>);

/// How one format is written. A value of it holds what the top of one file says about the entries.
pub(super) trait Syntax: Sized {
    /// The format's word for its entries, in the plural.
    const ENTRIES: &str;
    /// The format's name for the line that declares the sizes.
    const SIZE_LINE: &str;
    /// The byte that starts a comment.
    const COMMENT: u8;

    /// Reads up to the line of sizes.
    fn read_preamble(lines: &mut Lines<'_>, wanted: Wanted) -> Result<Self, Stop>;
    fn parse_sizes(line: &[u8]) -> Result<Sizes, LineProblem>;
    /// Parses an entry in its most common spelling, and also gives the text after its line.
    fn parse_common_entry<'a>(&self, text: &'a [u8]) -> Option<(Entry, &'a [u8])>;
    /// Parses any line that is not a comment.
    fn parse_entry(&self, line: &[u8]) -> Result<Entry, LineProblem>;
    /// Whether entries commonly start with this byte. No comment or blank line may start with it.
    fn starts_entry(byte: u8) -> bool;
    /// If each entry off the diagonal also stands for the reverse edge, the factor that gives its weight.
    fn mirror_factor(&self) -> Option<f64>;
    /// Whether an entry stands for both directions, whoever adds the other.
    fn is_symmetric(&self) -> bool {
        false
    }

    fn is_comment(line: &[u8]) -> bool {
        line.trim_ascii_start().first().is_none_or(|&first| first == Self::COMMENT)
    }
}

pub(super) struct Sizes {
    pub(super) vertices: u64,
    pub(super) entries: u64,
}

pub(super) fn skip_lines_while(
    lines: &mut Lines<'_>,
    is_skipped: impl Fn(&[u8]) -> bool,
) -> Result<(), Stop> {
    while !lines.peek_line()?.is_empty() && is_skipped(lines.peek_line()?) {
        lines.skip_line()?;
    }
    Ok(())
}

pub(crate) fn words(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty())
}

/// Parses a size or an index, which unlike an id cannot be negative.
pub(crate) fn whole_number(word: &[u8]) -> Option<u64> {
    str::from_utf8(word).ok()?.parse().ok()
}
