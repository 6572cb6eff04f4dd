//! The command line. The doc comments in this folder are the text of `--help`.

mod builtin_options;
mod cluster;
mod doctor;
mod graphs;
mod input;
mod job;
mod parameters;
mod prepare;
mod program;
mod store;
mod subgraph;
pub mod values;

use std::fmt;

use clap::{Args, Parser, ValueEnum};

pub use builtin_options::*;
pub use cluster::*;
pub use doctor::*;
pub use graphs::*;
pub use input::*;
pub use job::*;
pub use parameters::*;
pub use prepare::*;
pub use program::*;
pub use store::*;

/// Runs PageRank, shortest paths and components on graphs too large for one machine.
#[derive(Parser)]
#[command(name = "lockstep", version = crate::own_build::version(), after_help = OVERVIEW)]
pub enum Command {
    /// Make a graph, rank it on a local cluster, and show the top pages
    Demo,
    /// Run one job on a cluster of local processes that lasts for the job
    #[command(after_help = RUN_EXAMPLES)]
    Run(RunArgs<ProgramArgs>),
    /// Load a graph once and save it, for later jobs to take as --input
    #[command(after_help = PREPARE_EXAMPLES)]
    Prepare(PrepareArgs),
    /// Keep a cluster of local processes, until Ctrl-C
    #[command(after_help = CLUSTER_EXAMPLES)]
    Cluster(ClusterArgs),
    /// Lead the cluster of a store, or stand by for its leader
    #[command(after_help = MACHINES_EXAMPLES)]
    Coordinator(CoordinatorArgs),
    /// Lend this machine to the cluster of a store
    #[command(after_help = MACHINES_EXAMPLES)]
    Worker(WorkerArgs),
    /// Give a cluster a job, and print the job's id
    #[command(after_help = CLUSTER_EXAMPLES)]
    Submit(SubmitArgs<ProgramArgs>),
    /// Show a cluster's workers and jobs, or one job
    #[command(after_help = CLUSTER_EXAMPLES)]
    Status(StatusArgs),
    /// Follow a job to its end; exit 0 only if it is done
    #[command(after_help = CLUSTER_EXAMPLES)]
    Wait(WaitArgs),
    /// Stop a job and free its output folder
    Cancel(CancelArgs),
    /// Let a job go on that `store adopt` has held
    Resume(CancelArgs),
    /// Update an older store, take a copy into use, or allow another URL for a store
    #[command(subcommand)]
    Store(StoreCommand),
    /// Print the token that lets one see a cluster and cancel its jobs over HTTP
    #[command(after_help = TOKEN_EXAMPLES)]
    Token(StoreArg),
    /// Check a cluster's store and links, and time a bare barrier and exchange; exit 0 only if all is well
    #[command(after_help = DOCTOR_EXAMPLES)]
    Doctor(DoctorArgs),
    /// Write a seeded power-law, web-like or road-like graph, or a chain
    #[command(after_help = GENERATE_EXAMPLES)]
    Generate(GenerateArgs),
    /// Compare a job's output with a single-machine reference run
    #[command(after_help = VERIFY_EXAMPLES)]
    Verify(VerifyArgs),
    /// Combine the summaries of `verify --share`; exit 0 only if the whole output is right
    #[command(after_help = VERIFY_SHARES_EXAMPLES)]
    VerifyShares(VerifySharesArgs),
    /// Print a script that makes a shell complete commands and options
    #[command(after_help = COMPLETIONS_EXAMPLES)]
    Completions(CompletionsArgs),
    /// Run one job for the worker on standard input
    #[command(hide = true)]
    Execute,
    /// Reach a bucket for the Python package
    #[command(hide = true, subcommand)]
    Files(FilesArgs),
    /// Answer a question of the Python package
    #[command(hide = true, subcommand)]
    Ask(AskArgs),
    /// Make a temporary folder, print its path, and remove it once standard input closes
    #[command(hide = true)]
    Sweep,
    /// Look at a job's input for the coordinator that started this process
    #[command(hide = true)]
    Inspect,
}

#[derive(clap::Subcommand)]
pub enum AskArgs {
    /// Print the columns that jobs would choose among the names in a JSON list on standard input
    Names,
    /// Print, as JSON, what the program in a file reads of its tables
    Program { file: std::path::PathBuf },
    /// Print a URL as jobs spell it
    Url { url: String },
}

