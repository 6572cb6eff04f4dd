//! The memory in which a [wave](super::wave) leaves the totals of its sparse rows. All waves of all supersteps use the same.

use std::mem::needs_drop;
use std::sync::Arc;

use lockstep_program::Datum;

use super::wave::Wave;
use crate::cache::{allowing_huge_pages, scattered};
use crate::{PageKind, Pager, Reservation, Result};

/// Only one kind of bin is held at a time. It is allocated for the largest wave at its first use, because the allocator might
/// keep each smaller array that it replaced.
pub(crate) struct Bins<M> {
    pager: Arc<Pager>,
    count: usize,
    plain: Vec<M>,
    counted: Vec<(M, u64)>,
    _for_plain: Option<Reservation>,
    /// This is what the counted ones take more. Most programs never need it.
    for_counts: Option<Reservation>,
}

impl<M: Datum> Bins<M> {
    /// Bins come before any page, but leave half of the pager's allowance.
    pub fn new(waves: &[Wave], pager: &Arc<Pager>) -> Result<Self> {
        let bytes = |count: usize| (count * size_of::<M>()) as u64;
        // Messages that own memory are never binned, since that memory is not counted.
        let fits = |&count: &usize| !needs_drop::<M>() && bytes(count) <= pager.allowance_bytes() / 2;
        let count = waves.iter().map(Wave::bins).filter(fits).max().unwrap_or(0);
        let for_plain = pager.reserve(PageKind::Working, bytes(count))?;
        Ok(Bins {
            pager: pager.clone(),
            count: if for_plain.is_some() { count } else { 0 },
            plain: Vec::new(),
            counted: Vec::new(),
            _for_plain: for_plain,
            for_counts: None,
        })
    }

    pub fn plain(&mut self) -> &mut [M] {
        self.counted = Vec::new();
        allocate(&mut self.plain, self.count);
        &mut self.plain
    }

    /// Returns the [plain](Self::plain) bins as the last wave has left them.
    pub fn filled(&self) -> &[M] {
        &self.plain
    }

    /// Returns none if there is no memory for the counts.
    pub fn counted(&mut self) -> Result<&mut [(M, u64)]> {
        if self.for_counts.is_none() {
            let bytes = self.count * (size_of::<(M, u64)>() - size_of::<M>());
            self.for_counts = self.pager.reserve(PageKind::Working, bytes as u64)?;
        }
        if self.for_counts.is_some() {
            self.plain = Vec::new();
            allocate(&mut self.counted, self.count);
        }
        Ok(&mut self.counted)
    }
}

/// A stripe reads many short runs from all over the bins, so they get huge pages.
fn allocate<T: Clone + Default>(bins: &mut Vec<T>, count: usize) {
    if bins.len() < count {
        *bins = allowing_huge_pages(|| scattered(T::default(), count));
    }
}
