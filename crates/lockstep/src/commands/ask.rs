//! `ask`: what the Python package must know of the engine's rules, so that it keeps none of its own.

use std::io;

use anyhow::Result;
use lockstep_formats::Naming;
use lockstep_program::{Parameters, Properties};
use lockstep_protocol::Ids;
use serde_json::json;

use crate::args::{AskArgs, UsageError};
use crate::choice::compiled;
use crate::display;

pub fn ask(args: AskArgs) -> Result<()> {
    match args {
        AskArgs::Names => {
            let names: Vec<String> = serde_json::from_reader(io::stdin().lock())?;
            let naming = Naming::of(&Vec::from_iter(names.iter().map(String::as_str)));
            display::result(serde_json::to_string(&naming)?)
        }
        AskArgs::Url { url } => display::result(lockstep_store::absolute_url(&url)?),
        AskArgs::Program { file } => {
            let (library, _) = compiled::load(&file, "auto", Ids::Number).map_err(UsageError)?;
            let Properties { vertex, edge } = library.properties();
            let [vertex, edge] = [vertex, edge].map(|all| Vec::from_iter(all.into_iter().map(|it| it.name)));
            let kept = Vec::from_iter(
                Parameters::OF_SUBGRAPH.into_iter().filter(|name| library.has_parameter(name)),
            );
            display::result(json!({
                "weights": library.reads_weights(),
                "vertices": vertex,
                "edges": edge,
                "keeps": kept,
                "literals": library.literal_parameters(),
            }))
        }
    }
}
