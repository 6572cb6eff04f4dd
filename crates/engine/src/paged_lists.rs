//! Compressed sparse rows whose items lie in pages of equal length.

use lockstep_graph::Packed;
use lockstep_program::Datum;

use crate::spill::sorter::Merge;
use crate::{Page, Result};

/// Writes the `sorted` items of so many `lists`. Returns the number of each list's first item, with the total after those, and
/// the pages that `keep` has made. Each but the last has `page_items`.
pub(crate) fn write<T: Datum>(
    mut sorted: Merge<T>,
    lists: usize,
    page_items: usize,
    keep: impl Fn(&[T]) -> Result<Page>,
) -> Result<(Packed, Vec<Page>)> {
    let (mut firsts, mut pages, mut items, mut total) =
        (Vec::with_capacity(lists + 1), Vec::new(), Vec::new(), 0);
    while sorted.next_vertex().is_some() {
        items.clear();
        for (list, item) in sorted.by_ref().take(page_items) {
            firsts.resize(list as usize + 1, total);
            items.push(item);
            total += 1;
        }
        pages.push(keep(&items)?);
    }
    firsts.resize(lists + 1, total);
    sorted.finish().map(|()| (Packed::new(&firsts), pages))
}
