//! What the top of a text file says about its rows: their delimiter, whether there is a header, and the columns.
//!
//! All guesses about text are in this module. The columns that they give are then checked against the table's schema.

pub(super) mod comments;
mod first_line;
mod first_row;
mod header;
pub(super) mod syntax;

use self::comments::Comments;
use self::first_line::{FirstLine, MOST_ROWS_BELOW, borrowed};
use self::first_row::is_integer;
use super::fields::{Dialect, Quoting};
use super::grammar::{Grammar, checked_line, is_comment};
use super::lines::{Lines, Stop};
use super::marks::check_no_mark;
use super::problem::{LineProblem, excerpt};
use crate::file::{GLANCE_BYTES, extension};
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::reader::schema::Schema;

/// However long the comments are, this much is seen below them. The first read of a file mostly has it.
const LEAST_BYTES_AHEAD: u64 = GLANCE_BYTES * 3 / 4;

/// Passes over what comes before the first row. `None` means that no row starts before `end`.
pub(super) fn read<'r>(
    lines: &mut Lines<'_>,
    end: u64,
    url: &str,
    request: &'r Request,
) -> Result<Option<Grammar<'r>>, Stop> {
    lines.skip_byte_order_mark()?;
    if let Some(written) = &request.written {
        let (stop, dialect) =
            (|problem| Stop::Line { offset: 0, problem }, Dialect::of_output(written.delimiter));
        let Some((_newline, line)) = lines.peek_line()?.split_last() else { return Ok(None) };
        let width = dialect.split(line, |_, _| ()).map_err(stop)?;
        let columns = request.as_written(written, url, width).map_err(LineProblem::Columns).map_err(stop)?;
        return Ok(Some(Grammar::new(request, dialect, columns, width, written.names())));
    }
    // If the first column may hold text, then `#rust` may be the start of a row.
    let starts_with_number =
        !request.ids.are_strings() && request.positions().is_none_or(|positions| positions.contains(&0));
    let mut comments = Comments::default();
    loop {
        let offset = lines.offset();
        let stop = |problem| Stop::Line { offset, problem };
        let Some((_newline, line)) = lines.peek_line()?.split_last() else {
            // Where a file has nothing but comments, these could still be its rows.
            let could_be_a_row = |line: &[u8]| FirstLine { line, below: b"", url, request }.has_string_ids();
            let at_the_top = |problem| Stop::Line { offset: 0, problem };
            comments.check_none(could_be_a_row).map_err(at_the_top)?;
            return check_against_other_files(&comments, url, request).map(|()| None).map_err(at_the_top);
        };
        if offset >= end {
            return Ok(None);
        }
        let line = checked_line(line).map_err(stop)?;
        if matches!(line, [b'#'] | [b'#' | b'%', b' ', ..]) || starts_with_number && is_comment(line) {
            check_no_mark(line, request.is_undirected).map_err(stop)?;
            let text = FirstLine { line: &line.trim_ascii_start()[1..], below: b"", url, request };
            comments.add(line, text.names_in_comment());
        } else if !(FirstLine { line, below: b"", url, request }).is_blank() {
            let (line, text) = (&line.to_vec(), lines.peek_ahead(LEAST_BYTES_AHEAD)?);
            let below = below_first(text);
            let (first, seen_bytes) = (FirstLine { line, below, url, request }, text.len());
            if first.heads_an_empty_table() && lines.ends_within(seen_bytes) {
                return Ok(None);
            }
            let text = lines.peek_ahead(LEAST_BYTES_AHEAD)?;
            let (grammar, is_header) = FirstLine { line, below: below_first(text), url, request }
                .grammar(&comments)
                .map_err(stop)?;
            if is_header {
                lines.skip_line()?;
            }
            return Ok(Some(grammar));
        }
        lines.skip_line()?;
    }
}

