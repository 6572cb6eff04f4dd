//! Numbers of one width in bits, packed from the lowest bit of each byte up.

/// A number of this width lies within the 8 bytes that start at its first, wherever in that byte it starts.
const MOST_BITS_OF_ONE_LOAD: usize = 57;

/// Fills `into` with what `map` makes of the numbers that start at `first_bit` of `packed`.
#[inline(always)]
pub(super) fn unpack(
    packed: &[u8],
    first_bit: usize,
    width: usize,
    into: &mut [u64],
    mut map: impl FnMut(u64) -> u64,
) -> Option<()> {
    let end_byte = (first_bit + into.len() * width).div_ceil(8);
    if width > 64 || end_byte > packed.len() {
        return None;
    }
    let (mask, mut bit) = (((1u128 << width) - 1) as u64, first_bit);
    if width <= MOST_BITS_OF_ONE_LOAD && end_byte + 8 <= packed.len() {
        for number in into {
            let word = u64::from_le_bytes(packed[bit / 8..bit / 8 + 8].try_into().expect("8 bytes"));
            *number = map(word >> (bit % 8) & mask);
            bit += width;
        }
    } else {
        for number in into {
            let rest = &packed[bit / 8..];
            let padded = || std::array::from_fn(|index| rest.get(index).copied().unwrap_or(0));
            let word = u128::from_le_bytes(rest.first_chunk().copied().unwrap_or_else(padded));
            *number = map((word >> (bit % 8)) as u64 & mask);
            bit += width;
        }
    }
    Some(())
}
