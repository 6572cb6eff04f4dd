//! Keeps the scratch disk at work on the pages that will be read next.

use parking_lot::Mutex;

use crate::{Caller, Page, PageBuffer, Result};

/// The page cache holds about this much of what has been read ahead.
const LEAD_BYTES: usize = 16 << 20;

/// Reads pages whose order is known. Several threads may share it, and keep to that order only roughly.
pub struct ReadAhead<'a>(Mutex<Lead<'a>>);

struct Lead<'a> {
    later: Box<dyn Iterator<Item = &'a Page> + Send + 'a>,
    /// The size of the pages that have been asked for and not yet read.
    bytes: usize,
    most_bytes: usize,
}

impl<'a> ReadAhead<'a> {
    pub fn new(pages: impl IntoIterator<Item = &'a Page, IntoIter: Send + 'a>) -> Self {
        ReadAhead::within(LEAD_BYTES, pages)
    }

    /// Returns one that asks for so many `window_bytes` ahead, if that is more than usual.
    pub(crate) fn within(
        window_bytes: usize,
        pages: impl IntoIterator<Item = &'a Page, IntoIter: Send + 'a>,
    ) -> Self {
        let most_bytes = window_bytes.max(LEAD_BYTES);
        ReadAhead(Mutex::new(Lead { later: Box::new(pages.into_iter().fuse()), bytes: 0, most_bytes }))
    }

    /// Reads one of the pages as [`Page::read`] does, after asking for later ones.
    pub fn read<'b>(&self, page: &Page, buffer: &'b mut PageBuffer) -> Result<&'b [u8]> {
        self.reach(page);
        page.read(buffer)
    }

    /// Asks for later pages, since this one is about to be read.
    pub fn reach(&self, page: &Page) {
        let mut lead = Caller::waiting(|| self.0.lock());
        if page.is_on_scratch() {
            lead.bytes = lead.bytes.saturating_sub(page.len());
        }
        while lead.bytes < lead.most_bytes
            && let Some(later) = lead.later.next()
        {
            lead.bytes += if later.read_ahead() { later.len() } else { 0 };
        }
    }
}
