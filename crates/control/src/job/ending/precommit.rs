//! The checks between a job's last superstep and its commit.

use std::ops::ControlFlow;

use lockstep_protocol::{Incarnation, InputQuestion, JobState};
use lockstep_store::Error;

use super::input_check::InputCheck;
use crate::io::Task;
use crate::job::attempt::LiveAttempt;
use crate::job::context::Context;
use crate::job::status::Meter;
use crate::ledger::{Commit, JobEvent, JobRecord};
use crate::output::commit::{self, Flaw};
use crate::output::lost_parts;
use crate::output::patience::Patience;
use crate::output::receipt::Receipt;
use crate::output::tenure::Tenure;

/// What must hold before the commit is logged. The folder is checked while members write their parts.
pub(crate) struct Precommit {
    keeper: Task<Error>,
    freeing: Option<Task<Result<(), Error>>>,
    /// It gives a commit that the log has lost, if that has begun to fill the folder.
    folder: Task<Result<Option<Commit>, Error>>,
    staging: Option<Task<Result<Result<Commit, Flaw>, Error>>>,
    input: Option<InputCheck>,
    patience: Patience,
}

impl Precommit {
    pub fn start(context @ &Context { io, config, .. }: &Context, record: &JobRecord) -> Precommit {
        let patience = Patience::new(!context.gives_up(record));
        let tenure = || Tenure::of(config, record).with_patience(&patience);
        Precommit {
            keeper: Task::start(io, |io| tenure().keep(io)),
            freeing: lost_parts::start_freeing(io, record),
            staging: None,
            folder: Task::start(io, |io| commit::check_still_free(io, tenure())),
            input: None,
            patience,
        }
    }

    /// Returns the outage of a leader that lacks the job's token. It says more than a member that misses its staging folder can.
    pub fn obstacle(&self) -> Option<String> {
        self.keeper.obstacle()
    }

    pub fn input_question(&self, worker: Incarnation) -> Option<&InputQuestion> {
        self.input.as_ref()?.question_for(worker)
    }

    /// Whether the job must fail for what has become of its output.
    pub fn is_refused_its_output(&mut self) -> bool {
        self.keeper.poll().is_some()
            || matches!(self.folder.poll(), Some(Err(_)))
            || matches!(self.staging.as_mut().and_then(Task::poll), Some(Err(_)))
    }

    /// Breaks once the attempt no longer matters, with what to log if that is known yet.
    pub fn step(
        &mut self,
        context @ &Context { io, config, .. }: &Context,
        record: &JobRecord,
        attempt: &mut LiveAttempt,
        meter: &mut Meter,
    ) -> ControlFlow<Option<JobEvent>> {
        if let Some(refusal) = self.keeper.poll() {
            return ControlFlow::Break(Some(JobEvent::failure(refusal.to_string())));
        }
        self.freeing.take_if(|freeing| freeing.poll().is_some());
        let parts = attempt.finished_parts();
        // Writing can take long, and the input may change meanwhile.
        if parts.is_some() {
            self.input.get_or_insert_with(|| InputCheck::start(io, config, record, self.patience.clone()));
        }
        let input = self.input.as_mut().and_then(|it| it.poll(context, record, attempt));
        let (is_folder_checked, is_input_checked) = match (self.folder.poll(), input.as_ref()) {
            (Some(Err(error)), _) | (_, Some(Err(error))) => {
                return ControlFlow::Break(Some(JobEvent::failure(error.to_string())));
            }
            (folder, input) => (folder.is_some(), input.is_some()),
        };
        // Durable parts need no worker, so no loss matters any more.
        let Some(parts) = parts else { return ControlFlow::Continue(()) };
        meter.show(JobState::Writing, None);
        meter.make_up_for_takeover(record, attempt);
        meter.obstruct(self.folder.obstacle().or(self.input.as_ref().and_then(InputCheck::obstacle)));
        if !is_folder_checked {
            return ControlFlow::Break(None);
        }
        if let Some(Ok(Some(lost))) = self.folder.poll() {
            return ControlFlow::Break(is_input_checked.then(|| JobEvent::Committed(lost.clone())));
        }
        let staging = self.staging.get_or_insert_with(|| {
            let receipt = Receipt::new(record, &parts, meter.counters());
            let tenure = Tenure::of(config, record).with_patience(&self.patience);
            Task::start(io, |io| commit::prepare(io, tenure, receipt, parts))
        });
        let event = match staging.poll().cloned() {
            None => {
                meter.obstruct(staging.obstacle());
                None
            }
            Some(Err(error)) => Some(JobEvent::failure(error.to_string())),
            Some(Ok(Ok(commit))) => is_input_checked.then_some(JobEvent::Committed(commit)),
            Some(Ok(Err(Flaw::NoMarker))) => {
                *self = Precommit::start(context, record);
                None
            }
            Some(Ok(Err(Flaw::Part(path, why)))) => {
                attempt.reject_part(&path, why);
                None
            }
        };
        ControlFlow::Break(event)
    }
}
