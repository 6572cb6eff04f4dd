//! Finds the routes of a table of pairs in a graph that is divided among the members, by one search after another.
//!
//! A search is ordinary supersteps of [`PairSearch`]. Between those, the members tell each other how far its targets are. Once
//! it has come to rest they trace its paths, and start the next. Values carry their search, so nothing is cleared between two.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64};

use lockstep_net::Mesh;
use lockstep_program::{
    Declarations, Delivery, Fold, Master, Messages, Metric, NamedColumn, Output, Parameters, Program, Routes,
    Rows, Signedness, Vertex, VertexId, Weights, record, reserve_memory,
};

use super::answers::{Answer, Answers};
use super::query::{End, Query};
use crate::erased::start_supersteps;
use crate::supersteps::{Engine, Supersteps};
use crate::{Computation, Plan, Result, Settings, Step, parallel_map};

/// A vertex of the traced tree takes this much in the map and in frames.
const TRACED_BYTES: usize = 96;

record! {
    /// The end of a path. Labels are compared field by field, which is the order of `sssp --predecessors`.
    #[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
    pub struct Label {
        distance: f64,
        /// The edges since the distance last grew. Counting them keeps predecessors off cycles of no weight.
        level_edges: u64,
        /// This is a sort key.
        predecessor: u64,
    }
}

record! {
    #[derive(Clone, Copy, Default)]
    pub struct Place {
        label: Label,
        /// That of the last search to reach the vertex, counted from 1.
        search: u32,
        is_waiting: bool,
    }
}

impl Fold for Label {
    type Item = Label;

    #[inline]
    fn identity() -> Label {
        Label { distance: f64::INFINITY, level_edges: 0, predecessor: 0 }
    }

    #[inline]
    fn fold(into: &mut Label, label: Label) {
        *into = if label < *into { label } else { *into };
    }
}

impl Output for Place {
    fn columns(places: &[Self]) -> Vec<NamedColumn> {
        f64::columns(&Vec::from_iter(places.iter().map(|place| place.label.distance)))
    }
}

/// `sssp` and `bfs` with `--pairs`. It runs only within a [`Routing`](super::Routing), which sets what it is to search.
pub struct PairSearch {
    routes: Routes,
    ids: Signedness,
    /// They ascend as the user's ids do, and each stays awake until its search begins.
    sources: Arc<[VertexId]>,
    /// These change only between supersteps. The search is counted from 1.
    search: AtomicU32,
    limit_bits: AtomicU64,
    is_at_rest: AtomicBool,
}

impl PairSearch {
    pub(super) fn from_sources(routes: Routes, ids: Signedness, sources: Arc<[VertexId]>) -> PairSearch {
        let (search, limit_bits, is_at_rest) = Default::default();
        PairSearch { routes, ids, sources, search, limit_bits, is_at_rest }
    }

    #[inline]
    fn known(&self, place: &Place) -> Label {
        if place.search == self.search.load(Relaxed) { place.label } else { Label::identity() }
    }

    #[inline]
    fn along(&self, label: Label, weight: f64) -> Label {
        let distance = label.distance + weight;
        let is_level = self.routes.has_paths && distance == label.distance;
        Label { distance, level_edges: if is_level { label.level_edges + 1 } else { 0 }, ..label }
    }
}

impl Program for PairSearch {
    type Value = Place;
    type Message = Label;
    type Combiner = Label;
    type Aggregator = ();

