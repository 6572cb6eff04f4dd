//! Keeps the buckets of delta-stepping in strict supersteps, for a program that takes its messages in any order.
//!
//! A graph without locality does not settle, and reading every message at once would be Bellman-Ford's algorithm. So a shard reads only
//! its most urgent messages, and holds the others back, as in ρ-stepping (Dong et al., 2021). Each shard of such a graph is a fair
//! sample of it, so the shards need not agree on a threshold.
//!
//! Invariant: a message that is held back rejoins its inbox whenever that is opened, and so is part of every snapshot.

use std::sync::Arc;

use lockstep_program::{Combiner, Datum, Program};

use crate::bits::Set;
use crate::plan::shard::SendIndex;
use crate::spill::sorter::Room;
use crate::spill::unsorted::owned_bytes;
use crate::{Shard, Spill};

/// The vertices that read their messages in one superstep have about one in this many of the shard's edges.
const EDGE_SHARE: u64 = 48;
/// They may have this many in any case, since a barrier costs about as much.
const LEAST_EDGES: u64 = 1024;
/// The range of a shard's priorities is divided evenly into this many buckets.
const BUCKETS: usize = 1024;

/// The messages that a shard has held back, each with its vertex.
#[derive(Default)]
pub(super) struct Held<M> {
    messages: Vec<(u32, M)>,
    _room: Option<Room>,
}

impl<M: Datum> Held<M> {
    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Takes all but the most urgent out of an open inbox, if the `spill` has room for them. It drops those that are superseded.
    pub fn take_from<P: Program<Message = M>>(
        program: &P,
        (shard, send_indices, values): (&Shard, &[SendIndex], &[P::Value]),
        (combined, has_message): (&mut [M], &mut Set),
        spill: &Arc<Spill>,
    ) -> Held<M> {
        let most_edges = (shard.partition.edges() / EDGE_SHARE).max(LEAST_EDGES);
        let (mut waiting, mut edges, mut range) = (Vec::new(), 0, (f64::INFINITY, f64::NEG_INFINITY));
        for vertex in has_message.members() {
            if program.is_superseded(&combined[vertex], &values[vertex]) {
                combined[vertex] = P::Combiner::empty();
                continue;
            }
            let (priority, degree) =
                (program.priority(&combined[vertex]), shard.out_degree(send_indices[vertex]));
            waiting.push((vertex as u32, priority, degree));
            (edges, range) = (edges + degree, (range.0.min(priority), range.1.max(priority)));
        }
        // A priority that cannot be placed, such as NaN, falls into the first bucket.
        let scale = (BUCKETS - 1) as f64 / (range.1 - range.0);
        let bucket_of = |priority: f64| (((priority - range.0) * scale) as usize).min(BUCKETS - 1);
        let mut last = BUCKETS;
        if edges > most_edges {
            let mut by_bucket = [0; BUCKETS];
            waiting.iter().for_each(|&(_, priority, degree)| by_bucket[bucket_of(priority)] += degree);
            let sums = by_bucket.iter().scan(0, |sum, edges| Some(std::mem::replace(sum, *sum + edges)));
            last = sums.take_while(|&earlier| earlier < most_edges).count() - 1;
        }
        let later = || waiting.iter().filter(|it| bucket_of(it.1) > last);
        let bytes = later().map(|it| size_of::<(u32, M)>() + owned_bytes(&combined[it.0 as usize])).sum();
        let room = spill.reserve(bytes);
        let last = if room.is_some() { last } else { BUCKETS };
        let mut held =
            Held { messages: Vec::with_capacity(room.as_ref().map_or(0, |_| later().count())), _room: room };
        has_message.clear();
        for &(vertex, priority, _) in &waiting {
            if bucket_of(priority) > last {
                held.messages
                    .push((vertex, std::mem::replace(&mut combined[vertex as usize], P::Combiner::empty())));
            } else {
                has_message.insert(vertex as usize);
            }
        }
        held
    }

    /// Adds the messages to an open inbox.
    pub fn give_back<C: Combiner<M>>(self, combined: &mut [M], has_message: &mut Set) {
        for (vertex, message) in self.messages {
            C::combine(&mut combined[vertex as usize], message);
            has_message.insert(vertex as usize);
        }
    }
}
