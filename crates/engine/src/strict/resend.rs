//! Lightweight checkpoints (Yan, Cheng and Yang, *Lightweight fault tolerance in large-scale distributed graph
//! processing*, 2016): a snapshot has no inbox, and the last superstep's messages are sent again after a restore.
//!
//! Yan et al. have the user write the function that regenerates a message from a vertex's value. Here the engine looks
//! for it among a few [`Rule`]s. It accepts one only if that gives every message of a shard bit for bit, so a program
//! declares nothing, and one that fits no rule merely has its inbox saved.

use std::any::TypeId;
use std::borrow::Cow;
use std::ops::Range;

use lockstep_graph::bytes::{put_count, take_count};
use lockstep_program::Datum;
use multiversion::multiversion;

use crate::bits::{Set, ones};
use crate::cache::{LINE_BYTES, STREAM_AHEAD_BYTES, prefetch_all, prefetch_past};
use crate::dense::outgoing::OutgoingValues;
use crate::plan::shard::{SendIndex, Shard};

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

/// Up to 64 neighbouring vertices, which are handled together because encoding them one by one takes several times as long.
#[derive(Default)]
struct Batch {
    vertices: Range<usize>,
    /// The vertices of the batch whose messages went anywhere.
    senders: Vec<usize>,
    /// These are their encoded messages.
    predicted: Vec<u8>,
}

impl Rule {
    /// Returns a rule that holds for all of the `broadcast`, which the shard's vertices sent when they took these
    /// `values`.
    pub fn find<V: Datum, M: Datum>(
        shard: &Shard,
        send_indices: &[SendIndex],
        values: &[V],
        broadcast: &OutgoingValues<M>,
    ) -> Option<Rule> {
        let (mut batch, mut messages) = (Batch::default(), Vec::new());
        let mut holds_in = |rule: Rule, span: Range<usize>| {
            batch.choose(send_indices, &broadcast.senders, span);
            prefetch_all(&send_indices[batch.vertices.clone()], STREAM_AHEAD_BYTES);
            prefetch_all(&values[batch.vertices.clone()], STREAM_AHEAD_BYTES);
            let sent = &broadcast.messages[..];
            let message_of = |&vertex: &usize| {
                let message = &sent[send_indices[vertex].place as usize];
                prefetch_past(message, 4 * LINE_BYTES);
                message.clone()
            };
            messages.clear();
            messages.extend(batch.senders.iter().map(message_of));
            batch.predict::<V, M>(rule, shard, send_indices, values).is_some()
                && batch.predicted == *M::encoded(&messages)
        };
        let mut rules = (0..SEARCHED_VALUE_BYTES)
            .flat_map(|offset| [false, true].map(|divides| Rule { offset, divides }));
        let floats = as_floats(values).zip(as_floats(&broadcast.messages));
        rules.find(|&rule| match (rule, floats) {
            (Rule { offset: 0, divides: true }, Some((values, sent))) => {
                are_shares(shard, send_indices, &broadcast.senders, values, sent)
            }
            _ => broadcast.senders.spans().all(|span| holds_in(rule, span)),
        })
    }

    /// Makes `broadcast` what the `senders` had left there. Returns `None` if the rule does not fit the `values`.
    pub fn regenerate<V: Datum, M: Datum>(
        self,
        shard: &Shard,
        send_indices: &[SendIndex],
        values: &[V],
        senders: &Set,
        broadcast: &mut OutgoingValues<M>,
    ) -> Option<()> {
        let mut batch = Batch::default();
        broadcast.senders.clear();
        broadcast.messages.resize_with(shard.send_index_places(), Default::default);
        for span in senders.spans() {
            batch.choose(send_indices, senders, span);
            batch.predict::<V, M>(self, shard, send_indices, values)?;
            let (mut predicted, mut word) = (&batch.predicted[..], 0);
            for &vertex in &batch.senders {
                broadcast.messages[send_indices[vertex].place as usize] = M::decode(&mut predicted)?;
                word |= 1 << (vertex % 64);
            }
            broadcast.senders.insert_word(batch.vertices.start / 64, word);
        }
        Some(())
    }

    pub fn put(self, out: &mut Vec<u8>) {
        put_count(out, self.offset as u64);
        self.divides.encode(out);
    }

    pub fn take(input: &mut &[u8]) -> Option<Rule> {
        Some(Rule { offset: take_count(input)? as usize, divides: bool::decode(input)? })
    }
}

