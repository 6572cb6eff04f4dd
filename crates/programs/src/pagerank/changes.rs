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

use lockstep_program::{Messages, Vertex};

use super::{PageRank, Total};

/// A float's error stays in a rank that is only ever added to, and the rank can then fall to `1 - d` of what it was. With no more
/// updates than this times `1 - d`, such errors stay far below the part of the bound that is left to them.
const MOST_UPDATES_OVER_TELEPORT: f64 = 1000.0;
const MANTISSA_BITS: u32 = 52;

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
    /// This is `2 e (1 - d)`, times the factor from a power of two to the least float that has it as its last place.
    scale: f64,
}

impl<T: Total> PageRank<T> {
    /// Returns `None` for a job that the bound does not cover.
    pub(super) fn changes_in(&self, superstep: u64, dangling: f64, error: f64) -> Option<Changes> {
        let teleport = 1.0 - self.damping;
        if self.starts_warm
            || self.tolerance > 0.0
            || self.iterations as f64 >= MOST_UPDATES_OVER_TELEPORT * teleport
        {
            return None;
        }
        let before = self.changes.filter(|before| before.sends_changes);
        Some(Changes {
            receives_changes: before.is_some(),
            // Lumped sinks have no ranks to add to until the last update but one, so that one is made of whole messages.
            sends_changes: self.changes.is_some() && superstep + 2 != self.iterations,
            dangling,
            undelivered: dangling - before.map_or(0.0, |before| before.dangling),
            scale: 2.0 * error * teleport * (1u64 << MANTISSA_BITS) as f64,
        })
    }
}

impl Changes {
    /// Returns the dangling rank after this superstep, given what its vertices have `aggregated`.
    pub fn dangling_after(self, aggregated: f64) -> f64 {
        if self.receives_changes { self.dangling + aggregated } else { aggregated }
    }

    #[inline(always)]
    pub fn update<T: Total>(
        &self,
        program: &PageRank<T>,
        vertex: &mut Vertex<PageRank<T>>,
        messages: Messages<PageRank<T>>,
    ) {
        let (d, even_share) = (program.damping, 1.0 / vertex.vertex_count() as f64);
        let (old, out_degree) = (*vertex.value, vertex.out_degree() as f64);
        let received = d * (messages.combined().into() + self.undelivered * even_share);
        // What a sink aggregates must not depend on its old rank.
        let (rank, counted) = match vertex.superstep() {
            _ if self.receives_changes => (old + received, received),
            0 => (even_share, even_share),
            _ => ((1.0 - d) * even_share + received, (1.0 - d) * even_share + received),
        };
        vertex.aggregate(((counted * (1.0 - out_degree.min(1.0))).into(), (rank - old).abs().into()));
        *vertex.value = rank;
        if vertex.superstep() >= program.iterations {
            return vertex.vote_to_halt();
        }
        let fraction = 1.0 / out_degree.max(1.0);
        // The last place of this is the greatest power of two within `2 e b / degree`. A share above it is a multiple of that already.
        let bias =
            f64::from_bits((self.scale * even_share * fraction).to_bits() >> MANTISSA_BITS << MANTISSA_BITS);
        let share_of = |rank: f64| {
            if rank * fraction < bias { (rank * fraction + bias) - bias } else { rank * fraction }
        };
        let sent = if self.sends_changes { share_of(old) } else { 0.0 };
        vertex.send_to_neighbours((share_of(rank) - sent).into());
    }
}
