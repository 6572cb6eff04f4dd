//! Numbers of one width in bits, packed from the lowest bit of each byte up.

/// This many numbers fill whole bytes, whatever their width.
const GROUP: usize = 8;

/// Fills `into` with what `map` makes of the numbers that start at `first_bit` of `packed`.
#[inline(always)]
pub(super) fn unpack(
    packed: &[u8],
    first_bit: usize,
    width: usize,
    into: &mut [u64],
    mut map: impl FnMut(u64) -> u64,
) -> Option<()> {
    if width > 64 || first_bit + into.len() * width > 8 * packed.len() {
        return None;
    }
    // Numbers are unpacked singly up to the start of a byte, then in groups, and the remainder singly again.
    let unaligned =
        (0..into.len()).take_while(|index| !(first_bit + index * width).is_multiple_of(8)).count();
    let (first, rest) = into.split_at_mut(unaligned);
    unpack_singly(packed, first_bit, width, first, &mut map);
    let next_bit = first_bit + unaligned * width;
    macro_rules! in_groups {
        ($($width:literal)*) => {
            match width {
                $($width => unpack_groups::<$width>(&packed[next_bit / 8..], rest, &mut map),)*
                _ => 0,
            }
        };
    }
    let grouped = in_groups!(
        0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32 33 34 35 36 37 38 39 40 64
    );
    unpack_singly(packed, next_bit + grouped * width, width, &mut rest[grouped..], &mut map);
    Some(())
}

/// Returns how many numbers it has unpacked. With the width a constant, each costs a load, a shift and a mask.
/// A number must lie within the 8 bytes that start at its first, so the width must be at most 57, or whole bytes.
/// Differences between random ids have all 64 bits.
#[inline(always)]
fn unpack_groups<const WIDTH: usize>(
    mut packed: &[u8],
    into: &mut [u64],
    map: &mut impl FnMut(u64) -> u64,
) -> usize {
    let mut done = 0;
    for group in into.as_chunks_mut::<GROUP>().0 {
        let Some(bytes) = packed.get(..WIDTH + 8) else { break };
        for (index, number) in group.iter_mut().enumerate() {
            let bit = index * WIDTH;
            let word = u64::from_le_bytes(bytes[bit / 8..][..8].try_into().expect("8 bytes"));
            *number = map(word >> (bit % 8) & !u64::MAX.unbounded_shl(WIDTH as u32));
        }
        (packed, done) = (&packed[WIDTH..], done + GROUP);
    }
    done
}

#[inline(always)]
fn unpack_singly(
    packed: &[u8],
    mut bit: usize,
    width: usize,
    into: &mut [u64],
    map: &mut impl FnMut(u64) -> u64,
) {
    for number in into {
        let rest = &packed[bit / 8..];
        let padded = || std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
        let word = u128::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(padded));
        *number = map((word >> (bit % 8) & ((1 << width) - 1)) as u64);
        bit += width;
    }
}
