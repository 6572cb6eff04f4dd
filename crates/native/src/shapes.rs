//! The types that the engine is compiled for. Each costs seconds of build, so they are few.
//!
//! The usual combiners are part of the edge loop. Any other costs a call for each edge.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_engine::{AnyProgram, erase};
use lockstep_program::{Delivery, Min, Parameters, Sum};

use crate::abi::Word;
use crate::library::{Library, RUNNING};
use crate::manifest::{Combiner, Field, Manifest, Number};
use crate::program::Native;
use crate::record::Record;
use crate::shape::Shape;
use crate::wide::{self, CombineWide, Wide};
use crate::words::{Combine, MOST_WORDS, Words};

fn build(manifest: &Manifest, options: BTreeMap<String, String>) -> Result<Arc<dyn AnyProgram>, String> {
    let sizes = (manifest.value_words, manifest.message_words);
    let build: fn(_) -> _ = match (sizes, manifest.declared.combiner, manifest.message[0].number) {
        _ if sizes.0.max(sizes.1).max(manifest.aggregate_identity.len()) > MOST_WORDS => build_as::<Long>,
        ((1, 1), Some(Combiner::Sum), Number::F64) => build_as::<FloatSum<1>>,
        ((..=4, 1), Some(Combiner::Sum), Number::F64)
            if manifest.declared.declarations().delivery == Delivery::NextSuperstep =>
        {
            build_as::<FloatSum<4>>
        }
        ((1, 1), Some(Combiner::Min | Combiner::Max) | None, _) => build_as::<Ordered>,
        ((..=4, ..=2), ..) => build_as::<Short<4, 2>>,
        _ => build_as::<Short<MOST_WORDS, MOST_WORDS>>,
    };
    build(options)
}

fn build_as<S: Shape>(options: BTreeMap<String, String>) -> Result<Arc<dyn AnyProgram>, String> {
    Parameters::build::<Native<S>>(options).map(erase)
}

/// Values of up to `V` words, and messages that are floats to be summed.
struct FloatSum<const V: usize>;

impl<const V: usize> Shape for FloatSum<V> {
    type Value = Words<V>;
    type Unpacked = Words<1>;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregate = Words<MOST_WORDS>;

    const DELIVERY: Delivery = Delivery::NextSuperstep;

    fn of(_: &Manifest) -> Self {
        FloatSum
    }

    #[inline]
    fn pack(&self, Words([word]): Words<1>) -> f64 {
        f64::from_bits(word)
    }

    #[inline]
    fn unpack(&self, message: f64) -> Words<1> {
        Words([message.to_bits()])
    }
}

/// The least or the greatest of any kind of number, as the least of keys that sort like it.
#[derive(Clone, Copy)]
pub struct Ordered {
    /// What to invert in a negative number, because floats count those the other way.
    if_negative: Word,
    /// What to invert then: the sign, and for the greatest everything.
    always: Word,
    /// What a float that is NaN counts as. With a combiner that is the identity, since NaN loses every
    /// comparison. Without one it is a single NaN, which sorts last, since the sign of a NaN is an accident.
    for_nan: Option<Word>,
}

const SIGN: Word = 1 << 63;
const POSITIVE_NAN: Word = 0x7ff8 << 48;

impl Ordered {
    pub fn new(number: Number, combiner: Option<Combiner>, identity: Option<Word>) -> Ordered {
        let sign = if number == Number::U64 { 0 } else { SIGN };
        Ordered {
            if_negative: if number == Number::F64 { !SIGN } else { 0 },
            always: if combiner == Some(Combiner::Max) { !sign } else { sign },
            for_nan: (number == Number::F64).then(|| combiner.and(identity).unwrap_or(POSITIVE_NAN)),
        }
    }

    /// Its own inverse, as it keeps the sign.
    #[inline]
    fn turn_negative(&self, word: Word) -> Word {
        word ^ ((word as i64 >> 63) as Word & self.if_negative)
    }
}

impl Shape for Ordered {
    type Value = Words<1>;
    type Unpacked = Words<1>;
    type Message = u64;
    type Combiner = Min<u64>;
    type Aggregate = Words<MOST_WORDS>;

    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn of(manifest: &Manifest) -> Self {
        Ordered::new(
            manifest.message[0].number,
            manifest.declared.combiner,
            manifest.message_identity.first().copied(),
        )
    }

    #[inline]
    fn pack(&self, Words([word]): Words<1>) -> u64 {
        self.turn_negative(self.for_nan.filter(|_| f64::from_bits(word).is_nan()).unwrap_or(word))
            ^ self.always
    }

    #[inline]
    fn unpack(&self, key: u64) -> Words<1> {
        Words([self.turn_negative(key ^ self.always)])
    }
}

