//! Workers that the job goes on without, but that may have the only copies of some states.
//!
//! They get the last ranks of one attempt, and no partitions. That attempt only brings the states to their new owners, for which a
//! donor needs nothing but its executor and its links. So it does not matter what else has made it unfit, or how often.
//! Since it runs no superstep, a job that must pause can have one too, with however few owners, before workers with notice go.
//!
//! Invariant: a worker is a donor again only because some other member has had a fault, so donors cannot hold a job up for good.

use std::collections::BTreeSet;

use lockstep_protocol::{Rank, Trouble, count_owners};

use super::{Prospects, Reserves};
use crate::coordinator::membership::Standing;
use crate::ledger::{Roster, Seat};

pub(super) fn of(roster: &Roster) -> &[Seat] {
    &roster.seats[count_owners(&roster.owners)..]
}

/// Adds the members and the reserves that have no seat in the `roster`, if it may lose the checkpoint without them.
pub(super) fn seat(
    roster: &mut Roster,
    prospects: &Prospects,
    reserves: &Reserves,
    are_leavers_given_up: bool,
) {
    let Prospects { record, attempt, bars, context, .. } = *prospects;
    let names = BTreeSet::from_iter(roster.seats.iter().map(|seat| seat.worker.name.clone()));
    let seated = BTreeSet::from_iter(roster.seats.iter().map(|seat| seat.worker.incarnation));
    let is_gone = |rank| !seated.contains(&attempt.worker(rank).incarnation) || attempt.has_broken_down(rank);
    let is_at_risk = attempt.may_need_leavers()
        || attempt.risks_checkpoint_without(record, |rank| is_gone(rank) && !attempt.is_donor(rank));
    let is_needed = |&rank: &Rank| is_at_risk || (attempt.is_donor(rank) && !attempt.has_gathered());
    // A broken link has cost one end its seat. If the job has to take that end back, it does without the other.
    let is_taken_back = |rank: Rank| {
        let worker = attempt.seats().get(rank.index()).map(|seat| &seat.worker);
        worker.is_some_and(|it| seated.contains(&it.incarnation) && bars.is_cut_off(it))
    };
    let is_out_of_reach = |rank| {
        attempt.troubles().any(|(near, trouble)| match *trouble {
            Trouble::Unreachable(far) => {
                (near == rank && is_taken_back(far)) || (far == rank && is_taken_back(near))
            }
            _ => false,
        })
    };
    let can_serve = |&rank: &Rank| {
        let trouble = attempt.progress(rank).and_then(|progress| progress.trouble.as_ref());
        let has_failed = !matches!(trouble, None | Some(Trouble::Unreachable(_)));
        let stays = match context.membership.standing(attempt.worker(rank)) {
            Standing::Present | Standing::Quiet => true,
            // One that could not hand over in time still has a turn as a donor.
            Standing::Leaving => {
                let is_exiting = attempt.is_dismissed(rank) || (has_failed && !attempt.is_halted());
                !(is_exiting || (are_leavers_given_up && attempt.is_donor(rank)))
            }
            Standing::Expected | Standing::Lost => false,
        };
        stays
            && !is_out_of_reach(rank)
            && !(has_failed && attempt.is_donor(rank))
            && attempt.work(rank).is_none_or(|it| !it.has_lost_executor)
    };
    let members = attempt.ranks().take(record.seats().len()).filter(is_needed).filter(can_serve);
    let may_join = |seat: &Seat| !names.contains(&seat.worker.name) && !bars.is_cut_off(&seat.worker);
    roster.seats.extend(members.map(|rank| prospects.next_seat(attempt.worker(rank))).filter(may_join));
    if is_at_risk {
        roster.seats.extend(reserves.available(&roster.seats, prospects).into_iter().filter(may_join));
    }
}
