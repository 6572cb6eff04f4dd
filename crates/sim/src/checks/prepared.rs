//! A prepared graph counts as saved from the start.

use lockstep_protocol::Orders;

use super::Verdict;
use crate::coverage::Seen;
use crate::facts::JobFacts;
use crate::scenario::Theme;
use crate::world::World;

pub(super) fn uses_prepared(world: &World, job: &JobFacts) -> bool {
    job.start.as_ref().is_some_and(|start| world.scenario.jobs[job.index].uses_prepared(start.partitions))
}

/// Members keep their spools until they hear that the graph is saved, and no files will come for a prepared one.
/// After a fault the leader may lack the reports that say so.
pub(super) fn check_prepared_graph(world: &World, job: &JobFacts, orders: &Orders) -> Verdict {
    let is_calm = world.scenario.theme == Theme::Calm && world.times_seen(Seen::Takeover) == 0;
    let has_computed = job.attempts.len() == 1 && orders.complete.is_some() && !orders.halt;
    ensure!(
        orders.is_graph_saved || !(is_calm && has_computed && uses_prepared(world, job)),
        "the leader waits for a prepared graph to be saved"
    );
    Ok(())
}