/// Values of up to `V` words, and messages of up to `M`. Without a combiner each field is held as its key, so that a vertex reads its messages in the
/// order in which Python sorts tuples. With one the fields stay as they are, because the library merges them.
struct Short<const V: usize, const M: usize> {
    keys: Option<[Ordered; M]>,
}

impl<const V: usize, const M: usize> Shape for Short<V, M> {
    type Value = Words<V>;
    type Unpacked = Words<M>;
    type Message = Words<M>;
    type Combiner = Combine<M>;
    type Aggregate = Words<MOST_WORDS>;

    const DELIVERY: Delivery = if M < MOST_WORDS { Delivery::AnyOrder } else { Delivery::NextSuperstep };

    fn of(manifest: &Manifest) -> Self {
        let mut keys = keys_of(manifest).chain(std::iter::repeat(Ordered::new(Number::U64, None, None)));
        let padded = || std::array::from_fn(|_| keys.next().expect("the padding has no end"));
        Short { keys: manifest.declared.combiner.is_none().then(padded) }
    }

    #[inline]
    fn pack(&self, words: Words<M>) -> Words<M> {
        let Some(keys) = &self.keys else { return words };
        Words(std::array::from_fn(|nth| keys[nth].pack(Words([words.0[nth]]))))
    }

    #[inline]
    fn unpack(&self, message: Words<M>) -> Words<M> {
        let Some(keys) = &self.keys else { return message };
        Words(std::array::from_fn(|nth| keys[nth].unpack(message.0[nth]).0[0]))
    }
}

/// Returns what makes a key of each word of a message.
fn keys_of(manifest: &Manifest) -> impl Iterator<Item = Ordered> {
    Field::places(&manifest.message)
        .flat_map(|(field, place)| place.map(|_| Ordered::new(field.number, None, None)))
}

/// As [`Short`], for records of any length.
struct Long {
    keys: Option<Vec<Ordered>>,
}

impl Long {
    #[inline]
    fn convert(
        &self,
        mut message: Wide<wide::Message>,
        convert: fn(&Ordered, Word) -> Word,
    ) -> Wide<wide::Message> {
        if let Some(keys) = &self.keys {
            message.words_mut().iter_mut().zip(keys).for_each(|(word, key)| *word = convert(key, *word));
        }
        message
    }
}

impl Shape for Long {
    type Value = Wide<wide::Value>;
    type Unpacked = Wide<wide::Message>;
    type Message = Wide<wide::Message>;
    type Combiner = CombineWide;
    type Aggregate = Wide<wide::Aggregate>;

    const DELIVERY: Delivery = Delivery::NextSuperstep;

    fn of(manifest: &Manifest) -> Self {
        Long { keys: manifest.declared.combiner.is_none().then(|| keys_of(manifest).collect()) }
    }

    #[inline]
    fn pack(&self, words: Self::Unpacked) -> Self::Message {
        self.convert(words, |key, word| key.pack(Words([word])))
    }

    #[inline]
    fn unpack(&self, message: Self::Message) -> Self::Unpacked {
        self.convert(message, |key, word| key.unpack(word).0[0])
    }
}

impl Library {
    /// Makes this the one library that the process runs. It may be opened again, for other options.
    pub fn into_program(self, options: BTreeMap<String, String>) -> Result<Arc<dyn AnyProgram>, String> {
        let name = self.manifest().declared.name.clone();
        assert_eq!(RUNNING.get_or_init(|| self).manifest().declared.name, name, "a process runs one library");
        build(Library::running().manifest(), options)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_sort_as_their_numbers_do_and_give_them_back() {
        let floats = [f64::NEG_INFINITY, -2.5, -1e-300, 0.0, 1.0, f64::INFINITY].map(f64::to_bits);
        let signed = [i64::MIN, -2, -1, 0, 1, i64::MAX].map(|number| number as Word);
        let unsigned = [0, 1, 2, SIGN - 1, SIGN, u64::MAX];
        for (number, ascending) in [(Number::F64, floats), (Number::I64, signed), (Number::U64, unsigned)] {
            for combiner in [Combiner::Min, Combiner::Max] {
                let shape = Ordered::new(number, Some(combiner), Some(0));
                let keys = ascending.map(|word| shape.pack(Words([word])));
                assert!(keys.is_sorted_by(|a, b| if combiner == Combiner::Min { a < b } else { a > b }));
                assert_eq!(keys.map(|key| shape.unpack(key).0[0]), ascending);
            }
        }
    }

    #[test]
    fn nan_of_either_sign_is_never_the_least() {
        let shape = Ordered::new(Number::F64, Some(Combiner::Min), Some(f64::INFINITY.to_bits()));
        let key = |number: f64| shape.pack(Words([number.to_bits()]));
        assert!(key(f64::MAX) < key(f64::NAN).min(key(-f64::NAN)));
    }
}
