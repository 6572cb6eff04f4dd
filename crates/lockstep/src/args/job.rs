//! Options that describe a job, and those of the commands that handle one.

use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use lockstep_node::Submission;
use lockstep_protocol::{Compress, Exchange, JobId, JobRef, JobSpec, OutputFormat, check_worker_counts};

use super::{Choice, FstabArg, InputArgs, PolicyArgs, ResourceArgs, StoreArg, UsageError, values};
use crate::choice::ChosenProgram;

#[derive(Args)]
pub struct RunArgs<P: Choice> {
    /// Write the job's final status to this file as JSON, however it ends
    // This keeps the final status for a script, a gain that was not measured. It is off because it needs a
    // file's name. Give it in scheduled jobs. No journal entry covers it; docs/nightly.md does.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
    /// Keep the cluster's state here, so that a run under the same --job-id resumes [default: a
    /// temporary folder]
    // A lasting store lets a run that was killed resume, a gain that was not measured. It is off because it
    // needs a place that outlives the command. Give it, with `--job-id`, for a job that is too long to start
    // over. journal/local-cluster.md covers the temporary folder. No entry covers this option, and only
    // its help text describes it.
    #[arg(long, value_name = "URL", value_parser = values::store_url)]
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
    #[arg(value_parser = values::job_ref)]
    pub job: Option<JobRef>,
    #[command(flatten)]
    pub store: StoreArg,
    /// Print one JSON object
    // JSON is for scripts, so give this in one. It is off so that a person gets text, and there is no
    // measured gain. No journal entry covers it; docs/api.md has the fields.
    #[arg(long)]
    pub json: bool,
    /// List every worker and recent job, with whole reasons, instead of what fits a screen
    // It is off so that the open jobs stay in sight on a large cluster. See journal/places.md.
    #[arg(long, conflicts_with = "job")]
    pub all: bool,
}

