//! On a wide cluster, where an attempt is dear, each fault costs few of them, and none but its victims.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use lockstep_control::ledger::Roster;

use super::{JobFacts, Verdict};
use crate::scenario::Theme;
use crate::world::World;

/// What the faults so far may cost.
#[derive(Default)]
pub struct Allowance {
    victims: RefCell<BTreeSet<String>>,
    attempts: Cell<usize>,
}

impl Allowance {
    /// What the last fault left unused does not carry over.
    pub fn renew(&self, victims: impl Iterator<Item = String>, attempts: usize) {
        self.victims.replace(victims.collect());
        self.attempts.set(attempts);
    }
}

pub fn check_attempt(world: &World, job: &JobFacts, roster: &Roster) -> Verdict {
    let Some(before) = job.attempts.last().filter(|_| world.scenario.theme == Theme::Wide) else {
        return Ok(());
    };
    let allowance = &world.checks.allowance;
    allowance.attempts.set(allowance.attempts.get().checked_sub(1).ok_or("a fault costs too many attempts")?);
    let stay: BTreeSet<_> = roster.seats.iter().map(|seat| &seat.worker.name).collect();
    for name in before.roster.seats.iter().map(|seat| &seat.worker.name).filter(|name| !stay.contains(name)) {
        ensure!(allowance.victims.borrow().contains(name), "{name} is sound, but is left out");
    }
    Ok(())
}
