//! Short records, in arrays that may be longer than they are. The words beyond a record stay zero.

use std::cmp::Ordering;
use std::marker::PhantomData;

use lockstep_program::{Datum, Fold, Json, NamedColumn, Output};

use crate::Library;
use crate::abi::Word;
use crate::record::{self, Record};

/// A program whose value, message or aggregators have more words has [wide](crate::wide) records.
pub const MOST_WORDS: usize = 8;

#[derive(Clone, Copy)]
pub struct Words<const N: usize>(pub [Word; N]);

impl<const N: usize> Words<N> {
    #[inline]
    pub fn padded(record: &[Word]) -> Self {
        Words(std::array::from_fn(|nth| record.get(nth).copied().unwrap_or(0)))
    }
}

impl<const N: usize> Record for Words<N> {
    #[inline]
    fn of(words: &[Word]) -> Self {
        Words::padded(words)
    }

    #[inline]
    fn words(&self) -> &[Word] {
        &self.0
    }

    #[inline]
    fn words_mut(&mut self) -> &mut [Word] {
        &mut self.0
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
        record::columns(values)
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
        Library::running().call(|| unsafe { combine(into.0.as_mut_ptr(), item.0.as_ptr()) }).unwind();
    }
}

/// All aggregators of the running library, in a record that has room for them.
pub struct Aggregators<R>(PhantomData<R>);

impl<R: Record> Fold for Aggregators<R> {
    type Item = R;

    fn identity() -> R {
        R::of(&Library::running().manifest().aggregate_identity)
    }

    fn fold(into: &mut R, item: R) {
        if let Some(fold) = Library::running().fold_aggregates {
            // SAFETY: both hold as many words as the manifest declares.
            Library::running()
                .call(|| unsafe { fold(into.words_mut().as_mut_ptr(), item.words().as_ptr()) })
                .unwind();
        }
    }

    fn carry(earlier: &R, into: &mut R) {
        let (earlier, into) = (earlier.words(), into.words_mut());
        Library::running().manifest().lasting.iter().for_each(|&word| into[word] = earlier[word]);
    }

    fn describe(item: &R, values: &mut Vec<String>) {
        values.extend(record::show_aggregators(item.words()).map(|(text, _)| text));
    }

    fn report(item: &R, values: &mut Vec<Json>) {
        values.extend(record::show_aggregators(item.words()).map(|(_, json)| json));
    }
}
