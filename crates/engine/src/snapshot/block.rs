//! The unit in which saved state is compressed, compared and sent: a run of bytes that is named by its hash.
//!
//! ```text
//! block        hash:u128  length:u32  (bytes | residuals)    residuals, if they are shorter than the length
//! difference   hash:u128  length:u32  residuals              from a base of the same length
//! ```
//!
//! Invariant: the hash is that of the plain bytes, and is checked whenever they are handed out or have been rebuilt. A
//! difference that is applied to the wrong base therefore gives nothing.

use xxhash_rust::xxh3::xxh3_128;

use super::residuals::{self, Prediction};

/// Smaller blocks follow a frontier more closely, and larger ones need fewer frames.
pub(super) const BLOCK_BYTES: usize = 128 << 10;

const HEAD_BYTES: usize = 20;

/// No difference is made of a block that is compressed so many times, nor from one. It would seldom be shorter, and both
/// blocks would have to be decoded to find that out.
const GOOD_COMPRESSION: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct BlockHash(pub [u8; 16]);

impl BlockHash {
    pub(super) fn of(plain: &[u8]) -> BlockHash {
        BlockHash(xxh3_128(plain).to_le_bytes())
    }

    /// Returns the hash that an encoded block or difference starts with.
    pub fn at_start_of(encoded: &[u8]) -> Option<BlockHash> {
        encoded.first_chunk().copied().map(BlockHash)
    }
}

pub(super) struct Block {
    pub hash: BlockHash,
    pub encoded: Box<[u8]>,
}

impl Block {
    /// `hash` must be that of `plain`. A block is compressed only if that saves an eighth.
    pub fn new(hash: BlockHash, plain: &[u8], scratch: &mut Vec<u8>) -> Block {
        scratch.clear();
        let body = residuals::put(plain, Prediction::PreviousWord, plain.len() / 8 * 7, scratch);
        let body = body.map_or(plain, |()| scratch);
        Block { hash, encoded: [&hash.0[..], &(plain.len() as u32).to_le_bytes(), body].concat().into() }
    }

    /// Returns the difference from `base`, if that is shorter than the block.
    pub fn difference_from(&self, base: &Block, [own, other]: &mut [Vec<u8>; 2]) -> Option<Vec<u8>> {
        if self.encoded.len().min(base.encoded.len()) * GOOD_COMPRESSION < split(&self.encoded)?.1 {
            return None;
        }
        let (plain, base) = (unverified(&self.encoded, own)?, unverified(&base.encoded, other)?);
        (plain.len() == base.len()).then_some(())?;
        let mut difference = Vec::with_capacity(self.encoded.len());
        difference.extend_from_slice(&self.encoded[..HEAD_BYTES]);
        residuals::put(plain, Prediction::Base(base), self.encoded.len() - HEAD_BYTES, &mut difference)?;
        Some(difference)
    }
}

/// Returns the encoded block that a `difference` stands for, unless it is damaged or `base` is not its base.
pub fn apply_difference(difference: &[u8], base: &[u8]) -> Option<Box<[u8]>> {
    let (mut scratch, (hash, length, body)) = (Vec::new(), split(difference)?);
    let base = unverified(base, &mut scratch).filter(|base| base.len() == length)?;
    let mut plain = Vec::with_capacity(length);
    residuals::take(body, Prediction::Base(base), length, &mut plain)?;
    (BlockHash::of(&plain) == hash).then(|| Block::new(hash, &plain, &mut scratch).encoded)
}

/// Decompresses one block of a snapshot onto the end of `out`, and returns the hash of the decompressed bytes.
pub(super) fn decode(encoded: &[u8], scratch: &mut Vec<u8>, out: &mut Vec<u8>) -> Option<BlockHash> {
    let plain = unverified(encoded, scratch)?;
    out.extend_from_slice(plain);
    BlockHash::at_start_of(encoded).filter(|&hash| hash == BlockHash::of(plain))
}

fn unverified<'a>(encoded: &'a [u8], scratch: &'a mut Vec<u8>) -> Option<&'a [u8]> {
    let (_, length, body) = split(encoded)?;
    if body.len() == length {
        return Some(body);
    }
    scratch.clear();
    residuals::take(body, Prediction::PreviousWord, length, scratch).map(|()| &scratch[..])
}

