//! Finds members that are alive but so slow that the job is better off without them.
//!
//! Members report how long they were busy, and how much work that was. Stragglers take several times as
//! long as most for the same work, and are busy while all others wait, for several windows in a row.
//! A member that merely has more to do is none, and on a machine that is overloaded as a whole all are
//! slow alike, or take turns. Among a thousand machines some are always slow, and the next slowest would
//! take their place; so the delay is measured against the slowest member that would stay.

use std::time::Duration;

use lockstep_protocol::Rank;

use crate::Tick;

const WINDOW: Duration = Duration::from_secs(1);
/// A window lasts until every member has finished this many supersteps in it.
const WINDOW_SUPERSTEPS: u64 = 3;
const WINDOWS_IN_A_ROW: u32 = 3;
const SLOWDOWN: f64 = 2.5;
/// Of the window, for which the straggler is busy. One that is stopped now and then counts as waiting
/// whenever it was stopped at a barrier.
const BUSY_SHARE: f64 = 0.4;

/// Of the window, for which the busiest of the others waits for the stragglers.
const DELAY_SHARE: f64 = 0.2;
/// The least that it takes to begin an attempt, for each member.
const RESTART_PER_MEMBER: Duration = Duration::from_millis(2);

/// One member's counters for this attempt.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub superstep: u64,
    pub busy: Duration,
    pub work: u64,
}

#[derive(Clone)]
pub(super) struct Suspicion {
    /// Those that were slow in every window, ascending.
    pub ranks: Vec<Rank>,
    /// Of the least slow of them.
    pub slowdown: f64,
    /// Seconds that a superstep takes, and how many of them are the stragglers' doing.
    pace: f64,
    delay: f64,
    /// In all windows together.
    lost_seconds: f64,
    windows: u32,
}

/// What an eviction would set off.
pub(super) struct Rollback {
    pub members: u32,
    /// From the last one's start until all members computed.
    pub last_took: Option<Duration>,
    pub supersteps_to_redo: u64,
    /// If the program knows.
    pub supersteps_left: Option<u64>,
}

impl Suspicion {
    /// Once the stragglers have cost as much as the rollback would, and there is time to win that back.
    pub fn is_worth(&self, rollback: &Rollback) -> bool {
        let restart = (RESTART_PER_MEMBER * rollback.members).max(rollback.last_took.unwrap_or_default());
        let cost = restart.as_secs_f64() + rollback.supersteps_to_redo as f64 * (self.pace - self.delay);
        self.lost_seconds >= cost
            && rollback.supersteps_left.is_none_or(|left| left as f64 * self.delay > cost)
    }
}

/// For one attempt.
#[derive(Default)]
pub(super) struct Stragglers {
    computing_since: Option<Tick>,
    window: Option<(Tick, Vec<Effort>)>,
    suspicion: Option<Suspicion>,
}

impl Stragglers {
    /// `efforts` gives every member's, by rank, or `None` unless all are computing.
    pub fn observe(
        &mut self,
        now: Tick,
        efforts: impl FnOnce() -> Option<Vec<Effort>>,
    ) -> Option<&Suspicion> {
        if self.window.as_ref().is_none_or(|(began, _)| now - *began >= WINDOW) {
            let efforts = efforts()?;
            self.computing_since.get_or_insert(now);
            if let Some((began, before)) = &self.window {
                let window = Window::between(before, &efforts, now - *began)?;
                let lasting = self.suspicion.take().and_then(|old| window.judge(Some(&old)));
                self.suspicion = lasting.or_else(|| window.judge(None));
            }
            self.window = Some((now, efforts));
        }
        self.suspicion.as_ref().filter(|suspicion| suspicion.windows >= WINDOWS_IN_A_ROW)
    }

    pub fn computing_since(&self) -> Option<Tick> {
        self.computing_since
    }
}

impl Effort {
    fn since(&self, before: &Effort) -> Effort {
        Effort {
            superstep: self.superstep.saturating_sub(before.superstep),
            busy: self.busy.saturating_sub(before.busy),
            work: self.work.saturating_sub(before.work),
        }
    }
}

/// Members' reports are of different ages, so all is in seconds a superstep.
struct Window {
    supersteps: f64,
    pace: f64,
    /// By rank.
    busy: Vec<f64>,
    slowdowns: Vec<f64>,
}

impl Window {
    /// `None` if it is too short to judge by.
    fn between(before: &[Effort], after: &[Effort], length: Duration) -> Option<Window> {
        let spent: Vec<Effort> = after.iter().zip(before).map(|(now, before)| now.since(before)).collect();
        if spent.iter().any(|effort| effort.superstep < WINDOW_SUPERSTEPS) {
            return None;
        }
        let furthest = |efforts: &[Effort]| efforts.iter().map(|effort| effort.superstep).max();
        let supersteps = (furthest(after)? - furthest(before)?) as f64;
        let busy_per = |units: fn(&Effort) -> u64| -> Vec<f64> {
            spent.iter().map(|effort| effort.busy.as_secs_f64() / units(effort).max(1) as f64).collect()
        };
        let (busy, for_its_work) = (busy_per(|effort| effort.superstep), busy_per(|effort| effort.work));
        let slowdowns = over_median(&busy).zip(over_median(&for_its_work)).map(|(a, b)| a.min(b)).collect();
        Some(Window { supersteps, pace: length.as_secs_f64() / supersteps, busy, slowdowns })
    }

