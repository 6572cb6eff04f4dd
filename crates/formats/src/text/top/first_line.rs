//! A file's first line, the rows below it, and the dialect that they show.

use lockstep_protocol::Delimiter;

use super::syntax;
use crate::file::extension;
use crate::reader::columns::{Request, Table};
use crate::text::fields::{Dialect, could_be_header, possible_delimiters};
use crate::text::grammar::is_comment;
use crate::text::problem::{LineProblem, excerpt};

/// How many rows are compared with the first line.
pub(super) const MOST_ROWS_BELOW: usize = 1000;

/// The first line that is neither blank nor a comment.
pub(super) struct FirstLine<'a, 'r> {
    pub(super) line: &'a [u8],
    /// The following lines, as far as they have been read.
    pub(super) below: &'a [u8],
    pub(super) url: &'a str,
    pub(super) request: &'r Request,
}

impl FirstLine<'_, '_> {
    pub(super) fn is_blank(&self) -> bool {
        let Dialect { delimiter, .. } = self.dialect_of(self.line);
        // Punctuation can be a string id, so it is a delimiter here only if nothing else could be.
        let may_be_ids = self.request.ids.are_strings()
            && !self.is_named_csv()
            && (self.request.table == Table::Vertices || self.line.contains(&b' '));
        self.line.trim_ascii().is_empty()
            || !may_be_ids && Dialect { delimiter, quotes: Some(true), trims: true }.is_blank(self.line)
    }

    /// Returns the first whole lines below this one that are neither blank nor comments, without their newlines.
    pub(super) fn first_rows(&self) -> impl Iterator<Item = &[u8]> {
        let rows =
            self.below.split_inclusive(|&byte| byte == b'\n').filter_map(|row| row.strip_suffix(b"\n"));
        let has_strings = self.request.ids.are_strings();
        rows.filter(move |row| !row.trim_ascii().is_empty() && (has_strings || !is_comment(row)))
            .take(MOST_ROWS_BELOW)
    }

    pub(super) fn is_named_csv(&self) -> bool {
        extension(self.url) == "csv"
    }

    /// The other tables of a job are often an earlier job's output, so the option counts for them only if it fits.
    pub(super) fn given_delimiter(&self, line: &[u8]) -> Option<Delimiter> {
        self.request.delimiter.filter(|it| self.request.table == Table::Edges || line.contains(&it.byte))
    }

