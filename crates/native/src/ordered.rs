//! Keys that sort as the numbers of a library's words do.

use crate::abi::Word;
use crate::manifest::{Combiner, Number};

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

    #[inline]
    pub fn key(&self, word: Word) -> u64 {
        self.turn_negative(self.for_nan.filter(|_| f64::from_bits(word).is_nan()).unwrap_or(word))
            ^ self.always
    }

    #[inline]
    pub fn word(&self, key: u64) -> Word {
        self.turn_negative(key ^ self.always)
    }

    /// Its own inverse, as it keeps the sign.
    #[inline]
    fn turn_negative(&self, word: Word) -> Word {
        word ^ ((word as i64 >> 63) as Word & self.if_negative)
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
                let keys = ascending.map(|word| shape.key(word));
                assert!(keys.is_sorted_by(|a, b| if combiner == Combiner::Min { a < b } else { a > b }));
                assert_eq!(keys.map(|key| shape.word(key)), ascending);
            }
        }
    }

    #[test]
    fn nan_of_either_sign_is_never_the_least() {
        let shape = Ordered::new(Number::F64, Some(Combiner::Min), Some(f64::INFINITY.to_bits()));
        let key = |number: f64| shape.key(number.to_bits());
        assert!(key(f64::MAX) < key(f64::NAN).min(key(-f64::NAN)));
    }
}
