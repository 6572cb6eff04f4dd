//! `demo`: the whole of Lockstep in a few seconds, leaving nothing behind.

use anyhow::Result;
use indicatif::HumanCount;
use lockstep_formats::{Files, RowOrder};
use lockstep_generate::{Base, GraphSpec, Kind, Recipe};
use lockstep_node::Submission;
use lockstep_protocol::{InputSpec, JobSpec, OutputFormat, ProgramSpec};

use crate::args::ResourceArgs;
use crate::commands::job;
use crate::commands::run::Runner;
use crate::display;
use crate::local::ClusterPlan;

const WORKERS: u32 = 4;
const TOP_PAGES: usize = 10;
const CRAWL: GraphSpec = GraphSpec::new(Kind::Web, 18);

pub fn demo() -> Result<()> {
    let mut runner = Runner::start(ClusterPlan {
        store_url: None,
        workers: WORKERS,
        resources: ResourceArgs::default(),
        coordinator_options: Vec::new(),
        only_job: None,
        is_resumable: false,
        quiet: true,
    })?;
    let input = InputSpec { edges: runner.cluster.temporary_url("links"), ..InputSpec::default() };
    let output = runner.cluster.temporary_url("ranks");
    let spec =
        JobSpec { workers: Some(WORKERS), ..JobSpec::new(ProgramSpec::named("pagerank"), input, output) };

    let files = Files {
        count: WORKERS,
        format: OutputFormat::Tsv,
        share: None,
        order: RowOrder::Natural,
        is_uneven: false,
        vertices_url: None,
    };
    let links = lockstep_formats::export(&Recipe::new(Base::Generated(CRAWL), 1)?, &spec.input.edges, files)?;
    display::note(format_args!("Ranking a made-up web of {} links on {WORKERS} workers.", HumanCount(links)));
    job::conclude(&runner.run(Submission::new(None, spec.clone())), None)?;
    lockstep_reference::verify(&spec.program, &spec.input, &spec.output, None)?;
    display::note("Every rank matches a single-machine reference run. The top pages:\n");

    display::result(top_pages(&spec.output)?)?;
    display::note("\nNow rank your own edges: lockstep run pagerank --input links.tsv --output ranks/");
    Ok(())
}

fn top_pages(output_url: &str) -> Result<String> {
    let output = lockstep_reference::read_output(output_url)?;
    let mut pages: Vec<(u64, f64)> = output.ids.into_iter().zip(output.values.into_floats()).collect();
    pages.sort_by(|(_, one), (_, other)| other.total_cmp(one));
    let rows = pages.iter().take(TOP_PAGES).map(|(page, rank)| format!("{page}\t{rank:.6}"));
    Ok(display::table("PAGE\tRANK", rows))
}
