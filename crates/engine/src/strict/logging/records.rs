//! The bytes of the log's records.
//!
//! ```text
//! sent       received:u64  calls  any_awake  to_neighbours  senders  aggregate  messages
//! senders    ALL, whose messages follow by send index  |  SOME  count  { word:u32  bits:u64 } ..., whose messages follow in that order
//! messages   PLAIN  message ...  |  FIRST  coded body  |  NEXT  coded body
//! vertices   value ...  awake
//! ```
//!
//! What a log costs is its fresh pages. So messages that may be rounded are [coded](deltas) against those of the
//! superstep before. The `FIRST` of such a chain needs no other record.

use std::any::Any;

use lockstep_program::{Datum, Program};

use crate::Shard;
use crate::bits::{self, Set};
use crate::dense::outgoing::OutgoingValues;
use crate::plan::shard::SendIndex;
use crate::replay::Chain;
use crate::replay::deltas;
use crate::strict::computed::Computed;
use crate::strict::inbox::Inbox;
use crate::strict::received::Received;
use crate::strict::state::ShardState;

const ALL: u8 = 0;
const SOME: u8 = 1;

const PLAIN: u8 = 0;
const FIRST: u8 = 1;
const NEXT: u8 = 2;

/// What opening a shard's inbox and calling its vertices have come to.
pub type Outcome<P> = (Received, Computed<P>);

/// What a fingerprint may cover of a record.
pub struct Parts<'a> {
    /// This is all before the messages.
    pub head: &'a [u8],
    pub aggregate_start: usize,
    pub messages: &'a [u8],
}

/// Returns whether every vertex that has edges is among the `senders`.
pub fn have_all_sent<P: Program>(shard: &Shard, computed: &Computed<P>, senders: &Set) -> bool {
    computed.to_neighbours == shard.block_edges()
        && shard.hubs.iter().all(|hub| senders.contains(hub.vertex as usize))
}

/// Returns a record without its messages, and where its aggregate begins. `some_senders` is `None` if all have sent.
pub fn put_head<P: Program>(
    received: u64,
    computed: &Computed<P>,
    some_senders: Option<&Set>,
) -> (Vec<u8>, usize) {
    let mut record = Vec::new();
    (received, computed.calls).encode(&mut record);
    (computed.any_awake, computed.to_neighbours).encode(&mut record);
    record.push(if some_senders.is_some() { SOME } else { ALL });
    if let Some(senders) = some_senders {
        let word_of =
            |span: std::ops::Range<usize>| ((span.start / 64) as u32, senders.word(span.start / 64));
        Vec::from_iter(senders.spans().map(word_of)).encode(&mut record);
    }
    let aggregate_start = record.len();
    computed.aggregate.encode(&mut record);
    (record, aggregate_start)
}

pub fn put_plain<M: Datum>(messages: &[M], record: &mut Vec<u8>) {
    record.reserve_exact(1 + size_of_val(messages));
    record.push(PLAIN);
    Datum::encode_all(messages, record);
}

/// The `messages` are `f64`s.
pub fn put_coded<M: Datum>(messages: &[M], dropped_bits: u32, chain: &mut Chain, record: &mut Vec<u8>) {
    record.push(if chain.is_begun { NEXT } else { FIRST });
    chain.deltas.put(M::encoded(messages).as_chunks().0, dropped_bits, record);
}

/// Reads a whole record of what a shard has sent, and also returns its parts. The shard's broadcast must still have the record before.
pub fn take_sent<'a, P: Program>(
    record: &'a [u8],
    shard: &Shard,
    send_indices: &[SendIndex],
    OutgoingValues { senders, messages, .. }: &mut OutgoingValues<P::Message>,
) -> Option<(Outcome<P>, Parts<'a>)> {
    let mut input = record;
    let input = &mut input;
    let ((received, calls), (any_awake, to_neighbours)) = (Datum::decode(input)?, Datum::decode(input)?);
    let have_all_sent = u8::decode(input)? == ALL;
    if have_all_sent {
        *senders = bits::all(shard.ids.len()).into();
    } else {
        senders.clear();
        let words = Vec::<(u32, u64)>::decode(input)?;
        words.into_iter().for_each(|(word, bits)| senders.insert_word(word as usize, bits));
    }
    let (aggregate_start, aggregate) = (record.len() - input.len(), Datum::decode(input)?);
    let (head, kind) = (&record[..record.len() - input.len()], u8::decode(input)?);
    let parts = Parts { head, aggregate_start, messages: input };
    messages.resize_with(shard.send_index_places(), Default::default);
    let of_all = ..shard.send_index_places() - 1;
    if kind != PLAIN {
        let floats = &mut (messages as &mut dyn Any).downcast_mut::<Vec<f64>>()?[of_all];
        if kind == FIRST {
            floats.fill(0.0);
        }
        deltas::take(input, bytemuck::cast_slice_mut(floats))?;
    } else if have_all_sent {
        Datum::decode_all(input, &mut messages[of_all])?;
    } else {
        for vertex in senders.members() {
            messages[send_indices[vertex].place as usize] = Datum::decode(input)?;
        }
    }
    let outcome = (
        Received { messages: received, ..Received::default() },
        Computed { aggregate, calls, any_awake, to_neighbours },
    );
    input.is_empty().then_some((outcome, parts))
}

pub fn put_vertices<P: Program>(ShardState { values, awake, .. }: ShardState<P>) -> Vec<u8> {
    let mut record = Vec::with_capacity(size_of_val(&values[..]) + values.len() / 8 + 32);
    Datum::encode_all(&values, &mut record);
    awake.put(values.len(), &mut record);
    record
}

/// The messages that a checkpoint has left in the inbox were read long ago.
pub fn take_vertices<P: Program>(mut record: &[u8], state: &mut ShardState<P>) -> Option<()> {
    Datum::decode_all(&mut record, &mut state.values)?;
    state.awake = Set::take(state.values.len(), &mut record)?;
    state.inbox = Inbox::new(state.values.len(), true);
    Some(())
}
