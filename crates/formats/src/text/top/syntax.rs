//! Signs that the first rows of a list are written in a syntax of their own, whose marks would pass for parts of ids.
//!
//! Each sign must show in every row, and only ever refuses a file.

use super::first_row::is_integer;

/// These separate cells in files that have no header to show it. The first is Hive's default.
const RARER_DELIMITERS: [&str; 5] = ["\x01", "|", "::", "^", "~"];
const BRACKETS: [(char, char); 3] = [('(', ')'), ('[', ']'), ('{', '}')];
/// Cytoscape's SIF has one of these kinds of interaction between its two ids.
const INTERACTIONS: [&str; 8] = ["pp", "pd", "pr", "rc", "cr", "gl", "pm", "mp"];

/// Whether the `lines` could as well have a rarer delimiter, and `delimiter` inside a later cell, as a time has a space.
pub(super) fn has_a_rarer_delimiter(lines: &[String], delimiter: char) -> bool {
    RARER_DELIMITERS.iter().any(|&rarer| {
        let count = |text: &str| text.matches(rarer).count();
        // Where both ids have the mark, as `gi|7|ref` does, it is part of them.
        let comes_first = |line: &String| {
            line.split_once(delimiter)
                .is_some_and(|(first, rest)| count(first) >= 2 && count(first) != count(rest))
        };
        lines
            .iter()
            .all(|line| !line.starts_with('"') && comes_first(line) && count(line) == count(&lines[0]))
    })
}

/// Whether a cell has one half of a pair of brackets, and so was cut out of something larger.
pub(in crate::text) fn is_cut_in_brackets(cell: &str) -> bool {
    BRACKETS.iter().any(|&(open, close)| cell.matches(open).count() != cell.matches(close).count())
}

/// Says what is wrong, if marks around the cells of these unquoted `rows` would become parts of their ids.
pub(super) fn marks_around_ids(rows: &[&Vec<String>]) -> Option<&'static str> {
    let is_a_tuple = |row: &&Vec<String>| {
        let [first, .., last] = &row[..] else { return false };
        let is_around = |&(open, close): &(char, char)| first.contains(open) && last.ends_with(close);
        is_cut_in_brackets(first) && is_cut_in_brackets(last) && BRACKETS.iter().any(is_around)
    };
    let has_a_colon = |row: &&Vec<String>| matches!(&row[..], [first, next, ..] if first.ends_with(':') && !next.ends_with(':'));
    if rows.iter().all(is_a_tuple) {
        return Some(
            "has brackets around its cells, as a printed tuple does; remove them, or quote the ids if they belong to those",
        );
    }
    rows.iter().all(has_a_colon).then_some(
        "has a colon after its first id, as an adjacency list does; write one edge on each line without it, or quote the id",
    )
}

/// Whether the second cell of these `rows` stands between the two ids, as in `1 -> 2` or `101 pp 102`.
pub(super) fn has_a_link_between_ids(rows: &[&Vec<String>]) -> bool {
    let is_an_arrow = |cell: &str| cell.len() > 1 && cell.chars().all(|it| "<-=>→".contains(it));
    rows.iter().all(|row| {
        matches!(&row[..], [source, link, _] if is_an_arrow(link) || is_integer(source) && INTERACTIONS.contains(&&**link))
    })
}
