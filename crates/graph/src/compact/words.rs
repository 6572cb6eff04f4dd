//! Arrays of numbers within an array of words, where they keep their alignment and can be read in place.
//!
//! This layout is for one process and its scratch files. It is never saved, so a reader may trust it.

use bytemuck::Pod;

/// Appends one array that has the items of all the `parts`.
pub fn put_parts<'a, T: Pod>(out: &mut Vec<u64>, parts: impl Iterator<Item = &'a [T]> + Clone) {
    let bytes: usize = parts.clone().map(size_of_val).sum();
    out.push(bytes as u64);
    let start = out.len();
    out.resize(start + bytes.div_ceil(size_of::<u64>()), 0);
    let mut room: &mut [T] =
        bytemuck::cast_slice_mut(&mut bytemuck::cast_slice_mut::<_, u8>(&mut out[start..])[..bytes]);
    for part in parts {
        room.split_off_mut(..part.len()).expect("the parts were counted").copy_from_slice(part);
    }
}

pub fn put<T: Pod>(out: &mut Vec<u64>, items: &[T]) {
    put_parts(out, std::iter::once(items));
}

/// Removes an array from the front of `input`.
pub fn take<'a, T: Pod>(input: &mut &'a [u64]) -> &'a [T] {
    let bytes = *input.split_off_first().expect("an array was put here") as usize;
    let words = input.split_off(..bytes.div_ceil(size_of::<u64>())).expect("the array is whole");
    bytemuck::cast_slice(&bytemuck::cast_slice::<_, u8>(words)[..bytes])
}
