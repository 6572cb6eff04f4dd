//! Options that describe a job, and those of the commands that handle one.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use clap::Args;
use lockstep_protocol::{Exchange, Ids, InputSpec, JobId, JobSpec, OutputFormat, ProgramSpec};

use super::{ParameterArgs, PolicyArgs, ResourceArgs, StoreArg, UsageError, values};
use crate::submission::{ChosenProgram, Submission};
use crate::{builtin, compiled};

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
    #[arg(value_parser = job_id)]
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
    #[arg(value_parser = job_id)]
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
    #[arg(value_parser = job_id)]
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
    /// Link every pair of workers, or relay by row and column [default: by the number of workers]
    #[arg(long, value_name = "WAY", value_parser = values::exchange())]
    exchange: Option<Exchange>,
    /// Fail the job if a program of your own computes or sleeps for longer than this in one call [default: 5m]
    #[arg(long, value_name = "TIME", value_parser = values::duration)]
    vertex_timeout: Option<Duration>,
    /// Name the job; submitting the same job under this name again gives that job, not a second
    #[arg(long = "job-id", value_name = "NAME", value_parser = job_id)]
    pub id: Option<JobId>,
    #[command(flatten)]
    input: InputArgs,
    #[command(flatten)]
    program: P,
}

/// The options that say which program a job runs.
pub trait Choice: Args {
    fn choose(&self, ids: Ids) -> Result<ChosenProgram, UsageError>;
}

#[derive(Args)]
#[command(next_help_heading = "Input")]
pub struct InputArgs {
    /// A file, folder or glob of edges: text or DIMACS .gr (plain, gzip or zstd), or Parquet. Or a WebGraph
    /// NAME.graph. Or the folder of a prepared graph. Or a graph that needs no files, with the options of
    /// `generate`: 'generated:web?scale=24&copies=17'
    #[arg(long = "input", value_name = "URL", value_parser = values::input_url)]
    edges: String,
    /// What the ids are, in the input and the output: whole numbers, or strings such as URLs. Strings are not
    /// split at commas, so repeat --source or --personalise for each
    #[arg(long, value_name = "KIND", value_parser = values::ids(), default_value = "number")]
    pub ids: Ids,
    /// Files of ids that are vertices even if they are in no edge
    #[arg(long, value_name = "URL", value_parser = values::url)]
    vertices: Option<String>,
    /// Count each edge in the other direction too
    #[arg(long)]
    undirected: bool,
    /// The names of the columns to read [default: the first two or three]
    #[arg(long, value_name = "SRC,DST[,WEIGHT]", value_parser = column_names)]
    columns: Option<ColumnNames>,
    /// The first line of each text file is a header [default: judged by that line]
    #[arg(long, conflicts_with = "no_header")]
    header: bool,
    /// Text files have no header
    #[arg(long)]
    no_header: bool,
}

// The values stay text: it is for the program to say what they may be.
#[derive(Args)]
#[command(next_help_heading = "Program")]
pub struct ProgramArgs {
    /// pagerank, sssp (shortest paths), bfs (hops), wcc (components), cdlp (communities), lcc (clustering)
    /// or checksum. To run or submit a program of your own, its FILE.py
    #[arg(help_heading = "Arguments")]
    program: String,
    /// pagerank, cdlp, checksum: how many updates [default: 20; 10 for cdlp; 1000 with --tolerance]
    #[arg(long, value_name = "K")]
    iterations: Option<String>,
    /// pagerank: the chance of following a link [default: 0.85]
    #[arg(long, value_name = "D")]
    damping: Option<String>,
    /// pagerank: stop once an update's absolute changes sum to less than this
    #[arg(long, value_name = "T")]
    tolerance: Option<String>,
    /// pagerank: follow a link in proportion to its weight
    #[arg(long)]
    weighted: bool,
    /// pagerank: start from these vertices, and jump only to them
    #[arg(long, value_name = "ID[,ID...]", alias = "personalize")]
    personalise: Vec<String>,
    /// sssp, bfs: the vertex from which distances are measured; of several, the nearest counts
    #[arg(long, value_name = "ID[,ID...]")]
    source: Vec<String>,
    /// sssp: also write each vertex's predecessor on a shortest path; a source, or a vertex that is
    /// not reached, is its own
    #[arg(long)]
    predecessors: bool,
    #[command(flatten)]
    own: ParameterArgs,
}