#[derive(Args)]
pub struct WaitArgs {
    /// The id that `submit` printed
    #[arg(value_parser = values::job_ref)]
    pub job: JobRef,
    #[command(flatten)]
    pub store: StoreArg,
    /// Write the job's final status to this file as JSON, however it ends
    // See `RunArgs::report` for this switch.
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

#[derive(Args)]
pub struct CancelArgs {
    /// The id that `submit` printed
    #[arg(value_parser = values::job_ref)]
    pub job: JobRef,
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
    // Text is for a reader that cannot take Parquet, a gain that was not measured. It is off because it is
    // slower and larger: a million ranks with dense ids took 29 ms and 28.5 MB as TSV, against 7.6 ms and
    // 8.2 MB (one thread, to memory). See journal/output-format.md.
    #[arg(long, value_name = "FORMAT", value_parser = values::file_format(), default_value = "parquet")]
    output_format: OutputFormat,
    /// How many workers share the job [default: all of the cluster's; for `run`, as fit the cores and the input]
    #[arg(long, value_name = "N", value_parser = values::count)]
    pub workers: Option<u32>,
    /// Pause when fewer workers than this are left [default: half]
    #[arg(long, value_name = "M", value_parser = values::count)]
    pub min_workers: Option<u32>,
    /// Supersteps between checkpoints, or 0 for none [default: by their measured cost]
    // With 0, nothing is saved: 50 iterations of PageRank on `web24` took 5.85 s against 6.28, and on
    // `kron24` 8.11 against 8.31 (16 one-core workers of one machine, journal/runs-on-one-machine.md). That is off
    // because a loss then starts the job over, so use it for a job that is cheap to repeat. A fixed interval
    // has no measured gain, and is off because no one number suits most jobs. Give one only to choose the
    // interval yourself, as a test may. See journal/checkpoint-interval.md.
    #[arg(long, value_name = "SUPERSTEPS")]
    checkpoint_every: Option<u64>,
    /// Deliver every message singly
    // This has no measured gain. It is off because single messages are neither compressed nor settled, and
    // may spill: 5 iterations of `checksum` on `web24` spilled 15.5 GiB under `--memory 384MiB`
    // (journal/runs-on-one-machine.md). Turn it on to test spilling, or to rule out a combiner as the cause of a wrong
    // answer. journal/placement.md has the choice to combine, and journal/memory.md the spilling.
    #[arg(long)]
    no_combiner: bool,
    /// Keep to strict supersteps, even if the program takes its messages in any order or lets the engine count triangles
    // This saves memory and loading: `sssp` on `web24` took 283 MiB a worker against 478, and loaded in 2.0
    // to 2.6 s against 3.1 to 3.6 (16 one-thread workers on a shared machine, journal/settling.md). It is off
    // because long graphs then take far more supersteps: `bfs` on `road24` took 8,192 and 11.5 s against 69
    // and 1.0 s (one run, journal/built-in-programs.md). Turn it on for a graph with short paths, such as a
    // crawl, or if memory is short.
    #[arg(long)]
    strict: bool,
    /// Link every pair of workers, or relay and combine by rows [default: by the machines and the input's size]
    // Neither way is forced by default, because the better one depends on the job. On 256 one-core machines a
    // light PageRank superstep took 88 ms relayed against 256 direct, but on 64 a heavy one took 1,650 ms
    // against 1,360 (before relays combined, journal/relays.md). The coordinator knows the input's size and
    // not the program, so try `relayed` for a large job with light supersteps (journal/machines.md), and
    // `direct` for a heavy one on 65 to 200 workers.
    #[arg(long, value_name = "WAY", value_parser = values::exchange())]
    exchange: Option<Exchange>,
    /// When to compress the values that workers send each other; auto does so where it saves time
    // `always` compresses within a machine too, where it about breaks even: `web24` took 6.6 s against 6.8
    // with `never` on loopback. It is off because it adds 5 to 23% of memory there, and the job then needs
    // that memory. Use it to count the bytes that several machines would send. `never` saves that memory, so
    // use it if memory matters more than the network. It is off because 50 iterations on `web24` took 27.1 s
    // uncoded against 10.1 (16 workers, links of 200 Mbit/s, one run each). See journal/compression.md.
    #[arg(long, value_name = "WHEN", value_parser = values::compress(), default_value = "auto")]
    compress: Compress,
    /// Round no values and move no partitions by speed, so that the same workers give the same bits in every run
    // Turn this on to compare outputs bit for bit: in the audit, all 112 such jobs that had a twin agreed
    // with it (journal/audit.md). It is off because it gives up rounding, communities and moves by speed.
    // Without rounding, 50 iterations on `web24` took 14.5 s against 10.1 (16 workers, links of 200 Mbit/s,
    // one run each, journal/compression.md). The cost of all three together was not measured.
    #[arg(long)]
    repeatable: bool,
    /// Fail the job if a program of your own computes or sleeps for longer than this in one call [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    vertex_timeout: Option<Duration>,
    /// Fail the job if it has not halted after this many supersteps
    // This stops a program that would never halt, a gain that was not measured. It is off because only the user
    // knows how many are too many. Give it in scheduled jobs. See journal/convergence.md.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    max_supersteps: Option<u64>,
    /// Put the job ahead of those with less, and pause them if it needs their workers
    #[arg(long, value_name = "N", default_value_t = 0, allow_negative_numbers = true)]
    priority: i32,
    /// Name the job; submitting the same job under this name again gives that job, not a second
    // A name makes it safe to submit again after a lost reply, a gain that was not measured. It is off
    // because only the user knows which submissions are one job. Give it in any script that retries. See
    // journal/earlier-jobs.md.
    #[arg(long = "job-id", value_name = "NAME", value_parser = values::job_id)]
    pub id: Option<JobId>,
    /// Run the job again if the last one under this --job-id has failed or was cancelled
    // A scheduler can then repeat one command until the job is done, a gain that was not measured. It is off because
    // it would undo a cancellation. Give it wherever a failed command is run again. See journal/retries.md.
    #[arg(long, requires = "id")]
    retry: bool,
    #[command(flatten)]
    fstab: FstabArg,
    #[command(flatten)]
    input: InputArgs,
    #[command(flatten)]
    program: P,
}

impl<P: Choice> JobArgs<P> {
    pub fn to_submission(&self) -> Result<Submission, UsageError> {
        check_worker_counts(self.workers, self.min_workers).map_err(UsageError)?;
        let mut ids = self.input.ids.unwrap_or_default();
        let mut chosen = self.program.choose(ids);
        // The listing can settle the kind of ids later, unless the program's options would be read otherwise with strings.
        let infers_ids = self.input.ids.is_none()
            && chosen
                .as_ref()
                .is_ok_and(|it| !it.spec.parameters.values().any(|it| it.contains(ids.separator())));
        let found = if infers_ids { ids } else { self.input.find_ids() };
        if found != ids {
            (ids, chosen) = (found, self.program.choose(found));
        }
        let ChosenProgram { spec: mut program, usage, code } = chosen?;
        let spec = JobSpec {
            input: self.input.to_spec_for(ids, &mut program, &usage)?,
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
            max_supersteps: self.max_supersteps,
            priority: self.priority,
            checkup: None,
            prepare: None,
        };
        Ok(Submission {
            code,
            may_retry: self.retry,
            infers_ids,
            ..self.fstab.submission(self.id.clone(), spec)
        })
    }
}
