//! Arrays that wait between steps, where a pager may move them to scratch.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytemuck::Pod;
use lockstep_engine::{Page, PageBuffer, PageKind, Pager, ReadAhead, Result};

pub enum Kept<T> {
    Held(Vec<T>),
    Paged(Page),
}

/// A pager that is used until scratch first has no room. Every further write would wait for room in vain.
pub(super) struct Paging {
    pager: Arc<Pager>,
    is_full: AtomicBool,
    /// Batches are gathered in pages of this size.
    pub page_bytes: usize,
}

impl Paging {
    pub fn new(pager: &Arc<Pager>, page_bytes: usize) -> Arc<Paging> {
        Arc::new(Paging { pager: pager.clone(), is_full: false.into(), page_bytes })
    }
}

impl<T: Pod + Send + Sync> Kept<T> {
    /// Items that scratch has no room for stay in memory, where the next request for room counts them.
    pub(super) fn new(paging: Option<&Paging>, mut items: Vec<T>) -> Kept<T> {
        if let Some(paging) = paging.filter(|it| !it.is_full.load(Relaxed) && !items.is_empty()) {
            match paging.pager.take(PageKind::Temporary, &mut items) {
                Ok(page) => return Kept::Paged(page),
                Err(_) => paging.is_full.store(true, Relaxed),
            }
        }
        items.shrink_to_fit();
        Kept::Held(items)
    }

    /// Yields `all`, and has the disk read ahead of that.
    pub fn in_turn(all: &[Kept<T>]) -> impl Iterator<Item = &Kept<T>> {
        let ahead = ReadAhead::new(all.iter().filter_map(Kept::page));
        all.iter().inspect(move |kept| kept.page().into_iter().for_each(|page| ahead.reach(page)))
    }

    /// Has the disk begin to read the items, if they are there.
    pub fn read_ahead(&self) {
        self.page().map(Page::read_ahead);
    }

    fn page(&self) -> Option<&Page> {
        if let Kept::Paged(page) = self { Some(page) } else { None }
    }

    /// Returns how much memory it may take to read the items.
    pub fn reading_bytes(&self) -> u64 {
        self.page().map_or(0, |page| page.len() as u64)
    }

    pub fn read<'a>(&'a self, buffer: &'a mut PageBuffer) -> Result<&'a [T]> {
        match self {
            Kept::Held(items) => Ok(items),
            Kept::Paged(page) => page.read_as(buffer),
        }
    }

    pub fn into_vec(self) -> Result<Vec<T>> {
        match self {
            Kept::Held(items) => Ok(items),
            Kept::Paged(page) => Ok(page.read_as(&mut PageBuffer::default())?.to_vec()),
        }
    }
}

impl<T> Default for Kept<T> {
    fn default() -> Self {
        Kept::Held(Vec::new())
    }
}

/// Yields the `items`, and lets `read_ahead` set the disk to work on each while the one before it is worked on.
pub fn reading_ahead<T>(
    items: impl IntoIterator<Item = T>,
    read_ahead: impl Fn(&T),
) -> impl Iterator<Item = T> {
    let mut items = items.into_iter().inspect(read_ahead).peekable();
    std::iter::from_fn(move || items.next().inspect(|_| _ = items.peek()))
}
