//! Options of the commands that need no cluster.

use std::path::PathBuf;

use clap::Args;
use lockstep_formats::{RowOrder, Share, declared_scale};
use lockstep_generate::{Base, GraphSpec, Ids, Kind, Recipe, StreetWeights, Streets};
use lockstep_protocol::OutputFormat;

use super::values::{self, one_of};
use super::{FstabArg, InputArgs, ProgramArgs, UsageError};

const DEFAULT_SCALE: u32 = 20;

#[derive(Args)]
pub struct GenerateArgs {
    /// Skewed and without locality; sites, dangling pages and hubs; a weighted grid; or one long path
    #[arg(value_parser = one_of(Kind::NAMES), required_unless_present = "base")]
    kind: Option<Kind>,
    /// In place of a kind: take copies of the graph in these files, whose ids are below 2^SCALE
    #[arg(long, value_name = "URL", value_parser = values::url)]
    #[arg(conflicts_with_all = ["kind", "seed", "directory_links", "side", "weights", "one_way", "length"])]
    base: Option<String>,
    /// The folder for the edge files; it must be new or empty
    #[arg(long, value_name = "URL", value_parser = values::url)]
    pub output: String,
    /// The folder for vertices of the base that are in no edge, which a job then takes as --vertices
    // This keeps the vertices that a job on the edge files alone would miss, a gain that was not measured. It
    // is off because it needs a second folder. Give it when a base is refused for having such vertices. See
    // journal/generated-input.md.
    #[arg(long, value_name = "URL", value_parser = values::url, conflicts_with = "kind")]
    pub vertices_output: Option<String>,
    /// Make about 2^SCALE vertices [default: 20, or as many as a base in WebGraph's format declares]
    #[arg(long)]
    scale: Option<u32>,
    /// The same seed gives the same graph, on any machine
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep the graph's locality, shuffle the ids, or hash them to 64 bits as a crawler does
    // The other kinds are off because they only make the input harder, and there is no measured gain. Use
    // them to test graphs without locality. With scrambled ids and no renumbering, 50 iterations on `web24`
    // took 16.9 s against 5.1 (16 one-thread workers, one run). See journal/communities.md and
    // journal/regions.md.
    #[arg(long, default_value = "natural", value_parser = one_of(Ids::NAMES))]
    ids: Ids,
    /// Join this many copies into one graph, in which each rank is that of the original over K
    // Copies make a huge graph whose ranks can be checked from its base. For 17 copies of `web24` that took
    // 29 s and 1.9 GB on 12 cores, where the earlier reference needed 10 GB for one. They are off because
    // they make another graph, so use them only for tests at scale. See journal/generated-input.md.
    #[arg(long, value_name = "K", default_value_t = 1)]
    copies: u64,
    /// How many files to write, side by side [default: one for each 2^18 vertices]
    #[arg(long, value_name = "N", value_parser = values::count)]
    pub files: Option<u32>,
    /// Write only this share of the files, counted from 0, while other machines write the rest
    // Use this to have several machines write one huge graph. One of 64 shares, with 70.7 million edges, took
    // 1.9 s on one core, to memory; the gain over one machine was not measured. It is off because the graph
    // is whole only once every share has been written. See journal/generated-input.md.
    #[arg(long, value_name = "I/N", value_parser = values::share)]
    pub share: Option<Share>,
    /// Keep the rows' order; put the pages in random order, each with its links, as a crawler fetches them; or
    /// put all rows in random order, as a repartitioning in Spark leaves them
    // Use the other orders to test the loading of real inputs; they have no measured gain. They are off because
    // they only make the input harder, and shuffled files are about twice as large. See journal/unordered-input.md.
    #[arg(long, default_value = "natural", value_parser = one_of(RowOrder::NAMES))]
    pub order: RowOrder,
    /// The same as --order shuffled
    #[arg(long, conflicts_with = "order")]
    pub shuffle: bool,
    /// Make the files uneven, the largest with about 16 times the rows of the smallest
    // Turn this on to test how reading is balanced; it has no measured gain. It is off because it only makes
    // the input harder. See journal/generated-input.md.
    #[arg(long)]
    pub uneven: bool,
    /// The format of the files
    // Parquet is smaller and quicker to read: 3.9 bytes and 4.8 ns an edge, against 16.5 and 9.5 for text
    // (17.2 million edges, one thread). Use it for large graphs. No reason for the default of text is
    // recorded. See journal/generated-input.md.
    #[arg(long, value_parser = values::file_format(), default_value = "tsv")]
    pub format: OutputFormat,
    /// web: give one page this many out-links
    // Use this to test how a hub's out-edges are spread. It is off because it only makes the input harder,
    // and there is no measured gain. journal/placement.md has the balance that was measured with it.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u64).range(1..))]
    directory_links: Option<u64>,
    /// road: make a square grid with this many junctions a side
    #[arg(long, value_name = "N", conflicts_with = "scale")]
    side: Option<u64>,
    /// road: times to drive; half of them 0; fractions below 1; or spread over 18 decades
    // Use the other weights to test shortest paths. They are off because they only make the input harder, and
    // there is no measured gain. journal/settling.md and journal/predecessors.md have runs with them.
    #[arg(long, default_value = "times", value_parser = one_of(StreetWeights::NAMES))]
    weights: StreetWeights,
    /// road: make this many streets in a hundred run one way only
    // Use this to test shortest paths on a directed graph. It is off because it makes another graph, and
    // there is no measured gain. No journal entry covers it; docs/paths.md does.
    #[arg(long, value_name = "PERCENT", default_value_t = 0)]
    one_way: u64,
    /// chain: make this many vertices
    #[arg(long, value_name = "N", conflicts_with = "scale")]
    length: Option<u64>,
    #[command(flatten)]
    pub fstab: FstabArg,
}

