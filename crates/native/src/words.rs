//! A library's records, in arrays that may be longer than they are. The words beyond a record stay zero.

use std::cmp::Ordering;

use lockstep_program::{Column, Datum, Fold, Json, NamedColumn, Output};

use crate::Library;
use crate::abi::Word;
use crate::manifest::Number;

/// In a value, in a message, and in all aggregators together.
pub const MOST_WORDS: usize = 8;

#[derive(Clone, Copy)]
pub struct Words<const N: usize>(pub [Word; N]);

impl<const N: usize> Words<N> {
    #[inline]
    pub fn padded(record: &[Word]) -> Self {
        Words(std::array::from_fn(|nth| record.get(nth).copied().unwrap_or(0)))
    }
}

impl<const N: usize> Default for Words<N> {
    #[inline]
    fn default() -> Self {
        Words([0; N])
    }
}

impl<const N: usize> Datum for Words<N> {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        Word::encode_all(&self.0, out);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Self> {
        let bytes = input.split_off(..size_of::<Self>())?;
        let mut words = Words::default();
        bytemuck::cast_slice_mut(&mut words.0).copy_from_slice(bytes);
        Some(words)
    }

    #[inline]
    fn order(&self, other: &Self) -> Ordering {
        self.0.cmp(&other.0)
    }
}

impl<const N: usize> Output for Words<N> {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        let column = |nth: usize, number| {
            let words = values.iter().map(|value| value.0[nth]);
            match number {
                Number::F64 => Column::F64(words.map(f64::from_bits).collect()),
                Number::I64 => Column::I64(words.map(|word| word as i64).collect()),
                Number::U64 => Column::U64(words.collect()),
            }
        };
        let fields = Library::running().manifest().value.iter().enumerate();
        // The executor takes ids modulo 2^64, and gives them the input's type.
        fields
            .map(|(nth, field)| {
                (field.name.as_str(), column(nth, if field.is_vertex { Number::U64 } else { field.number }))
            })
            .collect()
    }
}

/// The running library's combiner, for messages that fit `N` words.
pub struct Combine<const N: usize>;

impl<const N: usize> Fold for Combine<N> {
    type Item = Words<N>;

    #[inline]
    fn identity() -> Words<N> {
        Words::padded(&Library::running().manifest().message_identity)
    }

    #[inline]
    fn fold(into: &mut Words<N>, item: Words<N>) {
        let combine = Library::running().combine.expect("only a program with a combiner combines");
        // SAFETY: both hold a message.
        unsafe { combine(into.0.as_mut_ptr(), item.0.as_ptr()) }.unwind();
    }
}

/// All aggregators of the running library.
pub struct Aggregators;

impl Fold for Aggregators {
    type Item = Words<MOST_WORDS>;

    fn identity() -> Self::Item {
        Words::padded(&Library::running().manifest().aggregate_identity)
    }

    fn fold(into: &mut Self::Item, item: Self::Item) {
        if let Some(fold) = Library::running().fold_aggregates {
            // SAFETY: both hold as many words as a manifest may declare.
            unsafe { fold(into.0.as_mut_ptr(), item.0.as_ptr()) }.unwind();
        }
    }

    fn carry(earlier: &Self::Item, into: &mut Self::Item) {
        Library::running().manifest().lasting.iter().for_each(|&word| into.0[word] = earlier.0[word]);
    }

    fn describe(item: &Self::Item, values: &mut Vec<String>) {
        let words = Library::running().manifest().aggregate.iter().zip(item.0);
        values.extend(words.map(|(field, word)| match field.number {
            Number::F64 => f64::from_bits(word).describe(),
            Number::I64 => word.cast_signed().describe(),
            Number::U64 => word.describe(),
        }));
    }

    fn report(item: &Self::Item, values: &mut Vec<Json>) {
        let words = Library::running().manifest().aggregate.iter().zip(item.0);
        values.extend(words.map(|(field, word)| match field.number {
            Number::F64 => f64::from_bits(word).to_json(),
            Number::I64 => word.cast_signed().to_json(),
            Number::U64 => word.to_json(),
        }));
    }
}
