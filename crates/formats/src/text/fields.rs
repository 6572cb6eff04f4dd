//! Cutting a line into fields.
//!
//! A file has one delimiter throughout. That makes errors of `1 2 0,5` and `1,000 2,000`, which would
//! otherwise be read as the wrong edges. Every delimiter but the space can have an empty field beside it.

use memchr::{memchr, memchr2, memmem};

use super::problem::{LineProblem, excerpt};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Dialect {
    /// A space stands for any run of spaces.
    pub(super) delimiter: u8,
    /// Whether a field that starts with a quote is quoted as in RFC 4180. If that is not known, it is an error.
    pub(super) quotes: Option<bool>,
    /// Whether spaces around a field are dropped, as they always are around a number.
    pub(super) trims: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Field<'a> {
    /// This lacks the quotes around the field, but any inside it are still escaped.
    pub(super) text: &'a [u8],
    /// This is `None` unless the field is quoted.
    pub(super) quoting: Option<Quoting>,
}

/// How a quote is written inside a quoted field.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Quoting {
    /// RFC 4180 writes `""`.
    Doubled,
    /// Spark, MySQL and R's `write.table` write `\"`.
    Backslash,
}

impl Field<'_> {
    pub(super) fn is_padded(self) -> bool {
        self.quoting.is_none() && matches!(self.text, [b' ' | b'\t', ..] | [.., b' ' | b'\t'])
    }

    /// `text` is that of this field.
    pub(super) fn unescape(self, text: &str) -> String {
        match self.quoting {
            None => text.to_owned(),
            Some(Quoting::Doubled) => text.replace("\"\"", "\""),
            Some(Quoting::Backslash) => text.replace("\\\"", "\""),
        }
    }
}

impl Dialect {
    /// Returns the dialect in which a job writes its output.
    pub(super) fn of_output(delimiter: u8) -> Dialect {
        Dialect { delimiter, quotes: Some(true), trims: false }
    }

    /// Hands `take` each field of `line` with its position, and returns how many there are.
    #[inline]
    pub(super) fn split<'a>(
        self,
        line: &'a [u8],
        take: impl FnMut(usize, Field<'a>),
    ) -> Result<usize, LineProblem> {
        self.split_with(None, line, take)
    }

    /// RFC 4180 decides wherever it allows the line. Backslashes count only in a line that nothing else explains.
    pub(super) fn quoting_of(self, line: &[u8]) -> Quoting {
        let explains_all_quotes = |quoting| {
            let mut has_bare_quote = false;
            let note =
                |_, field: Field| has_bare_quote |= field.quoting.is_none() && field.text.contains(&b'"');
            self.split_with(Some(quoting), line, note).is_ok() && !has_bare_quote
        };
        let has_backslashes = memmem::find(line, b"\\\"").is_some()
            && !explains_all_quotes(Quoting::Doubled)
            && explains_all_quotes(Quoting::Backslash);
        if has_backslashes { Quoting::Backslash } else { Quoting::Doubled }
    }

    /// Without a `quoting`, the line's is worked out at its first quoted field.
    #[inline]
    fn split_with<'a>(
        self,
        mut quoting: Option<Quoting>,
        line: &'a [u8],
        mut take: impl FnMut(usize, Field<'a>),
    ) -> Result<usize, LineProblem> {
        let is_spaced = self.delimiter == b' ';
        let (mut rest, mut count) = (if is_spaced { trim_spaces(line) } else { line }, 0);
        loop {
            if self.trims || is_spaced {
                rest = skip_spaces(rest);
            }
            let field;
            (field, rest) = match (rest.first(), self.quotes) {
                (Some(b'"'), None) => return Err(LineProblem::UnclearQuote(excerpt(line))),
                (Some(b'"'), Some(true)) => self
                    .quoted_field(rest, *quoting.get_or_insert_with(|| self.quoting_of(line)))
                    .ok_or_else(|| LineProblem::StrayQuote(excerpt(line)))?,
                _ => {
                    // Numbers are too short for a vectorised search to pay.
                    let end = match self.trims {
                        true => rest.iter().position(|&byte| byte == self.delimiter),
                        false => memchr(self.delimiter, rest),
                    };
                    let (text, rest) = rest.split_at(end.unwrap_or(rest.len()));
                    (Field { text: if self.trims { text.trim_ascii() } else { text }, quoting: None }, rest)
                }
            };
            take(count, field);
            count += 1;
            let Some((_delimiter, after)) = rest.split_first() else { return Ok(count) };
            rest = after;
        }
    }

