//! Arrays of numbers within an array of words, where they keep their alignment and can be read in place.
//!
//! This layout is for one process and its scratch files. It is never saved, so a reader may trust it.

use bytemuck::Pod;

/// Appends one array that has the items of all the `parts`.
pub fn put_parts<'a, T: Pod>(out: &mut Vec<u64>, parts: impl Iterator<Item = &'a [T]> + Clone) {
    let bytes: usize = parts.clone().map(size_of_val).sum();
    out.push(bytes as u64);
    let (start, words) = (out.len(), bytes.div_ceil(size_of::<u64>()));
    out.reserve(words);
    let room = &mut out.spare_capacity_mut()[..words];
    room.last_mut().map(|padded| padded.write(0));
    let (room, mut filled) = (room.as_mut_ptr().cast::<u8>(), 0);
    for part in parts.map(bytemuck::cast_slice::<_, u8>) {
        assert!(part.len() <= bytes - filled, "the parts were counted");
        // SAFETY: the room has `bytes`, and `out` is borrowed, so no part lies in it.
        unsafe { room.add(filled).copy_from_nonoverlapping(part.as_ptr(), part.len()) };
        filled += part.len();
    }
    assert_eq!(filled, bytes, "the parts were counted");
    // SAFETY: the parts have filled all words but the last, which was written before.
    unsafe { out.set_len(start + words) };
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
