//! A graph whose vertices are in memory, and whose edges are read from the input for each pass.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use lockstep_formats::{Batch, IdType, Listing, Reader, Split, Weights};
use lockstep_protocol::InputSpec;
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::Error;
use crate::dictionary::Dictionary;
use crate::subgraph::Subgraph;
use crate::vertices::{IdSet, Vertices};

const SPLITS_PER_THREAD: usize = 8;
const HELD_EDGES_AT_ONCE: usize = 1 << 13;
/// A thread hands over the ids that it has found when they fill this many words.
const MOST_PRIVATE_WORDS: usize = 1 << 19;

/// Between indices.
#[derive(Clone, Copy)]
pub(crate) struct Edge {
    pub source: usize,
    pub target: usize,
    pub weight: f64,
}

pub(crate) struct Graph {
    pub vertices: Vertices,
    pub id_type: IdType,
    /// Those that a [scan](Self::scan) gives.
    pub edges: u64,
    pub is_weighted: bool,
    undirected: bool,
    reverse: bool,
    /// With `--distinct` the edges are held here, and not read again.
    held: Option<Vec<Edge>>,
    subgraph: Subgraph<u64>,
    reader: NumberReader,
    splits: Vec<Split>,
}

/// Gives numbers, whatever the input's ids are.
struct NumberReader {
    reader: Reader,
    dictionary: Option<Dictionary>,
    /// If so, its edges are between the strings' numbers already.
    is_prepared: bool,
}

impl NumberReader {
    fn spell(&self, id: u64) -> String {
        let string = self.dictionary.as_ref().and_then(|it| it.string_of(id));
        string.map_or_else(|| self.reader.spell(id), |it| format!("{it:?}"))
    }

    fn read(
        &self,
        split: &Split,
        sink: &mut dyn FnMut(Batch) -> ControlFlow<()>,
    ) -> lockstep_formats::Result<()> {
        match self.dictionary.as_ref().filter(|_| !self.is_prepared) {
            None => self.reader.read(split, sink),
            Some(dictionary) => self.reader.read_strings(split, &|id| dictionary.number_of(id), sink),
        }
    }
}

impl Graph {
    /// Takes one pass, to find the vertices.
    pub fn read(input: &InputSpec, weights: Weights) -> Result<Graph, Error> {
        let listing = Listing::list(input)?;
        let reader = NumberReader {
            reader: Reader::new(&listing, input, weights)?.deferring_weights(),
            dictionary: Dictionary::read(input)?,
            is_prepared: listing.prepared_folder().is_some(),
        };
        let splits = listing.splits(SPLITS_PER_THREAD * rayon::current_num_threads());
        let undirected = input.undirected || listing.prepared_graph().is_some_and(|it| it.is_undirected);
        let (ids, subgraph) = (Mutex::new(IdSet::default()), Subgraph::of_numbers(&listing, input)?);
        let edges: u64 =
            splits.par_iter().map(|split| find_ids(&reader, split, &subgraph, &ids)).sum::<Result<_, _>>()?;
        listing.check_edge_count(edges)?;
        let id_type = reader.reader.ids_seen().decide()?;
        let mut graph = Graph {
            vertices: ids.into_inner().into_vertices(id_type.signedness()),
            id_type,
            edges: edges << u32::from(undirected),
            is_weighted: weights != Weights::Ignored,
            undirected,
            reverse: input.reverse,
            held: None,
            subgraph,
            reader,
            splits,
        };
        if listing.is_distinct(input) {
            graph.hold_distinct_edges()?;
        } else if input.removes_vertices() {
            let edges = AtomicU64::new(0);
            graph.scan(|some| _ = edges.fetch_add(some.len() as u64, Relaxed))?;
            graph.edges = edges.into_inner();
        }
        Ok(graph)
    }

