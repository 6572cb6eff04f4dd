//! `generate` and `verify`. Each prints what it found as one line of JSON.

use anyhow::Result;
use lockstep_formats::Files;
use serde_json::json;

use crate::args::{GenerateArgs, VerifyArgs};
use crate::display;

const VERTICES_PER_FILE: u64 = 1 << 18;

pub fn generate(args: GenerateArgs) -> Result<()> {
    let recipe = args.to_recipe()?;
    let count = args.files.unwrap_or(recipe.positions().div_ceil(VERTICES_PER_FILE).try_into()?);
    let files = Files { count, format: args.format, share: args.share };
    let edges = lockstep_formats::export(&recipe, &args.output, files)?;
    let source = recipe.graph().map(|graph| graph.source());
    display::result(json!({ "edges": edges, "files": count, "source": source, "input": recipe.to_string() }))
}

pub fn verify(args: VerifyArgs) -> Result<()> {
    let (program, input) = (args.program.to_spec()?, args.input.to_spec());
    let verified = lockstep_reference::verify(&program, &input, &args.output, args.cache.as_deref())?;
    display::note(format_args!("{} matches the reference", args.output));
    display::result(json!({
        "vertices": verified.vertices,
        "edges": verified.edges,
        "worst_relative_error": verified.worst_relative_error,
    }))
}
