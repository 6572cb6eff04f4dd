//! The general parser, which defines what every line means. Faster routes must agree with it.

use std::cell::Cell;
use std::ops::RangeInclusive;

use super::fields::{Dialect, Field, as_text, is_list, is_null};
use super::marks::check_no_mark;
use super::numbers::{id_with_exponent, id_with_point, is_short};
use super::problem::{BadLine, LineProblem, MAX_LINE_BYTES, excerpt};
use super::top::comments::reorders_columns;
use crate::reader::batch::{Rows, Weights, check_weight};
use crate::reader::columns::{Columns, Request, Table};

/// How to read the rows of one file.
pub(super) struct Grammar<'r> {
    pub(super) request: &'r Request,
    pub(super) dialect: Dialect,
    pub(super) columns: Columns,
    /// The largest magnitudes so far of a source and of a target that leave out digits, such as `1.2e+07`.
    pub(super) largest_short_ids: [Cell<Option<u128>>; 2],
    /// How many fields a row may have. With any other number, its columns may have shifted.
    pub(super) widths: RangeInclusive<usize>,
    /// The names of the columns, from a header or a comment.
    pub(super) header: Option<Vec<String>>,
    /// How many fields the first line has.
    pub(super) first_width: usize,
    /// How many fields a row has if it lacks none. The first may lack one itself.
    pub(super) full_width: usize,
    /// Whether a row of string ids that has only well-known names is an error.
    pub(super) refuses_late_headers: bool,
    /// Whether text after the ids is an error, as it is most likely the rest of an id that holds the delimiter.
    refuses_further_text: bool,
    /// Whether two backslashes in a quoted id may stand for one, by the file's name or its first rows.
    pub(super) may_escape_backslashes: bool,
}

impl<'r> Grammar<'r> {
    pub(super) fn new(
        request: &'r Request,
        dialect: Dialect,
        columns: Columns,
        first_width: usize,
        header: Option<Vec<String>>,
    ) -> Self {
        let table = request.table;
        let (needed, is_named, has_strings) =
            (table.needed_columns(), header.is_some(), request.ids.are_strings());
        let has_no_weights = request.names.len() == 2;
        let widths = match table {
            _ if !columns.are_leading() => first_width..=first_width,
            // The third field of the first row may be the rest of an id that holds the delimiter.
            Table::Edges if has_strings && has_no_weights && !is_named && dialect.delimiter != b'\t' => {
                first_width..=first_width
            }
            // An edge may lack its weight.
            Table::Edges if first_width <= 3 => {
                needed..=if is_named || has_no_weights { first_width } else { 3 }
            }
            // The label after a number may have any number of words.
            Table::Vertices if !is_named && !has_strings && first_width > 1 && dialect.delimiter == b' ' => {
                needed..=usize::MAX
            }
            _ => first_width..=first_width,
        };
        Grammar {
            request,
            dialect,
            columns,
            largest_short_ids: Default::default(),
            widths,
            header,
            first_width,
            full_width: first_width,
            refuses_late_headers: request.positions().is_none() && request.header != Some(false),
            refuses_further_text: has_strings
                && !request.is_output()
                && !is_named
                && request.names.is_empty(),
            may_escape_backslashes: false,
        }
    }

    /// `line` comes without its newline.
    pub(super) fn parse_line(&self, line: &[u8], rows: &mut Rows) -> Result<(), LineProblem> {
        let Some([source, target, weight]) = self.fields_with_numbers(line)? else { return Ok(()) };
        let id = |end, field: Option<Field>| field.map_or(Ok(0), |field| self.numeric_id(end, field.text));
        rows.push_numbers(id(0, source)?, id(1, target)?, self.weight(weight)?);
        Ok(())
    }

    /// The `end` is 1 for a target, and 0 for any other id.
    pub(super) fn numeric_id(&self, end: usize, cell: &[u8]) -> Result<i128, LineProblem> {
        let id = parse_id(cell)?;
        if is_short(cell) {
            self.largest_short_ids[end].update(|it| it.max(Some(id.unsigned_abs())));
        }
        Ok(id)
    }

    /// Returns the cells of a row that hold its ids.
    pub(super) fn ids_in(&self, line: &[u8]) -> Result<Vec<String>, LineProblem> {
        let ids = self
            .wanted_fields(checked_line(line)?)?
            .into_iter()
            .take(self.request.table.id_columns())
            .flatten();
        Ok(ids.map(|id| String::from_utf8_lossy(id.text).into_owned()).collect())
    }

    /// Whether a comment above the first row would be read as a row further down.
    pub(super) fn could_be_a_row(&self, comment: &[u8]) -> bool {
        if self.request.ids.are_strings() {
            return self.dialect.delimiter != b' ' && self.wanted_fields(comment).is_ok();
        }
        let found = self.fields_with_numbers(comment);
        matches!(found, Ok(Some([Some(source), ..])) if parse_id(source.text).is_ok())
    }

