//! Chooses between dense (pull) and sparse (push) sending to all neighbours, as Ligra does, and sends in the sparse case.
//! The dense case goes by mirror, or without a combiner is left for the receivers to gather (`gather/`).
//!
//! Going by mirror passes over all of the shard's edges and all of the member's mirrors, whoever sent. So
//! it is for when the messages are a fair share of both, and no superstep costs more than a constant for each.
//!
//! Invariant: the way decides the order of a fold, so it depends only on who sent, and on the plan.

use lockstep_graph::{BLOCK_SENDERS, Sender};
use lockstep_program::Program;

use super::outbox::Outbox;
use crate::dense::outgoing::OutgoingValues;
use crate::plan::shard::{HUB, SendIndex, Shard};
use crate::{Plan, Settings};

/// Addressing a message costs about as much as passing over this many edges or mirrors.
const DENSE_SHARE: u64 = 32;

/// Given how many `messages` each shard's senders have, hubs aside, gives how many go by mirror: all or none.
/// Without a combiner, it gives those that are gathered, if the members `may_gather`.
pub(super) fn by_mirror(plan: &Plan, settings: &Settings, may_gather: bool, messages: &[u64]) -> Vec<u64> {
    let if_dense = |(shard, &messages): (&Shard, &u64)| if is_dense(shard, messages) { messages } else { 0 };
    let dense = Vec::from_iter(plan.shards.iter().zip(messages).map(if_dense));
    let passed_over = if settings.combine { plan.mirrors } else { plan.own_edges() };
    let is_worth_it =
        (settings.combine || may_gather) && dense.iter().sum::<u64>() * DENSE_SHARE >= passed_over;
    if is_worth_it { dense } else { vec![0; dense.len()] }
}

/// Returns whether so many `messages` could be worth a pass over the shard's edges.
pub(super) fn is_dense(shard: &Shard, messages: u64) -> bool {
    messages * DENSE_SHARE >= shard.block_edges()
}

/// Puts all of the `broadcast` that does not go by mirror in the `outbox`, which needs the shard's send indices unless `by_mirror`.
pub(super) fn send_rest<P: Program>(
    shard: &Shard,
    broadcast: &OutgoingValues<P::Message>,
    by_mirror: bool,
    outbox: &mut Outbox<P>,
) {
    let OutgoingValues { senders, messages, .. } = broadcast;
    if by_mirror {
        for (hub, message) in shard.hubs.iter().zip(&messages[shard.partition.sender_count..]) {
            if senders.contains(hub.vertex as usize) {
                outbox.send_from_hub(hub, message.clone());
            }
        }
        return;
    }
    let from_block = |places: &mut Vec<Sender>, outbox: &mut Outbox<P>| {
        places.sort_unstable();
        outbox.send_along_edges(places, |place| &messages[place]);
        places.clear();
    };
    // Ascending vertices come block by block, though in no order within one.
    let mut places = Vec::<Sender>::new();
    for vertex in senders.members() {
        let send_index @ SendIndex { place, degree } = outbox.send_indices[vertex];
        if degree == HUB {
            outbox.send_from_hub(shard.hub_at(send_index), messages[place as usize].clone());
        } else if degree > 0 {
            if places.last().is_some_and(|last| last.number / BLOCK_SENDERS != place as usize / BLOCK_SENDERS)
            {
                from_block(&mut places, outbox);
            }
            places.push(Sender { number: place as usize, degree });
        }
    }
    from_block(&mut places, outbox);
}

/// By send index, the messages that were sent.
pub(super) fn mask<M>(shard: &Shard, send_indices: &[SendIndex], broadcast: &OutgoingValues<M>) -> Vec<bool> {
    let mut mask = vec![false; shard.send_index_places()];
    broadcast.senders.members().for_each(|vertex| mask[send_indices[vertex].place as usize] = true);
    mask
}
