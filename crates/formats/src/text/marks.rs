//! The lines by which a text format announces itself.

use super::declared::words;
use super::problem::{LineProblem, excerpt};

const KONECT_WEIGHTS: &str = "unweighted positive posweighted signed multisigned weighted multiweighted dynamic \
                              multiposweighted multiunweighted";

/// Fails if a comment among rows is the mark of a format that rows are not. Such a line may stand anywhere in files that were joined.
pub(super) fn check_no_mark(comment: &[u8], is_undirected: bool) -> Result<(), LineProblem> {
    let what = match konect_kind(comment) {
        Some("bip") => "a bipartite KONECT graph",
        Some("sym") if !is_undirected => "a KONECT graph that needs --undirected",
        _ if is_banner(comment) => "a Matrix Market file",
        _ => return Ok(()),
    };
    Err(LineProblem::Mark(excerpt(comment), what))
}

/// Returns `sym`, `asym` or `bip` if the first line is the one with which KONECT opens its files.
pub(crate) fn konect_kind(top: &[u8]) -> Option<&str> {
    let line = top.split(|&byte| byte == b'\n').next()?.strip_prefix(b"%")?;
    match str::from_utf8(line).ok()?.split_whitespace().collect::<Vec<_>>()[..] {
        [kind] => Some(kind),
        [kind, weights] if KONECT_WEIGHTS.split(' ').any(|it| it == weights) => Some(kind),
        _ => None,
    }
}

/// Whether the line is the banner of Matrix Market. Some published files have one percent sign where the format has two.
pub(super) fn is_banner(line: &[u8]) -> bool {
    let is_keyword = |word: &[u8]| word.eq_ignore_ascii_case(b"MatrixMarket");
    matches!(words(line).next(), Some([b'%', b'%', word @ ..] | [b'%', word @ ..]) if is_keyword(word))
}