impl GenerateArgs {
    pub fn to_recipe(&self) -> anyhow::Result<Recipe> {
        let GenerateArgs { scale, seed, ids, directory_links, side, length, .. } = *self;
        let streets = Streets { weights: self.weights, one_way_percent: self.one_way };
        let recipe = match self.kind {
            Some(kind) => {
                let scale = scale.unwrap_or(DEFAULT_SCALE);
                let spec = GraphSpec { kind, scale, seed, ids, directory_links, side, streets, length };
                Recipe::new(Base::Generated(spec), self.copies)
            }
            None => {
                let url = self.base.clone().expect("it is required without a kind");
                let scale = scale.map_or_else(|| declared_scale(&url), |scale| Ok(Some(scale)))?;
                let no_scale =
                    || UsageError("pass a --scale such that the ids of the base are below 2^SCALE".into());
                Recipe::of_files(url, scale.ok_or_else(no_scale)?, ids, self.copies)
            }
        };
        Ok(recipe.map_err(|error| UsageError(error.to_string()))?)
    }
}

#[derive(Args)]
pub struct VerifyArgs {
    /// The folder that the job wrote, in any format
    #[arg(long, value_name = "URL", value_parser = values::url)]
    pub output: String,
    /// A folder in which to keep the reference's answers, for this build's next check on the same input
    // Give this if you check several jobs on one input. One share of 46 million ranks took 1.5 s with the
    // base's answer cached, and 34 s without (8 cores of a busy machine). It is off because it needs a
    // folder. See journal/verifying-in-shares.md.
    #[arg(long, value_name = "URL", value_parser = values::url)]
    pub cache: Option<String>,
    /// sssp: check the conditions that only shortest paths meet, in place of a reference run. This
    /// holds no edges in memory: 9 bytes a vertex, or 17 with --predecessors
    // Turn this on if the edges do not fit in memory. For 893 million vertices with scrambled ids it took
    // 9,312 MiB, where Dijkstra's algorithm would need about 53 GB by estimate. No reason for leaving it off
    // is recorded, but it serves only `sssp`, and may be unable to decide (docs/paths.md). See
    // journal/predecessors.md.
    #[arg(long, conflicts_with = "cache")]
    pub by_conditions: bool,
    /// Check only this share of the output's parts, counted from 0, while other machines check the rest.
    /// It prints a summary, and `verify-shares` gives the verdict on all the summaries
    // Use this for an output that is too large for one machine to read. One share of a hundred, of 4.31
    // billion ranks, took 34 s on 8 cores; the gain over a whole check was not measured. It is off because
    // shares cannot name a missing vertex, and need `verify-shares` for a verdict. See
    // journal/verifying-in-shares.md.
    #[arg(long, value_name = "I/N", value_parser = values::share, conflicts_with = "by_conditions")]
    pub share: Option<Share>,
    #[command(flatten)]
    pub input: InputArgs,
    #[command(flatten)]
    pub program: ProgramArgs,
}

#[derive(Args)]
pub struct VerifySharesArgs {
    /// Files that hold what `verify --share` printed, one or more summaries in each
    #[arg(value_name = "FILE", required = true)]
    pub summaries: Vec<PathBuf>,
}
