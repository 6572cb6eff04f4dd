//! The ids of a home tape's mirrors, which a member keeps in order to send them again when their route changes.

use std::collections::BTreeMap;

use lockstep_graph::Ascending;
use lockstep_net::Round;
use lockstep_protocol::{PartitionId, Rank};

use crate::dense::lane::{Masks, mask_of};
use crate::dense::stripe::SendMap;
use crate::frames::{self, CodedList, Lane, Tape};
use crate::{Error, Page, PageBuffer, Result, bits};

#[derive(Default)]
pub(super) struct SentLists {
    /// Each has the lists of one stripe, as they were first sent.
    pages: Vec<Page>,
    runs: BTreeMap<PartitionId, Run>,
}

/// What has become of one list's mirrors.
struct Run {
    ids: usize,
    /// For each lane, this has a bit for each id, which says whether the tape has its mirror there.
    lanes: [Vec<u64>; 2],
}

impl SentLists {
    /// The `page` has the lists of these `send_maps`.
    pub fn push(&mut self, page: Page, send_maps: &[SendMap]) {
        let run = |ids| Run { ids, lanes: [bits::all(ids), Vec::new()] };
        self.runs.extend(send_maps.iter().map(|it| (it.partition, run(it.mirrors.len()))));
        self.pages.push(page);
    }

    pub fn bytes_outside_pages(&self) -> usize {
        self.runs.values().map(|run| size_of::<Run>() + run.ids / 4).sum()
    }

    /// Notes that the tape has been divided between the lanes by these `masks`.
    pub fn divide(&mut self, masks: &Masks) -> Result<()> {
        for (&partition, Run { ids, lanes: [main, to_sinks] }) in &mut self.runs {
            *to_sinks = mask_of(masks, (partition, Tape::Home), *ids)?.to_vec();
            main.iter_mut().zip(to_sinks).for_each(|(all, sinks)| *all &= !*sinks);
        }
        Ok(())
    }

    /// Notes that one lane of a run has lost the mirrors that had these ascending `numbers` there.
    pub fn narrow(&mut self, partition: PartitionId, lane: Lane, numbers: &[u64]) {
        let present = &mut self.runs.get_mut(&partition).expect("each run has a list").lanes[lane as usize];
        let places = Vec::from_iter(bits::members(present));
        numbers.iter().for_each(|&number| _ = bits::remove(present, places[number as usize]));
    }

    /// Sends the list of each run to which `receiver_of` gives a receiver.
    pub fn send_again(
        &self,
        round: &Round<Error>,
        receiver_of: impl Fn(PartitionId) -> Option<Rank>,
    ) -> Result<()> {
        let (mut buffer, mut ids) = (PageBuffer::default(), Vec::new());
        for page in &self.pages {
            let (mut input, mut frames) = (page.read(&mut buffer)?, BTreeMap::<Rank, Vec<u8>>::new());
            while !input.is_empty() {
                let list = frames::take_mirror_list(&mut input).expect("this member wrote it");
                if let Some(receiver) = receiver_of(list.partition) {
                    self.runs[&list.partition].put(list, &mut ids, frames.entry(receiver).or_default());
                }
            }
            frames.into_iter().try_for_each(|(receiver, frame)| round.send(receiver, 0, frame))?;
        }
        Ok(())
    }
}

impl Run {
    /// Appends what is left of its first `list` to the `frame`. `ids` is working memory.
    fn put(&self, list: CodedList, ids: &mut Vec<u64>, frame: &mut Vec<u8>) {
        let [main, to_sinks] = &self.lanes;
        if (bits::count(main) + bits::count(to_sinks)) as usize == self.ids {
            return frame.extend(list.whole);
        }
        let mut present = main.clone();
        present.iter_mut().zip(to_sinks).for_each(|(present, sinks)| *present |= sinks);
        ids.clear();
        Ascending::borrow(&mut &*list.ids).expect("this member wrote it").append_to(ids);
        let left = Vec::from_iter(bits::members(&present).map(|nth| ids[nth]));
        if !left.is_empty() {
            frames::put_mirror_list(frame, (list.partition, list.tape), left.len() as u32, &left);
        }
    }
}
