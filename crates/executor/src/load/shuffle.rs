//! Sends each spooled edge of a wanted partition to that partition's owner.
//!
//! A frame is a series of `bin, length, record`. The receiver keeps the records as they come, in pages that go to scratch if
//! memory is short. A spooled chunk that lies in one partition is sent as it is, or stays in its spool if the partition is
//! this member's. So a sorted input is hardly shuffled at all.

use std::sync::Arc;

use lockstep_engine::{Error, Pager, Result, parallel_map};
use lockstep_graph::bytes::{take_bytes, take_count};
use lockstep_graph::{Bin, Demand, Partitioning, Router};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use super::Share;
use super::progress::{ProgressRange, SHUFFLING};
use super::read::{Adopted, Replayed, Spools};
use crate::all_to_all::Frames;
use crate::member::Assignment;
use crate::memory::{LoadingRoom, PagedRecords};

/// The edges that one member sends.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    /// A graph that the program has changed has none.
    pub spools: Option<&'a Spools>,
    pub share: Share<'a>,
    /// Whether the share has other ids than its spools, because of strings or a renumbering.
    pub has_new_ids: bool,
}

/// The records of one [bin](Bin).
#[derive(Default)]
pub struct Shuffled {
    pub received: PagedRecords,
    pub adopted: Adopted,
}

/// Returns the edges of each `wanted` partition of this member.
pub fn run(
    assignment: &Assignment,
    pager: &Arc<Pager>,
    room: &LoadingRoom,
    Outgoing { spools, share: Share { splits, replay }, has_new_ids }: Outgoing,
    partitioning: &Partitioning,
    wanted: &[bool],
) -> Result<Vec<(PartitionId, [Shuffled; 2])>> {
    let missing = Vec::from_iter(assignment.partitions().filter(|id| wanted[id.index()]));
    let shuffled: Vec<Mutex<[Shuffled; 2]>> = missing.iter().map(|_| Mutex::default()).collect();
    let bins_of = |partition| match missing.binary_search(&partition) {
        Ok(index) => Ok(shuffled[index].lock()),
        Err(_) => Err(Error::malformed_frame()),
    };
    let receive = |_, _, frame: Vec<u8>| -> Result<()> {
        let mut input = &frame[..];
        while !input.is_empty() {
            let (bin, record) = take_record(&mut input).ok_or_else(Error::malformed_frame)?;
            bins_of(bin.partition())?[bin.side()].received.append(record, pager, room.page_bytes)?;
        }
        Ok(())
    };
    let round = assignment.mesh.round(&receive);

    let (queue, progress_range) =
        (Mutex::new(splits.iter()), ProgressRange::new(assignment, SHUFFLING, splits.len()));
    let (next_split, demand) = (|| queue.lock().next().copied(), Demand::new(partitioning, wanted));
    parallel_map(0..rayon::current_num_threads(), |(), _| {
        let mut router = Router::new(partitioning, wanted, room.router_bytes);
        let mut frames = Frames::new(&round, assignment.mesh.members());
        let mut send = |bin: Bin, record: &[u8], count: usize| {
            frames.add(assignment.plan.owners[bin.partition().index()], &[bin.0], record, count as u64)
        };
        while let Some(split) = next_split() {
            assignment.check()?;
            if let Some(spools) = spools.filter(|_| !has_new_ids) {
                spools.replay_for(assignment, split, &demand, &mut |replayed| match replayed {
                    Replayed::Decoded(chunk) => router.route(chunk, &mut send),
                    Replayed::Coded(partition, record) => send(Bin::new(partition, false), record, 1),
                    Replayed::Unread(partition, chunk) => {
                        bins_of(partition).map(|mut bins| bins[0].adopted.push(chunk))
                    }
                })?;
            } else {
                replay(split, &mut |chunk| router.route(chunk, &mut send))?;
            }
            spools.inspect(|spools| spools.mark_shuffled(split));
            progress_range.step();
        }
        // Each member starts with its own range, so that they do not all send to the same one first.
        router.finish(assignment.partitions().next().unwrap_or(PartitionId(0)), &mut send)?;
        frames.finish()
    })?;
    round.finish()?;
    for bins in &shuffled {
        bins.lock().iter_mut().try_for_each(|bin| bin.received.close_page(pager))?;
    }
    Ok(missing.iter().copied().zip(shuffled.into_iter().map(Mutex::into_inner)).collect())
}

fn take_record<'a>(input: &mut &'a [u8]) -> Option<(Bin, &'a [u8])> {
    let (bin, length) = (Bin(take_count(input)?), take_count(input)? as usize);
    Some((bin, take_bytes(input, length)?))
}
