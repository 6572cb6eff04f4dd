//! One thread's search on a [`Replica`]: Dijkstra's algorithm, which can be put aside and taken up again.
//!
//! The queue gives out small batches that are not in order within themselves, so that their edges can be prefetched. A vertex
//! may therefore be improved after it has been scanned, and is then queued again. The labels end as the least ones all the
//! same, by the order of [`Label`](super::divided::Label).

use std::time::Instant;

use lockstep_program::{Signedness, VertexId, reserve_memory};
use memmap2::MmapMut;

use super::query::End;
use super::replica::{Replica, Section};
use crate::cache::prefetch_past;
use crate::settle::queue::{Key, Queue, QueueEntry};
use crate::{Error, Result};

/// The clock is read after so many vertices.
const SCANS_A_LOOK: u64 = 1 << 12;
/// A search notes the vertices that it reaches, up to one in so many. Beyond that it is as quick to clear all.
const NOTED_SHARE: usize = 16;

/// How a vertex was reached: its level edges, and its predecessor.
type Step = [u32; 2];

pub(super) struct Dijkstra {
    /// Each has the inverted bits of a distance. So a greater one is better, and untouched memory stands for unreached vertices.
    nearness: MmapMut,
    /// It is there if paths are asked for.
    steps: Option<MmapMut>,
    reached: Vec<u32>,
    queue: Queue,
    batch: Vec<QueueEntry>,
    /// The queue has been granted memory for so many entries.
    granted_entries: usize,
    source: u32,
    /// No path that is longer matters.
    limit: f64,
    /// So many of the first targets have been reached, and none was farther than this.
    horizon: (usize, f64),
    pub scans: u64,
}

impl Dijkstra {
    /// Returns what it takes on a graph of so many `vertices`. A queue that outgrows its part asks for more.
    pub fn bytes(vertices: u64, has_paths: bool) -> u64 {
        vertices * (size_of::<f64>() + usize::from(has_paths) * size_of::<Step>() + 2) as u64
    }

    pub fn new(vertices: usize, has_paths: bool) -> Result<Dijkstra> {
        let zeros = || {
            MmapMut::map_anon(8 * vertices.max(1))
                .map_err(|error| Error::broken(format!("cannot hold a search's distances: {error}")))
        };
        Ok(Dijkstra {
            nearness: zeros()?,
            steps: has_paths.then(zeros).transpose()?,
            reached: Vec::new(),
            queue: Queue::default(),
            batch: Vec::new(),
            granted_entries: vertices / NOTED_SHARE,
            source: 0,
            limit: 0.0,
            horizon: (0, 0.0),
            scans: 0,
        })
    }

    pub fn begin(&mut self, source: u32, max_distance: f64) {
        let has_noted_all = self.noted().is_some();
        let nearness: &mut [u64] = bytemuck::cast_slice_mut(&mut self.nearness);
        match has_noted_all {
            true => self.reached.iter().for_each(|&vertex| nearness[vertex as usize] = 0),
            false => nearness.fill(0),
        }
        nearness[source as usize] = !0f64.to_bits();
        if let Some(steps) = &mut self.steps {
            bytemuck::cast_slice_mut::<_, Step>(steps)[source as usize] = [0, source];
        }
        self.reached.clear();
        self.reached.push(source);
        self.queue = Queue::default();
        self.queue.push(Key::of(0.0), source);
        (self.source, self.limit, self.horizon) = (source, max_distance.min(f64::MAX), (0, 0.0));
    }

    /// Searches until the `deadline`, and returns whether all `targets` have their distances. Without any, all vertices must.
    pub fn run(
        &mut self,
        graph: &Replica,
        targets: Option<&[End]>,
        ids: Signedness,
        deadline: Instant,
    ) -> bool {
        let (scale, until) = (graph.head.scale, (targets, deadline));
        match graph.head.weight_words {
            0 => self.run_on(graph, until, ids, |[_]| 1.0),
            1 if scale == 0.0 => self.run_on(graph, until, ids, |[_, bits]| f32::from_bits(bits).into()),
            1 => self.run_on(graph, until, ids, |[_, number]| f64::from(number) / scale),
            _ => self.run_on(graph, until, ids, |[_, low, high]| bytemuck::cast([low, high])),
        }
    }

