//! Long records, such as those with arrays. They lie on the heap, so the engine is compiled once for all lengths.
//!
//! They are copied on write. The engine clones a message for every edge, and that then costs neither a copy nor an
//! allocation. A record that has only its starting words owns no memory at all.

use std::cmp::Ordering;
use std::marker::PhantomData;
use std::sync::Arc;

use lockstep_program::{Datum, Fold, NamedColumn, Output};

use crate::Library;
use crate::abi::Word;
use crate::manifest::{MOST_WIDE_WORDS, Manifest};
use crate::record::{self, Record};

static ZEROS: [Word; MOST_WIDE_WORDS] = [0; MOST_WIDE_WORDS];

/// What a record is for.
pub trait Kind: Clone + Default + Send + Sync + 'static {
    /// Returns the words that a record has until any is written.
    fn start(manifest: &'static Manifest) -> &'static [Word];
}

#[derive(Clone, Default)]
pub struct Value;
#[derive(Clone, Default)]
pub struct Message;
#[derive(Clone, Default)]
pub struct Aggregate;

impl Kind for Value {
    fn start(manifest: &Manifest) -> &'static [Word] {
        &ZEROS[..manifest.value_words]
    }
}

impl Kind for Message {
    fn start(manifest: &'static Manifest) -> &'static [Word] {
        if manifest.declared.combiner.is_some() {
            &manifest.message_identity
        } else {
            &ZEROS[..manifest.message_words]
        }
    }
}

impl Kind for Aggregate {
    fn start(manifest: &'static Manifest) -> &'static [Word] {
        &manifest.aggregate_identity
    }
}

#[derive(Clone, Default)]
pub struct Wide<K>(Option<Arc<[Word]>>, PhantomData<K>);

impl<K: Kind> Wide<K> {
    #[inline]
    fn start() -> &'static [Word] {
        K::start(Library::running().manifest())
    }
}

impl<K: Kind> Record for Wide<K> {
    #[inline]
    fn of(words: &[Word]) -> Self {
        Wide(Some(words.into()), PhantomData)
    }

    #[inline]
    fn words(&self) -> &[Word] {
        self.0.as_deref().unwrap_or_else(|| Self::start())
    }

    #[inline]
    fn words_mut(&mut self) -> &mut [Word] {
        Arc::make_mut(self.0.get_or_insert_with(|| Self::start().into()))
    }

    /// There are also two reference counts, and the allocator's own two words.
    fn heap_bytes_for(words: usize) -> usize {
        (words + 4) * size_of::<Word>()
    }
}

impl<K: Kind> Datum for Wide<K> {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        Word::encode_all(self.words(), out);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<Self> {
        let (words, _) = input.split_off(..size_of_val(Self::start()))?.as_chunks();
        Some(Wide(Some(words.iter().copied().map(Word::from_le_bytes).collect()), PhantomData))
    }

    fn order(&self, other: &Self) -> Ordering {
        self.words().cmp(other.words())
    }

    fn heap_bytes(&self) -> usize {
        self.0.as_ref().map_or(0, |words| Self::heap_bytes_for(words.len()))
    }
}

impl Output for Wide<Value> {
    fn columns(values: &[Self]) -> Vec<NamedColumn> {
        record::columns(values)
    }
}

/// The running library's combiner.
pub struct CombineWide;

impl Fold for CombineWide {
    type Item = Wide<Message>;

    #[inline]
    fn identity() -> Wide<Message> {
        Wide::default()
    }

    #[inline]
    fn fold(into: &mut Wide<Message>, item: Wide<Message>) {
        let Some(words) = &item.0 else { return };
        if into.0.is_none() {
            *into = item;
            return;
        }
        let combine = Library::running().combine.expect("only a program with a combiner combines");
        // SAFETY: both hold a message.
        Library::running()
            .call(|| unsafe { combine(into.words_mut().as_mut_ptr(), words.as_ptr()) })
            .unwind();
    }
}
