//! The messages that have come to this member's mirrors.
//!
//! Invariant: frames wait as they came until the barrier, since shards are still reading the last superstep's messages.

use lockstep_program::{Datum, Program};
use lockstep_protocol::PartitionId;
use parking_lot::Mutex;

use super::frame::{FrameHead, take_places};
use super::index::InEdgeIndex;
use super::rows::{TargetMessages, sort_by_sender};
use super::scatter::Scatter;
use crate::parallel_calls;
use crate::{CallScope, Error, Page, PageBuffer, PageKind, Plan, Result};

/// The frames that have arrived in this superstep.
#[derive(Default)]
pub(crate) struct InEdgeFrames(Mutex<Vec<(FrameHead, Page)>>);

impl InEdgeFrames {
    pub fn receive(&self, plan: &Plan, frame: Vec<u8>) -> Result<()> {
        let head = FrameHead::take(&mut &frame[..]).filter(|head| head.partition.index() < plan.owners.len());
        let kept = (head.ok_or_else(Error::malformed_frame)?, plan.pager.keep(PageKind::Messages, frame)?);
        self.0.lock().push(kept);
        Ok(())
    }
}

/// The last superstep's messages.
pub(crate) struct InEdgeMessages<M> {
    pub index: InEdgeIndex,
    /// The mirror of each message, ascending.
    mirrors: Vec<u32>,
    messages: Vec<M>,
    /// For each mirror, the index of its first message. If it has none, this is out of range or another mirror's.
    first_index: Vec<u32>,
}

impl<M: Datum> InEdgeMessages<M> {
    pub fn new(index: InEdgeIndex) -> Self {
        let first_index = vec![u32::MAX; index.mirrors.iter().map(|mirrors| mirrors.len()).sum()];
        InEdgeMessages { index, mirrors: Vec::new(), messages: Vec::new(), first_index }
    }

    pub fn replace(&mut self, frames: InEdgeFrames) -> Result<()> {
        let (mut frames, ranges) = (frames.0.into_inner(), &self.index.mirrors);
        frames.sort_by_key(|(head, _)| (ranges[head.partition.index()].start, head.batch));
        let count: usize = frames.iter().map(|(head, _)| head.count).sum();
        let has_strays = frames.iter().any(|(head, _)| ranges[head.partition.index()].is_empty());
        if has_strays || u32::try_from(count).is_err() {
            return Err(Error::malformed_frame());
        }
        resize_exactly(&mut self.mirrors, count);
        CallScope::Data.run(|| resize_exactly(&mut self.messages, count));

        // Each partition's frames are decoded by one thread, into its own stretch of each array.
        let (mut mirrors, mut messages) = (&mut self.mirrors[..], &mut self.messages[..]);
        let mut first_index = &mut self.first_index[..];
        let tasks = frames.chunk_by(|a, b| a.0.partition == b.0.partition).rev().map(|frames| {
            let range = &ranges[frames[0].0.partition.index()];
            let start = mirrors.len() - frames.iter().map(|(head, _)| head.count).sum::<usize>();
            let stretches = (
                mirrors.split_off_mut(start..).expect("it is within"),
                messages.split_off_mut(start..).expect("it is within"),
                first_index.split_off_mut(range.start as usize..).expect("the ranges descend"),
            );
            (frames, range, start, stretches)
        });
        let tasks = Vec::from_iter(tasks);
        if tasks.is_empty() {
            return Ok(());
        }
        parallel_calls(tasks, |buffer, (frames, range, start, (mirrors, messages, first_index))| {
            let mut end = 0;
            for (head, page) in frames {
                let (input, batch) = (&mut page.read(buffer)?, end..end + head.count);
                end = batch.end;
                FrameHead::take(input)
                    .and_then(|_| take_places(input, range, &mut mirrors[batch.clone()]))
                    .and_then(|()| {
                        messages[batch].iter_mut().try_for_each(|out| M::decode(input).map(|it| *out = it))
                    })
                    .ok_or_else(Error::malformed_frame)?;
            }
            // Each pass of a superstep begins again with the first vertex.
            sort_by_sender(mirrors, messages);
            for (index, mirror) in mirrors.iter().enumerate().rev() {
                first_index[(mirror - range.start) as usize] = (start + index) as u32;
            }
            Ok(())
        })
        .map(drop)
    }

    /// Hands `deliver` what the edges of one of the plan's shards carry back, each with its vertex. Returns how many messages
    /// there were before combining.
    pub fn scatter<P: Program<Message = M>>(
        &self,
        program: &P,
        (shard, combine): (PartitionId, bool),
        buffers: &mut [PageBuffer; 2],
        mut deliver: impl FnMut(u32, M) -> Result<()>,
    ) -> Result<u64> {
        if self.mirrors.is_empty() {
            return Ok(0);
        }
        let sent = TargetMessages {
            targets: &self.mirrors,
            messages: &self.messages,
            first_index: &self.first_index,
        };
        let (mut scatter, mut count, mut outcome) = (Scatter::new(program, combine), 0, Ok(()));
        let index = self.index.shards.binary_search_by_key(&shard, |it| it.id).expect("the plan has it");
        for block in &self.index.shards[index].own {
            let view = block.read(buffers)?;
            count += scatter.run(&view, &sent, &mut |sender, message| {
                if outcome.is_ok() {
                    outcome = deliver(view.senders[sender], message);
                }
            });
        }
        outcome.map(|()| count)
    }
}

/// The budget has no room for a vector that doubles.
fn resize_exactly<T: Clone + Default>(items: &mut Vec<T>, length: usize) {
    items.reserve_exact(length.saturating_sub(items.len()));
    items.resize(length, T::default());
}
