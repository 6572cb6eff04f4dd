//! Cutting a line into fields.
//!
//! A line has one kind of delimiter throughout. That makes errors of `1 2 0,5` and `1,000 2,000`, which
//! would otherwise be read as the wrong edges.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Delimiter {
    /// Any run of spaces and tabs.
    Blanks,
    /// One comma, with or without blanks around it.
    Comma,
    /// One tab, so that fields may be empty or hold spaces.
    Tab,
}

impl Delimiter {
    /// For a line that starts with a number: whatever follows that.
    pub(super) fn of_row(line: &[u8]) -> Delimiter {
        let line = trim_start(line);
        let end = line.iter().position(|&byte| is_blank(byte) || byte == b',').unwrap_or(line.len());
        if trim_start(&line[end..]).starts_with(b",") { Delimiter::Comma } else { Delimiter::Blanks }
    }

    pub(super) fn of_header(line: &[u8]) -> Delimiter {
        if line.contains(&b',') {
            Delimiter::Comma
        } else if line.contains(&b'\t') && !line.windows(2).any(|pair| pair == b"\t\t") {
            Delimiter::Tab
        } else {
            Delimiter::Blanks
        }
    }

    fn is(self, byte: u8) -> bool {
        match self {
            Delimiter::Blanks => is_blank(byte),
            Delimiter::Comma => byte == b',',
            Delimiter::Tab => byte == b'\t',
        }
    }

    /// The fields of `line`, without the blanks and quotes around them. Delimiters inside quotes are text.
    pub(super) fn fields(self, line: &[u8]) -> impl Iterator<Item = &[u8]> {
        let mut rest = Some(line);
        std::iter::from_fn(move || {
            let text = if self == Delimiter::Tab { rest? } else { trim_start(rest?) };
            let quoted_bytes = quoted_bytes(text);
            let end =
                text[quoted_bytes..].iter().position(|&byte| self.is(byte)).map(|end| end + quoted_bytes);
            rest = end.map(|end| &text[end + 1..]);
            Some(match text[..end.unwrap_or(text.len())].trim_ascii() {
                [b'"', inside @ .., b'"'] => inside,
                field => field,
            })
        })
    }
}

/// Whether `line` is text in which nothing resembles a number. A bad first edge must not pass for a header.
pub(super) fn could_be_header(line: &[u8]) -> bool {
    let resembles_number = |word: &str| {
        word.trim_start_matches(['-', '+', '.']).starts_with(|first: char| first.is_ascii_digit())
            || word.parse::<f64>().is_ok()
    };
    as_text(line).is_some_and(|line| !line.split([' ', '\t', ',', '"', '\'']).any(resembles_number))
}

/// `None` for bytes that no text file would hold.
pub(super) fn as_text(bytes: &[u8]) -> Option<&str> {
    str::from_utf8(bytes)
        .ok()
        .filter(|text| !text.chars().any(|letter| letter.is_control() && letter != '\t'))
}

/// The length of the quoted string that opens `text`, in which `""` stands for a quote; 0 if there is none.
fn quoted_bytes(text: &[u8]) -> usize {
    let mut end = 0;
    while text.get(end) == Some(&b'"')
        && let Some(inside) = memchr::memchr(b'"', &text[end + 1..])
    {
        end += inside + 2;
    }
    end
}

fn is_blank(byte: u8) -> bool {
    byte == b' ' || byte == b'\t'
}

fn trim_start(text: &[u8]) -> &[u8] {
    &text[text.iter().take_while(|&&byte| is_blank(byte)).count()..]
}
