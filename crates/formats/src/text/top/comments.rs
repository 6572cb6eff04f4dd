//! The comments above a file's first row, which may be prose, a header, or rows that start with `#` or `%`. Those below
//! it may show that another file was joined to it.

use std::collections::VecDeque;

use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::text::fields::{Dialect, could_be_header};
use crate::text::problem::{LineProblem, excerpt};

/// A header or a row among the comments would be near their end.
const MOST_KEPT: usize = 32;

#[derive(Default)]
pub(super) struct Comments {
    /// The last comment that has the wanted names, and its fields.
    named: Option<(Vec<u8>, Vec<String>)>,
    /// The last comments below that one, each with its `#` or `%`.
    others: VecDeque<Vec<u8>>,
}

impl Comments {
    /// `names` are the comment's fields, if the wanted names are among them.
    pub(super) fn add(&mut self, line: &[u8], names: Option<Vec<String>>) {
        if let Some(names) = names {
            *self = Comments { named: Some((line.to_vec(), names)), others: VecDeque::new() };
            return;
        }
        if self.others.len() == MOST_KEPT {
            self.others.pop_front();
        }
        self.others.push_back(line.to_vec());
    }

    pub(super) fn is_empty(&self) -> bool {
        self.named.is_none() && self.others.is_empty()
    }

    pub(super) fn last(&self) -> Option<&[u8]> {
        self.others.back().or(self.named.as_ref().map(|(line, _)| line)).map(Vec::as_slice)
    }

    /// Returns the names of the columns, if a comment has the wanted names and a word for each of `width` columns.
    pub(super) fn header(&self, width: usize) -> Option<&[String]> {
        self.named.as_ref().map(|(_, names)| &names[..]).filter(|names| names.len() == width)
    }

    /// Fails if a comment leaves it open which of `width` columns hold the ids.
    pub(super) fn check_columns(
        &self,
        request: &Request,
        dialect: Dialect,
        width: usize,
    ) -> Result<(), LineProblem> {
        let table = request.table;
        let unclear = match &self.named {
            Some((line, words)) if request.gives_names() && words.len() == width => {
                may_be_a_sentence(line, words, &request.names).then_some(line)
            }
            _ if !request.names.is_empty() => None,
            Some((line, words)) if may_be_prose(words, table, width) => Some(line),
            _ if self.header(width).is_some() => None,
            named => named.iter().map(|(line, _)| line).chain(&self.others).find(|line| {
                numbers_the_rows(line, dialect, width) || puts_ids_elsewhere(line, table, width)
            }),
        };
        unclear.map_or(Ok(()), |line| {
            Err(LineProblem::Columns(format!(
                "the comment {:?} above this line may or may not name its columns; pass {} with positions from 1",
                excerpt(line),
                table.option()
            )))
        })
    }

    /// Fails if a comment would be read as a row if it stood below the first.
    pub(super) fn check_none(&self, could_be_a_row: impl Fn(&[u8]) -> bool) -> Result<(), LineProblem> {
        let row = self.others.iter().find(|line| could_be_a_row(line));
        row.map_or(Ok(()), |line| Err(LineProblem::CommentOrRow(excerpt(line))))
    }
}

/// Whether a comment is a list of columns in another order than that of the `header`, or else than the usual one.
/// The list may follow a colon. The rows above it have `width` columns.
pub(in crate::text) fn reorders_columns(
    comment: &[u8],
    header: Option<&[String]>,
    table: Table,
    width: usize,
) -> bool {
    let (text, header) =
        (String::from_utf8_lossy(comment).to_lowercase(), header.map(|it| it.join(" ").to_lowercase()));
    let header = words_of(header.as_deref().unwrap_or_default());
    let ends = |words: &[&str]| {
        Some((
            words.iter().position(|it| names::is_source(it))?,
            words.iter().position(|it| names::is_target(it))?,
        ))
    };
    [&*text, text.rsplit(':').next().unwrap_or_default()].map(words_of).iter().any(|words| {
        let has_ids_elsewhere = match table {
            Table::Edges => ends(words).is_some_and(|now| {
                let above = ends(&header).unwrap_or((0, 1));
                // In `source node, target node` a column has two words.
                if words.len() == width { now != above } else { (now.0 < now.1) != (above.0 < above.1) }
            }),
            _ => header.is_empty() && puts_ids_elsewhere(comment, table, width),
        };
        has_ids_elsewhere && words.iter().all(|word| names::is_well_known(word))
            || *words != header && words.len() == header.len() && header.iter().all(|it| words.contains(it))
    })
}

