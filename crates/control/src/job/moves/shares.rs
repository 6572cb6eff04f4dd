//! The one remedy for members that hold the supersteps up: a smaller share, down to none. One that recovers gets its share back.
//!
//! This module proposes changes from three windows that agree, and `payoff` weighs them.
//!
//! Each move doubles the evidence that the next one needs, and a calm period halves it again. Speeds that keep changing
//! therefore cause ever fewer moves.

use std::time::Duration;

use lockstep_protocol::Rank;

use super::change::{Change, with_all, without_stragglers};
use super::payoff::{self, Payoff};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::health::cost::MOST_DOUBLINGS;
use crate::job::pace::median;
use crate::job::placement::Placer;
use crate::job::slowness::{Speed, TOLERANCE, Window, Windows, have_lasted, round_to};
use crate::ledger::{MemberRecord, SlownessBudget};

/// Where cores are saturated, the scheduler makes speeds swing widely. A member then counts as slow or fast only if it
/// stands out by this many times the mean swing from one window to the next.
const SWINGS: f64 = 2.5;

/// Long windows smooth those swings out, although chance can favour a member for as long. So the swings of about this many of
/// the shortest ones count for all.
const UNREST_WINDOWS: f64 = 4.0;

/// A move that is made anyway also relieves members that have been slower by this factor throughout.
const FINE_TOLERANCE: f64 = 1.1;

/// However quick a move is, it must gain this much.
pub(super) const LEAST_COST: Duration = Duration::from_secs(1);

/// A member counts as incurable only once its share has been cut by this factor.
const LEAST_RELIEF: f64 = 2.0;

/// A calm period lasts this many times the cost of a move, doubled as the evidence is.
const CALM_COSTS: u32 = 15;

/// The log says why a slow member keeps its share after so long, and then ever more rarely.
const FIRST_EXPLANATION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Shares {
    windows: Windows,
    /// How far most members' slownesses have lately swung between the shortest windows, as the logarithm of a factor.
    unrest: f64,
    /// The highest throughput that has lasted for several windows in a row.
    best_throughput: f64,
    /// The same of sound links: nobody was late in those windows, or a move has answered a fall from it.
    sound_throughput: f64,
    calm_since: Tick,
    /// The seconds that this attempt's windows have lasted, in all and when the log last said why nothing moves.
    watched_seconds: f64,
    explained_at: f64,
}

impl Shares {
    pub fn begin_attempt(&mut self) {
        (self.windows, self.watched_seconds, self.explained_at) = Default::default();
    }

    /// This is called while all members compute. `cost` is that of a move.
    pub fn examine(
        &mut self,
        placer: &Placer,
        cost: Duration,
        budget: &mut SlownessBudget,
    ) -> Option<Change> {
        let (now, cost) = (placer.context.io.now(), cost.max(LEAST_COST));
        if now - self.calm_since >= cost * (CALM_COSTS << budget.doublings) {
            (budget.doublings, self.calm_since) = (budget.doublings.saturating_sub(1), now);
        }
        let levels = self.windows.observe(now, placer.attempt);
        self.watched_seconds += self.windows.past().next().filter(|_| levels > 0)?.seconds();
        if let Some(latest) = self.windows.latest(0, placer.attempt) {
            self.best_throughput = self.best_throughput.max(least_throughput(&latest));
            if latest.iter().flat_map(|it| &it.members).all(|it| it.slowness < TOLERANCE) {
                self.sound_throughput = self.sound_throughput.max(least_throughput(&latest));
            }
            let upper_median = -median(swings(&latest[1..]).map(|it| -it).collect());
            self.unrest += (upper_median - self.unrest) / UNREST_WINDOWS;
        }
        // The lowest level at which a change pays decides. If there is none, this keeps the change that came nearest.
        let mut best: Option<(Payoff, Change, bool)> = None;
        for windows in
            (budget.doublings as usize..levels).filter_map(|it| self.windows.latest(it, placer.attempt))
        {
            let weigh = |it: Change| {
                let payoff = payoff::weigh(placer, &windows, self.windows.past(), &it.assignment, cost);
                (payoff, it, self.fall(&windows).is_some())
            };
            let weighed = propose(placer, &windows, self, budget).into_iter().map(weigh);
            best = best.into_iter().chain(weighed).max_by(|a, b| a.0.net_gain().total_cmp(&b.0.net_gain()));
            if best.as_ref().is_some_and(|it| it.0.net_gain() > 0.0) {
                break;
            }
        }
        self.explain(placer.attempt, best.as_ref().map(|(payoff, change, _)| (payoff, change)));
        let (_, change, is_for_fall) = best.filter(|it| it.0.net_gain() > 0.0)?;
        (budget.doublings, self.calm_since) = ((budget.doublings + 1).min(MOST_DOUBLINGS), now);
        if is_for_fall {
            self.sound_throughput = self.best_throughput;
        }
        self.begin_attempt();
        Some(change)
    }

