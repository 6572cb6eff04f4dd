//! Whether an attempt can go on, and without whom the next must do.
//!
//! | A member | Is found by | Its attempt ends | Evicted |
//! |---|---|---|---|
//! | Is lost, or its executor dies | `evidence` | By the `diagnosis` | No |
//! | Is frozen or cut off, by its peers' word | `silence` | As if it were lost, if the job can spare it | No |
//! | Has been given notice | `handover`, at the next checkpoint | By the `diagnosis` | No |
//! | Says that its machine is unfit | `evidence` | By the `diagnosis` | Yes |
//! | Cannot reach the store | `store_silence` | By the `diagnosis` | Yes |
//! | Cannot reach its peers | `links` | By the `diagnosis` | If that persists |
//! | Is far slower than the rest | `stragglers` | Only if the job can spare it | Yes |
//! | Is on a machine with a slow or lossy link | `slow_links` | Only if the job can spare it | Yes, with its machine |
//! | Cannot reach the input or the output | `stranded` | Only if the job can spare it | Yes |
//!
//! An eviction for slowness must be worth its `cost`, and those that do not help become rarer by `backoff`.
//!
//! All end in [`Health::Over`], so recovery takes one way whatever the cause. A `checkup` is to name a fault
//! rather than get round it, and has a judge of its own.

mod backoff;
mod checkup;
mod cost;
mod diagnosis;
mod evidence;
mod handover;
mod links;
mod loss;
mod silence;
mod slow_links;
mod store_silence;
mod stragglers;
mod stranded;
mod vertex_cover;

use std::time::Duration;

use lockstep_protocol::{Footprint, Incarnation, Rank};

use self::backoff::Backoff;
use self::checkup::Checkup;
pub(super) use self::checkup::enforce_time_limit;
use self::diagnosis::Diagnosis;
use self::handover::Handover;
use self::silence::Silences;
use self::slow_links::SlowLinks;
use self::stragglers::Stragglers;
use self::stranded::Stranded;
use super::pace::Pace;
use super::staffing::{Bars, Prospects};
use super::status::{Congestion, Meter};
use super::{Context, LiveAttempt};
use crate::Tick;
use crate::io::Io;
use crate::ledger::{JobRecord, Seat};
use crate::output::Output;

#[derive(Clone)]
pub(super) enum Health {
    Sound,
    /// Something is wrong, and the evidence is still coming in.
    Failing(String),
    /// The attempt must be replaced.
    Over(String),
    /// The job must fail.
    Hopeless(String),
}

/// A member to go on without, and why, in words that follow its name.
type Eviction = (Rank, String);

/// The members to go on without for one reason.
#[derive(Default)]
struct Verdict {
    evictions: Vec<Eviction>,
    /// Whether the fault lies in their machines, so that no other worker there may take their place.
    bars_machines: bool,
    /// The seconds that a superstep takes with them, if they go for slowing supersteps down.
    pace: Option<f64>,
}

impl Verdict {
    fn impose(&self, bars: &mut Bars, attempt: &LiveAttempt, now: Tick, failure_timeout: Duration) {
        for (rank, why) in &self.evictions {
            bars.impose(attempt.worker(*rank), why, now, failure_timeout);
            if self.bars_machines {
                bars.widen_to_machine(attempt.worker(*rank));
            }
        }
    }
}

/// Watches over all of one job's attempts.
pub(super) struct Monitor {
    io: Io,
    diagnosis: Diagnosis,
    /// If the job is one, this judges it in place of the diagnosis.
    checkup: Option<Checkup>,
    handover: Handover,
    silences: Silences,
    stragglers: Stragglers,
    slow_links: SlowLinks,
    stranded: Stranded,
    backoff: Backoff,
    bars: Bars,
}

impl Monitor {
    pub fn new(io: &Io, record: &JobRecord) -> Monitor {
        Monitor {
            io: io.clone(),
            diagnosis: Diagnosis::default(),
            checkup: record.spec.checkup.as_ref().map(|_| Checkup::default()),
            handover: Handover::default(),
            silences: Silences::default(),
            stragglers: Stragglers::default(),
            slow_links: SlowLinks::default(),
            stranded: Stranded::default(),
            backoff: Backoff::default(),
            bars: Bars::default(),
        }
    }

    pub fn begin_attempt(&mut self, seats: &[Seat]) {
        self.diagnosis.begin_attempt();
        self.handover = Handover::default();
        self.silences.begin_attempt();
        self.stragglers.begin_attempt();
        self.slow_links.begin_attempt();
        self.stranded.begin_attempt();
        seats.iter().for_each(|seat| self.bars.lift(seat.worker.incarnation, &seat.worker.machine));
    }

    pub fn bars(&self) -> &Bars {
        &self.bars
    }

    pub fn take_silent_members(&mut self) -> Vec<Incarnation> {
        self.silences.take_given_up()
    }

    pub fn congestion(&self, attempt: &LiveAttempt) -> Option<Congestion> {
        self.slow_links.congestion(attempt)
    }

    pub fn wants_checkpoint(&self) -> bool {
        self.handover.wants_checkpoint()
    }

    pub fn examine(
        &mut self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        context: &Context,
        meter: &mut Meter,
    ) -> Health {
        self.handover.step(&self.io, record, attempt, &meter.counters().saving, context.membership);
        match &mut self.checkup {
            Some(checkup) => checkup.examine(&self.io, record, attempt, context, meter),
            None => {
                let (bars, footprint) = (&self.bars, meter.footprint());
                self.silences.examine(&self.io, &Prospects { record, attempt, bars, footprint, context });
                let sanctions = (&mut self.bars, &mut self.backoff);
                let observations = (self.handover, &self.slow_links, &self.silences);
                self.diagnosis.examine(&self.io, record, attempt, observations, sanctions, context)
            }
        }
    }

    /// Ends an attempt that is sound, if the job is better off without some members and can go on at once.
    pub fn shed_members(
        &mut self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        footprint: Option<Footprint>,
        pace: &Pace,
        output: &Output,
        context: &Context,
    ) {
        let (now, timeout) = (self.io.now(), context.config.failure_timeout);
        self.backoff.review(now, pace, timeout);
        self.slow_links.observe(now, attempt, pace);
        let prospects = Prospects { record, attempt, bars: &self.bars, footprint, context };
        let caution = self.backoff.caution_for_slowness();
        let slow = self.stragglers.examine(now, &prospects, pace, caution);
        let slow = slow.or_else(|| self.slow_links.examine(now, &prospects, pace, caution));
        if let Some(verdict) = &slow {
            self.backoff.count_eviction(now, verdict.pace);
        }
        let stranded = || {
            let evictions = self.stranded.examine(&self.io, output, &prospects)?;
            Some(Verdict { evictions, ..Verdict::default() })
        };
        let Some(verdict) = slow.or_else(stranded) else { return };
        verdict.impose(&mut self.bars, attempt, now, timeout);
        if let Some((rank, why)) = verdict.evictions.last() {
            self.diagnosis.end_attempt(format!("worker {} {why}", attempt.name(*rank)));
            self.io.step_soon();
        }
    }
}
