//! What each shard has sent since the last checkpoint, kept in scratch for confined recovery (`replay.rs`).
//!
//! The log has one value for each vertex that sent to its neighbours, not one for each edge (Yan et al., 2016). It
//! says nothing of slots or ranks, so it serves under any later plan in which the partition stays with this member.
//!
//! Invariant: a track's entries are those of the supersteps just before its `next`, without a gap, and it has any
//! only while its shard's values are exactly those that the last of them left.

use std::collections::VecDeque;
use std::path::PathBuf;

use lockstep_graph::bytes::{put_array, take_array};
use lockstep_net::Round;
use lockstep_program::{Datum, Program};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use super::Outcome;
use super::inbox::Received;
use super::outbox::Sent;
use super::state::Computed;
use crate::bits::Set;
use crate::plan::Recipients;
use crate::slots::rows::Broadcast;
use crate::{Error, Extent, Plan, Result, Scratch, Shard};

/// If fewer than one vertex in so many sent, the senders are listed. Otherwise the whole array is written.
const LISTED_SHARE: usize = 4;

/// Appends to one file from each snapshot to the next, so that pruning at a checkpoint frees whole files.
pub(super) struct Writer {
    folder: PathBuf,
    file: Mutex<File>,
}

enum File {
    Unopened,
    Open(Scratch),
    /// A log with a gap is of no use, so nothing more is written before the next snapshot.
    Failed,
}

impl Writer {
    pub fn new(folder: PathBuf) -> Writer {
        Writer { folder, file: Mutex::new(File::Unopened) }
    }

    pub fn begin_file(&self) {
        *self.file.lock() = File::Unopened;
    }

    pub fn has_failed(&self) -> bool {
        matches!(*self.file.lock(), File::Failed)
    }

    /// Returns `None` if the disk did not take the bytes. The job goes on, and a loss then costs more.
    pub fn append(&self, bytes: &[u8]) -> Option<Extent> {
        let mut file = self.file.lock();
        let mut scratch = match std::mem::replace(&mut *file, File::Failed) {
            File::Unopened => Scratch::create(&self.folder).ok()?,
            File::Open(scratch) => scratch,
            File::Failed => return None,
        };
        let extent = scratch.append(bytes).ok()?;
        *file = File::Open(scratch);
        Some(extent)
    }
}

/// One shard's part of the log.
#[derive(Default)]
pub(super) struct Track {
    /// The first superstep that the shard has not computed.
    pub next: u64,
    pub entries: VecDeque<Entry>,
    /// The messages for superstep `next` that a snapshot has already counted.
    pub taken_in: u64,
}

/// What one shard did in one superstep.
pub(super) struct Entry {
    /// Its counts, its aggregate and its messages to all neighbours.
    body: Extent,
    addressed: Vec<LoggedFrame>,
}

/// A frame of the messages that the program addressed.
pub(super) struct LoggedFrame {
    pub to: PartitionId,
    pub messages: u64,
    /// It is `None` if it could not be written.
    pub extent: Option<Extent>,
}

impl Track {
    /// Returns whether the shard has computed `superstep`, and can repeat what it has sent from then on.
    pub fn reaches_back_to(&self, superstep: u64) -> bool {
        (self.first()..self.next).contains(&superstep)
    }

    fn first(&self) -> u64 {
        self.next - self.entries.len() as u64
    }

    pub fn entry(&self, superstep: u64) -> Option<&Entry> {
        self.entries.get(superstep.checked_sub(self.first())? as usize)
    }

    pub fn forget_before(&mut self, superstep: u64) {
        let count = superstep.min(self.next).saturating_sub(self.first());
        self.entries.drain(..count as usize);
    }
}

impl Entry {
    /// `received` is how many messages the shard read. `bytes` is working memory.
    pub fn write<P: Program>(
        writer: &Writer,
        shard: &Shard,
        received: u64,
        Outcome { computed, sent, .. }: &mut Outcome<P>,
        Broadcast { senders, messages, .. }: &Broadcast<P::Message>,
        bytes: &mut Vec<u8>,
    ) -> Option<Entry> {
        bytes.clear();
        (received, computed.calls, computed.to_neighbours).encode(bytes);
        (computed.any_awake, sent.addressed, sent.along_hub_edges).encode(bytes);
        computed.aggregate.encode(bytes);
        sent.from_hubs.encode(bytes);
        let is_listed = senders.len() * LISTED_SHARE < shard.ids.len();
        is_listed.encode(bytes);
        if is_listed {
            for vertex in senders.members() {
                (vertex as u32).encode(bytes);
                messages[shard.outlets[vertex].place as usize].encode(bytes);
            }
        } else {
            put_array(bytes, senders.words());
            P::Message::encode_all(messages, bytes);
        }
        Some(Entry { body: writer.append(bytes)?, addressed: std::mem::take(&mut sent.logged) })
    }

    /// Leaves in `broadcast` what computing the shard left there, and returns the same outcome.
    pub fn read<P: Program>(
        &self,
        shard: &Shard,
        broadcast: &mut Broadcast<P::Message>,
        bytes: &mut Vec<u8>,
    ) -> Result<Outcome<P>> {
        self.body.read(bytes).map_err(unreadable)?;
        decode(bytes, shard, broadcast).ok_or_else(|| unreadable("an entry does not decode"))
    }

    pub fn send_addressed(&self, plan: &Plan, recipients: Recipients, round: &Round<Error>) -> Result<()> {
        for LoggedFrame { to, messages, extent } in
            self.addressed.iter().filter(|it| recipients.include(it.to))
        {
            let mut frame = Vec::new();
            let extent = extent.as_ref().expect("no entry is written after a write has failed");
            extent.read(&mut frame).map_err(unreadable)?;
            round.send(plan.owners[to.index()], *messages, frame)?;
        }
        Ok(())
    }
}

fn decode<P: Program>(
    mut input: &[u8],
    shard: &Shard,
    Broadcast { senders, messages, .. }: &mut Broadcast<P::Message>,
) -> Option<Outcome<P>> {
    let input = &mut input;
    let (received, calls, to_neighbours) = Datum::decode(input)?;
    let (any_awake, addressed, along_hub_edges) = Datum::decode(input)?;
    let computed = Computed { aggregate: Datum::decode(input)?, calls, any_awake, to_neighbours };
    let sent = Sent { addressed, along_hub_edges, from_hubs: Datum::decode(input)?, ..Sent::default() };
    if bool::decode(input)? {
        senders.clear();
        while !input.is_empty() {
            let (vertex, message) = <(u32, P::Message)>::decode(input)?;
            messages[shard.outlets.get(vertex as usize)?.place as usize] = message;
            senders.insert(vertex as usize);
        }
    } else {
        *senders = Set::of(take_array(input)?, shard.ids.len())?;
        messages.iter_mut().try_for_each(|message| Datum::decode(input).map(|it| *message = it))?;
    }
    Some(Outcome { received: Received { messages: received, work: 0 }, computed, sent, by_slot: 0 })
}

fn unreadable(why: impl std::fmt::Display) -> Error {
    Error::broken(format!("cannot read the log of sent messages: {why}"))
}
