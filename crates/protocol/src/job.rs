//! A job as its user describes it.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{CheckupSpec, Delimiter, IdTable, Ids, Layout};

/// Two submissions are the same job when their specs are equal. URLs are absolute.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JobSpec {
    pub program: ProgramSpec,
    pub input: InputSpec,
    pub output: String,
    pub output_format: OutputFormat,
    /// `None` takes every worker that the cluster has when the job starts.
    pub workers: Option<u32>,
    /// `None` is half of the workers, rounded up.
    pub min_workers: Option<u32>,
    /// The interval between checkpoints, in supersteps. `Some(0)` saves nothing, not even the graph; `None` lets the coordinator choose.
    pub checkpoint_every: Option<u64>,
    /// Whether to use the program's combiner, if it has one.
    pub combine: bool,
    /// Delivers each message in the next superstep, even if the program would take them in any order.
    pub strict: bool,
    /// `None` lets the engine choose by the number of workers.
    pub exchange: Option<Exchange>,
    #[serde(default)]
    pub compress: Compress,
    /// Rules out all that would let the same workers give other bits in another run.
    #[serde(default)]
    pub repeatable: bool,
    /// How long one call of a user's program may take. `None` leaves that to the executor.
    pub vertex_timeout: Option<Duration>,
    /// The job fails if it has not halted after this many supersteps.
    pub max_supersteps: Option<u64>,
    /// The job is served before those with less, and may pause them.
    #[serde(default)]
    pub priority: i32,
    /// Makes the job a checkup, which reads no input, runs no program, and has an empty output.
    pub checkup: Option<Box<CheckupSpec>>,
    /// Makes the job run no program, and write the graph itself, loaded in this layout, as its output.
    pub prepare: Option<Layout>,
}

impl JobSpec {
    /// A job that saves nothing takes a checkpoint only for a move.
    pub fn saves_anything(&self) -> bool {
        self.checkpoint_every != Some(0)
    }

    /// If the job's workers would keep a prepared input for the next job, returns a hash of its URL. That only says where to
    /// look. Executors compare the graph's own digest.
    pub fn graph_to_keep(&self) -> Option<u64> {
        let has_many_sources = self.input.pairs.is_some() || self.program.flag("each-source") == Ok(true);
        let keeps = self.program.code.is_none() && has_many_sources && !self.strict;
        keeps.then(|| xxhash_rust::xxh3::xxh3_64(self.input.edges.as_bytes()))
    }

    /// With every option as a user gets it who gives none.
    // The switches are explained beside their options, in crates/lockstep/src/args/job.rs.
    pub fn new(program: ProgramSpec, input: InputSpec, output: String) -> JobSpec {
        JobSpec {
            program,
            input,
            output,
            output_format: OutputFormat::default(),
            workers: None,
            min_workers: None,
            checkpoint_every: None,
            combine: true,
            strict: false,
            exchange: None,
            compress: Compress::default(),
            repeatable: false,
            vertex_timeout: None,
            max_supersteps: None,
            priority: 0,
            checkup: None,
            prepare: None,
        }
    }
}

/// The most workers that a job can ask for.
pub const MOST_WORKERS: u32 = 1 << 14;

/// The most partitions that a job can have, which is 256 for each worker.
pub const MOST_PARTITIONS: u32 = 256 * MOST_WORKERS;

/// Checks the numbers of workers that a [`JobSpec`] asks for. The command checks them before it does anything, and the coordinator for any client.
pub fn check_worker_counts(workers: Option<u32>, min_workers: Option<u32>) -> Result<(), String> {
    match (workers, min_workers) {
        (Some(0), _) | (_, Some(0)) => Err("--workers and --min-workers must be at least 1".to_owned()),
        _ if workers.max(min_workers) > Some(MOST_WORKERS) => Err(format!(
            "--workers and --min-workers can be at most {MOST_WORKERS}; without --workers, a job takes all that there are"
        )),
        (Some(workers), Some(least)) if least > workers => {
            Err(format!("--min-workers {least} is more than --workers {workers}"))
        }
        _ => Ok(()),
    }
}

/// When the messages between workers are coded as changes from the superstep before.
// `JobArgs::compress` in crates/lockstep/src/args/job.rs says when to leave the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Compress {
    /// Between machines, and on one machine if its links prove slow. It is left out where it saves nothing, and if any
    /// worker lacks the memory.
    #[default]
    Auto,
    /// Between any two workers. The job needs the memory for it.
    Always,
    Never,
}

/// How workers reach each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Exchange {
    /// Each has a link to every other.
    Direct,
    /// Through a relay in the sender's row, which combines the row's messages. Workers on one machine share a row.
    Relayed,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ProgramSpec {
    pub name: String,
    /// The program's options, named without their dashes: `iterations` gives `20`.
    pub parameters: BTreeMap<String, String>,
    /// `None` for a built-in program.
    pub code: Option<Code>,
}

impl ProgramSpec {
    /// Returns the program of this name, with no options and no code.
    pub fn named(name: &str) -> ProgramSpec {
        ProgramSpec { name: name.to_owned(), parameters: BTreeMap::new(), code: None }
    }