    const WEIGHTS: Weights = Weights::NonNegative;
    const DELIVERY: Delivery = Delivery::AnyOrder;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        if !parameters.has_pairs() {
            return Err(
                "--paths needs --pairs; for a tree of paths from --source, give --predecessors".into()
            );
        }
        let has_paths = parameters.optional("paths")?.unwrap_or(false);
        let routes = Routes { metric: Metric::new(parameters)?, named_sources: Vec::new(), has_paths };
        Ok(PairSearch::from_sources(routes, parameters.signedness(), Arc::default()))
    }

    #[inline]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (mut label, search) = (messages.combined(), self.search.load(Relaxed));
        if vertex.superstep() == 0 {
            let key = self.ids.sort_key(vertex.id());
            vertex.value.is_waiting =
                self.sources.binary_search_by_key(&key, |&id| self.ids.sort_key(id)).is_ok();
        }
        if vertex.value.is_waiting && self.sources[search as usize - 1] == vertex.id() {
            (label, vertex.value.is_waiting) = (Label::default(), false);
        }
        if !self.is_superseded(&label, vertex.value) {
            let known = self.known(vertex.value);
            // A better predecessor alone changes nothing for the neighbours.
            if (label.distance, label.level_edges) < (known.distance, known.level_edges) {
                let predecessor = if self.routes.has_paths { self.ids.sort_key(vertex.id()) } else { 0 };
                let leaving = Label { predecessor, ..label };
                // The engine calls no `along_edge` where weights are ignored.
                let counts_hops = self.routes.metric.counts_hops;
                vertex.send_to_neighbours(if counts_hops { self.along(leaving, 1.0) } else { leaving });
            }
            (vertex.value.label, vertex.value.search) = (label, search);
        }
        if !vertex.value.is_waiting {
            vertex.vote_to_halt();
        }
    }

    fn master(&self, master: &mut Master<Self>) {
        self.is_at_rest.store(!master.has_messages(), Relaxed);
    }

    #[inline]
    fn along_edge(&self, label: Label, weight: f64) -> Label {
        if self.routes.metric.counts_hops { label } else { self.along(label, weight) }
    }

    #[inline]
    fn priority(&self, label: &Label) -> f64 {
        label.distance
    }

    #[inline]
    fn is_superseded(&self, label: &Label, place: &Place) -> bool {
        *label >= self.known(place) || label.distance > f64::from_bits(self.limit_bits.load(Relaxed))
    }

    fn declarations(&self) -> Declarations {
        Declarations { weights: self.routes.metric.weights(), ..Declarations::of::<Self>() }
    }

    /// Tracing takes an index of the vertices by their ids.
    fn heap_bytes(&self) -> (usize, usize) {
        (usize::from(self.routes.has_paths) * size_of::<u32>(), 0)
    }

    /// The rows come from the answers, so this only shows their columns.
    fn rows(&self, _: &[Place], (): &()) -> Rows {
        Answers::default().results(0..0, &self.routes, &[])
    }

    fn id_columns(&self) -> Vec<&'static str> {
        ["source"].into_iter().chain(self.routes.has_paths.then_some("path")).collect()
    }

    fn routes(&self) -> Option<Routes> {
        Some(self.routes.clone())
    }
}

pub(super) struct Divided {
    program: Arc<PairSearch>,
    pub supersteps: Supersteps<PairSearch, dyn Engine<PairSearch>>,
    /// If paths are asked for, these are the vertices of each shard in the order of their ids.
    by_id: Vec<Vec<u32>>,
    /// No target of the present search is farther.
    horizon: f64,
}

impl Divided {
    pub fn new(program: Arc<PairSearch>, plan: Arc<Plan>, settings: Settings) -> Result<Divided> {
        let by_id = parallel_map(plan.shards.iter().filter(|_| program.routes.has_paths), |(), shard| {
            let mut vertices = Vec::from_iter(0..shard.ids.len() as u32);
            vertices.sort_unstable_by_key(|&vertex| shard.original_ids().get(vertex as usize));
            Ok(vertices)
        })?;
        let supersteps = start_supersteps(program.clone(), plan, settings)?;
        Ok(Divided { program, supersteps, by_id, horizon: f64::INFINITY })
    }

    /// Sets the `search` that the vertices' labels and messages belong to.
    pub fn turn_to(&self, search: usize) {
        let limit = self.horizon.min(self.program.routes.metric.max_distance).min(f64::MAX);
        self.program.search.store(search as u32 + 1, Relaxed);
        self.program.limit_bits.store(limit.to_bits(), Relaxed);
    }

