//! Options that say which program a job runs, and those of the built-in programs.

use std::collections::BTreeMap;

use clap::Args;
use lockstep_executor::with_stand_ins;
use lockstep_protocol::{Ids, ProgramSpec};

use super::{BuiltinOptions, ParameterArgs, UsageError};
use crate::choice::{ChosenProgram, builtin, compiled};

/// `lockstep` has [`ProgramArgs`], and a user's binary has only itself to choose.
pub trait Choice: Args {
    fn choose(&self, ids: Ids) -> Result<ChosenProgram, UsageError>;
}

// The values stay text: it is for the program to say what they may be.
#[derive(Args)]
#[command(next_help_heading = "Program")]
pub struct ProgramArgs {
    /// pagerank, sssp (shortest paths), bfs (hops), wcc (components), cdlp or louvain (communities),
    /// lcc (clustering), scc (strong components), triangles, kcore (core numbers), harmonic (centrality) or checksum. To run or submit a
    /// program of your own, its FILE.py
    #[arg(help_heading = "Arguments")]
    program: String,
    /// pagerank, cdlp, checksum: how many updates [default: 20; 10 for cdlp; as many as --tolerance needs]
    #[arg(long, value_name = "K")]
    iterations: Option<String>,
    /// pagerank: the chance of following a link [default: 0.85]
    #[arg(long, value_name = "D")]
    damping: Option<String>,
    /// pagerank: stop once an update's absolute changes sum to less than this. Without --iterations, a job that
    /// does not get there fails
    // Give this if the ranks must converge and you do not know how many updates that takes. The updates that
    // it saves were not measured. No reason for leaving it off is recorded, but such a job is not rounded.
    // Without rounding, PageRank sent 0.209 bytes an edge and superstep against 0.104 on `web24` with 16
    // workers. See journal/compression.md.
    #[arg(long, value_name = "T")]
    tolerance: Option<String>,
    /// pagerank: follow a link in proportion to its weight. louvain: count each edge by its weight
    // Turn this on if the weights should count. It gives another answer, and no measured gain. It is off
    // because plain PageRank ignores weights, and is cheaper: 20 updates on `web24` took 2.9 s and 526 MiB a
    // worker, against 6.4 s and 1,967 MiB (4 workers of 4 threads, one run). See
    // journal/built-in-programs.md.
    #[arg(long)]
    weighted: bool,
    /// pagerank: start from these vertices, and jump only to them
    // Give this to rank from the view of some vertices. It is off because that is another answer, and it has
    // no measured gain: 20 updates on `web24` took 3.2 s against 2.9 (4 workers of 4 threads, one run). See
    // journal/built-in-programs.md.
    #[arg(long, value_name = "ID[,ID...]", allow_hyphen_values = true, alias = "personalize")]
    personalise: Vec<String>,
    /// sssp, bfs: the vertex from which distances are measured; of several, the nearest counts
    #[arg(long, value_name = "ID[,ID...]", allow_hyphen_values = true)]
    source: Vec<String>,
    /// sssp, bfs: also write each vertex's predecessor on a shortest path; a source, or a vertex that is
    /// not reached, is its own
    // Turn this on if you need the paths and not only their lengths, a gain that was not measured. It is off
    // because it takes 213 bytes a vertex in place of 147, and checkpoints three times the size (roads of
    // 16.6 million vertices, 16 workers). See journal/predecessors.md.
    #[arg(long)]
    predecessors: bool,
    #[command(flatten)]
    _builtin: BuiltinOptions,
    #[command(flatten)]
    own: ParameterArgs,
}

impl Choice for ProgramArgs {
    fn choose(&self, ids: Ids) -> Result<ChosenProgram, UsageError> {
        if compiled::is_file(&self.program) {
            return compiled::choose(self.program.as_ref(), self.parameters(ids)?, ids).map_err(UsageError);
        }
        self.choose_builtin(ids)
    }
}

impl ProgramArgs {
    pub fn choose_builtin(&self, ids: Ids) -> Result<ChosenProgram, UsageError> {
        let spec = ProgramSpec { name: self.program.clone(), parameters: self.parameters(ids)?, code: None };
        let usage = builtin::check(spec.with(with_stand_ins(ids, &spec.parameters))).map_err(UsageError)?;
        Ok(ChosenProgram { spec, usage, code: None })
    }

    fn parameters(&self, ids: Ids) -> Result<BTreeMap<String, String>, UsageError> {
        let options = [
            ("iterations", &self.iterations),
            ("damping", &self.damping),
            ("tolerance", &self.tolerance),
            ("weighted", &self.weighted.then(|| "true".into())),
            ("personalise", &(!self.personalise.is_empty()).then(|| self.personalise.join(ids.separator()))),
            ("source", &(!self.source.is_empty()).then(|| self.source.join(ids.separator()))),
            ("predecessors", &self.predecessors.then(|| "true".into())),
        ];
        let mut parameters = self.own.to_map(ids);
        for (name, value) in options.into_iter().filter_map(|(name, value)| Some((name, value.clone()?))) {
            if parameters.insert(name.into(), value.clone()).is_some_and(|other| other != value) {
                return Err(UsageError(format!(
                    "--{name} and --param {name} disagree; give only one of them"
                )));
            }
        }
        Ok(parameters)
    }
}
