//! Sets of a shard's vertices, 64 to a word.

pub fn none(vertices: usize) -> Vec<u64> {
    vec![0; vertices.div_ceil(64)]
}

pub fn all(vertices: usize) -> Vec<u64> {
    (0..vertices.div_ceil(64)).map(|word| u64::MAX >> (64 - (vertices - word * 64).min(64))).collect()
}

#[inline]
pub fn insert(words: &mut [u64], vertex: usize) {
    words[vertex / 64] |= 1 << (vertex % 64);
}

pub fn contains(words: &[u64], vertex: usize) -> bool {
    words[vertex / 64] >> (vertex % 64) & 1 == 1
}

/// The positions of a word's set bits, ascending.
#[inline]
pub fn ones(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let bit = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(bit)
    })
}

pub fn members(words: &[u64]) -> impl Iterator<Item = usize> {
    words.iter().enumerate().flat_map(|(index, &word)| ones(word).map(move |bit| index * 64 + bit))
}
