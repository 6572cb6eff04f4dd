//! `prepare`: a job whose output is the loaded graph, on a local cluster or a running one.

use anyhow::Result;
use lockstep_node::{Client, Submission, Submitted};

use crate::args::PrepareArgs;
use crate::commands::{job, run};
use crate::{display, driven};

pub fn prepare(args: PrepareArgs) -> Result<()> {
    let submission = args.fstab.submission(args.id.clone(), args.to_spec()?);
    let submission = Submission { may_retry: args.retry, infers_ids: args.input.ids.is_none(), ..submission };
    run::check_apart(&submission.spec.output, args.report.as_deref(), &args.resources)?;
    let status = match &args.store {
        None => run::run_locally(submission, None, args.resources, &args.policy)?,
        Some(url) => {
            let mut client = Client::connect(url)?;
            let Submitted { job, earlier, .. } = job::submit_to_follow(&mut client, submission)?;
            // A driver may cancel the job once it knows that the id was not refused.
            if driven::is_on() {
                display::result(&job)?;
            }
            if earlier.is_none() {
                display::note(format_args!(
                    "submitted as job {}, which goes on even if this command is stopped",
                    job.id
                ));
            }
            job::follow(&mut client, &job)?
        }
    };
    job::conclude(&status, args.report.as_deref())
}
