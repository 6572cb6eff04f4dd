//! Counts and arrays of numbers as bytes. Each `take_` removes what it reads from the front of its
//! input, and gives `None` rather than reading past the end.

use bytemuck::Pod;

const _: () = assert!(cfg!(target_endian = "little"), "arrays of numbers are saved as they lie in memory");

/// LEB128.
#[inline]
pub fn put_count(out: &mut Vec<u8>, mut count: u64) {
    while count >= 0x80 {
        out.push(count as u8 | 0x80);
        count >>= 7;
    }
    out.push(count as u8);
}

#[inline]
pub fn take_count(input: &mut &[u8]) -> Option<u64> {
    let mut count = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        count |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(count);
        }
    }
    None
}

#[inline]
pub fn take_bytes<'a>(input: &mut &'a [u8], count: usize) -> Option<&'a [u8]> {
    input.split_off(..count)
}

pub fn put_array<T: Pod>(out: &mut Vec<u8>, items: &[T]) {
    put_count(out, items.len() as u64);
    out.extend_from_slice(bytemuck::cast_slice(items));
}

pub fn take_array<T: Pod>(input: &mut &[u8]) -> Option<Vec<T>> {
    let bytes = (take_count(input)? as usize).checked_mul(size_of::<T>())?;
    Some(bytemuck::pod_collect_to_vec(take_bytes(input, bytes)?))
}
