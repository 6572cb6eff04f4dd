//! A member's state at the start of a superstep, as bytes.
//!
//! It is keyed by partition and says nothing of slots or ranks, so any member of any later attempt
//! can take any part of it up. A rollback from memory and one from the store read the same *pieces*:
//! first the partition's vertices, then the pages of its uncombined messages, if any.

use std::sync::Arc;

use lockstep_graph::bytes::{put_array, take_array};
use lockstep_program::{Datum, Program};
use lockstep_protocol::PartitionId;

use crate::inbox::Waiting;
use crate::requests::Responses;
use crate::sorter::{Run, Sorter};
use crate::state::State;
use crate::{Error, Plan, Result, Shard, Spill, parallel_map};

/// Hands each piece of a partition, in order, to the function given.
pub type ReadPieces<'a> = dyn Fn(PartitionId, &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> + Sync + 'a;

pub struct Snapshot {
    /// The same on all members: the position and the aggregate.
    pub header: Vec<u8>,
    parts: Vec<Part>,
}

struct Part {
    partition: PartitionId,
    vertices: Vec<u8>,
    /// Runs never change, so they are shared rather than copied.
    runs: Vec<Arc<Run>>,
}

impl Snapshot {
    pub fn partitions(&self) -> impl Iterator<Item = PartitionId> {
        self.parts.iter().map(|part| part.partition)
    }

    /// `partition` must be one of [`Self::partitions`].
    pub fn read(&self, partition: PartitionId, take: &mut dyn FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let part =
            self.parts.iter().find(|part| part.partition == partition).expect("a partition of this snapshot");
        take(&part.vertices)?;
        let mut bytes = Vec::new();
        for run in &part.runs {
            let mut page = 0;
            while run.read_page(page, &mut bytes)? {
                take(&bytes)?;
                page += 1;
            }
        }
        Ok(())
    }
}

/// `put` encodes the vertices of one of the plan's shards, and gives the runs of its uncombined messages.
pub(crate) fn take(
    header: Vec<u8>,
    plan: &Plan,
    put: impl Fn(usize, &mut Vec<u8>) -> Vec<Arc<Run>> + Sync,
) -> Result<Snapshot> {
    let parts = parallel_map(plan.shards.iter().enumerate(), |(), (index, shard)| {
        let mut vertices = Vec::new();
        fingerprint(shard).encode(&mut vertices);
        let runs = put(index, &mut vertices);
        vertices.shrink_to_fit();
        Ok(Part { partition: shard.id, vertices, runs })
    })?;
    Ok(Snapshot { header, parts })
}

/// Hands out the pieces of `shard`. Either function gives `None` for one that does not fit.
pub(crate) fn read_shard(
    read: &ReadPieces,
    shard: &Shard,
    mut take_vertices: impl FnMut(&[u8]) -> Option<()>,
    mut take_page: impl FnMut(&[u8]) -> Result<Option<()>>,
) -> Result<()> {
    let misfit = || Error::misfit(format!("the saved state of partition {}", shard.id));
    let mut has_vertices = false;
    read(shard.id, &mut |mut piece| {
        if std::mem::replace(&mut has_vertices, true) {
            return take_page(piece)?.ok_or_else(misfit);
        }
        let is_own = Datum::decode(&mut piece) == Some(fingerprint(shard));
        is_own.then(|| take_vertices(piece)).flatten().ok_or_else(misfit)
    })?;
    has_vertices.then_some(()).ok_or_else(misfit)
}

/// The inbox must be open.
pub(crate) fn put_state<P: Program>(
    State { values, awake, inbox, responses }: &State<P>,
    out: &mut Vec<u8>,
) -> Vec<Arc<Run>> {
    let (combined, runs) = match &inbox.messages {
        Waiting::Combined(combined) if !inbox.mail.is_empty() => (&combined[..values.len()], Vec::new()),
        Waiting::Combined(_) => (&[][..], Vec::new()),
        Waiting::Singly(runs) => (&[][..], runs.clone()),
    };
    out.reserve(64 + 2 * size_of_val(awake.words()) + size_of_val(&**values) + size_of_val(combined));
    put_array(out, awake.words());
    put_array(out, inbox.mail.words());
    P::Value::encode_all(values, out);
    responses.put(out);
    P::Message::encode_all(combined, out);
    runs
}

/// `states` must not have run a superstep. After an error this may be called on them again.
pub(crate) fn restore<P: Program>(
    read: &ReadPieces,
    plan: &Plan,
    spill: &Arc<Spill>,
    states: &mut [State<P>],
) -> Result<()> {
    parallel_map(plan.shards.iter().zip(states), |(), (shard, state)| {
        let mut sorter = Sorter::new(spill, plan.shards.len());
        let take_page = |mut page: &[u8]| {
            while !page.is_empty() {
                let Some((vertex, message)) = <(u32, P::Message)>::decode(&mut page) else { return Ok(None) };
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

fn restore_vertices<P: Program>(mut input: &[u8], shard: &Shard, state: &mut State<P>) -> Option<()> {
    fn decode_into<T: Datum>(data: &mut [T], input: &mut &[u8]) -> Option<()> {
        data.iter_mut().try_for_each(|datum| T::decode(input).map(|decoded| *datum = decoded))
    }
    state.awake = take_array(&mut input)?.into();
    state.inbox.mail = take_array(&mut input)?.into();
    decode_into(&mut state.values, &mut input)?;
    state.responses = Responses::take(&mut input)?;
    if let Waiting::Combined(combined) = &mut state.inbox.messages
        && !input.is_empty()
    {
        combined.resize(shard.ids.len(), P::Message::default());
        decode_into(combined, &mut input)?;
    }
    input.is_empty().then_some(())
}

/// Guards against state that was saved for other vertices than a rebuilt partition has.
fn fingerprint(shard: &Shard) -> (u64, u64, (u64, u64)) {
    let (ids, renumbering) = (&shard.ids, shard.partition.renumbering().map_or(0, |hash| hash.0));
    let ends = ids.len().checked_sub(1).map_or((0, 0), |last| (ids.get(0), ids.get(last)));
    (renumbering, ids.len() as u64, ends)
}
