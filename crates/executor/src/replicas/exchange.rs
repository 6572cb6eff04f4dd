//! The rounds in which items move: from owners to holders, and at the start of an attempt from any member to owners.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use lockstep_engine::{Error, Result, parallel_map};
use parking_lot::Mutex;

use super::copies::Copies;
use super::frames::{self, Ends};
use super::{Item, Replicas, Transfer, is_owner};
use crate::load::Loader;
use crate::member::Assignment;

/// One member's view of a round of copies.
pub struct Sent {
    /// Whether it has kept all the copies that it was sent.
    pub is_kept: bool,
    pub bytes: u64,
    pub time: Duration,
}

impl Replicas {
    /// `items` are this member's own. All members call this together.
    pub(super) fn copy_to_holders(
        &mut self,
        assignment: &Assignment,
        loader: &Loader,
        items: &[Item],
    ) -> Result<Sent> {
        let (mesh, begun) = (&assignment.mesh, Instant::now());
        let holders = mesh.routes().holders(mesh.rank(), assignment.partitions().count(), |_| true);
        if holders.is_empty() {
            return Ok(Sent { is_kept: false, bytes: 0, time: Duration::ZERO });
        }
        let holders = BTreeMap::from_iter(assignment.partitions().zip(holders));
        // The round needs the copies and the rest of `self` at the same time.
        let copies = Mutex::new(std::mem::replace(&mut self.copies, Copies::new(Default::default())));
        copies.lock().begin_round();
        let receive = |_, _, frame: Vec<u8>| {
            let (_, label) = frames::split(&frame).ok_or_else(Error::malformed_frame)?;
            copies.lock().receive(label, frame);
            Ok(())
        };
        let (round, bytes) = (mesh.round(&receive), AtomicU64::new(0));
        let sent = parallel_map(items, |buffer, &item| {
            let holder = holders[&item.partition().expect("the survey is never copied")];
            self.encode_own(loader, item, buffer, &mut |frame| {
                bytes.fetch_add(frame.len() as u64, Ordering::Relaxed);
                round.send(holder, 0, frame)
            })
        });
        let finished = sent.and_then(|_| round.finish());
        self.copies = copies.into_inner();
        let is_kept = self.copies.end_round();
        finished.map(|()| Sent { is_kept, bytes: bytes.into_inner(), time: begun.elapsed() })
    }

    /// Says whether all of the `transfers` have arrived. If not, a sender has dropped a damaged copy.
    /// All members call this together.
    pub(super) fn transfer(
        &mut self,
        assignment: &Assignment,
        loader: &mut Loader,
        transfers: &[Transfer],
    ) -> Result<bool> {
        let (mesh, arrived) = (&assignment.mesh, Mutex::new(BTreeMap::<Item, Vec<Vec<u8>>>::new()));
        let receive = |_, _, frame: Vec<u8>| {
            let (_, label) = frames::split(&frame).ok_or_else(Error::malformed_frame)?;
            arrived.lock().entry(label.item).or_default().push(frame);
            Ok(())
        };
        let (round, copied) = (mesh.round(&receive), BTreeSet::from_iter(self.copies.items()));
        let outgoing = transfers.iter().filter(|transfer| transfer.from == mesh.rank());
        let damaged = parallel_map(outgoing, |buffer, &Transfer { item, to, .. }| {
            let mut send = |frame| round.send(to, 0, frame);
            if !copied.contains(&item) {
                return self.encode_own(loader, item, buffer, &mut send).map(|()| None);
            }
            for frame in self.copies.read(item) {
                let Some(frame) = frame else { return Ok(Some(item)) };
                send(frame)?;
            }
            Ok(None)
        })?;
        damaged.into_iter().flatten().for_each(|item| self.drop_damaged(item));
        round.finish()?;

        // The survey sorts first, and the partitions need it.
        let mut taken = 0;
        for (item, frames) in arrived.into_inner() {
            let last = frames.last().and_then(|frame| frames::split(frame));
            let is_whole = last.is_some_and(|(_, label)| label.ends == Ends::Item);
            let is_sound = is_whole && frames.iter().all(|frame| frames::is_sound(frame));
            taken += usize::from(is_sound && self.take_up(assignment, loader, item, frames));
        }
        let expected = transfers.iter().filter(|transfer| transfer.to == mesh.rank()).count();
        Ok(mesh.all_reduce(taken == expected, |a, b| a && b)?)
    }

    /// Takes up the copies of partitions that this member now owns, so that its inventory lists only sound ones.
    pub(super) fn adopt_copies(&mut self, assignment: &Assignment, loader: &mut Loader) {
        self.note_renumbering(loader);
        for item in Vec::from_iter(self.copies.items().filter(|&item| is_owner(assignment, item))) {
            match self.copies.read_all(item).is_some_and(|it| self.take_up(assignment, loader, item, it)) {
                true => self.copies.retain(|kept| kept != item),
                false => self.drop_damaged(item),
            }
        }
    }

    fn drop_damaged(&mut self, item: Item) {
        tracing::warn!("a copy that this worker holds is damaged, and will not be used: {item:?}");
        self.copies.retain(|kept| kept != item);
    }

    /// Says whether the sound `frames` of an item for this member could be decoded.
    fn take_up(
        &mut self,
        assignment: &Assignment,
        loader: &mut Loader,
        item: Item,
        frames: Vec<Vec<u8>>,
    ) -> bool {
        let fitting = |fits: bool| fits.then_some(()).ok_or_else(Error::malformed_frame);
        match item {
            Item::Survey => frames::decode(&frames, &mut |bytes| fitting(loader.adopt_survey(bytes))).is_ok(),
            Item::Graph(id) => {
                frames::decode(&frames, &mut |bytes| fitting(loader.adopt(assignment, id, bytes))).is_ok()
            }
            Item::State(..) => {
                self.adopted.insert(item, frames);
                true
            }
        }
    }

    /// For an item that this member has other than as a copy.
    fn encode_own(
        &self,
        loader: &Loader,
        item: Item,
        buffer: &mut Vec<u8>,
        send: &mut dyn FnMut(Vec<u8>) -> Result<()>,
    ) -> Result<()> {
        let pieces = |take: frames::TakePiece| match item {
            Item::Survey => take(&loader.survey().to_bytes()),
            Item::Graph(id) => {
                buffer.clear();
                loader.partition(id).put(buffer);
                take(buffer)
            }
            Item::State(id, partition) => self.read_state(id, partition, take),
        };
        frames::encode(item, pieces, send)
    }
}