    /// As [`Self::wanted_fields`] where ids are numbers. A blank line or a comment gives `None`.
    pub(super) fn fields_with_numbers<'a>(
        &self,
        line: &'a [u8],
    ) -> Result<Option<WantedFields<'a>>, LineProblem> {
        let line = checked_line(line)?;
        // If the first column may hold text, then `#rust` may be the start of a row.
        let starts_with_id = self.columns.source == 0 || self.columns.target == Some(0);
        if starts_with_id && is_comment(line) {
            return self.check_late_comment(line).map(|()| None);
        }
        (!self.dialect.is_blank(line)).then(|| self.wanted_fields(line)).transpose()
    }

    /// Fails if a comment says that the rows below it are not like those above.
    #[cold]
    fn check_late_comment(&self, comment: &[u8]) -> Result<(), LineProblem> {
        if self.request.positions().is_none()
            && reorders_columns(comment, self.header.as_deref(), self.request.table, self.first_width)
        {
            return Err(LineProblem::LateOrder(excerpt(comment), self.request.table.option()));
        }
        check_no_mark(comment, self.request.is_undirected)
    }

    #[inline]
    pub(super) fn dialect_of_row(&self, line: &[u8]) -> Result<Dialect, LineProblem> {
        let (mut dialect, is_named, has_strings) =
            (self.dialect, self.header.is_some(), self.request.ids.are_strings());
        let may_mix = dialect.delimiter == b' ' || dialect.delimiter == b'\t' && !has_strings && !is_named;
        if may_mix && self.request.delimiter.is_none_or(|it| it.byte != dialect.delimiter) {
            // Lists of numbers mix lines that have tabs with lines that have spaces.
            dialect.delimiter = if line.contains(&b'\t') { b'\t' } else { b' ' };
            if dialect != self.dialect && has_strings {
                return Err(LineProblem::UnclearDelimiter(excerpt(line)));
            }
        }
        Ok(dialect)
    }

    /// Every column of [`Self::columns`] has its field, but a weight may be missing.
    #[inline]
    pub(super) fn wanted_fields<'a>(&self, line: &'a [u8]) -> Result<WantedFields<'a>, LineProblem> {
        let (dialect, is_named) = (self.dialect_of_row(line)?, self.header.is_some());
        let Columns { source, target, weight } = self.columns;
        let (mut found, mut filled, mut has_further_text) = ([None; 3], 0, false);
        let width = dialect.split(line, |column, field| {
            for (found, wanted) in found.iter_mut().zip([Some(source), target, weight]) {
                if wanted == Some(column) {
                    *found = Some(field);
                }
            }
            if !field.text.is_empty() {
                filled = column + 1;
                has_further_text |= self.refuses_further_text
                    && column >= self.request.table.needed_columns()
                    && as_number(field.text.trim_ascii()).is_none();
            }
        })?;
        // A list without names may end its lines with a delimiter.
        let width = if is_named { width } else { width.min(filled.max(*self.widths.end())) };
        // Between spaces, an empty field shows only as a wider gap.
        let may_hide_a_gap = dialect.delimiter == b' '
            && width < self.full_width
            && (line.starts_with(b" ") || line.trim_ascii_end().windows(2).any(|pair| pair == b"  "));
        if width < self.request.table.needed_columns() {
            Err(LineProblem::TooFewColumns(excerpt(line), self.request.table.needs()))
        } else if has_further_text {
            Err(LineProblem::TooManyColumns(excerpt(line), self.request.table.option()))
        } else if !self.widths.contains(&width) || may_hide_a_gap && width < self.first_width {
            Err(LineProblem::Ragged { line: excerpt(line), found: width, expected: self.first_width })
        } else if may_hide_a_gap && found[1].is_some_and(|it| as_number(it.text).is_some()) {
            // The target could be the weight.
            Err(LineProblem::Gap(excerpt(line)))
        } else {
            Ok(found)
        }
    }

    /// An empty field is a missing weight.
    pub(super) fn weight(&self, field: Option<Field<'_>>) -> Result<Option<f64>, LineProblem> {
        let text = field.map(|field| field.text.trim_ascii()).filter(|text| !text.is_empty());
        match text.map(|text| parse_weight(text, self.request.weights)) {
            Some(Err(_)) if self.request.defers_weights => Ok(Some(f64::NAN)),
            parsed => parsed.transpose(),
        }
    }
}

/// The source, the target and the weight.
pub(super) type WantedFields<'a> = [Option<Field<'a>>; 3];

/// Parses the whole lines of `text` until `rows` is full, and returns the bytes that they took. `parse_common` may take a
/// line, and then gives the text after it. Any other line goes to `parse_line`, without its newline.
#[inline]
pub(super) fn parse_each_line<'a>(
    text: &'a [u8],
    rows: &mut Rows,
    parse_common: impl Fn(&'a [u8], &mut Rows) -> Option<&'a [u8]>,
    parse_line: impl Fn(&[u8], &mut Rows) -> Result<(), LineProblem>,
) -> Result<usize, BadLine> {
    let mut rest = text;
    while !rest.is_empty() && !rows.is_full() {
        if let Some(after) = parse_common(rest, rows) {
            rest = after;
            continue;
        }
        let end = memchr::memchr(b'\n', rest).expect("every line ends in a newline");
        parse_line(&rest[..end], rows)
            .map_err(|problem| BadLine { start: text.len() - rest.len(), problem })?;
        rest = &rest[end + 1..];
    }
    Ok(text.len() - rest.len())
}

