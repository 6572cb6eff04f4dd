//! Whether a move for speed pays, by the rule of ski rental: the job must already have lost as much as the move costs, and have
//! enough supersteps left to win that back. So a slowness that ends right after the move costs twice what it had to, and no more.
//!
//! A slowness that was there when the attempt began to compute is older than its loss shows, and so may move sooner.
//!
//! The loss is worked out for each of the shortest windows from that window's times. Among many machines a different one is often
//! the last, and a smaller share for one of them then gains little, or loses.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use lockstep_protocol::Phases;

use crate::job::attempt::LiveAttempt;
use crate::job::checkpoints::is_graph_saved;
use crate::job::placement::Placer;
use crate::job::slowness::{Speed, TOLERANCE, Window, have_lasted, round_to};
use crate::ledger::{Assignment, JobRecord, MemberRecord};

/// A move must shorten supersteps by this share on average. If it is for a member that has become slower or faster than
/// most, it must gain the second share.
const LEAST_GAIN: f64 = 0.02;
pub(super) const LEAST_GAIN_FOR_UNEVEN_SHARES: f64 = 0.1;

/// Soundness is the usual state, so it is expected to last this many times as long as it has. No slowness gets more credit.
const LONGEST_OUTLOOK: f64 = 3.0;

/// A loss has been there from the start if it spans this share of the attempt's supersteps. The first ones vary too much to tell.
const NEARLY_ALL: f64 = 0.75;

/// A member with fewer edges hands them over in less time than the rounds of a load take, however slow it is.
const LEAST_EDGES_TO_LOAD: u64 = 1 << 20;

/// A loss counts only beyond so many standard deviations of what chance has caused before it. Noise is no reason to keep shares uneven.
const DEVIATIONS: f64 = 3.0;

/// What an assignment changes for one of the present members.
struct Effect {
    /// Its next share over its present one.
    factor: f64,
    /// Its next slowness, if that is lower. Some of a member's time does not shrink with its share, so one that holds little seems
    /// slower than it is. It gets the benefit of that doubt, or it could never have its partitions back.
    recovered: Option<f64>,
}

/// What speaks for and against a move, in seconds.
pub(super) struct Payoff {
    /// What the job has lost for want of the move, beyond chance, in so many supersteps.
    lost: f64,
    supersteps: f64,
    /// What the move is expected to save. It is `None` if the latest windows would have gained too little.
    saving: Option<f64>,
    cost: f64,
}

impl Payoff {
    /// The move pays if this is above zero.
    pub fn net_gain(&self) -> f64 {
        self.saving.map_or(f64::MIN, |it| it - self.cost)
    }
}

impl fmt::Display for Payoff {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Payoff { lost, supersteps, saving, cost } = self;
        write!(
            f,
            "{:.1} s were lost in {supersteps:.0} supersteps, and a move costs {cost:.1} s ",
            lost.max(0.0)
        )?;
        match saving {
            Some(saving) => write!(f, "and should save {:.1} s", saving.max(0.0)),
            None => write!(f, "and would have gained too little in the latest ones"),
        }
    }
}

/// Weighs a move to the `next` assignment. It was proposed on the `evidence`, the `past` has the shortest windows with the newest
/// first, and any move costs at least `least_cost`.
pub(super) fn weigh<'a>(
    placer: &Placer,
    evidence: &[Window],
    past: impl Iterator<Item = &'a Window> + Clone,
    next: &Assignment,
    least_cost: Duration,
) -> Payoff {
    let attempt = placer.attempt;
    let shares = next.members.iter().zip(next.partition_counts());
    let shares = BTreeMap::from_iter(shares.map(|it| (it.0.worker.incarnation, (it.0.slowness(), it.1))));
    let mut least_gain = LEAST_GAIN;
    let effects = attempt.members().iter().zip(attempt.partition_counts()).map(|(member, held)| {
        let (slowness, quota) = *shares.get(&member.worker.incarnation).unwrap_or(&(member.slowness(), 0));
        if slowness.ln().abs() > member.slowness().ln().abs() {
            least_gain = LEAST_GAIN_FOR_UNEVEN_SHARES;
        }
        let recovered = (slowness < member.slowness()).then_some(slowness);
        Effect { factor: f64::from(quota) / f64::from(held), recovered }
    });
    let effects = Vec::from_iter(effects);

    let surplus = |window: &Window| gain(window, &effects) - window.seconds() * least_gain;
    // A short spell must not owe its gain to one window.
    let is_steady = have_lasted(evidence) || evidence.iter().all(|it| surplus(it) >= 0.0);
    let is_lately_worth_it = is_steady && evidence.iter().map(surplus).sum::<f64>() >= 0.0;
    let only_evens = least_gain == LEAST_GAIN && effects.iter().all(|it| it.factor > 0.0);
    let gains = Vec::from_iter(past.clone().map(|it| (gain(it, &effects), it.supersteps)));
    let (lost, supersteps) = loss_beyond_chance(&gains, if only_evens { 0.0 } else { DEVIATIONS });
    let outlook = if only_evens {
        LONGEST_OUTLOOK
    } else if supersteps >= NEARLY_ALL * past.clone().map(|it| it.supersteps).sum::<f64>() {
        // Nobody saw this slowness begin, so it is taken to be as old as the attempt.
        let age = (placer.context.io.now() - attempt.known_since()).as_secs_f64();
        (age / past.map(Window::seconds).sum::<f64>()).clamp(1.0, LONGEST_OUTLOOK)
    } else {
        1.0
    };
    let horizon = attempt.supersteps_left().map_or(f64::MAX, |it| it as f64).min(outlook * supersteps);
    let saving = is_lately_worth_it.then(|| lost / supersteps * horizon);
    Payoff { lost, supersteps, saving, cost: least_cost.as_secs_f64() + transfer_seconds(placer, next) }
}

