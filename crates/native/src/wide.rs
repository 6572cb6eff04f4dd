//! Long records, such as those with arrays or a list. They lie on the heap, so the engine is compiled once for all lengths.
//!
//! They are copied on write. The engine clones a message for every edge, and that then costs neither a copy nor an
//! allocation. A record that has only its starting words owns no memory at all.

use std::cmp::Ordering;
use std::marker::PhantomData;
use std::ops::Range;
use std::sync::Arc;

use lockstep_program::{Datum, Fold, NamedColumn, Output};

use crate::Library;
use crate::abi::Word;
use crate::manifest::{Field, MOST_WIDE_WORDS, Manifest};
use crate::ordered::Ordered;
use crate::record::{self, Record};

static ZEROS: [Word; MOST_WIDE_WORDS] = [0; MOST_WIDE_WORDS];

/// What a record is for.
pub trait Kind: Clone + Default + Send + Sync + 'static {
    /// Returns the words that a record has until any is written.
    fn start(manifest: &'static Manifest) -> &'static [Word];
    fn fields(manifest: &Manifest) -> &[Field];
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

    fn fields(manifest: &Manifest) -> &[Field] {
        &manifest.value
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

    fn fields(manifest: &Manifest) -> &[Field] {
        &manifest.message
    }
}

impl Kind for Aggregate {
    fn start(manifest: &'static Manifest) -> &'static [Word] {
        &manifest.aggregate_identity
    }

    fn fields(manifest: &Manifest) -> &[Field] {
        &manifest.aggregate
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
    const MAY_HAVE_LIST: bool = true;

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
        let manifest = Library::running().manifest();
        let mut bytes = size_of_val(K::start(manifest));
        if Field::list_of(K::fields(manifest)).is_some() {
            let length = Word::from_le_bytes(*input.get(..bytes)?.last_chunk()?);
            bytes = usize::try_from(length).ok()?.checked_mul(size_of::<Word>())?.checked_add(bytes)?;
        }
        let (words, _) = input.split_off(..bytes)?.as_chunks();
        Some(Wide(Some(words.iter().copied().map(Word::from_le_bytes).collect()), PhantomData))
    }

    /// A record with a list is lent to the library as it is, so its words become keys only here.
    fn order(&self, other: &Self) -> Ordering {
        let (fields, own, others) = (K::fields(Library::running().manifest()), self.words(), other.words());
        if Field::list_of(fields).is_none() {
            return own.cmp(others);
        }
        let of_field = |(field, place): (&Field, Range<usize>)| {
            let [own, others] =
                [own, others].map(|it| if field.is_list() { &it[place.end..] } else { &it[place.clone()] });
            let keys = Ordered::new(field.number, None, None);
            own.iter().map(|&it| keys.key(it)).cmp(others.iter().map(|&it| keys.key(it)))
        };
        Field::places(fields).map(of_field).find(|order| order.is_ne()).unwrap_or_else(|| own.cmp(others))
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
