//! A range partitioner. It chooses the splitters from samples that are spread over the members, without gathering them anywhere.
//!
//! The members sort their samples by id, each taking one range, first to find the hubs and then to
//! add up costs. The result depends on the samples together, not on who had which, nor on the number of members.
//!
//! A vertex is a hub if its edges alone would unbalance a partition. In a graph that is skewed and has no
//! locality, it is one already if it has more edges than there are partitions: one message to each
//! worker is then less traffic than its edges would add, and these graphs' edges are mostly such.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Hubs, Partitioning, Sample};

/// What a vertex costs in a superstep, in edges.
const VERTEX_COST: u64 = 4;
/// With fewer sampled out-edges than this, a vertex may only look like a hub.
const LEAST_HUB_SAMPLES: u64 = 64;
/// The same for the many lesser hubs, where a wrong guess costs little.
const LESSER_HUB_SAMPLES: u64 = 4;
/// A lesser hub has this many edges at least, however few partitions there are.
const LEAST_LESSER_HUB_EDGES: u64 = 256;
/// How many ids each member offers as borders between the members' ranges.
const BORDER_CANDIDATES: usize = 16;

/// Members that all make the same calls.
pub trait Communicator {
    type Error;

    fn own_index(&self) -> usize;
    /// Returns every member's note, in order.
    fn gather<T: Serialize + DeserializeOwned>(&self, note: T) -> Result<Vec<T>, Self::Error>;
    /// Hands each member its batch, and gives those handed to this one, in any order.
    fn scatter<T: Serialize + DeserializeOwned + Send>(&self, batches: Vec<T>)
    -> Result<Vec<T>, Self::Error>;
}

/// What the samples say of one id.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Mark {
    id: u64,
    edges: u64,
    is_vertex: bool,
}

impl Mark {
    fn edge(id: u64) -> Mark {
        Mark { id, edges: 1, is_vertex: false }
    }

    fn cost(&self) -> u64 {
        self.edges + VERTEX_COST * u64::from(self.is_vertex)
    }
}

/// What one member's range of the marks adds up to.
#[derive(Serialize, Deserialize)]
struct Totals {
    cost: u64,
    edges: u64,
    /// So many marks have an edge.
    sources: u64,
    most_edges: u64,
}

impl Totals {
    fn of(marks: &[Mark]) -> Totals {
        let edges = || marks.iter().map(|mark| mark.edges);
        Totals {
            cost: marks.iter().map(Mark::cost).sum(),
            edges: edges().sum(),
            sources: edges().filter(|&edges| edges > 0).count() as u64,
            most_edges: edges().max().unwrap_or(0),
        }
    }
}

/// The marks of one member that fall in one partition.
#[derive(Serialize, Deserialize)]
struct Share {
    partition: usize,
    first_id: u64,
    edges: u64,
    vertices: u64,
}

/// Gives this member's sample again, at another stride. Only its edges are read.
pub type Resample<'a, E> = &'a dyn Fn(u64) -> Result<Sample, E>;

