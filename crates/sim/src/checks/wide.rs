//! On a wide cluster, where an attempt is expensive, each fault costs few of them, and none but its victims.

use std::collections::BTreeSet;

use lockstep_control::ledger::Assignment;

use super::Verdict;
use crate::coverage::Seen;
use crate::facts::JobFacts;
use crate::scenario::Theme;
use crate::world::World;

/// Each leader is allowed its own copies of the output, so their number must be bounded too.
pub fn check_takeover(world: &World) -> Verdict {
    let is_called_for = world.times_seen(Seen::Takeover) <= world.times_seen(Seen::CoordinatorKilled);
    ensure!(is_called_for || world.scenario.theme != Theme::Wide, "a living leader is deposed");
    Ok(())
}

pub fn check_attempt(world: &World, job: &JobFacts, assignment: &Assignment) -> Verdict {
    let Some(before) = job.attempts.last().filter(|_| world.scenario.theme == Theme::Wide) else {
        return Ok(());
    };
    let allowance = &world.checks.allowance;
    allowance.attempts.set(allowance.attempts.get().checked_sub(1).ok_or("a fault costs too many attempts")?);
    let stay: BTreeSet<_> = assignment.members.iter().map(|member| &member.worker.name).collect();
    for name in
        before.assignment.members.iter().map(|member| &member.worker.name).filter(|name| !stay.contains(name))
    {
        ensure!(allowance.victims.borrow().contains(name), "{name} is sound, but is left out");
    }
    Ok(())
}
