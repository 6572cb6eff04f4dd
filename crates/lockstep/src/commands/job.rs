//! `submit`, `status`, `wait`, `cancel` and `token`: the clients of a running cluster.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufReader, Read, Write};
use std::ops::ControlFlow;
use std::path::Path;

use anyhow::{Context, Result, bail};
use lockstep_node::{Client, Comparison, RUN_ANEW, Submission, Submitted};
use lockstep_protocol::{JobRef, JobState, JobStatus};
use lockstep_store::outputs::check_outside;
use serde::de::IgnoredAny;

use crate::args::{CancelArgs, Choice, StatusArgs, StoreArg, SubmitArgs, WaitArgs};
use crate::display::{self, Progress};
use crate::driven;

/// These tell a report of any version from other JSON.
const FIELDS_OF_EVERY_REPORT: [&str; 5] = ["job", "program", "state", "attempt", "superstep"];
const LONGEST_REPORT_BYTES: u64 = 64 << 20;

pub fn submit(args: SubmitArgs<impl Choice>) -> Result<()> {
    let submission = args.job.to_submission()?;
    let mut client = Client::connect(&args.store.url)?;
    let submitted = client.submit(submission)?;
    if let Some(link) = client.link(Some(&submitted.job.id)) {
        display::note(display::link(&link));
    }
    if driven::is_on() { display::result(&submitted.job) } else { display::result(&submitted.job.id) }?;
    review_earlier(&mut client, &submitted)?;
    let Some(mut status) = submitted.earlier else { return Ok(()) };
    if status.state == JobState::Done {
        status.reason = client.output_fault(&submitted.job)?;
    }
    if status.state.has_ended() { check_success(&status) } else { Ok(()) }
}

/// Submits a job for a command that will then wait for it.
pub fn submit_to_follow(client: &mut Client, submission: Submission) -> Result<Submitted> {
    let submitted = client.submit(submission)?;
    review_earlier(client, &submitted).map(|()| submitted)
}

/// An earlier job that does not answer a submission, for the reason in this status.
#[derive(Debug, thiserror::Error)]
#[error("job {} is {}, but {}", .0.job, .0.state.name(), .0.reason.as_deref().unwrap_or_default())]
pub struct UnfitJob(pub JobStatus);

/// Says so if a submission has given an earlier job. It fails unless that job is known to be for the input files that there are now.
fn review_earlier(client: &mut Client, submitted: &Submitted) -> Result<()> {
    let Some(status) = &submitted.earlier else { return Ok(()) };
    display::warning(format_args!(
        "no new job was started: job {} is an earlier job, which was already submitted at {} and is {}",
        status.job,
        display::moment(status.submitted_unix_seconds),
        status.state.name()
    ));
    let doubt = match &submitted.input {
        None => {
            display::note("To run it again, add --retry.");
            return Ok(());
        }
        Some(Comparison::Same) => return Ok(()),
        Some(Comparison::Gone) => {
            display::warning(format_args!("its input {} is gone", status.input));
            return Ok(());
        }
        Some(Comparison::Changed) => format!("its input has changed since it listed {}", status.input),
        Some(Comparison::Unknown(why)) => {
            format!("this command cannot tell whether the input has changed ({why})")
        }
    };
    let reason = match status.state {
        JobState::Done => match client.output_fault(&submitted.job)? {
            Some(fault) => format!("{doubt}, and {fault}"),
            None => format!("{doubt}, so its output counts as out of date; {RUN_ANEW}"),
        },
        _ => format!(
            "{doubt}; to compute the answer for the present files, cancel it and submit it with --retry"
        ),
    };
    Err(UnfitJob(JobStatus { reason: Some(reason), ..status.clone() }).into())
}

pub fn token(store: StoreArg) -> Result<()> {
    display::result(lockstep_node::read_token(&store.url)?.reveal())
}

pub fn status(args: StatusArgs) -> Result<()> {
    let mut client = Client::connect(&args.store.url)?;
    display::result(match (args.job, args.json) {
        (Some(job), true) => serde_json::to_string(&client.status(job)?)?,
        (Some(job), false) => display::job_text(&client.status(job)?),
        (None, true) => serde_json::to_string(&client.cluster_status()?)?,
        (None, false) => display::cluster_text(&client.cluster_status()?, args.all),
    })
}

