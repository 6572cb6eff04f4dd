//! PageRank that sends only the change of each vertex's share, for links that have no memory for their last values.
//!
//! A sender rounds its share to a multiple of a power of two, and sends the difference from the same function of its old rank. The
//! differences telescope, so a receiver that adds them to its rank has the sum of the rounded shares, and nobody keeps more state.
//!
//! # The bound
//!
//! Let `b = (1 - d) / N`, and let an update be `r' = b + A r` with no negative entry in `A`. All of a vertex's shares together are
//! rounded by at most `e b`. If its rank `r` is off by at most `e (r - b)`, it thus passes on an error of at most `e r`. Then `r'` is off by at
//! most `e A r = e (r' - b)`. By induction, every rank is within `e` of itself. `journal/changes.md` adds restores and the floats' own errors.

/// The floats' errors in the dangling rank stay there, and grow with `1 / (1 - d)`. A job makes fewer updates than this times `1 - d`.
const MOST_UPDATES_OVER_TELEPORT: f64 = 1000.0;
const MANTISSA_BITS: u32 = 52;
/// A change is rounded this often besides its additions: when it is made, and when it is turned into a rank's.
const OTHER_ROUNDINGS: f64 = 4.0;

/// Returns whether the floats' errors fit the bound in a job that starts evenly and makes so many `updates`, if no change goes through more
/// than so many `additions`.
///
/// A superstep with changes rounds no sum on a link, and so leaves its share of another `error` unspent. That must pay for the errors of its
/// sums and of the addition to each rank, which stay in the ranks.
pub(super) fn bound_covers(updates: u64, damping: f64, error: f64, additions: u64) -> bool {
    let (updates, teleport) = (updates as f64, 1.0 - damping);
    let roundings = 2.0 * (additions as f64 + OTHER_ROUNDINGS) + updates;
    updates < MOST_UPDATES_OVER_TELEPORT * teleport
        && roundings * f64::EPSILON / 2.0 <= teleport * error / (updates + 1.0)
}

/// What one superstep receives and sends.
#[derive(Clone, Copy)]
pub(super) struct Changes {
    /// Whether the messages of the superstep before were changes, and whether this one's are.
    receives_changes: bool,
    sends_changes: bool,
    /// This is the dangling rank after the superstep before.
    dangling: f64,
    /// This is what the messages lack: that rank if they are whole, and otherwise its change.
    undelivered: f64,
    damping: f64,
    /// This is `2 e (1 - d)`, times the factor from a power of two to the least float that has it as its last place.
    scale: f64,
}

impl Changes {
    /// Returns what follows the `latest`, if any, in a job that starts evenly and makes so many `updates`.
    pub fn after(
        latest: Option<Changes>,
        (superstep, updates): (u64, u64),
        damping: f64,
        dangling: f64,
        error: f64,
    ) -> Changes {
        let (teleport, before) = (1.0 - damping, latest.filter(|before| before.sends_changes));
        Changes {
            receives_changes: before.is_some(),
            // Lumped sinks have no ranks to add to until the last update but one, so that one is made of whole messages.
            sends_changes: latest.is_some() && superstep + 2 != updates,
            dangling,
            undelivered: dangling - before.map_or(0.0, |before| before.dangling),
            damping,
            scale: 2.0 * error * teleport * (1u64 << MANTISSA_BITS) as f64,
        }
    }

    /// Returns the dangling rank after this superstep, given what its vertices have `aggregated`.
    pub fn dangling_after(self, aggregated: f64) -> f64 {
        if self.receives_changes { self.dangling + aggregated } else { aggregated }
    }

    /// Returns the rank of a vertex whose messages add up to `total`, and what it aggregates if it is a sink. That must not
    /// depend on its `old` rank.
    #[inline(always)]
    pub fn rank(&self, superstep: u64, even_share: f64, old: f64, total: f64) -> (f64, f64) {
        let received = self.damping * (total + self.undelivered * even_share);
        let whole = if superstep == 0 { even_share } else { (1.0 - self.damping) * even_share + received };
        if self.receives_changes { (old + received, received) } else { (whole, whole) }
    }

    /// Returns what a vertex sends along each edge when its `old` rank has become this `rank`.
    #[inline(always)]
    pub fn message(&self, even_share: f64, out_degree: f64, old: f64, rank: f64) -> f64 {
        let fraction = 1.0 / out_degree.max(1.0);
        // The last place of this is the greatest power of two within `2 e b / degree`. A share above it is a multiple of that already.
        let bias =
            f64::from_bits((self.scale * even_share * fraction).to_bits() >> MANTISSA_BITS << MANTISSA_BITS);
        let share_of = |rank: f64| {
            if rank * fraction < bias { (rank * fraction + bias) - bias } else { rank * fraction }
        };
        share_of(rank) - if self.sends_changes { share_of(old) } else { 0.0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn deeper_sums_longer_jobs_and_more_damping_each_rule_changes_out() {
        let covers = |updates, damping, additions| bound_covers(updates, damping, 3.7e-10, additions);
        assert!(covers(50, 0.85, 4800) && covers(149, 0.85, 1500));
        assert!(!covers(50, 0.85, 5000) && !covers(100, 0.85, 4800) && !covers(50, 0.9, 4800));
        assert!(!covers(200, 0.85, 0) && !covers(0, 1.0, 0));
    }
}
