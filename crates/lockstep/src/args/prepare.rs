//! Options of `prepare`.

use std::path::PathBuf;

use clap::Args;
use lockstep_protocol::{JobId, JobSpec, ProgramSpec, check_worker_counts};

use super::{FstabArg, InputArgs, PolicyArgs, ResourceArgs, UsageError, values};
use crate::choice::builtin;

#[derive(Args)]
pub struct PrepareArgs {
    /// The folder for the prepared graph; it must be new or empty
    #[arg(long, value_name = "URL", value_parser = values::url)]
    output: String,
    /// Lay the graph out for this program. The layout for sssp suits pagerank and checksum too. Any program
    /// can take any prepared graph, but one that needs another layout loads it anew
    // Another layout spares its program a second load; the gain of one layout over another was not measured.
    // The default suits three programs, so give another only if that is what will run. See
    // journal/prepared-graphs.md, and docs/prepare.md for which layout suits which program.
    #[arg(long = "for", value_name = "PROGRAM", default_value = "sssp")]
    program: String,
    /// Use the running cluster of this store, and wait for the job [default: a cluster of local processes]
    #[arg(long, value_name = "URL", value_parser = values::store_url)]
    #[arg(conflicts_with_all = ["ResourceArgs", "PolicyArgs"])]
    // Give this for a graph that is too large for this machine, a gain that was not measured. It is off because
    // it needs a running cluster. See journal/prepared-graphs.md.
    pub store: Option<String>,
    /// How many workers share the job; later jobs may have more or fewer [default: all of the cluster's; if
    /// local, as fit the cores]
    #[arg(long, value_name = "N", value_parser = values::count)]
    workers: Option<u32>,
    /// Pause when fewer workers than this are left [default: half]
    #[arg(long, value_name = "M", value_parser = values::count)]
    min_workers: Option<u32>,
    /// Name the job; preparing the same graph under this name again waits for that job, not a second
    // See `JobArgs::id` for this switch.
    #[arg(long = "job-id", value_name = "NAME", value_parser = values::job_id)]
    pub id: Option<JobId>,
    /// Run the job again if the last one under this --job-id has failed or was cancelled
    // See `JobArgs::retry` for this switch.
    #[arg(long, requires = "id")]
    pub retry: bool,
    /// Write the job's final status to this file as JSON, however it ends
    // See `RunArgs::report` for this switch.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    #[command(flatten)]
    pub fstab: FstabArg,
    #[command(flatten)]
    pub input: InputArgs,
    #[command(flatten)]
    pub resources: ResourceArgs,
    #[command(flatten)]
    pub policy: PolicyArgs,
}

impl PrepareArgs {
    pub fn to_spec(&self) -> Result<JobSpec, UsageError> {
        check_worker_counts(self.workers, self.min_workers).map_err(UsageError)?;
        let input = self.input.to_spec(self.input.ids.unwrap_or_default());
        let output = self.output.clone();
        let spec = JobSpec {
            workers: self.workers,
            min_workers: self.min_workers,
            checkpoint_every: Some(0),
            ..JobSpec::new(ProgramSpec::named("prepare"), input, output)
        };
        let layout = builtin::program_info(&self.program).map_err(UsageError)?.layout(&spec);
        Ok(JobSpec { prepare: Some(layout), ..spec })
    }
}
