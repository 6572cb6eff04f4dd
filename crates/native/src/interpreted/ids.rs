//! Turns the engine's ids into those that Python sees, and back.
//!
//! Among string ids, Python sees only their text, or their bytes. Values, messages and aggregates hold those too. The engine
//! spells the ids that it hands to a call, and looks up those that it needs as numbers: addresses, messages that are one id,
//! and the ids in the output.

use std::borrow::Cow;
use std::panic::resume_unwind;
use std::sync::Arc;

use lockstep_engine::{AttemptContext, EMPTY_STRING_ID};
use lockstep_program::{Cell, Parameters, Signedness, VertexId, fail};

use super::marshal::{self, Token};

/// This is the identity of a minimum of string ids, and no vertex.
const LAST_STRING_ID: VertexId = i64::MAX.cast_unsigned();
/// `layout.py` has the same.
const LAST_TEXT: Token = Token::Text("\u{10ffff}\u{10ffff}".as_bytes());
const LAST_BYTES: Token = Token::Bytes(&[u8::MAX; 256]);

#[derive(Clone, Copy, PartialEq)]
pub enum IdKind {
    Integer(Signedness),
    Text,
    /// The engine's strings are their hexadecimal.
    Binary,
}

impl Default for IdKind {
    fn default() -> IdKind {
        IdKind::Integer(Signedness::default())
    }
}

impl IdKind {
    pub fn of(options: &Parameters) -> IdKind {
        match (options.has_string_ids(), options.has_binary_ids()) {
            (false, _) => IdKind::Integer(options.signedness()),
            (true, false) => IdKind::Text,
            (true, true) => IdKind::Binary,
        }
    }

    pub fn is_string(self) -> bool {
        !matches!(self, IdKind::Integer(_))
    }

    /// Writes the id that the engine has this `string` for.
    pub fn put_string(self, string: &[u8], out: &mut Vec<u8>) -> Result<(), hex::FromHexError> {
        match self {
            IdKind::Binary => Token::Bytes(&hex::decode(string)?).put(out),
            _ => Token::Text(string).put(out),
        }
        Ok(())
    }

    /// Returns the engine's string for an `id` of this kind.
    fn string_of(self, id: Token<'_>) -> Option<Cow<'_, [u8]>> {
        match (self, id) {
            (IdKind::Text, Token::Text(text)) => Some(text.into()),
            (IdKind::Binary, Token::Bytes(bytes)) => Some(hex::encode(bytes).into_bytes().into()),
            _ => None,
        }
    }

    /// Returns the string ids that are less and greater than all vertices, with their numbers.
    fn extremes(self) -> [(VertexId, Token<'static>); 2] {
        match self {
            IdKind::Binary => [(EMPTY_STRING_ID, Token::Bytes(&[])), (LAST_STRING_ID, LAST_BYTES)],
            _ => [(EMPTY_STRING_ID, Token::Text(&[])), (LAST_STRING_ID, LAST_TEXT)],
        }
    }

    /// Returns an `id` as a report has it. What cannot be a vertex is null.
    pub fn shown(self, id: Token) -> Cell {
        match (self, id) {
            (IdKind::Integer(_), Token::Int(number)) => Cell::Id(number as u64),
            _ if self.extremes().iter().any(|it| it.1 == id) => Cell::Null,
            _ => self.string_of(id).map_or(Cell::Null, |it| Cell::Text(String::from_utf8_lossy(&it).into())),
        }
    }
}

/// The ids of one attempt.
pub struct Ids {
    pub kind: IdKind,
    pub context: Arc<AttemptContext>,
}

impl Ids {
    /// Ends the calls of an attempt that a newer one has replaced.
    pub fn check_attempt(&self) {
        self.context.check().unwrap_or_else(|error| resume_unwind(Box::new(error)));
    }

    #[inline]
    pub fn put(&self, id: VertexId, out: &mut Vec<u8>) {
        if let IdKind::Integer(signedness) = self.kind {
            return Token::Int(signedness.number(id)).put(out);
        }
        match self.kind.extremes().into_iter().find(|it| it.0 == id) {
            Some((_, extreme)) => extreme.put(out),
            None => self
                .context
                .strings
                .read(id, |it| self.kind.put_string(it, out))
                .expect("it was read as that"),
        }
    }

    /// Writes integers as the bytes of their words, and strings as a list.
    pub fn put_all(&self, ids: &[VertexId], out: &mut Vec<u8>) {
        match self.kind {
            IdKind::Integer(_) => Token::Bytes(bytemuck::cast_slice(ids)).put(out),
            _ => marshal::put_list(out, |out| {
                ids.iter().for_each(|&id| self.put(id, out));
                ids.len()
            }),
        }
    }

    /// Returns the number of an `id`, unless the ids are strings and it is none of them.
    #[inline]
    pub fn find(&self, id: Token) -> Option<VertexId> {
        match (self.kind, id) {
            (IdKind::Integer(_), Token::Int(number)) => Some(number as u64),
            _ => self.context.strings.find(&self.kind.string_of(id)?),
        }
    }

    /// Returns a number that no vertex has among string ids.
    pub fn unknown(&self) -> VertexId {
        self.context.strings.count()
    }

    /// For an `id` that is a whole message.
    #[inline]
    pub fn of_message(&self, id: Token) -> VertexId {
        let extreme = || Some(self.kind.extremes().into_iter().find(|it| it.1 == id)?.0);
        self.find(id).or_else(extreme).unwrap_or_else(|| refuse("its message", id))
    }

    /// For an `id` in the output, where an unset one may be empty or 0.
    pub fn of_value(&self, id: Token) -> VertexId {
        let is_unset = [self.kind.extremes()[0].1, Token::Int(0)].contains(&id);
        self.find(id)
            .or(is_unset.then_some(EMPTY_STRING_ID))
            .unwrap_or_else(|| refuse("a part of its values", id))
    }
}

fn refuse(what: &str, id: Token) -> ! {
    fail(format!(
        "{what} is declared a VertexId, but {} is no vertex; for any other text, declare a str",
        named(id)
    ))
}

/// Returns an `id` as an error names it.
pub fn named(id: Token) -> String {
    match id {
        Token::Text(text) => format!("{:?}", String::from_utf8_lossy(text)),
        Token::Bytes(bytes) => format!("{:?}", hex::encode(bytes)),
        Token::Int(number) => format!("the number {number}"),
        other => panic!("Python has written {other:?} for an id"),
    }
}
