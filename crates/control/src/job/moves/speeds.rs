//! How fast each member computes, compared with the others.
//!
//! Members report how long they were busy, and how much work that was. The coordinator cuts these counters into
//! windows of a few supersteps. A member counts as slow in a window only if it takes longer than the median both for
//! a partition and for a unit of work. So neither the owner of a hub's inbox nor a member with nearly nothing to do is
//! slow, and on a machine that is overloaded as a whole all are alike.

use std::collections::VecDeque;
use std::time::Duration;

use crate::Tick;

const WINDOW: Duration = Duration::from_millis(500);

/// A window lasts until every member has finished this many supersteps in it.
const WINDOW_SUPERSTEPS: u64 = 2;

/// Two slownesses that differ by less than this factor count as the same.
const TOLERATED_FACTOR: f64 = 1.25;

/// One member's counters for this attempt.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub superstep: u64,
    pub busy: Duration,
    pub work: u64,
    pub partitions: u32,
}

/// Members' reports are of different ages, so all times are in seconds for one superstep.
pub(super) struct Window {
    pub supersteps: f64,
    pub pace: f64,
    /// The time that the median member is busy with one partition.
    pub partition_seconds: f64,
    /// By rank. The median member has 1.
    pub slownesses: Vec<f64>,
}

#[derive(Default)]
pub(super) struct Speeds {
    /// When the open window began, and the counters at that time.
    open: Option<(Tick, Vec<Effort>)>,
    /// Oldest first.
    windows: VecDeque<Window>,
}

impl Speeds {
    /// Gives the latest `count` windows each time that one more has ended, once there are so many. `efforts` gives
    /// every member's, by rank, or `None` unless all are computing.
    pub fn observe(
        &mut self,
        now: Tick,
        count: usize,
        efforts: impl FnOnce() -> Option<Vec<Effort>>,
    ) -> Option<&[Window]> {
        if self.open.as_ref().is_some_and(|(began, _)| now - *began < WINDOW) {
            return None;
        }
        let efforts = efforts()?;
        if let Some((began, before)) = &self.open {
            self.windows.push_back(Window::between(before, &efforts, now - *began)?);
        }
        self.open = Some((now, efforts));
        self.windows.drain(..self.windows.len().saturating_sub(count));
        (self.windows.len() == count).then(|| &*self.windows.make_contiguous())
    }
}

impl Window {
    /// Gives `None` if the window is too short to judge by.
    fn between(before: &[Effort], after: &[Effort], length: Duration) -> Option<Window> {
        let pairs = || before.iter().zip(after);
        if pairs().any(|(before, after)| after.superstep < before.superstep + WINDOW_SUPERSTEPS) {
            return None;
        }
        let furthest = |efforts: &[Effort]| efforts.iter().map(|effort| effort.superstep).max();
        let supersteps = (furthest(after)? - furthest(before)?) as f64;
        let busy_per = |units: fn(&Effort, &Effort) -> u64| {
            let seconds = pairs().map(|(before, after)| {
                after.busy.saturating_sub(before.busy).as_secs_f64().max(1e-9)
                    / units(before, after).max(1) as f64
            });
            let seconds = Vec::from_iter(seconds);
            (median(seconds.clone()), seconds)
        };
        let (partition_seconds, for_a_partition) =
            busy_per(|before, after| (after.superstep - before.superstep) * u64::from(after.partitions));
        let (work_seconds, for_work) = busy_per(|before, after| after.work.saturating_sub(before.work));
        // Of the two measures this takes the one that is nearer to 1, or 1 if they disagree.
        let slowness = |(a, b): (&f64, &f64)| median(vec![1.0, a / partition_seconds, b / work_seconds]);
        let slownesses = for_a_partition.iter().zip(&for_work).map(slowness).collect();
        Some(Window { supersteps, pace: length.as_secs_f64() / supersteps, partition_seconds, slownesses })
    }

    /// Gives a member's slowness in this window, or the `assumed` one if that is about the same.
    pub fn slowness_or(&self, member: usize, assumed: f64) -> f64 {
        Some(self.slownesses[member]).filter(|&measured| !are_alike(measured, assumed)).unwrap_or(assumed)
    }
}

/// Gives the slowness by which a member's share should be set. The `assumed` one, by which it was last set, stands
/// unless every window contradicts it in the same direction. This hysteresis keeps noise from moving partitions.
pub(super) fn lasting_slowness(windows: &[Window], member: usize, assumed: f64) -> f64 {
    let measured = Vec::from_iter(windows.iter().map(|window| window.slowness_or(member, assumed)));
    if !measured.iter().all(|&it| it > assumed) && !measured.iter().all(|&it| it < assumed) {
        return assumed;
    }
    Some(median(measured)).filter(|&slowness| !are_alike(slowness, 1.0)).unwrap_or(1.0)
}

fn are_alike(one: f64, other: f64) -> bool {
    one.max(other) < one.min(other) * TOLERATED_FACTOR
}

/// Of two in the middle this takes the lower, so that of two members the slower stands out.
fn median(mut values: Vec<f64>) -> f64 {
    let middle = (values.len() - 1) / 2;
    *values.select_nth_unstable_by(middle, f64::total_cmp).1
}