    fn run_on<const WORDS: usize>(
        &mut self,
        graph: &Replica,
        (targets, deadline): (Option<&[End]>, Instant),
        ids: Signedness,
        weight_of: impl Fn([u32; WORDS]) -> f64,
    ) -> bool {
        let bounds: &[u32] = graph.section(Section::Bounds);
        let edges: &[[u32; WORDS]] = graph.section(Section::Edges).as_chunks().0;
        let (names, most_noted) = (graph.names(), self.most_noted());
        let rank_of =
            |[level_edges, predecessor]: Step| (level_edges, ids.sort_key(names[predecessor as usize]));
        let mut next_look = self.scans + SCANS_A_LOOK;
        loop {
            targets.inspect(|targets| self.lower_limit(graph, targets));
            let Dijkstra { nearness, steps, reached, queue, batch, limit, .. } = self;
            if !queue.pop(Key::of(*limit), batch) {
                return true;
            }
            let nearness: &mut [u64] = bytemuck::cast_slice_mut(nearness);
            let mut steps: Option<&mut [Step]> = steps.as_deref_mut().map(bytemuck::cast_slice_mut);
            for entry in &*batch {
                prefetch_past(edges, bounds[entry.vertex as usize] as usize * size_of::<[u32; WORDS]>());
                prefetch_past(nearness, entry.vertex as usize * size_of::<u64>());
            }
            for &QueueEntry { key, vertex } in &*batch {
                let distance = f64::from_bits(!nearness[vertex as usize]);
                if Key::of(distance) != key {
                    continue;
                }
                for &edge in &edges[bounds[vertex as usize] as usize..bounds[vertex as usize + 1] as usize] {
                    let (target, offer) = (edge[0] as usize, distance + weight_of(edge));
                    let (offered, known) = (!offer.to_bits(), nearness[target]);
                    if offered < known || offer > *limit {
                        continue;
                    }
                    let mut is_news = offered > known;
                    if let Some(steps) = &mut steps {
                        let step = [if offer > distance { 0 } else { steps[vertex as usize][0] + 1 }, vertex];
                        if is_news || rank_of(step) < rank_of(steps[target]) {
                            is_news |= step[0] < steps[target][0];
                            steps[target] = step;
                        }
                    }
                    if is_news {
                        if reached.len() <= most_noted && known == 0 {
                            reached.push(target as u32);
                        }
                        nearness[target] = offered;
                        prefetch_past(bounds, target * size_of::<u32>());
                        queue.push(Key::of(offer), target as u32);
                    }
                }
            }
            self.scans += self.batch.len() as u64;
            if self.scans >= next_look {
                self.admit_queue();
                if Instant::now() >= deadline {
                    return false;
                }
                next_look = self.scans + SCANS_A_LOOK;
            }
        }
    }

    /// A target's distance only falls. So once all are reached, no path matters that is longer than any of theirs has been.
    #[inline]
    fn lower_limit(&mut self, graph: &Replica, targets: &[End]) {
        while let Some(&target) = targets.get(self.horizon.0) {
            match self.distance(graph.number_of(target)) {
                f64::INFINITY => return,
                distance => self.horizon = (self.horizon.0 + 1, self.horizon.1.max(distance)),
            }
        }
        self.limit = self.limit.min(self.horizon.1);
    }

    /// A bucket doubles as it grows, and is copied when it is divided.
    fn admit_queue(&mut self) {
        if self.queue.len() > self.granted_entries {
            self.granted_entries = self.queue.len() + self.queue.len() / 4;
            reserve_memory(2 * self.granted_entries * size_of::<QueueEntry>());
        }
    }

    #[inline]
    pub fn distance(&self, vertex: u32) -> f64 {
        match bytemuck::cast_slice::<_, u64>(&self.nearness)[vertex as usize] {
            0 => f64::INFINITY,
            nearness => f64::from_bits(!nearness),
        }
    }

    /// Returns all vertices that have been reached, unless they are too many.
    pub fn noted(&self) -> Option<&[u32]> {
        (self.reached.len() <= self.most_noted()).then_some(&self.reached)
    }

    fn most_noted(&self) -> usize {
        self.nearness.len() / size_of::<u64>() / NOTED_SHARE
    }

    /// Replaces `path` by the ids from the source to `vertex`. It is empty if that is not reached, or no paths are asked for.
    pub fn trace(&self, graph: &Replica, vertex: u32, path: &mut Vec<VertexId>) {
        path.clear();
        if let Some(steps) = self.steps.as_ref().filter(|_| self.distance(vertex).is_finite()) {
            let steps: &[Step] = bytemuck::cast_slice(steps);
            let before = |&vertex: &u32| (vertex != self.source).then(|| steps[vertex as usize][1]);
            path.extend(std::iter::successors(Some(vertex), before).map(|it| graph.names()[it as usize]));
            path.reverse();
        }
    }
}
