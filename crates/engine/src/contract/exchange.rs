//! An all-to-all exchange of record batches between partitions. What arrives waits in pages, so it needs no memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use lockstep_graph::Partitioning;
use lockstep_graph::bytes::{put_count, take_bytes, take_count};
use lockstep_net::{Cost, Mesh, Round};
use lockstep_protocol::{PartitionId, Rank};
use parking_lot::Mutex;

use crate::barrier::StepReport;
use crate::{Error, Frames, Page, PageBuffer, PageKind, Pager, Plan, ReadAhead, Result};

/// The pages that a member is filling take this much together, unless they would be smaller than the least size.
const OPEN_PAGE_BYTES: usize = 4 << 20;
const LEAST_PAGE_BYTES: usize = 64 << 10;

/// The batches that have arrived for one partition. A page is a series of `length, batch`.
#[derive(Clone, Default)]
pub(crate) struct Batches {
    pub pages: Vec<Page>,
}

impl Batches {
    pub fn for_each(&self, mut take: impl FnMut(&[u8]) -> Result<()>) -> Result<()> {
        let (ahead, mut buffer) = (ReadAhead::new(&self.pages), PageBuffer::default());
        for page in &self.pages {
            let mut input = ahead.read(page, &mut buffer)?;
            while !input.is_empty() {
                take(take_batch(&mut input).ok_or_else(Error::malformed_frame)?)?;
            }
        }
        Ok(())
    }

    pub fn add_page(&mut self, pager: &Arc<Pager>, bytes: Vec<u8>) -> Result<()> {
        if !bytes.is_empty() {
            self.pages.push(pager.keep(PageKind::Temporary, bytes)?);
        }
        Ok(())
    }
}

fn take_batch<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_count(input)? as usize;
    take_bytes(input, length)
}

/// Where the partitions are, and where this member keeps what arrives for its own.
#[derive(Clone, Copy)]
pub struct Exchange<'a> {
    pub mesh: &'a Mesh,
    pub partitioning: &'a Partitioning,
    pub owners: &'a [Rank],
    pub pager: &'a Arc<Pager>,
}

/// What one round has brought to this member.
pub(crate) struct Delivery {
    /// This has an entry for each of the member's partitions, ascending.
    pub batches: Vec<Batches>,
    pub records: u64,
    /// These are the reports of all rows of members.
    pub reports: Vec<StepReport>,
    pub cost: Cost,
}

impl<'a> Exchange<'a> {
    pub(crate) fn on(mesh: &'a Mesh, plan: &'a Plan) -> Self {
        Exchange { mesh, partitioning: &plan.partitioning, owners: &plan.owners, pager: &plan.pager }
    }

    /// Runs one round, which ends with the report that `send` returns. All members call this together.
    pub(crate) fn round(self, send: impl FnOnce(&Round<Error>) -> Result<StepReport>) -> Result<Delivery> {
        let own = (0..).zip(self.owners).filter(|&(_, &owner)| owner == self.mesh.rank());
        let inboxes: BTreeMap<u64, Mutex<(Batches, Vec<u8>, u64)>> =
            own.map(|(partition, _)| (partition, Mutex::default())).collect();
        let page_bytes = (OPEN_PAGE_BYTES / inboxes.len().max(16)).max(LEAST_PAGE_BYTES);
        let receive = |_, _, frame: Vec<u8>| -> Result<()> {
            let input = &mut &frame[..];
            while !input.is_empty() {
                let mut take =
                    || Some((inboxes.get(&take_count(input)?)?, take_count(input)?, take_batch(input)?));
                let (inbox, count, batch) = take().ok_or_else(Error::malformed_frame)?;
                let (batches, open, records) = &mut *inbox.lock();
                if open.len() + size_of::<u64>() + batch.len() > open.capacity() {
                    batches.add_page(self.pager, std::mem::replace(open, Vec::with_capacity(page_bytes)))?;
                }
                put_count(open, batch.len() as u64);
                open.extend_from_slice(batch);
                *records += count;
            }
            Ok(())
        };
        let round = self.mesh.round(&receive);
        let report = send(&round)?;
        let (second_hop, row) = round.turn(report)?;
        let (reports, cost) = second_hop.finish(StepReport::fold::<()>(row)?.0)?;
        let mut delivery = Delivery { batches: Vec::new(), records: 0, reports, cost };
        for (mut batches, open, records) in inboxes.into_values().map(Mutex::into_inner) {
            batches.add_page(self.pager, open)?;
            delivery.batches.push(batches);
            delivery.records += records;
        }
        Ok(delivery)
    }

    /// Adds a `batch` of so many `records` to the frame for the partition's owner.
    pub(crate) fn send(
        self,
        frames: &mut Frames,
        to: PartitionId,
        records: usize,
        batch: &[u8],
    ) -> Result<()> {
        let owner = *self.owners.get(to.index()).ok_or_else(Error::malformed_frame)?;
        frames.add(owner, &[to.0.into(), records as u64], batch, records as u64)
    }
}
