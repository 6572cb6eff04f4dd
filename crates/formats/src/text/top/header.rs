//! Whether a file's first line is a header. A line that could be either a header or a row is refused.

use std::collections::BTreeSet;

use super::comments::Comments;
use super::first_line::{FirstLine, MOST_ROWS_BELOW, borrowed};
use super::first_row::{self, is_an_id, is_integer};
use crate::file::GLANCE_BYTES;
use crate::file::encoding::Encoding;
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::text::fields::{Dialect, Field, could_be_header, possible_delimiters};
use crate::text::grammar::checked_line;
use crate::text::problem::{LineProblem, excerpt};

impl FirstLine<'_, '_> {
    /// Whether the line is surely a header, and no row has been seen below it. Such a part agrees with any schema that
    /// has names. Beside files without them it may be their header, and is checked like any other. pandas writes `""` for a frame
    /// without columns.
    pub(super) fn heads_an_empty_table(&self) -> bool {
        let Request { header, table, .. } = *self.request;
        let is_a_header = |names: Vec<String>| {
            let names = borrowed(&names);
            // Among vertices, a lone `node` may be one.
            (table == Table::Edges || !self.request.ids.are_strings() || self.request.gives_names())
                && self.request.unnamed_part().is_none()
                && could_be_header(self.line)
                && self.request.is_named_by(&names)
        };
        self.below.trim_ascii().is_empty()
            && header != Some(false)
            && (self.line == b"\"\""
                || Dialect { quotes: Some(true), ..self.dialect_of(self.line) }
                    .names(self.line)
                    .is_ok_and(is_a_header))
    }

    /// `below` holds the fields of the following rows.
    pub(super) fn is_header(
        &self,
        fields: &[&str],
        below: &[Vec<String>],
        comments: &Comments,
    ) -> Result<bool, LineProblem> {
        let request = self.request;
        let has_strings = request.ids.are_strings();
        let could_be_a_row =
            has_strings || self.id_columns().iter().all(|&at| fields.get(at).is_some_and(|it| is_an_id(it)));
        let (is_named, is_named_in_comment) =
            (request.is_named_by(fields), comments.header(fields.len()).is_some());
        let doubt = |advice: &str| {
            Err(LineProblem::Columns(format!(
                "{:?} could be a header or the first row; {advice}",
                excerpt(self.line)
            )))
        };
        match request.header {
            Some(false) => return Ok(false),
            Some(true) if is_named || !could_be_a_row || comments.is_empty() => return Ok(true),
            Some(true) if is_named_in_comment => return Ok(false),
            Some(true) => {
                return doubt(
                    "--header could mean the comment above it, so pass --no-header if it is an edge, or else name \
                     its columns in --columns, a number as name:0",
                );
            }
            // The other inputs have no option for their headers.
            None if request.table != Table::Edges && request.insists_on_positions() && could_be_a_row => {
                return Ok(false);
            }
            None => {}
        }
        if is_named {
            let verdict =
                if could_be_a_row { self.is_header_by_its_names(fields, below) } else { Some(true) };
            return verdict.map_or_else(|| doubt(request.table.header_advice()), Ok);
        }
        if is_named_in_comment && could_be_a_row {
            return Ok(false);
        }
        // Above stacked values, pandas puts a bare number after the names of its index, and that looks like a weight.
        if fields.starts_with(&["level_0", "level_1"]) {
            return if has_strings { doubt(request.table.header_advice()) } else { Ok(true) };
        }
        if self.may_be_pandas_header(fields, below, comments) {
            return doubt(&format!(
                "pandas writes it above columns without names, so {}",
                request.table.header_advice()
            ));
        }
        // Even a glance would have shown more, if there were more.
        let may_go_on = self.below.len() as u64 >= GLANCE_BYTES / 2 || below.len() == MOST_ROWS_BELOW;
        if request.table == Table::Edges
            && !names::is_named_as_a_part(self.url)
            && first_row::may_give_the_counts(fields, below, may_go_on)
        {
            return Err(LineProblem::Counts(excerpt(self.line)));
        }
        let has_a_word = || first_row::has_a_word_above_numbers(fields, &self.id_columns(), below);
        if !has_strings {
            return match could_be_a_row && has_a_word() {
                true => doubt(request.table.header_advice()),
                false if fields.is_empty() => Ok(could_be_header(self.line)),
                false => {
                    Ok(fields.iter().all(|it| names::is_row_label(it) || could_be_header(it.as_bytes())))
                }
            };
        }
        if !request.names.is_empty() && (request.table == Table::Vertices || request.positions().is_none()) {
            return Ok(request.gives_names());
        }
        if fields.is_empty() || first_row::is_row(fields, &self.id_columns(), below) && !has_a_word() {
            return Ok(false);
        }
        // `src_a,dst_a` is no header above `src_b,dst_b`.
        let is_alike = |row: &Vec<String>| names::have_words_for_ends(&borrowed(row));
        if request.table == Table::Edges
            && names::paired_ends(fields).is_some()
            && !below.iter().any(is_alike)
        {
            return Ok(true);
        }
        if self.given_delimiter(self.line).is_none() {
            self.delimiter_of_string_row(self.dialect_of(self.line).delimiter)?;
        }
        if self.id_columns().iter().any(|&at| fields.get(at).is_none_or(|id| id.is_empty())) {
            // No row lacks an id.
            return Ok(true);
        }
        doubt(match request.table {
            Table::Edges => {
                "pass --no-header if it is an edge, or else name its columns in --columns SOURCE,TARGET[,WEIGHT]"
            }
            Table::Vertices => "pass --vertex-column 1 if it is a row, or else --vertex-column NAME",
            Table::InitialValues | Table::Labels => request.table.header_advice(),
        })
    }