impl<P: Choice> JobArgs<P> {
    pub fn to_submission(&self) -> Result<Submission, UsageError> {
        check_worker_counts(self.workers, self.min_workers)?;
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
            vertex_timeout: self.vertex_timeout,
            checkup: None,
            prepare: None,
        };
        Ok(Submission { id: self.id.clone(), spec, code })
    }
}

impl InputArgs {
    /// With the initial values that `program` is given.
    pub fn to_spec_for(&self, program: &ProgramSpec) -> Result<InputSpec, UsageError> {
        let initial = program.parameters.get("initial").cloned();
        if initial.is_some() && self.ids == Ids::String {
            return Err(UsageError(
                "--initial takes numbers for ids, so it cannot go with --ids string".into(),
            ));
        }
        Ok(InputSpec { initial, ..self.to_spec() })
    }

    pub fn to_spec(&self) -> InputSpec {
        InputSpec {
            edges: self.edges.clone(),
            vertices: self.vertices.clone(),
            initial: None,
            undirected: self.undirected,
            columns: self.columns.clone().unwrap_or_default(),
            header: (self.header || self.no_header).then_some(self.header),
            ids: self.ids,
        }
    }
}

impl Choice for ProgramArgs {
    fn choose(&self, ids: Ids) -> Result<ChosenProgram, UsageError> {
        if compiled::is_file(&self.program) {
            let parameters = self.parameters(ids);
            let mut chosen = compiled::choose(self.program.as_ref(), ids.with_stand_ins(&parameters))
                .map_err(UsageError)?;
            chosen.spec.parameters = parameters;
            return Ok(chosen);
        }
        Ok(ChosenProgram { spec: self.to_spec(ids)?, code: None })
    }
}

impl ProgramArgs {
    pub fn to_spec(&self, ids: Ids) -> Result<ProgramSpec, UsageError> {
        let spec = ProgramSpec { name: self.program.clone(), parameters: self.parameters(ids), code: None };
        builtin::check(&spec.with(ids.with_stand_ins(&spec.parameters))).map_err(UsageError)?;
        Ok(spec)
    }

    fn parameters(&self, ids: Ids) -> BTreeMap<String, String> {
        let options = [
            ("iterations", &self.iterations),
            ("damping", &self.damping),
            ("tolerance", &self.tolerance),
            ("weighted", &self.weighted.then(|| "true".into())),
            ("personalise", &(!self.personalise.is_empty()).then(|| self.personalise.join(ids.separator()))),
            ("source", &(!self.source.is_empty()).then(|| self.source.join(ids.separator()))),
            ("predecessors", &self.predecessors.then(|| "true".into())),
        ];
        let given = options.into_iter().filter_map(|(name, value)| Some((name.into(), value.clone()?)));
        given.chain(self.own.to_map(ids)).collect()
    }
}

pub(super) fn check_worker_counts(workers: Option<u32>, least: Option<u32>) -> Result<(), UsageError> {
    match workers.zip(least) {
        Some((workers, least)) if least > workers => {
            Err(UsageError(format!("--min-workers {least} is more than --workers {workers}")))
        }
        _ => Ok(()),
    }
}

/// The alias keeps clap from taking each name for a value of its own.
type ColumnNames = Vec<String>;

fn column_names(text: &str) -> Result<ColumnNames, &'static str> {
    let names: Vec<String> = text.split(',').map(String::from).collect();
    let is_valid = (2..=3).contains(&names.len()) && !names.iter().any(String::is_empty);
    is_valid.then_some(names).ok_or("expected two or three names, such as src,dst or src,dst,weight")
}

pub(super) fn job_id(text: &str) -> Result<JobId, &'static str> {
    let is_valid = !text.is_empty() && !text.contains(char::is_control);
    is_valid.then(|| JobId(text.into())).ok_or("expected a name, on one line")
}
