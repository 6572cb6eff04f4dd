//! Sends each spooled edge of a wanted partition to that partition's owner.
//!
//! A frame is a series of `bin, length, chunk`. The receiver keeps the chunks coded as they come.

use std::sync::atomic::{AtomicU64, Ordering};

use lockstep_engine::{Error, Result, parallel_map};
use lockstep_graph::bytes::{take_bytes, take_count};
use lockstep_graph::{Bin, Cuts, Router};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use super::Share;
use super::progress::{SHUFFLING, Stretch};
use crate::member::Assignment;
use crate::memory::{Budget, LoadingRoom};
use crate::post::Frames;

/// Large enough to go straight back to the system when the builder frees it, and for threads seldom to
/// queue for the address space. What is not written takes no memory.
const PAGE_BYTES: usize = 4 << 20;

pub type Pages = Vec<Vec<u8>>;

/// Gives the pages of each of this member's `missing` partitions.
pub fn run(
    assignment: &Assignment,
    budget: &Budget,
    room: &LoadingRoom,
    Share { splits, replay }: Share,
    cuts: &Cuts,
    wanted: &[bool],
    missing: &[PartitionId],
) -> Result<Vec<(PartitionId, [Pages; 2])>> {
    let received: Vec<Mutex<[Pages; 2]>> = missing.iter().map(|_| Mutex::default()).collect();
    let take_chunk = |input: &mut &[u8]| {
        let (bin, length) = (Bin(take_count(input)?), take_count(input)? as usize);
        let index = missing.binary_search(&bin.partition()).ok()?;
        append(&mut received[index].lock()[bin.side()], take_bytes(input, length)?);
        Some(())
    };
    let received_bytes = AtomicU64::new(0);
    let receive = |_, _, frame: Vec<u8>| -> Result<()> {
        let bytes = received_bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
        budget.admit_chunks(assignment, bytes, room.lent_bytes)?;
        let mut input = &frame[..];
        while !input.is_empty() {
            take_chunk(&mut input).ok_or_else(Error::malformed_frame)?;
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
    Ok(missing.iter().copied().zip(received.into_iter().map(Mutex::into_inner)).collect())
}

fn append(pages: &mut Pages, chunk: &[u8]) {
    if pages.last().is_none_or(|page| page.capacity() - page.len() < chunk.len()) {
        pages.push(Vec::with_capacity(PAGE_BYTES.max(chunk.len())));
    }
    pages.last_mut().expect("just made sure").extend_from_slice(chunk);
}
