//! The one wait of a recovery: for absent workers whose files would make a newer checkpoint whole.
//!
//! The job waits for as long as going on without them would cost, and never beyond a cap.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{Incarnation, WorkerInfo};

use crate::Tick;
use crate::io::{Io, Task};
use crate::job::context::Context;
use crate::membership::{WAVE_GAP, await_closed_port};

/// A worker that is silent, and not known to be dead, is waited for this many failure timeouts, however little is at stake.
const LEAST_TIMEOUTS: u32 = 2;
const MOST_TIMEOUTS: u32 = 12;

/// It serves one change of attempt.
#[derive(Default)]
pub(super) struct HolderWait {
    waiting_since: Option<Tick>,
    /// Each of these ends when that worker proves to be dead.
    probes: BTreeMap<Incarnation, Task<()>>,
}

impl HolderWait {
    /// Returns the name of one of the `holders` that is absent, while the wait for it is worth the `stake`.
    /// With `are_returning`, others have come back with their files, so the rest of that wave is waited for too.
    pub fn await_any<'a>(
        &mut self,
        holders: impl Iterator<Item = &'a WorkerInfo>,
        (stake, are_returning): (Duration, bool),
        Context { io, membership, config, .. }: &Context,
    ) -> Option<String> {
        let scanned = membership.keepers().filter(|(.., files)| !files.is_scanning);
        // A worker of the same name has brought back whatever is left on that disk.
        let present = BTreeSet::from_iter(scanned.map(|(worker, ..)| &worker.name));
        let joined = BTreeSet::from_iter(membership.joined().map(|worker| &worker.name));
        let absent = Vec::from_iter(holders.filter(|worker| !present.contains(&worker.name)));
        let mut is_dead = |worker: &WorkerInfo| {
            let probe = || Task::start(io, |io| await_closed_port(io, worker.address.clone()));
            membership.has_just_died(worker.incarnation)
                || self.probes.entry(worker.incarnation).or_insert_with(probe).poll().is_some()
        };
        let silent = Vec::from_iter(absent.iter().filter(|it| joined.contains(&it.name) || !is_dead(it)));
        let (least, most) = (LEAST_TIMEOUTS * config.failure_timeout, MOST_TIMEOUTS * config.failure_timeout);
        let (awaited, timeout) = match silent.first() {
            // A standby may reach them, and needs a few timeouts to find that out and take over.
            Some(&silent) if membership.has_named_standbys() => (silent, most),
            Some(&silent) => (silent, stake.clamp(least, most)),
            None if are_returning && !membership.arrivals_have_stopped(WAVE_GAP) => (absent.first()?, most),
            None => (absent.first()?, stake.min(most)),
        };
        self.lasts(io, timeout).then(|| awaited.name.clone())
    }

    /// Returns whether the job is still to wait for workers that are cut off from their peers to pass their files on.
    pub fn await_cut_off(&mut self, stake: Duration, context: &Context) -> bool {
        self.lasts(context.io, stake.min(MOST_TIMEOUTS * context.config.failure_timeout))
    }

    fn lasts(&mut self, io: &Io, timeout: Duration) -> bool {
        !io.has_reached(*self.waiting_since.get_or_insert(io.now()) + timeout)
    }
}
