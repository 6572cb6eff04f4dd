//! Who the members of the next attempt are, or what the job lacks.
//!
//! A `team` is made of survivors and spares, less those under `bars`, and `placement` deals the partitions to
//! it. If there can be none, `shortage` says why, and whether waiting may help.

mod bars;
mod placement;
mod shortage;
mod team;

use std::cmp::Reverse;
use std::time::Duration;

use lockstep_protocol::{Attempt, Footprint, Rank, WorkerInfo};

pub(super) use self::bars::Bars;
pub(super) use self::placement::needed_bytes;
use self::shortage::Shortage;
use self::team::Team;
use super::{Context, LiveAttempt};
use crate::Tick;
use crate::coordinator::membership::Standing;
use crate::io::Io;
use crate::ledger::{JobRecord, Roster, Seat, Start};

/// When workers trickle back, a job that could go on short-handed waits until none has come for this long.
const TRICKLE_GAP: Duration = Duration::from_secs(2);

/// How long a job that is too large for the workers in sight waits for others that the cluster has had.
const ABSENTEE_PATIENCE: Duration = Duration::from_secs(60);

pub(super) enum Staffing {
    Ready(Roster),
    /// With what the job needs.
    Pause(String),
    Impossible(String),
}

pub(super) fn first_roster(start: &Start, free: &[&WorkerInfo]) -> Roster {
    let Ok(team) = team::assemble(start, None, &[], free.to_vec(), |_| true) else {
        unreachable!("admission has counted the workers, and nothing is known of the job's memory")
    };
    let seat =
        |worker: &WorkerInfo| Seat { worker: worker.clone(), since: Attempt(1), input_bytes_before: 0 };
    team::roster(start, &team, seat)
}

/// All that bears on who could be in the attempt after this one.
pub(super) struct Prospects<'a> {
    pub record: &'a JobRecord,
    pub attempt: &'a LiveAttempt,
    pub bars: &'a Bars,
    pub footprint: Option<Footprint>,
    pub context: &'a Context<'a>,
}

impl<'a> Prospects<'a> {
    /// Whether a next attempt could begin now without the members at `ranks`.
    pub fn can_spare(&self, ranks: &[Rank]) -> bool {
        self.team_without(ranks).is_some()
    }

    /// Whether those members could also leave by a move, for which some other member must take their partitions.
    pub fn can_move_without(&self, ranks: &[Rank]) -> bool {
        ranks.len() < self.attempt.seats().len() && self.can_spare(ranks)
    }

    /// Gives the roster of an attempt without those members.
    pub fn roster_without(&self, ranks: &[Rank]) -> Option<Roster> {
        Some(self.roster(&self.team_without(ranks)?))
    }

    /// Gives up to `wanted` of the free workers that could be added to the members.
    pub fn newcomers(&self, wanted: usize, is_eligible: &dyn Fn(&WorkerInfo) -> bool) -> Vec<WorkerInfo> {
        let build = self.record.started().build;
        let fits =
            |worker: &&WorkerInfo| worker.build == build && self.room_of(worker) > 0 && is_eligible(worker);
        let mut spares = Vec::from_iter(self.context.free.iter().copied().filter(fits));
        spares.sort_by_key(|spare| Reverse(spare.memory_bytes));
        team::take_newcomers(&mut spares.into(), wanted).into_iter().cloned().collect()
    }

    /// Gives the most partitions that a move may leave a worker with. A move is optional, so it leaves some slack.
    pub fn room_of(&self, worker: &WorkerInfo) -> u32 {
        placement::capacity(self.footprint, worker.memory_bytes / 10 * 9)
    }

    /// Gives a worker's seat in the next attempt.
    pub fn next_seat(&self, worker: &WorkerInfo) -> Seat {
        next_seat(self.attempt, self.record.next_attempt(), worker)
    }

    fn roster(&self, team: &Team) -> Roster {
        team::roster(self.record.started(), team, |worker| self.next_seat(worker))
    }

    fn team_without(&self, ranks: &[Rank]) -> Option<Team<'a>> {
        let is_unwanted = |worker: &WorkerInfo| {
            self.attempt.rank_of(worker.incarnation).is_some_and(|it| ranks.contains(&it))
        };
        self.team(|worker| !is_unwanted(worker) && self.bars.on(worker).is_none()).ok()
    }

    /// Whether a next attempt could begin now without these workers, be they members or spares.
    pub fn can_do_without(&self, is_unwanted: impl Fn(&WorkerInfo) -> bool) -> bool {
        self.team(|worker| !is_unwanted(worker) && self.bars.on(worker).is_none()).is_ok()
    }

    fn team(&self, is_eligible: impl Fn(&WorkerInfo) -> bool) -> Result<Team<'a>, Shortage> {
        let old_ranks = team::old_ranks(self.record, self.attempt, self.context);
        team::assemble(
            self.record.started(),
            self.footprint,
            &old_ranks,
            self.context.free.clone(),
            is_eligible,
        )
    }
}

/// The search for the members that will replace one attempt's.
#[derive(Default)]
pub(super) struct Vacancies {
    paused_since: Option<Tick>,
}

impl Vacancies {
    pub fn have_lasted(&self, io: &Io, duration: Duration) -> bool {
        self.paused_since.is_some_and(|since| io.has_reached(since + duration))
    }

    pub fn fill(&mut self, io: &Io, prospects: &Prospects) -> Staffing {
        let Prospects { record, attempt, bars, context, .. } = *prospects;
        let has_served_its_bar =
            |worker: &WorkerInfo| bars.on(worker).is_none_or(|bar| io.has_reached(bar.until));
        let unbarred = prospects.team(|worker| bars.on(worker).is_none());
        let team = match unbarred.or_else(|_| prospects.team(has_served_its_bar)) {
            Ok(team) => team,
            Err(shortage) => {
                self.paused_since.get_or_insert(io.now());
                return shortage.explain(prospects, !self.have_lasted(io, ABSENTEE_PATIENCE));
            }
        };

        let (have, want) = (team.len(), record.started().workers as usize);
        let is_trickling = (self.paused_since.is_some() || attempt.is_being_taken_over())
            && !context.membership.arrivals_have_stopped(TRICKLE_GAP);
        if have < want && is_trickling {
            return Staffing::Pause(format!(
                "{have} of {want} workers are back; waiting a moment for the rest"
            ));
        }
        // A pause needs no diagnosis, which would have waited for the members to find a new leader.
        let is_expected = |seat: &Seat| context.membership.standing(&seat.worker) == Standing::Expected;
        if record.paused_for().is_some() && record.seats().iter().any(is_expected) {
            return Staffing::Pause(
                "some members have yet to find this coordinator; waiting a moment for the rest".into(),
            );
        }
        Staffing::Ready(prospects.roster(&team))
    }
}

fn next_seat(attempt: &LiveAttempt, next: Attempt, worker: &WorkerInfo) -> Seat {
    let Some(rank) = attempt.rank_of(worker.incarnation) else {
        return Seat { worker: worker.clone(), since: next, input_bytes_before: 0 };
    };
    let seat = attempt.seats()[rank.index()].clone();
    let read = attempt.progress(rank).map_or(0, |progress| progress.own.input_bytes_read);
    Seat { input_bytes_before: read.max(seat.input_bytes_before), ..seat }
}
