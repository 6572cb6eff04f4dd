//! Options that say what a job reads.

use clap::{Args, ValueEnum};
use lockstep_program::Usage;
use lockstep_protocol::{Delimiter, IdTable, Ids, InputSpec, ProgramSpec};

use super::subgraph::SubgraphArgs;
use super::{UsageError, values};
use crate::choice::builtin;

#[derive(Args)]
#[command(next_help_heading = "Input")]
pub struct InputArgs {
    /// A file, folder or glob of edges: text, DIMACS or Matrix Market (plain, gzip or zstd), or Parquet. Or a
    /// WebGraph NAME.graph. Or the folder of a prepared graph. Or a graph that needs no files, with the
    /// options of `generate`: 'generated:web?scale=24&copies=17'. Or list:URL, a text file that names one file on each
    /// line. Repeat this option for edge files in several places
    #[arg(long = "input", value_name = "URL", value_parser = values::input_url, required = true)]
    edges: Vec<String>,
    /// What the ids are, in the input and the output: whole numbers, strings such as URLs, or raw bytes such as
    /// UUIDs. Strings are not split at commas, so repeat an option such as --source for each [default: string for
    /// Parquet's strings, those of a prepared graph, or else number]
    // `string` reads ids such as URLs, so give it if they are no whole numbers. That gain was not measured.
    // Strings load 8 to 10 times slower than the default's numbers (67 million edges, URLs of 63 bytes, 4
    // workers of 4 threads). See journal/string-ids.md.
    #[arg(long, value_name = "KIND", value_parser = values::ids())]
    pub ids: Option<Ids>,
    /// Files of ids that are vertices even if they are in no edge
    #[arg(long, value_name = "URL", value_parser = values::files_url)]
    // Give this if vertices without edges should count. It is off because it needs such files and changes the
    // answer. There is no measured gain, and no journal entry on the default; see docs/input.md.
    vertices: Option<String>,
    /// Count each edge in the other direction too
    // Turn this on if the files list each edge of an undirected graph once. It is off because it changes the
    // graph, and so the answer. There is no measured gain, and no journal entry on the default; see
    // docs/input.md.
    #[arg(long)]
    undirected: bool,
    /// Leave out the edges that weigh less than this, and keep their vertices
    // This is off because it changes the graph. Give it to cluster matches above a threshold; see docs/deduplicate.md.
    #[arg(long, value_name = "W", value_parser = finite, allow_negative_numbers = true)]
    min_weight: Option<f64>,
    #[command(flatten)]
    subgraph: SubgraphArgs,
    /// The columns to read, by name or by position from 1. With two, every weight is 1 [default: well-known
    /// names such as src, dst and weight, or the order of two or three columns that have no names]. Where
    /// a number could be either, write name:1 or position:1. Quote a name that has a comma, as in CSV
    #[arg(long, value_name = "SRC,DST[,WEIGHT]", value_parser = column_names)]
    columns: Option<ColumnNames>,
    /// The column of --vertices that holds the ids, by name or by position from 1
    #[arg(long, value_name = "ID", requires = "vertices")]
    vertex_column: Option<String>,
    /// The columns of --initial that hold the ids and the values, by name or by position from 1
    #[arg(long, value_name = "ID,VALUE", value_parser = initial_column_names)]
    initial_columns: Option<ColumnNames>,
    /// What separates the cells of text, such as '|' or '\t'. With a space, as in ', ', the spaces around string
    /// ids are dropped [default: a tab, comma, semicolon or space, judged by the first line]
    #[arg(long, value_name = "CHAR")]
    delimiter: Option<Delimiter>,
    /// What to do about ids in --seeds that are no vertices; either way they are counted and named [default: fail]
    // `skip` suits a list that is older than the graph, a gain that was not measured. It is off because a list of the
    // wrong kind of ids would give a wrong answer. See journal/seeds.md.
    #[arg(long, value_name = "WHAT")]
    missing_seeds: Option<MissingSeeds>,
    /// The first line of each text file of edges is a header [default: judged by that line]
    // This and the next three settle how text is read, and have no measured gain. They are off because
    // ordinary files are read without them, and a file with two readings is refused with the option to give.
    // Give one when a refusal names it. See journal/columns.md and journal/parsing.md.
    #[arg(long, conflicts_with = "no_header")]
    header: bool,
    /// Text files of edges have no header
    #[arg(long)]
    no_header: bool,
    /// Text is quoted as in CSV [default: yes, but string ids between tabs or spaces need this or --no-quotes
    /// if one starts with a quote]
    #[arg(long, conflicts_with = "no_quotes")]
    quotes: bool,
    /// Quotes in text are characters like any other
    #[arg(long)]
    no_quotes: bool,
    /// Python has taken --ids from the types of its tables
    #[arg(long, hide = true)]
    inferred_ids: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum MissingSeeds {
    Fail,
    Skip,
}

impl InputArgs {
    /// Returns the kind of ids that the user has given, or else has an inspector look at the edges.
    pub fn find_ids(&self) -> Ids {
        // Which end is which says nothing of their kind.
        let input = InputSpec { ignores_direction: true, ..self.to_spec(Ids::Number) };
        // No store is needed, since Python says what the ids of the tables that it puts there are.
        self.ids.unwrap_or_else(|| lockstep_node::declared_ids(&input, ""))
    }