    /// Logs why partitions move, or why they do not although a member is slow. The trace of timings has that for each window.
    fn explain(&mut self, attempt: &LiveAttempt, best: Option<(&Payoff, &Change)>) {
        let pays = best.is_some_and(|(payoff, _)| payoff.net_gain() > 0.0);
        let sentence = match best {
            Some((payoff, Change { reason, .. })) => {
                format!("a move {}: {reason}; {payoff}", if pays { "pays" } else { "would not pay" })
            }
            None => {
                let speeds = self.windows.past().take(1).flat_map(|it| attempt.ranks().zip(&it.members));
                let rises =
                    speeds.map(|(rank, it)| (rank, it.slowness / attempt.members()[rank.index()].slowness()));
                let Some((rank, rise)) =
                    rises.filter(|it| it.1 >= TOLERANCE).max_by(|a, b| a.1.total_cmp(&b.1))
                else {
                    return;
                };
                format!(
                    "no move is proposed: worker {} has just been {rise:.1} times as slow as its share assumes, but the windows \
                     that count suggest no other shares, and noise reaches a factor of {:.1}",
                    attempt.name(rank),
                    (SWINGS * self.unrest).exp()
                )
            }
        };
        if pays || self.watched_seconds >= FIRST_EXPLANATION.as_secs_f64().max(2.0 * self.explained_at) {
            self.explained_at = self.watched_seconds;
            tracing::info!(event = "move_weighed", "{sentence}");
        } else {
            tracing::trace!(target: "lockstep_timing", "{sentence}");
        }
    }

    /// Returns the factor by which the throughput has fallen in the worst window, if it has fallen in all.
    fn fall(&self, windows: &[Window]) -> Option<f64> {
        // Bytes come in a burst for each superstep, and the windows may have just missed one.
        let least = TOLERANCE * (1.0 + windows.iter().map(|it| it.supersteps).sum::<f64>().recip());
        let mut falls = windows.iter().map(|it| self.best_throughput / it.throughput);
        falls.try_fold(1.0, |most: f64, it| (it >= least).then(|| most.max(it)))
    }
}

/// Returns the changes that are worth weighing.
fn propose(placer: &Placer, windows: &[Window], past: &Shares, budget: &SlownessBudget) -> Vec<Change> {
    let (attempt, held) = (placer.attempt, placer.attempt.partition_counts());
    let noise = (SWINGS * mean_swing(windows).max(past.unrest)).exp();
    let mut slownesses = estimate(attempt, windows, noise.max(TOLERANCE));
    discount_waits(&mut slownesses, attempt, windows, past, noise);
    let leave_out = |windows: &[Window]| {
        let least = |rank: Rank, figure: fn(&Speed) -> f64| {
            windows.iter().map(|it| figure(&it.members[rank.index()])).fold(f64::MAX, f64::min)
        };
        let cores =
            Vec::from_iter(attempt.ranks().map(|it| least(it, |it| it.of_cores).min(slownesses[it.index()])));
        // Such a member has kept much of its lateness with a smaller share, or has nothing more to give.
        let is_incurable = |rank: Rank| {
            let relieved = attempt.members()[rank.index()].slowness();
            let is_late_by = |kept: f64| least(rank, |it| it.lateness) > (kept * noise).max(TOLERANCE);
            relieved >= LEAST_RELIEF
                && match held[rank.index()] {
                    1 => is_late_by(1.0),
                    _ => slownesses[rank.index()] > relieved && is_late_by(relieved.sqrt()),
                }
        };
        without_stragglers(placer, &slownesses, &cores, is_incurable)
            .filter(|_| budget.has_room(placer.record.started()))
    };
    // A member that gets its share back takes far more than any other, so either half of a change may pay where the whole does not.
    let only = |is_taken: fn(f64, f64) -> bool| {
        let assumed = attempt.members().iter().map(MemberRecord::slowness);
        Vec::from_iter(
            slownesses
                .iter()
                .zip(assumed)
                .map(|(&it, assumed)| if is_taken(it, assumed) { it } else { assumed }),
        )
    };
    let mut choices = vec![
        only(|it, assumed| it >= assumed * TOLERANCE),
        slownesses.clone(),
        only(|it, assumed| it.ln().abs() < assumed.ln().abs()),
    ];
    choices.dedup();
    // It would be a waste to relieve members that the next windows may show to be of no use. One window is too little for that
    // suspicion, since among many machines nearly each has such a member.
    if leave_out(&windows[1..]).is_some() {
        let alone = leave_out(windows).filter(|_| have_lasted(windows));
        let with_relief = choices.iter().filter_map(|it| alone.clone()?.by_slowness(placer, it));
        return alone.clone().into_iter().chain(with_relief).collect();
    }
    choices.iter().filter_map(|it| with_all(placer, it)).collect()
}

