//! Sorts distinct strings by a most-significant-digit radix sort, whose digits are whole words.
//!
//! URLs share long prefixes, which a comparison sort reads again in each of its comparisons. Here a group of strings skips the prefix
//! that all of them share, and is sorted by the next seven bytes alone. Only those that tie form a group again.

use lockstep_graph::{common_prefix, prefetch_past, radix_sort_by_key};

const KEY_BYTES: usize = 7;
/// The string that comes so much later is prefetched.
const STRINGS_AHEAD: usize = 8;
/// A comparison sort of the keys is quicker for fewer strings.
const LEAST_RADIX_STRINGS: usize = 512;

#[derive(Clone, Copy, Default)]
#[repr(C, packed(4))]
struct Item {
    key: u64,
    number: u32,
}

/// Returns the numbers below `count` in the byte order of their strings.
pub fn order<'a>(count: u32, string_of: impl Fn(u32) -> &'a [u8]) -> Vec<u32> {
    let mut items = Vec::from_iter((0..count).map(|number| Item { key: 0, number }));
    let mut spare = vec![Item::default(); items.len()];
    // Each group's strings share so many bytes, and have more.
    let mut groups = Vec::from_iter((count > 1).then_some((0..items.len(), 0)));
    while let Some((places, mut depth)) = groups.pop() {
        let group = &mut items[places.clone()];
        let mut shared = &string_of(group[0].number)[depth..];
        for nth in 1..group.len() {
            if let Some(later) = group.get(nth + STRINGS_AHEAD) {
                prefetch_past(string_of(later.number), depth);
            }
            shared = &shared[..common_prefix(shared, &string_of(group[nth].number)[depth..])];
        }
        depth += shared.len();
        group.iter_mut().for_each(|item| item.key = key_of(&string_of(item.number)[depth..]));
        match group.len() {
            ..LEAST_RADIX_STRINGS => group.sort_unstable_by_key(|item| item.key),
            len => radix_sort_by_key(group, &mut spare[..len], |item| item.key),
        }
        let mut start = places.start;
        for tied in group.chunk_by(|a, b| { a.key } == { b.key }) {
            if tied.len() > 1 && tied[0].key as u8 as usize > KEY_BYTES {
                groups.push((start..start + tied.len(), depth + KEY_BYTES));
            }
            start += tied.len();
        }
    }
    drop(spare);
    items.iter().map(|item| item.number).collect()
}

/// Returns the first bytes, padded with zeros, and then the length up to one more than those. So a prefix sorts before what it begins.
#[inline]
fn key_of(string: &[u8]) -> u64 {
    let word = string.first_chunk().copied().unwrap_or_else(|| {
        let mut word = [0; KEY_BYTES + 1];
        word[..string.len()].copy_from_slice(string);
        word
    });
    u64::from_be_bytes(word) & !0xff | string.len().min(KEY_BYTES + 1) as u64
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn strings_with_long_prefixes_zeros_and_any_lengths_come_in_byte_order() {
        let mut random = fastrand::Rng::with_seed(1);
        for (count, longest, prefix) in
            [(0, 1, 0), (1, 1, 0), (2, 3, 9), (300, 20, 0), (20_000, 12, 7), (20_000, 40, 100)]
        {
            let mut string = || {
                let rest = Vec::from_iter(
                    (0..random.usize(..longest)).map(|_| [0, 0, 0, 0, 1, 255][random.usize(..6)]),
                );
                [vec![b'x'; prefix], rest].concat()
            };
            let sorted = Vec::from_iter(BTreeSet::from_iter((0..count).map(|_| string())));
            let mut strings = sorted.clone();
            random.shuffle(&mut strings);
            let order = order(strings.len() as u32, |number| &strings[number as usize]);
            assert!(
                order.iter().map(|&number| &strings[number as usize]).eq(&sorted),
                "{count} of up to {longest} bytes"
            );
        }
    }
}
