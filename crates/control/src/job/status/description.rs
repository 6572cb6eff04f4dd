//! The part of a job's status that says what was asked for. It comes from the spec, so no tally repeats it.

use std::collections::BTreeMap;
use std::fmt::Debug;

use lockstep_protocol::OptionValue::{self, Count, Flag, Text};
use lockstep_protocol::{IdTable, Ids, InputSpec, JobSpec, JobStatus};
use lockstep_store::mask_credentials;

/// The value of a parameter is hidden if its name, without dashes and underscores, ends in one of these.
const SECRET_NAMES: [&str; 8] =
    ["secret", "password", "token", "credential", "credentials", "apikey", "accesskey", "secretkey"];

/// Fills in the program, the input, the output and the options, with credentials masked.
pub fn describe(spec: &JobSpec, mut status: JobStatus) -> JobStatus {
    // These may name a file by a URL from the spec, or by a name that a stranger has chosen.
    let files = status.reading.columns.iter_mut().map(|column| &mut column.file);
    for text in files.chain(&mut status.reading.warnings).chain(&mut status.reason) {
        *text = lockstep_protocol::printable(&mask_credentials(text));
    }
    JobStatus {
        program: spec.program.name.clone(),
        compiled: !spec.program.is_interpreted(),
        input: Vec::from_iter(spec.input.edge_urls().map(|url| mask_credentials(url))).join(", "),
        output: mask_credentials(&spec.output),
        options: options(spec),
        ..status
    }
}

/// The patterns name every field, so that a new option cannot be forgotten here.
fn options(spec: &JobSpec) -> BTreeMap<String, Option<OptionValue>> {
    let JobSpec {
        program,
        input:
            InputSpec {
                edges: _,
                more_edges: _,
                vertices,
                initial: _,
                labels: _,
                seeds: _,
                skips_missing_seeds,
                targets: _,
                pairs: _,
                undirected,
                columns,
                vertex_column,
                initial_columns,
                min_weight,
                delimiter,
                quotes,
                header,
                ids,
                are_ids_inferred: _,
                ignores_direction: _,
                within,
                without,
                reverse,
                distinct,
            },
        output: _,
        output_format,
        workers,
        min_workers,
        checkpoint_every,
        combine,
        strict,
        exchange,
        compress,
        repeatable,
        vertex_timeout,
        max_supersteps,
        priority,
        checkup: _,
        prepare: _,
    } = spec;
    let word = |variant: &dyn Debug| Text(format!("{variant:?}").to_lowercase());
    let list = |names: &[String]| (!names.is_empty()).then(|| Text(names.join(",")));
    let url = |table: &Option<IdTable>| table.as_ref().map(|it| Text(mask_credentials(&it.url)));
    let column = |table: &Option<IdTable>| list(&table.as_ref()?.columns);
    // These are shown only if they are given, so a program's parameter of such a name keeps it.
    let of_subgraph = [
        ("within", url(within)),
        ("within_column", column(within)),
        ("without", url(without)),
        ("without_column", column(without)),
        ("reverse", reverse.then_some(Flag(true))),
        ("distinct", distinct.then_some(Flag(true))),
    ];
    let of_job = [
        ("vertices", vertices.as_deref().map(mask_credentials).map(Text)),
        ("undirected", Some(Flag(*undirected))),
        ("columns", list(columns)),
        ("vertex_column", vertex_column.clone().map(Text)),
        ("initial_columns", list(initial_columns)),
        ("min_weight", min_weight.map(|it| Text(it.to_string()))),
        ("delimiter", delimiter.map(|it| Text(it.to_string()))),
        ("quotes", quotes.map(Flag)),
        ("header", header.map(Flag)),
        ("ids", Some(word(ids))),
        ("output_format", Some(word(output_format))),
        ("workers", workers.map(|count| Count(count.into()))),
        ("min_workers", min_workers.map(|count| Count(count.into()))),
        ("checkpoint_every", checkpoint_every.map(Count)),
        ("no_combiner", Some(Flag(!combine))),
        ("strict", Some(Flag(*strict))),
        ("exchange", exchange.map(|exchange| word(&exchange))),
        ("compress", Some(word(compress))),
        ("repeatable", Some(Flag(*repeatable))),
        ("max_supersteps", max_supersteps.map(Count)),
        ("priority", (*priority != 0).then(|| Text(priority.to_string()))),
        ("missing_seeds", skips_missing_seeds.then(|| Text("skip".into()))),
        ("vertex_timeout", vertex_timeout.map(|timeout| Text(format!("{}s", timeout.as_secs_f64())))),
    ];
    let all = of_job.into_iter().chain(of_subgraph.into_iter().filter(|(_, value)| value.is_some()));
    let mut options = BTreeMap::from_iter(all.map(|(name, value)| (name.to_owned(), value)));
    for (name, text) in &program.parameters {
        let key = if options.contains_key(name) { format!("param.{name}") } else { name.clone() };
        options.insert(key, Some(Text(shown_parameter(name, text))));
    }
    options
}

/// Only the program knows a parameter's type, so its value stays text.
fn shown_parameter(name: &str, text: &str) -> String {
    let name = name.to_lowercase().replace(['-', '_'], "");
    if SECRET_NAMES.iter().any(|secret| name.ends_with(secret)) {
        return "***".to_owned();
    }
    mask_credentials(&text.replace(Ids::String.separator(), ","))
}
