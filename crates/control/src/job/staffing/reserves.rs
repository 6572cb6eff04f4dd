//! Former members that keep their executors, because the checkpoint on the peers has yet to be copied again without them.
//!
//! A worker may be evicted for another's fault, or given up and still be alive. If the next attempt then loses a member too,
//! the two may have had the only copies of some partitions. So such a worker is only halted until the members compute again.
//! It would end its executor if another job took it, so for a bounded time none may. A paused job gives it a seat before then.
//! One that has notice stays while its time lasts, unless the job is paused and has no use for it.
//! Reserves are logged with each attempt, so a new leader keeps them.
//!
//! Invariant: a reserve's executor is trusted only beside a member of every attempt that it has missed. That member knows
//! which checkpoints those attempts have abandoned. If it has missed only one, and none of that one's members is left, then
//! nothing is left of that attempt but what the log has, and it needs no witness.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Duty, Incarnation, JobKey, Orders, WorkerInfo};

use super::{Prospects, begins_paused, donors};
use crate::coordinator::membership::{Membership, Standing};
use crate::job::LiveAttempt;
use crate::ledger::{AttemptRecord, JobRecord, Reserve, Roster, Seat};

#[derive(Default)]
pub(crate) struct Reserves {
    /// Each comes with its witnesses.
    all: BTreeMap<Incarnation, (Reserve, BTreeSet<Incarnation>)>,
    /// Those that have notice.
    leavers: BTreeSet<Incarnation>,
}

impl Reserves {
    pub fn of(logged: &AttemptRecord) -> Reserves {
        let all = logged.reserves.iter().map(|it| (it.0.seat.worker.incarnation, it.clone())).collect();
        Reserves { all, ..Reserves::default() }
    }

    pub fn release_if_needless(
        &mut self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        membership: &Membership,
    ) {
        let is_copied = attempt.peer_checkpoint().is_some() || attempt.furthest().is_some();
        let has_nothing_yet = !record.tally.loaded && attempt.resumed_superstep() == Some(0);
        if is_copied || has_nothing_yet || record.seats().is_empty() {
            self.all.clear();
        }
        let leavers = self.workers().filter(|it| membership.standing(it) == Standing::Leaving);
        self.leavers = leavers.map(|it| it.incarnation).collect();
    }

    pub fn has_leavers(&self) -> bool {
        !self.leavers.is_empty()
    }

    pub fn dismiss_leavers(&mut self) {
        let leavers = std::mem::take(&mut self.leavers);
        self.all.retain(|worker, _| !leavers.contains(worker));
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn workers(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.all.values().map(|(reserve, _)| &reserve.seat.worker)
    }

    /// Whether the roster seats any of them with its executor, in an attempt that will run no superstep.
    pub fn are_called_in(&self, roster: &Roster, record: &JobRecord) -> bool {
        let is_reserve =
            |seat: &Seat| self.all.get(&seat.worker.incarnation).is_some_and(|it| it.0.seat == *seat);
        roster.seats.iter().any(is_reserve)
            && (!donors::of(roster).is_empty() || begins_paused(roster, record))
    }

    pub fn duty(&self, worker: Incarnation, job: JobKey) -> Option<Duty> {
        let attempt = self.all.get(&worker)?.0.last_attempt;
        Some(Duty {
            job,
            orders: Orders { attempt, halt: true, ..Orders::default() },
            transfer: 0,
            checks_input: false,
        })
    }

    /// Gives the seats of the reserves that are free or leaving, and can be trusted beside these members.
    pub fn available(&self, seats: &[Seat], prospects: &Prospects) -> Vec<Seat> {
        let Prospects { record, context, .. } = *prospects;
        let is_available = |(Reserve { seat, last_attempt }, witnesses): &&(_, BTreeSet<_>)| {
            let is_trusted = last_attempt.0 + 1 == record.last_attempt.0
                || seats.iter().any(|it| witnesses.contains(&it.worker.incarnation));
            is_trusted
                && (context.free.contains(&&seat.worker) || self.leavers.contains(&seat.worker.incarnation))
        };
        self.all.values().filter(is_available).map(|(reserve, _)| reserve.seat.clone()).collect()
    }

    /// Gives the seats of those that have notice, and can be trusted beside the members that are left.
    pub fn available_leavers(&self, prospects: &Prospects) -> Vec<Seat> {
        let Prospects { record, context, .. } = *prospects;
        let is_left = |seat: &&Seat| {
            matches!(context.membership.standing(&seat.worker), Standing::Present | Standing::Leaving)
        };
        let left = Vec::from_iter(
            record.seats().iter().take(prospects.attempt.owner_seats().len()).filter(is_left).cloned(),
        );
        let mut available = self.available(&left, prospects);
        available.retain(|it| self.leavers.contains(&it.worker.incarnation));
        available
    }

    /// Gives the seats of newcomers to the reserves that are available and under no bar. Leavers can only be donors.
    pub fn recall(&self, roster: &mut Roster, prospects: &Prospects) {
        let available = self.available(&roster.seats, prospects).into_iter();
        for seat in available.filter(|it| !self.leavers.contains(&it.worker.incarnation)) {
            let own = roster.seats.iter().position(|it| it.worker == seat.worker);
            let newcomer = roster.seats.iter().position(|it| {
                it.since == prospects.record.next_attempt()
                    && !self.all.contains_key(&it.worker.incarnation)
                    && prospects.room_of(&it.worker) <= prospects.room_of(&seat.worker)
            });
            if let Some(position) = own.or(newcomer.filter(|_| !prospects.bars.is_barred(&seat.worker))) {
                roster.seats[position] = seat;
            }
        }
    }

    /// Gives the reserves of a next attempt that has these seats.
    pub fn beside(&self, seats: &[Seat], prospects: &Prospects) -> Vec<Reserve> {
        let Prospects { record, attempt, context, .. } = *prospects;
        // Members that have no checkpoint yet load and compute on while the attempt is being logged, and may have one by then.
        let has_stopped = attempt.is_halted() || attempt.ran_out_of_memory();
        let may_get_one = record.spec.checkpoint_every != Some(0) && !has_stopped;
        let are_needed =
            !record.keeps_segments() && (may_get_one || attempt.risks_checkpoint_without(record, |_| true));
        let last_attempt = attempt.plan().attempt;
        let members = record.seats().iter().filter(|_| are_needed);
        let members = members.map(|it| Reserve { seat: prospects.next_seat(&it.worker), last_attempt });
        // A worker that has been succeeded by another of its name is dead, and would only lengthen each entry.
        let names = BTreeSet::from_iter(seats.iter().map(|seat| &seat.worker.name));
        let is_kept = |Reserve { seat: Seat { worker, .. }, .. }: &Reserve| {
            !names.contains(&worker.name) && !context.membership.has_just_died(worker.incarnation)
        };
        self.all.values().map(|(reserve, _)| reserve.clone()).chain(members).filter(is_kept).collect()
    }
}
