//! What the top of a text file says about its rows: their delimiter, whether there is a header, and the columns.

use lockstep_protocol::Ids;

use super::BYTE_ORDER_MARK;
use super::fields::{Dialect, could_be_header, possible_delimiters};
use super::first_row;
use super::grammar::{Grammar, Problem, checked_line, excerpt, is_comment};
use super::lines::{Lines, Stop};
use crate::reader::columns::{Request, Table};
use crate::reader::names;

/// How many rows are compared with a first line of string ids.
const MOST_ROWS_BELOW: usize = 1000;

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
    // If the first column may hold text, then `#rust` may be the start of a row.
    let starts_with_number =
        request.ids != Ids::String && request.positions().is_none_or(|positions| positions.contains(&0));
    let mut comment = None;
    loop {
        let offset = lines.offset();
        let stop = |problem| Stop::Line { offset, problem };
        let Some((_newline, line)) = lines.peek_line()?.split_last().filter(|_| offset < end) else {
            return Ok(None);
        };
        let line = checked_line(line).map_err(stop)?;
        if matches!(line, [b'#'] | [b'#' | b'%', b' ', ..]) || starts_with_number && is_comment(line) {
            let text = FirstLine { line: &line.trim_ascii_start()[1..], below: b"", url, request };
            comment = text.names_in_comment().or(comment);
        } else if !line.trim_ascii().is_empty() {
            let (line, text) = (&line.to_vec(), lines.peek_lines_before(u64::MAX)?);
            let below = text.splitn(2, |&byte| byte == b'\n').nth(1).unwrap_or_default();
            let grammar = FirstLine { line, below, url, request }.grammar(comment).map_err(stop)?;
            if grammar.header.is_some() {
                lines.skip_line()?;
            }
            return Ok(Some(grammar));
        }
        lines.skip_line()?;
    }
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
    /// `comment` holds the words of the last comment above the line that has the wanted names.
    pub(super) fn grammar(&self, comment: Option<Vec<String>>) -> Result<Grammar, Problem> {
        let FirstLine { line, url, request, .. } = *self;
        let has_strings = request.ids == Ids::String;
        let mut dialect = self.dialect_of(line);
        // A quoted header shows that the file's writer quotes.
        let as_header = Dialect { quotes: dialect.quotes.or(Some(true)), ..dialect };
        let header = as_header.names(line).unwrap_or_default();
        let in_comment = comment.as_ref().filter(|words| words.len() == header.len());
        if self.is_header(&borrowed(&header), as_header, in_comment.is_some())? {
            let columns = request.by_name(url, &borrowed(&as_header.names(line)?)).map_err(|why| {
                let is_a_guess =
                    !has_strings && request.header.is_none() && !request.is_named_by(&borrowed(&header));
                if is_a_guess { Problem::UnknownHeader(why) } else { Problem::Columns(why) }
            })?;
            dialect = if dialect.names(line).is_ok() { dialect } else { as_header };
            return Ok(Grammar::new(request, dialect, columns, header.len(), true, Some(header)));
        }

        if has_strings {
            dialect.delimiter = self.delimiter_of_string_row(dialect.delimiter)?;
            dialect.quotes = self.quotes(dialect.delimiter);
        } else if line.contains(&0) {
            return Err(Problem::NotText);
        }
        let mut fields = dialect.names(line)?;
        comment.iter().try_for_each(|words| self.check_comment(words, header.len()))?;
        let columns = match in_comment {
            Some(names) => request.by_name(url, &borrowed(names)),
            None => {
                // A list without names may end its lines with a delimiter.
                while request.names.is_empty()
                    && fields.len() > 3
                    && fields.pop_if(|it| it.is_empty()).is_some()
                {}
                request.by_position(url, fields.len())
            }
        };
        let columns = columns.map_err(|why| Problem::Columns(format!("in {:?}, {why}", excerpt(line))))?;
        Ok(Grammar::new(request, dialect, columns, fields.len(), in_comment.is_some(), None))
    }

    fn is_named_csv(&self) -> bool {
        [".csv", ".csv.gz", ".csv.zst"].iter().any(|ending| self.url.ends_with(ending))
    }

    fn dialect_of(&self, line: &[u8]) -> Dialect {
        let found = possible_delimiters(line);
        let punctuation = found.iter().copied().find(|byte| b",;".contains(byte));
        let delimiter = match punctuation {
            Some(delimiter) if self.is_named_csv() && found[0] != b'\t' => delimiter,
            _ if found.contains(&b'\t') => b'\t',
            Some(delimiter) => delimiter,
            None if found.is_empty() && self.is_named_csv() => b',',
            None if self.request.table == Table::Vertices && self.request.ids == Ids::String => b'\t',
            None => b' ',
        };
        Dialect { delimiter, quotes: self.quotes(delimiter), trims: self.request.ids != Ids::String }
    }

    /// Some writers of tabs and spaces quote as in CSV, and others write every string as it is.
    fn quotes(&self, delimiter: u8) -> Option<bool> {
        let is_clear = self.request.ids != Ids::String || b",;".contains(&delimiter);
        self.request.quotes.or(is_clear.then_some(true))
    }

    /// SNAP and NumPy name the columns in a comment. This gives the words of one that has the wanted names.
    fn names_in_comment(&self) -> Option<Vec<String>> {
        let names = Dialect { quotes: Some(true), ..self.dialect_of(self.line) }.names(self.line).ok()?;
        (could_be_header(self.line) && self.request.is_named_by(&borrowed(&names))).then_some(names)
    }

    /// A comment may be prose, as `format: src dst` is, so it can move the ids from the first columns only if
    /// it has a well-known name for each column. If it has not, it is unclear which columns are meant.
    fn check_comment(&self, words: &[String], width: usize) -> Result<(), Problem> {
        let are_ids_first = match self.request.table {
            Table::Edges => {
                names::is_source(&words[0]) && words.get(1).is_some_and(|it| names::is_target(it))
            }
            _ => names::is_id(&words[0]),
        };
        let are_known = words.iter().all(|word| names::is_well_known(word));
        // The comment is a list of columns if it has either a word for each column or only well-known words.
        let is_in_doubt = are_known != (words.len() == width);
        if is_in_doubt && !are_ids_first && self.request.names.is_empty() {
            return Err(Problem::Columns(format!(
                "the comment {words:?} above this line may or may not name its columns; pass {} with positions \
                 from 1",
                self.request.table.option()
            )));
        }
        Ok(())
    }

    fn is_header(
        &self,
        fields: &[&str],
        dialect: Dialect,
        is_named_in_comment: bool,
    ) -> Result<bool, Problem> {
        let request = self.request;
        if let Some(is_header) = request.header {
            return Ok(is_header);
        }
        if request.is_named_by(fields) {
            return Ok(true);
        }
        if request.ids != Ids::String {
            return Ok(could_be_header(self.line));
        }
        if is_named_in_comment {
            return Ok(false);
        }
        if !request.names.is_empty() && request.table == Table::Vertices {
            return Ok(request.positions().is_none());
        }
        if !request.names.is_empty() && request.positions().is_none() {
            return Ok(true);
        }
        let mut columns = request.positions().unwrap_or(vec![0, 1]);
        columns.truncate(request.table.needed_columns());
        let below = self.below.split(|&byte| byte == b'\n').take(MOST_ROWS_BELOW);
        let below = below.filter_map(|line| dialect.names(checked_line(line).ok()?).ok());
        if fields.is_empty() || first_row::is_row(fields, &columns, &Vec::from_iter(below)) {
            return Ok(false);
        }
        Err(Problem::Columns(format!(
            "{fields:?} could be a header or the first row; {}",
            match request.table {
                Table::Edges =>
                    "pass --no-header if it is an edge, or else name its columns in --columns SOURCE,TARGET[,WEIGHT]",
                _ => "pass --vertex-column 1 if it is a row, or else --vertex-column NAME",
            }
        )))
    }

    /// A string id may hold any delimiter, so a row that has several kinds does not show which is the file's.
    fn delimiter_of_string_row(&self, likeliest: u8) -> Result<u8, Problem> {
        if self.request.table == Table::Vertices {
            let has_one_column = self.request.positions().is_none_or(|positions| positions == [0]);
            let whole_lines = if self.is_named_csv() { b',' } else { b'\t' };
            return Ok(if has_one_column { whole_lines } else { likeliest });
        }
        let mut others = possible_delimiters(self.line.trim_ascii());
        others.retain(|&byte| byte != likeliest && !(self.is_named_csv() && b" \t".contains(&byte)));
        if likeliest == b'\t' || others.is_empty() {
            return Ok(likeliest);
        }
        Err(Problem::UnclearDelimiter(excerpt(self.line)))
    }
}

fn borrowed(names: &[String]) -> Vec<&str> {
    names.iter().map(String::as_str).collect()
}
