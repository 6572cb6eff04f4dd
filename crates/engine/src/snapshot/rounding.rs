//! Rounds the floats in a checkpoint, within the part of the program's error that messages leave.
//!
//! Rounding changes only the saved copy. An attempt that resumes from it starts with values and messages that are off by one
//! more rounding, and by [the bound for messages](crate::coding::rounding) the program does not enlarge that. The history of a
//! result has at most one such restore from each attempt. So each attempt gets a share of the budget, and the shares add up to
//! less than 1 for any number of recoveries.

use lockstep_net::Mesh;
use lockstep_program::Program;
use lockstep_protocol::Attempt;
use multiversion::multiversion;

use crate::Compression;
use crate::coding::Policy;
use crate::coding::rounding::{ErrorBudget, MESSAGES_PART, can_round, round};

/// The shares are the differences of `c / (c + attempts)` for this `c`. The first attempt, which is usually the only one, gets 4/7.
const USUAL_ATTEMPTS: f64 = 0.75;

/// Rounding would save a member with fewer vertices less than half a megabyte. So such a job keeps its bits through a recovery.
const LEAST_VERTICES: u64 = 100_000;

pub(crate) struct Rounding {
    budget: Option<ErrorBudget>,
    compression: Compression,
}

impl Rounding {
    pub fn new<P: Program>(program: &P, compression: Compression) -> Rounding {
        Rounding { budget: Policy::new(program, compression).budget, compression }
    }

    /// Returns how many low bits of a mantissa may be rounded away. Only a job whose messages are rounded anyway drops any.
    pub fn dropped_bits(&self, mesh: &Mesh, vertices: u64) -> u32 {
        let rounds_messages = self.compression.codes_from_the_start(mesh.routes());
        let is_large = vertices >= LEAST_VERTICES * mesh.members() as u64;
        self.budget
            .filter(|_| rounds_messages && is_large)
            .map_or(0, |budget| dropped_bits(budget, mesh.attempt()))
    }
}

fn dropped_bits(budget: ErrorBudget, attempt: Attempt) -> u32 {
    let end = USUAL_ATTEMPTS + f64::from(attempt.0);
    let part = (1.0 - MESSAGES_PART) * USUAL_ATTEMPTS / ((end - 1.0) * end);
    ErrorBudget { part, supersteps: Some(1), roundings: 1, ..budget }.dropped_bits(0)
}

/// Rounds encoded `f64`s. Those for which the bound would not hold keep all their bits.
#[multiversion(targets("x86_64+avx2"))]
pub(super) fn round_all(floats: &mut [u8], dropped_bits: u32) {
    for float in floats.as_chunks_mut().0 {
        let bits = u64::from_le_bytes(*float);
        *float = if can_round(bits) { round(bits, dropped_bits) << dropped_bits } else { bits }.to_le_bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_restore_from_every_one_of_a_million_attempts_stays_within_the_part_for_checkpoints() {
        let budget =
            ErrorBudget { relative_error: 8.5e-10, part: MESSAGES_PART, supersteps: Some(51), roundings: 2 };
        let dropped =
            (1..1_000_000).map(|attempt| dropped_bits(budget, Attempt(attempt))).take_while(|&bits| bits > 0);
        let error: f64 = dropped.map(|bits| 2f64.powi(bits as i32 - 53)).sum();
        assert!(error <= 8.5e-10f64.ln_1p() * (1.0 - MESSAGES_PART), "{error:e}");
        assert_eq!([1, 2, 1_000_000].map(|attempt| dropped_bits(budget, Attempt(attempt))), [19, 17, 0]);
    }

    #[test]
    fn floats_that_the_bound_does_not_cover_keep_their_bits() {
        let odd = [5e-324, -0.1, f64::MAX, f64::INFINITY, f64::from_bits(!0)].map(f64::to_le_bytes).concat();
        let mut rounded = odd.clone();
        round_all(&mut rounded, 19);
        assert_eq!(rounded, odd);
    }
}
