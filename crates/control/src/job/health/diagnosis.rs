//! Whether an attempt is over, and who is to blame.
//!
//! One failure shows in many ways at slightly different times: a killed worker closes its connection, and
//! its peers find it unreachable. So a verdict waits until the evidence is in, and blames a link only when
//! nothing else explains it.
//!
//! Invariant: every symptom leads to a verdict within a failure timeout, or once the input has been listed again, a pause for it
//! has ended, or the leader has looked at a stored file.

use std::time::Duration;

use lockstep_protocol::FailureReason;

use super::bad_links::BadLinks;
use super::case::Case;
use super::evidence::Evidence;
use super::handover::Handover;
use super::input_faults::InputFaults;
use super::links::Links;
use super::setbacks::Setbacks;
use super::silence::Silences;
use super::stored_files::StoredFiles;
use super::table::{self, Finding, Patience};
use super::verdict::Health;
use crate::Tick;
use crate::job::attempt::LiveAttempt;
use crate::job::placement::Exclusions;
use crate::job::preemption;
use crate::job::status::Meter;
use crate::scheduler::Preemption;

/// Lets workers that were killed together be noticed together.
const SETTLE: Duration = Duration::from_millis(2);

/// This is the wait of [`Patience::Moment`], and the least one after a verdict that has proved too hasty.
const MOMENT: Duration = Duration::from_millis(100);

/// The more members there are, the more a hasty attempt costs, and the longer a wave of losses takes.
const WAVE_GAP_PER_MEMBER: Duration = Duration::from_micros(500);

#[derive(Default)]
pub(super) struct Diagnosis {
    failing_since: Option<Tick>,
    /// How many members this attempt has lost, and since when it has been that many.
    losses: (usize, Tick),
    verdict: Option<Health>,
    pub setbacks: Setbacks,
    pub stored_files: StoredFiles,
    pub links: Links,
    input_faults: InputFaults,
}

/// What the detectors outside the diagnosis have seen.
type Observations<'a> = (Handover, &'a BadLinks, &'a Silences);

impl Diagnosis {
    pub fn begin_attempt(&mut self, attempt: &LiveAttempt) {
        (self.failing_since, self.losses, self.verdict) = Default::default();
        self.stored_files.begin_attempt(attempt);
        self.links.begin_attempt();
        self.input_faults.begin_attempt();
    }

    pub fn is_sound(&self) -> bool {
        self.verdict.is_none() && self.failing_since.is_none()
    }

    /// Ends an attempt that has no symptom.
    pub fn end_attempt(&mut self, reason: String) {
        self.verdict = Some(Health::Over(reason));
    }

    pub fn examine(
        &mut self,
        case @ &Case { record, attempt, .. }: &Case,
        observations: Observations,
        exclusions: &mut Exclusions,
        meter: &mut Meter,
    ) -> Health {
        if self.setbacks.observe(case, meter.tally()) {
            self.links.forget_breaks();
            self.stored_files.forget_attempts();
        }
        self.links.observe(attempt);
        self.input_faults.observe(case);
        let misreaders = self.stored_files.misreaders(case);
        let overlookers = self.stored_files.overlookers(case, meter);
        // The input may be needed only because a member is mistaken about the saved graph.
        if overlookers.as_ref().is_ok_and(Vec::is_empty)
            && let Some((rank, FailureReason::Fatal(reason))) =
                attempt.failures().find(|(_, it)| matches!(it, FailureReason::Fatal(_)))
            && !self.setbacks.deserves_second_try(case, meter.tally())
        {
            return Health::Hopeless(format!("{reason} (on worker {})", attempt.name(rank)));
        }
        if let Some(verdict) = self.verdict.clone().or(record.paused_for().cloned().map(Health::Over)) {
            return verdict;
        }
        match (self.stored_files.relist(case, meter), overlookers, misreaders) {
            (Err(health), ..) | (_, Err(health), _) | (.., Err(health)) => health,
            (Ok(unlisted), Ok(overlookers), Ok(misreaders)) => self.judge(
                case,
                [overlookers, misreaders, unlisted].concat(),
                observations,
                exclusions,
                meter,
            ),
        }
    }

    /// The `mistaken` members have found fault with stored files that are sound.
    fn judge(
        &mut self,
        case @ &Case { attempt, context, .. }: &Case,
        mistaken: Vec<Finding>,
        (handover, bad_links, silences): Observations,
        exclusions: &mut Exclusions,
        meter: &mut Meter,
    ) -> Health {
        let mut evidence = Evidence::gather(attempt, handover, &self.links.broken, context.membership);
        evidence.add_mistaken(mistaken, attempt);
        evidence.anyone_in_doubt |= silences.has_suspects();
        let Some(reason) = evidence.symptom(attempt) else {
            self.failing_since = None;
            return Health::Sound;
        };
        let may_blame_links = evidence.only_links && self.links.may_blame(&evidence.links, case);
        if !context.io.has_reached(self.verdict_due(case, &evidence, may_blame_links)) {
            return Health::Failing(reason);
        }
        if !evidence.input_faults.is_empty() {
            let release = context.queue_position.release;
            let must_yield = self.setbacks.has_stalled() && release == Preemption::IfStuck;
            match self.input_faults.judge(case, exclusions, must_yield) {
                Ok(findings) => drop(table::apply(findings, case, exclusions)),
                Err(waiting @ Health::Waiting(_)) => {
                    self.verdict = preemption::reason(release).map(Health::Over);
                    self.verdict.iter().for_each(|_| meter.note_preemption(attempt));
                    return self.verdict.clone().unwrap_or(waiting);
                }
                Err(health) => return health,
            }
        }
        let mut findings = std::mem::take(&mut evidence.unfit);
        if evidence.only_links {
            let since = self.failing_since.expect("the verdict has been waited for");
            findings.extend(match self.links.judge_outage(since, &case.placer(exclusions), silences) {
                Some(Ok(cut_off)) => cut_off,
                Some(Err(reason)) => return Health::Waiting(reason),
                None => self.links.blame(&evidence.links, case, (bad_links, silences), exclusions),
            });
        }
        table::apply(findings, case, exclusions);
        let outcome = self.setbacks.count(evidence, case, meter.tally(), exclusions);
        self.verdict.insert(outcome.map_or_else(Health::Hopeless, |()| Health::Over(reason))).clone()
    }

    /// When the rest of the evidence should be in.
    fn verdict_due(&mut self, case: &Case, evidence: &Evidence, may_blame_links: bool) -> Tick {
        let (attempt, now, timeout) =
            (case.attempt, case.context.io.now(), case.context.config.failure_timeout);
        let since = *self.failing_since.get_or_insert(now);
        if evidence.lost.len() != self.losses.0 {
            self.losses = (evidence.lost.len(), now);
        }
        let wave_gap = MOMENT.max(WAVE_GAP_PER_MEMBER * attempt.members().len() as u32);
        let is_aftershock = attempt.plan().attempt.0 > 1 && since - attempt.known_since() < wave_gap;
        let wait = if evidence.anyone_in_doubt {
            timeout
        } else if may_blame_links {
            timeout / 5
        } else if is_aftershock {
            (self.losses.1 - since + wave_gap).min(timeout)
        } else if evidence.causes().any(|cause| cause.rule().patience == Patience::Moment) {
            MOMENT
        } else {
            SETTLE
        };
        since + wait
    }
}