impl Partitioning {
    /// Cuts so that all partitions cost about the same. Each item of a sample stands for `stride`.
    /// There are hubs only if there is a way to `resample`.
    pub fn choose<T: Communicator>(
        communicator: &T,
        own: &Sample,
        stride: u64,
        partitions: u32,
        resample: Option<Resample<T::Error>>,
    ) -> Result<Partitioning, T::Error> {
        // Most graphs have no hubs, so the marks that would show them are also those by which the graph is cut without.
        let sources = sort_marks(communicator, own, &Hubs::new(Vec::new()))?;
        let totals = communicator.gather(Totals::of(&sources))?;
        let cut_without_hubs = || {
            let costs = Vec::from_iter(totals.iter().map(|it| it.cost));
            cut_at(communicator, &sources, &costs, stride, partitions, Hubs::new(Vec::new()))
        };
        let Some(resample) = resample else { return cut_without_hubs() };
        let cut_around = |hubs| cut(communicator, own, stride, partitions, Hubs::new(hubs));
        let samples: u64 = totals.iter().map(|it| it.edges).sum();
        let half_a_partition = samples / (2 * u64::from(partitions));
        let least = half_a_partition.max(LEAST_HUB_SAMPLES);
        let partitioning = match totals.iter().any(|it| it.most_edges >= least) {
            true => cut_around(gather_hubs(communicator, &sources, least)?)?,
            false => cut_without_hubs()?,
        };

        let is_local = |&&(source, target): &&(u64, u64)| {
            partitioning.partition_of(source) == partitioning.partition_of(target)
        };
        let repeated = samples - totals.iter().map(|it| it.sources).sum::<u64>();
        if repeated * 10 < samples
            || sum(communicator, own.edges.iter().filter(is_local).count() as u64)? * 4 > samples
        {
            return Ok(partitioning);
        }
        let fine_stride =
            (u64::from(partitions).max(LEAST_LESSER_HUB_EDGES) / LESSER_HUB_SAMPLES).min(stride);
        let sources =
            if fine_stride < stride { sources_of(communicator, &resample(fine_stride)?)? } else { sources };
        let mut least = u64::from(partitions).max(LEAST_LESSER_HUB_EDGES) / fine_stride;
        // Every worker holds something for every hub, which must stay small beside its edges.
        let count_from =
            |least| sum(communicator, sources.iter().filter(|mark| mark.edges >= least).count() as u64);
        while count_from(least)? > half_a_partition * stride / 2 {
            least *= 2;
        }
        let finer = cut_around(gather_hubs(communicator, &sources, least)?)?;
        // Hubs' edges to one vertex cannot be cut apart, so a vertex that most hubs link to may forbid this.
        let largest = |partitioning: &Partitioning| partitioning.edges().iter().copied().max().unwrap_or(0);
        Ok(if largest(&finer) <= largest(&partitioning) * 3 / 2 { finer } else { partitioning })
    }

    /// Cuts so that all partitions have about as many vertices, for a job that keeps no edges. The graph's `edges` are shared
    /// out evenly, so that they add up exactly.
    pub fn by_vertices<T: Communicator>(
        communicator: &T,
        own: &Sample,
        stride: u64,
        partitions: u32,
        edges: u64,
    ) -> Result<Partitioning, T::Error> {
        let sample = Sample { edges: Vec::new(), vertices: own.vertices.clone() };
        let partitioning = cut(communicator, &sample, stride, partitions, Hubs::new(Vec::new()))?;
        let shares = (0..partitions.into()).map(|nth: u64| (edges + nth) / u64::from(partitions)).collect();
        let vertices = partitioning.by_range(partitioning.vertices());
        Ok(Partitioning::new(partitioning.bounds.starts, Hubs::new(Vec::new()), shares, vertices, false))
    }

    /// A partition with more edges than this is that of one vertex, whose edges could not be cut apart.
    pub fn most_even_edges(&self) -> u64 {
        let cost = self.edges().iter().sum::<u64>() + VERTEX_COST * self.vertices().iter().sum::<u64>();
        3 * cost.div_ceil(self.partitions() as u64)
    }

    /// Returns the most hubs that a finer sample could give this graph.
    pub fn most_lesser_hubs(&self) -> u64 {
        let (edges, partitions) = (self.edges().iter().sum::<u64>(), self.partitions() as u64);
        edges / (4 * partitions).max(LEAST_LESSER_HUB_EDGES)
    }
}

fn cut<T: Communicator>(
    communicator: &T,
    own: &Sample,
    stride: u64,
    partitions: u32,
    hubs: Hubs,
) -> Result<Partitioning, T::Error> {
    let marks = sort_marks(communicator, own, &hubs)?;
    let costs = communicator.gather(marks.iter().map(Mark::cost).sum::<u64>())?;
    cut_at(communicator, &marks, &costs, stride, partitions, hubs)
}

