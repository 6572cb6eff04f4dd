//! A client of a round: its graphs, its jobs without faults, and then the same jobs on the cluster.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::plan::{Input, PlannedJob};
use crate::support::network_rig::{Job, Order, Place};
use crate::support::promises::{CleanRun, Record};
use crate::support::{graphs, own_programs};

/// In a planned question, each of these stands for another vertex with an out-edge.
pub const VERTEX: &str = "VERTEX";
/// Stands for the output of another PageRank on the same graph.
pub const EARLIER_RANKS: &str = "EARLIER_RANKS";

/// A job that is ready to be submitted.
pub struct Errand {
    pub order: Order,
    pub clean: Option<CleanRun>,
    must_keep_bits: bool,
}

#[derive(Clone)]
struct EdgeFiles {
    url: String,
    /// The generator's choice, and then some vertices with out-edges.
    sources: Vec<String>,
}

/// Makes the graphs, and runs each job once without faults. That is always on edge files, so that the
/// answer from a prepared graph is compared with one that owes it nothing.
pub fn rehearse(place: &Place, most_threads: u32, jobs: &[PlannedJob]) -> Vec<Errand> {
    let mut prepared = None::<(EdgeFiles, String)>;
    let rehearse = |job: &PlannedJob| {
        let PlannedJob { input, order, sources, .. } = job;
        let url = place.url(&format!("edges-{}", order.id));
        let (files, input_url) = match input {
            Input::Generated(graph) => (generate(place, graph, &url), url),
            Input::Forest { ids, edges } => {
                place.site.store(&url).put("edges.tsv", graphs::random(*ids, *edges).tsv().into()).unwrap();
                (EdgeFiles { url: url.clone(), sources: Vec::new() }, url)
            }
            Input::Prepared => prepared.clone().unwrap(),
        };
        let sources: String = files.sources[..*sources].iter().map(|id| format!(" --source {id}")).collect();
        let question = make_ready(place, order, &files);
        let on =
            |url: &str| Order { question: format!("{question}{sources} --input {url}"), ..order.clone() };
        let clean = (!order.prepares()).then(|| on(&files.url).run_clean(place));
        if order.prepares() {
            prepared = Some((files, place.url(&order.output)));
        }
        Errand { order: on(&input_url), clean, must_keep_bits: job.must_keep_bits(most_threads) }
    };
    jobs.iter().map(rehearse).collect()
}

/// Makes the library and the initial values that an order needs, and fills in its question.
fn make_ready(place: &Place, order: &Order, files: &EdgeFiles) -> String {
    let (site, ranks) = (&place.site, place.url(&format!("ranks-{}", order.id)));
    if let Some(example) = order.program().strip_suffix(".so") {
        own_programs::compile_example(site, example);
    }
    if order.question.contains(EARLIER_RANKS) {
        let question = format!("pagerank --personalise {} --input {}", files.sources[0], files.url);
        site.lockstep(&format!("run {question} --output {ranks} --workers 2 --threads 1")).succeeded();
    }
    let question = order.question.replace(EARLIER_RANKS, &ranks);
    files.sources.iter().rev().fold(question, |question, id| question.replacen(VERTEX, id, 1))
}

fn generate(place: &Place, graph: &str, url: &str) -> EdgeFiles {
    let made: serde_json::Value = place.site.lockstep(&format!("generate {graph} --output {url}")).json();
    let folder = place.site.store(url);
    let file = folder.list("").unwrap().into_iter().max_by_key(|file| file.bytes).unwrap();
    let text = String::from_utf8(folder.get(&file.path).unwrap().into()).unwrap();
    let lines = text.lines().step_by(text.lines().count() / 5).skip(1);
    let others = lines.map(|line| line.split('\t').next().unwrap().to_owned());
    EdgeFiles { url: url.into(), sources: [made["source"].to_string()].into_iter().chain(others).collect() }
}

/// Also returns the jobs whose outputs are still being watched, each with the place of its record.
pub fn run(place: &Arc<Place>, errands: Vec<Errand>) -> (Vec<Record>, Vec<(usize, Job)>) {
    let (mut records, mut by_output) = (Vec::new(), BTreeMap::<String, (usize, Job)>::new());
    for Errand { order, clean, must_keep_bits } in errands {
        let output = order.output.clone();
        if let Some((index, job)) = by_output.remove(&output) {
            job.update(&mut records[index]);
            job.empty_output();
        }
        let mut job = Job::submit(place, order);
        records.push(Record { clean, must_keep_bits, ..job.record() });
        by_output.insert(output, (records.len() - 1, job));
    }
    (records, by_output.into_values().collect())
}
