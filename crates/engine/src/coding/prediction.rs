//! Linear prediction of a slot's change from its last change.
//!
//! As an iteration converges, each change approaches a constant multiple of the one before. The sender estimates that
//! *ratio* for each parcel and sends it along, and only the error of the prediction is packed.
//!
//! This takes no memory. The last change is kept as a *trend*, a float of 12 bits, in the low bits that rounding has
//! freed in the history. So values that are not rounded are not predicted.
//!
//! Invariant: both ends compute the same prediction from the same bits, because each step is one IEEE operation on finite
//! numbers. A poor prediction costs bytes and nothing else.

/// A trend has a sign, six bits of exponent, and five of mantissa.
pub const TREND_BITS: u32 = 12;

const SIGN: u64 = 1 << (TREND_BITS - 1);
/// A trend's exponent and mantissa begin at this bit of an `f64`.
const SHIFT: u32 = 47;
/// Changes are multiplied by this. A trend cannot be 0, but the least one is then too small to predict any change.
const SCALE: f64 = 256.0;
/// Floats near this are the integers, so adding it converts either way in instructions that have vector forms.
const INTEGERS: f64 = (3u64 << 51) as f64;
/// The ratio is a multiple of this.
const RATIO_UNIT: f64 = 1.0 / 128.0;
/// The ratio is estimated from up to this many slots.
const SAMPLES: usize = 31;

#[inline(always)]
pub fn trend_of(change: u64) -> u64 {
    let bits =
        ((f64::from_bits(INTEGERS.to_bits().wrapping_add(narrowed(change))) - INTEGERS) * SCALE).to_bits();
    bits >> 63 << (TREND_BITS - 1) | bits >> SHIFT & (SIGN - 1)
}

/// Extends the sign of the low 50 bits, which alters only changes that are too large to predict anything.
#[inline(always)]
fn narrowed(change: u64) -> u64 {
    ((change & ((1 << 50) - 1)) ^ 1 << 49).wrapping_sub(1 << 49)
}

/// Returns the change that is expected of a slot whose history is `last`.
#[inline(always)]
pub fn predict(last: u64, ratio: i8) -> u64 {
    let trend = f64::from_bits(
        (last & SIGN) << (64 - TREND_BITS) | 1 << 62 | (last & (SIGN - 1)) << SHIFT | 1 << (SHIFT - 1),
    );
    (trend * (f64::from(ratio) * (RATIO_UNIT / SCALE)) + INTEGERS).to_bits().wrapping_sub(INTEGERS.to_bits())
}

/// Returns the median ratio of a sample of so many `slots`, or 0 if that would not shrink their changes. `look_at` gives a
/// slot's history and its change.
pub fn fit_ratio(slots: usize, look_at: impl Fn(usize) -> (u64, u64)) -> i8 {
    let sample = (0..slots).step_by(slots.div_ceil(SAMPLES).max(1)).map(look_at);
    let sample = Vec::from_iter(sample);
    let ratio_of = |&(last, change): &(u64, u64)| {
        let trend = -predict(last, i8::MIN).cast_signed() as f64;
        (change.cast_signed() as f64 / trend / RATIO_UNIT).round() as i8
    };
    let mut ratios =
        Vec::from_iter(sample.iter().filter(|&&(last, _)| predict(last, i8::MIN) != 0).map(ratio_of));
    ratios.sort_unstable();
    let error_bits = |&ratio: &i8| -> u32 {
        let error = |&(last, change): &(u64, u64)| {
            change.wrapping_sub(predict(last, ratio)).cast_signed().unsigned_abs()
        };
        sample.iter().map(|slot| u64::BITS - error(slot).leading_zeros()).sum()
    };
    [0].into_iter().chain(ratios.get(ratios.len() / 2).copied()).min_by_key(error_bits).unwrap_or(0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_prediction_is_within_two_percent_of_the_ratio_times_the_last_change() {
        for change in (0..48).flat_map(|bits| [0, 1i64 << bits, -(1 << bits), (2 << bits) - 1]) {
            for ratio in [i8::MIN, -1, 0, 70, i8::MAX] {
                let exact = change as f64 * f64::from(ratio) * RATIO_UNIT;
                let predicted =
                    predict(!0 << TREND_BITS | trend_of(change.cast_unsigned()), ratio).cast_signed();
                assert!((predicted as f64 - exact).abs() <= 0.5 + exact.abs() * 0.02, "{change} by {ratio}");
            }
        }
    }
}
