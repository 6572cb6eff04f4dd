//! Which absent workers a recovery waits for, because their files would make a newer checkpoint whole.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::Incarnation;

use super::wait::Wait;
use crate::io::Task;
use crate::job::context::Context;
use crate::ledger::Holder;
use crate::membership::{WAVE_GAP, await_closed_port};

/// A worker that is silent, and not known to be dead, is waited for this many failure timeouts, however little is at stake.
const LEAST_TIMEOUTS: u32 = 2;

/// A standby may reach such a worker, and gets this many failure timeouts to find that out and take over.
const STANDBY_TIMEOUTS: u32 = 12;

#[derive(Default)]
pub(super) struct HolderWait {
    /// Each of these ends when that worker proves to be dead.
    probes: BTreeMap<Incarnation, Task<()>>,
}

impl HolderWait {
    /// Returns the name of one of the `holders` that is absent, while the `wait` for it is worth the `stake`.
    /// With `are_returning`, others have come back with their files, so the rest of that wave is waited for too.
    pub fn await_any<'a>(
        &mut self,
        wait: &Wait,
        holders: impl Iterator<Item = &'a Holder>,
        (stake, are_returning): (Duration, bool),
        context @ Context { io, membership, config, .. }: &Context,
    ) -> Option<String> {
        let scanned = membership.keepers().filter(|(.., files)| {
            !files.is_scanning && files.checkpoints.iter().all(|it| !it.has_unreadable)
        });
        // A worker of the same name has brought back whatever is left on that disk.
        let present = BTreeSet::from_iter(scanned.map(|(worker, ..)| &worker.name));
        let joined = BTreeSet::from_iter(membership.joined().map(|worker| &worker.name));
        let absent = Vec::from_iter(holders.filter(|worker| !present.contains(&worker.name)));
        let mut is_dead = |worker: &Holder| {
            let probe = || Task::start(io, |io| await_closed_port(io, worker.address.clone()));
            membership.has_just_died(worker.incarnation)
                || self.probes.entry(worker.incarnation).or_insert_with(probe).poll().is_some()
        };
        let silent = Vec::from_iter(absent.iter().filter(|it| joined.contains(&it.name) || !is_dead(it)));
        let (awaited, least_timeouts) = match silent.first() {
            Some(&silent) if membership.has_named_standbys() => (silent, STANDBY_TIMEOUTS),
            Some(&silent) => (silent, LEAST_TIMEOUTS),
            None => (absent.iter().find(|it| !it.is_ephemeral)?, 0),
        };
        let is_in_wave = are_returning && silent.is_empty() && !membership.arrivals_have_stopped(WAVE_GAP);
        (is_in_wave || wait.is_worth(stake.max(least_timeouts * config.failure_timeout), context))
            .then(|| awaited.name.clone())
    }
}
