//! Former members that keep their executors, because the checkpoint on the peers has yet to be copied again without them.
//!
//! A worker may be evicted for another's fault, or given up and still be alive. If the next attempt then loses a member too,
//! the two may have had the only copies of some partitions. So such a worker is only halted until the members compute again.
//! It is free all the same, and ends its executor if another job takes it.
//!
//! Invariant: a reserve's executor is trusted only beside a member of every attempt that it has missed. That member knows
//! which checkpoints those attempts have abandoned.

use std::collections::{BTreeMap, BTreeSet};

use lockstep_protocol::{Attempt, Duty, Incarnation, JobKey, Orders, WorkerInfo};

use super::{Prospects, next_seat};
use crate::job::LiveAttempt;
use crate::ledger::{JobRecord, Roster, Seat};

#[derive(Default)]
pub(crate) struct Reserves(BTreeMap<Incarnation, Reserve>);

struct Reserve {
    /// The seat that it would have had as a member.
    seat: Seat,
    last_attempt: Attempt,
    /// The members of every attempt since then.
    witnesses: BTreeSet<Incarnation>,
}

impl Reserves {
    /// The record has the attempt that follows the one that is over.
    pub fn end_attempt(&mut self, over: &LiveAttempt, record: &JobRecord) {
        let members = BTreeSet::from_iter(record.seats().iter().map(|seat| seat.worker.incarnation));
        self.0.retain(|worker, reserve| {
            reserve.witnesses.retain(|witness| members.contains(witness));
            !members.contains(worker)
        });
        let logged = record.attempt.as_ref().expect("the job has an attempt");
        let has_none_yet = over.furthest().is_some_and(|it| it.superstep == 0);
        if logged.moved.is_some() || has_none_yet || !over.risks_checkpoint_without(record, |_| true) {
            return;
        }
        let last_attempt = over.plan().attempt;
        for Seat { worker, .. } in over.seats().iter().filter(|it| !members.contains(&it.worker.incarnation))
        {
            let seat = next_seat(over, last_attempt, worker);
            self.0.insert(worker.incarnation, Reserve { seat, last_attempt, witnesses: members.clone() });
        }
    }

    pub fn release_if_needless(&mut self, record: &JobRecord, attempt: &LiveAttempt) {
        let is_copied = attempt.peer_checkpoint().is_some() || attempt.furthest().is_some();
        if is_copied || record.seats().is_empty() {
            self.0.clear();
        }
    }

    pub fn workers(&self) -> impl Iterator<Item = &WorkerInfo> {
        self.0.values().map(|reserve| &reserve.seat.worker)
    }

    pub fn duty(&self, worker: Incarnation, job: JobKey) -> Option<Duty> {
        let attempt = self.0.get(&worker)?.last_attempt;
        Some(Duty { job, orders: Orders { attempt, halt: true, ..Orders::default() }, transfer: 0 })
    }

    /// Gives the seats of newcomers to the reserves that are free and under no bar.
    pub fn recall(&self, roster: &mut Roster, prospects: &Prospects) {
        let Prospects { record, bars, context, .. } = *prospects;
        for reserve @ Reserve { seat, .. } in
            self.0.values().filter(|it| context.free.contains(&&it.seat.worker))
        {
            let has_witness =
                roster.seats.iter().any(|it| reserve.witnesses.contains(&it.worker.incarnation));
            let own = roster.seats.iter().position(|it| it.worker == seat.worker);
            let newcomer = roster.seats.iter().position(|it| {
                it.since == record.next_attempt()
                    && !self.0.contains_key(&it.worker.incarnation)
                    && prospects.room_of(&it.worker) <= prospects.room_of(&seat.worker)
            });
            if let Some(position) =
                own.or(newcomer.filter(|_| bars.on(&seat.worker).is_none())).filter(|_| has_witness)
            {
                roster.seats[position] = seat.clone();
            }
        }
    }
}
