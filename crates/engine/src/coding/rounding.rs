//! How many bits of a sum may be dropped, so that every result stays within the program's relative error.
//!
//! # The bound
//!
//! Rounding a normal `f64` to the nearest number with `m` bits of mantissa multiplies it by a factor within
//! `1 ± 2^-(m+1)`. In one superstep, a message is part of at most `r` rounded sums: one for each coded link on
//! its way. All terms are non-negative, so nothing cancels, and the sum that a vertex receives is off by
//! no larger a factor than its worst term. By [`Precision::NonNegative`], the program does not enlarge that factor. By
//! induction over the supersteps `s`, every result on every graph is therefore within the factor
//!
//! ```text
//! product over s of (1 ± 2^-(m(s)+1))^r
//! ```
//!
//! of the result without rounding. This is within `1 ± error` if the sum of `r * 2^-(m(s)+1)` is at most `ln(1 + error)`.
//! Messages have [a part](MESSAGES_PART) of that budget, and checkpoints the rest. Each superstep gets a share of the part,
//! and the shares add up to at most 1 however long the job runs.
//!
//! A share depends only on the superstep's number. A superstep that runs again after a rollback replaces the first run's
//! sums and so spends nothing more, even if the new attempt has other routes.
//!
//! # An absolute error that does not add up
//!
//! A program may [declare](lockstep_program::Program::teleport) that each vertex adds a constant `t` to its sum, as PageRank
//! does. If the sum is off by the factor `1 ± e` and by another `± δt`, then the two together are off by the factor
//! `1 ± max(e, δ)`. So an absolute error of `δt` can be made in every superstep, and yet counts only once in the budget.
//!
//! Such a program spends [half](TELEPORT_PART) of its messages' part on `δ`. A *bias* `b` is added to each sum before it is rounded, and
//! subtracted afterwards. That adds an error of `b * 2^-(m+1)` at most, and `b` is such that those of all sums for one vertex stay within `δt`.
//! Most sums are far below `b`, and keep that many fewer bits. Since `δ` is the same in every attempt, a rollback adds nothing.
//!
//! [`Precision::NonNegative`]: lockstep_program::Precision::NonNegative

use lockstep_program::Datum;
use multiversion::multiversion;

/// The width of the mantissa of an `f64`.
const MANTISSA_BITS: u32 = 52;

/// A job of unknown length spends half of its budget in this many supersteps.
const USUAL_SUPERSTEPS: f64 = 32.0;

/// Messages may spend this part of a program's error. The rest is for rounding checkpoints.
pub const MESSAGES_PART: f64 = 7.0 / 8.0;

/// In a program with a teleport term, this much of the [`MESSAGES_PART`] goes to the absolute error.
pub const TELEPORT_PART: f64 = MESSAGES_PART / 2.0;

/// A bias travels as the bits of an `f64` from this one up.
const BIAS_SHIFT: u32 = 48;
/// Adding no more than this leaves any sum that [`can_round`] finite.
const MOST_BIAS: f64 = 1e100;

/// How the sums of one batch are rounded. The default keeps all bits, and so suits data that are no floats.
#[derive(Clone, Copy, Default)]
pub struct Quantiser {
    pub dropped_bits: u32,
    /// This has none of the dropped bits, so no sum becomes negative, and 0 stays 0.
    bias: f64,
}

impl Quantiser {
    /// A sum will be off by the relative error of so many `dropped_bits`, and by no more than the `absolute_error` besides.
    pub fn new(dropped_bits: u32, absolute_error: f64) -> Quantiser {
        // Adding the bias is itself rounded, in the last place.
        let bias = absolute_error / (error_of(dropped_bits) + f64::EPSILON);
        let bias = if dropped_bits > 0 && bias >= f64::MIN_POSITIVE { bias.min(MOST_BIAS) } else { 0.0 };
        let shift = dropped_bits.max(BIAS_SHIFT);
        Quantiser { dropped_bits, bias: f64::from_bits(bias.to_bits() >> shift << shift) }
    }

    /// Returns the number of the step that is nearest to a `field`.
    #[inline(always)]
    pub fn step_of(self, field: [u8; 8]) -> u64 {
        match self.dropped_bits {
            0 => u64::from_le_bytes(field),
            bits => round((f64::from_le_bytes(field) + self.bias).to_bits(), bits),
        }
    }

    /// Returns the field that a `step` stands for.
    #[inline(always)]
    pub fn field_at(self, step: u64) -> [u8; 8] {
        match self.dropped_bits {
            0 => step.to_le_bytes(),
            bits => (f64::from_bits(step << bits) - self.bias).to_le_bytes(),
        }
    }

    pub fn put(self, out: &mut Vec<u8>) {
        out.push(self.dropped_bits as u8);
        if self.dropped_bits > 0 {
            ((self.bias.to_bits() >> BIAS_SHIFT) as u16).encode(out);
        }
    }

    pub fn take(input: &mut &[u8]) -> Option<Quantiser> {
        let dropped_bits = Some(u8::decode(input)?.into()).filter(|&bits| bits <= MANTISSA_BITS)?;
        let bias = if dropped_bits > 0 { u16::decode(input)? } else { 0 };
        Some(Quantiser { dropped_bits, bias: f64::from_bits(u64::from(bias) << BIAS_SHIFT) })
    }
}

#[derive(Clone, Copy)]
pub struct ErrorBudget {
    pub relative_error: f64,
    /// This is the part of that error that may be spent here.
    pub part: f64,
    /// How many supersteps the program says that it takes. The bound does not rest on this being true.
    pub supersteps: Option<u64>,
    /// How often a message can be rounded on its way.
    pub roundings: u32,
}

