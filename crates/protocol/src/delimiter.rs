//! The separator of the cells in a text file, as a user names it.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delimiter {
    /// This is an ASCII character that is in no number. A space stands for any run of spaces.
    pub byte: u8,
    /// Whether spaces around a cell are padding, as in `ann, bo`, and not part of a string id.
    pub is_padded: bool,
}

impl FromStr for Delimiter {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Delimiter, Self::Err> {
        let bare = text.trim_matches(' ');
        let byte = match bare.as_bytes() {
            [] if !text.is_empty() => return Ok(Delimiter { byte: b' ', is_padded: false }),
            br"\t" | b"tab" => b'\t',
            [byte] => *byte,
            _ => return Err(r"expected one character, such as '|', ';' or '\t'"),
        };
        if byte.is_ascii_alphanumeric() || b"\0\n\r\"+-.#%".contains(&byte) {
            return Err("this character can be part of a number, or it starts a quote, a comment or a line");
        }
        Ok(Delimiter { byte, is_padded: bare != text })
    }
}

/// Gives text that parses as the same delimiter.
impl fmt::Display for Delimiter {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let padding = if self.is_padded { " " } else { "" };
        match self.byte {
            b'\t' => write!(out, r"\t{padding}"),
            byte => write!(out, "{}{padding}", char::from(byte)),
        }
    }
}
