//! Chooses the cuts from samples that are spread over a team, without gathering them anywhere.
//!
//! The team sorts its samples by id, each member taking one range, first to find the hubs and then to
//! add up costs. The result depends on the samples together, not on who had which, nor on the team's size.
//!
//! A vertex is a hub if its edges alone would unbalance a partition. In a graph that is skewed and has no
//! locality, it is one already if it has more edges than there are partitions: one message to each
//! worker is then less traffic than its edges would add, and these graphs' edges are mostly such.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Cuts, Hubs, Sample};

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
pub trait Team {
    type Error;

    fn own_index(&self) -> usize;
    /// Gives every member's note, in order.
    fn gather<T: Serialize + DeserializeOwned>(&self, note: T) -> Result<Vec<T>, Self::Error>;
    /// Hands each member its parcel, and gives those handed to this one, in any order.
    fn scatter<T: Serialize + DeserializeOwned + Send>(&self, parcels: Vec<T>)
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

impl Cuts {
    /// Cuts so that all partitions cost about the same. Each item of a sample stands for `stride`.
    /// There are hubs only if there is a way to `resample`.
    pub fn choose<T: Team>(
        team: &T,
        own: &Sample,
        stride: u64,
        partitions: u32,
        resample: Option<Resample<T::Error>>,
    ) -> Result<Cuts, T::Error> {
        let cut_around = |hubs| cut(team, own, stride, partitions, Hubs::new(hubs));
        let Some(resample) = resample else { return cut_around(Vec::new()) };
        let samples = sum(team, own.edges.len() as u64)?;
        let sources = sources_of(team, own)?;
        let half_a_partition = samples / (2 * u64::from(partitions));
        let cuts = cut_around(gather_hubs(team, &sources, half_a_partition.max(LEAST_HUB_SAMPLES))?)?;

        let is_local =
            |&&(source, target): &&(u64, u64)| cuts.partition_of(source) == cuts.partition_of(target);
        let local = sum(team, own.edges.iter().filter(is_local).count() as u64)?;
        let repeated = sum(team, sources.iter().map(|mark| mark.edges - 1).sum())?;
        if local * 4 > samples || repeated * 10 < samples {
            return Ok(cuts);
        }
        let fine_stride =
            (u64::from(partitions).max(LEAST_LESSER_HUB_EDGES) / LESSER_HUB_SAMPLES).min(stride);
        let sources = if fine_stride < stride { sources_of(team, &resample(fine_stride)?)? } else { sources };
        let mut least = u64::from(partitions).max(LEAST_LESSER_HUB_EDGES) / fine_stride;
        // Every worker holds something for every hub, which must stay small beside its edges.
        let count_from = |least| sum(team, sources.iter().filter(|mark| mark.edges >= least).count() as u64);
        while count_from(least)? > half_a_partition * stride / 2 {
            least *= 2;
        }
        let finer = cut_around(gather_hubs(team, &sources, least)?)?;
        // Hubs' edges to one vertex cannot be cut apart, so a vertex that most hubs link to may forbid this.
        let largest = |cuts: &Cuts| cuts.edges().iter().copied().max().unwrap_or(0);
        Ok(if largest(&finer) <= largest(&cuts) * 3 / 2 { finer } else { cuts })
    }

    /// Cuts so that all partitions have about as many vertices, for a job that keeps no edges. The graph's `edges` are shared
    /// out evenly, so that they add up exactly.
    pub fn by_vertices<T: Team>(
        team: &T,
        own: &Sample,
        stride: u64,
        partitions: u32,
        edges: u64,
    ) -> Result<Cuts, T::Error> {
        let sample = Sample { edges: Vec::new(), vertices: own.vertices.clone() };
        let cuts = cut(team, &sample, stride, partitions, Hubs::new(Vec::new()))?;
        let shares = (0..partitions.into()).map(|nth: u64| (edges + nth) / u64::from(partitions)).collect();
        let vertices = cuts.by_range(cuts.vertices());
        Ok(Cuts::new(cuts.bounds.starts, Hubs::new(Vec::new()), shares, vertices, false))
    }

    /// Returns the most hubs that a finer sample could give this graph.
    pub fn most_lesser_hubs(&self) -> u64 {
        let (edges, partitions) = (self.edges().iter().sum::<u64>(), self.partitions() as u64);
        edges / (4 * partitions).max(LEAST_LESSER_HUB_EDGES)
    }
}

fn cut<T: Team>(team: &T, own: &Sample, stride: u64, partitions: u32, hubs: Hubs) -> Result<Cuts, T::Error> {
    let is_hub = |id| hubs.ids().binary_search(&id).is_ok();
    let holder = |&(source, target): &(u64, u64)| if is_hub(source) { target } else { source };
    let vertices = own.vertices.iter().map(|&id| Mark { id, edges: 0, is_vertex: true });
    let marks = sort_together(team, own.edges.iter().map(holder).map(Mark::edge).chain(vertices).collect())?;

    let costs = team.gather(marks.iter().map(Mark::cost).sum::<u64>())?;
    let (total, mut before): (u64, u64) = (costs.iter().sum(), costs[..team.own_index()].iter().sum());
    let mut shares: Vec<Share> = Vec::new();
    for mark in &marks {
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
    for share in team.gather(shares)?.into_iter().flatten() {
        starts.resize(share.partition, share.first_id);
        edges[share.partition] += share.edges * stride;
        vertices[share.partition] += share.vertices * stride;
    }
    starts.resize(partitions as usize - 1, u64::MAX);
    Ok(Cuts::new(starts, hubs, edges, vertices, false))
}

fn sum<T: Team>(team: &T, own: u64) -> Result<u64, T::Error> {
    Ok(team.gather(own)?.iter().sum())
}

fn sources_of<T: Team>(team: &T, own: &Sample) -> Result<Vec<Mark>, T::Error> {
    let mut sources: Vec<u64> = own.edges.iter().map(|&(source, _)| source).collect();
    sources.sort_unstable();
    let mark = |same: &[u64]| Mark { edges: same.len() as u64, ..Mark::edge(same[0]) };
    sort_together(team, sources.chunk_by(u64::eq).map(mark).collect())
}

fn gather_hubs<T: Team>(team: &T, sources: &[Mark], least_samples: u64) -> Result<Vec<u64>, T::Error> {
    let own: Vec<u64> =
        sources.iter().filter(|mark| mark.edges >= least_samples).map(|mark| mark.id).collect();
    Ok(team.gather(own)?.concat())
}

/// A sample sort. Gives this member's range of everyone's marks, one for each id.
fn sort_together<T: Team>(team: &T, own: Vec<Mark>) -> Result<Vec<Mark>, T::Error> {
    let own = merged(own);
    let offer: Vec<u64> = own.iter().step_by(own.len() / BORDER_CANDIDATES + 1).map(|mark| mark.id).collect();
    let offers = team.gather(offer)?;
    let mut candidates = offers.concat();
    candidates.sort_unstable();
    let mut rest = &own[..];
    let parcel_for = |member: usize| {
        let border = candidates.get((member + 1) * candidates.len() / offers.len());
        let count = rest.partition_point(|mark| border.is_none_or(|&border| mark.id < border));
        rest.split_off(..count).expect("a part of the rest").to_vec()
    };
    Ok(merged(team.scatter((0..offers.len()).map(parcel_for).collect())?.concat()))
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
