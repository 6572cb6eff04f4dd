//! Counting equal messages. A vertex reads its messages in sorted order, so this takes no memory, even for a hub.

/// Each distinct item of a sorted stream, and how often it comes.
pub(crate) fn tally<T: PartialEq>(sorted: impl Iterator<Item = T>) -> impl Iterator<Item = (T, u64)> {
    let mut sorted = sorted.peekable();
    std::iter::from_fn(move || {
        let (item, mut count) = (sorted.next()?, 1);
        while sorted.next_if_eq(&item).is_some() {
            count += 1;
        }
        Some((item, count))
    })
}
