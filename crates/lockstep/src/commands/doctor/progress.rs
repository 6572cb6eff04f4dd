//! Says what the doctor is doing: on standard error as it goes, and in the report if it is cut short.

use std::time::{Duration, Instant};

use lockstep_protocol::{CheckupPosition, CheckupStep, JobState, JobStatus};

use super::text;
use crate::args::DoctorArgs;
use crate::display;

const LINE_INTERVAL: Duration = Duration::from_secs(2);
/// The coordinator is asked several times a second, so this much silence is worth a word.
const NOTABLE_SILENCE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) enum Activity {
    #[default]
    TryingStore,
    /// The doctor is looking for the cluster, or submitting the checkup.
    Finding,
    Following {
        status: Box<JobStatus>,
        /// When the coordinator last answered. It is `None` once the checkup has ended.
        heard_at: Option<Instant>,
    },
}

impl Activity {
    /// Keeps the last status from before the checkup's end, which says what it was doing.
    pub fn follow(&mut self, newest: &JobStatus) {
        let is_over = newest.state.has_ended() || newest.checkup.as_ref().is_some_and(|it| it.is_out_of_time);
        match self {
            Activity::Following { heard_at, .. } if is_over => *heard_at = None,
            _ => {
                *self = Activity::Following { status: newest.clone().into(), heard_at: Some(Instant::now()) }
            }
        }
    }

    /// Returns words that can follow "while".
    pub fn describe(&self, args: &DoctorArgs) -> String {
        let status = match self {
            Activity::TryingStore => return "trying the store from here".to_owned(),
            Activity::Finding => return "looking for the coordinator and its workers".to_owned(),
            Activity::Following { status, .. } => status,
        };
        let mut words = match (&status.checkup, &status.reason) {
            (Some(checkup), _) if status.state != JobState::Queued => position(args, checkup.position),
            (_, Some(reason)) => format!("waiting in the queue ({reason})"),
            (_, None) => "waiting in the queue".to_owned(),
        };
        let awaited = status.checkup.as_ref().map_or(&[][..], |checkup| &checkup.waiting_for);
        if let Some(silence) = self.silence() {
            words += &format!(", with no answer from the coordinator for {silence:.0?}");
        } else if !awaited.is_empty() {
            words += &format!(", waiting for {}", text::names(awaited));
        }
        words
    }

    /// Says what to try if the time limit ran out during this activity.
    pub fn advice(&self) -> &'static str {
        match self {
            Activity::TryingStore => "check the store's URL and the way there",
            Activity::Following { status, .. } if self.silence().is_none() => match status.state {
                JobState::Queued => "try again later, or check idle workers with --workers",
                _ => "raise --time-limit, or ask for fewer bytes or rounds",
            },
            _ => "look at the coordinator's machine and its log",
        }
    }

    fn silence(&self) -> Option<Duration> {
        let Activity::Following { heard_at, .. } = self else { return None };
        heard_at.map(|at| at.elapsed()).filter(|&silence| silence >= NOTABLE_SILENCE)
    }

    /// Returns a number that grows with each step, so that a new step can be shown at once.
    fn stage(&self) -> u32 {
        match self {
            Activity::TryingStore => 0,
            Activity::Finding => 1,
            Activity::Following { status, .. } => {
                status.checkup.as_ref().map_or(1, |it| 2 + it.position.steps_done)
            }
        }
    }
}

fn position(args: &DoctorArgs, CheckupPosition { steps_done, round }: CheckupPosition) -> String {
    let steps = CheckupStep::all(&args.exchange_bytes);
    let Some(&step) = steps.get(steps_done as usize) else { return "ending the checkup".to_owned() };
    let round = match (step, round, args.rounds) {
        (CheckupStep::Links | CheckupStep::Store, ..) => String::new(),
        (_, 0, _) => ", warm-up".to_owned(),
        (_, _, Some(rounds)) => format!(", round {round} of {rounds}"),
        (_, _, None) => format!(", round {round}"),
    };
    format!("{} (step {} of {}{round})", text::step(step), steps_done + 1, steps.len())
}

/// Writes a line for each new step, and one every [`LINE_INTERVAL`] while a step lasts.
#[derive(Default)]
pub(super) struct CheckupProgress {
    /// The stage and the time of the last line.
    last_line: Option<(u32, Duration)>,
}

impl CheckupProgress {
    pub fn show(&mut self, elapsed: Duration, args: &DoctorArgs, activity: &Activity) {
        let stage = activity.stage();
        if self.last_line.is_none_or(|(shown, at)| shown != stage || elapsed >= at + LINE_INTERVAL) {
            self.last_line = Some((stage, elapsed));
            display::note(format_args!("[{:6.1} s] {}", elapsed.as_secs_f64(), activity.describe(args)));
        }
    }
}
