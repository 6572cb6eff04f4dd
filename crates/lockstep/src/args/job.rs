//! Options that describe a job, and those of the commands that handle one.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use lockstep_node::Submission;
use lockstep_protocol::{Compress, Exchange, JobId, JobSpec, OutputFormat, check_worker_counts};

use super::{Choice, InputArgs, PolicyArgs, ResourceArgs, StoreArg, UsageError, values};
use crate::choice::ChosenProgram;

#[derive(Args)]
pub struct RunArgs<P: Choice> {
    /// Write the job's final status to this file as JSON, however it ends
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Keep the cluster's state here, so that a run under the same --job-id resumes [default: a
    /// temporary folder]
    #[arg(long, value_name = "URL", value_parser = values::url)]
    pub store: Option<String>,
    #[command(flatten)]
    pub job: JobArgs<P>,
    #[command(flatten)]
    pub resources: ResourceArgs,
    #[command(flatten)]
    pub policy: PolicyArgs,
}

#[derive(Args)]
pub struct SubmitArgs<P: Choice> {
    #[command(flatten)]
    pub store: StoreArg,
    #[command(flatten)]
    pub job: JobArgs<P>,
}

#[derive(Args)]
pub struct StatusArgs {
    /// The id that `submit` printed [default: the whole cluster]
    #[arg(value_parser = values::job_id)]
    pub job: Option<JobId>,
    #[command(flatten)]
    pub store: StoreArg,
    /// Print one JSON object
    #[arg(long)]
    pub json: bool,
}

#[derive(Args)]
pub struct WaitArgs {
    /// The id that `submit` printed
    #[arg(value_parser = values::job_id)]
    pub job: JobId,
    #[command(flatten)]
    pub store: StoreArg,
    /// Write the job's final status to this file as JSON, however it ends
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

#[derive(Args)]
pub struct CancelArgs {
    /// The id that `submit` printed
    #[arg(value_parser = values::job_id)]
    pub job: JobId,
    #[command(flatten)]
    pub store: StoreArg,
}

#[derive(Args)]
#[command(next_help_heading = "Job")]
pub struct JobArgs<P: Choice> {
    /// The folder for the answer; it must be new or empty
    #[arg(long, value_name = "URL", value_parser = values::url)]
    output: String,
    /// The format of the answer's parts
    #[arg(long, value_name = "FORMAT", value_parser = values::file_format(), default_value = "parquet")]
    output_format: OutputFormat,
    /// How many workers share the job [default: all of the cluster's; for `run`, as fit the cores]
    #[arg(long, value_name = "N", value_parser = values::count)]
    pub workers: Option<u32>,
    /// Pause when fewer workers than this are left [default: half]
    #[arg(long, value_name = "M", value_parser = values::count)]
    pub min_workers: Option<u32>,
    /// Supersteps between checkpoints, or 0 for none [default: by their measured cost]
    #[arg(long, value_name = "SUPERSTEPS")]
    checkpoint_every: Option<u64>,
    /// Deliver every message singly
    #[arg(long)]
    no_combiner: bool,
    /// Keep to strict supersteps, even if the program takes its messages in any order
    #[arg(long)]
    strict: bool,
    /// Link every pair of workers, or relay and combine by rows [default: by the machines and the input's size]
    #[arg(long, value_name = "WAY", value_parser = values::exchange())]
    exchange: Option<Exchange>,
    /// When to compress the values that workers send each other; auto does so where it saves time
    #[arg(long, value_name = "WHEN", value_parser = values::compress(), default_value = "auto")]
    compress: Compress,
    /// Round no values and move no partitions by speed, so that the same workers give the same bits in every run
    #[arg(long)]
    repeatable: bool,
    /// Fail the job if a program of your own computes or sleeps for longer than this in one call [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    vertex_timeout: Option<Duration>,
    /// Name the job; submitting the same job under this name again gives that job, not a second
    #[arg(long = "job-id", value_name = "NAME", value_parser = values::job_id)]
    pub id: Option<JobId>,
    #[command(flatten)]
    input: InputArgs,
    #[command(flatten)]
    program: P,
}

impl<P: Choice> JobArgs<P> {
    pub fn to_submission(&self) -> Result<Submission, UsageError> {
        check_worker_counts(self.workers, self.min_workers).map_err(UsageError)?;
        let ChosenProgram { spec: program, code } = self.program.choose(self.input.ids)?;
        let spec = JobSpec {
            input: self.input.to_spec_for(&program)?,
            program,
            output: self.output.clone(),
            output_format: self.output_format,
            workers: self.workers,
            min_workers: self.min_workers,
            checkpoint_every: self.checkpoint_every,
            combine: !self.no_combiner,
            strict: self.strict,
            exchange: self.exchange,
            compress: self.compress,
            repeatable: self.repeatable,
            vertex_timeout: self.vertex_timeout,
            checkup: None,
            prepare: None,
        };
        Ok(Submission { id: self.id.clone(), spec, code })
    }
}
