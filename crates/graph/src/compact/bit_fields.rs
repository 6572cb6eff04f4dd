//! Numbers of any width from 0 to 64 bits, one after another, lowest bit first.

/// With the bits that are left of the last byte, a field of this width still fits in one word.
pub const NARROW_BITS: u32 = 56;

/// Writes into bytes that have [`room_for`] all fields.
pub struct Writer<'a> {
    bytes: &'a mut [u8],
    whole_bytes: usize,
    pending: u64,
    pending_bits: u32,
}

/// The bytes that a [`Writer`] needs for so many bits.
pub fn room_for(bits: usize) -> usize {
    bits / 8 + 8
}

impl Writer<'_> {
    #[inline(always)]
    pub fn new(bytes: &mut [u8]) -> Writer<'_> {
        Writer { bytes, whole_bytes: 0, pending: 0, pending_bits: 0 }
    }

    /// The `value` must fit in the `width`.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        if width <= NARROW_BITS {
            self.put_narrow(value, width);
        } else {
            self.put_narrow(value & u64::from(u32::MAX), 32);
            self.put_narrow(value >> 32, width - 32);
        }
    }

    #[inline(always)]
    fn put_narrow(&mut self, value: u64, width: u32) {
        self.pending |= value << self.pending_bits;
        self.pending_bits += width;
        self.bytes[self.whole_bytes..self.whole_bytes + 8].copy_from_slice(&self.pending.to_le_bytes());
        self.whole_bytes += self.pending_bits as usize / 8;
        self.pending >>= self.pending_bits & !7;
        self.pending_bits &= 7;
    }

    #[inline(always)]
    pub fn written_bytes(&self) -> usize {
        self.whole_bytes + usize::from(self.pending_bits > 0)
    }
}

/// Returns the field that starts at `bit`. Whatever lies beyond `bytes` reads as zeros.
#[inline(always)]
pub fn get(bytes: &[u8], bit: usize, width: u32) -> u64 {
    match bytes.get(bit / 8..bit / 8 + 8) {
        Some(word) if width <= NARROW_BITS => {
            (u64::from_le_bytes(word.try_into().expect("eight bytes")) >> (bit % 8)) & ((1 << width) - 1)
        }
        _ => get_wide_or_last(bytes, bit, width),
    }
}

fn get_wide_or_last(bytes: &[u8], bit: usize, width: u32) -> u64 {
    let rest = bytes.get(bit / 8..).unwrap_or_default();
    let words = rest.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..rest.len()].copy_from_slice(rest);
        padded
    });
    ((u128::from_le_bytes(words) >> (bit % 8)) & ((1 << width) - 1)) as u64
}

/// The least width that `value` fits in.
#[inline(always)]
pub fn width_of(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}
