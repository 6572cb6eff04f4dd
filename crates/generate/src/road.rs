//! A street grid with its junctions numbered row by row.
//!
//! Every street runs both ways, and its weight is the time to drive it, in seconds to one decimal.
//! Three streets in ten are missing, which leaves detours and small islands. Every 48th row and column,
//! counted from the centre, is a fast road without gaps.

use std::ops::Range;

use crate::Edge;
use crate::random::Random;

const GAP_PERCENT: u64 = 30;
const FAST_ROAD_SPACING: u64 = 48;
const STREET_TENTHS: Range<u64> = 100..600;
const FAST_ROAD_TENTHS: Range<u64> = 40..90;

#[derive(Clone, Debug)]
pub(crate) struct Road {
    columns: u64,
    rows: u64,
    random: Random,
}

impl Road {
    pub fn new((columns, rows): (u64, u64), random: Random) -> Road {
        Road { columns, rows, random }
    }

    /// Two fast roads cross here.
    pub fn centre(&self) -> u64 {
        self.rows / 2 * self.columns + self.columns / 2
    }

    pub fn edges(&self, sources: Range<u64>, mut sink: impl FnMut(Edge)) {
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
                if fast || !street.percent(GAP_PERCENT) {
                    let tenths = street.within(if fast { FAST_ROAD_TENTHS } else { STREET_TENTHS });
                    sink(Edge { source, target, weight: tenths as f64 / 10.0 });
                }
            }
        }
    }
}
