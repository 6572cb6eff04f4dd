//! The components of a graph of duplicates, from its recipe alone. They take about a byte for each 10,000 vertices.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::Graph;
use crate::duplicates::{Cluster, Duplicates};

/// Gives each vertex the smallest id in its component.
pub struct Labels {
    graph: Graph,
    duplicates: Duplicates,
    of_giant: u64,
    /// The key is the chain's first position.
    of_chains: BTreeMap<u64, u64>,
}

impl Labels {
    /// Returns `None` for another kind of graph. It takes one pass over the ids of the large components.
    pub fn of(graph: Graph) -> Option<Labels> {
        let duplicates = graph.duplicates()?.clone();
        let (mut of_giant, mut of_chains) = (u64::MAX, BTreeMap::new());
        for block in duplicates.blocks() {
            let label = match duplicates.cluster_of(block.start) {
                Cluster::Giant => &mut of_giant,
                Cluster::Chain(chain) => of_chains.entry(chain.start).or_insert(u64::MAX),
                Cluster::Small(_) => continue,
            };
            *label = smallest_id(&graph, block).min(*label);
        }
        Some(Labels { graph, duplicates, of_giant, of_chains })
    }

    /// Each of the graph's positions is a vertex.
    pub fn graph(&self) -> &Graph {
        &self.graph
    }

    pub fn edge_count(&self) -> u64 {
        self.duplicates.edge_count()
    }

    pub fn at(&self, position: u64) -> u64 {
        match self.duplicates.cluster_of(position) {
            Cluster::Giant => self.of_giant,
            Cluster::Chain(chain) => self.of_chains[&chain.start],
            Cluster::Small(positions) => smallest_id(&self.graph, positions),
        }
    }
}

fn smallest_id(graph: &Graph, positions: Range<u64>) -> u64 {
    positions.map(|position| graph.id(position)).min().expect("no cluster is empty")
}
