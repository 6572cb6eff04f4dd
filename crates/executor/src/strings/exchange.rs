//! One round of the mesh, in which every member keeps what it is sent: in memory, as far as that allows, or in pages.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_engine::{Error, Result, parallel_map};
use lockstep_graph::bytes::{put_count, take_bytes, take_count};
use lockstep_graph::{Packed, Strings};
use lockstep_protocol::Rank;
use parking_lot::Mutex;

use crate::member::Assignment;
use crate::memory::{Budget, PagedRecords};

/// Asking for room takes a system call, so it is asked for this much at a time.
const ASKING_BYTES: u64 = 2 << 20;

/// Strings, their numbers, or both. An address is the number of a partition, a split or a shard.
#[derive(Default)]
pub struct StringBatch {
    pub reply_to: usize,
    pub numbers: Packed,
    pub strings: Strings,
}

/// By address, with the sender of each, and in no order.
pub type Delivered = BTreeMap<usize, Vec<(Rank, StringBatch)>>;

/// Takes a member, an address there, and the batch.
pub type SendBatch<'a> = &'a dyn Fn(Rank, usize, StringBatch) -> Result<()>;

/// Works on `items` on all threads. All members call this together.
pub fn exchange<T: Send>(
    assignment: &Assignment,
    budget: &Budget,
    items: Vec<T>,
    work: impl Fn(T, SendBatch) -> Result<()> + Sync,
) -> Result<Delivered> {
    let delivered = Mutex::new(Delivered::new());
    run_round(assignment, budget, items, work, |from, address, body| {
        let batch = open(body).ok_or_else(Error::malformed_frame)?;
        delivered.lock().entry(address).or_default().push((from, batch));
        Ok(())
    })?;
    Ok(delivered.into_inner())
}

/// As [`exchange`], for more batches than memory may hold. This member has about so many `addresses`.
pub fn exchange_in_pages<T: Send>(
    assignment: &Assignment,
    budget: &Budget,
    addresses: usize,
    items: Vec<T>,
    work: impl Fn(T, SendBatch) -> Result<()> + Sync,
) -> Result<BTreeMap<usize, PagedBatches>> {
    let (delivered, page_bytes) =
        (Mutex::new(BTreeMap::<usize, PagedBatches>::new()), budget.page_bytes(addresses));
    run_round(assignment, budget, items, work, |from, address, body| {
        delivered.lock().entry(address).or_default().add_sealed(budget, page_bytes, from, body)
    })?;
    let mut delivered = delivered.into_inner();
    delivered.values_mut().try_for_each(|batches| batches.close(budget))?;
    Ok(delivered)
}

/// Some batches in pages, each with a member that it is from or for.
#[derive(Default)]
pub struct PagedBatches(PagedRecords);

impl PagedBatches {
    pub fn add(&mut self, budget: &Budget, member: Rank, batch: &StringBatch) -> Result<()> {
        let mut body = Vec::new();
        seal(batch, &mut body);
        self.add_sealed(budget, budget.page_bytes(1), member, &body)
    }

    fn add_sealed(&mut self, budget: &Budget, page_bytes: usize, member: Rank, body: &[u8]) -> Result<()> {
        let mut record = Vec::new();
        [member.0.into(), body.len() as u64].into_iter().for_each(|count| put_count(&mut record, count));
        record.extend_from_slice(body);
        self.0.append(&record, budget.pager, page_bytes)
    }

    /// Lets all batches so far go to scratch.
    pub fn close(&mut self, budget: &Budget) -> Result<()> {
        self.0.close_page(budget.pager)
    }

    /// Hands the batches to `take`, in no order.
    pub fn drain(self, mut take: impl FnMut(Rank, StringBatch) -> Result<()>) -> Result<()> {
        let take_record = |page: &mut &[u8]| {
            let (member, length) = (Rank(take_count(page)? as u32), take_count(page)? as usize);
            Some((member, open(take_bytes(page, length)?)?))
        };
        self.0.drain(|mut page| {
            while !page.is_empty() {
                let (member, batch) = take_record(&mut page).ok_or_else(Error::malformed_frame)?;
                take(member, batch)?;
            }
            Ok(())
        })
    }
}

/// `keep` is given the sender, the address and the body of each batch that arrives.
fn run_round<T: Send>(
    assignment: &Assignment,
    budget: &Budget,
    items: Vec<T>,
    work: impl Fn(T, SendBatch) -> Result<()> + Sync,
    keep: impl Fn(Rank, usize, &[u8]) -> Result<()> + Sync,
) -> Result<()> {
    let received_bytes = AtomicU64::new(0);
    let receive = |from, _, frame: Vec<u8>| {
        let bytes = (frame.len() + size_of::<StringBatch>()) as u64;
        if received_bytes.fetch_add(bytes, Relaxed) % ASKING_BYTES + bytes >= ASKING_BYTES {
            budget.admit_more(assignment, ASKING_BYTES)?;
        }
        let mut body = &frame[..];
        let address = take_count(&mut body).ok_or_else(Error::malformed_frame)?;
        keep(from, address as usize, body)
    };
    let round = assignment.mesh.round(&receive);
    let send = |member, address: usize, batch: StringBatch| {
        let mut frame = Vec::new();
        put_count(&mut frame, address as u64);
        seal(&batch, &mut frame);
        round.send(member, 1, frame)
    };
    parallel_map(items, |(), item| assignment.check().and_then(|()| work(item, &send)))?;
    round.finish().map(drop)
}

fn seal(batch: &StringBatch, out: &mut Vec<u8>) {
    put_count(out, batch.reply_to as u64);
    batch.numbers.put(out);
    batch.strings.put(out);
}

fn open(mut body: &[u8]) -> Option<StringBatch> {
    let input = &mut body;
    Some(StringBatch {
        reply_to: take_count(input)? as usize,
        numbers: Packed::take(input)?,
        strings: Strings::take(input)?,
    })
}
