//! Lets a program [send only the changes](Program::by_changes) of its messages, in an attempt whose links have no histories.
//!
//! Invariant: no change is ever saved. A checkpoint has the values and the rule for whole messages, just as if those had been sent. So
//! each attempt begins with whole messages and decides anew, and no attempt needs to know what another has done.

use std::sync::Arc;

use lockstep_net::Mesh;
use lockstep_program::Program;

use super::Strict;
use crate::CallScope;
use crate::barrier::GlobalState;

/// An attempt's program sends changes, and may spend this error on rounding them.
#[derive(Clone, Copy)]
pub(super) struct Changes {
    error: f64,
}

impl<P: Program> Strict<P> {
    /// Decides whether the attempt sends changes, before it has sent anything. All members decide alike.
    pub(super) fn choose_changes(&mut self, mesh: &Mesh, global: &GlobalState<P>) {
        // The messages of hubs cannot be regenerated, so a checkpoint would have to keep them. A restored inbox may have an absolute
        // error, which would add to that of the changes.
        let is_allowed = self.settings.combine
            && self.settings.compression.codes_from_the_start(mesh.routes())
            && self.plan.partitioning.hubs().ids().is_empty()
            && (global.position.superstep == 0 || global.in_flight() > 0);
        let changes = self.coding.error_for_changes().map(|error| Changes { error });
        self.changes = changes.filter(|&changes| is_allowed && self.next_variant(changes, global).is_some());
        if self.changes.is_some() {
            self.coding.expect_changes_from(global.position.superstep);
        }
    }

    /// Puts the variant for the next superstep in the program's place, if the attempt sends changes.
    pub(super) fn vary_program(&mut self, global: &GlobalState<P>) {
        if let Some(changes) = self.changes {
            self.program = Arc::new(self.next_variant(changes, global).expect("a variant has a next one"));
        }
    }

    fn next_variant(&self, Changes { error }: Changes, global: &GlobalState<P>) -> Option<P> {
        CallScope::Aggregating
            .run(|| self.program.by_changes(global.position.superstep, global.aggregated(), error))
    }
}
