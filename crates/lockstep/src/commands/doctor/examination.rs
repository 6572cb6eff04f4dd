//! One run of `doctor`: its report so far, and its time limit.

use std::io;
use std::sync::mpsc;
use std::time::Duration;

use lockstep_protocol::{CheckupStep, JobStatus, MachineFault, Problem};
use lockstep_store::start_thread;

use super::progress::Activity;
use super::report::Report;
use super::text;
use crate::args::DoctorArgs;

pub(super) const WATCH_INTERVAL: Duration = Duration::from_millis(50);

/// The checkup must end a fifth of the time limit early, but by no more than this. The first half of that reserve
/// is for hearing of its end, and the second for cancelling it if we do not.
pub(super) const LONGEST_RESERVE: Duration = Duration::from_secs(5);

/// For cancelling after an interrupt, and for deleting. The coordinator sees either through without us.
pub(super) const TIDYING_TIMEOUT: Duration = Duration::from_secs(10);

/// All that is known so far.
#[derive(Default)]
pub(super) struct Examination {
    /// It lacks what `status` has, until [`Examination::into_report`].
    pub(super) report: Report,
    /// The newest status of the checkup.
    pub(super) status: Option<JobStatus>,
    pub(super) activity: Activity,
}

/// Why the doctor stopped before the examination was over.
pub(super) enum Stop {
    TimeLimit,
    Interrupt,
}

impl Examination {
    pub(super) fn has_checkup_ended(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.state.has_ended())
    }

    pub(super) fn into_report(
        self,
        args: &DoctorArgs,
        stop: Option<Stop>,
        error: Option<anyhow::Error>,
    ) -> Report {
        // Only the tidying was cut short if the checkup had ended.
        let stop = stop.filter(|_| !self.has_checkup_ended());
        let Examination { mut report, status, activity } = self;
        let checkup = status.and_then(|status| status.checkup).unwrap_or_default();
        let steps = CheckupStep::all(&args.exchange_bytes).into_iter();
        report.unfinished = steps.skip(checkup.position.steps_done as usize).map(text::step).collect();
        report.cluster = checkup.measurements;
        report.problems.extend(checkup.problems);
        let problem =
            |fault: &MachineFault| Problem { workers: fault.workers.clone(), text: text::machine(fault) };
        report.problems.extend(checkup.machines.iter().map(problem));
        (report.machines, report.retransmitted_share) = (checkup.machines, checkup.retransmitted_share);
        let doing = activity.describe(args);
        let why_stopped = stop.or(checkup.is_out_of_time.then_some(Stop::TimeLimit)).map(|stop| match stop {
            Stop::Interrupt => format!("the doctor was interrupted while {doing}"),
            Stop::TimeLimit => {
                let limit = humantime::format_duration(args.time_limit);
                format!("the time limit of {limit} ran out while {doing}; {}", activity.advice())
            }
        });
        let texts = why_stopped.into_iter().chain(error.map(|error| format!("{error:#}")));
        report.problems.extend(texts.map(|text| Problem { workers: Vec::new(), text }));
        report.healthy = report.problems.is_empty();
        report
    }
}

/// Leaves `work` behind if it takes longer.
pub(super) fn within<T: Send + 'static>(
    timeout: Duration,
    work: impl FnOnce() -> T + Send + 'static,
) -> io::Result<Option<T>> {
    let (sender, outcome) = mpsc::channel();
    start_thread("within", move || sender.send(work()))?;
    Ok(outcome.recv_timeout(timeout).ok())
}