    fn hold_distinct_edges(&mut self) -> Result<(), Error> {
        let all = Mutex::new(Vec::new());
        self.scan(|some| all.lock().extend_from_slice(some))?;
        let (mut all, ends) = (all.into_inner(), |edge: &Edge| (edge.source, edge.target));
        all.par_sort_unstable_by(|a, b| ends(a).cmp(&ends(b)).then(a.weight.total_cmp(&b.weight)));
        all.dedup_by_key(|edge| ends(edge));
        (self.edges, self.held) = (all.len() as u64, Some(all));
        Ok(())
    }

    pub fn dictionary(&self) -> Option<&Dictionary> {
        self.reader.dictionary.as_ref()
    }

    pub fn indices_of_sources(&self, sources: &BTreeSet<i128>) -> Result<Vec<usize>, Error> {
        let unknown = |id| Error::BadProgram(format!("the source {id} is not a vertex of the input"));
        let index_of = |id| self.vertices.index_of(self.vertices.signedness.id(id)?);
        sources.iter().map(|&id| index_of(id).ok_or_else(|| unknown(id))).collect()
    }

    /// Hands every edge to `visit` once, some thousands at a time, from all threads and in no order.
    pub fn scan(&self, visit: impl Fn(&[Edge]) + Sync) -> Result<(), Error> {
        if let Some(held) = &self.held {
            held.par_chunks(HELD_EDGES_AT_ONCE).for_each(&visit);
            return Ok(());
        }
        let index = |id| self.vertices.index_of(id).expect("a listing reads the same each time");
        let scan_split = |split| {
            let mut edges = Vec::new();
            self.reader.read(split, &mut |batch| {
                if let Batch::Edges { sources, targets, weights } = batch {
                    edges.clear();
                    let (sources, targets) =
                        if self.reverse { (targets, sources) } else { (sources, targets) };
                    let stays =
                        |&at: &usize| self.subgraph.has(&sources[at]) && self.subgraph.has(&targets[at]);
                    edges.extend((0..sources.len()).filter(stays).map(|at| Edge {
                        source: index(sources[at]),
                        target: index(targets[at]),
                        weight: *weights.get(at).unwrap_or(&1.0),
                    }));
                    visit(&edges);
                    if self.undirected {
                        edges.iter_mut().for_each(|edge| std::mem::swap(&mut edge.source, &mut edge.target));
                        visit(&edges);
                    }
                }
                ControlFlow::Continue(())
            })
        };
        Ok(self.splits.par_iter().with_max_len(1).try_for_each(scan_split)?)
    }
}

/// Adds the ids of a split that are in the `subgraph` to `all`, and counts all its edges.
fn find_ids(
    reader: &NumberReader,
    split: &Split,
    subgraph: &Subgraph<u64>,
    all: &Mutex<IdSet>,
) -> Result<u64, Error> {
    let (mut own, mut edges, mut checked) = (IdSet::default(), 0, Ok(()));
    reader.read(split, &mut |batch| {
        let mut insert = |id: &u64| {
            if subgraph.has(id) {
                own.insert(*id);
            }
        };
        match batch {
            Batch::Edges { sources, targets, weights } => {
                let stays = |at: usize| subgraph.has(&sources[at]) && subgraph.has(&targets[at]);
                let kept =
                    weights.iter().enumerate().map(|(at, &weight)| if stays(at) { weight } else { 1.0 });
                checked = reader
                    .reader
                    .check_weights(split, kept, |at| [sources[at], targets[at]].map(|id| reader.spell(id)));
                edges += sources.len() as u64;
                sources.chunk_by(u64::eq).for_each(|run| insert(&run[0]));
                targets.iter().for_each(insert);
            }
            Batch::Vertices(ids) => ids.iter().for_each(insert),
        }
        if own.words() >= MOST_PRIVATE_WORDS {
            own.drain_into(&mut all.lock());
        }
        if checked.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    checked?;
    own.drain_into(&mut all.lock());
    Ok(edges)
}
