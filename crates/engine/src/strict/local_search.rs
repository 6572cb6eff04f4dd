//! Lets a thin frontier take several *hops* within one shard, while that is in the cache, in each pass of a superstep (`early.rs`).
//!
//! A message that stays in the shard goes straight to its inbox, and costs no frame, no sorting and no visit to the other shards.
//!
//! Invariant: the hops depend on counts alone, and so repeat.

use lockstep_program::{Combiner, Fold, Program};

use super::computed::Computed;
use super::inbox::Waiting;
use super::neighbours;
use super::outbox::Outbox;
use super::state::ShardState;
use crate::dense::outgoing::OutgoingValues;
use crate::{Result, Shard};

/// A frontier that ran through the whole shard before it left would keep only one worker busy at a time.
const MOST_HOPS: usize = 24;

/// Goes on from the calls that have come to `all`, and adds to that. `call` computes the shard's active vertices. Returns how many
/// messages they have read. The last calls' broadcast may be left unsent.
pub(super) fn search<P: Program>(
    shard: &Shard,
    (state, broadcast): (&mut ShardState<P>, &mut OutgoingValues<P::Message>),
    (outbox, all): (&mut Outbox<P>, &mut Computed<P>),
    call: impl Fn(&mut ShardState<P>, &mut OutgoingValues<P::Message>, &mut Outbox<P>) -> Result<Computed<P>>,
) -> Result<u64> {
    let mut read = 0;
    for _ in 0..MOST_HOPS {
        let Waiting::Combined(combined) = &mut state.inbox.messages else { break };
        if all.any_awake || !outbox.has_only_messages() || neighbours::is_dense(shard, all.to_neighbours) {
            break;
        }
        neighbours::send_rest(shard, broadcast, false, outbox);
        broadcast.senders.clear();
        all.to_neighbours = 0;
        let has_message = &mut state.inbox.has_message;
        let messages = outbox.take_back_own(|vertex, message| {
            P::Combiner::combine(&mut combined[vertex], message);
            has_message.insert(vertex);
        })?;
        if messages == 0 {
            break;
        }
        let Computed { aggregate, calls, any_awake, to_neighbours } = call(state, broadcast, outbox)?;
        P::Aggregator::fold(&mut all.aggregate, aggregate);
        (all.calls, all.any_awake, all.to_neighbours) = (all.calls + calls, any_awake, to_neighbours);
        read += messages;
    }
    Ok(read)
}
