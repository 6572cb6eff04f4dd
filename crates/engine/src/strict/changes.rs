//! Lets a program [send only the changes](Program::by_changes) of its messages, in an attempt whose links have no histories.
//!
//! Invariant: no change is ever saved. A checkpoint has the values and the rule for whole messages, just as if those had been sent. So
//! each attempt begins with whole messages and decides anew, and no attempt needs to know what another has done.

use lockstep_graph::BLOCK_SENDERS;
use lockstep_net::Mesh;
use lockstep_program::Program;

use crate::barrier::GlobalState;
use crate::coding::Policy;
use crate::dense::totals;
use crate::{CallScope, Plan, Settings};

/// An attempt's program sends changes, and may spend this error on rounding them.
#[derive(Clone, Copy)]
pub(super) struct Changes {
    error: f64,
    /// No message goes through more additions than this on its way into a vertex's sum.
    additions: u64,
}

impl Changes {
    /// Decides whether the attempt sends changes, before it has sent anything, and tells its `coding`. All members decide alike.
    pub fn choose<P: Program>(
        program: &P,
        coding: &mut Policy,
        (mesh, plan, settings): (&Mesh, &Plan, &Settings),
        global: &GlobalState<P>,
    ) -> Option<Changes> {
        // The messages of hubs cannot be regenerated, so a checkpoint would have to keep them. A restored inbox may have an absolute
        // error, which would add to that of the changes.
        let is_allowed = settings.combine
            && settings.compression.codes_from_the_start(mesh.routes())
            && plan.partitioning.hubs().ids().is_empty()
            && (global.position.superstep == 0 || global.in_flight() > 0);
        let error = coding.error_for_changes().filter(|_| is_allowed)?;
        let changes = Changes { error, additions: most_additions(plan, mesh.members()) };
        changes.next_variant(program, global)?;
        coding.expect_changes_from(global.position.superstep);
        Some(changes)
    }

    /// Returns the variant of the `program` for the next superstep.
    pub fn next_variant<P: Program>(self, program: &P, global: &GlobalState<P>) -> Option<P> {
        CallScope::Aggregating.run(|| {
            program.by_changes(global.position.superstep, global.aggregated(), self.error, self.additions)
        })
    }
}

/// Every vertex sends, so each superstep is dense. A row's total joins a mirror with one from each other block of its member. A relay
/// and then an inbox each take up to two mirrors from every member, since guests have their own.
fn most_additions(plan: &Plan, members: usize) -> u64 {
    let ([senders, edges], mut owned) = (plan.most_in_a_partition, vec![0; members]);
    plan.owners.iter().for_each(|owner| owned[owner.index()] += 1);
    let blocks = owned.into_iter().fold(0, u64::max) * senders.div_ceil(BLOCK_SENDERS as u64);
    totals::most_combinings(edges) + blocks + 4 * members as u64
}
