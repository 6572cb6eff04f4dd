//! Reading an input as a job does, and the targets for WebGraph's format and for `generated:` URLs.

use std::fs;
use std::ops::ControlFlow;

use lockstep_formats::{Batch, Listing, Reader, Weights};
use lockstep_generate::{Base, Recipe};
use lockstep_protocol::{Ids, InputSpec};
use tempfile::TempDir;
use webgraph::graphs::bvgraph::CompFlags;
use xxhash_rust::xxh3::xxh3_64;

use crate::Seeds;
use crate::pieces::{join, split};

/// A few bytes can rightly stand for very many rows. Reading stops after this many.
const MOST_ROWS: usize = 20_000;
const WEBGRAPH_FILES: [&str; 3] = ["crawl.properties", "crawl.graph", "crawl.offsets"];

pub struct Folder(TempDir);

impl Folder {
    pub fn new() -> Folder {
        Folder(tempfile::tempdir().unwrap())
    }

    pub fn url(&self, name: &str) -> String {
        self.0.path().join(name).to_str().unwrap().to_owned()
    }

    pub fn input(&self, name: &str) -> InputSpec {
        InputSpec { edges: self.url(name), ..InputSpec::default() }
    }

    pub fn write(&self, name: &str, bytes: &[u8]) -> InputSpec {
        fs::write(self.url(name), bytes).unwrap();
        self.input(name)
    }
}

#[derive(Debug, Default, PartialEq)]
pub struct Graph {
    /// A string id is given as its hash.
    pub edges: Vec<(u64, u64, f64)>,
    pub vertices: Vec<u64>,
}

impl Graph {
    pub fn is_cut_short(&self) -> bool {
        self.edges.len() + self.vertices.len() >= MOST_ROWS
    }

    fn add(&mut self, batch: Batch<'_>) -> ControlFlow<()> {
        match batch {
            Batch::Vertices(ids) => self.vertices.extend(ids),
            Batch::Edges { sources, targets, weights } => {
                assert!(targets.len() == sources.len() && [0, sources.len()].contains(&weights.len()));
                let weight = |row| weights.get(row).copied().unwrap_or(1.0);
                self.edges.extend((0..sources.len()).map(|row| (sources[row], targets[row], weight(row))));
            }
        }
        if self.is_cut_short() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    }
}

fn read_in_splits(listing: &Listing, input: &InputSpec, weights: Weights, splits: usize) -> Option<Graph> {
    let (reader, mut graph) = (Reader::new(listing, input, weights).ok()?, Graph::default());
    for split in listing.splits(splits) {
        let sink = &mut |batch: Batch<'_>| graph.add(batch);
        match input.ids {
            Ids::String | Ids::Binary => {
                reader.read_strings(&split, &|id| xxh3_64(id.as_bytes()), sink).ok()?
            }
            _ => reader.read(&split, sink).ok()?,
        }
        if graph.is_cut_short() {
            return Some(graph);
        }
    }
    graph.vertices.sort_unstable();
    listing.check_edge_count(graph.edges.len() as u64).ok().map(|()| graph)
}

/// Reads it whole and in several splits. Either may refuse it, but if both take it they must agree.
pub fn read_all(input: &InputSpec, weights: Weights) -> Option<Graph> {
    let listing = Listing::list(input).ok()?;
    assert_eq!(Listing::from_bytes(&listing.to_bytes()).ok().as_ref(), Some(&listing));
    listing.estimated_edges();
    let [whole, in_splits] = [1, 3].map(|splits| read_in_splits(&listing, input, weights, splits));
    let (whole, in_splits) = whole.zip(in_splits)?;
    assert!(whole.is_cut_short() || whole == in_splits, "the graph depends on the splits");
    Some(whole)
}

pub fn webgraph_seeds() -> Seeds {
    let mut seeds = Seeds::new();
    for (nodes, compression_window) in [(30, 7), (30, 0), (200, 2)] {
        let (folder, flags) = (Folder::new(), CompFlags { compression_window, ..CompFlags::default() });
        let edges = lockstep_testkit::crawl_edges(nodes);
        lockstep_testkit::write_bvgraph(folder.url("crawl").as_ref(), nodes, &edges, flags);
        let files = WEBGRAPH_FILES.map(|name| fs::read(folder.url(name)).unwrap());
        seeds.extend([join(&files), join(&files[..2])]);
    }
    seeds
}

/// Each piece is one of the graph's files.
pub fn webgraph(input: &[u8]) -> Option<()> {
    let folder = Folder::new();
    for (name, bytes) in WEBGRAPH_FILES.into_iter().zip(split(input)) {
        folder.write(name, bytes);
    }
    read_all(&folder.input("crawl.graph"), Weights::Ignored).map(drop)
}

pub fn generated_seeds() -> Seeds {
    let urls = [
        "web?scale=8&directory-links=9",
        "power-law?scale=6&ids=scrambled&copies=3",
        "road?side=9&weights=spread&one-way=20",
        "road?scale=6&weights=fractional",
        "chain?length=99",
        "files?scale=24&copies=17&base=links",
    ];
    let spelled_out = |url| Recipe::from_url(&format!("generated:{url}")).unwrap().unwrap().to_string();
    urls.map(|url| spelled_out(url).into_bytes()).into()
}

pub fn generated(input: &[u8]) -> Option<()> {
    let url = str::from_utf8(input).ok()?;
    let recipe = Recipe::from_url(url).ok()??;
    assert_eq!(Recipe::from_url(&recipe.to_string()).ok().flatten().as_ref(), Some(&recipe));
    recipe.positions();
    if matches!(recipe.base(), Base::Files { .. }) {
        // It names a place on this machine, or on the network, that is not the fuzzer's to read.
        return Some(());
    }
    let input = InputSpec { edges: url.into(), ..InputSpec::default() };
    let listing = Listing::list(&input).unwrap();
    listing.splits(3);
    // One vertex of a large graph can rightly have billions of edges.
    if listing.estimated_edges() <= 1 << 16 {
        read_all(&input, Weights::Any).expect("a recipe that is accepted gives a graph");
    }
    Some(())
}
