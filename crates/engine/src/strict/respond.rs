//! The second round of a superstep, in which members answer requests for their vertices' values.

use lockstep_net::{Cost, Mesh};
use lockstep_program::{Datum, Program, host};
use parking_lot::Mutex;

use super::requests::Asked;
use super::state::ShardState;
use super::unknown_ids::UnknownIds;
use crate::{CallScope, Caller, Error, Plan, Result, frames, parallel_calls};

/// The second round. Answers the `requests` that came for each shard in the first, and fills in the
/// responses that this member's shards wait for. If unknown ids are dropped, a flag says whether each has a value.
pub(super) fn respond<P: Program>(
    mesh: &Mesh,
    plan: &Plan,
    requests: Vec<Asked>,
    unknown_ids: UnknownIds,
    states: &mut [ShardState<P>],
) -> Result<Cost> {
    let (values, awaited): (Vec<&[P::Value]>, Vec<_>) = states
        .iter_mut()
        .map(|state| (&state.values[..], Mutex::new((&mut state.responses, Vec::new()))))
        .unzip();
    let is_flagged = unknown_ids == UnknownIds::Drop;
    let fill = |frame: &[u8], count: usize| {
        let (to, mut input) = frames::open_responses(frame)?;
        let (responses, unknown) = &mut *awaited[plan.shard_index(to.partition)?].lock();
        for (value, place) in
            responses.values.get_mut(to.first..)?.get_mut(..count)?.iter_mut().zip(to.first..)
        {
            if is_flagged && !bool::decode(&mut input)? {
                unknown.push(place as u32);
            } else {
                *value = Datum::decode(&mut input)?;
            }
        }
        Some(())
    };
    let receive = |_, count, frame: Vec<u8>| {
        CallScope::Data.run(|| fill(&frame, count as usize)).ok_or_else(Error::malformed_frame)
    };
    let round = mesh.round(&receive);
    // A shard at a time, so that its ids and values stay in cache.
    parallel_calls(plan.shards.iter().zip(values).zip(requests), |(), ((shard, values), requests)| {
        requests.read(|frame| {
            let (from, ids) = frames::open_requests(frame).ok_or_else(Error::malformed_frame)?;
            let (mut frame, mut vertex) = (frames::responses(from, ids.len() * size_of::<P::Value>()), 0);
            for id in ids.iter() {
                let found = shard.ids.find(vertex, id);
                if is_flagged {
                    found.is_some().encode(&mut frame);
                }
                if let Some(found) = found {
                    vertex = found;
                    values[vertex].encode(&mut frame);
                } else if let UnknownIds::Fail { superstep } = unknown_ids {
                    return Err(Error::fatal(host::unknown_requested(plan.signedness.number(id), superstep)));
                }
            }
            let asker = plan.owners.get(from.partition.index()).ok_or_else(Error::malformed_frame)?;
            Caller::waiting(|| round.send(*asker, ids.len() as u64, frame))
        })
    })?;
    let (second_hop, _) = round.turn(())?;
    let cost = second_hop.finish(())?.1;
    for (responses, unknown) in awaited.into_iter().map(Mutex::into_inner) {
        responses.strike_off(unknown);
    }
    Ok(cost)
}
