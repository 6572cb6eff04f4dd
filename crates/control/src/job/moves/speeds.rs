//! How fast each member computes, compared with the others.
//!
//! Members report how long they were busy, and how much work that was. The coordinator cuts these counters into
//! windows of a few supersteps. A member counts as slow in a window only if it takes longer than the median both for
//! a partition and for a unit of work. So neither the owner of a hub's inbox nor a member with nearly nothing to do is
//! slow, and on a machine that is overloaded as a whole all are alike.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Tick;
use crate::job::pace::median;

const WINDOW: Duration = Duration::from_millis(500);

/// A window lasts until every member has finished this many supersteps in it.
const WINDOW_SUPERSTEPS: u64 = 3;

/// A speed must change by this factor to cause a move.
pub(super) const COARSE_FACTOR: f64 = 1.25;

/// Where cores are saturated, the scheduler makes speeds swing widely. A member then counts as slow or fast only if it
/// stands out by this many times the mean swing from one window to the next.
const SWINGS: f64 = 2.5;

/// A move also evens out speeds that have differed by this factor, in the median of so many windows.
const FINE_FACTOR: f64 = 1.1;
const FINE_WINDOWS: RangeInclusive<usize> = 6..=12;

/// One member's counters for this attempt.
#[derive(Clone, Copy)]
pub(super) struct Effort {
    pub superstep: u64,
    pub busy: Duration,
    pub work: u64,
    pub partitions: u32,
}

/// Members' reports are of different ages, so all times are in seconds for one superstep.
pub(super) struct SpeedWindow {
    pub supersteps: f64,
    pub pace: f64,
    /// The time that the median member is busy with one partition.
    pub partition_seconds: f64,
    /// By rank, how many times that each member takes for one of its partitions, however much work they are.
    pub partition_times: Vec<f64>,
    /// The slowness of each rank. The median member has 1.
    slownesses: Vec<f64>,
    /// By rank, the seconds for a unit of work.
    work_times: Vec<f64>,
}

#[derive(Default)]
pub(super) struct Speeds {
    /// When the open window began, and the counters at that time.
    open: Option<(Tick, Vec<Effort>)>,
    /// Oldest first.
    windows: Vec<SpeedWindow>,
}

impl Speeds {
    /// Says whether one more window has ended and there are at least `recent`. `efforts` gives every member's, by
    /// rank, or `None` unless all are computing.
    pub fn observe(
        &mut self,
        now: Tick,
        recent: usize,
        efforts: impl FnOnce() -> Option<Vec<Effort>>,
    ) -> bool {
        if self.open.as_ref().is_some_and(|(began, _)| now - *began < WINDOW) {
            return false;
        }
        let Some(efforts) = efforts() else { return false };
        if let Some((began, before)) = &self.open {
            let Some(window) = SpeedWindow::between(before, &efforts, now - *began) else { return false };
            self.windows.push(window);
        }
        self.open = Some((now, efforts));
        self.windows.drain(..self.windows.len().saturating_sub(recent.max(*FINE_WINDOWS.end())));
        self.windows.len() >= recent
    }

    pub fn latest(&self, recent: usize) -> &[SpeedWindow] {
        &self.windows[self.windows.len() - recent..]
    }

    /// Returns the slownesses by which the members' shares should be set.
    ///
    /// The `assumed` ones, by which the shares were last set, stand until all `recent` windows contradict one of them
    /// in the same direction. This hysteresis keeps noise from moving partitions. If partitions are then to move
    /// anyway, smaller differences count too, provided that they have been seen for longer.
    pub fn estimate(&self, recent: usize, assumed: &[f64]) -> Vec<f64> {
        let of = |member: usize, windows: &[SpeedWindow]| {
            Vec::from_iter(windows.iter().map(|it| it.slownesses[member]))
        };
        let factor = (SWINGS * self.mean_swing()).exp().max(COARSE_FACTOR);
        let changed = |(member, &assumed): (usize, &f64)| {
            let measured = of(member, self.latest(recent));
            // Noise is no reason to keep shares uneven.
            let [rise, fall] =
                [assumed < 1.0, assumed > 1.0].map(|evens| if evens { COARSE_FACTOR } else { factor });
            let has_changed = measured.iter().all(|&it| it >= assumed * rise)
                || measured.iter().all(|&it| it <= assumed / fall);
            has_changed.then(|| round_to(1.0, median(measured), factor))
        };
        let changes = Vec::from_iter(assumed.iter().enumerate().map(changed));
        let is_refined = changes.iter().any(Option::is_some) && self.windows.len() >= *FINE_WINDOWS.start();
        let estimate = |member: usize| match changes[member] {
            Some(slowness) => slowness,
            None if is_refined => round_to(assumed[member], median(of(member, &self.windows)), FINE_FACTOR),
            None => assumed[member],
        };
        (0..assumed.len()).map(estimate).collect()
    }

    /// Returns the mean change of a member's speed from one window to the next, as the logarithm of a factor. A change
    /// that follows the work, or that leaves the time the same, is none.
    fn mean_swing(&self) -> f64 {
        let mut swings = Vec::new();
        for [before, after] in self.windows.array_windows() {
            let swing = |time: fn(&SpeedWindow, usize) -> f64, member| {
                (time(after, member) / time(before, member)).ln().abs()
            };
            swings.extend((0..before.work_times.len()).map(|member| {
                let for_a_partition =
                    swing(|it, member| it.partition_times[member] * it.partition_seconds, member);
                for_a_partition.min(swing(|it, member| it.work_times[member], member))
            }));
        }
        swings.iter().sum::<f64>() / swings.len().max(1) as f64
    }
}

impl SpeedWindow {
    /// Returns `None` if the window is too short to judge by.
    fn between(before: &[Effort], after: &[Effort], length: Duration) -> Option<SpeedWindow> {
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
        let partition_times = Vec::from_iter(for_a_partition.iter().map(|it| it / partition_seconds));
        // Of the two measures this takes the one that is nearer to 1, or 1 if they disagree.
        let slowness = |(&time, for_work): (&f64, &f64)| median(vec![1.0, time, for_work / work_seconds]);
        let slownesses = partition_times.iter().zip(&for_work).map(slowness).collect();
        let pace = length.as_secs_f64() / supersteps;
        Some(SpeedWindow {
            supersteps,
            pace,
            partition_seconds,
            partition_times,
            slownesses,
            work_times: for_work,
        })
    }
}

/// Returns `expected` if `measured` differs from it by less than the factor.
pub(super) fn round_to(expected: f64, measured: f64, factor: f64) -> f64 {
    if expected.max(measured) < expected.min(measured) * factor { expected } else { measured }
}
