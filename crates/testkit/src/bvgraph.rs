//! Graphs in WebGraph's format, written by that project's own compressor.

use std::collections::BTreeSet;
use std::path::Path;

use dsi_bitstream::traits::BE;
use webgraph::graphs::bvgraph::{BvCompConf, CompFlags};
use webgraph::graphs::vec_graph::VecGraph;

/// Edges, in order, among the ids `0..nodes` that use every part of the format, as a crawl does: pages
/// share most of their links with their neighbours, and link to runs of ids. Some are in no edge, the last too.
pub fn crawl_edges(nodes: u64) -> Vec<(u64, u64)> {
    let scattered = |seed: u64| (seed.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 20) % nodes;
    let links = |page: u64| {
        let site = page / 50 * 50;
        let shared = (0..9)
            .filter(move |link| !(page + link).is_multiple_of(5))
            .map(move |link| scattered(site + link));
        let targets = shared.chain(page..page + page % 9).chain([scattered(nodes + page)]);
        targets.map(move |target| (page, target))
    };
    let is_linked = |id: u64| id % 97 != 3 && id < nodes - 1;
    let edges = (0..nodes).filter(|page| page % 11 != 4).flat_map(links);
    let edges: BTreeSet<_> =
        edges.filter(|&(source, target)| is_linked(source) && is_linked(target)).collect();
    edges.into_iter().collect()
}

/// Writes `NAME.graph`, `NAME.properties` and `NAME.offsets`. The `edges` are in order.
pub fn write_bvgraph(name: &Path, nodes: u64, edges: &[(u64, u64)], flags: CompFlags) {
    let mut graph = VecGraph::empty(nodes as usize);
    for &(source, target) in edges {
        graph.add_arc(source as usize, target as usize);
    }
    std::fs::create_dir_all(name.parent().unwrap()).unwrap();
    BvCompConf::new(name).comp_flags(flags).comp_graph::<BE>(&graph).unwrap();
}
