//! The types of float in which weights were stored, before they were widened to 64 bits.

use half::f16;
use serde::{Deserialize, Serialize};

/// Which narrow floats some weights come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NarrowFloats {
    pub(crate) has_32_bits: bool,
    pub(crate) has_16_bits: bool,
}

impl NarrowFloats {
    pub(crate) fn merge(self, other: NarrowFloats) -> NarrowFloats {
        NarrowFloats {
            has_32_bits: self.has_32_bits || other.has_32_bits,
            has_16_bits: self.has_16_bits || other.has_16_bits,
        }
    }

    /// Returns what `number` becomes in each of these types. It stays itself in the others, and where it would vanish.
    pub(super) fn stored(self, number: f64) -> [f64; 2] {
        [(self.has_32_bits, f64::from(number as f32)), (self.has_16_bits, f16::from_f64(number).into())]
            .map(|(is_used, rounded)| if is_used && rounded != 0.0 { rounded } else { number })
    }
}
