//! Divides an array in two by a flag for each item, and keeps the order within each part. This is a stable partition.
//!
//! The flags have no pattern, so nothing branches on them. Eight items are put in order by one shuffle from a table.

/// Appends each of the `items` to the second of the `parts` if it is `chosen`, and otherwise to the first.
pub fn deal(items: &[u16], chosen: &[bool], parts: &mut [Vec<u16>; 2]) {
    assert_eq!(items.len(), chosen.len());
    #[allow(unused_mut)]
    let mut done = 0;
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("ssse3") && is_x86_feature_detected!("popcnt") {
        // SAFETY: the processor has these features.
        done = unsafe { by_eights::deal(items.as_chunks().0, chosen.as_chunks().0, parts) };
    }
    for (&item, &is_chosen) in items[done..].iter().zip(&chosen[done..]) {
        parts[usize::from(is_chosen)].push(item);
    }
}

/// Returns a bit for each of eight `flags`.
#[inline(always)]
pub fn bits_of(flags: [bool; 8]) -> u8 {
    (u64::from_le_bytes(flags.map(u8::from)).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8
}

#[cfg(target_arch = "x86_64")]
mod by_eights {
    use std::arch::x86_64::{__m128i, _mm_shuffle_epi8};

    /// For each set of eight items, this is the shuffle that moves its members to the front.
    static SHUFFLES: [[u16; 8]; 256] = {
        let (mut shuffles, mut set) = ([[0; 8]; 256], 0);
        while set < 256 {
            let (mut item, mut count) = (0, 0);
            while item < 8 {
                if set >> item & 1 == 1 {
                    shuffles[set][count] = 0x0100 + 0x0202 * item;
                    count += 1;
                }
                item += 1;
            }
            set += 1;
        }
        shuffles
    };

    /// Returns the number of items.
    #[target_feature(enable = "ssse3,popcnt")]
    pub fn deal(items: &[[u16; 8]], chosen: &[[bool; 8]], parts: &mut [Vec<u16>; 2]) -> usize {
        parts.iter_mut().for_each(|part| part.reserve(8 * items.len()));
        let (starts, mut ends) = (parts.each_mut().map(Vec::as_mut_ptr), parts.each_ref().map(Vec::len));
        for (&items, &chosen) in items.iter().zip(chosen) {
            let (items, chosen): (__m128i, _) = (bytemuck::cast(items), super::bits_of(chosen));
            for (part, set) in [!chosen, chosen].into_iter().enumerate() {
                let members = _mm_shuffle_epi8(items, bytemuck::cast(SHUFFLES[usize::from(set)]));
                // SAFETY: each group has room for eight, and the earlier ones have taken no more than that.
                unsafe { starts[part].add(ends[part]).cast::<__m128i>().write_unaligned(members) };
                ends[part] += set.count_ones() as usize;
            }
        }
        for (part, end) in parts.iter_mut().zip(ends) {
            // SAFETY: all items up to there have been written.
            unsafe { part.set_len(end) };
        }
        8 * items.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_pattern_of_flags_keeps_the_order_of_both_parts() {
        for (pattern, len) in (0..256).flat_map(|pattern| [0, 7, 8, 21].map(|len| (pattern, len))) {
            let items = Vec::from_iter((0..len).map(|nth: u16| 65_000 - 257 * nth));
            let chosen = Vec::from_iter((0..len).map(|nth| pattern >> (nth % 8) & 1 == 1));
            let mut parts = [vec![1], vec![1]];
            deal(&items, &chosen, &mut parts);
            let plainly = |wanted| {
                let members = items.iter().zip(&chosen).filter(|it| *it.1 == wanted).map(|it| *it.0);
                Vec::from_iter([1].into_iter().chain(members))
            };
            assert_eq!(parts, [false, true].map(plainly));
        }
    }
}