fn split(encoded: &[u8]) -> Option<(BlockHash, usize, &[u8])> {
    let (hash, rest) = encoded.split_first_chunk()?;
    let (length, body) = rest.split_first_chunk()?;
    let length = u32::from_le_bytes(*length) as usize;
    (length <= BLOCK_BYTES).then_some((BlockHash(*hash), length, body))
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn block(plain: &[u8]) -> Block {
        Block::new(BlockHash::of(plain), plain, &mut Vec::new())
    }

    fn decoded(encoded: &[u8]) -> Option<Vec<u8>> {
        let mut plain = Vec::new();
        decode(encoded, &mut Vec::new(), &mut plain).map(|_| plain)
    }

    fn words(word: impl Fn(u64) -> u64) -> Vec<u8> {
        (0..4000).flat_map(|nth| word(nth).to_le_bytes()).collect()
    }

    fn noise(nth: u64) -> u64 {
        xxh3_64(&nth.to_le_bytes())
    }

    #[test]
    fn blocks_and_differences_of_any_width_shift_density_and_length_read_back() {
        for (width, shift, every) in (0..64).flat_map(|it| [(it, 0, 1), (it, it / 2, 3), (0, it, 40)]) {
            let step = |nth| if nth % every == 0 { noise(nth) >> width << shift } else { 0 };
            let length = 32_000 - 37 * width - shift;
            let sparse = &words(step)[..length];
            assert_eq!(decoded(&block(sparse).encoded).unwrap(), sparse);

            let base = block(&words(|nth| noise(!nth))[..length]);
            let plain = &words(|nth| noise(!nth).wrapping_sub(step(nth)))[..length];
            match block(plain).difference_from(&base, &mut Default::default()) {
                Some(it) => {
                    assert_eq!(decoded(&apply_difference(&it, &base.encoded).unwrap()).unwrap(), plain)
                }
                None => assert!(every == 1 && width < 10, "{width} {shift} {every}"),
            }
        }
    }

    #[test]
    fn whole_numbers_in_floating_point_take_about_the_bits_of_their_steps() {
        let plain = words(|nth| ((1 << 20) as f64 + (noise(nth) % 256) as f64).to_bits());
        assert!(block(&plain).encoded.len() < 4000 * 11 / 8);
        assert!(block(&words(|_| f64::INFINITY.to_bits())).encoded.len() < 200);
    }

    #[test]
    fn sums_of_decimal_fractions_take_a_quarter_and_other_numbers_among_them_read_back() {
        let mut sum = 0.0;
        let sums = (0..4000).map(|nth| {
            sum += (noise(nth) % 256) as f64 / 100.0;
            sum
        });
        let mut sums = Vec::from_iter(sums);
        assert!(block(bytemuck::cast_slice(&sums)).encoded.len() < 4000 * 2);
        let odd = [f64::NAN, f64::from_bits(!7), f64::INFINITY, -0.0, -12.34, 5e-324, 1e300, 3e13];
        sums[1001..1009].copy_from_slice(&odd);
        let encoded = block(bytemuck::cast_slice(&sums)).encoded;
        assert!(
            encoded.len() < 4000 * 3 && decoded(&encoded).unwrap() == bytemuck::cast_slice::<_, u8>(&sums)
        );
    }

    #[test]
    fn a_wrong_base_and_any_damage_give_nothing() {
        let (base, other) = (block(&words(noise)), block(&words(|nth| noise(nth) ^ u64::from(nth == 77))));
        let plain = words(|nth| noise(nth) ^ (nth % 5));
        let difference = block(&plain).difference_from(&base, &mut Default::default()).unwrap();
        assert_eq!(apply_difference(&difference, &other.encoded), None);
        assert_eq!(apply_difference(&difference, &block(&plain[8..]).encoded), None);
        for place in 0..difference.len() {
            let mut damaged = difference.clone();
            damaged[place] ^= 1;
            assert_eq!(apply_difference(&damaged, &base.encoded), None, "byte {place}");
            assert_eq!(apply_difference(&difference[..place], &base.encoded), None);
        }
        let mut damaged = base.encoded.to_vec();
        damaged[1000] ^= 1;
        assert_eq!(decoded(&damaged), None);
    }
}
