//! When members that stay slow should hold fewer partitions, or none, and when they should get them back.
//!
//! The gain of a move is worked out for each recent window from that window's speeds. Among many machines a different
//! one is often the slowest, and relieving one then gains little. The job puts up with uneven speeds until they have
//! cost as much as a move would, and moves only if it has the supersteps left to win that back.
//!
//! Each move by speed doubles the evidence that the next one needs, and a calm period halves it again. Speeds that keep
//! changing therefore cause ever fewer moves.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::{Incarnation, Phase, Rank};

use super::balance::{self, MoveCandidate};
use super::speeds::{COARSE_FACTOR, Effort, SpeedWindow, Speeds, round_to};
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::health::cost::{Loss, MOST_DOUBLINGS, Rollback, are_few};
use crate::job::health::{Cause, Proposal};
use crate::job::pace::Pace;
use crate::job::placement::Placer;

/// A speed has lasted when it shows in this many windows in a row.
const WINDOWS_IN_A_ROW: usize = 3;

/// See [`balance::quotas`].
const LOAD_TOLERANCE: f64 = 0.03;

/// A move must shorten supersteps by this share on average. If it is for a member that has become slower or faster than
/// most, it must gain the second share in every recent window.
const LEAST_GAIN: f64 = 0.02;
const LEAST_GAIN_FOR_UNEVEN_SHARES: f64 = 0.1;

/// However cheap a move is, a loss of less than this is put up with.
const LEAST_LOSS: Duration = Duration::from_millis(500);

/// A member that is this slow also delays every barrier, however little it holds. It leaves if spares replace it, or
/// if it adds no more than the share below to the speed of the job.
const STRAGGLER_SLOWNESS: f64 = 2.5;
const NEGLIGIBLE_SHARE: f64 = 0.1;

/// A calm period lasts this many times the cost of a move, and at least the time below, both times the caution.
const CALM_COSTS: u32 = 20;
const SHORTEST_CALM: Duration = Duration::from_secs(15);

pub(super) enum StragglerAction {
    /// The partitions are assigned anew by these slownesses, which are by rank.
    Rebalance {
        slownesses: Vec<f64>,
        quotas: Vec<u32>,
    },
    Evict(Proposal),
}

#[derive(Default)]
pub(super) struct Relief {
    speeds: Speeds,
    /// The seconds that uneven speeds have lately cost this attempt.
    lost_seconds: f64,
    /// The slownesses other than 1 by which members' shares were last set.
    assumed: BTreeMap<Incarnation, f64>,
    doublings: u32,
    calm_since: Tick,
    /// For how many windows in a row there have been stragglers.
    straggling: usize,
}

impl Relief {
    pub fn begin_attempt(&mut self, attempt: &LiveAttempt) {
        (self.speeds, self.lost_seconds, self.straggling) = Default::default();
        self.assumed.retain(|&worker, _| attempt.rank_of(worker).is_some());
    }

    pub fn assumed_slowness(&self, worker: Incarnation) -> f64 {
        self.assumed.get(&worker).copied().unwrap_or(1.0)
    }

    /// This is called once a move by these slownesses is on its way to the log.
    pub fn assume(&mut self, attempt: &LiveAttempt, slownesses: &[f64]) {
        let workers = attempt.workers().map(|it| it.incarnation);
        self.assumed = workers.zip(slownesses.iter().copied()).filter(|&(_, it)| it != 1.0).collect();
    }