    /// For a line that has the wanted names, but could be read as a row too. `None` means that it is unclear.
    fn is_header_by_its_names(&self, fields: &[&str], below: &[Vec<String>]) -> Option<bool> {
        let request = self.request;
        if request.gives_names() {
            return Some(true);
        }
        if !request.ids.are_strings() {
            // In `17,node` the word is a label, unless there are ids below it.
            let is_above_an_id =
                |(name, cell): (&&str, &String)| names::is_well_known(name) && is_an_id(cell);
            let is_header = fields.iter().zip(below.first()?).any(is_above_an_id);
            return (!is_header || request.names.is_empty()).then_some(is_header);
        }
        let may_be_a_vertex = fields.iter().any(|field| field.parse::<f64>().is_ok())
            || request.table != Table::Edges && names::is_named_as_a_part(self.url)
            || request.table == Table::Vertices
                && (!request.names.is_empty() || first_row::is_among_codes(fields, below));
        (!may_be_a_vertex).then_some(true)
    }

    /// pandas writes `0,1` above columns that have no names. With its default of commas that is always in doubt.
    /// Lists with tabs or spaces often begin with that edge, so there it is in doubt only if it is out of place.
    fn may_be_pandas_header(&self, fields: &[&str], below: &[Vec<String>], comments: &Comments) -> bool {
        // Columns with names may have been added, as in `index,0,1` and `0,1,weight`.
        let numbers = Vec::from_iter(fields.iter().filter(|field| !could_be_header(field.as_bytes())));
        let has_number = |nth: usize| numbers.iter().any(|field| **field == nth.to_string());
        let are_in_order = numbers.iter().zip(0..).all(|(field, nth): (_, usize)| **field == nth.to_string());
        let beside_an_index = fields.strip_prefix(&[""]).unwrap_or(fields);
        if numbers.len() < beside_an_index.len().clamp(1, 2) || !(0..numbers.len()).all(has_number) {
            return false;
        }
        // The index has an empty name, which between spaces shows only in the rows below.
        if fields[0].is_empty()
            || self.line.starts_with(b" ") && below.first().is_some_and(|row| row.len() > fields.len())
            || self.may_hide_an_index(fields.len())
        {
            return true;
        }
        let has_small_id = |row: &Vec<String>| row.iter().take(2).any(|id| id.len() == 1 && is_integer(id));
        let is_out_of_place = |rows| !below.is_empty() && !below.iter().take(rows).any(has_small_id);
        match self.request.table {
            Table::Edges if first_row::is_whole_above_fractions(fields, below) => true,
            Table::Edges if names::is_named_as_a_part(self.url) => is_out_of_place(MOST_ROWS_BELOW),
            // Spark and Hadoop write no header by default.
            Table::Edges if self.url.rsplit('/').next().is_some_and(|name| name.starts_with("part-")) => {
                comments.is_empty() && is_out_of_place(1)
            }
            _ if names::is_named_as_a_part(self.url) => false,
            _ if fields.len() == 1 => {
                self.is_named_csv() && below.first().is_some_and(|row| !["0", "1"].contains(&&*row[0]))
            }
            // The columns may have been reordered, but `1,0` is also how many a list begins.
            _ if self.has_commas() => are_in_order || is_out_of_place(1),
            // Graphalytics names its lists of edges `NAME.e`.
            _ => {
                comments.is_empty()
                    && !Encoding::strip_compression(self.url).ends_with(".e")
                    && is_out_of_place(1)
            }
        }
    }

