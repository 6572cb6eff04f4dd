//! Holds the edges that the shuffle brings for one bin of a partition, until its builder reads them.

use std::sync::Arc;

use lockstep_engine::{Error, Page, PageBuffer, PageKind, Pager, ReadAhead, Result};
use lockstep_graph::{BuildError, Pages};

/// The allocator maps a buffer of this size by itself, so it goes straight back to the system when it is freed. What is not
/// written takes no memory.
const LEAST_CAPACITY_BYTES: usize = 1 << 20;

/// Each page holds whole coded chunks.
#[derive(Default)]
pub struct Arrivals {
    full: Vec<Page>,
    open: Vec<u8>,
}

/// Why a partition could not be built.
pub enum Unbuilt {
    Edges(BuildError),
    Scratch(Error),
}

impl From<BuildError> for Unbuilt {
    fn from(error: BuildError) -> Unbuilt {
        Unbuilt::Edges(error)
    }
}

impl Arrivals {
    pub fn append(&mut self, chunk: &[u8], pager: &Arc<Pager>, page_bytes: usize) -> Result<()> {
        if self.open.len() + chunk.len() > page_bytes {
            self.close_page(pager)?;
        }
        if self.open.is_empty() {
            self.open.reserve_exact(page_bytes.max(LEAST_CAPACITY_BYTES));
        }
        self.open.extend_from_slice(chunk);
        Ok(())
    }

    /// Hands the page that is being filled to the pager.
    pub fn close_page(&mut self, pager: &Arc<Pager>) -> Result<()> {
        if !self.open.is_empty() {
            self.full.push(pager.keep(PageKind::Temporary, std::mem::take(&mut self.open))?);
        }
        Ok(())
    }
}

impl Pages for Arrivals {
    type Error = Unbuilt;

    fn bytes(&self) -> u64 {
        self.full.iter().map(|page| page.len() as u64).sum()
    }

    fn drain(self, mut take: impl FnMut(&[u8]) -> Result<(), BuildError>) -> Result<(), Unbuilt> {
        assert!(self.open.is_empty(), "the shuffle closes every page");
        // The pages in memory come first and are freed one by one, while the disk reads the others ahead.
        let (on_scratch, in_memory): (Vec<_>, Vec<_>) = self.full.into_iter().partition(Page::is_on_scratch);
        let (ahead, mut buffer) = (ReadAhead::new(&on_scratch), PageBuffer::default());
        let mut read = |page: &Page| Ok(take(ahead.read(page, &mut buffer).map_err(Unbuilt::Scratch)?)?);
        in_memory
            .into_iter()
            .try_for_each(|page| read(&page))
            .and_then(|()| on_scratch.iter().try_for_each(read))
    }
}