    /// `members` are the attempt's, by rank, and `cost` is that of a move.
    pub fn examine(
        &mut self,
        placer: &Placer,
        job_pace: &Pace,
        members: impl FnOnce() -> Vec<MoveCandidate>,
        cost: Duration,
        may_evict: bool,
    ) -> Option<StragglerAction> {
        let now = placer.context.io.now();
        let (attempt, caution) = (placer.attempt, self.caution(now, cost));
        let recent = WINDOWS_IN_A_ROW * caution as usize;
        if !self.speeds.observe(now, recent, || efforts(attempt)) {
            return None;
        }
        let assumed = Vec::from_iter(attempt.workers().map(|it| self.assumed_slowness(it.incarnation)));
        let (windows, mut members) = (self.speeds.latest(recent), members());
        for (member, slowness) in members.iter_mut().zip(self.speeds.estimate(recent, &assumed)) {
            member.slowness = slowness;
        }
        let stragglers = if may_evict { stragglers(&members, placer) } else { Vec::new() };
        let mut staying = members.clone();
        stragglers.iter().for_each(|(rank, _)| staying[rank.index()].capacity = 0);
        let quotas = balance::quotas(&staying, LOAD_TOLERANCE)
            .or_else(|| balance::quotas(&members, LOAD_TOLERANCE))?;

        let gains = Vec::from_iter(windows.iter().map(|window| gain(window, &members, &assumed, &quotas)));
        let mean = |sum: f64| sum / windows.len() as f64;
        let (delay, pace) = (mean(gains.iter().sum()), mean(windows.iter().map(|window| window.pace).sum()));
        let deviation = |slowness: f64| slowness.ln().abs();
        let is_more_uneven =
            members.iter().zip(&assumed).any(|(it, &was)| deviation(it.slowness) > deviation(was));
        let gains_much =
            |(gain, window): (&f64, &SpeedWindow)| *gain >= window.pace * LEAST_GAIN_FOR_UNEVEN_SHARES;
        if delay < pace * LEAST_GAIN || (is_more_uneven && !gains.iter().zip(windows).all(gains_much)) {
            (self.lost_seconds, self.straggling) = (self.lost_seconds / 2.0, 0);
            return None;
        }
        let losses = Vec::from_iter(gains.iter().zip(windows).map(|(gain, window)| gain * window.supersteps));
        self.lost_seconds = (self.lost_seconds + losses.last()?).max(losses.iter().sum());
        let loss = Loss { pace, delay, total: self.lost_seconds };
        // An eviction is not soon undone, so it takes twice as many windows.
        self.straggling = if stragglers.is_empty() { 0 } else { self.straggling + 1 };
        let is_premature = (1..=recent).contains(&self.straggling) || loss.total < LEAST_LOSS.as_secs_f64();
        if is_premature || !loss.outweighs(cost.as_secs_f64(), attempt.supersteps_left(), caution) {
            return None;
        }
        (self.doublings, self.calm_since) = ((self.doublings + 1).min(MOST_DOUBLINGS), now);
        (self.speeds, self.lost_seconds, self.straggling) = Default::default();
        let slownesses = members.iter().map(|it| it.slowness).collect();
        let eviction = |&(rank, it): &(Rank, f64)| {
            Cause::SlowCores.of(rank, format!("is {it:.1} times as slow as the others"))
        };
        Some(match stragglers.is_empty() {
            true => StragglerAction::Rebalance { slownesses, quotas },
            false => StragglerAction::Evict(Proposal {
                findings: stragglers.iter().map(eviction).collect(),
                loss,
                pace: Some(pace),
                rollback: Rollback::of(placer.record, attempt, job_pace),
                is_direct: true,
            }),
        })
    }

    /// Returns how many times the usual evidence a move needs now.
    fn caution(&mut self, now: Tick, cost: Duration) -> u32 {
        let calm_period = SHORTEST_CALM.max(cost * CALM_COSTS) * (1 << self.doublings);
        if now - self.calm_since >= calm_period {
            (self.doublings, self.calm_since) = (self.doublings.saturating_sub(1), now);
        }
        1 << self.doublings
    }
}

/// Returns every member's effort, if all are computing.
fn efforts(attempt: &LiveAttempt) -> Option<Vec<Effort>> {
    let effort = |(rank, partitions)| {
        let progress = attempt.progress(rank).filter(|it| it.phase == Phase::Running)?;
        Some(Effort {
            superstep: progress.superstep,
            busy: progress.own.busy,
            work: progress.own.work,
            partitions,
        })
    };
    attempt.ranks().zip(attempt.partition_counts()).map(effort).collect()
}

/// Returns the members that should hold nothing, if the job can go on without them.
fn stragglers(members: &[MoveCandidate], placer: &Placer) -> Vec<(Rank, f64)> {
    let slownesses = placer.attempt.ranks().zip(members.iter().map(|member| member.slowness));
    let slow = Vec::from_iter(slownesses.filter(|&(_, slowness)| slowness >= STRAGGLER_SLOWNESS));
    if slow.is_empty() || !are_few(slow.len(), members.len()) {
        return Vec::new();
    }
    // If the next slowest would take their place, all of them are better relieved together.
    let (theirs, others): (Vec<&MoveCandidate>, Vec<_>) =
        members.iter().partition(|it| it.slowness >= STRAGGLER_SLOWNESS);
    let load = |member: &MoveCandidate| member.load(member.held);
    if theirs.into_iter().map(load).fold(f64::MAX, f64::min)
        < others.into_iter().map(load).fold(0.0, f64::max) * COARSE_FACTOR
    {
        return Vec::new();
    }
    let their_speed: f64 = slow.iter().map(|(_, slowness)| slowness.recip()).sum();
    let is_negligible =
        their_speed <= NEGLIGIBLE_SHARE * members.iter().map(|it| it.slowness.recip()).sum::<f64>();
    let without_them = placer.assignment_without(&Vec::from_iter(slow.iter().map(|&(rank, _)| rank)));
    match without_them {
        Some(assignment) if is_negligible || assignment.members.len() >= members.len() => slow,
        _ => Vec::new(),
    }
}

/// Returns the seconds by which the quotas would have shortened each superstep of the window.
///
/// Some of a member's time does not shrink with its share, so one that holds little seems slower than it is. It gets
/// the benefit of that doubt, or it could never have its partitions back.
fn gain(window: &SpeedWindow, members: &[MoveCandidate], assumed: &[f64], quotas: &[u32]) -> f64 {
    let time = |index: usize| match assumed[index] > members[index].slowness {
        true => round_to(members[index].slowness, window.partition_times[index], COARSE_FACTOR),
        false => window.partition_times[index],
    };
    let longest = |partitions: &dyn Fn(usize) -> u32| {
        let loads = (0..members.len()).map(|index| f64::from(partitions(index)) * time(index));
        loads.fold(0.0, f64::max) * window.partition_seconds
    };
    let present = longest(&|index| members[index].held);
    (1.0 - longest(&|index| quotas[index]) / present) * present.min(window.pace)
}
