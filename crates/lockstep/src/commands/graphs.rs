//! `generate`, `verify` and `verify-shares`. Each prints what it found as one line of JSON.

use std::fs;

use anyhow::{Context, Result};
use lockstep_formats::{Files, Listing, RowOrder};
use lockstep_reference::{ShareSummary, combine_shares, verify_by_conditions, verify_share};
use serde_json::json;

use crate::args::{GenerateArgs, UsageError, VerifyArgs, VerifySharesArgs};
use crate::choice::ChosenProgram;
use crate::{display, own_build};

const VERTICES_PER_FILE: u64 = 1 << 18;

pub fn generate(args: GenerateArgs) -> Result<()> {
    args.fstab.apply();
    for folder in [&args.output].into_iter().chain(&args.vertices_output) {
        lockstep_node::check_folder_mounted("output", folder).map_err(anyhow::Error::msg)?;
    }
    let recipe = args.to_recipe()?;
    let count = args.files.unwrap_or(recipe.positions().div_ceil(VERTICES_PER_FILE).try_into()?);
    let files = Files {
        count,
        format: args.format,
        share: args.share,
        order: if args.shuffle { RowOrder::Shuffled } else { args.order },
        is_uneven: args.uneven,
        vertices_url: args.vertices_output.as_deref(),
    };
    let edges = lockstep_formats::export(&recipe, &args.output, files)?;
    let source = recipe.graph().map(|graph| recipe.final_id(graph.source()));
    display::result(json!({ "edges": edges, "files": count, "source": source, "input": recipe.to_string() }))
}

pub fn verify(args: VerifyArgs) -> Result<()> {
    let ids = args.input.find_ids();
    let ChosenProgram { spec: mut program, usage, .. } = args.program.choose_builtin(ids)?;
    let input = args.input.to_spec_for(ids, &mut program, &usage)?;
    if args.by_conditions && program.name != "sssp" {
        return Err(UsageError("--by-conditions is for sssp alone".into()).into());
    }
    let reading = Listing::list(&input)?.reading();
    reading.sentences().iter().for_each(display::note);
    // Another build may read the input otherwise, or compute another answer.
    let cache = args.cache.map(|url| format!("{url}/{}", own_build::of_command()));
    if let Some(share) = args.share {
        let summary = verify_share(&program, &input, &args.output, cache.as_deref(), share)?;
        display::note("this share matches the reference; give all summaries to `lockstep verify-shares`");
        return display::result(serde_json::to_value(summary)?);
    }
    let (verified, verdict) = if args.by_conditions {
        (verify_by_conditions(&program, &input, &args.output)?, "meets the conditions of shortest paths")
    } else {
        (
            lockstep_reference::verify(&program, &input, &args.output, cache.as_deref())?,
            "matches the reference",
        )
    };
    display::note(format_args!("{} {verdict}", args.output));
    display::result(json!({
        "vertices": verified.vertices,
        "edges": verified.edges,
        "worst_relative_error": verified.worst_relative_error,
        "reading": reading,
    }))
}

pub fn verify_shares(args: VerifySharesArgs) -> Result<()> {
    let mut summaries = Vec::new();
    for path in &args.summaries {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        for summary in serde_json::Deserializer::from_str(&text).into_iter::<ShareSummary>() {
            let complaint = || format!("{} is not what `lockstep verify --share` prints", path.display());
            summaries.push(summary.with_context(complaint)?);
        }
    }
    let verified = combine_shares(&summaries)?;
    display::note("the whole output matches the reference");
    display::result(json!({
        "vertices": verified.vertices,
        "edges": verified.edges,
        "worst_relative_error": verified.worst_relative_error,
        "shares": summaries.len(),
    }))
}
