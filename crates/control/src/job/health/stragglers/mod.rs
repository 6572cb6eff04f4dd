//! Finds members that are alive but so slow that the job is better off without them.
//!
//! Members report how long they were busy, and how much work that was. Stragglers take several times as
//! long as most for the same work, and are busy while all others wait, for several windows in a row.
//! A member that merely has more to do is none, and on a machine that is overloaded as a whole all are
//! slow alike, or take turns. Among a thousand machines some are always slow, and the next slowest would
//! take their place; so the delay is measured against the slowest member that would stay.

#[cfg(test)]
mod tests;

use std::time::Duration;

use lockstep_protocol::{Phase, Progress, Rank};

use super::Verdict;
use super::cost::{Loss, Rollback, are_few};
use crate::Tick;
use crate::job::LiveAttempt;
use crate::job::pace::Pace;
use crate::job::staffing::Prospects;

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

/// One member's counters for this attempt.
#[derive(Clone, Copy)]
struct Effort {
    superstep: u64,
    busy: Duration,
    work: u64,
}

#[derive(Clone)]
struct Suspicion {
    /// Those that were slow in every window, ascending.
    ranks: Vec<Rank>,
    /// Of the least slow of them.
    slowdown: f64,
    loss: Loss,
    windows: u32,
}

#[derive(Default)]
pub(super) struct Stragglers {
    window: Option<(Tick, Vec<Effort>)>,
    suspicion: Option<Suspicion>,
    /// In all attempts. The other fields are of one.
    evicted: usize,
}

impl Stragglers {
    pub fn begin_attempt(&mut self) {
        *self = Stragglers { evicted: self.evicted, ..Stragglers::default() };
    }

    pub fn examine(
        &mut self,
        now: Tick,
        prospects: &Prospects,
        pace: &Pace,
        caution: u32,
    ) -> Option<Verdict> {
        let attempt = prospects.attempt;
        let Suspicion { ranks, slowdown, loss, windows } = self.observe(now, || efforts(attempt))?.clone();
        let pays = windows >= WINDOWS_IN_A_ROW * caution
            && are_few(self.evicted + ranks.len(), attempt.seats().len())
            && loss.is_worth(&Rollback::of(prospects, pace), caution)
            && prospects.can_spare(&ranks);
        pays.then(|| {
            self.evicted += ranks.len();
            let why = format!("is {slowdown:.1} times as slow as the others");
            let evictions = ranks.into_iter().map(|rank| (rank, why.clone())).collect();
            Verdict { evictions, bars_machines: false, pace: Some(loss.pace) }
        })
    }

    /// `efforts` gives every member's, by rank, or `None` unless all are computing.
    fn observe(&mut self, now: Tick, efforts: impl FnOnce() -> Option<Vec<Effort>>) -> Option<&Suspicion> {
        if self.window.as_ref().is_none_or(|(began, _)| now - *began >= WINDOW) {
            let efforts = efforts()?;
            if let Some((began, before)) = &self.window {
                let window = Window::between(before, &efforts, now - *began)?;
                let lasting = self.suspicion.take().and_then(|old| window.judge(Some(&old)));
                self.suspicion = lasting.or_else(|| window.judge(None));
            }
            self.window = Some((now, efforts));
        }
        self.suspicion.as_ref().filter(|suspicion| suspicion.windows >= WINDOWS_IN_A_ROW)
    }
}

/// Every member's, if all are computing.
fn efforts(attempt: &LiveAttempt) -> Option<Vec<Effort>> {
    let effort = |rank| {
        let Progress { superstep, own, .. } =
            attempt.progress(rank).filter(|it| it.phase == Phase::Running)?;
        Some(Effort { superstep: *superstep, busy: own.busy, work: own.work })
    };
    attempt.ranks().map(effort).collect()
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
            loss: Loss {
                pace: self.pace,
                delay,
                total: before.map_or(0.0, |before| before.loss.total) + delay * self.supersteps,
            },
            windows: before.map_or(0, |before| before.windows) + 1,
        })
    }
}

fn over_median(measures: &[f64]) -> impl Iterator<Item = f64> {
    let median = *measures.to_vec().select_nth_unstable_by((measures.len() - 1) / 2, f64::total_cmp).1;
    measures.iter().map(move |measure| measure / median)
}
