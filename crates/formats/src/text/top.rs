//! What the top of a text file says about its rows: their delimiter, whether there is a header, and the columns.

use std::collections::BTreeSet;

use lockstep_protocol::Delimiter;

use super::comments::{Comments, check_no_mark};
use super::fields::{Dialect, Field, Quoting, could_be_header, possible_delimiters};
use super::first_row::{self, is_an_id, is_integer};
use super::grammar::{Grammar, checked_line, is_comment};
use super::lines::{BYTE_ORDER_MARK, Lines, Stop};
use super::problem::{LineProblem, excerpt};
use super::syntax;
use crate::file::encoding::Encoding;
use crate::file::{GLANCE_BYTES, extension};
use crate::reader::columns::{Request, Table};
use crate::reader::names;
use crate::reader::schema::Schema;

/// How many rows are compared with the first line.
const MOST_ROWS_BELOW: usize = 1000;
/// However long the comments are, this much is seen below them. The first read of a file mostly has it.
const LEAST_BYTES_AHEAD: u64 = GLANCE_BYTES * 3 / 4;

/// Passes over what comes before the first row. `None` means that no row starts before `end`.
pub(super) fn read(
    lines: &mut Lines<'_>,
    end: u64,
    url: &str,
    request: &Request,
) -> Result<Option<Grammar>, Stop> {
    if lines.peek_line()?.starts_with(BYTE_ORDER_MARK) {
        lines.consume(BYTE_ORDER_MARK.len());
    }
    if let Some(dialect) = request.written_with.map(Dialect::of_output) {
        let stop = |problem| Stop::Line { offset: 0, problem };
        let Some((_newline, line)) = lines.peek_line()?.split_last() else { return Ok(None) };
        let width = dialect.split(line, |_, _| ()).map_err(stop)?;
        let columns = request.by_position(url, width).map_err(LineProblem::Columns).map_err(stop)?;
        let mut grammar = Grammar::new(request, dialect, columns, width, None);
        grammar.refuses_padding = false;
        return Ok(Some(grammar));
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

/// The first line that is neither blank nor a comment.
pub(super) struct FirstLine<'a> {
    pub(super) line: &'a [u8],
    /// The following lines, as far as they have been read.
    pub(super) below: &'a [u8],
    pub(super) url: &'a str,
    pub(super) request: &'a Request,
}

impl FirstLine<'_> {
    /// Also tells whether the line is a header. `comments` are those above it.
    pub(super) fn grammar(&self, comments: &Comments) -> Result<(Grammar, bool), LineProblem> {
        let (mut grammar, is_header) = self.choose_grammar(comments)?;
        let mut lines = self.below.split(|&byte| byte == b'\n').take(MOST_ROWS_BELOW).chain([self.line]);
        // Between tabs, any quoted id needs `--quotes`, so there it says nothing of backslashes.
        let is_standard = self.request.quotes.is_some() && b",;".contains(&grammar.dialect.delimiter);
        grammar.may_escape_backslashes = self.request.ids.are_strings()
            && (!is_standard && names::is_named_by_spark(self.url)
                || lines.any(|line| grammar.dialect.quoting_of(line.trim_ascii_end()) == Quoting::Backslash));
        Ok((grammar, is_header))
    }

    fn choose_grammar(&self, comments: &Comments) -> Result<(Grammar, bool), LineProblem> {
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

    /// Whether the line is surely a header, and no row has been seen below it. Such a part agrees with any schema that
    /// has names. Beside files without them it may be their header, and is checked like any other. pandas writes `""` for a frame
    /// without columns.
    fn heads_an_empty_table(&self) -> bool {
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

    /// Whether this header of `width` names is one short, as R's `write.table` leaves it above its row names. R quotes the
    /// header and those names, which are numbers that do not repeat. It fails if the rows only may be so.
    fn lacks_a_name_for_row_names(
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

    fn is_blank(&self) -> bool {
        let Dialect { delimiter, .. } = self.dialect_of(self.line);
        // Punctuation can be a string id, so it is a delimiter here only if nothing else could be.
        let may_be_ids = self.request.ids.are_strings()
            && !self.is_named_csv()
            && (self.request.table == Table::Vertices || self.line.contains(&b' '));
        self.line.trim_ascii().is_empty()
            || !may_be_ids && Dialect { delimiter, quotes: Some(true), trims: true }.is_blank(self.line)
    }

    /// Returns the first whole lines below this one that are neither blank nor comments, without their newlines.
    fn first_rows(&self) -> impl Iterator<Item = &[u8]> {
        let rows =
            self.below.split_inclusive(|&byte| byte == b'\n').filter_map(|row| row.strip_suffix(b"\n"));
        let has_strings = self.request.ids.are_strings();
        rows.filter(move |row| !row.trim_ascii().is_empty() && (has_strings || !is_comment(row)))
            .take(MOST_ROWS_BELOW)
    }

    /// Whether the first rows all have three cells with single spaces between them, and in some the last is empty.
    fn has_empty_weights(&self) -> bool {
        let rows = || self.first_rows().chain([self.line]);
        rows().all(|row| possible_delimiters(row) == b"  ")
            && rows().any(|row| row.strip_suffix(b"\r").unwrap_or(row).ends_with(b" "))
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

    fn check_no_index_is_hidden(&self, width: usize) -> Result<(), LineProblem> {
        if self.may_hide_an_index(width) {
            return Err(LineProblem::Columns(format!(
                "the space before {:?} could be the empty name of pandas' index; write the file with index=False, or \
                 remove the space if there is no index",
                excerpt(self.line.trim_ascii())
            )));
        }
        Ok(())
    }

    /// Whether the line could be a row of string ids, whatever its file's other lines are.
    fn has_string_ids(&self) -> bool {
        let dialect = self.dialect_of(self.line);
        self.request.ids.are_strings()
            && dialect.delimiter != b' '
            && dialect.names(self.line).is_ok_and(|it| it.len() >= self.request.table.needed_columns())
    }

    fn is_named_csv(&self) -> bool {
        extension(self.url) == "csv"
    }

    /// The other tables of a job are often an earlier job's output, so the option counts for them only if it fits.
    fn given_delimiter(&self, line: &[u8]) -> Option<Delimiter> {
        self.request.delimiter.filter(|it| self.request.table == Table::Edges || line.contains(&it.byte))
    }

    fn dialect_of(&self, line: &[u8]) -> Dialect {
        let trims = !self.request.ids.are_strings() || self.request.delimiter.is_some_and(|it| it.is_padded);
        if let Some(Delimiter { byte, .. }) = self.given_delimiter(line) {
            return Dialect { delimiter: byte, quotes: self.quotes(byte), trims };
        }
        let found = possible_delimiters(line);
        let punctuation = found.iter().copied().find(|byte| b",;".contains(byte));
        let is_before_tabs = found.iter().copied().find(|&byte| byte != b' ') == punctuation;
        let delimiter = match punctuation {
            Some(delimiter) if self.is_named_csv() && is_before_tabs => delimiter,
            _ if found.contains(&b'\t') => b'\t',
            Some(delimiter) => delimiter,
            None if found.is_empty() && self.is_named_csv() => b',',
            None if self.request.table == Table::Vertices && self.request.ids.are_strings() => b'\t',
            None => b' ',
        };
        Dialect { delimiter, quotes: self.quotes(delimiter), trims }
    }

    /// Some writers of tabs and spaces quote as in CSV, and others write every string as it is.
    fn quotes(&self, delimiter: u8) -> Option<bool> {
        let is_clear = !self.request.ids.are_strings() || b",;".contains(&delimiter);
        self.request.quotes.or(is_clear.then_some(true))
    }

    /// SNAP and NumPy name the columns in a comment. This gives the words of one that has the wanted names.
    fn names_in_comment(&self) -> Option<Vec<String>> {
        let names = Dialect { quotes: Some(true), ..self.dialect_of(self.line) }.names(self.line).ok()?;
        (could_be_header(self.line) && self.request.is_named_by(&borrowed(&names))).then_some(names)
    }

    /// Fails if the first row of a file without names leaves it open whether the ids are in its first columns.
    fn check_ids_are_first(&self, fields: &[&str], below: &[Vec<String>]) -> Result<(), LineProblem> {
        let Request { table, names: given, values_are_weights, .. } = self.request;
        // A lone seed needs no weight.
        let may_list_seeds = *values_are_weights
            && below.is_empty()
            && !self.url.contains("/part-")
            && self.dialect_of(self.line).delimiter != b'\t'
            && matches!(fields, [one, other] if is_integer(one) && is_integer(other) && *other != "1");
        let why = match table {
            _ if !given.is_empty() => return Ok(()),
            _ if may_list_seeds => {
                "the second number could be a weight or another seed, and each seed needs a line of its own"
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

    fn has_commas(&self) -> bool {
        !b"\t ".contains(&self.dialect_of(self.line).delimiter)
    }

    /// The columns that would hold ids if the line were a row.
    fn id_columns(&self) -> Vec<usize> {
        let mut columns = self.request.positions().unwrap_or(vec![0, 1]);
        columns.truncate(self.request.table.id_columns());
        columns
    }

    /// `below` holds the fields of the following rows.
    fn is_header(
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
                false => Ok(fields.iter().all(|it| could_be_header(it.as_bytes()))),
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
        if numbers.len() < fields.len().clamp(1, 2) || !(0..numbers.len()).all(has_number) {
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

    /// Counts this line, and the whole lines below it that are neither blank nor like a comment.
    fn most_rows_have(&self, byte: u8) -> bool {
        let below = self.below.split_inclusive(|&byte| byte == b'\n').take(MOST_ROWS_BELOW);
        let below = below
            .filter(|row| row.ends_with(b"\n") && !row.trim_ascii().is_empty() && !row.starts_with(b"# "));
        let rows = Vec::from_iter(below.chain([self.line]));
        2 * rows.iter().filter(|row| row.contains(&byte)).count() > rows.len()
    }

    /// A string id may hold any delimiter, so a row that has several kinds does not show which is the file's.
    fn delimiter_of_string_row(&self, likeliest: u8) -> Result<u8, LineProblem> {
        let lines = [self.line].into_iter().chain(self.first_rows());
        let lines = Vec::from_iter(lines.map(|line| String::from_utf8_lossy(line).into_owned()));
        let is_from_hive = lines.iter().all(|line| line.contains('\x01'));
        if !self.line.contains(&b'\t')
            && (is_from_hive || syntax::has_a_rarer_delimiter(&lines, likeliest.into()))
        {
            return Err(LineProblem::UnclearDelimiter(excerpt(self.line)));
        }
        if self.request.table == Table::Vertices {
            let has_one_column = self.request.positions().is_none_or(|positions| positions == [0]);
            let tab_or_comma = possible_delimiters(self.line).into_iter().find(|byte| b"\t,".contains(byte));
            return match likeliest {
                _ if !has_one_column => Ok(likeliest),
                _ if !self.is_named_csv() => Ok(b'\t'),
                b';' if self.line.starts_with(b"\"") => Ok(b';'),
                // In a list of one column, a semicolon may be part of an id.
                b';' if self.most_rows_have(b';') => Err(LineProblem::UnclearDelimiter(excerpt(self.line))),
                _ => Ok(tab_or_comma.unwrap_or(b',')),
            };
        }
        let mut others = possible_delimiters(self.line.trim_ascii());
        others.retain(|&byte| byte != likeliest && !(self.is_named_csv() && b" \t".contains(&byte)));
        let may_have_bars = likeliest == b' ' && self.line.contains(&b'|');
        if likeliest == b'\t' || others.is_empty() && !may_have_bars {
            return Ok(likeliest);
        }
        Err(LineProblem::UnclearDelimiter(excerpt(self.line)))
    }
}

pub(super) fn borrowed(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}
