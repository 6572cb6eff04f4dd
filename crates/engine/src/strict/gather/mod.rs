//! Messages to all neighbours that no combiner may merge. Each crosses once to each member that its sender has edges to, and
//! the receiver *gathers* along its in-edges, as in Gemini (Zhu et al., 2016) and libgrape-lite.
//!
//! A member keeps the last message of each such sender in a *slot*, and has the slots of each vertex's in-edges in a list
//! (`index.rs`). A member whose superstep is dense leaves its broadcasts unsent, and says so at the barrier. No shard reads a slot
//! any more then, so a second round fills them in place (`round.rs`).
//!
//! All of this takes the room of the addressed messages that it replaces. If any member lacks that, all address theirs instead.
//!
//! Invariant: a vertex reads its messages sorted, so the way that they took leaves no trace. Nothing here is ever saved.

mod index;
mod round;

use lockstep_program::{Datum, Program};

use self::index::{GROUP_BYTES, GatherIndex};
use super::hubs::FromHubs;
use super::received::Received;
use crate::bits::Set;
use crate::cache::{allowing_huge_pages, prefetch_past, scattered};
use crate::dense::totals::along;
use crate::spill::sorter::Room;
use crate::spill::unsorted::owned_bytes;
use crate::{CallScope, Result};

/// A slot is fetched this many edges early.
const AHEAD_EDGES: usize = 32;
/// Gathering a message and sorting it costs as much as passing over this many edges.
const GATHERED_WORK: u64 = 16;

/// What the members have agreed on.
#[derive(Default)]
pub(super) enum Gathering<M> {
    /// No superstep has been dense yet.
    #[default]
    Untried,
    /// Some member has no room.
    Refused,
    Agreed(Slots<M>),
}

pub(super) struct Slots<M> {
    index: GatherIndex,
    /// The hubs have the first slots, by their numbers.
    messages: Vec<M>,
    is_filled: Vec<bool>,
    /// This is there while the slots hold the last superstep's messages.
    contents: Option<Contents>,
}

struct Contents {
    filled: usize,
    /// This is the most that one message owns on the heap.
    most_owned_bytes: usize,
    /// This is for what all of them own.
    room: Room,
}

/// The slots as one shard reads them.
pub(super) struct Gathered<'a, M> {
    lists: &'a index::InLists,
    messages: &'a [M],
    /// It is empty if all are.
    is_filled: &'a [bool],
    most_message_bytes: usize,
}

impl<M: Datum> Gathering<M> {
    pub fn is_refused(&self) -> bool {
        matches!(self, Gathering::Refused)
    }

    /// Returns what one of the plan's shards is to gather, if the last superstep has left anything.
    pub fn for_shard(&self, shard: usize) -> Option<Gathered<'_, M>> {
        let Gathering::Agreed(Slots { index, messages, is_filled, contents }) = self else { return None };
        let &Contents { filled, most_owned_bytes, .. } = contents.as_ref()?;
        Some(Gathered {
            lists: &index.lists[shard],
            messages,
            is_filled: if filled == messages.len() { &[] } else { is_filled },
            most_message_bytes: size_of::<M>() + most_owned_bytes,
        })
    }

    /// Moves each hub's first message to its slot, if shards are to gather anyway.
    pub fn take_from(&mut self, from_hubs: &mut FromHubs<M>) {
        let Gathering::Agreed(Slots { messages, is_filled, contents: Some(contents), .. }) = self else {
            return;
        };
        from_hubs.take_first_layer(|hub, message| {
            contents.most_owned_bytes = contents.most_owned_bytes.max(owned_bytes(&message));
            (messages[hub], is_filled[hub], contents.filled) = (message, true, contents.filled + 1);
        });
    }

    /// Drops the messages, once all shards have read them.
    pub fn clear(&mut self) {
        if let Gathering::Agreed(slots) = self
            && slots.contents.take().is_some()
        {
            slots.is_filled.fill(false);
            if std::mem::needs_drop::<M>() {
                CallScope::Dropping.run(|| slots.messages.fill_with(M::default));
            }
        }
    }
}

impl<M: Datum> Slots<M> {
    fn new(index: GatherIndex) -> Self {
        let messages = allowing_huge_pages(|| scattered(M::default(), index.slots));
        Slots { is_filled: vec![false; index.slots], messages, index, contents: None }
    }
}

impl<M: Datum> Gathered<'_, M> {
    /// Adds the vertices that have any to `has_message`, and counts the messages.
    pub fn announce(&self, has_message: &mut Set) -> Received {
        let (slots, mut messages) = (&self.lists.slots, 0);
        if self.is_filled.is_empty() {
            has_message.insert_all(&self.lists.reached);
            messages = slots.items.len() as u64;
        } else {
            for (vertex, list) in slots.groups().enumerate() {
                let count: u64 = list.iter().map(|&slot| u64::from(self.is_filled[slot as usize])).sum();
                has_message.insert_word(vertex / 64, u64::from(count > 0) << (vertex % 64));
                messages += count;
            }
        }
        Received { messages, gathered: messages, work: slots.items.len() as u64 + messages * GATHERED_WORK }
    }

    /// Hands `take` the messages that [`Self::append`] leaves out, or else `all`, each with its vertex.
    pub fn spread<P: Program<Message = M>>(
        &self,
        program: &P,
        all: bool,
        mut take: impl FnMut(u32, M) -> Result<()>,
    ) -> Result<()> {
        if !all && self.lists.longest * self.most_message_bytes <= GROUP_BYTES {
            return Ok(());
        }
        for vertex in (0..self.lists.slots.key_count()).filter(|&vertex| all || self.has_too_many(vertex)) {
            for edge in self.edges_with_messages(vertex) {
                take(vertex as u32, self.on_edge(program, edge))?;
            }
        }
        Ok(())
    }

    /// Appends the messages of a `vertex`, in no order, unless they would take too much memory.
    #[inline]
    pub fn append<P: Program<Message = M>>(&self, program: &P, vertex: usize, out: &mut Vec<M>) {
        if self.has_too_many(vertex) {
            return;
        }
        if !self.is_filled.is_empty() {
            return out.extend(self.edges_with_messages(vertex).map(|edge| self.on_edge(program, edge)));
        }
        out.extend(self.lists.slots.range(vertex).map(|edge| self.on_edge(program, edge)));
    }

    #[inline]
    fn has_too_many(&self, vertex: usize) -> bool {
        let bytes_on =
            |edge: usize| size_of::<M>() + owned_bytes(&self.messages[self.lists.slots.items[edge] as usize]);
        self.lists.slots.range(vertex).len() * self.most_message_bytes > GROUP_BYTES
            && self.edges_with_messages(vertex).map(bytes_on).sum::<usize>() > GROUP_BYTES
    }

    #[inline]
    fn edges_with_messages(&self, vertex: usize) -> impl Iterator<Item = usize> {
        let slots = &self.lists.slots;
        slots.range(vertex).filter(|&edge| self.is_filled.get(slots.items[edge] as usize) != Some(&false))
    }

    #[inline(always)]
    fn on_edge<P: Program<Message = M>>(&self, program: &P, edge: usize) -> M {
        let slots = &self.lists.slots.items;
        if let Some(&later) = slots.get(edge + AHEAD_EDGES) {
            prefetch_past(self.messages, later as usize * size_of::<M>());
        }
        along(program, &self.messages[slots[edge] as usize], || self.lists.weights[edge])
    }
}
