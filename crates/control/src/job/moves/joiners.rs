//! When a job that has fewer workers than it asked for should take in those that are free.
//!
//! It does so if the supersteps that are left would gain more than a move costs. A worker that has let the job down
//! may do so again, so it must first have been missed for as much time as that would cost, and for twice as much
//! after each further time. Workers that arrive together are taken in by one move.
//!
//! Workers that serve other jobs are weighed too, so that the scheduler can take them back from those with less priority.

use std::collections::BTreeMap;
use std::time::Duration;

use lockstep_protocol::WorkerInfo;

use super::balance::{self, MoveCandidate};
use super::payoff::seconds_to_transfer;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::placement::{Exclusions, Placer};
use crate::ledger::Assignment;

/// The job waits for more arrivals for as long as a move costs, within these bounds.
const SHORTEST_GATHERING: Duration = Duration::from_millis(250);
const LONGEST_GATHERING: Duration = Duration::from_secs(2);

/// The busy times that members report are trusted once they cover this many supersteps.
const LEAST_SUPERSTEPS: u64 = 2;

#[derive(Default)]
pub(super) struct Joiners {
    /// How often each name has been taken in by a move. A worker that restarts keeps its name.
    admissions: BTreeMap<String, u32>,
    /// The superstep since which the cluster has had workers that this attempt could use.
    waiting_since: Option<u64>,
    /// What their absence has cost since then, as a multiple of what it costs if a worker lets the job down.
    lost_relapses: f64,
    would_pay: Option<bool>,
}

impl Joiners {
    pub fn begin_attempt(&mut self) {
        (self.waiting_since, self.lost_relapses, self.would_pay) = Default::default();
    }

    /// Whether a move would pay if all of the cluster's other workers were free, if that is known.
    pub fn would_pay(&self) -> Option<bool> {
        self.would_pay
    }

    /// Whether the worker has served its time, and has been missed for long enough.
    pub fn is_welcome(&self, worker: &WorkerInfo, Placer { exclusions, context, .. }: &Placer) -> bool {
        exclusions.is_served(worker, context.io)
            && self.lost_relapses >= f64::from(self.setbacks(worker, exclusions)).exp2() - 1.0
    }

    pub fn count_admissions<'a>(&mut self, workers: impl Iterator<Item = &'a WorkerInfo>) {
        workers.for_each(|worker| *self.admissions.entry(worker.name.clone()).or_default() += 1);
    }

    /// Returns how often a worker has let the job down.
    pub fn setbacks(&self, worker: &WorkerInfo, exclusions: &Exclusions) -> u32 {
        exclusions.evictions_of(worker).max(self.admissions.get(&worker.name).map_or(0, |it| *it))
    }

    /// Returns the assignment that takes workers in now. They follow the members, which keep their ranks. `cost` is that of a move
    /// without its transfers, and `with_start` also has the slow supersteps that follow it.
    pub fn examine(&mut self, placer: &Placer, cost: Duration, with_start: Duration) -> Option<Assignment> {
        let Placer { record, attempt, exclusions, context, .. } = *placer;
        let replacement = (record.started().workers as usize).saturating_sub(attempt.members().len());
        if replacement == 0 {
            return None;
        }
        let weigh = |placer: &Placer, is_eligible: &dyn Fn(&WorkerInfo) -> bool| {
            let workers = Some(placer.newcomers(replacement, is_eligible)).filter(|it| !it.is_empty())?;
            let mut assignment = placer.present_assignment();
            assignment.members.extend(workers.iter().map(|worker| placer.next_member(worker)));
            let candidates = balance::candidates(placer, &assignment);
            let quotas = balance::quotas(&candidates, 0.0)?;
            Some((gain(attempt, &candidates, &quotas)?, assignment, candidates, quotas))
        };
        let others =
            context.membership.joined_for(record).filter(|it| attempt.rank_of(it.incarnation).is_none());
        let with_all = Placer { context: &Context { free: others.collect(), ..context.clone() }, ..*placer };
        let Some((best_gain, ..)) = weigh(&with_all, &|worker| exclusions.is_served(worker, context.io))
        else {
            self.begin_attempt();
            return None;
        };
        let superstep = attempt.furthest()?.superstep;
        let lost_seconds = best_gain * (superstep - *self.waiting_since.get_or_insert(superstep)) as f64;
        self.lost_relapses = lost_seconds / (context.config.failure_timeout + 2 * cost).as_secs_f64();
        // A job whose length is unknown is expected to run for as long again.
        let pays = |gain: f64, candidates: &[MoveCandidate], quotas: &[u32]| {
            let changed = candidates.iter().zip(quotas).map(|(it, quota)| quota.abs_diff(it.held)).max();
            let price = with_start.as_secs_f64() + seconds_to_transfer(record, attempt, changed.unwrap_or(0));
            gain * attempt.supersteps_left().unwrap_or(superstep) as f64 > price
        };
        self.would_pay = weigh(&with_all, &|it| self.is_welcome(it, placer))
            .map(|(gain, _, candidates, quotas)| pays(gain, &candidates, &quotas));

        let may_take = |worker: &WorkerInfo| {
            !context.queue_position.is_blocked || context.membership.only_job(worker) == Some(&record.id)
        };
        let (gain, assignment, candidates, quotas) =
            weigh(placer, &|it| self.is_welcome(it, placer) && may_take(it))?;
        let gathering = cost.clamp(SHORTEST_GATHERING, LONGEST_GATHERING);
        let are_gathered = candidates.len() == record.started().workers as usize
            || context.membership.arrivals_have_stopped(gathering);
        (pays(gain, &candidates, &quotas) && are_gathered)
            .then(|| balance::with_quotas(assignment, &candidates, &quotas))
    }
}

/// Returns the seconds by which the quotas would shorten a superstep, if enough of them have been measured.
fn gain(attempt: &LiveAttempt, candidates: &[MoveCandidate], quotas: &[u32]) -> Option<f64> {
    let busy_seconds = |rank| {
        let progress = attempt.progress(rank)?;
        let supersteps = progress.superstep.saturating_sub(attempt.plan().first_superstep());
        (supersteps >= LEAST_SUPERSTEPS).then(|| progress.own.busy.as_secs_f64() / supersteps as f64)
    };
    let busiest = attempt.ranks().try_fold(0.0, |most: f64, rank| Some(most.max(busy_seconds(rank)?)))?;
    let highest_load = |partitions: &dyn Fn(usize) -> u32| {
        (0..candidates.len()).map(|index| candidates[index].load(partitions(index))).fold(0.0, f64::max)
    };
    Some(
        busiest
            * (1.0 - highest_load(&|index| quotas[index]) / highest_load(&|index| candidates[index].held)),
    )
}
