//! A graph whose nodes are the vertices, or the cells of the level below. A cell has the id of its seed.
//!
//! Links run both ways, but for those to a node with too many. Each node is kept at its id's home.

use lockstep_engine::{Error, Result};
use lockstep_graph::Packed;
use serde::{Deserialize, Serialize};

use crate::all_to_all::{AllToAll, RecordBatches, Stop};
use crate::load::Share;
use crate::load::renumber::index::Index;

/// A node with more neighbours, such as a depot, is a short cut between places that are far apart. No cell
/// grows through it.
pub const MOST_NEIGHBOURS: usize = 64;
/// For each link that arrives, at worst: two copies of it, and a node with its growing index.
const LINK_BYTES: u64 = 64;

pub struct Level {
    /// The nodes at each of this member's homes.
    pub nodes: Vec<Nodes>,
    pub census: Census,
}

pub struct Nodes {
    pub index: Index,
    /// How many vertices each stands for. Empty if they are the vertices.
    vertices: Vec<u64>,
    /// What each node consists of in the level below.
    members: Members,
}

/// The neighbours of one home's nodes.
pub struct Links {
    bounds: Vec<u32>,
    neighbours: Packed,
}

/// What makes the next level, by home.
pub struct Cells {
    /// `[cell, cell]`.
    pub links: Vec<RecordBatches<2>>,
    pub members: Vec<Members>,
}

/// `[cell, the round in which a node joined it, that node, its vertices]`.
pub type Members = RecordBatches<4>;

/// The size of a level, over all homes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    pub vertices: u64,
    pub linked_nodes: u64,
    pub linked_vertices: u64,
}

/// By home, `[node, the first of its vertices' new ids]`.
pub type FirstIds = Vec<RecordBatches<2>>;

impl Level {
    pub fn of_vertices(all_to_all: &AllToAll, share: Share) -> Result<(Level, Vec<Links>), Stop> {
        let links = all_to_all.step(share.splits, |&split, outbox| {
            Ok((share.replay)(split, &mut |chunk| {
                for (&source, &target) in chunk.sources.iter().zip(&chunk.targets) {
                    outbox.send([source, target])?;
                    outbox.send([target, source])?;
                }
                chunk.vertices.iter().try_for_each(|&id| outbox.send([id, id]))
            })?)
        })?;
        Level::new(
            all_to_all,
            links.delivered,
            all_to_all.own.iter().map(|_| RecordBatches::default()).collect(),
        )
    }

    pub fn of_cells(
        all_to_all: &AllToAll,
        Cells { links, members }: Cells,
    ) -> Result<(Level, Vec<Links>), Stop> {
        Level::new(all_to_all, links, members)
    }

    /// A link from a node to itself only says that there is such a node.
    fn new(
        all_to_all: &AllToAll,
        links: Vec<RecordBatches<2>>,
        members: Vec<Members>,
    ) -> Result<(Level, Vec<Links>), Stop> {
        let homes = all_to_all.map(links.into_iter().zip(members), |(links, members)| {
            all_to_all.admit(links.records() * LINK_BYTES)?;
            u32::try_from(links.records())
                .map_err(|_| Error::fatal("a partition has 2^32 edges or more; use more workers"))?;
            let (index, links) = Links::new(all_to_all, links)?;
            let mut vertices = vec![0; if members.records() > 0 { index.ids().len() } else { 0 }];
            members
                .for_each(|_, [node, _, _, more]| index.number(node).map(|node| vertices[node] += more))?;
            Ok((Nodes { index, vertices, members }, links))
        })?;
        let each_node = homes.iter().flat_map(|(nodes, links)| {
            (0..nodes.len()).map(|node| Census::of(nodes.vertices(node), links.of(node).len() > 0))
        });
        let census =
            all_to_all.mesh.all_reduce(each_node.fold(Census::default(), Census::add), Census::add)?;
        tracing::debug!(?census, "a level of cells");
        let (nodes, links) = homes.into_iter().unzip();
        Ok((Level { nodes, census }, links))
    }