impl ErrorBudget {
    /// Returns how many low bits of the mantissa may be rounded away in this `superstep`.
    pub fn dropped_bits(&self, superstep: u64) -> u32 {
        let allowed =
            self.relative_error.ln_1p() * self.part * self.share(superstep) / f64::from(self.roundings);
        // An error that is NaN or negative allows none.
        (1..=MANTISSA_BITS).rev().find(|&dropped| error_of(dropped) <= allowed).unwrap_or(0)
    }

    fn share(&self, superstep: u64) -> f64 {
        match self.supersteps {
            Some(supersteps) if superstep < supersteps => 1.0 / supersteps as f64,
            Some(_) => 0.0,
            // These are the differences of `c / (c + s)`, which falls from 1 towards 0.
            None => {
                let from_origin = USUAL_SUPERSTEPS + superstep as f64;
                USUAL_SUPERSTEPS / (from_origin * (from_origin + 1.0))
            }
        }
    }
}

/// The greatest relative error of one rounding.
fn error_of(dropped_bits: u32) -> f64 {
    1.0 / (2u64 << (MANTISSA_BITS - dropped_bits)) as f64
}

/// Rounds the bits of an `f64` to the nearest multiple of `2^dropped_bits`, and returns that multiple's number. A carry
/// out of the mantissa goes into the exponent, which is the right result.
#[inline(always)]
pub fn round(bits: u64, dropped_bits: u32) -> u64 {
    bits.wrapping_add(1 << dropped_bits >> 1) >> dropped_bits
}

/// Whether [`round`] keeps to its relative error for these bits. It does not for a subnormal number, for one so large
/// that it could become infinite, or for what is no finite, non-negative number at all.
#[inline(always)]
pub fn can_round(bits: u64) -> bool {
    const LEAST: u64 = f64::MIN_POSITIVE.to_bits();
    const MOST: u64 = (f64::MAX / 2.0).to_bits();
    (bits == 0) | (bits.wrapping_sub(LEAST) <= MOST - LEAST)
}

#[multiversion(targets("x86_64+avx2"))]
pub fn can_round_all(floats: &[[u8; 8]]) -> bool {
    floats.iter().fold(0, |flaws, &float| flaws | u64::from(!can_round(u64::from_le_bytes(float)))) == 0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_errors_of_all_supersteps_stay_within_the_budget_even_if_the_job_overruns() {
        for supersteps in [None, Some(0), Some(1), Some(51), Some(1001)] {
            for (relative_error, roundings) in [(5e-10, 1), (5e-10, 2), (0.5, 2), (1e-15, 1)] {
                let budget = ErrorBudget { relative_error, part: 1.0, supersteps, roundings };
                let dropped = (0..20_000).map(|superstep| budget.dropped_bits(superstep));
                let growth = |bits| f64::from(roundings) * error_of(bits).ln_1p();
                let error = dropped.filter(|&bits| bits > 0).map(growth).sum::<f64>().exp_m1();
                assert!(error <= relative_error, "{error} for {supersteps:?} supersteps");
            }
        }
    }

    #[test]
    fn fifty_updates_between_machines_keep_35_bits_and_a_senseless_error_keeps_all() {
        let dropped_for = |relative_error| {
            ErrorBudget { relative_error, part: MESSAGES_PART, supersteps: Some(51), roundings: 1 }
                .dropped_bits(7)
        };
        assert_eq!(MANTISSA_BITS - dropped_for(8.5e-10), 35);
        assert_eq!([0.0, -1e-3, -2.0, f64::NAN].map(dropped_for), [0; 4]);
    }

    #[test]
    fn a_biased_sum_keeps_to_both_errors_and_never_turns_negative() {
        for (dropped, absolute_error) in
            (1..=MANTISSA_BITS).flat_map(|it| [0.0, 3e-20, 1e300].map(|error| (it, error)))
        {
            let mut bytes = Vec::new();
            let sender = Quantiser::new(dropped, absolute_error);
            sender.put(&mut bytes);
            let receiver = Quantiser::take(&mut &bytes[..]).unwrap();
            let sent = |sum: f64| f64::from_le_bytes(receiver.field_at(sender.step_of(sum.to_le_bytes())));
            assert_eq!(sent(0.0).to_bits(), 0);
            for sum in
                (0..4000).map(|nth| 1e-25 * 1.0171f64.powi(nth)).chain([f64::MIN_POSITIVE, f64::MAX / 2.0])
            {
                let allowed = absolute_error + sum * (error_of(dropped) + 2.0 * f64::EPSILON);
                assert!(
                    sent(sum) >= 0.0 && (sent(sum) - sum).abs() <= allowed,
                    "{sum:e} less {dropped} bits"
                );
            }
        }
    }

    #[test]
    fn a_number_that_can_be_rounded_is_off_by_no_more_than_the_stated_error() {
        for dropped in 1..=MANTISSA_BITS {
            let halfway = f64::from_bits(1f64.to_bits() + (1 << dropped >> 1));
            for number in
                [halfway, halfway.next_down(), 2f64.next_down(), f64::MIN_POSITIVE, f64::MAX / 2.0, 0.0]
            {
                assert!(can_round(number.to_bits()));
                let rounded = f64::from_bits(round(number.to_bits(), dropped) << dropped);
                assert!(
                    (rounded - number).abs() <= number * error_of(dropped),
                    "{number:e} less {dropped} bits"
                );
            }
        }
        for number in [f64::MIN_POSITIVE.next_down(), f64::MAX, f64::INFINITY, f64::NAN, -0.0, -1.0] {
            assert!(!can_round(number.to_bits()), "{number:e}");
        }
    }
}
