//! Which way a shard's messages to all neighbours take, and their sending unless that is by slot.
//!
//! Going by slot passes over all of the shard's edges and all of the member's slots, whoever sent. So
//! it is for when the messages are a fair share of both, and no superstep costs more than a constant for each.
//!
//! Invariant: the way decides the order of a fold, so it depends only on who sent, and on the plan.

use lockstep_graph::{BLOCK_SENDERS, Sender};
use lockstep_program::Program;

use super::outbox::Outbox;
use crate::plan::shard::{HUB, Outlet, Shard};
use crate::slots::outgoing::Broadcast;
use crate::{Plan, Settings};

/// Addressing a message costs about as much as passing over this many edges or slots.
const BUSY_SHARE: u64 = 32;

/// Given how many `messages` each shard's senders have, hubs aside, gives how many go by slot: all or none.
pub(super) fn by_slot(plan: &Plan, settings: &Settings, messages: &[u64]) -> Vec<u64> {
    let if_busy = |(shard, &messages): (&Shard, &u64)| {
        if messages * BUSY_SHARE >= shard.block_edges() { messages } else { 0 }
    };
    let busy = Vec::from_iter(plan.shards.iter().zip(messages).map(if_busy));
    let is_worth_it = settings.combine && busy.iter().sum::<u64>() * BUSY_SHARE >= plan.slots;
    if is_worth_it { busy } else { vec![0; busy.len()] }
}

/// Puts all of the `broadcast` that does not go by slot in the `outbox`, which needs the shard's outlets unless `by_slot`.
pub(super) fn send_rest<P: Program>(
    shard: &Shard,
    broadcast: &Broadcast<P::Message>,
    by_slot: bool,
    outbox: &mut Outbox<P>,
) {
    let Broadcast { senders, messages, .. } = broadcast;
    if by_slot {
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
        let outlet @ Outlet { place, degree } = outbox.outlets[vertex];
        if degree == HUB {
            outbox.send_from_hub(shard.hub_at(outlet), messages[place as usize].clone());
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

/// By outlet, the messages that were sent.
pub(super) fn mask<M>(shard: &Shard, outlets: &[Outlet], broadcast: &Broadcast<M>) -> Vec<bool> {
    let mut mask = vec![false; shard.outlet_places()];
    broadcast.senders.members().for_each(|vertex| mask[outlets[vertex].place as usize] = true);
    mask
}