    /// Runs a superstep of the `search`. Returns whether that has ended, in which case its answers have gone to `add`.
    pub fn step(
        &mut self,
        mesh: &Mesh,
        (query, search): (&Query, usize),
        vote: &dyn Fn() -> bool,
        mut add: impl FnMut(usize, Answer, Box<[VertexId]>),
    ) -> Result<(Step, bool)> {
        self.turn_to(search);
        let step = self.supersteps.step(mesh, vote)?;
        let Some(source) = query.sources.get(search) else { return Ok((step, false)) };
        let plan = &*self.supersteps.plan;
        let with_label = |&end: &End| {
            let shard = plan.shard_index(end.partition)?;
            Some((shard, end, self.label_at(shard, end.vertex)))
        };
        let targets = query.targets_of(search).expect("pairs have targets").iter().filter_map(with_label);
        if !self.program.is_at_rest.load(Relaxed) {
            let farthest = targets.map(|it| it.2.distance).fold(0.0, f64::max);
            self.horizon = mesh.all_reduce(farthest, f64::max)?;
            return Ok((step, false));
        }
        let targets = targets.filter(|it| it.2.distance <= self.program.routes.metric.max_distance);
        let has_path = |label: &Label| self.program.routes.has_paths && label.distance.is_finite();
        let tree = match self.program.routes.has_paths {
            true => {
                self.trace(mesh, source.id, targets.clone().filter(|it| has_path(&it.2)).map(|it| it.1.id))?
            }
            false => BTreeMap::new(),
        };
        for (shard, End { vertex, id, .. }, label) in targets {
            let last = Some(id).filter(|_| has_path(&label));
            let mut path = Box::from_iter(std::iter::successors(last, |id| tree.get(id).copied()));
            path.reverse();
            add(shard, Answer { vertex, search: search as u32, distance: label.distance }, path);
        }
        self.horizon = f64::INFINITY;
        Ok((step, true))
    }

    fn label_at(&self, shard: usize, vertex: u32) -> Label {
        self.program.known(&self.supersteps.engine.values(shard)[vertex as usize])
    }

    /// Returns the predecessor of each vertex on the paths to all members' `targets`, apart from the `source`. In each round
    /// a member follows the paths for as long as they stay with it.
    fn trace(
        &self,
        mesh: &Mesh,
        source: VertexId,
        targets: impl Iterator<Item = VertexId>,
    ) -> Result<BTreeMap<VertexId, VertexId>> {
        let (mut tree, mut open) = (BTreeMap::new(), BTreeSet::from_iter(targets));
        loop {
            let (mut links, mut shard) = (Vec::new(), 0);
            for mut id in open {
                while id != source
                    && !tree.contains_key(&id)
                    && let Some(vertex) = self.find(id, &mut shard)
                {
                    let predecessor = self.program.ids.sort_key(self.label_at(shard, vertex).predecessor);
                    reserve_memory(TRACED_BYTES);
                    tree.insert(id, predecessor);
                    links.push((std::mem::replace(&mut id, predecessor), predecessor));
                }
            }
            let links = mesh.all_gather(links)?.concat();
            reserve_memory(links.len() * TRACED_BYTES);
            tree.extend(links.iter().copied());
            open = links
                .iter()
                .map(|link| link.1)
                .filter(|id| *id != source && !tree.contains_key(id))
                .collect();
            if open.is_empty() {
                return Ok(tree);
            }
        }
    }

    /// Returns this member's vertex with this `id`, if it has one, and sets its `shard`. That is where the look begins.
    fn find(&self, id: VertexId, shard: &mut usize) -> Option<u32> {
        let (shards, first) = (&self.supersteps.plan.shards, *shard);
        (first..shards.len()).chain(0..first).find_map(|nth| {
            let (ids, by_id) = (shards[nth].original_ids(), &self.by_id[nth]);
            let place = by_id.binary_search_by_key(&id, |&vertex| ids.get(vertex as usize)).ok()?;
            *shard = nth;
            Some(by_id[place])
        })
    }
}