impl Batch {
    /// `span` is one of those of the `senders`.
    fn choose(&mut self, send_indices: &[SendIndex], senders: &Set, span: Range<usize>) {
        let mut word = senders.word(span.start / 64) & with_edges(send_indices, span.start / 64);
        self.senders.resize(word.count_ones() as usize, 0);
        for sender in &mut self.senders {
            (*sender, word) = (span.start + word.trailing_zeros() as usize, word & (word - 1));
        }
        self.vertices = span.start..span.end.min(send_indices.len());
    }

    /// Leaves the senders' encoded messages in `predicted`. They depend only on the arguments, so a prediction that was
    /// right before a snapshot is right after a restore, even if it was right by chance for data that vary in length.
    fn predict<V: Datum, M>(
        &mut self,
        rule: Rule,
        shard: &Shard,
        send_indices: &[SendIndex],
        values: &[V],
    ) -> Option<()> {
        let encoded = V::encoded(&values[self.vertices.clone()]);
        let (values, first) = (&encoded[..], self.vertices.start);
        let value_bytes = values.len() / self.vertices.len();
        if !self.senders.is_empty() && value_bytes.checked_sub(rule.offset)? < size_of::<M>() {
            return None;
        }
        self.predicted.resize(self.senders.len() * size_of::<M>(), 0);
        for (predicted, &vertex) in self.predicted.chunks_exact_mut(size_of::<M>().max(1)).zip(&self.senders)
        {
            let field = &values[(vertex - first) * value_bytes + rule.offset..][..size_of::<M>()];
            if rule.divides {
                let value = f64::from_le_bytes(field.try_into().ok()?);
                predicted.copy_from_slice(&share_of(value, shard, send_indices[vertex])?.to_le_bytes());
            } else {
                predicted.copy_from_slice(field);
            }
        }
        Some(())
    }
}

/// Returns `None` for a NaN, since only the bits of that could differ on the processor that restores it.
#[inline(always)]
fn share_of(value: f64, shard: &Shard, send_index: SendIndex) -> Option<f64> {
    Some(value / shard.out_degree(send_index).cast_signed() as f64).filter(|share| !share.is_nan())
}

fn as_floats<D: Datum>(data: &[D]) -> Option<&[f64]> {
    match (TypeId::of::<D>() == TypeId::of::<f64>()).then(|| D::encoded(data))? {
        Cow::Borrowed(bytes) => bytemuck::try_cast_slice(bytes).ok(),
        Cow::Owned(_) => None,
    }
}

/// Checks the rule of a plain random walk in one pass, which takes half the time of a [`Batch`].
#[multiversion(targets("x86_64+avx2+bmi1"))]
fn are_shares(
    shard: &Shard,
    send_indices: &[SendIndex],
    senders: &Set,
    values: &[f64],
    sent: &[f64],
) -> bool {
    for span in senders.spans() {
        let vertices = span.start..span.end.min(send_indices.len());
        prefetch_all(&send_indices[vertices.clone()], STREAM_AHEAD_BYTES);
        prefetch_all(&values[vertices], STREAM_AHEAD_BYTES);
        for bit in ones(senders.word(span.start / 64) & with_edges(send_indices, span.start / 64)) {
            let (value, send_index) = (values[span.start + bit], send_indices[span.start + bit]);
            let message = &sent[send_index.place as usize];
            prefetch_past(message, 4 * LINE_BYTES);
            if share_of(value, shard, send_index).map(f64::to_bits) != Some(message.to_bits()) {
                return false;
            }
        }
    }
    true
}

/// Returns whether all of the shard's vertices that have edges are among the `senders`.
pub(super) fn have_all_sent(send_indices: &[SendIndex], senders: &Set) -> bool {
    senders.len() == send_indices.len()
        || (0..send_indices.len().div_ceil(64))
            .all(|word| with_edges(send_indices, word) & !senders.word(word) == 0)
}

/// Returns a bit for each vertex of that `word` that has edges.
#[multiversion(targets("x86_64+avx2"))]
fn with_edges(send_indices: &[SendIndex], word: usize) -> u64 {
    let (send_indices, mut bits) = (&send_indices[word * 64..send_indices.len().min(word * 64 + 64)], 0);
    for (bit, send_index) in send_indices.iter().enumerate() {
        bits |= u64::from(send_index.degree > 0) << bit;
    }
    bits
}
