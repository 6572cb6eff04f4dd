//! Rows whose ids are strings.
//!
//! Nearly any byte may be part of an id, so less is guessed than for numbers. A file has one delimiter, which
//! its first line shows. Nothing is trimmed, only CSV has quotes, and comments can only come first, so
//! `"a"`, ` a` and `#a` are three ids between tabs, and none of them is `a`.

use std::borrow::Cow;

use memchr::{memchr, memchr_iter};

use super::fields::Delimiter;
use super::grammar::{BadLine, MAX_LINE_BYTES, Problem, excerpt, parse_weight};
use super::lines::{Lines, Stop};
use crate::reader::batch::{Content, NumberOf, Rows, Weights};
use crate::reader::columns::{Columns, Request, has_well_known_ends};

pub(super) struct StringGrammar {
    delimiter: Delimiter,
    columns: Columns,
    weights: Weights,
    /// How many the header names, or a row without one has ids.
    known_columns: usize,
}

impl StringGrammar {
    /// Passes over comments and a header. `None` means that no row starts before `end`.
    pub(super) fn read_top(
        lines: &mut Lines<'_>,
        end: u64,
        url: &str,
        request: &Request,
    ) -> Result<Option<StringGrammar>, Stop> {
        loop {
            let offset = lines.offset();
            let stop = |problem| Stop::Line { offset, problem };
            let Some((_newline, line)) = lines.peek_line()?.split_last().filter(|_| offset < end) else {
                return Ok(None);
            };
            let line = as_line(line).map_err(stop)?;
            if matches!(line.as_bytes(), [] | [b'#'] | [b'#' | b'%', b' ', ..]) {
                lines.skip_line()?;
                continue;
            }
            let (grammar, is_header) = StringGrammar::of_first_line(line, url, request).map_err(stop)?;
            if is_header {
                lines.skip_line()?;
            }
            return Ok(Some(grammar));
        }
    }

    /// Also says whether the line is a header.
    fn of_first_line(line: &str, url: &str, request: &Request) -> Result<(StringGrammar, bool), Problem> {
        let is_named_csv = [".csv", ".csv.gz", ".csv.zst"].iter().any(|ending| url.ends_with(ending));
        let delimiter = match request.content {
            Content::Vertices if is_named_csv => Delimiter::Comma,
            Content::Vertices => Delimiter::Tab,
            Content::Edges if is_named_csv && line.contains(',') => Delimiter::Comma,
            Content::Edges if line.contains('\t') => Delimiter::Tab,
            Content::Edges if line.contains(',') => Delimiter::Comma,
            Content::Edges => Delimiter::Blanks,
        };
        let mut fields = Vec::new();
        split(line, delimiter, &mut fields)?;
        let mut names: Vec<&str> = fields.iter().map(|name| name.trim()).collect();
        let is_header = request.header.unwrap_or(!request.names.is_empty() || has_well_known_ends(&names));
        let (columns, known_columns) = match (is_header, request.content) {
            (true, _) => {
                let known_columns = names.len();
                // A third field is a weight even if the header does not name it.
                names.extend((known_columns == 2 && request.names.is_empty()).then_some(""));
                (request.by_name(&names).map_err(Problem::Columns)?, known_columns)
            }
            (false, _) if !request.names.is_empty() => return Err(Problem::NoHeader),
            (false, Content::Edges) => (request.by_position(), 2),
            (false, Content::Vertices) => (request.by_position(), 1),
        };
        Ok((StringGrammar { delimiter, columns, weights: request.weights, known_columns }, is_header))
    }

    /// Parses the whole lines of `text` until `rows` is full, and returns the bytes that they took.
    pub(super) fn parse_lines(
        &self,
        text: &[u8],
        number_of: NumberOf<'_>,
        rows: &mut Rows,
    ) -> Result<usize, BadLine> {
        let (mut start, mut fields) = (0, Vec::new());
        for end in memchr_iter(b'\n', text) {
            if rows.is_full() {
                break;
            }
            as_line(&text[start..end])
                .and_then(|line| self.parse_line(line, &mut fields, number_of, rows))
                .map_err(|problem| BadLine { start, problem })?;
            start = end + 1;
        }
        Ok(start)
    }

    fn parse_line<'a>(
        &self,
        line: &'a str,
        fields: &mut Vec<Cow<'a, str>>,
        number_of: NumberOf<'_>,
        rows: &mut Rows,
    ) -> Result<(), Problem> {
        if line.is_empty() {
            return Ok(());
        }
        split(line, self.delimiter, fields)?;
        // Text beyond the known columns is most likely the rest of an id that holds the delimiter.
        let is_text = |field: &Cow<str>| !field.is_empty() && field.trim().parse::<f64>().is_err();
        if self.delimiter != Delimiter::Tab && fields.iter().skip(self.known_columns).any(is_text) {
            return Err(Problem::TooManyColumns(excerpt(line.as_bytes())));
        }
        let id = |column: usize| match fields.get(column) {
            None => Err(Problem::TooFewColumns(excerpt(line.as_bytes()))),
            Some(id) if id.is_empty() => Err(Problem::EmptyId(excerpt(line.as_bytes()))),
            Some(id) => Ok(number_of(id)),
        };
        let Columns { source, target, weight } = self.columns;
        let weight = weight.and_then(|column| fields.get(column)).map(|field| field.trim().as_bytes());
        let weight = weight.filter(|field| !field.is_empty()).map(|field| parse_weight(field, self.weights));
        rows.push(id(source)?, target.map_or(Ok(0), id)?, weight.transpose()?);
        Ok(())
    }
}

/// `line` comes without its newline.
fn as_line(line: &[u8]) -> Result<&str, Problem> {
    if line.len() > MAX_LINE_BYTES {
        return Err(Problem::TooLong);
    }
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    if memchr(b'\r', line).is_some() {
        return Err(Problem::CarriageReturn);
    }
    str::from_utf8(line).map_err(|_| Problem::NotText)
}

fn split<'a>(line: &'a str, delimiter: Delimiter, fields: &mut Vec<Cow<'a, str>>) -> Result<(), Problem> {
    fields.clear();
    match delimiter {
        Delimiter::Blanks => fields.extend(line.split_ascii_whitespace().map(Cow::from)),
        Delimiter::Tab => {
            let mut start = 0;
            for end in memchr_iter(b'\t', line.as_bytes()).chain([line.len()]) {
                fields.push(line[start..end].into());
                start = end + 1;
            }
        }
        Delimiter::Comma => {
            split_csv(line, fields).ok_or_else(|| Problem::StrayQuote(excerpt(line.as_bytes())))?
        }
    }
    Ok(())
}

/// As in RFC 4180, but a field that does not start with a quote may hold some.
fn split_csv<'a>(mut rest: &'a str, fields: &mut Vec<Cow<'a, str>>) -> Option<()> {
    loop {
        let end = if rest.starts_with('"') {
            let mut end = 0;
            while rest[end..].starts_with('"') {
                end += memchr(b'"', &rest.as_bytes()[end + 1..])? + 2;
            }
            let inside = &rest[1..end - 1];
            fields.push(if inside.contains('"') {
                inside.replace("\"\"", "\"").into()
            } else {
                inside.into()
            });
            end
        } else {
            let end = memchr(b',', rest.as_bytes()).unwrap_or(rest.len());
            fields.push(rest[..end].into());
            end
        };
        if end == rest.len() {
            return Some(());
        }
        rest = rest[end..].strip_prefix(',')?;
    }
}