    /// Whether the slow members, or those of them that were suspected before, held the others up.
    fn judge(&self, before: Option<&Suspicion>) -> Option<Suspicion> {
        let is_slow = |rank: &Rank| {
            self.slowdowns[rank.index()] >= SLOWDOWN
                && before.is_none_or(|before| before.ranks.binary_search(rank).is_ok())
        };
        let (slow, others): (Vec<_>, Vec<_>) = (0..self.busy.len() as u32).map(Rank).partition(is_slow);
        let busiest = |ranks: &[Rank]| ranks.iter().map(|rank| self.busy[rank.index()]).reduce(f64::max);
        let busy = busiest(&slow)?.min(self.pace);
        let delay = busy - busiest(&others)?;
        let slowdown = slow.iter().map(|rank| self.slowdowns[rank.index()]).reduce(f64::min)?;
        (busy >= self.pace * BUSY_SHARE && delay >= self.pace * DELAY_SHARE).then(|| Suspicion {
            ranks: slow,
            slowdown,
            pace: self.pace,
            delay,
            lost_seconds: before.map_or(0.0, |before| before.lost_seconds) + delay * self.supersteps,
            windows: before.map_or(0, |before| before.windows) + 1,
        })
    }
}

fn over_median(measures: &[f64]) -> impl Iterator<Item = f64> {
    let median = *measures.to_vec().select_nth_unstable_by((measures.len() - 1) / 2, f64::total_cmp).1;
    measures.iter().map(move |measure| measure / median)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second has five supersteps, and each member is busy for so many milliseconds with so much work.
    fn first_suspicion<const N: usize>(seconds: impl Fn(u64) -> [(u64, u64); N]) -> Option<(u64, Suspicion)> {
        let mut stragglers = Stragglers::default();
        let mut efforts = vec![Effort { superstep: 0, busy: Duration::ZERO, work: 0 }; N];
        (0..30).find_map(|second| {
            let now = Tick::default() + Duration::from_secs(second);
            let found = stragglers.observe(now, || Some(efforts.clone())).cloned();
            for (effort, (milliseconds, work)) in efforts.iter_mut().zip(seconds(second)) {
                effort.superstep += 5;
                effort.busy += Duration::from_millis(milliseconds);
                effort.work += work;
            }
            Some((second, found?))
        })
    }

    fn first_straggler(seconds: impl Fn(u64) -> [(u64, u64); 4]) -> Option<(u64, Rank)> {
        let (second, suspicion) = first_suspicion(seconds)?;
        assert_eq!(suspicion.ranks.len(), 1);
        Some((second, suspicion.ranks[0]))
    }

    /// A thousand machines, whose speeds differ by up to twice, of which some are `slow`.
    fn thousand(slow: impl Fn(u64) -> Option<u64>) -> [(u64, u64); 1000] {
        std::array::from_fn(|rank| (slow(rank as u64).unwrap_or(150 + rank as u64 * 37 % 150), 10))
    }

    #[test]
    fn the_slowest_of_many_stays_if_the_next_is_nearly_as_slow() {
        assert!(first_suspicion(|_| thousand(|rank| (rank < 40).then(|| 700 - 10 * rank))).is_none());
    }

    #[test]
    fn several_that_are_far_slower_than_the_rest_are_found_together_but_not_passing_noise() {
        let slow = |second| {
            thousand(|rank| {
                [7, 500, 900, 10 + second].contains(&rank).then_some(if rank % 100 == 0 || rank == 7 {
                    950
                } else {
                    600
                })
            })
        };
        assert_eq!(first_suspicion(slow).unwrap().1.ranks, [7, 500, 900].map(Rank));
    }

    #[test]
    fn an_eviction_must_have_been_paid_for_and_have_time_to_pay_back() {
        let (_, suspicion) = first_suspicion(|_| thousand(|rank| (rank == 7).then_some(1000))).unwrap();
        let cheap = Rollback { members: 1000, last_took: None, supersteps_to_redo: 1, supersteps_left: None };
        assert!(suspicion.is_worth(&cheap));
        assert!(!suspicion.is_worth(&Rollback { supersteps_to_redo: 10, ..cheap }));
        assert!(!suspicion.is_worth(&Rollback { last_took: Some(Duration::from_secs(3)), ..cheap }));
        assert!(!suspicion.is_worth(&Rollback { supersteps_left: Some(10), ..cheap }));
    }

    #[test]
    fn a_member_that_stays_slow_is_found() {
        assert_eq!(first_straggler(|_| [(190, 10), (200, 10), (950, 10), (180, 10)]), Some((3, Rank(2))));
    }

    #[test]
    fn a_member_with_more_work_is_no_straggler() {
        assert_eq!(first_straggler(|_| [(190, 10), (200, 10), (950, 40), (180, 10)]), None);
    }

    #[test]
    fn a_slow_member_that_holds_nobody_up_is_left_alone() {
        assert_eq!(first_straggler(|_| [(19, 10), (20, 10), (95, 10), (18, 10)]), None);
        assert_eq!(first_straggler(|_| [(900, 100), (900, 100), (950, 10), (900, 100)]), None);
    }

    #[test]
    fn members_that_take_turns_at_being_slow_are_left_alone() {
        let slow_in_turn =
            |second: u64| [0, 1, 2, 3].map(|rank| (if rank == second / 2 % 4 { 950 } else { 190 }, 10));
        assert_eq!(first_straggler(slow_in_turn), None);
    }
}
