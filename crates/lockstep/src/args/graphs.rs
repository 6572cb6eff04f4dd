//! Options of the commands that need no cluster.

use clap::Args;
use lockstep_generate::{Ids, Kind};
use lockstep_protocol::OutputFormat;

use super::values::{self, one_of};
use super::{InputArgs, ProgramArgs};

#[derive(Args)]
pub struct GenerateArgs {
    /// Skewed and without locality; sites, dangling pages and hubs; or a weighted grid
    #[arg(value_parser = one_of([("power-law", Kind::PowerLaw), ("web", Kind::Web), ("road", Kind::Road)]))]
    pub kind: Kind,
    /// The folder for the edge files; it must be new or empty
    #[arg(long, value_name = "URL", value_parser = values::url)]
    pub output: String,
    /// Make about 2^SCALE vertices
    #[arg(long, default_value_t = 20)]
    pub scale: u32,
    /// The same seed gives the same graph, on any machine
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Keep the graph's locality, shuffle the ids, or draw them from all 64 bits
    #[arg(long, default_value = "natural")]
    #[arg(value_parser = one_of([("natural", Ids::Natural), ("scrambled", Ids::Scrambled), ("random", Ids::Random)]))]
    pub ids: Ids,
    /// How many files to write, side by side [default: one for each 2^18 vertices]
    #[arg(long, value_name = "N", value_parser = values::count)]
    pub files: Option<u32>,
    /// The format of the files
    #[arg(long, value_parser = values::file_format(), default_value = "tsv")]
    pub format: OutputFormat,
    /// web: give one page this many out-links
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    pub directory_links: Option<u64>,
}

#[derive(Args)]
pub struct VerifyArgs {
    /// The folder that the job wrote, in any format
    #[arg(long, value_name = "URL", value_parser = values::url)]
    pub output: String,
    #[command(flatten)]
    pub input: InputArgs,
    #[command(flatten)]
    pub program: ProgramArgs,
}
