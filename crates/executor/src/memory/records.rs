//! Holds records that are written once and read once, in pages that go to scratch if memory is short.

use std::sync::Arc;

use lockstep_engine::{Error, Page, PageBuffer, PageKind, Pager, ReadAhead, Result};

/// The allocator maps a buffer of this size by itself, so it goes straight back to the system when it is freed. What is not
/// written takes no memory.
const LEAST_CAPACITY_BYTES: usize = 1 << 20;

/// Each page holds whole records. Their order is not kept.
#[derive(Default)]
pub struct PagedRecords {
    full: Vec<Page>,
    open: Vec<u8>,
}

impl PagedRecords {
    pub fn append(&mut self, record: &[u8], pager: &Arc<Pager>, page_bytes: usize) -> Result<()> {
        if self.open.len() + record.len() > page_bytes {
            self.close_page(pager)?;
        }
        if self.open.is_empty() {
            self.open.reserve_exact(page_bytes.max(LEAST_CAPACITY_BYTES));
        }
        self.open.extend_from_slice(record);
        Ok(())
    }

    /// Hands the page that is being filled to the pager, so that it can be evicted too.
    pub fn close_page(&mut self, pager: &Arc<Pager>) -> Result<()> {
        if !self.open.is_empty() {
            self.full.push(pager.keep(PageKind::Temporary, std::mem::take(&mut self.open))?);
        }
        Ok(())
    }

    /// Takes over the records of `more`, whose last page must have been [closed](Self::close_page).
    pub fn append_pages(&mut self, more: PagedRecords) {
        assert!(more.open.is_empty());
        self.full.extend(more.full);
    }

    pub fn bytes(&self) -> u64 {
        self.full.iter().map(Page::len).chain([self.open.len()]).sum::<usize>() as u64
    }

    /// Hands each page to `take`. Those in memory come first, and each is freed as soon as that returns.
    pub fn drain<E: From<Error>>(self, mut take: impl FnMut(&[u8]) -> Result<(), E>) -> Result<(), E> {
        if !self.open.is_empty() {
            take(&self.open)?;
        }
        let (on_scratch, in_memory): (Vec<_>, Vec<_>) = self.full.into_iter().partition(Page::is_on_scratch);
        let (ahead, mut buffer) = (ReadAhead::new(&on_scratch), PageBuffer::default());
        let mut read = |page: &Page| take(ahead.read(page, &mut buffer)?);
        in_memory.into_iter().try_for_each(|page| read(&page))?;
        on_scratch.iter().try_for_each(read)
    }
}
