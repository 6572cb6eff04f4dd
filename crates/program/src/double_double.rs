//! Sums of floats that do not depend on the order of their terms.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::{Datum, Fold, Json, Sum};

/// A sum in double-double arithmetic (Dekker, 1971): the rounded sum, and the sum of all that rounding has taken from it.
///
/// It is exact, and so the same in any order, unless a term is some 10^15 times smaller than the total, or less so in a very long
/// sum. Even then two orders agree to about 30 digits, so they practically always round to the same `f64`. It is shown as that.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct DoubleDouble(f64, f64);

impl From<f64> for DoubleDouble {
    #[inline]
    fn from(term: f64) -> DoubleDouble {
        DoubleDouble(term, 0.0)
    }
}

impl From<DoubleDouble> for f64 {
    #[inline]
    fn from(DoubleDouble(sum, error): DoubleDouble) -> f64 {
        if sum.is_finite() { sum + error } else { sum }
    }
}

impl Fold for Sum<DoubleDouble> {
    type Item = DoubleDouble;

    #[inline]
    fn identity() -> DoubleDouble {
        DoubleDouble::default()
    }

    /// Knuth's two-sum gives the error of the addition exactly.
    #[inline]
    fn fold(into: &mut DoubleDouble, item: DoubleDouble) {
        let sum = into.0 + item.0;
        let added = sum - into.0;
        let error = (into.0 - (sum - added)) + (item.0 - added);
        *into = DoubleDouble(sum, into.1 + (item.1 + error));
    }
}

impl Datum for DoubleDouble {
    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        (self.0, self.1).encode(out);
    }

    #[inline]
    fn decode(input: &mut &[u8]) -> Option<DoubleDouble> {
        Datum::decode(input).map(|(sum, error)| DoubleDouble(sum, error))
    }

    fn order(&self, other: &DoubleDouble) -> Ordering {
        (self.0, self.1).order(&(other.0, other.1))
    }

    fn describe(&self) -> String {
        f64::from(*self).describe()
    }

    fn to_json(&self) -> Json {
        f64::from(*self).to_json()
    }
}
