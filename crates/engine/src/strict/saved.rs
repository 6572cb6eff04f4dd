//! A shard's [`State`] as a snapshot has it: flags, values, responses and combined messages in the first
//! piece, and uncombined messages in the rest.

use std::sync::Arc;

use lockstep_graph::bytes::{put_array, take_array};
use lockstep_program::{Datum, Program};

use super::inbox::Waiting;
use super::requests::Responses;
use super::state::State;
use crate::bits::Set;
use crate::snapshot::read_shard;
use crate::spill::sorter::{Run, Sorter};
use crate::{Plan, ReadPieces, Result, Shard, Spill, parallel_map};

/// The inbox must be open.
pub(super) fn put_state<P: Program>(
    State { values, awake, inbox, responses }: &State<P>,
    out: &mut Vec<u8>,
) -> Vec<Arc<Run>> {
    let (combined, runs) = match &inbox.messages {
        Waiting::Combined(combined) if !inbox.mail.is_empty() => (&combined[..values.len()], Vec::new()),
        Waiting::Combined(_) => (&[][..], Vec::new()),
        Waiting::Singly(runs) => (&[][..], runs.clone()),
    };
    let flag_bytes = 2 * size_of_val(awake.words());
    out.reserve(96 + flag_bytes + size_of_val(&**values) + responses.bytes() + size_of_val(combined));
    put_array(out, awake.words());
    put_array(out, inbox.mail.words());
    P::Value::encode_all(values, out);
    responses.put(out);
    P::Message::encode_all(combined, out);
    runs
}

/// `states` must not have run a superstep. After an error this may be called on them again.
pub(super) fn restore<P: Program>(
    read: &ReadPieces,
    plan: &Plan,
    spill: &Arc<Spill>,
    states: &mut [State<P>],
) -> Result<()> {
    parallel_map(plan.shards.iter().zip(states), |(), (shard, state)| {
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
        read_shard(read, shard, |input| restore_vertices(input, shard, state), take_page)?;
        if let Waiting::Singly(runs) = &mut state.inbox.messages {
            *runs = sorter.finish()?;
        }
        Ok(())
    })
    .map(drop)
}

pub(super) fn restore_vertices<P: Program>(
    mut input: &[u8],
    shard: &Shard,
    state: &mut State<P>,
) -> Option<()> {
    fn decode_into<T: Datum>(data: &mut [T], input: &mut &[u8]) -> Option<()> {
        data.iter_mut().try_for_each(|datum| T::decode(input).map(|decoded| *datum = decoded))
    }
    state.awake = Set::of(take_array(&mut input)?, shard.ids.len())?;
    state.inbox.mail = Set::of(take_array(&mut input)?, shard.ids.len())?;
    decode_into(&mut state.values, &mut input)?;
    state.responses = Responses::take(&mut input)?;
    if let Waiting::Combined(combined) = &mut state.inbox.messages
        && !state.inbox.mail.is_empty()
    {
        combined.resize(shard.ids.len(), P::Message::default());
        decode_into(combined, &mut input)?;
    }
    input.is_empty().then_some(())
}