pub fn wait(args: WaitArgs) -> Result<()> {
    let status = follow(&mut Client::connect(&args.store.url)?, &args.job)?;
    conclude(&status, args.report.as_deref())
}

/// Shows a job's progress, and gives its last status.
pub fn follow(client: &mut Client, job: &JobRef) -> Result<JobStatus> {
    let mut progress = Progress::new();
    Ok(client.wait(job, |status, link| {
        if let Some(link) = link {
            progress.show_link(link);
        }
        progress.show(status);
        ControlFlow::Continue(())
    })?)
}

pub fn cancel(args: CancelArgs) -> Result<()> {
    let status = Client::connect(&args.store.url)?.cancel(&args.job)?;
    if status.state != JobState::Cancelled {
        bail!("it is too late to cancel job {}: it is {}", status.job, display::state_and_reason(&status));
    }
    display::note(format_args!("job {} is cancelled", status.job));
    Ok(())
}

/// Reports on a job that has ended, and succeeds only if it is done and its output is there.
pub fn conclude(status: &JobStatus, report: Option<&Path>) -> Result<()> {
    let verdict = check_success(status);
    if verdict.is_ok() {
        display::note(display::summary(status));
    }
    if let Some(path) = report {
        let text = serde_json::to_string(status)? + "\n";
        write_report(path, &text).with_context(|| {
            format!(
                "the job is {}, but {} cannot be written",
                display::state_and_reason(status),
                path.display()
            )
        })?;
    }
    verdict
}

/// Several commands may report on one job at the same moment. The lock keeps each from finding another's report half written.
fn write_report(path: &Path, text: &str) -> Result<()> {
    check_outside("the report", &path.to_string_lossy())?;
    check_replaceable(path)?;
    let mut file = File::options().write(true).create(true).truncate(is_descriptor(path)).open(path)?;
    if !is_descriptor(path) && file.metadata()?.is_file() {
        let _not_every_disk_has_locks = file.lock();
        file.set_len(0)?;
    }
    Ok(file.write_all(text.as_bytes())?)
}

fn is_descriptor(report: &Path) -> bool {
    ["/dev/stdout", "/dev/stderr", "/dev/fd"].iter().any(|it| report.starts_with(it))
        || (report.starts_with("/proc") && report.parent().is_some_and(|folder| folder.ends_with("fd")))
}

/// A report may replace an empty file or an earlier report, and may go to an open descriptor. Any other file may be
/// the user's only copy of something, such as the input.
pub fn check_replaceable(report: &Path) -> Result<()> {
    if is_descriptor(report) || !report.is_file() || report.metadata()?.len() == 0 {
        return Ok(());
    }
    let file = File::open(report)?;
    let _not_every_disk_has_locks = file.lock_shared();
    let content = BufReader::new(file.take(LONGEST_REPORT_BYTES));
    let fields: BTreeMap<String, IgnoredAny> = serde_json::from_reader(content).unwrap_or_default();
    if !FIELDS_OF_EVERY_REPORT.iter().all(|&name| fields.contains_key(name)) {
        bail!("--report {} exists and is not a report; remove it, or choose another file", report.display());
    }
    Ok(())
}

/// The status is as [`Client::wait`] gives it, so a job that is done has a reason only if its output is at fault.
fn check_success(status: &JobStatus) -> Result<()> {
    match (status.state, &status.reason) {
        (JobState::Done, None) => Ok(()),
        (JobState::Done, Some(fault)) => bail!("job {} is done, but {fault}", status.job),
        _ => bail!("{} {}", status.program, display::state_and_reason(status)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn commands_that_write_one_report_at_once_all_succeed_and_leave_it_whole() {
        let folder = tempfile::tempdir().unwrap();
        let path = &folder.path().join("report.json");
        let texts = [1, 100, 1_000, 10_000].map(|length| {
            let fields = FIELDS_OF_EVERY_REPORT.map(|name| (name, "x".repeat(length)));
            serde_json::to_string(&BTreeMap::from(fields)).unwrap()
        });
        std::thread::scope(|scope| {
            for text in &texts {
                scope.spawn(move || (0..100).for_each(|_| write_report(path, text).unwrap()));
            }
        });
        assert!(texts.contains(&std::fs::read_to_string(path).unwrap()));
    }
}
