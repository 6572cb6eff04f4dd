//! A shard's [`State`] as a snapshot has it. The first piece has flags, values and responses, and then either the
//! combined messages that wait, or the [`Rule`] by which those that were sent are regenerated. Uncombined messages that
//! wait are in the other pieces.

use std::sync::Arc;

use lockstep_program::{Combiner, Datum, Program};

use super::inbox::Waiting;
use super::requests::Responses;
use super::resend::{self, Rule};
use super::state::State;
use crate::bits::{self, Set};
use crate::slots::rows::Broadcast;
use crate::snapshot::{put_values, read_shard, take_values};
use crate::spill::sorter::{Run, Sorter};
use crate::{Plan, ReadPieces, Result, Shard, Spill, parallel_map};

/// The byte after the responses says which of the two follows.
const INBOX: u8 = 0;
const RULE: u8 = 1;

/// The inbox must be open.
pub(super) fn put_with_inbox<P: Program>(state: &State<P>, out: &mut Vec<u8>) -> Vec<Arc<Run>> {
    let (mail, vertices) = (&state.inbox.mail, state.values.len());
    let is_combined = matches!(state.inbox.messages, Waiting::Combined(_));
    put_vertices(state, if is_combined { mail.len() * size_of::<P::Message>() } else { 0 }, out);
    out.push(INBOX);
    mail.put(vertices, out);
    match &state.inbox.messages {
        Waiting::Combined(combined) => {
            mail.ascending().for_each(|vertex| combined[vertex].encode(out));
            Vec::new()
        }
        Waiting::Singly(runs) => runs.clone(),
    }
}

/// The `rule` must hold for all that the `senders` have just sent.
pub(super) fn put_with_rule<P: Program>(
    shard: &Shard,
    state: &State<P>,
    (rule, senders): (Rule, &Set),
    out: &mut Vec<u8>,
) {
    put_vertices(state, 0, out);
    out.push(RULE);
    rule.put(out);
    // It makes no difference whether a vertex without edges has sent.
    match resend::have_all_sent(shard, senders) {
        true => Set::from(bits::all(shard.ids.len())).put(shard.ids.len(), out),
        false => senders.put(shard.ids.len(), out),
    }
}

/// Also reserves room for the `message_bytes` that will follow.
fn put_vertices<P: Program>(state: &State<P>, message_bytes: usize, out: &mut Vec<u8>) {
    let State { values, awake, responses, .. } = state;
    let flag_bytes = 3 * values.len().div_ceil(8);
    out.reserve(128 + flag_bytes + size_of_val(&**values) + responses.bytes() + message_bytes);
    awake.put(values.len(), out);
    put_values(values, out);
    responses.put(out);
}

/// `states` must not have run a superstep. After an error this may be called on them again.
pub(super) fn restore<P: Program>(
    read: &ReadPieces,
    plan: &Plan,
    spill: &Arc<Spill>,
    states: &mut [State<P>],
    broadcasts: &mut [Broadcast<P::Message>],
) -> Result<()> {
    parallel_map(plan.shards.iter().zip(states).zip(broadcasts), |(), ((shard, state), broadcast)| {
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
        read_shard(read, shard, |input| restore_vertices(input, shard, state, broadcast), take_page)?;
        if let Waiting::Singly(runs) = &mut state.inbox.messages {
            *runs = sorter.finish()?;
        }
        Ok(())
    })
    .map(drop)
}

fn restore_vertices<P: Program>(
    mut input: &[u8],
    shard: &Shard,
    state: &mut State<P>,
    broadcast: &mut Broadcast<P::Message>,
) -> Option<()> {
    let (input, vertices) = (&mut input, shard.ids.len());
    state.awake = Set::take(vertices, input)?;
    take_values(input, &mut state.values)?;
    state.responses = Responses::take(input)?;
    match u8::decode(input)? {
        INBOX => {
            state.inbox.mail = Set::take(vertices, input)?;
            if let Waiting::Combined(combined) = &mut state.inbox.messages
                && !state.inbox.mail.is_empty()
            {
                combined.resize(vertices, P::Combiner::empty());
                for vertex in state.inbox.mail.ascending() {
                    combined[vertex] = Datum::decode(input)?;
                }
            }
        }
        RULE => {
            Rule::take(input)?.regenerate(shard, &state.values, &Set::take(vertices, input)?, broadcast)?
        }
        _ => return None,
    }
    input.is_empty().then_some(())
}
