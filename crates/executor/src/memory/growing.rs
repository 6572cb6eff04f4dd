//! Admits each superstep of a program whose values grow, since no plan can tell how far they will.

use lockstep_engine::{Computation, Result};
use lockstep_protocol::Footprint;

use super::Budget;
use super::admission::refuse;
use crate::member::Assignment;

/// Measuring visits every value, so it is repeated only when the process has changed by one part in this many.
const CHANGE_SHARE: u64 = 32;
/// Lists that grow side by side leave holes in the heap, so advice counts them this many times.
const ADVISED_COPIES: u64 = 2;

/// It serves one attempt.
#[derive(Default)]
pub struct GrowingValues {
    /// This is the member's footprint without them.
    admitted: Option<Footprint>,
    held_bytes: u64,
    /// The process held this much besides pages when they were measured.
    unpaged_bytes: u64,
}

impl GrowingValues {
    /// Makes room for what the next superstep may add, and for saving that. The coordinator is told, so that a recovery
    /// gives nobody more partitions than fit as they are now.
    pub fn admit(
        &mut self,
        budget: &Budget,
        assignment: &Assignment,
        computation: &dyn Computation,
    ) -> Result<()> {
        if computation.growth(self.held_bytes).is_none_or(|growth| growth.next_bytes == 0) {
            return Ok(());
        }
        let unpaged_bytes = budget.unpaged_bytes();
        if unpaged_bytes.abs_diff(self.unpaged_bytes) > unpaged_bytes / CHANGE_SHARE {
            (self.held_bytes, self.unpaged_bytes) = (computation.heap_bytes(), unpaged_bytes);
        }
        let Some(growth) = computation.growth(self.held_bytes) else { return Ok(()) };
        let admitted = *self.admitted.get_or_insert_with(|| assignment.footprint().unwrap_or_default());
        let need = budget.with_grown_values(assignment, admitted, self.held_bytes + growth.next_bytes);
        let has_room = budget.room_for_stages(assignment, [need]).and_then(|()| {
            budget.room_for(assignment, growth.next_bytes + need.fixed_bytes - admitted.fixed_bytes)
        });
        if let Err(lacking) = has_room {
            let most_bytes = ADVISED_COPIES * growth.final_bytes.max(self.held_bytes) + growth.next_bytes;
            let enough = budget.enough_for_grown_values(assignment, most_bytes);
            return Err(refuse(assignment, lacking.in_doubt_up_to(enough)));
        }
        assignment.report(|progress| progress.own.footprint = Some(need));
        Ok(())
    }
}

impl Budget {
    /// Notes for the advice that up to so many `values` may each come to own so many `bytes`.
    pub fn foresee_growth(&self, values: u64, bytes: u64) {
        self.foreseen.lock().growing_values = (values, ADVISED_COPIES * bytes);
    }

    /// Evicts pages until each thread has room to restore a partition, whose values may have grown to its share of the limit.
    pub fn make_room_to_restore(&self, assignment: &Assignment) {
        let bytes = self.limit_bytes / assignment.partitions().count() as u64 * self.threads;
        if let Some(lacking_bytes) = bytes.checked_sub(self.free_bytes()) {
            self.pager.give_back(lacking_bytes);
        }
    }
}
