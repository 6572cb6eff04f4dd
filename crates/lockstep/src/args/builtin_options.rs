//! Options of the built-in programs that take no name away from users' programs.
//!
//! They are declared only for `--help` and for completion. Like any unknown option, each is
//! [turned into a parameter](super::parse) before the command line is parsed, and the program says what it may be.

use clap::{Arg, ArgAction, ArgMatches, Args, Command, FromArgMatches};

/// Each has its name, the name of its value unless it is a flag, and its help. All but the last change the question that a
/// job answers, so they are off by default. journal/searches.md and journal/seeds.md have what they cost.
const OPTIONS: [(&str, Option<&str>, &str); 17] = [
    (
        "seeds",
        Some("URL"),
        "pagerank: a table of ids, or of ids and weights, to start from and jump to. sssp, bfs: a table of sources",
    ),
    ("seed-columns", Some("ID[,WEIGHT]"), "The columns of --seeds, by name or by position from 1"),
    ("max-distance", Some("D"), "sssp, bfs: go no farther than this, and write only the vertices within it"),
    (
        "targets",
        Some("URL"),
        "sssp, bfs: write only the vertices in this table, and stop once all have their distances",
    ),
    (
        "target-column",
        Some("ID"),
        "The column of --targets that holds the ids, by name or by position from 1",
    ),
    (
        "stop-at",
        Some("ID"),
        "sssp, bfs: go no farther than this vertex is, and write only the vertices within that",
    ),
    (
        "nearest",
        None,
        "sssp, bfs: also write each vertex's nearest source; a vertex that is not reached is its own",
    ),
    ("sizes", None, "wcc: also write the number of vertices in each vertex's component"),
    ("largest", None, "wcc, scc: write only the largest component; of equal ones, that with the smallest id"),
    ("each-source", None, "sssp, bfs: write a row for each source and vertex"),
    ("pairs", Some("URL"), "sssp, bfs: a table of sources and targets; write a row for each distinct pair"),
    ("pair-columns", Some("SOURCE,TARGET"), "The columns of --pairs, by name or by position from 1"),
    ("paths", None, "With --pairs: also write the vertices from each source to its target"),
    (
        "registers",
        Some("M"),
        "harmonic: the size of each counter, a power of two from 16 to 1024. The error is about 1/√M [default: 64]",
    ),
    (
        "seed",
        Some("S"),
        "harmonic: the seed of the counters' hash. louvain: that of the order of moves [default: 0]",
    ),
    ("resolution", Some("R"), "louvain: a higher one gives smaller communities [default: 1]"),
    (
        "compile",
        Some("WHEN"),
        "FILE.py: auto interprets what cannot be compiled, always makes that an error, and never is for debugging [default: auto]",
    ),
];

pub struct BuiltinOptions;

impl BuiltinOptions {
    pub fn has(name: &str) -> bool {
        OPTIONS.iter().any(|option| option.0 == name)
    }
}

impl Args for BuiltinOptions {
    fn augment_args(command: Command) -> Command {
        command.args(OPTIONS.map(|(name, value, help)| {
            let option = Arg::new(name).long(name).help(help).help_heading("Program");
            match value {
                Some(value) => option.value_name(value),
                None => option.action(ArgAction::SetTrue),
            }
        }))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl FromArgMatches for BuiltinOptions {
    fn from_arg_matches(_: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(BuiltinOptions)
    }

    fn update_from_arg_matches(&mut self, _: &ArgMatches) -> Result<(), clap::Error> {
        Ok(())
    }
}