/// Marks each sampled vertex, and the holder of each sampled edge. Returns this member's range of all members' marks.
fn sort_marks<T: Communicator>(communicator: &T, own: &Sample, hubs: &Hubs) -> Result<Vec<Mark>, T::Error> {
    let is_hub = |id| hubs.ids().binary_search(&id).is_ok();
    let holder = |&(source, target): &(u64, u64)| if is_hub(source) { target } else { source };
    let vertices = own.vertices.iter().map(|&id| Mark { id, edges: 0, is_vertex: true });
    sort_together(communicator, own.edges.iter().map(holder).map(Mark::edge).chain(vertices).collect())
}

/// Takes this member's sorted `marks`, and what those of each member cost.
fn cut_at<T: Communicator>(
    communicator: &T,
    marks: &[Mark],
    costs: &[u64],
    stride: u64,
    partitions: u32,
    hubs: Hubs,
) -> Result<Partitioning, T::Error> {
    let (total, mut before): (u64, u64) =
        (costs.iter().sum(), costs[..communicator.own_index()].iter().sum());
    let mut shares: Vec<Share> = Vec::new();
    for mark in marks {
        before += mark.cost();
        // An id joins the partition in which the middle of its cost falls.
        let partition = ((before - mark.cost().div_ceil(2)) * u64::from(partitions) / total) as usize;
        if shares.last().is_none_or(|share| share.partition != partition) {
            shares.push(Share { partition, first_id: mark.id, edges: 0, vertices: 0 });
        }
        let share = shares.last_mut().expect("just made sure");
        share.edges += mark.edges;
        share.vertices += u64::from(mark.is_vertex);
    }

    let (mut starts, mut edges, mut vertices) =
        (Vec::new(), vec![0; partitions as usize], vec![0; partitions as usize]);
    for share in communicator.gather(shares)?.into_iter().flatten() {
        starts.resize(share.partition, share.first_id);
        edges[share.partition] += share.edges * stride;
        vertices[share.partition] += share.vertices * stride;
    }
    starts.resize(partitions as usize - 1, u64::MAX);
    Ok(Partitioning::new(starts, hubs, edges, vertices, false))
}

fn sum<T: Communicator>(communicator: &T, own: u64) -> Result<u64, T::Error> {
    Ok(communicator.gather(own)?.iter().sum())
}

fn sources_of<T: Communicator>(communicator: &T, own: &Sample) -> Result<Vec<Mark>, T::Error> {
    let mut sources: Vec<u64> = own.edges.iter().map(|&(source, _)| source).collect();
    sources.sort_unstable();
    let mark = |same: &[u64]| Mark { edges: same.len() as u64, ..Mark::edge(same[0]) };
    sort_together(communicator, sources.chunk_by(u64::eq).map(mark).collect())
}

fn gather_hubs<T: Communicator>(
    communicator: &T,
    sources: &[Mark],
    least_samples: u64,
) -> Result<Vec<u64>, T::Error> {
    let own: Vec<u64> =
        sources.iter().filter(|mark| mark.edges >= least_samples).map(|mark| mark.id).collect();
    Ok(communicator.gather(own)?.concat())
}

/// A sample sort. Returns this member's range of everyone's marks, one for each id.
fn sort_together<T: Communicator>(communicator: &T, own: Vec<Mark>) -> Result<Vec<Mark>, T::Error> {
    let own = merged(own);
    let offer: Vec<u64> = own.iter().step_by(own.len() / BORDER_CANDIDATES + 1).map(|mark| mark.id).collect();
    let offers = communicator.gather(offer)?;
    let mut candidates = offers.concat();
    candidates.sort_unstable();
    let mut rest = &own[..];
    let batch_for = |member: usize| {
        let border = candidates.get((member + 1) * candidates.len() / offers.len());
        let count = rest.partition_point(|mark| border.is_none_or(|&border| mark.id < border));
        rest.split_off(..count).expect("a part of the rest").to_vec()
    };
    Ok(merged(communicator.scatter((0..offers.len()).map(batch_for).collect())?.concat()))
}

fn merged(mut marks: Vec<Mark>) -> Vec<Mark> {
    marks.sort_unstable_by_key(|mark| mark.id);
    marks.dedup_by(|later, kept| {
        if later.id == kept.id {
            kept.edges += later.edges;
            kept.is_vertex |= later.is_vertex;
        }
        later.id == kept.id
    });
    marks
}
