//! Several byte strings in one input. A separator, unlike a length, stays right when a piece grows.

const SEPARATOR: &[u8] = b"\xfe|\xfd|";

pub fn join<T: AsRef<[u8]>>(pieces: impl IntoIterator<Item = T>) -> Vec<u8> {
    pieces.into_iter().map(|piece| piece.as_ref().to_vec()).collect::<Vec<_>>().join(SEPARATOR)
}

/// There is always at least one.
pub fn split(mut input: &[u8]) -> Vec<&[u8]> {
    let mut pieces = Vec::new();
    for end in memchr::memmem::find_iter(input, SEPARATOR).collect::<Vec<_>>().into_iter().rev() {
        pieces.push(&input[end + SEPARATOR.len()..]);
        input = &input[..end];
    }
    pieces.push(input);
    pieces.reverse();
    pieces
}

/// A seed for one of a target's variants.
pub fn tagged(variant: usize, rest: &[u8]) -> Vec<u8> {
    [&[variant as u8], rest].concat()
}

/// The variant that the first byte chooses, and the other bytes.
pub fn choose<'a, 'v, T>(variants: &'v [T], input: &'a [u8]) -> Option<(&'v T, &'a [u8])> {
    let (&tag, rest) = input.split_first()?;
    Some((&variants[usize::from(tag) % variants.len()], rest))
}
