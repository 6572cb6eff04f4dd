//! A street grid with its junctions numbered row by row.
//!
//! Three streets in ten are missing, which leaves detours and small islands. Every 48th row and column,
//! counted from the centre, is a fast road without gaps that runs both ways. A street has one weight for
//! both directions, and which streets are missing depends on the seed alone.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::Edge;
use crate::random::Random;

const GAP_PERCENT: u64 = 30;
const FAST_ROAD_SPACING: u64 = 48;
const STREET_TENTHS: Range<u64> = 100..600;
const FAST_ROAD_TENTHS: Range<u64> = 40..90;
/// Of 2, from about 1e-9 to 1e9.
const SPREAD_EXPONENTS: u64 = 60;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Streets {
    pub weights: StreetWeights,
    /// How many of the streets that are no fast roads run one way only.
    pub one_way_percent: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum StreetWeights {
    /// The time to drive it, in seconds to one decimal.
    Times,
    /// As `Times`, but half are 0, which makes many cycles of no weight.
    Zero,
    /// Below 1, with all 53 bits in use, so that nearly every sum is rounded.
    Fractional,
    /// As many in each of 18 decades, so that a distance often swallows a weight whole.
    Spread,
}

impl Streets {
    pub const USUAL: Streets = Streets { weights: StreetWeights::Times, one_way_percent: 0 };
}

impl StreetWeights {
    pub const NAMES: [(&str, StreetWeights); 4] = [
        ("times", StreetWeights::Times),
        ("zero", StreetWeights::Zero),
        ("fractional", StreetWeights::Fractional),
        ("spread", StreetWeights::Spread),
    ];

    fn draw(self, is_fast: bool, street: &mut Random) -> f64 {
        let seconds = street.within(if is_fast { FAST_ROAD_TENTHS } else { STREET_TENTHS }) as f64 / 10.0;
        match self {
            StreetWeights::Zero if street.percent(50) => 0.0,
            StreetWeights::Times | StreetWeights::Zero => seconds,
            StreetWeights::Fractional => street.fraction(),
            StreetWeights::Spread => {
                let power = (1u64 << street.below(SPREAD_EXPONENTS)) as f64;
                (1.0 + street.fraction()) * power / (1u64 << (SPREAD_EXPONENTS / 2)) as f64
            }
        }
    }
}

#[derive(Clone, Debug)]
pub(crate) struct Road {
    columns: u64,
    rows: u64,
    streets: Streets,
    random: Random,
}

impl Road {
    pub fn new((columns, rows): (u64, u64), streets: Streets, random: Random) -> Road {
        Road { columns, rows, streets, random }
    }

    /// Two fast roads cross here.
    pub fn centre(&self) -> u64 {
        self.rows / 2 * self.columns + self.columns / 2
    }

    pub fn edges(&self, sources: Range<u64>, mut sink: impl FnMut(Edge)) {
        let Streets { weights, one_way_percent } = self.streets;
        let is_fast = |line: u64, lines: u64| line.abs_diff(lines / 2).is_multiple_of(FAST_ROAD_SPACING);
        for source in sources {
            let (row, column) = (source / self.columns, source % self.columns);
            let (fast_row, fast_column) = (is_fast(row, self.rows), is_fast(column, self.columns));
            let neighbours = [
                (row > 0).then(|| (source - self.columns, fast_column)),
                (column > 0).then(|| (source - 1, fast_row)),
                (column + 1 < self.columns).then(|| (source + 1, fast_row)),
                (row + 1 < self.rows).then(|| (source + self.columns, fast_column)),
            ];
            for (target, fast) in neighbours.into_iter().flatten() {
                let mut street = self.random.fork(source.min(target)).fork(source.max(target));
                if !fast && street.percent(GAP_PERCENT) {
                    continue;
                }
                let weight = weights.draw(fast, &mut street);
                let is_one_way = one_way_percent > 0 && !fast && street.percent(one_way_percent);
                if !is_one_way || street.percent(50) == (source < target) {
                    sink(Edge { source, target, weight });
                }
            }
        }
    }
}