fn words_of(text: &str) -> Vec<&str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty()).collect()
}

/// A comment may be prose, as `format: src dst` is, so it can move the ids from the first columns only if
/// it has a well-known name for each column. If it has not, it is unclear which columns are meant.
fn may_be_prose(words: &[String], table: Table, width: usize) -> bool {
    let are_ids_first = match table {
        Table::Edges => names::is_source(&words[0]) && words.get(1).is_some_and(|it| names::is_target(it)),
        _ => names::is_id(&words[0]),
    };
    // The comment is a list of columns if it has either a word for each column or only well-known words.
    !are_ids_first && words.iter().all(|word| names::is_well_known(word)) != (words.len() == width)
}

/// Whether a comment that has the `given` names may have a word that is no column, as `a cites b` and `columns: a b` do.
fn may_be_a_sentence(line: &[u8], words: &[String], given: &[String]) -> bool {
    let place = |name: &String| words.iter().position(|word| word.eq_ignore_ascii_case(name));
    let places = Vec::from_iter(given.iter().filter_map(place));
    let is_between_ids =
        |at| matches!(places[..], [one, other, ..] if (one.min(other)..one.max(other)).contains(&at));
    let is_spaced = !line[1..].trim_ascii().iter().any(|byte| b"\t,;".contains(byte));
    let is_no_column = |(at, word): (usize, &String)| {
        !places.contains(&at)
            && (word.ends_with(':')
                || is_spaced && is_between_ids(at) && !names::is_weight(word) && !names::is_edge_label(word))
    };
    words.iter().enumerate().any(is_no_column)
}

/// Whether the comment could be a header whose first column is called `#`, as in `#,follower,followee`.
fn numbers_the_rows(line: &[u8], dialect: Dialect, width: usize) -> bool {
    dialect.delimiter != b' '
        && could_be_header(line)
        && dialect.names(line).is_ok_and(|fields| fields.len() == width && fields[0].len() == 1)
}

/// Whether the comment's words speak against the usual order of the columns, as `columns: dst src` does.
fn puts_ids_elsewhere(line: &[u8], table: Table, width: usize) -> bool {
    let text = String::from_utf8_lossy(line).to_lowercase();
    let (words, list) = (words_of(&text), words_of(text.rsplit(':').next().unwrap_or_default()));
    if table != Table::Edges {
        return list.len() == width
            && list.iter().position(|word| names::is_id(word)).is_some_and(|at| at > 0);
    }
    // These two are common in prose, so they count as names only side by side.
    let are_paired = words.windows(2).any(|pair| matches!(pair, ["from", "to"] | ["to", "from"]));
    let place = |words: &[&str], is_end: fn(&str) -> bool| {
        words.iter().position(|word| is_end(word) && (are_paired || !["from", "to"].contains(word)))
    };
    let ends = |words: &[&str]| (place(words, names::is_source), place(words, names::is_target));
    let starts_with_no_id =
        width == 3 && list.first().is_some_and(|it| names::is_weight(it) || names::is_edge_label(it));
    matches!(ends(&words), (Some(source), Some(target)) if target < source)
        || list.len() == width
            && (starts_with_no_id || !matches!(ends(&list), (None | Some(0), None | Some(1))))
}
