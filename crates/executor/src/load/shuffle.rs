//! Sends each spooled edge of a wanted partition to that partition's owner.
//!
//! A frame is a series of `bin, length, record`. The receiver keeps the records as they come, in pages that go to scratch if
//! memory is short. A spooled chunk that lies in one partition is sent as it is, or stays in its spool if the partition is
//! this member's. So a sorted input is hardly shuffled at all.

use std::sync::Arc;

use lockstep_engine::{Error, Pager, Result, parallel_map};
use lockstep_graph::bytes::{take_bytes, take_count};
use lockstep_graph::{Bin, Demand, Partitioning, Router};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use super::Share;
use super::arrivals::{Arrivals, Shuffled};
use super::progress::ProgressRange;
use super::read::{Replayed, Spools};
use super::waves::{self, Waves};
use crate::all_to_all::Frames;
use crate::member::Assignment;
use crate::memory::LoadingRoom;

/// The edges that one member sends.
#[derive(Clone, Copy)]
pub struct Outgoing<'a> {
    /// A graph that the program has changed has none.
    pub spools: Option<&'a Spools>,
    pub share: Share<'a>,
    /// Whether the share has other ids than its spools, because of strings or a renumbering, or lacks their repeated edges.
    pub has_new_ids: bool,
}

/// Returns the edges of each `wanted` partition of this member. Given `waves`, it goes on from what earlier attempts have left
/// there, and may leave more for later ones.
pub fn run(
    assignment: &Assignment,
    pager: &Arc<Pager>,
    room: &LoadingRoom,
    outgoing: Outgoing,
    partitioning: &Arc<Partitioning>,
    wanted: &[bool],
    waves: Option<&mut Waves>,
) -> Result<Arrivals> {
    let (splits, members) = (outgoing.share.splits, assignment.mesh.members());
    let progress_range = ProgressRange::of_shuffle(assignment, splits.len());
    let send = |splits: &[usize], wanted: &[bool], is_in_waves| {
        let outgoing = Outgoing { share: Share { splits, ..outgoing.share }, ..outgoing };
        send_once(assignment, (pager, room), outgoing, partitioning, wanted, &progress_range, is_in_waves)
    };
    let Some((waves, spools)) = waves.zip(outgoing.spools) else { return Ok(send(splits, wanted, false)?.0) };
    if let (Rank(0), kept @ 1..) = (assignment.mesh.rank(), waves.kept()) {
        tracing::info!(kept, "the workers have kept waves of the last shuffle");
    }
    let prefers_waves =
        waves::would_pay(splits.len(), members, wanted) && spools.are_scattered(splits, partitioning);
    waves.shuffle(partitioning, (splits, prefers_waves), (wanted, members), &send)
}

/// Runs one round. It also returns how many members have said that they send [in waves](waves).
fn send_once(
    assignment: &Assignment,
    (pager, room): (&Arc<Pager>, &LoadingRoom),
    Outgoing { spools, share: Share { splits, replay }, has_new_ids }: Outgoing,
    partitioning: &Partitioning,
    wanted: &[bool],
    progress_range: &ProgressRange,
    is_in_waves: bool,
) -> Result<(Arrivals, usize)> {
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

    let queue = Mutex::new(splits.iter());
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
    let (second_hop, row) = round.turn(usize::from(is_in_waves))?;
    let members_in_waves = second_hop.finish(row.iter().sum::<usize>())?.0.iter().sum();
    for bins in &shuffled {
        bins.lock().iter_mut().try_for_each(|bin| bin.received.close_page(pager))?;
    }
    Ok((missing.iter().copied().zip(shuffled.into_iter().map(Mutex::into_inner)).collect(), members_in_waves))
}

fn take_record<'a>(input: &mut &'a [u8]) -> Option<(Bin, &'a [u8])> {
    let (bin, length) = (Bin(take_count(input)?), take_count(input)? as usize);
    Some((bin, take_bytes(input, length)?))
}
