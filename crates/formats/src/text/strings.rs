//! Rows whose ids are strings.
//!
//! Nearly any byte may be part of an id, so comments can only come before the first row, and `#a` is an id.
//! A space around an id is dropped or kept only if the header or an option says which is meant.

use lockstep_protocol::{Delimiter, Ids};

use super::fields::{Field, Quoting};
use super::grammar::{Grammar, WantedFields, checked_line};
use super::lines::BYTE_ORDER_MARK;
use super::numbers::is_a_whole_float;
use super::problem::{LineProblem, excerpt};
use crate::reader::batch::{NumberOf, Rows};
use crate::reader::names;

impl Grammar<'_> {
    /// `line` comes without its newline.
    pub(super) fn parse_string_line(
        &self,
        line: &[u8],
        number_of: NumberOf<'_>,
        rows: &mut Rows,
    ) -> Result<(), LineProblem> {
        let Some([source, target, weight]) = self.fields_with_strings(line)? else { return Ok(()) };
        let id = |field: Option<Field>| field.map_or(Ok(0), |field| self.string_id(field, line, number_of));
        rows.push(id(source)?, id(target)?, self.weight(weight)?);
        Ok(())
    }

    /// As [`Self::wanted_fields`] where ids are strings. A blank line gives `None`.
    #[inline]
    pub(super) fn fields_with_strings<'a>(
        &self,
        line: &'a [u8],
    ) -> Result<Option<WantedFields<'a>>, LineProblem> {
        let line = checked_line(line)?;
        if self.request.is_output() && !line.is_empty() {
            return self.wanted_fields(line).map(Some);
        }
        if self.dialect.is_blank(line) {
            return Ok(None);
        }
        if line.starts_with(BYTE_ORDER_MARK) {
            return Err(LineProblem::LateByteOrderMark);
        }
        let [source, target, weight] = self.wanted_fields(line)?;
        if let Some(header) = &self.header
            && source.is_some_and(|id| is_among(id.text, header))
            && self.dialect.names(line)?.iter().all(|field| is_among(field.as_bytes(), header))
        {
            return Err(LineProblem::RepeatedHeader(excerpt(line)));
        }
        if self.refuses_late_headers
            && let (Some(source), Some(target)) = (source, target)
            && self.may_be_names(source.text, target.text)
            && self.is_a_header(&self.dialect.names(line)?)
        {
            return Err(LineProblem::LateHeader(excerpt(line)));
        }
        Ok(Some([source, target, weight]))
    }

    /// Returns the number of the id in a `field` of `line`.
    #[inline]
    pub(super) fn string_id(
        &self,
        field: Field<'_>,
        line: &[u8],
        number_of: NumberOf<'_>,
    ) -> Result<u64, LineProblem> {
        let (text, line) = (field.text, line.strip_suffix(b"\r").unwrap_or(line));
        let (request, is_quoted) = (self.request, field.quoting.is_some());

        match str::from_utf8(text).map_err(|_| LineProblem::NotText)? {
            "" => Err(LineProblem::EmptyId(excerpt(line))),
            // MySQL, PostgreSQL and Hive write a null in this way.
            "\\N" if !is_quoted && !request.is_output() => Err(LineProblem::EmptyId(excerpt(line))),
            // A UUID is usually written with hyphens.
            id if request.ids == Ids::Binary => match hex::decode(id.replace('-', "")) {
                Ok(bytes) if !bytes.is_empty() => Ok(number_of(&hex::encode(bytes))),
                _ => Err(LineProblem::NotHexadecimal(excerpt(text))),
            },
            // Its writer may have taken the id `1` for a number.
            id if request.are_ids_inferred && !request.is_output() && is_a_whole_float(id) => {
                Err(LineProblem::FloatOrString(excerpt(text)))
            }
            "#" | "%" if !is_quoted && self.dialect.delimiter == b' ' => {
                Err(LineProblem::LateComment(excerpt(line)))
            }
            _ if field.is_padded() && request.quotes.is_none() && !request.is_output() => {
                Err(LineProblem::Padding(
                    excerpt(line),
                    Delimiter { byte: self.dialect.delimiter, is_padded: true },
                ))
            }
            // Nothing has shown that a tab is not the delimiter.
            id if self.first_width == 1 && self.header.is_none() && !is_quoted && id.contains('\t') => {
                Err(LineProblem::UnclearDelimiter(excerpt(line)))
            }
            // In a line that has no escaped quote to show its dialect, this id would be read as another.
            id if is_quoted
                && id.contains(r"\\")
                && (field.quoting == Some(Quoting::Backslash)
                    || self.may_escape_backslashes && !id.replace(r"\\", "").contains('\\')) =>
            {
                Err(LineProblem::EscapedBackslash(excerpt(line)))
            }
            id if is_quoted && id.contains('"') => Ok(number_of(&field.unescape(id))),
            id => Ok(number_of(id)),
        }
    }

    /// Rules out most rows as headers by their ids, quickly enough to be asked of every row.
    fn may_be_names(&self, source: &[u8], target: &[u8]) -> bool {
        match [source, target].map(names::may_name_an_end) {
            [true, false] => self.is_own_name(target),
            [false, true] => self.is_own_name(source),
            [both, _] => both,
        }
    }

    /// Whether the cells name a source, a target, and nothing but well-known columns and this file's own.
    fn is_a_header(&self, cells: &[String]) -> bool {
        let is_known =
            |it: &str| names::is_well_known(it) || names::is_edge_label(it) || names::is_row_label(it);
        [names::is_source, names::is_target].iter().all(|is_end| cells.iter().any(|it| is_end(it)))
            && cells.iter().all(|it| is_known(it) || self.is_own_name(it.as_bytes()))
    }

    fn is_own_name(&self, cell: &[u8]) -> bool {
        self.header.as_ref().is_some_and(|header| is_among(cell, header))
    }
}

/// Whether `field` is one of a header's names, which a comment may hold. Case counts if there is only one, since
/// `ID` is a likely vertex below `id`.
fn is_among(field: &[u8], header: &[String]) -> bool {
    let bare = if let [b'#' | b'%', b' ', rest @ ..] = field { rest } else { field }.trim_ascii();
    match header {
        [name] => name.as_bytes() == bare,
        _ => header.iter().any(|name| name.as_bytes().eq_ignore_ascii_case(bare)),
    }
}
