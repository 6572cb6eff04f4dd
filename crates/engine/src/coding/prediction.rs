//! Linear prediction of a mirror's change from its last change.
//!
//! As an iteration converges, each change approaches a constant multiple of the one before. The sender estimates that
//! *ratio* for each batch and sends it along, and only the error of the prediction is packed.
//!
//! This takes no memory. The last change is kept as a *trend*, a short float, in the low bits that rounding has
//! freed in the history. So values that are not rounded are not predicted.
//!
//! Invariant: both ends compute the same prediction from the same bits, because each step is one IEEE operation on finite
//! numbers. A poor prediction costs bytes and nothing else.

use std::ops::RangeInclusive;

/// A trend has six bits of exponent, then its mantissa, and its sign last.
const HEAD_BITS: u32 = 7;
const TREND_BITS: RangeInclusive<u32> = 10..=20;

/// Changes are multiplied by this. A trend cannot be 0, but the least one is then too small to predict any change.
const SCALE: f64 = 256.0;
/// Floats near this are the integers, so adding it converts either way in instructions that have vector forms.
const INTEGERS: f64 = (3u64 << 51) as f64;
const MANTISSA: u64 = (1 << 52) - 1;
/// The ratio is a multiple of this.
const RATIO_UNIT: f64 = 1.0 / 32768.0;
/// The ratio is estimated from up to this many mirrors.
const SAMPLES: usize = 32;

/// The form of the trends in some histories.
#[derive(Clone, Copy)]
pub struct Predictor {
    trend_bits: u32,
}

impl Predictor {
    /// Returns `None` if rounding frees too few bits for a trend.
    pub fn within(dropped_bits: u32) -> Option<Predictor> {
        (dropped_bits >= *TREND_BITS.start())
            .then(|| Predictor { trend_bits: dropped_bits.min(*TREND_BITS.end()) })
    }

    /// Returns the bits of a trend that are not its sign, and how far those lie below their place in an `f64`.
    #[inline(always)]
    fn mask_and_shift(self) -> (u64, u32) {
        ((1 << self.trend_bits) - 2, 51 + HEAD_BITS - self.trend_bits)
    }

    /// Only the low 52 bits of the `change` count, which alters only changes that are too large to predict anything.
    #[inline(always)]
    pub fn trend_of(self, change: u64) -> u64 {
        let ((mask, shift), zero) = (self.mask_and_shift(), (INTEGERS * SCALE).to_bits());
        let scaled = f64::from_bits(change & MANTISSA ^ zero) - f64::from_bits(zero);
        scaled.to_bits() >> shift & mask | scaled.to_bits() >> 63
    }

    /// Returns the change that is expected of a mirror whose history is `last`.
    #[inline(always)]
    pub fn predict(self, last: u64, ratio: i16) -> u64 {
        let (mask, shift) = self.mask_and_shift();
        let trend = f64::from_bits(last << 63 | (last & mask) << shift | (1 << 62 | 1 << shift));
        (trend * (f64::from(ratio) * (RATIO_UNIT / SCALE)) + INTEGERS)
            .to_bits()
            .wrapping_sub(INTEGERS.to_bits())
    }

    /// Returns the quartile of the ratios in a sample of so many `mirrors` that shrinks their changes most, or 0 if none
    /// does. `look_at` returns a mirror's history and its change.
    #[inline(always)]
    pub fn fit_ratio(self, mirrors: usize, look_at: impl Fn(usize) -> (u64, u64)) -> i16 {
        let (mut lasts, mut changes, mut ratios, mut count) = ([0; SAMPLES], [0; SAMPLES], [0; SAMPLES], 0);
        for (nth, mirror) in (0..mirrors).step_by(mirrors.div_ceil(SAMPLES).max(1)).enumerate() {
            (lasts[nth], changes[nth]) = look_at(mirror);
            let trend = -self.predict(lasts[nth], i16::MIN).cast_signed();
            ratios[count] = (changes[nth].cast_signed() as f64 / trend as f64 / RATIO_UNIT) as i16;
            count += usize::from(trend != 0);
        }
        ratios[..count].sort_unstable();
        let (mut best, mut least_bits) = (0, u32::MAX);
        for ratio in [0, ratios[count / 4], ratios[count / 2], ratios[count * 3 / 4]] {
            let mut bits = 0;
            for (&last, change) in lasts.iter().zip(&changes) {
                let error = change.wrapping_sub(self.predict(last, ratio)).cast_signed();
                bits += u64::BITS - error.unsigned_abs().leading_zeros();
            }
            if bits < least_bits {
                (best, least_bits) = (ratio, bits);
            }
        }
        best
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prediction_is_within_two_percent_of_the_ratio_times_the_last_change() {
        for change in (0..48).flat_map(|bits| [0, 1i64 << bits, -(1 << bits), (2 << bits) - 1]) {
            for ratio in [i16::MIN, -1, 0, 18_000, i16::MAX] {
                let exact = change as f64 * f64::from(ratio) * RATIO_UNIT;
                for bits in [12, 16, 40] {
                    let predictor = Predictor::within(bits).unwrap();
                    let last = !0 << bits | predictor.trend_of(change.cast_unsigned());
                    let predicted = predictor.predict(last, ratio).cast_signed();
                    assert!(
                        (predicted as f64 - exact).abs() <= 0.5 + exact.abs() * 0.02,
                        "{change} by {ratio}"
                    );
                }
            }
        }
    }
}
