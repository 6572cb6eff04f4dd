//! Whether an attempt can go on, and without whom the next must do.
//!
//! | A member | Is found by | Its attempt ends | Evicted |
//! |---|---|---|---|
//! | Is lost, or its executor dies | `evidence` | By the `diagnosis` | No |
//! | Has been given notice | `handover`, at the next checkpoint | By the `diagnosis` | No |
//! | Says that its machine is unfit | `evidence` | By the `diagnosis` | Yes |
//! | Cannot reach the store | `store_silence` | By the `diagnosis` | Yes |
//! | Cannot reach its peers | `links` | By the `diagnosis` | If that persists |
//! | Is far slower than the rest | `stragglers` | Only if the job can spare it | Yes |
//! | Cannot reach the input or the output | `stranded` | Only if the job can spare it | Yes |
//!
//! All end in [`Health::Over`], so recovery takes one way whatever the cause. A `checkup` is to name a fault
//! rather than get round it, and has a judge of its own.

mod checkup;
mod diagnosis;
mod evidence;
mod handover;
mod links;
mod store_silence;
mod stragglers;
mod stranded;
mod vertex_cover;

use lockstep_protocol::{Footprint, Rank};

use self::checkup::Checkup;
pub(super) use self::checkup::enforce_time_limit;
use self::diagnosis::Diagnosis;
use self::handover::Handover;
use self::stragglers::Stragglers;
use self::stranded::Stranded;
use super::staffing::{Bars, Prospects};
use super::status::Meter;
use super::{Context, LiveAttempt};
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

/// Watches over all of one job's attempts.
pub(super) struct Monitor {
    io: Io,
    diagnosis: Diagnosis,
    /// If the job is one, this judges it in place of the diagnosis.
    checkup: Option<Checkup>,
    handover: Handover,
    stragglers: Stragglers,
    stranded: Stranded,
    bars: Bars,
}

impl Monitor {
    pub fn new(io: &Io, record: &JobRecord) -> Monitor {
        Monitor {
            io: io.clone(),
            diagnosis: Diagnosis::default(),
            checkup: record.spec.checkup.as_ref().map(|_| Checkup::default()),
            handover: Handover::default(),
            stragglers: Stragglers::default(),
            stranded: Stranded::default(),
            bars: Bars::default(),
        }
    }

    pub fn begin_attempt(&mut self, seats: &[Seat]) {
        self.diagnosis.begin_attempt();
        self.handover = Handover::default();
        self.stragglers.begin_attempt();
        self.stranded.begin_attempt();
        seats.iter().for_each(|seat| self.bars.lift(seat.worker.incarnation));
    }

    pub fn bars(&self) -> &Bars {
        &self.bars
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
            None => self.diagnosis.examine(&self.io, record, attempt, self.handover, &mut self.bars, context),
        }
    }

    /// Ends an attempt that is sound, if the job is better off without some members and can go on at once.
    pub fn shed_members(
        &mut self,
        record: &JobRecord,
        attempt: &LiveAttempt,
        footprint: Option<Footprint>,
        output: &Output,
        context: &Context,
    ) {
        let prospects = Prospects { record, attempt, bars: &self.bars, footprint, context };
        let slow = self.stragglers.examine(self.io.now(), &prospects);
        self.evict(slow, attempt, context);
        let prospects = Prospects { record, attempt, bars: &self.bars, footprint, context };
        let stranded = self.stranded.examine(&self.io, output, &prospects);
        self.evict(stranded, attempt, context);
    }

    fn evict(&mut self, evictions: Option<Vec<Eviction>>, attempt: &LiveAttempt, context: &Context) {
        for (rank, why) in evictions.into_iter().flatten() {
            self.bars.impose(attempt.worker(rank), &why, self.io.now(), context.config.failure_timeout);
            self.diagnosis.end_attempt(format!("worker {} {why}", attempt.name(rank)));
            self.io.step_soon();
        }
    }
}