    pub(super) fn dialect_of(&self, line: &[u8]) -> Dialect {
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
            None if self.may_be_one_id(line) => b'\t',
            None => b' ',
        };
        Dialect { delimiter, quotes: self.quotes(delimiter), trims }
    }

    /// Whether a line with spaces could be a single string id, or the name above those. It cannot if a chosen column is elsewhere,
    /// unless another delimiter is given.
    fn may_be_one_id(&self, line: &[u8]) -> bool {
        let request = self.request;
        let has_the_choice = match request.positions() {
            Some(positions) => positions == [0],
            None if request.gives_names() => {
                request.is_named_by(&[String::from_utf8_lossy(line).trim().trim_matches('"')])
            }
            None => true,
        };
        request.table == Table::Vertices
            && request.ids.are_strings()
            && (has_the_choice || request.delimiter.is_some())
    }

    /// Some writers of tabs and spaces quote as in CSV, and others write every string as it is.
    pub(super) fn quotes(&self, delimiter: u8) -> Option<bool> {
        let is_clear = !self.request.ids.are_strings() || b",;".contains(&delimiter);
        self.request.quotes.or(is_clear.then_some(true))
    }

    pub(super) fn has_commas(&self) -> bool {
        !b"\t ".contains(&self.dialect_of(self.line).delimiter)
    }

    /// The columns that would hold ids if the line were a row.
    pub(super) fn id_columns(&self) -> Vec<usize> {
        let mut columns = self.request.positions().unwrap_or(vec![0, 1]);
        columns.truncate(self.request.table.id_columns());
        columns
    }

    /// A string id may hold any delimiter, so a row that has several kinds does not show which is the file's.
    pub(super) fn delimiter_of_string_row(&self, likeliest: u8) -> Result<u8, LineProblem> {
        let lines = [self.line].into_iter().chain(self.first_rows());
        let lines = Vec::from_iter(lines.map(|line| String::from_utf8_lossy(line).into_owned()));
        let is_from_hive = lines.iter().all(|line| line.contains('\x01'));
        if !self.line.contains(&b'\t')
            && (is_from_hive || syntax::has_a_rarer_delimiter(&lines, likeliest.into()))
        {
            return Err(LineProblem::UnclearDelimiter(excerpt(self.line)));
        }
        if self.request.values_are_weights && self.request.names.is_empty() {
            self.check_one_reading(
                "put tabs between the cells, or pass --seed-columns 1,2 if the second is a weight for pagerank",
            )?;
        }
        if self.request.table == Table::Vertices {
            let has_one_column = self.request.positions().is_none_or(|positions| positions == [0]);
            let tab_or_comma = possible_delimiters(self.line).into_iter().find(|byte| b"\t,".contains(byte));
            return match likeliest {
                _ if !has_one_column => Ok(likeliest),
                _ if !self.is_named_csv() && self.request.delimiter.is_some() => Ok(b'\t'),
                _ if !self.is_named_csv() => self
                    .check_one_reading(
                        "put tabs between the cells, or pass --delimiter if the edges have the same",
                    )
                    .map(|()| b'\t'),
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

    /// For a list of string ids with no header or tab. Fails if all of its first rows have a delimiter, which may be part of each
    /// id or may follow it. A list whose first part has one id on each line has that in all parts.
    fn check_one_reading(&self, advice: &'static str) -> Result<(), LineProblem> {
        let rows = Vec::from_iter([self.line].into_iter().chain(self.first_rows()).map(<[u8]>::trim_ascii));
        let is_in_all = |byte: &u8| rows.iter().all(|row| possible_delimiters(row).contains(byte));
        let is_settled = self.is_named_csv()
            || self.line.contains(&b'\t')
            || self.request.schema.get().is_some_and(|first| first.width == 1);
        match is_settled || !b",; ".iter().any(is_in_all) {
            true => Ok(()),
            false => Err(LineProblem::IdOrCells(excerpt(self.line), advice)),
        }
    }

    /// `--delimiter` counts only for those parts of a list whose first line has it. Fails if it could thus cut the string ids
    /// of some parts and not of others. This line has `width` cells.
    pub(super) fn check_parts_are_cut_alike(&self, width: usize) -> Result<(), LineProblem> {
        let request = self.request;
        let may_be_in_an_id = request.table == Table::Vertices
            && request.ids.are_strings()
            && request.delimiter.is_some_and(|it| it.byte != b'\t');
        match request.schema.get() {
            Some(first) if may_be_in_an_id && (first.width == 1) != (width == 1) => {
                Err(LineProblem::Columns(format!(
                    "{:?} has {width} columns, but the first row of {} has {}; give all parts the same columns, and quote \
                     an id that holds the delimiter",
                    excerpt(self.line),
                    first.file,
                    first.width
                )))
            }
            _ => Ok(()),
        }
    }

    /// Whether the line could be a row of string ids, whatever its file's other lines are.
    pub(super) fn has_string_ids(&self) -> bool {
        let dialect = self.dialect_of(self.line);
        self.request.ids.are_strings()
            && dialect.delimiter != b' '
            && dialect.names(self.line).is_ok_and(|it| it.len() >= self.request.table.needed_columns())
    }

    /// SNAP and NumPy name the columns in a comment. This gives the words of one that has the wanted names.
    pub(super) fn names_in_comment(&self) -> Option<Vec<String>> {
        let names = Dialect { quotes: Some(true), ..self.dialect_of(self.line) }.names(self.line).ok()?;
        (could_be_header(self.line) && self.request.is_named_by(&borrowed(&names))).then_some(names)
    }

    /// Whether the first rows all have three cells with single spaces between them, and in some the last is empty.
    pub(super) fn has_empty_weights(&self) -> bool {
        let rows = || self.first_rows().chain([self.line]);
        rows().all(|row| possible_delimiters(row) == b"  ")
            && rows().any(|row| row.strip_suffix(b"\r").unwrap_or(row).ends_with(b" "))
    }

    /// Counts this line, and the whole lines below it that are neither blank nor like a comment.
    fn most_rows_have(&self, byte: u8) -> bool {
        let below = self.below.split_inclusive(|&byte| byte == b'\n').take(MOST_ROWS_BELOW);
        let below = below
            .filter(|row| row.ends_with(b"\n") && !row.trim_ascii().is_empty() && !row.starts_with(b"# "));
        let rows = Vec::from_iter(below.chain([self.line]));
        2 * rows.iter().filter(|row| row.contains(&byte)).count() > rows.len()
    }
}

pub(super) fn borrowed(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}