    /// Whether this header of `width` names is one short, as R's `write.table` leaves it above its row names. R quotes the
    /// header and those names, which are numbers that do not repeat. It fails if the rows only may be so.
    pub(super) fn lacks_a_name_for_row_names(
        &self,
        dialect: Dialect,
        width: usize,
        below: &[Vec<String>],
    ) -> Result<bool, LineProblem> {
        let has_one_more = |row: &Vec<String>| row.len() == width + 1 && !row[width].is_empty();
        if below.is_empty()
            || !below.iter().all(has_one_more)
            || !self.first_rows().chain([self.line]).all(|row| row.starts_with(b"\""))
        {
            return Ok(false);
        }
        let row_names = BTreeSet::from_iter(below.iter().map(|row| &row[0]).filter(|name| is_integer(name)));
        // A writer that quotes every number shows nothing by quoting the first.
        let mut quotes_numbers = false;
        for row in self.first_rows() {
            let is_a_number =
                |it: Field| it.quoting.is_some() && is_integer(&String::from_utf8_lossy(it.text));
            dialect.split(checked_line(row)?, |at, field| quotes_numbers |= at == 1 && is_a_number(field))?;
        }
        if row_names.len() == below.len() && !quotes_numbers && self.request.positions().is_none() {
            return Ok(true);
        }
        Err(LineProblem::Syntax(
            excerpt(self.line),
            "has one name fewer than the rows have cells, so those may begin with row names; name every column, or in R \
             write the file with row.names=FALSE",
        ))
    }

    pub(super) fn check_no_index_is_hidden(&self, width: usize) -> Result<(), LineProblem> {
        if self.may_hide_an_index(width) {
            return Err(LineProblem::Columns(format!(
                "the space before {:?} could be the empty name of pandas' index; write the file with index=False, or \
                 remove the space if there is no index",
                excerpt(self.line.trim_ascii())
            )));
        }
        Ok(())
    }

    /// Between spaces, pandas' index has an empty name, which does not count among the `width` columns of this header.
    /// That shows in the width of the rows, unless each has an empty cell too.
    fn may_hide_an_index(&self, width: usize) -> bool {
        let has_one_more = |line: &[u8]| possible_delimiters(line).len() == width;
        let mut rows = self.first_rows().peekable();
        self.dialect_of(self.line).delimiter == b' '
            && self.line.starts_with(b" ")
            && has_one_more(self.line)
            && rows.peek().is_some()
            && rows.all(|row| !row.starts_with(b" ") && has_one_more(row))
    }
}