#[derive(clap::Subcommand)]
pub enum FilesArgs {
    /// Print the files under a folder as JSON
    List { url: String },
    /// Print what a job's report has as `output_digest` if these are its files
    Digest { url: String },
    /// Copy a file that has been listed to standard output, unless it has changed
    Get { url: String, bytes: u64, version: String },
    /// Copy standard input to a file
    Put { url: String },
    /// Delete a folder and all that it holds
    Remove { url: String },
}

#[derive(Args)]
pub struct CompletionsArgs {
    pub shell: Shell,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum Shell {
    Bash,
    Zsh,
    Fish,
}

/// Options that make no sense, though each was well formed.
#[derive(Debug)]
pub struct UsageError(pub String);

impl fmt::Display for UsageError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl std::error::Error for UsageError {}

const OVERVIEW: &str = "\
Examples:
  lockstep demo
  lockstep run pagerank --input links/ --output ranks/

A URL is a folder, or s3://, gs:// or az:// with the usual environment variables.
Sizes read like 512MiB and times like 30s. LOCKSTEP_LOG=debug shows more of the logs,
and LOCKSTEP_LOG_FORMAT=json makes each line an object.
Exit codes: 0 done, 1 failed or cancelled, 2 wrong usage.";

const RUN_EXAMPLES: &str = "\
Examples:
  lockstep run pagerank --input links/ --output ranks/ --iterations 50
  lockstep run sssp --input 'roads/*.csv.gz' --source 42 --output distances/ --output-format tsv
  lockstep run sssp --input USA-road-t.NY.gr.gz --source 7,42 --predecessors --output paths/
  lockstep run wcc --input s3://crawl/links --columns from,to --output s3://crawl/components";

const PREPARE_EXAMPLES: &str = "\
Examples:
  lockstep prepare --input roads/ --output roads-prepared/
  lockstep run sssp --input roads-prepared/ --source 42 --output distances/
  lockstep prepare --store s3://crawl/cluster --input s3://crawl/links --for cdlp --output s3://crawl/prepared";

const CLUSTER_EXAMPLES: &str = "\
Examples:
  lockstep cluster --store store/ --workers 4 &
  job=$(lockstep submit pagerank --store store/ --input links/ --output ranks/)
  lockstep status $job --store store/
  lockstep wait $job --store store/ --report report.json";

const MACHINES_EXAMPLES: &str = "\
Examples:
  lockstep coordinator --store s3://crawl/cluster --listen 0.0.0.0:7000 --advertise $(hostname):7000
  lockstep worker --store s3://crawl/cluster --listen 0.0.0.0:7001 --advertise $(hostname):7001";

const TOKEN_EXAMPLES: &str = "\
Examples:
  (umask 077; lockstep token --store s3://crawl/cluster > token)
  sed 's/^/Authorization: Bearer /' token | curl -H @- http://alpha:7080/api/cluster";

const DOCTOR_EXAMPLES: &str = "\
Examples:
  lockstep doctor --store s3://crawl/cluster
  lockstep doctor --store s3://crawl/cluster --workers 64 --exchange-bytes 2MB 200MB --json";

const COMPLETIONS_EXAMPLES: &str = "\
Examples:
  source <(lockstep completions bash)
  lockstep completions zsh > ~/.zfunc/_lockstep
  lockstep completions fish > ~/.config/fish/completions/lockstep.fish";

const GENERATE_EXAMPLES: &str = "\
Examples:
  lockstep generate web --scale 24 --output links/
  lockstep generate road --scale 20 --ids scrambled --format parquet --output s3://maps/roads
  lockstep generate --base links/ --scale 24 --copies 17 --share 3/64 --format parquet --output s3://crawl/big
  lockstep generate --base crawls/cnr-2000.graph --copies 83 --output cnr83/";

const VERIFY_EXAMPLES: &str = "\
Examples:
  lockstep verify pagerank --input links/ --output ranks/ --iterations 50
  lockstep verify pagerank --input 'generated:files?scale=24&copies=17&base=links' --output big/ --cache answers/
  lockstep verify sssp --input roads/ --source 42 --output distances/
  lockstep verify sssp --input s3://maps/roads --source 7,42 --predecessors --output s3://maps/paths --by-conditions";

const VERIFY_SHARES_EXAMPLES: &str = "\
Examples:
  lockstep verify pagerank --input links/ --output ranks/ --share 0/2 > share-0.json
  lockstep verify pagerank --input links/ --output ranks/ --share 1/2 > share-1.json
  lockstep verify-shares share-0.json share-1.json";