/// The `comments` of a file without rows may be the header of files that have none, so they must fit those files' rows.
fn check_against_other_files(comments: &Comments, url: &str, request: &Request) -> Result<(), LineProblem> {
    let (Some(&Schema { ref file, width, .. }), Some(line)) = (request.unnamed_part(), comments.last())
    else {
        return Ok(());
    };
    let dialect = FirstLine { line, below: b"", url, request }.dialect_of(line);
    comments.check_columns(request, dialect, width).map_err(|_| {
        LineProblem::Columns(format!(
            "these comments may or may not name the columns of {file}; pass {} with positions from 1",
            request.table.option()
        ))
    })?;
    let check = |names| request.by_name(url, &borrowed(names)).map(drop).map_err(LineProblem::Columns);
    comments.header(width).map_or(Ok(()), check)
}

fn below_first(text: &[u8]) -> &[u8] {
    text.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default()
}

impl<'r> FirstLine<'_, 'r> {
    /// Also tells whether the line is a header. `comments` are those above it.
    fn grammar(&self, comments: &Comments) -> Result<(Grammar<'r>, bool), LineProblem> {
        let (mut grammar, is_header) = self.choose_grammar(comments)?;
        let mut lines = self.below.split(|&byte| byte == b'\n').take(MOST_ROWS_BELOW).chain([self.line]);
        // Between tabs, any quoted id needs `--quotes`, so there it says nothing of backslashes.
        let is_standard = self.request.quotes.is_some() && b",;".contains(&grammar.dialect.delimiter);
        grammar.may_escape_backslashes = self.request.ids.are_strings()
            && (!is_standard && names::is_named_by_spark(self.url)
                || lines.any(|line| grammar.dialect.quoting_of(line.trim_ascii_end()) == Quoting::Backslash));
        Ok((grammar, is_header))
    }

    fn choose_grammar(&self, comments: &Comments) -> Result<(Grammar<'r>, bool), LineProblem> {
        let FirstLine { line, url, request, .. } = *self;
        let has_strings = request.ids.are_strings();
        let mut dialect = self.dialect_of(line);
        // A quoted header shows that the file's writer quotes, and a padded one that it pads.
        let mut as_header = Dialect { quotes: dialect.quotes.or(Some(true)), ..dialect };
        as_header.trims |= as_header.has_padding(line);
        let mut header = as_header.names(line).unwrap_or_default();
        let in_comment = comments.header(header.len());
        let below = self.below.split(|&byte| byte == b'\n').take(MOST_ROWS_BELOW);
        let below = below.filter(|line| !as_header.is_blank(line) && (has_strings || !is_comment(line)));
        let below = Vec::from_iter(below.filter_map(|line| as_header.names(checked_line(line).ok()?).ok()));
        if self.is_header(&borrowed(&header), &below, comments)? {
            self.check_no_index_is_hidden(header.len())?;
            as_header.split(line, |_, _| ())?;
            if self.lacks_a_name_for_row_names(as_header, header.len(), &below)? {
                header.insert(0, String::new());
            }
            let explain = |why| match below.iter().find(|row| request.is_named_by(&borrowed(row))) {
                Some(_) if !request.is_named_by(&borrowed(&header)) => {
                    LineProblem::AboveHeader(excerpt(line))
                }
                _ => LineProblem::Columns(why),
            };
            let columns = request.by_name(url, &borrowed(&header)).map_err(explain)?;
            if first_row::has_an_index_of_its_own(&borrowed(&header), &below) {
                request.check_beside_an_index(&header[columns.source]).map_err(explain)?;
            }
            dialect.trims = as_header.trims;
            dialect = if dialect.names(line).is_ok() { dialect } else { as_header };
            return Ok((Grammar::new(request, dialect, columns, header.len(), Some(header)), true));
        }

        if has_strings && self.given_delimiter(line).is_none() {
            dialect.delimiter = self.delimiter_of_string_row(dialect.delimiter)?;
            dialect.quotes = self.quotes(dialect.delimiter);
        }
        let mut fields = dialect.names(line)?;
        self.check_parts_are_cut_alike(fields.len())?;
        comments.check_columns(request, dialect, header.len())?;
        let columns = match in_comment {
            Some(names) => request.by_name(url, &borrowed(names)),
            None => {
                // A list without names may end its lines with a delimiter.
                while request.names.is_empty()
                    && fields.len() > 3
                    && fields.pop_if(|it| it.is_empty()).is_some()
                {}
                self.check_syntax(dialect, &fields)?;
                self.check_ids_are_first(&borrowed(&fields), &below)?;
                request.by_position(url, fields.len())
            }
        };
        let columns =
            columns.map_err(|why| LineProblem::Columns(format!("in {:?}, {why}", excerpt(line))))?;
        let mut grammar = Grammar::new(request, dialect, columns, fields.len(), in_comment.map(Vec::from));
        if request.table == Table::Edges {
            let widths = below.iter().map(Vec::len).filter(|width| grammar.widths.contains(width));
            let empty_weight = self.has_empty_weights().then_some(3);
            grammar.full_width = widths.chain(empty_weight).fold(fields.len(), usize::max);
        }
        comments.check_none(|line| grammar.could_be_a_row(line))?;
        Ok((grammar, false))
    }

    /// Fails if the first rows of a file without names, of which this line has the `fields`, are no plain list.
    fn check_syntax(&self, dialect: Dialect, fields: &Vec<String>) -> Result<(), LineProblem> {
        let below =
            Vec::from_iter(self.first_rows().filter_map(|row| dialect.names(checked_line(row).ok()?).ok()));
        let (rows, request) = (Vec::from_iter([fields].into_iter().chain(&below)), self.request);
        let has_bare_strings = request.ids.are_strings() && !self.line.starts_with(b"\"");
        let has_unchosen_ends = request.table == Table::Edges && request.names.is_empty();
        let why = if let Some(why) = syntax::marks_around_ids(&rows).filter(|_| has_bare_strings) {
            why
        } else if has_unchosen_ends
            && (syntax::has_a_link_between_ids(&rows) || fields.len() == 3 && extension(self.url) == "sif")
        {
            "seems to have the kind of its edge between the source and the target; choose the columns with --columns"
        } else if has_unchosen_ends && first_row::may_be_a_matrix(&rows) {
            "could begin a list of weighted edges or an adjacency matrix; pass --columns 1,2,3 if it is an edge, and \
             otherwise write one edge on each line"
        } else {
            return Ok(());
        };
        Err(LineProblem::Syntax(excerpt(self.line), why))
    }

    /// Fails if the first row of a file without names leaves it open whether the ids are in its first columns.
    fn check_ids_are_first(&self, fields: &[&str], below: &[Vec<String>]) -> Result<(), LineProblem> {
        let Request { table, names: given, values_are_weights, is_of_subgraph, .. } = self.request;
        let may_list_two_ids = below.is_empty()
            && !self.url.contains("/part-")
            && self.dialect_of(self.line).delimiter != b'\t'
            && matches!(fields, [one, other] if is_integer(one) && is_integer(other));
        let why = match table {
            _ if !given.is_empty() => return Ok(()),
            // A lone seed needs no weight.
            _ if may_list_two_ids && *values_are_weights && fields[1] != "1" => {
                "the second number could be a weight or another seed, and each seed needs a line of its own"
            }
            _ if may_list_two_ids && *is_of_subgraph => {
                "the second number could be a label or another id, and each id needs a line of its own"
            }
            _ if fields.len() <= table.needed_columns() => return Ok(()),
            Table::Edges if first_row::may_start_with_an_index(fields, below, self.has_commas()) => {
                "the first column counts the rows, so it could be the source or pandas' index"
            }
            Table::Vertices | Table::InitialValues | Table::Labels
                if !names::is_named_as_a_part(self.url)
                    && first_row::may_have_ids_in_the_second_column(
                        fields,
                        below,
                        self.dialect_of(self.line).delimiter,
                        *table == Table::Vertices || *values_are_weights,
                    ) =>
            {
                "the second column could hold ids or the rest of a number, and no names say what it is"
            }
            _ => return Ok(()),
        };
        Err(LineProblem::Columns(format!(
            "in {:?}, {why}; pass {} with positions from 1",
            excerpt(self.line),
            table.option()
        )))
    }
}
