//! Options that take a part of the input, or turn it round.
//!
//! A user's program may have parameters of these names. So wherever there is a program, they are
//! [turned into parameters](super::parse), and come back here only if the program leaves them.

use clap::{Args, Command, FromArgMatches};
use lockstep_protocol::{IdTable, InputSpec, ProgramSpec};

use super::{UsageError, values};

// All are off because they change the graph, and so the answer. journal/subgraphs.md has what each costs.
#[derive(Args, Clone)]
pub struct SubgraphArgs {
    /// Keep only the vertices in this table of ids, such as another job's output, and the edges between them
    #[arg(long, value_name = "URL", value_parser = values::files_url)]
    within: Option<String>,
    /// The column of --within that holds the ids, by name or by position from 1
    #[arg(long, value_name = "ID", requires = "within")]
    within_column: Option<String>,
    /// Leave out the vertices in this table of ids, and their edges. Their neighbours stay vertices
    #[arg(long, value_name = "URL", value_parser = values::files_url)]
    without: Option<String>,
    /// The column of --without that holds the ids, by name or by position from 1
    #[arg(long, value_name = "ID", requires = "without")]
    without_column: Option<String>,
    /// Turn each edge round
    #[arg(long)]
    reverse: bool,
    /// Count repeated edges once, with their least weight
    #[arg(long)]
    distinct: bool,
}

impl SubgraphArgs {
    /// Takes the parameters of these `names` out of the `program`.
    pub fn take_from(program: &mut ProgramSpec, names: &[String]) -> Result<SubgraphArgs, UsageError> {
        let mut words = Vec::new();
        for name in names {
            if !matches!(name.as_str(), "reverse" | "distinct") {
                words.push(format!("--{name}={}", program.parameters[name]));
            } else if program.flag(name).map_err(UsageError)? {
                words.push(format!("--{name}"));
            }
            program.parameters.remove(name);
        }
        let command = SubgraphArgs::augment_args(Command::new("lockstep").no_binary_name(true));
        let parsed = command.try_get_matches_from(words).and_then(|it| SubgraphArgs::from_arg_matches(&it));
        parsed.map_err(|error| {
            let complaint = error.to_string();
            let first_paragraph = complaint.trim_start_matches("error: ").split("\n\n").next();
            UsageError(first_paragraph.unwrap_or_default().replace("\n  ", " "))
        })
    }

    pub fn added_to(self, input: InputSpec) -> InputSpec {
        let table = |url: Option<String>, column: Option<String>| {
            url.map(|url| IdTable { url, columns: Vec::from_iter(column), may_have_weights: false })
        };
        InputSpec {
            within: table(self.within, self.within_column),
            without: table(self.without, self.without_column),
            reverse: self.reverse,
            distinct: self.distinct,
            ..input
        }
    }
}
