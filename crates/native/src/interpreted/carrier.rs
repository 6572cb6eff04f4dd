//! How the engine holds an interpreted program's messages.
//!
//! It combines single numbers by itself, where it knows the combiner. All other messages arrive singly, and Python merges them
//! before the call, since a request for each edge would cost far more than combining saves.

use lockstep_program::{CellType, Combiner, Datum, Min, NoCombiner, Signedness, Sum};

use super::description::Description;
use super::ids::{IdKind, Ids};
use super::marshal::{Token, take_datum};
use super::plain::{Plain, take_token};
use crate::manifest::Number;
use crate::ordered::Ordered;
use crate::shape::Shape;
use crate::words::Words;

pub trait Carrier: Send + Sync + 'static {
    type Message: Datum;
    type Combiner: Combiner<Self::Message>;

    fn new(description: &Description, ids: IdKind) -> Self;
    fn put(&self, message: &Self::Message, ids: &Ids, out: &mut Vec<u8>);
    fn take(&self, input: &mut &[u8], ids: &Ids) -> Self::Message;
}

/// It carries floats that are summed.
pub struct Summed;

impl Carrier for Summed {
    type Message = f64;
    type Combiner = Sum<f64>;

    fn new(_: &Description, _: IdKind) -> Self {
        Summed
    }

    fn put(&self, message: &f64, _: &Ids, out: &mut Vec<u8>) {
        Token::Float(*message).put(out);
    }

    fn take(&self, input: &mut &[u8], _: &Ids) -> f64 {
        f64::from_bits(take_word(input))
    }
}

/// It carries any other numbers, and ids of any kind, as keys that sort like them.
pub struct Keys(CellType, Ordered);

impl Carrier for Keys {
    type Message = u64;
    type Combiner = Min<u64>;

    fn new(description: &Description, ids: IdKind) -> Self {
        let number = match (&description.message, ids) {
            (CellType::F64, _) => Number::F64,
            (CellType::Id, IdKind::Integer(Signedness::Unsigned)) => Number::U64,
            _ => Number::I64,
        };
        Keys(description.message.clone(), Ordered::new(number, description.declared.combiner, None))
    }

    #[inline]
    fn put(&self, &key: &u64, ids: &Ids, out: &mut Vec<u8>) {
        let Words([word]) = self.1.unpack(key);
        match self.0 {
            CellType::Id => ids.put(word, out),
            CellType::F64 => Token::Float(f64::from_bits(word)).put(out),
            _ => Token::Int(word.cast_signed().into()).put(out),
        }
    }

    fn take(&self, input: &mut &[u8], ids: &Ids) -> u64 {
        let word =
            if matches!(self.0, CellType::Id) { ids.of_message(take_token(input)) } else { take_word(input) };
        self.1.pack(Words([word]))
    }
}

/// It carries any data, as Python has written them.
pub struct Anything;

impl Carrier for Anything {
    type Message = Plain;
    type Combiner = NoCombiner;

    fn new(_: &Description, _: IdKind) -> Self {
        Anything
    }

    fn put(&self, message: &Plain, _: &Ids, out: &mut Vec<u8>) {
        out.extend_from_slice(message.bytes());
    }

    fn take(&self, input: &mut &[u8], _: &Ids) -> Plain {
        Plain::new(take_datum(input).expect("Python writes whole data"))
    }
}

/// Returns the bits of a float, or an integer modulo 2^64.
#[inline]
pub fn take_word(input: &mut &[u8]) -> u64 {
    match take_token(input) {
        Token::Float(number) => number.to_bits(),
        Token::Int(number) => number as u64,
        other => panic!("Python has written {other:?} for a number"),
    }
}
