//! Graphs of the 9th DIMACS challenge: comments `c`, one line `p sp N M`, and then M arcs `a U V W`.

use super::syntax::{Entry, Sizes, Syntax, Wanted, whole_number, words};
use crate::reader::batch::Weights;
use crate::text::grammar::parse_weight;
use crate::text::lines::{Lines, Stop};
use crate::text::portable::number;
use crate::text::problem::LineProblem;

/// Only `sp` is read. The others are recognised so that they are refused and not taken for lists of edges.
const PROBLEM_KINDS: [&[u8]; 7] = [b"sp", b"edge", b"col", b"max", b"min", b"asn", b"tw"];

fn split_problem_line(line: &[u8]) -> Option<(&[u8], Sizes)> {
    let [b"p", kind, vertices, arcs] = words(line).collect::<Vec<_>>()[..] else { return None };
    Some((kind, Sizes { vertices: whole_number(vertices)?, entries: whole_number(arcs)? }))
}

pub(super) struct Dimacs(Weights);

impl Syntax for Dimacs {
    const ENTRIES: &str = "arcs";
    const SIZE_LINE: &str = "p line";
    const COMMENT: u8 = b'c';

    fn read_preamble(_: &mut Lines<'_>, wanted: Wanted) -> Result<Dimacs, Stop> {
        Ok(Dimacs(wanted.weights))
    }

    fn parse_sizes(line: &[u8]) -> Result<Sizes, LineProblem> {
        let advice = match split_problem_line(line) {
            Some((b"sp", sizes)) => return Ok(sizes),
            Some(_) => {
                "Lockstep reads only the DIMACS format for shortest paths, so convert the file to a list \
                        of edges"
            }
            None => "if this is no DIMACS file, do not end its name in .gr",
        };
        Err(LineProblem::unexpected("p sp VERTICES ARCS", line, advice))
    }

    fn parse_common_entry<'a>(&self, text: &'a [u8]) -> Option<(Entry, &'a [u8])> {
        let (source, rest) = number(text.strip_prefix(b"a ")?)?;
        let (target, rest) = number(rest.strip_prefix(b" ")?)?;
        let (weight, rest) = number(rest.strip_prefix(b" ")?)?;
        let weight = (self.0 != Weights::Ignored).then_some(weight as f64);
        Some((([source, target], weight), rest.strip_prefix(b"\n")?))
    }

    fn parse_entry(&self, line: &[u8]) -> Result<Entry, LineProblem> {
        if let [b"a", source, target, weight] = words(line).collect::<Vec<_>>()[..]
            && let (Some(source), Some(target)) = (whole_number(source), whole_number(target))
        {
            let weight = (self.0 != Weights::Ignored).then(|| parse_weight(weight, self.0));
            return Ok(([source, target], weight.transpose()?));
        }
        let expected = "a SOURCE TARGET WEIGHT, or c and a comment";
        Err(LineProblem::unexpected(expected, line, "correct or remove the line"))
    }

    fn starts_entry(byte: u8) -> bool {
        byte == b'a'
    }

    fn mirror_factor(&self) -> Option<f64> {
        None
    }
}

/// Whether the first line after any comments in `top`, the start of a file, is a `p` line.
pub(crate) fn has_problem_line(top: &[u8]) -> bool {
    let line = top.split(|&byte| byte == b'\n').find(|line| !Dimacs::is_comment(line)).unwrap_or_default();
    split_problem_line(line).is_some_and(|(kind, _)| PROBLEM_KINDS.contains(&kind))
}
