//! Chooses the cuts from samples that are spread over a team, without gathering them anywhere.
//!
//! The team sorts its samples by id, each member taking one range, first to find the hubs and then to
//! add up costs. The result depends on the samples together, not on who had which, nor on the team's size.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Cuts, Sample};

/// What a vertex costs in a superstep, in edges.
const VERTEX_COST: u64 = 4;
/// With fewer sampled out-edges than this, a vertex may only look like a hub.
const LEAST_HUB_SAMPLES: u64 = 64;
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

/// A team of one.
pub struct Alone;

impl Team for Alone {
    type Error = std::convert::Infallible;

    fn own_index(&self) -> usize {
        0
    }

    fn gather<T>(&self, note: T) -> Result<Vec<T>, Self::Error> {
        Ok(vec![note])
    }

    fn scatter<T>(&self, parcels: Vec<T>) -> Result<Vec<T>, Self::Error> {
        Ok(parcels)
    }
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

impl Cuts {
    /// Cuts so that all partitions cost about the same. Each item of a sample stands for `stride`.
    pub fn choose<T: Team>(
        team: &T,
        own: &Sample,
        stride: u64,
        partitions: u32,
        split_hubs: bool,
    ) -> Result<Cuts, T::Error> {
        let hubs = if split_hubs { find_hubs(team, own, partitions)? } else { Vec::new() };
        let holder = |&(source, target): &(u64, u64)| {
            if hubs.binary_search(&source).is_ok() { target } else { source }
        };
        let vertices = own.vertices.iter().map(|&id| Mark { id, edges: 0, is_vertex: true });
        let marks =
            sort_together(team, own.edges.iter().map(holder).map(Mark::edge).chain(vertices).collect())?;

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
        Ok(Cuts::new(starts, hubs, edges, vertices))
    }
}

/// The vertices with about half a partition's share of all edges, or more.
fn find_hubs<T: Team>(team: &T, own: &Sample, partitions: u32) -> Result<Vec<u64>, T::Error> {
    let edges: u64 = team.gather(own.edges.len() as u64)?.iter().sum();
    let least = (edges / (2 * u64::from(partitions))).max(LEAST_HUB_SAMPLES);
    let sources = sort_together(team, own.edges.iter().map(|&(source, _)| Mark::edge(source)).collect())?;
    let hubs: Vec<u64> = sources.iter().filter(|mark| mark.edges >= least).map(|mark| mark.id).collect();
    Ok(team.gather(hubs)?.concat())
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
