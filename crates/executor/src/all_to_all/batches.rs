//! Records of `K` numbers each, packed by column while they travel or wait.

use std::sync::Arc;

use lockstep_engine::{Error, PageBuffer, Result};
use lockstep_graph::bytes::{put_count, take_count};
use lockstep_graph::{Packed, prefetch_past};

use super::kept::{Kept, Paging};

/// Without a pager, pages double up to this size. Small ones of one size are never copied, and leave no holes when they are freed.
const PAGE_BYTES: usize = 64 << 10;
/// With one they are larger, since freeing each on scratch takes about a millisecond. They stay below the size from which the
/// allocator maps fresh memory.
const MOST_PAGED_BYTES: usize = 384 << 10;
/// So much is prefetched beyond the batch that is being worked on.
const BYTES_AHEAD: usize = 2 << 10;
/// A smaller page is not worth a write of its own.
const LEAST_PAGED_BYTES: usize = 8 << 10;

/// A series of batches, each a label and some records.
#[derive(Default)]
pub struct RecordBatches<const K: usize> {
    /// Each holds whole batches, as does the open page that follows them.
    full: Vec<Kept<u8>>,
    open: Vec<u8>,
    paging: Option<Arc<Paging>>,
    records: u64,
}

/// Appends one batch to `out`. `column` is working memory.
pub fn pack<const K: usize>(label: u64, records: &[[u64; K]], column: &mut Vec<u64>, out: &mut Vec<u8>) {
    put_count(out, label);
    for field in 0..K {
        column.clear();
        column.extend(records.iter().map(|record| record[field]));
        Packed::put_ids(column, out);
    }
}

/// As [`pack`], for `columns`. If their lengths differ, the batch counts as many records as the longest has numbers.
pub fn pack_columns<const K: usize>(label: u64, columns: [&[u64]; K], out: &mut Vec<u8>) {
    put_count(out, label);
    columns.iter().for_each(|column| Packed::put_ids(column, out));
}

impl<const K: usize> RecordBatches<K> {
    pub(super) fn paged_by(paging: Option<Arc<Paging>>) -> Self {
        RecordBatches { paging, ..Self::default() }
    }

    pub fn records(&self) -> u64 {
        self.records
    }

    pub fn add(&mut self, records: &[[u64; K]]) {
        let mut batch = Vec::new();
        pack(0, records, &mut Vec::new(), &mut batch);
        self.add_packed(&batch, records.len() as u64);
    }

    pub fn add_columns(&mut self, label: u64, columns: [&[u64]; K]) {
        // Each column has a short head, and its last id is written as a whole word.
        pack_columns(label, columns, self.page_for(K * (8 * columns[0].len() + 40)));
        self.records += columns[0].len() as u64;
    }

    pub fn add_packed(&mut self, batch: &[u8], records: u64) {
        self.page_for(batch.len()).extend_from_slice(batch);
        self.records += records;
    }

    fn page_for(&mut self, bytes: usize) -> &mut Vec<u8> {
        let (len, capacity) = (self.open.len(), self.open.capacity());
        if capacity - len < bytes {
            let most_bytes =
                self.paging.as_ref().map_or(PAGE_BYTES, |it| it.page_bytes.min(MOST_PAGED_BYTES));
            if self.paging.is_none() || len + bytes > most_bytes {
                self.close_page();
            }
            self.open
                .reserve_exact((2 * capacity).min(most_bytes).saturating_sub(self.open.len()).max(bytes));
        }
        &mut self.open
    }

    /// Lets the page that is being filled go to scratch too.
    pub fn close_page(&mut self) {
        let page = std::mem::take(&mut self.open);
        match &self.paging {
            _ if page.is_empty() => {}
            Some(paging) if page.len() >= LEAST_PAGED_BYTES => self.full.push(Kept::new(Some(paging), page)),
            _ => self.full.push(Kept::Held(page)),
        }
    }

    /// Has the disk begin to read the pages that are there.
    pub fn read_ahead(&self) {
        self.full.iter().for_each(Kept::read_ahead);
    }

    /// Hands `take` each record with its batch's label, in the order in which they were added.
    #[inline]
    pub fn for_each<E: From<Error>>(
        &self,
        mut take: impl FnMut(u64, [u64; K]) -> Result<(), E>,
    ) -> Result<(), E> {
        self.for_each_batch(|label, columns| {
            if columns.iter().any(|column| column.len() != columns[0].len()) {
                return Err(Error::malformed_frame().into());
            }
            (0..columns[0].len())
                .try_for_each(|nth| take(label, std::array::from_fn(|field| columns[field][nth])))
        })
    }

    /// As [`Self::for_each`], but hands over a batch's records together, by column.
    #[inline]
    pub fn for_each_batch<E: From<Error>>(
        &self,
        mut take: impl FnMut(u64, &[Vec<u64>; K]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut columns = [const { Vec::new() }; K];
        let mut read = |mut input: &[u8]| -> Result<(), E> {
            let (page, mut prefetched) = (input, 0);
            while !input.is_empty() {
                let label = unpack(&mut input, &mut columns).ok_or_else(Error::malformed_frame)?;
                // Batches are too short for the processor to see that they follow each other.
                let (next, end) =
                    (page.len() - input.len(), page.len() - input.len().saturating_sub(BYTES_AHEAD));
                (next.max(prefetched)..end).step_by(64).for_each(|line| prefetch_past(page, line));
                prefetched = end;
                take(label, &columns)?;
            }
            Ok(())
        };
        let mut buffer = PageBuffer::default();
        Kept::in_turn(&self.full).try_for_each(|page| read(page.read(&mut buffer)?))?;
        read(&self.open)
    }

    pub fn sorted(&self) -> Result<Vec<[u64; K]>> {
        let mut records = Vec::with_capacity(self.records as usize);
        self.for_each(|_, record| {
            records.push(record);
            Ok::<_, Error>(())
        })?;
        records.sort_unstable();
        Ok(records)
    }
}

/// Returns the label.
fn unpack<const K: usize>(input: &mut &[u8], columns: &mut [Vec<u64>; K]) -> Option<u64> {
    let label = take_count(input)?;
    for column in &mut *columns {
        column.clear();
        Packed::take_ids(input, column)?;
    }
    Some(label)
}
