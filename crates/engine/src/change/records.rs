//! Values and messages on their way from one graph to another, as records of an id and a datum.

use std::marker::PhantomData;
use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::Datum;
use lockstep_protocol::PartitionId;

use crate::barrier::StepReport;
use crate::contract::exchange::{Batches, Exchange};
use crate::{
    Caller, Error, Frames, Page, PageBuffer, PageKind, Pager, Plan, ReadAhead, Result, Shard, parallel_calls,
};

const PAGE_BYTES: usize = 256 << 10;
const BATCH_BYTES: usize = 32 << 10;

/// One shard's records. They can be read once they are closed.
#[derive(Default)]
pub(super) struct Records<T> {
    pub pages: Vec<Page>,
    open: Vec<u8>,
    datum: PhantomData<T>,
}

/// The records that have come to the shard which has their ids.
pub(super) struct DeliveredChanges<T>(Batches, PhantomData<T>);

impl<T: Datum> Records<T> {
    pub fn of(pages: Vec<Page>) -> Self {
        Records { pages, ..Records::default() }
    }

    pub fn push(&mut self, id: u64, datum: &T, pager: &Arc<Pager>) -> Result<()> {
        id.encode(&mut self.open);
        datum.encode(&mut self.open);
        if self.open.len() < PAGE_BYTES { Ok(()) } else { self.close(pager) }
    }

    pub fn close(&mut self, pager: &Arc<Pager>) -> Result<()> {
        if !self.open.is_empty() {
            self.pages.push(pager.keep(PageKind::Partition, std::mem::take(&mut self.open))?);
        }
        Ok(())
    }

    pub fn for_each(&self, take: &mut dyn FnMut(u64, T) -> Result<()>) -> Result<()> {
        let (ahead, mut buffer) = (ReadAhead::new(&self.pages), PageBuffer::default());
        self.pages.iter().try_for_each(|page| decode_each(ahead.read(page, &mut buffer)?, take))
    }

    /// Sends `all` records to their ids' partitions in the `plan`. All members call this together.
    pub fn deliver(mesh: &Mesh, plan: &Plan, all: &[Self]) -> Result<Vec<DeliveredChanges<T>>> {
        let exchange = Exchange::on(mesh, plan);
        let delivery = exchange.round(|round| {
            parallel_calls(all, |(), records| {
                let mut frames = Frames::new(round, mesh.members());
                let mut send = |(to, count, bytes): &mut (PartitionId, usize, Vec<u8>)| {
                    if *count > 0 {
                        Caller::waiting(|| exchange.send(&mut frames, *to, std::mem::take(count), bytes))?;
                        bytes.clear();
                    }
                    Ok::<_, Error>(())
                };
                let mut batch = (PartitionId(0), 0, Vec::new());
                records.for_each(&mut |id, datum| {
                    let to = plan.partitioning.partition_of(id);
                    if to != batch.0 || batch.2.len() >= BATCH_BYTES {
                        send(&mut batch)?;
                    }
                    (batch.0, batch.1) = (to, batch.1 + 1);
                    (id, datum).encode(&mut batch.2);
                    Ok(())
                })?;
                send(&mut batch)?;
                Caller::waiting(|| frames.finish())
            })?;
            Ok(StepReport::default())
        })?;
        Ok(delivery.batches.into_iter().map(|batches| DeliveredChanges(batches, PhantomData)).collect())
    }
}

impl<T: Datum> DeliveredChanges<T> {
    /// Hands over each datum with its vertex in the `shard`, in no particular order.
    pub fn for_each(self, shard: &Shard, take: &mut dyn FnMut(usize, T) -> Result<()>) -> Result<()> {
        let take = &mut |id, datum| take(shard.ids.find(0, id).ok_or_else(Error::malformed_frame)?, datum);
        self.0.for_each(|batch| decode_each(batch, take))
    }
}

fn decode_each<T: Datum>(mut bytes: &[u8], take: &mut dyn FnMut(u64, T) -> Result<()>) -> Result<()> {
    while !bytes.is_empty() {
        let (id, datum) = Datum::decode(&mut bytes).ok_or_else(Error::malformed_frame)?;
        take(id, datum)?;
    }
    Ok(())
}
