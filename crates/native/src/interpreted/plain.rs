//! A value, a message or an aggregate of an interpreted program, as the engine holds it.

use std::cmp::Ordering;
use std::sync::Arc;

use lockstep_program::{Cell, CellType, Datum};

use super::marshal::{self, Token};

/// One datum in the [`marshal`] format. The default has no bytes, and stands for what a value or an aggregate starts as.
/// Clones share their bytes, since the engine makes one of a message for each edge.
#[derive(Clone, Default)]
pub struct Plain(Option<Arc<[u8]>>);

impl Plain {
    /// There are two reference counts, and the allocator's own two words.
    pub const OVERHEAD_BYTES: usize = 32;

    #[inline]
    pub fn new(bytes: &[u8]) -> Plain {
        Plain((!bytes.is_empty()).then(|| bytes.into()))
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        self.or(&[])
    }

    /// Returns its bytes, or else those that it starts as.
    #[inline]
    pub fn or<'a>(&'a self, start: &'a [u8]) -> &'a [u8] {
        self.0.as_deref().unwrap_or(start)
    }
}

impl Datum for Plain {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        let length = u32::try_from(self.bytes().len());
        length.unwrap_or_else(|_| lockstep_program::fail("a datum has 4 GiB or more")).encode(out);
        out.extend_from_slice(self.bytes());
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Plain> {
        let length = u32::decode(input)? as usize;
        input.split_off(..length).map(Plain::new)
    }

    fn order(&self, other: &Plain) -> Ordering {
        marshal::order(&mut self.bytes(), &mut other.bytes()).then_with(|| self.bytes().cmp(other.bytes()))
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |bytes| bytes.len() + Plain::OVERHEAD_BYTES)
    }
}

/// Makes the cell of an id.
pub type IdCell<'a> = &'a dyn Fn(Token) -> Cell;

/// Takes a datum of this type off the front of `input`.
pub fn take_cell(of: &CellType, input: &mut &[u8], id: IdCell) -> Cell {
    cell_from(of, take_token(input), input, id)
}

/// Python has checked the types of what it sends, and the engine the checksums of what it has kept.
#[inline]
pub fn take_token<'a>(input: &mut &'a [u8]) -> Token<'a> {
    Token::take(input).expect("the data are as Python has written them")
}

fn cell_from(of: &CellType, first: Token, rest: &mut &[u8], id: IdCell) -> Cell {
    let fields = |fields: &[(String, CellType)], rest: &mut &[u8]| {
        Cell::Parts(fields.iter().map(|field| take_cell(&field.1, rest, id)).collect())
    };
    match (of, first) {
        (_, Token::None) => Cell::Null,
        (CellType::Optional(inner), _) => cell_from(inner, first, rest, id),
        (CellType::Id, _) => id(first),
        (_, Token::Int(number)) => Cell::I64(number as i64),
        (_, Token::Bool(flag)) => Cell::Bool(flag),
        (_, Token::Float(number)) => Cell::F64(number),
        (_, Token::Text(text)) => Cell::Text(String::from_utf8_lossy(text).into_owned()),
        (_, Token::Bytes(bytes)) => Cell::Bytes(bytes.into()),
        (CellType::Record(all), _) => fields(all, rest),
        (CellType::List(item), Token::Parts(count)) => {
            Cell::Parts((0..count).map(|_| take_cell(item, rest, id)).collect())
        }
        (CellType::Map(pair), Token::Parts(count)) => {
            let entry = |_| {
                take_token(rest);
                fields(&pair[..], rest)
            };
            Cell::Parts((0..count).map(entry).collect())
        }
        _ => panic!("{first:?} is no {of:?}"),
    }
}
