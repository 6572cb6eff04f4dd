//! The unit in which saved state is compressed and checked.
//!
//! ```text
//! block   hash:u64  length:u32  (bytes | residuals)    residuals, if they are shorter than the length
//! ```
//!
//! Invariant: the blocks of a partition form a hash chain over their plain bytes. So a block is accepted only if it decodes
//! to what was written, and follows the very blocks that it followed then.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::residuals;

/// A block and its residuals fit in a core's cache together.
pub(super) const BLOCK_BYTES: usize = 128 << 10;

/// Writes or reads the blocks of one partition, in their order.
#[derive(Clone, Copy)]
pub(crate) struct Chain {
    last_hash: u64,
}

impl Chain {
    pub fn new(seed: u64) -> Chain {
        Chain { last_hash: seed }
    }

    /// Appends a block. It is compressed only if that saves an eighth.
    pub fn put(&mut self, plain: &[u8], out: &mut Vec<u8>) {
        self.last_hash = xxh3_64_with_seed(plain, self.last_hash);
        out.extend(self.last_hash.to_le_bytes());
        out.extend((plain.len() as u32).to_le_bytes());
        let body_start = out.len();
        if residuals::put(plain, plain.len() / 8 * 7, out).is_none() {
            out.truncate(body_start);
            out.extend_from_slice(plain);
        }
    }

    /// Appends the plain bytes of the next block, and returns how many they are.
    pub fn take(&mut self, encoded: &[u8], out: &mut Vec<u8>) -> Option<usize> {
        let (hash, rest) = encoded.split_first_chunk()?;
        let (length, body) = rest.split_first_chunk()?;
        let length = Some(u32::from_le_bytes(*length) as usize).filter(|&it| it <= BLOCK_BYTES)?;
        match body.len() == length {
            true => out.extend_from_slice(body),
            false => residuals::take(body, length, out)?,
        }
        self.last_hash = xxh3_64_with_seed(&out[out.len() - length..], self.last_hash);
        (self.last_hash == u64::from_le_bytes(*hash)).then_some(length)
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    fn block(plain: &[u8]) -> Vec<u8> {
        let mut encoded = Vec::new();
        Chain::new(7).put(plain, &mut encoded);
        encoded
    }

    fn decoded(encoded: &[u8]) -> Option<Vec<u8>> {
        let mut plain = Vec::new();
        Chain::new(7).take(encoded, &mut plain).map(|_| plain)
    }

    fn words(word: impl Fn(u64) -> u64) -> Vec<u8> {
        (0..4000).flat_map(|nth| word(nth).to_le_bytes()).collect()
    }

    fn noise(nth: u64) -> u64 {
        xxh3_64(&nth.to_le_bytes())
    }

    #[test]
    fn blocks_of_any_width_shift_density_and_length_read_back() {
        for (width, shift, every) in (0..64).flat_map(|it| [(it, 0, 1), (it, it / 2, 3), (0, it, 40)]) {
            let step = |nth| if nth % every == 0 { noise(nth) >> width << shift } else { 0 };
            let length = 32_000 - 37 * width - shift;
            let sparse = &words(step)[..length];
            assert_eq!(decoded(&block(sparse)).unwrap(), sparse);
        }
    }

    #[test]
    fn a_word_that_is_scattered_among_others_takes_next_to_nothing() {
        let word =
            |nth: u64| (1 << 60) + if noise(!nth).is_multiple_of(4) { 0 } else { noise(nth) >> 33 << 19 };
        let encoded = block(&words(word));
        assert!(encoded.len() < 4000 * 26 / 8 && decoded(&encoded) == Some(words(word)));
    }

    #[test]
    fn whole_numbers_in_floating_point_take_about_the_bits_of_their_steps() {
        let plain = words(|nth| ((1 << 20) as f64 + (noise(nth) % 256) as f64).to_bits());
        assert!(block(&plain).len() < 4000 * 11 / 8);
        assert!(block(&words(|_| f64::INFINITY.to_bits())).len() < 200);
    }

    #[test]
    fn sums_of_decimal_fractions_take_a_quarter_and_other_numbers_among_them_read_back() {
        let mut sum = 0.0;
        let sums = (0..4000).map(|nth| {
            sum += (noise(nth) % 256) as f64 / 100.0;
            sum
        });
        let mut sums = Vec::from_iter(sums);
        assert!(block(bytemuck::cast_slice(&sums)).len() < 4000 * 2);
        let odd = [f64::NAN, f64::from_bits(!7), f64::INFINITY, -0.0, -12.34, 5e-324, 1e300, 3e13];
        sums[1001..1009].copy_from_slice(&odd);
        let encoded = block(bytemuck::cast_slice(&sums));
        assert!(
            encoded.len() < 4000 * 3 && decoded(&encoded).unwrap() == bytemuck::cast_slice::<_, u8>(&sums)
        );
    }

    #[test]
    fn another_chain_and_any_damage_give_nothing() {
        for encoded in [block(&words(|nth| noise(nth) % 5)), block(&words(noise)[..800])] {
            assert!(decoded(&encoded).is_some());
            assert_eq!(Chain::new(8).take(&encoded, &mut Vec::new()), None);
            for place in 0..encoded.len() {
                let mut damaged = encoded.clone();
                damaged[place] ^= 1;
                assert_eq!(decoded(&damaged), None, "byte {place}");
                assert_eq!(decoded(&encoded[..place]), None);
            }
        }
    }
}
