//! The Rust types that hold the values and messages of a library's program.

use lockstep_program::{Datum, Delivery, Fold, Output};

use crate::manifest::Manifest;
use crate::record::Record;

/// How the engine holds a library's data, and combines its messages.
pub trait Shape: Send + Sync + 'static {
    type Value: Record + Output;
    /// A message as the library sees it.
    type Unpacked: Record;
    type Message: Datum;
    type Combiner: Fold<Item = Self::Message>;
    type Aggregate: Record;

    /// `AnyOrder` if the engine is compiled to settle it too.
    const DELIVERY: Delivery;

    fn of(manifest: &Manifest) -> Self;
    fn pack(&self, words: Self::Unpacked) -> Self::Message;
    fn unpack(&self, message: Self::Message) -> Self::Unpacked;
}