    /// With the tables that `program` has taken. Their URLs are made absolute in its parameters too.
    pub fn to_spec_for(
        &self,
        ids: Ids,
        program: &mut ProgramSpec,
        usage: &Usage,
    ) -> Result<InputSpec, UsageError> {
        let initial = program.parameters.get("initial").cloned();
        if initial.is_none() && self.initial_columns.is_some() {
            return Err(UsageError("--initial-columns needs --initial".into()));
        }
        if !usage.seeds && self.missing_seeds.is_some() {
            return Err(UsageError("--missing-seeds needs --seeds".into()));
        }
        super::parameters::refuse_repeated_tables(usage)?;
        let input = SubgraphArgs::take_from(program, &usage.of_subgraph)?.added_to(self.to_spec(ids));
        let mut table = |name: &str, columns_name: &str, may_have_weights: bool| {
            let columns =
                program.parameters.get(columns_name).map_or_else(Vec::new, |names| split_names(names));
            if columns.len() > 1 + usize::from(may_have_weights) || columns.iter().any(String::is_empty) {
                let wanted =
                    if may_have_weights { "one or two names, such as id,weight" } else { "one name" };
                return Err(UsageError(format!("--{columns_name} takes {wanted}")));
            }
            let url = program.parameters.get_mut(name).expect("the program has taken it");
            *url = values::files_url(url).map_err(|why| UsageError(format!("--{name}: {why}")))?;
            Ok(IdTable { url: url.clone(), columns, may_have_weights })
        };
        Ok(InputSpec {
            labels: initial.clone().filter(|_| usage.labels),
            initial: initial.filter(|_| !usage.labels),
            seeds: usage.seeds.then(|| table("seeds", "seed-columns", usage.seed_weights)).transpose()?,
            skips_missing_seeds: self.missing_seeds == Some(MissingSeeds::Skip),
            targets: usage.targets.then(|| table("targets", "target-column", false)).transpose()?,
            pairs: usage.pairs.then(|| pairs_table(program)).transpose()?,
            ignores_direction: builtin::ignores_direction(program),
            ..input
        })
    }

    pub fn to_spec(&self, ids: Ids) -> InputSpec {
        self.subgraph.clone().added_to(InputSpec {
            edges: self.edges[0].clone(),
            more_edges: self.edges[1..].to_vec(),
            vertices: self.vertices.clone(),
            undirected: self.undirected,
            columns: self.columns.clone().unwrap_or_default(),
            vertex_column: self.vertex_column.clone(),
            initial_columns: self.initial_columns.clone().unwrap_or_default(),
            min_weight: self.min_weight,
            delimiter: self.delimiter,
            quotes: (self.quotes || self.no_quotes).then_some(self.quotes),
            header: (self.header || self.no_header).then_some(self.header),
            ids,
            are_ids_inferred: self.ids.is_none() || self.inferred_ids,
            ..InputSpec::default()
        })
    }
}

/// Makes the URL of `--pairs` absolute in the `program`'s parameters too.
fn pairs_table(program: &mut ProgramSpec) -> Result<IdTable, UsageError> {
    let columns = program.parameters.get("pair-columns").map(|names| split_names(names));
    if columns.as_ref().is_some_and(|names| names.len() != 2 || names.iter().any(String::is_empty)) {
        return Err(UsageError("--pair-columns takes two names, such as source,target".into()));
    }
    let url = program.parameters.get_mut("pairs").expect("the program has taken it");
    *url = values::files_url(url).map_err(|why| UsageError(format!("--pairs: {why}")))?;
    Ok(IdTable { url: url.clone(), columns: columns.unwrap_or_default(), may_have_weights: false })
}

/// The alias keeps clap from taking each name for a value of its own.
type ColumnNames = Vec<String>;

fn finite(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|number: &f64| number.is_finite()).ok_or("expected a number, such as 0.9")
}

/// Splits at commas, except in a name that is quoted as in CSV.
fn split_names(text: &str) -> Vec<String> {
    let mut names = Vec::<String>::new();
    for piece in text.split(',') {
        match names.last_mut() {
            Some(open) if open.starts_with('"') && open.matches('"').count() % 2 == 1 => {
                *open += &format!(",{piece}")
            }
            _ => names.push(piece.to_owned()),
        }
    }
    let unquoted = |name: &str| Some(name.strip_prefix('"')?.strip_suffix('"')?.replace("\"\"", "\""));
    names.into_iter().map(|name| unquoted(&name).unwrap_or(name)).collect()
}

fn column_names(text: &str) -> Result<ColumnNames, &'static str> {
    let names = split_names(text);
    let is_valid = (2..=3).contains(&names.len()) && !names.iter().any(String::is_empty);
    is_valid.then_some(names).ok_or("expected two or three names, such as src,dst or src,dst,weight")
}

fn initial_column_names(text: &str) -> Result<ColumnNames, &'static str> {
    column_names(text).ok().filter(|names| names.len() == 2).ok_or("expected two names, such as id,value")
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_quoted_name_may_hold_commas_and_quotes() {
        assert_eq!(
            super::split_names(r#"6" pipe,"round(km, 1)","a,""b""""#),
            ["6\" pipe", "round(km, 1)", "a,\"b\""]
        );
    }
}
