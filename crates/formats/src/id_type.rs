//! Decides the type of a graph's numeric ids.
//!
//! Readers give every id modulo 2^64, and note on the way what kinds of id they have met. Text declares no type,
//! and its only negative id may be anywhere, so the type is known only once the notes of the whole input are merged.
//!
//! Invariant: [`IdsSeen::decide`] refuses an input in which two ids could be equal modulo 2^64, and its result
//! does not depend on who read which split, or how often.

use std::sync::OnceLock;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use lockstep_program::Signedness;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// One of Arrow's eight integer types. The wider one sorts later, and at the same width the signed one does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Integer {
    U8,
    I8,
    U16,
    I16,
    U32,
    I32,
    U64,
    I64,
}

impl Integer {
    pub(crate) fn bits(self) -> u32 {
        8 << (self as u32 / 2)
    }

    pub(crate) fn is_signed(self) -> bool {
        self as u32 % 2 == 1
    }

    pub fn holds(self, number: i128) -> bool {
        let least = if self.is_signed() { -1 << (self.bits() - 1) } else { 0 };
        (least..least + (1 << self.bits())).contains(&number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IdType {
    /// The output's type. It holds every id of the graph.
    pub integer: Integer,
    has_negative: bool,
    /// Whether an id is 2^63 or more.
    has_large: bool,
}

impl IdType {
    /// The type of ids of which it is known only that none is negative.
    pub const UNSIGNED: IdType = IdType { integer: Integer::U64, has_negative: false, has_large: false };

    pub fn signedness(self) -> Signedness {
        if self.has_negative { Signedness::Signed } else { Signedness::Unsigned }
    }

    /// The type that holds any 64 bits as a program reads them.
    pub fn widest(self) -> Integer {
        if self.has_negative { Integer::I64 } else { Integer::U64 }
    }

    /// Fails if the table at `url`, whose ids have the `other` type, has one that a graph of this type would read as another.
    pub(crate) fn check_same_reading(self, other: IdType, url: &str) -> Result<()> {
        let kind = match (self.has_negative, other.has_negative, other.has_large) {
            (false, true, _) => "a negative id",
            (true, _, true) => "an id of 2^63 or more",
            _ => return Ok(()),
        };
        Err(Error::BadInput(format!("{url} has {kind}, and no vertex has one; remove such rows")))
    }

    /// The id for a `number` in the file at `url`, which is not part of the graph. It is `None` if no vertex can
    /// have that number.
    pub fn id_in(self, url: &str, number: i128) -> Result<Option<u64>> {
        match (self.signedness().id(number), self.has_negative, self.has_large) {
            (None, true, _) => Err(mixed("the graph", url)),
            (None, _, true) => Err(mixed(url, "the graph")),
            (id, ..) => Ok(id),
        }
    }
}

/// What some splits have shown of their ids.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IdsSeen {
    /// The greatest type that an id column of the edges declares.
    declared: Option<Integer>,
    /// The union of the bits of all ids, each negative one inverted, which shows how wide they are.
    magnitudes: u64,
    /// A file with a negative id.
    negative_in: Option<String>,
    /// A file with an id of 2^63 or more.
    large_in: Option<String>,
}

impl IdsSeen {
    pub fn merge(self, other: IdsSeen) -> IdsSeen {
        IdsSeen {
            declared: self.declared.max(other.declared),
            magnitudes: self.magnitudes | other.magnitudes,
            negative_in: self.negative_in.or(other.negative_in),
            large_in: self.large_in.or(other.large_in),
        }
    }

    pub(crate) fn declared_as(self, integer: Integer) -> IdsSeen {
        IdsSeen { declared: Some(integer), ..self }
    }

    /// Call this once every split is merged in. It gives the type that the edges declare, if that holds every id.
    /// Otherwise it gives what pandas infers for text: int64, or uint64 if an id is too large for that.
    pub fn decide(&self) -> Result<IdType> {
        if let (Some(negative), Some(large)) = (&self.negative_in, &self.large_in) {
            return Err(mixed(negative, large));
        }
        let (has_negative, has_large) = (self.negative_in.is_some(), self.large_in.is_some());
        let widest = if has_large { u64::MAX.into() } else { i128::from(self.magnitudes) };
        let holds_all = |it: &Integer| it.holds(widest) && (it.is_signed() || !has_negative);
        let inferred = if has_large { Integer::U64 } else { Integer::I64 };
        Ok(IdType { integer: self.declared.filter(holds_all).unwrap_or(inferred), has_negative, has_large })
    }
}

fn mixed(negative_in: &str, large_in: &str) -> Error {
    Error::BadInput(format!(
        "{negative_in} has a negative id, and {large_in} has an id of 2^63 or more, so no 64-bit type holds them \
         all; write all ids as signed or all as unsigned, or pass --ids string"
    ))
}

/// Gathers [`IdsSeen`] from all threads of a reader. For a batch that shows nothing new, it writes nothing.
#[derive(Debug, Default)]
pub(crate) struct IdNotes {
    declared: Mutex<Option<Integer>>,
    magnitudes: AtomicU64,
    negative_in: OnceLock<String>,
    large_in: OnceLock<String>,
}

impl IdNotes {
    pub(crate) fn declare(&self, integer: Integer) {
        let mut declared = self.declared.lock();
        *declared = declared.max(Some(integer));
    }

    /// Notes the ids of a column that is signed or unsigned as a whole.
    pub(crate) fn note_column(&self, url: &str, ids: &[u64], is_signed: bool) {
        self.note(
            url,
            [ids, &[]],
            ids.iter().fold(0, |bits, id| bits | id),
            if is_signed { usize::MAX } else { 0 },
        );
    }

    /// `bits` is the union of the ids' bits. Of the ids that have the top bit set, up to `negatives` are negative, and
    /// the rest are large.
    pub(crate) fn note(&self, url: &str, columns: [&[u64]; 2], bits: u64, negatives: usize) {
        let mut magnitudes = bits;
        if bits >> 63 == 1 {
            let ids = columns.into_iter().flatten();
            let with_top_bit: u64 = ids.clone().map(|id| id >> 63).sum();
            if negatives > 0 {
                self.negative_in.get_or_init(|| url.to_owned());
            }
            if with_top_bit > negatives as u64 {
                self.large_in.get_or_init(|| url.to_owned());
            }
            magnitudes = ids.fold(0, |bits, id| bits | id ^ (id.cast_signed() >> 63).cast_unsigned());
        }
        if magnitudes & !self.magnitudes.load(Relaxed) != 0 {
            self.magnitudes.fetch_or(magnitudes, Relaxed);
        }
    }

    pub(crate) fn seen(&self) -> IdsSeen {
        IdsSeen {
            declared: *self.declared.lock(),
            magnitudes: self.magnitudes.load(Relaxed),
            negative_in: self.negative_in.get().cloned(),
            large_in: self.large_in.get().cloned(),
        }
    }
}
