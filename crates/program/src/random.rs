//! Random numbers that a recovery repeats.

/// A stream of random numbers that depends on nothing but a seed, a vertex and a superstep. It is SplitMix64 (Steele,
/// Lea and Flood, 2014), started from a hash of those three. See [`Vertex::random`](crate::Vertex::random).
#[derive(Clone, Debug)]
pub struct Random {
    state: u64,
}

const GOLDEN_GAMMA: u64 = 0x9e37_79b9_7f4a_7c15;

impl Random {
    #[inline]
    pub fn new(seed: u64, id: u64, superstep: u64) -> Random {
        Random { state: split_mix(split_mix(split_mix(seed) ^ id) ^ superstep) }
    }

    /// Returns 64 random bits.
    #[inline]
    pub fn bits(&mut self) -> u64 {
        let next = self.state.wrapping_add(GOLDEN_GAMMA);
        split_mix(std::mem::replace(&mut self.state, next))
    }

    /// Returns a float that is at least 0 and less than 1.
    #[inline]
    pub fn uniform(&mut self) -> f64 {
        (self.bits() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Returns a whole number that is less than `count`. No two are more than 2^-64 apart in probability.
    ///
    /// # Panics
    /// If `count` is 0.
    #[inline]
    pub fn below(&mut self, count: u64) -> u64 {
        assert!(count > 0, "there is no number below 0 to choose");
        ((u128::from(self.bits()) * u128::from(count)) >> 64) as u64
    }
}

/// Returns SplitMix64's output in this `state`, with the constants of Vigna's reference version. It is a good hash too.
#[inline]
pub fn split_mix(state: u64) -> u64 {
    let mut bits = state.wrapping_add(GOLDEN_GAMMA);
    bits = (bits ^ (bits >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ (bits >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ (bits >> 31)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Neighbouring seeds, ids, supersteps and draws must fall into pairs of bins as independent numbers do.
    #[test]
    fn streams_that_differ_in_one_thing_are_independent() {
        let draw = |[seed, id, superstep, nth]: [u64; 4]| {
            let mut random = Random::new(seed, id, superstep);
            (0..=nth).map(|_| random.below(16) as usize).last().unwrap()
        };
        for varied in 0..4 {
            let mut counts = [0.0f64; 256];
            for first in (0..25_600).map(|nth| [nth % 4 * 2, nth / 40 * 2, nth / 4 % 10 * 2, 0]) {
                let mut second = first;
                second[varied] += 1;
                counts[draw(first) * 16 + draw(second)] += 1.0;
            }
            // With 255 degrees of freedom, the mean is 255 and the deviation is 23.
            let chi_squared: f64 = counts.iter().map(|count| (count - 100.0).powi(2) / 100.0).sum();
            assert!((165.0..345.0).contains(&chi_squared), "{varied}: {chi_squared}");
        }
    }
}
