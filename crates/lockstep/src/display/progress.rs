//! A job's progress on standard error: a bar on a terminal, and a plain line now and then elsewhere.

use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use lockstep_node::PageLink;
use lockstep_protocol::{Attempt, JobState, JobStatus, Remarks, SlowCall};

use super::{note, state_and_reason, superstep, unsaved};
use crate::driven;

const PLAIN_LINE_INTERVAL: Duration = Duration::from_secs(5);
const NOTED_CALL_SECONDS: f64 = 1.0;
const BAR_STEPS: u64 = 1000;

/// The bar is erased when this is dropped.
pub struct Progress {
    bar: ProgressBar,
    last_line: Option<(JobState, Attempt, Instant)>,
    link: Option<PageLink>,
    has_shown_reading: bool,
    shown_lines: usize,
}

impl Progress {
    pub fn new() -> Progress {
        Progress {
            bar: ProgressBar::new(BAR_STEPS).with_finish(ProgressFinish::AndClear),
            last_line: None,
            link: None,
            has_shown_reading: false,
            shown_lines: 0,
        }
    }

    /// Shows a link only when it is new, as it is after a change of leader.
    pub fn show_link(&mut self, link: PageLink) {
        if self.link.as_ref() != Some(&link) {
            self.bar.suspend(|| note(super::link(&link)));
            self.link = Some(link);
        }
    }

    pub fn show(&mut self, status: &JobStatus) {
        if !self.has_shown_reading {
            let sentences = status.reading.sentences();
            self.has_shown_reading = !sentences.is_empty();
            sentences.iter().for_each(|sentence| self.bar.suspend(|| note(sentence)));
        }
        for line in status.remarks.printed.iter().skip(self.shown_lines) {
            self.shown_lines += 1;
            match driven::is_on() {
                true => note(serde_json::json!({ "printed": line })),
                false => self.bar.suspend(|| note(line)),
            }
        }
        if status.state.has_ended() {
            return warnings(&status.remarks)
                .for_each(|warning| self.bar.suspend(|| note(format!("warning: {warning}"))));
        }
        let (text, fraction) = describe(status);
        let line = format!("[{:6.1} s] {}", status.seconds.total, lockstep_protocol::printable(&text));
        if driven::is_on() {
            return note(serde_json::json!({ "progress": { "line": line, "fraction": fraction } }));
        }
        let same_phase_since = self.last_line.and_then(|(state, attempt, at)| {
            ((state, attempt) == (status.state, status.attempt)).then_some(at)
        });
        let deserves_line = if self.bar.is_hidden() {
            same_phase_since.is_none_or(|at| at.elapsed() >= PLAIN_LINE_INTERVAL)
        } else {
            // The bar will soon forget trouble, so it stays on the screen above.
            same_phase_since.is_none() && matches!(status.state, JobState::Recovering | JobState::Paused)
        };
        if deserves_line {
            self.bar.suspend(|| note(&line));
        }
        if deserves_line || same_phase_since.is_none() {
            self.last_line = Some((status.state, status.attempt, Instant::now()));
        }

        let template = if fraction.is_some() { "{bar:30.cyan} {wide_msg}" } else { "{spinner} {wide_msg}" };
        self.bar.set_style(ProgressStyle::with_template(template).expect("a valid template"));
        self.bar.set_position((fraction.unwrap_or(0.0) * BAR_STEPS as f64) as u64);
        self.bar.set_message(line);
    }
}

fn slow_calls(remarks: &Remarks) -> impl Iterator<Item = &SlowCall> {
    remarks.slowest_calls.iter().filter(|call| call.seconds >= NOTED_CALL_SECONDS)
}

fn slow_vertex(status: &JobStatus) -> String {
    let call = slow_calls(&status.remarks).find(|call| call.superstep == status.superstep);
    call.map_or(String::new(), |call| format!(", {:.0} s at vertex {}", call.seconds, call.vertex))
}

/// Returns what a user is told of the remarks when the job has ended.
fn warnings(remarks: &Remarks) -> impl Iterator<Item = String> {
    let describe =
        |it: &SlowCall| format!("{} ({:.1} s in superstep {})", it.vertex, it.seconds, it.superstep);
    let (slowest, left_out) = (Vec::from_iter(slow_calls(remarks).map(describe)), remarks.lines_left_out);
    let unprinted = (left_out > 0).then(|| format!("the program has printed {left_out} more lines"));
    unprinted
        .into_iter()
        .chain((!slowest.is_empty()).then(|| format!("the slowest vertices were {}", slowest.join(", "))))
}

fn time_left(status: &JobStatus) -> String {
    let left = status.seconds_left.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    left.filter(|left| left.as_secs() > 0)
        .map_or(String::new(), |left| format!(", about {} left", indicatif::HumanDuration(left)))
}

/// What the job is doing and, if that can be known, how much of it is behind.
fn describe(status: &JobStatus) -> (String, Option<f64>) {
    let state = status.state.name();
    match status.state {
        JobState::Loading if status.reason.is_none() => {
            (format!("{state}, {:.0}%", 100.0 * status.loaded_fraction), Some(status.loaded_fraction))
        }
        JobState::Running if status.reason.is_none() => (
            format!(
                "{state}, superstep {}{}{}{}",
                superstep(status),
                time_left(status),
                slow_vertex(status),
                unsaved(status)
            ),
            status.last_superstep.map(|last| status.superstep as f64 / last.max(1) as f64),
        ),
        _ => (state_and_reason(status), None),
    }
}
