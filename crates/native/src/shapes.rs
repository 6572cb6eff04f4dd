//! The types that the engine is compiled for. Each costs seconds of build, so they are few.
//!
//! The usual combiners are part of the edge loop. Any other costs a call for each edge.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::sync::Arc;

use lockstep_engine::{AnyProgram, erase};
use lockstep_program::{Delivery, Min, Output, Parameters, Sum};

use crate::abi::Word;
use crate::library::{Library, RUNNING};
use crate::manifest::{Combiner, Field, Manifest, Number};
use crate::ordered::Ordered;
use crate::program::Native;
use crate::record::Record;
use crate::shape::Shape;
use crate::wide::{self, CombineWide, Wide};
use crate::words::{Combine, MOST_WORDS, Words};

fn build(manifest: &Manifest, options: BTreeMap<String, String>) -> Result<Arc<dyn AnyProgram>, String> {
    let sizes = (manifest.value_words, manifest.message_words);
    let [value_grows, message_grows] =
        [&manifest.value, &manifest.message].map(|it| Field::list_of(it).is_some());
    let build: fn(_) -> _ = match (sizes, manifest.declared.combiner, manifest.message[0].number) {
        _ if message_grows || manifest.aggregate_identity.len() > MOST_WORDS => build_as::<Long>,
        ((_, 1), Some(Combiner::Sum), Number::F64) if value_grows => build_as::<FloatSum<Wide<wide::Value>>>,
        ((_, ..=2), ..) if value_grows => build_as::<Short<Wide<wide::Value>, 2>>,
        _ if value_grows || sizes.0.max(sizes.1) > MOST_WORDS => build_as::<Long>,
        ((1, 1), Some(Combiner::Sum), Number::F64) => build_as::<FloatSum<Words<1>>>,
        ((..=4, 1), Some(Combiner::Sum), Number::F64)
            if manifest.declared.declarations().delivery == Delivery::NextSuperstep =>
        {
            build_as::<FloatSum<Words<4>>>
        }
        ((1, 1), Some(Combiner::Min | Combiner::Max) | None, _) => build_as::<Ordered>,
        ((..=4, ..=2), ..) => build_as::<Short<Words<4>, 2>>,
        _ => build_as::<Short<Words<MOST_WORDS>, MOST_WORDS>>,
    };
    build(options)
}

fn build_as<S: Shape>(options: BTreeMap<String, String>) -> Result<Arc<dyn AnyProgram>, String> {
    Parameters::build::<Native<S>>(options).map(erase)
}

/// Values in a `V`, and messages that are floats to be summed.
struct FloatSum<V>(PhantomData<V>);

impl<V: Record + Output> Shape for FloatSum<V> {
    type Value = V;
    type Unpacked = Words<1>;
    type Message = f64;
    type Combiner = Sum<f64>;
    type Aggregate = Words<MOST_WORDS>;

    const DELIVERY: Delivery = Delivery::NextSuperstep;

    fn of(_: &Manifest) -> Self {
        FloatSum(PhantomData)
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
        self.key(word)
    }

    #[inline]
    fn unpack(&self, key: u64) -> Words<1> {
        Words([self.word(key)])
    }
}

/// Values in a `V`, and messages of up to `M` words. Without a combiner each field is held as its key, so that a vertex reads its messages in the
/// order in which Python sorts tuples. With one the fields stay as they are, because the library merges them.
struct Short<V, const M: usize> {
    keys: Option<[Ordered; M]>,
    value: PhantomData<V>,
}

impl<V: Record + Output, const M: usize> Shape for Short<V, M> {
    type Value = V;
    type Unpacked = Words<M>;
    type Message = Words<M>;
    type Combiner = Combine<M>;
    type Aggregate = Words<MOST_WORDS>;

    const DELIVERY: Delivery =
        if M < MOST_WORDS && !V::MAY_HAVE_LIST { Delivery::AnyOrder } else { Delivery::NextSuperstep };

    fn of(manifest: &Manifest) -> Self {
        let mut keys = keys_of(manifest).chain(std::iter::repeat(Ordered::new(Number::U64, None, None)));
        let padded = || std::array::from_fn(|_| keys.next().expect("the padding has no end"));
        Short { keys: manifest.declared.combiner.is_none().then(padded), value: PhantomData }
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
        let has_keys = manifest.declared.combiner.is_none() && Field::list_of(&manifest.message).is_none();
        Long { keys: has_keys.then(|| keys_of(manifest).collect()) }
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