    /// The value of an option that is on or off. It is off unless it is given.
    pub fn flag(&self, name: &str) -> Result<bool, String> {
        let parse =
            |text: &String| text.parse().map_err(|_| format!("--{name} {text}: must be true or false"));
        self.parameters.get(name).map_or(Ok(false), parse)
    }

    /// Whether Python interprets it. Its calls may then draw random numbers or read the clock, so a call that is made again
    /// need not give the same result.
    pub fn is_interpreted(&self) -> bool {
        self.code.is_some_and(|code| code.kind == CodeKind::Interpreted)
    }

    /// The same program with other `parameters`.
    pub fn with(&self, parameters: BTreeMap<String, String>) -> ProgramSpec {
        ProgramSpec { parameters, ..self.clone() }
    }
}

/// A user's compiled program, which the client puts in the store before it submits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Code {
    pub kind: CodeKind,
    /// The hash of the code's bytes. It names them in the store, and whoever fetches them checks it.
    pub hash: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodeKind {
    /// A whole executor, which takes the place of the worker's own.
    Executable,
    /// A shared library, which the worker's own executor loads.
    Library,
    /// A pickled function, which Python interprets in processes beside the executor.
    Interpreted,
}

/// An input that begins so names a text file, each of whose lines is the URL of one file of edges.
pub const LIST_SCHEME: &str = "list:";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputSpec {
    /// A file, folder or glob of edges.
    pub edges: String,
    /// Further files, folders or globs of edges.
    pub more_edges: Vec<String>,
    /// A file, folder or glob of ids that are vertices even if no edge names them.
    pub vertices: Option<String>,
    /// A file, folder or glob of ids with their initial values. It repeats the program's parameter `initial`.
    pub initial: Option<String>,
    /// The same for a program that starts from earlier labels. Each row counts as an edge from its id to its label.
    #[serde(default)]
    pub labels: Option<String>,
    pub seeds: Option<IdTable>,
    /// Whether a seed that is no vertex is passed over. If not, it fails the job.
    pub skips_missing_seeds: bool,
    pub targets: Option<IdTable>,
    /// A table of sources and targets.
    #[serde(default)]
    pub pairs: Option<IdTable>,
    /// Each edge also counts in the other direction.
    pub undirected: bool,
    /// The source, the target and perhaps the weight, by name or by position from 1. If this or one of the
    /// next two is empty, the files' own column names decide.
    pub columns: Vec<String>,
    /// The column of `vertices` that holds the ids.
    pub vertex_column: Option<String>,
    /// The columns of `initial` or `labels` that hold the ids and the values.
    pub initial_columns: Vec<String>,
    /// Edges that weigh less are left out, and their ends stay vertices. It is finite.
    pub min_weight: Option<f64>,
    /// What separates the cells of text; `None` decides for each file by its first line.
    pub delimiter: Option<Delimiter>,
    /// Whether text is quoted as in CSV; `None` decides for each file by its delimiter and its header.
    pub quotes: Option<bool>,
    /// Whether text files start with a header; `None` decides for each file by its first line.
    pub header: Option<bool>,
    pub ids: Ids,
    /// Whether the edges' types have decided `ids`, so that the user has not said how text spells one.
    #[serde(default)]
    pub are_ids_inferred: bool,
    /// Whether the program gives the same answer if every edge is reversed, so that no name need say which end is which.
    #[serde(default)]
    pub ignores_direction: bool,
    /// Only these vertices stay, with the edges between them. This and the next two apply in their order, after `min_weight`.
    #[serde(default)]
    pub within: Option<IdTable>,
    /// These vertices are left out, with their edges.
    #[serde(default)]
    pub without: Option<IdTable>,
    /// Each edge is turned round.
    #[serde(default)]
    pub reverse: bool,
    /// Only the lightest edge from each source to each target stays. This applies last, after `undirected`.
    #[serde(default)]
    pub distinct: bool,
}

impl InputSpec {
    /// Returns the URL of every table that the job reads, with the edges first.
    pub fn urls(&self) -> impl Iterator<Item = &String> {
        self.edge_urls().chain(self.urls_beside_edges())
    }

    /// Whether the job has `within` or `without`.
    pub fn removes_vertices(&self) -> bool {
        self.within.is_some() || self.without.is_some()
    }

    /// Whether the job has any of `within`, `without`, `reverse` and `distinct`.
    pub fn changes_graph(&self) -> bool {
        self.removes_vertices() || self.reverse || self.distinct
    }

    pub fn edge_urls(&self) -> impl Iterator<Item = &String> {
        [&self.edges].into_iter().chain(&self.more_edges)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OutputFormat {
    #[default]
    Parquet,
    Tsv,
    Csv,
}

impl OutputFormat {
    pub fn extension(self) -> &'static str {
        match self {
            OutputFormat::Parquet => "parquet",
            OutputFormat::Tsv => "tsv",
            OutputFormat::Csv => "csv",
        }
    }
}
