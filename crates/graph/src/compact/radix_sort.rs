//! A stable radix sort by 64-bit keys, least significant digit first.
//!
//! It sorts only by as many leading bits as tell nearly all keys apart, so random keys take three passes and not six. The
//! few groups that are then still out of order are sorted again, by themselves.

use super::bit_fields::width_of;
use super::numbering::bounds;
use crate::prefetch::prefetch_at;

const LEAST_ITEMS: usize = 256;
/// With more buckets, writing to all of them in turn outruns the cache and the address translation.
const MOST_DIGIT_BITS: u32 = 12;
/// With so many bits beyond the logarithm of their count, about one random key in a thousand is left out of order.
const SPARE_BITS: u32 = 10;

/// `spare` is working memory of the same length as `items`.
pub fn sort_by_key<T: Copy>(items: &mut [T], spare: &mut [T], key: impl Fn(T) -> u64 + Copy) {
    if items.len() < LEAST_ITEMS {
        return items.sort_by_key(|&item| key(item));
    }
    let ((least, most), count_bits) = (bounds(items.iter().map(|&item| key(item))), items.len().ilog2());
    let (key_bits, most_digit_bits) = (width_of(most - least), MOST_DIGIT_BITS.min(count_bits));
    let passes = key_bits.min(count_bits + SPARE_BITS).div_ceil(most_digit_bits);
    if passes == 0 {
        return;
    }
    let sorted_bits = if key_bits <= passes * most_digit_bits { key_bits } else { count_bits + SPARE_BITS };
    let (digit_bits, skipped_bits) = (sorted_bits.div_ceil(passes), key_bits - sorted_bits);
    let digit = |pass: u32| {
        let (shift, mask) = (skipped_bits + pass * digit_bits, (1 << digit_bits) - 1);
        move |item: T| ((key(item) - least) >> shift) as usize & mask
    };
    let (mut from, mut to, mut counts) = (&mut *items, &mut *spare, vec![0u32; 1 << digit_bits]);
    from.iter().copied().map(digit(0)).for_each(|digit| counts[digit] += 1);
    for pass in 1..passes {
        // Each pass counts the digits of the next, which saves reading all items once more.
        let (mut next_counts, next_digit) = (vec![0; counts.len()], digit(pass));
        scatter(from, to, &mut counts, digit(pass - 1), |item| next_counts[next_digit(item)] += 1);
        (from, to, counts) = (to, from, next_counts);
    }
    scatter(from, to, &mut counts, digit(passes - 1), drop);
    if passes % 2 == 1 {
        items.copy_from_slice(spare);
    }
    if skipped_bits == 0 {
        return;
    }
    let (prefix, mut rest) = (|item: T| (key(item) - least) >> skipped_bits, items);
    while let Some(fall) = rest.windows(2).position(|pair| key(pair[0]) > key(pair[1])) {
        let is_in_group = |item: &&T| prefix(**item) == prefix(rest[fall]);
        let start = fall - rest[..fall].iter().rev().take_while(is_in_group).count();
        let end = fall + rest[fall..].iter().take_while(is_in_group).count();
        sort_by_key(&mut rest[start..end], &mut spare[..end - start], key);
        rest = &mut rest[end..];
    }
}

/// Finishes a counting sort, given how many items have each digit, and shows each item to `visit`.
#[inline(always)]
fn scatter<T: Copy>(
    from: &[T],
    to: &mut [T],
    cursors: &mut [u32],
    digit: impl Fn(T) -> usize,
    mut visit: impl FnMut(T),
) {
    let mut start = 0;
    for cursor in &mut *cursors {
        start += std::mem::replace(cursor, start);
    }
    for &item in from {
        let cursor = &mut cursors[digit(item)];
        let place = std::mem::replace(cursor, *cursor + 1) as usize;
        // The processor's own prefetching cannot follow so many buckets.
        prefetch_at(to, place + 64 / size_of::<T>());
        to[place] = item;
        visit(item);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_of_any_width_and_in_any_clusters_are_sorted_stably() {
        let hash = |nth: u64| (nth * nth + 1).wrapping_mul(0xd6e8_feb8_6659_fd93);
        for (count, clusters) in [(0, 1), (300, 1), (300, 200), (20_000, 1), (20_000, 7), (20_000, 3000)] {
            for shift in 0..=64 {
                let key = |nth: u64| hash(nth % clusters) ^ hash(nth / 2).unbounded_shr(shift);
                let mut items = Vec::from_iter((0..count).map(|nth| (key(nth), nth)));
                let mut expected = items.clone();
                sort_by_key(&mut items, &mut expected.clone(), |item| item.0);
                expected.sort_unstable();
                assert!(items == expected, "{count} keys in {clusters} clusters, shifted by {shift}");
            }
        }
    }
}
