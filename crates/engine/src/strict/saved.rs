//! A shard's [`ShardState`] as a snapshot has it. The blocks have values, flags and responses, and then either the
//! combined messages that wait, or the [`Rule`] by which those that were sent are regenerated. Uncombined messages that
//! wait are in the other pieces.

use std::sync::Arc;

use lockstep_program::{Combiner, Datum, Program};

use super::inbox::Waiting;
use super::requests::Responses;
use super::resend::Rule;
use super::state::ShardState;
use crate::bits::{self, Set};
use crate::dense::outgoing::OutgoingValues;
use crate::plan::shard::SendIndex;
use crate::snapshot::{Writer, read_shard, take_values};
use crate::spill::sorted::Sorted;
use crate::spill::sorter::{Run, Sorter};
use crate::{CallScope, Plan, ReadPieces, Result, Shard, Spill, parallel_map};

/// The byte after the responses says which of the two follows.
const INBOX: u8 = 0;
const RULE: u8 = 1;

/// The inbox must be open.
pub(super) fn put_with_inbox<P: Program>(state: &ShardState<P>, writer: &mut Writer) -> Vec<Arc<Run>> {
    let has_message = &state.inbox.has_message;
    put_vertices(state, writer, |out| {
        out.push(INBOX);
        has_message.put(state.values.len(), out);
    });
    match &state.inbox.messages {
        Waiting::Combined(combined) => {
            writer.put_each(has_message.ascending().map(|vertex| &combined[vertex]));
            Vec::new()
        }
        Waiting::Singly(sorted) => sorted.runs(),
    }
}

/// The `rule` must hold for all that the `senders` have just sent. `have_all_sent` tells whether they include every vertex with edges.
pub(super) fn put_with_rule<P: Program>(
    shard: &Shard,
    state: &ShardState<P>,
    (rule, have_all_sent): (Rule, bool),
    senders: &Set,
    writer: &mut Writer,
) {
    // It makes no difference whether a vertex without edges has sent.
    let all = have_all_sent.then(|| Set::from(bits::all(shard.ids.len())));
    put_vertices(state, writer, |out| {
        out.push(RULE);
        rule.put(out);
        all.as_ref().unwrap_or(senders).put(shard.ids.len(), out);
    });
}

fn put_vertices<P: Program>(state: &ShardState<P>, writer: &mut Writer, put_rest: impl FnOnce(&mut Vec<u8>)) {
    writer.put_values(&state.values);
    let put_flags = |out: &mut Vec<u8>| {
        state.awake.put(state.values.len(), out);
        state.responses.put_counts(out);
    };
    if state.responses.is_empty() {
        return writer.put(|out| {
            put_flags(out);
            put_rest(out);
        });
    }
    writer.put(put_flags);
    state.responses.put_arrays(writer);
    writer.put(put_rest);
}

/// `states` must not have run a superstep. After an error this may be called on them again.
pub(super) fn restore<P: Program>(
    read: &ReadPieces,
    plan: &Plan,
    spill: &Arc<Spill>,
    states: &mut [ShardState<P>],
    broadcasts: &mut [OutgoingValues<P::Message>],
) -> Result<()> {
    parallel_map(plan.shards.iter().zip(states).zip(broadcasts), |buffer, ((shard, state), broadcast)| {
        let send_indices = shard.read_send_indices(buffer)?;
        let mut sorter = Sorter::new(spill, plan.shards.len());
        let take_page = |mut page: &[u8]| {
            while !page.is_empty() {
                let entry = <(u32, P::Message)>::decode(&mut page);
                let Some((vertex, message)) = entry.filter(|it| (it.0 as usize) < shard.ids.len()) else {
                    return Ok(None);
                };
                sorter.push(vertex, message)?;
            }
            Ok(Some(()))
        };
        read_shard(
            read,
            shard,
            |input| restore_vertices(input, shard, send_indices, state, broadcast),
            take_page,
        )?;
        if let Waiting::Singly(sorted) = &mut state.inbox.messages {
            *sorted = Sorted::of_runs(CallScope::Data.run(|| sorter.finish())?);
        }
        Ok(())
    })
    .map(drop)
}

fn restore_vertices<P: Program>(
    mut input: &[u8],
    shard: &Shard,
    send_indices: &[SendIndex],
    state: &mut ShardState<P>,
    broadcast: &mut OutgoingValues<P::Message>,
) -> Option<()> {
    let (input, vertices) = (&mut input, shard.ids.len());
    take_values(input, &mut state.values)?;
    state.awake = Set::take(vertices, input)?;
    state.responses = Responses::take(input)?;
    match u8::decode(input)? {
        INBOX => {
            state.inbox.has_message = Set::take(vertices, input)?;
            if let Waiting::Combined(combined) = &mut state.inbox.messages
                && !state.inbox.has_message.is_empty()
            {
                broadcast.messages = Vec::new();
                combined.resize(vertices, P::Combiner::empty());
                for vertex in state.inbox.has_message.ascending() {
                    combined[vertex] = Datum::decode(input)?;
                }
            }
        }
        RULE => Rule::take(input)?.regenerate(
            shard,
            send_indices,
            &state.values,
            &Set::take(vertices, input)?,
            broadcast,
        )?,
        _ => return None,
    }
    input.is_empty().then_some(())
}
