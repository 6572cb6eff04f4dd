//! `submit`, `status`, `wait`, `cancel` and `token`: the clients of a running cluster.

use std::ops::ControlFlow;
use std::path::Path;

use anyhow::{Context, Result, bail};
use lockstep_node::Client;
use lockstep_protocol::{JobId, JobState, JobStatus};
use lockstep_store::outputs::check_outside;

use crate::args::{CancelArgs, Choice, StatusArgs, StoreArg, SubmitArgs, WaitArgs};
use crate::display::{self, Progress};

pub fn submit(args: SubmitArgs<impl Choice>) -> Result<()> {
    let submission = args.job.to_submission()?;
    let mut client = Client::connect(&args.store.url)?;
    let job = client.submit(submission)?;
    if let Some(link) = client.link(Some(&job)) {
        display::note(display::link(&link));
    }
    display::result(job)
}

pub fn token(store: StoreArg) -> Result<()> {
    display::result(lockstep_node::read_token(&store.url)?.reveal())
}

pub fn status(args: StatusArgs) -> Result<()> {
    let mut client = Client::connect(&args.store.url)?;
    display::result(match (args.job, args.json) {
        (Some(job), true) => serde_json::to_string(&client.status(&job)?)?,
        (Some(job), false) => display::job_text(&client.status(&job)?),
        (None, true) => serde_json::to_string(&client.cluster_status()?)?,
        (None, false) => display::cluster_text(&client.cluster_status()?),
    })
}

pub fn wait(args: WaitArgs) -> Result<()> {
    let status = follow(&mut Client::connect(&args.store.url)?, &args.job)?;
    conclude(&status, args.report.as_deref())
}

/// Shows a job's progress, and gives its last status.
pub fn follow(client: &mut Client, job: &JobId) -> Result<JobStatus> {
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

/// Reports on a job that has ended, and succeeds only if it is done.
pub fn conclude(status: &JobStatus, report: Option<&Path>) -> Result<()> {
    if status.state == JobState::Done {
        display::note(display::summary(status));
    }
    if let Some(path) = report {
        let text = serde_json::to_string(status)? + "\n";
        let checked = check_outside("the report", &path.to_string_lossy()).map_err(anyhow::Error::from);
        checked.and_then(|()| Ok(std::fs::write(path, text)?)).with_context(|| {
            format!(
                "the job is {}, but {} cannot be written",
                display::state_and_reason(status),
                path.display()
            )
        })?;
    }
    if status.state != JobState::Done {
        bail!("{} {}", status.program, display::state_and_reason(status));
    }
    Ok(())
}
