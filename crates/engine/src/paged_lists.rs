//! Compressed sparse rows whose items lie in pages of equal length.

use lockstep_graph::Packed;

use crate::{Page, Result};

/// Writes lists in ascending order. Each page but the last has `page_items`, and is made by `keep`.
pub(crate) struct ListWriter<T, Keep> {
    page_items: usize,
    keep: Keep,
    firsts: Vec<u64>,
    pages: Vec<Page>,
    open: Vec<T>,
}

impl<T, Keep: Fn(&[T]) -> Result<Page>> ListWriter<T, Keep> {
    pub fn new(page_items: usize, keep: Keep) -> Self {
        ListWriter { page_items, keep, firsts: Vec::new(), pages: Vec::new(), open: Vec::new() }
    }

    #[inline]
    pub fn push(&mut self, list: u32, item: T) -> Result<()> {
        self.begin(list as usize);
        self.open.push(item);
        if self.open.len() < self.page_items { Ok(()) } else { self.end_page() }
    }

    /// Returns the number of the first item of each of so many `lists`, with the total after those, and the pages.
    pub fn finish(mut self, lists: usize) -> Result<(Packed, Vec<Page>)> {
        self.begin(lists);
        if !self.open.is_empty() {
            self.end_page()?;
        }
        Ok((Packed::new(&self.firsts), self.pages))
    }

    /// Ends all lists before this one, unless it has begun already.
    #[inline]
    fn begin(&mut self, list: usize) {
        if self.firsts.len() <= list {
            self.firsts.resize(list + 1, (self.pages.len() * self.page_items + self.open.len()) as u64);
        }
    }

    fn end_page(&mut self) -> Result<()> {
        self.pages.push((self.keep)(&self.open)?);
        self.open.clear();
        Ok(())
    }
}
