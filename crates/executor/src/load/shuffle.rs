//! Sends each spooled edge of a wanted partition to that partition's owner.
//!
//! A frame is a series of `bin, length, chunk`. The receiver keeps the chunks coded as they come, in pages that
//! go to scratch if memory is short.

use std::sync::Arc;

use lockstep_engine::{Error, Pager, Result, parallel_map};
use lockstep_graph::bytes::{take_bytes, take_count};
use lockstep_graph::{Bin, Cuts, Router};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use super::Share;
use super::progress::{SHUFFLING, Stretch};
use crate::member::Assignment;
use crate::memory::{LoadingRoom, PagedRecords};
use crate::post::Frames;

/// Returns the edges of each of this member's `missing` partitions.
pub fn run(
    assignment: &Assignment,
    pager: &Arc<Pager>,
    room: &LoadingRoom,
    Share { splits, replay }: Share,
    cuts: &Cuts,
    wanted: &[bool],
    missing: &[PartitionId],
) -> Result<Vec<(PartitionId, [PagedRecords; 2])>> {
    let received: Vec<Mutex<[PagedRecords; 2]>> = missing.iter().map(|_| Mutex::default()).collect();
    let receive = |_, _, frame: Vec<u8>| -> Result<()> {
        let mut input = &frame[..];
        while !input.is_empty() {
            let (bin, chunk) = take_chunk(&mut input).ok_or_else(Error::malformed_frame)?;
            let index = missing.binary_search(&bin.partition()).map_err(|_| Error::malformed_frame())?;
            received[index].lock()[bin.side()].append(chunk, pager, room.page_bytes)?;
        }
        Ok(())
    };
    let round = assignment.mesh.round(&receive);

    let (queue, stretch) = (Mutex::new(splits.iter()), Stretch::new(assignment, SHUFFLING, splits.len()));
    let next_split = || queue.lock().next().copied();
    parallel_map(0..rayon::current_num_threads(), |(), _| {
        let mut router = Router::new(cuts, wanted, room.router_bytes);
        let mut frames = Frames::new(&round, assignment.mesh.members());
        let mut send = |bin: Bin, chunk: &[u8], records: usize| {
            frames.add(assignment.plan.owners[bin.partition().index()], &[bin.0], chunk, records as u64)
        };
        while let Some(split) = next_split() {
            assignment.check()?;
            replay(split, &mut |chunk| router.route(chunk, &mut send))?;
            stretch.step();
        }
        // Each member starts with its own range, so that they do not all send to the same one first.
        router.finish(assignment.partitions().next().unwrap_or(PartitionId(0)), &mut send)?;
        frames.finish()
    })?;
    round.finish()?;
    for bins in &received {
        bins.lock().iter_mut().try_for_each(|bin| bin.close_page(pager))?;
    }
    Ok(missing.iter().copied().zip(received.into_iter().map(Mutex::into_inner)).collect())
}

fn take_chunk<'a>(input: &mut &'a [u8]) -> Option<(Bin, &'a [u8])> {
    let (bin, length) = (Bin(take_count(input)?), take_count(input)? as usize);
    Some((bin, take_bytes(input, length)?))
}