/// Returns the slownesses by which the members' shares should be set.
///
/// Those by which they were last set stand until all windows contradict one of them in the same direction. This hysteresis
/// keeps noise from moving partitions. Too large a share holds everybody up, and one that is too small costs only its
/// difference, so the worst window then counts.
fn estimate(attempt: &LiveAttempt, windows: &[Window], noisy_tolerance: f64) -> Vec<f64> {
    let range = |rank: usize| {
        let measured = windows.iter().map(|it| it.members[rank].slowness);
        (measured.clone().fold(f64::MAX, f64::min), measured.fold(0.0, f64::max))
    };
    let assumed = Vec::from_iter(attempt.members().iter().map(|it| it.slowness()));
    let changed = |(rank, &assumed): (usize, &f64)| {
        // Noise is no reason to keep shares uneven.
        let [rise, fall] =
            [assumed < 1.0, assumed > 1.0].map(|evens| if evens { TOLERANCE } else { noisy_tolerance });
        let (least, most) = range(rank);
        (least >= assumed * rise || most <= assumed / fall).then(|| round_to(1.0, most, noisy_tolerance))
    };
    let changes = Vec::from_iter(assumed.iter().enumerate().map(changed));
    let is_refined = changes.iter().any(Option::is_some);
    let estimate = |rank: usize| {
        let (least, most) = range(rank);
        let is_slower = is_refined && least >= assumed[rank] * FINE_TOLERANCE;
        changes[rank].unwrap_or(if is_slower { least.midpoint(most) } else { assumed[rank] })
    };
    (0..assumed.len()).map(estimate).collect()
}

/// Corrects the slownesses that rest on waits alone to what the job's own throughput bears out.
///
/// A link that has been idle lets a burst through at once, so the wait for one that is only just full is many times the usual
/// one. If the throughput has fallen, that says how much slower the link is. If no sound ones have carried as much, it may
/// have been slow from the start, or all may be nearly full. The wait must then stand out from the `noise` twice as far.
fn discount_waits(
    slownesses: &mut [f64],
    attempt: &LiveAttempt,
    windows: &[Window],
    past: &Shares,
    noise: f64,
) {
    let is_untried = least_throughput(windows) > past.sound_throughput * TOLERANCE;
    // Only the exchange has become longer, and so by more than the whole superstep has.
    let busy = windows.iter().map(|it| it.busy_share).fold(1.0, f64::min);
    let of_exchange =
        |fall: f64| ((1.0 - busy) / (fall.recip() - busy).max(f64::EPSILON)).clamp(fall, fall * TOLERANCE);
    // Combined messages shrink more slowly than the share. But a link that is left with room passes bursts, and seems to have recovered.
    let most_rise = past.fall(windows).map(|it| of_exchange(it) * FINE_TOLERANCE);
    let assumed = Vec::from_iter(attempt.members().iter().map(|it| it.slowness().max(1.0)));
    let worst_rise = slownesses.iter().zip(&assumed).map(|(it, assumed)| it / assumed).fold(1.0, f64::max);
    for (rank, (slowness, assumed)) in slownesses.iter_mut().zip(assumed).enumerate() {
        let (speeds, rise) = (windows.iter().map(|it| &it.members[rank]), *slowness / assumed);
        let are_cores_slow = speeds.clone().all(|it| it.of_cores >= assumed * FINE_TOLERANCE);
        let of_cores = speeds.clone().filter(|_| are_cores_slow).map(|it| it.of_cores).fold(0.0, f64::max);
        let stands_out = speeds.clone().all(|it| it.slowness >= assumed * noise * noise);
        let credible_rise = match most_rise {
            _ if rise <= 1.0 || of_cores >= *slowness => continue,
            _ if !have_lasted(windows) => 1.0,
            // The members that send most to a slow link are late too, and their waits are as far off as the worst.
            Some(most) => (1.0 + (rise - 1.0) * (most - 1.0) / (worst_rise - 1.0)).min(rise * TOLERANCE),
            None if is_untried && stands_out => rise,
            None => 1.0,
        };
        *slowness = of_cores.max(assumed * credible_rise);
    }
}

fn least_throughput(windows: &[Window]) -> f64 {
    windows.iter().map(|it| it.throughput).fold(f64::MAX, f64::min)
}

/// Returns each change of a member's slowness from one window to the next, as the logarithm of a factor.
fn swings(windows: &[Window]) -> impl Iterator<Item = f64> {
    let pairs = windows.array_windows().flat_map(|[before, after]| before.members.iter().zip(&after.members));
    pairs.map(|(before, after)| (after.slowness / before.slowness).ln().abs())
}

fn mean_swing(windows: &[Window]) -> f64 {
    swings(windows).sum::<f64>() / swings(windows).count() as f64
}
