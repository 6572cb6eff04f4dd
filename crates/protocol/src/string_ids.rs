//! Whether a job's ids are numbers or strings, and how strings appear in its parameters and its messages.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// What the input and the output call vertices by.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Ids {
    #[default]
    Number,
    /// Programs see each string's place among them all, in byte order.
    String,
    /// Raw bytes in Parquet. In text, in options and within a job, each is the string of its bytes in lower-case hexadecimal, which
    /// sorts as they do.
    Binary,
}

impl Ids {
    /// Returns whether a job must number the ids, as it must binary ones too.
    pub fn are_strings(self) -> bool {
        self != Ids::Number
    }

    /// What comes between the ids in a parameter. Strings often hold commas, but no argument holds a NUL.
    pub fn separator(self) -> &'static str {
        match self {
            Ids::Number => ",",
            Ids::String | Ids::Binary => "\0",
        }
    }
}

/// Returns all that could be an id in the `parameters` of a job whose ids are strings. Only the program knows which are.
pub fn possible_string_ids(parameters: &BTreeMap<String, String>) -> impl Iterator<Item = &str> {
    parameters.values().flat_map(|list| list.split(Ids::String.separator()))
}

/// Replaces the number in each "vertex 7" of a message with its string, where `string_of` knows that.
pub fn spell_vertices(message: &str, mut string_of: impl FnMut(u64) -> Option<String>) -> String {
    const WORD: &str = "vertex ";
    let mut spell = |after_word: &str| {
        let rest = after_word.trim_start_matches(|letter: char| letter.is_ascii_digit());
        let string = string_of(after_word[..after_word.len() - rest.len()].parse().ok()?)?;
        Some(format!("{string:?}{rest}"))
    };
    let mut pieces = message.split(WORD);
    let start = pieces.next().unwrap_or_default().to_owned();
    pieces.fold(start, |text, piece| text + WORD + &spell(piece).unwrap_or_else(|| piece.to_owned()))
}
