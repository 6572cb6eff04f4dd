//! `generate` and `verify`. Each prints what it found as one line of JSON.

use anyhow::Result;
use lockstep_generate::{Error, GraphSpec};
use serde_json::json;

use crate::args::{GenerateArgs, UsageError, VerifyArgs};
use crate::display;

const SCALE_OF_ONE_FILE: u32 = 18;

pub fn generate(args: GenerateArgs) -> Result<()> {
    let GenerateArgs { kind, output, scale, seed, ids, files, format, directory_links } = args;
    let spec = GraphSpec { kind, scale, seed, ids, directory_links };
    let files = files.unwrap_or(2u32.saturating_pow(scale.saturating_sub(SCALE_OF_ONE_FILE)));
    let generated = match lockstep_generate::generate(&spec, &output, files, format) {
        Err(Error::BadSpec(reason)) => return Err(UsageError(reason).into()),
        other => other?,
    };
    display::result(json!({ "edges": generated.edges, "files": files, "source": generated.source }))
}

pub fn verify(args: VerifyArgs) -> Result<()> {
    let verified = lockstep_reference::verify(&args.program.to_spec()?, &args.input.to_spec(), &args.output)?;
    display::note(format_args!("{} matches the reference", args.output));
    display::result(json!({
        "vertices": verified.vertices,
        "edges": verified.edges,
        "worst_relative_error": verified.worst_relative_error,
    }))
}
