//! Options that say what a job reads.

use clap::Args;
use lockstep_protocol::{Ids, InputSpec, ProgramSpec};

use super::{UsageError, values};

#[derive(Args)]
#[command(next_help_heading = "Input")]
pub struct InputArgs {
    /// A file, folder or glob of edges: text, DIMACS or Matrix Market (plain, gzip or zstd), or Parquet. Or a
    /// WebGraph NAME.graph. Or the folder of a prepared graph. Or a graph that needs no files, with the
    /// options of `generate`: 'generated:web?scale=24&copies=17'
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

/// The alias keeps clap from taking each name for a value of its own.
type ColumnNames = Vec<String>;

fn column_names(text: &str) -> Result<ColumnNames, &'static str> {
    let names: Vec<String> = text.split(',').map(String::from).collect();
    let is_valid = (2..=3).contains(&names.len()) && !names.iter().any(String::is_empty);
    is_valid.then_some(names).ok_or("expected two or three names, such as src,dst or src,dst,weight")
}