fn as_number(field: &[u8]) -> Option<f64> {
    str::from_utf8(field).ok()?.parse().ok()
}

pub(super) fn parse_weight(field: &[u8], weights: Weights) -> Result<f64, LineProblem> {
    check_weight(as_number(field).unwrap_or(f64::NAN), weights)
        .map_err(|fault| LineProblem::Weight(excerpt(field), fault))
}

/// The line without the carriage return that may end it.
pub(super) fn checked_line(line: &[u8]) -> Result<&[u8], LineProblem> {
    if line.len() > MAX_LINE_BYTES {
        return Err(LineProblem::TooLong);
    }
    let line = line.strip_suffix(b"\r").unwrap_or(line);
    // In a file whose lines end in a bare CR, all edges but the first would pass for further columns.
    // A block of zeros, which a crash can leave in a file, joins two lines in the same way.
    match memchr::memchr2(b'\r', 0, line).map(|at| line[at]) {
        None => Ok(line),
        Some(0) => Err(LineProblem::ZeroByte),
        Some(_) => Err(LineProblem::CarriageReturn),
    }
}

pub(super) fn is_comment(line: &[u8]) -> bool {
    let line = &line[line.iter().take_while(|&&byte| byte == b' ').count()..];
    matches!(line, [b'#' | b'%', ..]) && !starts_with_an_error_value(line)
}

/// A spreadsheet writes `#N/A`, `#DIV/0!` or their like in the user's language for an id that it could not compute,
/// and `#####` for one that is too wide.
fn starts_with_an_error_value(line: &[u8]) -> bool {
    /// All others end in `!` or `?`.
    const UNMARKED: [&str; 18] = [
        "N/A",
        "N/D",
        "N/B",
        "N/V",
        "NV",
        "N.A.",
        "I/T",
        "N/K",
        "BRAK",
        "YOK",
        "HIÁNYZIK",
        "SAKNAS",
        "PUUTTUU",
        "NENÍ_K_DISPOZICI",
        "NEDOSTUPNÝ",
        "Н/Д",
        "Δ/Υ",
        "GETTING_DATA",
    ];
    let (word, rest) =
        line.split_at(line.iter().position(|byte| b"\t,; ".contains(byte)).unwrap_or(line.len()));
    let [b'#', name @ ..] = word else { return false };
    let is_before_a_number = matches!(rest, [b'\t' | b',' | b';', b'-' | b'0'..=b'9', ..]);
    // A spreadsheet pads a comment with empty cells.
    let is_before_a_cell =
        matches!(rest, [b',' | b';', ..]) && rest.iter().any(|it| !b",;# \r\n".contains(it));
    let is_in_capitals = name.iter().any(|&it| it.is_ascii_uppercase() || !it.is_ascii())
        && !name.iter().any(u8::is_ascii_lowercase);
    is_in_capitals && (is_before_a_number || matches!(name, [.., b'!' | b'?']))
        || UNMARKED.iter().any(|it| it.as_bytes() == name)
            && (name.contains(&b'/') || !rest.starts_with(b" "))
        || (is_before_a_number || is_before_a_cell) && name.starts_with(b"##")
}

pub(super) fn parse_id(field: &[u8]) -> Result<i128, LineProblem> {
    let append_digit = |id: u64, byte: &u8| {
        let digit = byte.wrapping_sub(b'0');
        if digit < 10 { id.checked_mul(10)?.checked_add(u64::from(digit)) } else { None }
    };
    let digits = field.strip_prefix(b"-").unwrap_or(field);
    let magnitude = digits.iter().try_fold(0, append_digit).filter(|_| !digits.is_empty());
    magnitude
        .and_then(|it| with_sign(digits.len() < field.len(), it))
        .or_else(|| id_with_point(field))
        .or_else(|| id_with_exponent(field))
        .ok_or_else(|| why_not_an_id(field))
}

/// `None` below -2^63.
#[inline]
pub(super) fn with_sign(has_minus: bool, magnitude: u64) -> Option<i128> {
    let number = if has_minus { -i128::from(magnitude) } else { magnitude.into() };
    (number >= i64::MIN.into()).then_some(number)
}

#[cold]
fn why_not_an_id(field: &[u8]) -> LineProblem {
    let Some(text) = as_text(field) else { return LineProblem::NotText };
    if is_null(text)
        || text.is_empty()
        || text.eq_ignore_ascii_case("nan")
        || starts_with_an_error_value(field)
    {
        LineProblem::NullId(excerpt(field))
    } else if is_list(text) {
        LineProblem::List(excerpt(field))
    } else if text.parse::<f64>().is_err() {
        LineProblem::NotAnId(excerpt(field))
    } else if text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()) {
        LineProblem::IdOutOfRange(excerpt(field))
    } else {
        LineProblem::FractionalId(excerpt(field))
    }
}
