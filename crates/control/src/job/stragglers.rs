//! Finds a member that is alive but so slow that the job is better off without it.
//!
//! Members report how long they were busy, and how much work that was. A straggler takes several times
//! as long as the others for the same work, and is busy while they wait, for several windows in a row.
//! A member that merely has more to do is none, and on a machine that is overloaded as a whole all are
//! slow alike, or take turns.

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

/// One member's counters for this attempt.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub superstep: u64,
    pub busy: Duration,
    pub work: u64,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Straggler {
    pub rank: Rank,
    pub slowdown: f64,
    /// How many it has held up.
    pub supersteps: u64,
    windows: u32,
}

/// For one attempt.
#[derive(Default)]
pub(super) struct Stragglers {
    window: Option<(Tick, Vec<Effort>)>,
    suspect: Option<Straggler>,
}

impl Stragglers {
    /// `efforts` gives every member's, by rank, or `None` unless all are computing.
    pub fn observe(&mut self, now: Tick, efforts: impl FnOnce() -> Option<Vec<Effort>>) -> Option<Straggler> {
        if self.window.as_ref().is_none_or(|(began, _)| now - *began >= WINDOW) {
            let efforts = efforts()?;
            if let Some((began, before)) = &self.window {
                let spent: Vec<Effort> =
                    efforts.iter().zip(before).map(|(now, before)| now.since(before)).collect();
                if spent.iter().any(|effort| effort.superstep < WINDOW_SUPERSTEPS) {
                    return None;
                }
                self.suspect = slowest(&spent, now - *began).map(|found| match self.suspect {
                    Some(old) if old.rank == found.rank => Straggler {
                        supersteps: old.supersteps + found.supersteps,
                        windows: old.windows + 1,
                        ..found
                    },
                    _ => found,
                });
            }
            self.window = Some((now, efforts));
        }
        self.suspect.filter(|suspect| suspect.windows >= WINDOWS_IN_A_ROW)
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

fn slowest(spent: &[Effort], window: Duration) -> Option<Straggler> {
    let (index, busiest) = spent.iter().enumerate().max_by_key(|(_, effort)| effort.busy)?;
    let over_median = |measure: fn(&Effort) -> f64| {
        let others = spent.iter().enumerate().filter(|&(other, _)| other != index);
        let mut measures: Vec<f64> = others.map(|(_, effort)| measure(effort)).collect();
        measures.sort_by(f64::total_cmp);
        Some(measure(busiest) / measures.get(measures.len() / 2)?)
    };
    let for_its_work = over_median(|effort| effort.busy.as_secs_f64() / effort.work.max(1) as f64)?;
    let slowdown = for_its_work.min(over_median(|effort| effort.busy.as_secs_f64())?);
    let holds_up = slowdown >= SLOWDOWN && busiest.busy >= window.mul_f64(BUSY_SHARE);
    holds_up.then_some(Straggler {
        rank: Rank(index as u32),
        slowdown,
        supersteps: busiest.superstep,
        windows: 1,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each second, each member is busy for so many milliseconds with so much work.
    fn first_straggler(seconds: impl Fn(u64) -> [(u64, u64); 4]) -> Option<(u64, Rank)> {
        let mut stragglers = Stragglers::default();
        let mut efforts = vec![Effort { superstep: 0, busy: Duration::ZERO, work: 0 }; 4];
        (0..30).find_map(|second| {
            let found =
                stragglers.observe(Tick::default() + Duration::from_secs(second), || Some(efforts.clone()));
            for (effort, (milliseconds, work)) in efforts.iter_mut().zip(seconds(second)) {
                effort.superstep += 5;
                effort.busy += Duration::from_millis(milliseconds);
                effort.work += work;
            }
            Some((second, found?.rank))
        })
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