    /// Returns the field that opens `text` with a quote, and the rest from its delimiter on.
    fn quoted_field(self, text: &[u8], quoting: Quoting) -> Option<(Field<'_>, &[u8])> {
        let (quoted, mut rest) = text.split_at(match quoting {
            Quoting::Doubled => quoted_bytes(text)?,
            Quoting::Backslash => escaped_bytes(text)?,
        });
        if self.trims && self.delimiter != b' ' {
            rest = skip_spaces(rest);
        }
        let field = Field { text: &quoted[1..quoted.len() - 1], quoting: Some(quoting) };
        rest.first().is_none_or(|&byte| byte == self.delimiter).then_some((field, rest))
    }

    /// Whether the line has nothing but empty cells, as a spreadsheet writes for a row that was cleared.
    pub(super) fn is_blank(self, line: &[u8]) -> bool {
        let is_empty = |cell: &[u8]| match cell.trim_ascii() {
            // Alone on a line, this is how pandas writes a missing id.
            b"\"\"" => self.quotes == Some(true) && line.contains(&self.delimiter),
            cell => cell.is_empty(),
        };
        line.split(|&byte| byte == self.delimiter).all(is_empty)
    }

    /// Whether a space stands beside a delimiter, outside quotes.
    pub(super) fn has_padding(self, line: &[u8]) -> bool {
        let mut is_padded = false;
        let split = Dialect { trims: false, ..self }.split(line, |_, field| is_padded |= field.is_padded());
        is_padded || split.is_err() && Dialect { trims: true, ..self }.split(line, |_, _| ()).is_ok()
    }

    /// The fields of a line that may be a header.
    pub(super) fn names(self, line: &[u8]) -> Result<Vec<String>, LineProblem> {
        let mut names = Vec::new();
        self.split(line, |_, field| {
            names.push(field.unescape(&String::from_utf8_lossy(field.text.trim_ascii())))
        })?;
        Ok(names)
    }
}

/// Each tab, comma, semicolon and space of `line` that is outside quotes, in order.
pub(super) fn possible_delimiters(line: &[u8]) -> Vec<u8> {
    let (mut found, mut rest) = (Vec::new(), line);
    loop {
        rest = &rest[quoted_bytes(rest).unwrap_or(0)..];
        let Some(at) = rest.iter().position(|byte| b"\t,; ".contains(byte)) else { return found };
        found.push(rest[at]);
        rest = &rest[at + 1..];
    }
}

/// Whether `line` is text in which nothing resembles a number or a null. A bad first edge must not pass for a header.
pub(super) fn could_be_header(line: &[u8]) -> bool {
    let resembles_number = |word: &str| {
        word.trim_start_matches(['-', '+', '.']).starts_with(|first: char| first.is_ascii_digit())
            || word.parse::<f64>().is_ok()
            || is_null(word)
    };
    as_text(line).is_some_and(|line| !line.split([' ', '\t', ',', ';', '"', '\'']).any(resembles_number))
}

/// Whether a database, a data frame or a spreadsheet writes this word for a missing value.
pub(super) fn is_null(word: &str) -> bool {
    ["NA", "N/A", "n/a", "<NA>", "#N/A", "NULL", "null", "None", "\\N"].contains(&word)
}

/// Whether a cell has several values in it, as `2,3,4` and `[b, c]` do in an adjacency list. A URL is one value.
pub(super) fn is_list(cell: &str) -> bool {
    let items = || cell.split([',', ';', '|', ' ', '\t']).filter(|item| !item.is_empty());
    let has_commas = cell.contains([',', ';', '|']) && cell.matches("://").count() != 1;
    cell.starts_with(['[', '{', '('])
        || cell.ends_with([':', ',', ';'])
        || items().count() > 1 && (has_commas || items().all(|item| item.parse::<f64>().is_ok()))
}

/// `None` for bytes that no text file would hold.
pub(super) fn as_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes)
        .ok()
        .filter(|text| !text.chars().any(|letter| letter.is_control() && letter != '\t'))
}

/// The length of the quoted string that opens `text`, in which `""` stands for a quote. It is 0 if there is
/// none, and `None` if the string does not end.
fn quoted_bytes(text: &[u8]) -> Option<usize> {
    let mut end = 0;
    while text.get(end) == Some(&b'"') {
        end += memchr(b'"', &text[end + 1..])? + 2;
    }
    Some(end)
}

/// As [`quoted_bytes`], for a string in which a backslash escapes the byte after it.
fn escaped_bytes(text: &[u8]) -> Option<usize> {
    let mut end = 1;
    loop {
        end += memchr2(b'"', b'\\', text.get(end..)?)? + 1;
        if text[end - 1] == b'"' {
            return Some(end);
        }
        end += 1;
    }
}

fn skip_spaces(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|&&byte| byte == b' ').count()..]
}

fn trim_spaces(text: &[u8]) -> &[u8] {
    skip_spaces(&text[..text.len() - text.iter().rev().take_while(|&&byte| byte == b' ').count()])
}
