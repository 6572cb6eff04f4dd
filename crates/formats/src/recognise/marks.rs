//! The lines by which a text format announces itself.

use super::foreign;
use crate::text::declared::words;

/// Says what a comment among rows shows the text below it to be, if it is the mark of a format that rows are not.
/// Such a line may stand anywhere in files that were joined.
pub(crate) fn marked_by(comment: &[u8], is_undirected: bool) -> Option<&'static str> {
    match foreign::konect_kind(comment) {
        Some("bip") => Some("a bipartite KONECT graph"),
        Some("sym") if !is_undirected => Some("a KONECT graph that needs --undirected"),
        _ => is_banner(comment).then_some("a Matrix Market file"),
    }
}

/// Whether the line is the banner of Matrix Market. Some published files have one percent sign where the format has two.
pub(crate) fn is_banner(line: &[u8]) -> bool {
    let is_keyword = |word: &[u8]| word.eq_ignore_ascii_case(b"MatrixMarket");
    matches!(words(line).next(), Some([b'%', b'%', word @ ..] | [b'%', word @ ..]) if is_keyword(word))
}
