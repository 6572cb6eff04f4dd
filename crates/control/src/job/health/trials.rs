//! Treats each finding of slowness as a proposal, which only a trial can confirm.
//!
//! A link that the job has filled looks like a slow one, and the load that fills it follows the partitions. So the workers of
//! one machine leave at a time, and all are taken back unless supersteps become faster. One slow machine can hide another,
//! so a trial goes on while further ones are suspected. Its moves come from the job's [`SlownessBudget`].

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::WorkerInfo;

use super::case::{Case, memory};
use super::cost::{Loss, MOST_DOUBLINGS, Rollback, are_few};
use super::table::Finding;
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::ledger::{JobRecord, SlownessBudget};

/// A trial is judged by at least this many supersteps. The first few after a move find all queues empty, and are too fast.
const LEAST_SUPERSTEPS: u64 = 16;

/// A trial has helped if it saves half of what was expected, or this share of a superstep.
const AMPLE_GAIN: f64 = 0.2;

/// A trial waits for the evidence against further suspects for so many supersteps, on top of the time for which a sign of trouble counts.
const SUSPECT_SUPERSTEPS: f64 = 24.0;

/// After a futile trial, no other begins at the same pace for so many failure timeouts, times the caution.
const ACQUITTAL_TIMEOUTS: u32 = 120;

/// Members without which the job may be faster. Those of the worst machine come first.
pub(crate) struct Proposal {
    pub findings: Vec<Finding>,
    pub loss: Loss,
    /// The seconds that a superstep takes now. There is no trial without it, as in loading or for lost packets.
    pub pace: Option<f64>,
    pub rollback: Rollback,
    /// Whether the evidence is their own loss of packets or time for a unit of work, which no load explains. They then leave together.
    pub is_direct: bool,
}

#[derive(Default)]
pub(super) struct Trials {
    pub budget: SlownessBudget,
    open: Option<Trial>,
    /// After a futile trial, the pace up to which no other begins, and until when.
    acquittal: Option<(f64, Tick)>,
}

struct Trial {
    leavers: Vec<WorkerInfo>,
    /// The other machines of the latest proposal.
    suspects: BTreeSet<String>,
    /// The seconds that a superstep took before the trial, and those that it must save.
    pace: f64,
    least_gain: f64,
    deadline: Tick,
    doublings_before: u32,
}

impl Trials {
    pub fn new(budget: SlownessBudget) -> Trials {
        Trials { budget, ..Trials::default() }
    }

    pub fn begin_attempt(&mut self, attempt: &LiveAttempt) {
        attempt.workers().for_each(|worker| _ = self.budget.left_out.remove(&worker.name));
    }

    /// Returns how many times the usual evidence a proposal needs now. The first doubling is free.
    pub fn caution(&self) -> u32 {
        (1u32 << self.budget.doublings.min(MOST_DOUBLINGS)).div_ceil(2)
    }

    /// Whether the budget allows another machine to leave.
    pub fn has_room(&self, record: &JobRecord) -> bool {
        are_few(self.budget.left_out.len() + 1, record.started().workers as usize)
    }

    pub fn has_lately_failed(&self, now: Tick) -> bool {
        self.acquittal.is_some_and(|(_, until)| now < until)
    }

    /// Returns those of the proposal's members that are to leave now.
    pub fn admit(&mut self, proposal: Proposal, &Case { attempt, context, .. }: &Case) -> Vec<Finding> {
        let (Proposal { mut findings, loss, pace, is_direct, .. }, now) = (proposal, context.io.now());
        let machine = |rank| &attempt.worker(rank).machine;
        if self.has_lately_failed(now) && pace.is_some() && pace <= self.acquittal.map(|it| it.0) {
            return Vec::new();
        }
        let Some(first) = findings.first().map(|it| it.rank) else { return findings };
        let others = findings.extract_if(.., |it| !is_direct && machine(it.rank) != machine(first));
        let suspects = BTreeSet::from_iter(others.map(|it| machine(it.rank).clone()));
        let leavers = Vec::from_iter(findings.iter().map(|it| attempt.worker(it.rank).clone()));
        self.budget.left_out.extend(leavers.iter().map(|it| it.name.clone()));

        let doublings_before = self.budget.doublings;
        if (!is_direct || pace.is_some())
            && self.open.as_ref().is_none_or(|trial| !trial.suspects.contains(machine(first)))
        {
            self.budget.doublings = (doublings_before + 1).min(MOST_DOUBLINGS);
        }
        if let Some(pace) = pace {
            let deadline = now + memory(context) + Duration::from_secs_f64(pace * SUSPECT_SUPERSTEPS);
            self.open = Some(match self.open.take() {
                Some(trial) => {
                    Trial { leavers: [trial.leavers, leavers].concat(), suspects, deadline, ..trial }
                }
                None => Trial {
                    leavers,
                    suspects,
                    pace,
                    least_gain: (loss.delay / 2.0).min(pace * AMPLE_GAIN),
                    deadline,
                    doublings_before,
                },
            });
        }
        findings
    }

    /// This is called while an attempt is sound, and nobody is about to leave it. Returns the workers that have left in vain.
    pub fn review(
        &mut self,
        &Case { record, context, pace, .. }: &Case,
        has_suspects: bool,
    ) -> Vec<WorkerInfo> {
        let (now, timeout, has_room) =
            (context.io.now(), context.config.failure_timeout, self.has_room(record));
        let Some(pace) = pace.of_attempt(LEAST_SUPERSTEPS).map(|it| it.as_secs_f64()) else {
            return Vec::new();
        };
        if let Some(helpful) = self.open.take_if(|trial| pace <= trial.pace - trial.least_gain) {
            self.budget.doublings = helpful.doublings_before;
        }
        let is_over = |trial: &mut Trial| {
            now >= trial.deadline || !has_room || (!has_suspects && trial.suspects.is_empty())
        };
        let Some(futile) = self.open.take_if(is_over) else { return Vec::new() };
        self.acquittal =
            Some((futile.pace + futile.least_gain, now + timeout * ACQUITTAL_TIMEOUTS * self.caution()));
        futile.leavers
    }
}