/// Takes each window's gain and supersteps, newest first. Returns their sums since the best moment for the move, which is known as CUSUM.
fn loss_beyond_chance(windows: &[(f64, f64)], deviations: f64) -> (f64, f64) {
    let sums = windows.iter().scan((0.0, 0.0), |(lost, supersteps), window| {
        (*lost, *supersteps) = (*lost + window.0, *supersteps + window.1);
        Some((*lost, *supersteps))
    });
    let (count, (lost, supersteps)) =
        (1..).zip(sums).max_by(|a, b| a.1.0.total_cmp(&b.1.0)).expect("the evidence is in the past");
    // Successive differences leave out any lasting change. Each has twice the variance of a window.
    let squares = Vec::from_iter(windows[count..].array_windows().map(|[a, b]| (a.0 - b.0).powi(2)));
    let variance = squares.iter().sum::<f64>() / (2 * squares.len().max(1)) as f64;
    (lost - deviations * (variance * count as f64).sqrt(), supersteps)
}

/// Returns the seconds by which the window would have been shorter.
fn gain(window: &Window, effects: &[Effect]) -> f64 {
    let next_time = |(speed, effect): (&Speed, &Effect)| {
        let doubt =
            effect.recovered.map_or(1.0, |it| round_to(it, speed.slowness, TOLERANCE) / speed.slowness);
        speed.seconds * effect.factor * doubt
    };
    let present = window.members.iter().map(|it| it.seconds).fold(f64::MIN_POSITIVE, f64::max);
    let next = window.members.iter().zip(effects).map(next_time).fold(0.0, f64::max);
    (1.0 - next / present) * present.min(window.pace) * window.supersteps
}

/// Returns what a move takes beyond a plan. All wait for the member that gives or takes the most.
fn transfer_seconds(&Placer { record, attempt, .. }: &Placer, next: &Assignment) -> f64 {
    let mut held = attempt.partition_counts().to_vec();
    let take = |(member, quota): (&MemberRecord, u32)| {
        let rank = attempt.rank_of(member.worker.incarnation);
        quota.abs_diff(rank.map_or(0, |it| std::mem::take(&mut held[it.index()])))
    };
    let changed = next.members.iter().zip(next.partition_counts()).map(take).max().unwrap_or(0);
    let handed_over = held.into_iter().max().filter(|&it| it > 0 && !is_sooner_loaded(record, attempt));
    seconds_to_transfer(record, attempt, changed + handed_over.unwrap_or(0))
}

/// Returns what a move takes beyond a plan, if no member gives or takes more than so many `partitions`. That takes about as long for each
/// as the load did once it had read. The reading itself is no guide, since it mostly waits for the store.
pub(super) fn seconds_to_transfer(record: &JobRecord, attempt: &LiveAttempt, partitions: u32) -> f64 {
    let share = f64::from(record.started().partitions) / f64::from(record.started().workers);
    let Phases { shuffle, build, plan, .. } = phases_of_job(record, attempt);
    (f64::from(partitions) / share * (shuffle + build + plan) - plan).max(0.0)
}

fn phases_of_job(record: &JobRecord, attempt: &LiveAttempt) -> Phases {
    let logged = record.attempt.as_ref().map(|it| it.phases_before).unwrap_or_default();
    logged.with_attempt(attempt.progresses().map(|it| &it.own.timing))
}

/// The members of a wide job read before their first round, and their wait for the last reader then counts as the earlier phase.
pub(super) fn reading_seconds(phases: &Phases) -> f64 {
    phases.read_saved + phases.read
}

/// Whether the others load a slow machine's partitions sooner than its one link could hand them over. They do if the graph
/// is saved, or if the input needed next to no shuffle.
pub(super) fn is_sooner_loaded(record: &JobRecord, attempt: &LiveAttempt) -> bool {
    let (edges, phases) = (record.started().estimated_edges, phases_of_job(record, attempt));
    attempt.machine_count() > 1
        && edges >= LEAST_EDGES_TO_LOAD * attempt.members().len() as u64
        && (is_graph_saved(record, attempt)
            || phases.regions + phases.shuffle < reading_seconds(&phases) / 2.0)
}
