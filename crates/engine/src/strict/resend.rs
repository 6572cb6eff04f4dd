//! Lightweight checkpoints (Yan, Cheng and Yang, *Lightweight fault tolerance in large-scale distributed graph
//! processing*, 2016): a snapshot has no inbox, and the last superstep's messages are sent again after a restore.
//!
//! Yan et al. have the user write the function that regenerates a message from a vertex's value. Here the engine looks
//! for it among a few [`Rule`]s. It accepts one only if that gives every message of a shard bit for bit, so a program
//! declares nothing, and one that fits no rule merely has its inbox saved.

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_program::Datum;

use crate::Shard;
use crate::bits::Set;
use crate::slots::rows::Broadcast;

/// Fields are looked for in so many of a value's first bytes.
const SEARCHED_VALUE_BYTES: usize = 64;

/// How each sender's message to all neighbours follows from its value.
#[derive(Clone, Copy)]
pub(super) struct Rule {
    /// The message is the field that starts at this byte of the encoded value.
    offset: usize,
    /// Whether that field is an `f64` that is first divided by the out-degree, as in a random walk.
    divides: bool,
}

impl Rule {
    /// Returns a rule that holds for all of the `broadcast`, which the shard's vertices sent when they took these
    /// `values`.
    pub fn find<V: Datum, M: Datum>(shard: &Shard, values: &[V], broadcast: &Broadcast<M>) -> Option<Rule> {
        let (mut predicted, mut sent) = (Vec::new(), Vec::new());
        let mut rules = (0..SEARCHED_VALUE_BYTES)
            .flat_map(|offset| [false, true].map(|divides| Rule { offset, divides }));
        rules.find(|rule| {
            with_edges(shard, &broadcast.senders).all(|vertex| {
                sent.clear();
                broadcast.messages[shard.outlets[vertex].place as usize].encode(&mut sent);
                rule.apply::<V, M>(&values[vertex], shard.out_degree(vertex), &mut predicted)
                    .is_some_and(|predicted| are_equal::<M>(predicted, &sent))
            })
        })
    }

    /// Makes `broadcast` what the `senders` had left there. Returns `None` if the rule does not fit the `values`.
    pub fn regenerate<V: Datum, M: Datum>(
        self,
        shard: &Shard,
        values: &[V],
        senders: &Set,
        broadcast: &mut Broadcast<M>,
    ) -> Option<()> {
        let mut scratch = Vec::new();
        broadcast.senders.clear();
        for vertex in with_edges(shard, senders) {
            let mut message = self.apply::<V, M>(&values[vertex], shard.out_degree(vertex), &mut scratch)?;
            broadcast.messages[shard.outlets[vertex].place as usize] = M::decode(&mut message)?;
            broadcast.senders.insert(vertex);
        }
        Some(())
    }

    /// Returns the encoded message, which lies in `scratch`.
    #[inline(always)]
    fn apply<'a, V: Datum, M>(
        self,
        value: &V,
        out_degree: u64,
        scratch: &'a mut Vec<u8>,
    ) -> Option<&'a [u8]> {
        scratch.clear();
        value.encode(scratch);
        let field = scratch.get_mut(self.offset..)?.get_mut(..size_of::<M>())?;
        if self.divides {
            let field: &mut [u8; 8] = field.try_into().ok()?;
            let share = f64::from_le_bytes(*field) / out_degree as f64;
            // Only the bits of a NaN could differ on the processor that restores it.
            *field = (!share.is_nan()).then_some(share)?.to_le_bytes();
        }
        Some(field)
    }

    pub fn put(self, out: &mut Vec<u8>) {
        put_count(out, self.offset as u64);
        self.divides.encode(out);
    }

    pub fn take(input: &mut &[u8]) -> Option<Rule> {
        Some(Rule { offset: take_count(input)? as usize, divides: bool::decode(input)? })
    }
}

/// Returns whether both encodings are the same, and as long as a `T`. Comparing a known length takes one instruction,
/// and data that have another are merely not recognised.
#[inline(always)]
fn are_equal<T>(a: &[u8], b: &[u8]) -> bool {
    a.len() == size_of::<T>() && b.len() == size_of::<T>() && a[..size_of::<T>()] == b[..size_of::<T>()]
}

/// Returns those of the `senders` whose messages went anywhere.
pub(super) fn with_edges(shard: &Shard, senders: &Set) -> impl Iterator<Item = usize> {
    senders.members().filter(|&vertex| shard.outlets[vertex].degree > 0)
}