    /// Gives the nodes runs of ids home after home, which is in no order of the graph's.
    pub fn line_up(&self, all_to_all: &AllToAll) -> Result<FirstIds, Stop> {
        let total = |nodes: &Nodes| (0..nodes.len()).map(|node| nodes.vertices(node)).sum::<u64>();
        let own: Vec<(usize, u64)> =
            all_to_all.own.iter().copied().zip(self.nodes.iter().map(total)).collect();
        let all = all_to_all.mesh.all_gather(own)?.concat();
        all_to_all.map(all_to_all.own.iter().zip(&self.nodes), |(&home, nodes)| {
            all_to_all.admit(nodes.len() as u64 * 40)?;
            let mut runs: Vec<[u64; 2]> =
                nodes.index.ids().iter().enumerate().map(|(node, &id)| [id, nodes.vertices(node)]).collect();
            runs.sort_unstable();
            let mut next = all.iter().filter(|&&(other, _)| other < home).map(|&(_, total)| total).sum();
            for [_, length] in &mut runs {
                next += std::mem::replace(length, next);
            }
            let mut first_ids = RecordBatches::default();
            first_ids.add(&runs);
            Ok(first_ids)
        })
    }

    /// Divides each node's run of ids among its members, from the seed outwards, so that a cut through the
    /// run leaves a core and a ring rather than confetti.
    pub fn hand_down(self, all_to_all: &AllToAll, first_ids: FirstIds) -> Result<FirstIds, Stop> {
        let step = all_to_all.step(self.nodes.into_iter().zip(first_ids), |(nodes, first_ids), outbox| {
            all_to_all.admit(nodes.members.records() * 40)?;
            let mut next_ids = nodes.index.by_number(&first_ids)?;
            for [node, _, member, vertices] in nodes.members.sorted()? {
                let next_id = &mut next_ids[nodes.index.number(node)?];
                outbox.send([member, *next_id])?;
                *next_id += vertices;
            }
            Ok(())
        })?;
        Ok(step.delivered)
    }
}

impl Nodes {
    pub fn len(&self) -> usize {
        self.index.ids().len()
    }

    pub fn vertices(&self, node: usize) -> u64 {
        self.vertices.get(node).copied().unwrap_or(1)
    }
}

impl Links {
    /// Groups `[node, neighbour]` by node, each neighbour once. A node with too many keeps none.
    fn new(all_to_all: &AllToAll, links: RecordBatches<2>) -> Result<(Index, Links), Stop> {
        let (mut index, mut numbered) = (Index::default(), Vec::with_capacity(links.records() as usize));
        let mut numbers = Vec::new();
        links.for_each_batch(|_, [ids, neighbours]| {
            index.add(all_to_all, ids, &mut numbers)?;
            numbered.extend(numbers.iter().copied().zip(neighbours.iter().copied()));
            Ok::<_, Stop>(())
        })?;
        drop(links);
        let mut bounds = vec![0u32; index.ids().len() + 1];
        numbered.iter().for_each(|&(node, _)| bounds[node as usize] += 1);
        (1..bounds.len()).for_each(|node| bounds[node] += bounds[node - 1]);
        let mut neighbours = vec![0; numbered.len()];
        for (node, neighbour) in numbered {
            bounds[node as usize] -= 1;
            neighbours[bounds[node as usize] as usize] = neighbour;
        }

        let mut kept = 0;
        for (node, &id) in index.ids().iter().enumerate() {
            let all = std::mem::replace(&mut bounds[node], kept as u32) as usize..bounds[node + 1] as usize;
            neighbours[all.clone()].sort_unstable();
            let mut last = id;
            for link in all {
                let neighbour = neighbours[link];
                neighbours[kept] = neighbour;
                kept += usize::from(neighbour != last && neighbour != id);
                last = neighbour;
            }
            if kept - bounds[node] as usize > MOST_NEIGHBOURS {
                kept = bounds[node] as usize;
            }
        }
        bounds[index.ids().len()] = kept as u32;
        Ok((index, Links { bounds, neighbours: Packed::new(&neighbours[..kept]) }))
    }

    #[inline]
    pub fn of(&self, node: usize) -> impl ExactSizeIterator<Item = u64> {
        self.neighbours.slice(self.bounds[node] as usize..self.bounds[node + 1] as usize)
    }
}

impl Census {
    fn of(vertices: u64, is_linked: bool) -> Census {
        let linked_nodes = u64::from(is_linked);
        Census { vertices, linked_nodes, linked_vertices: vertices * linked_nodes }
    }

    fn add(self, other: Census) -> Census {
        Census {
            vertices: self.vertices + other.vertices,
            linked_nodes: self.linked_nodes + other.linked_nodes,
            linked_vertices: self.linked_vertices + other.linked_vertices,
        }
    }
}
