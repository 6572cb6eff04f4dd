//! Finds compact regions of a graph whose ids say nothing of where a vertex is, and gives the vertices
//! new ids, from 0 up, so that each region is a run of them.
//!
//! Vertices are grouped in cells around random seeds, direction ignored (`cells.rs`). The cells are the
//! nodes of the next, far smaller graph (`level.rs`), and so on until they are as large as a region should
//! be. Ids are then handed down: a run to each region, a part of that to each of its cells, and one to
//! each vertex. So vertices that are close mostly have close ids, and regions follow each other at random,
//! which spreads a moving front over all workers. The rounds grow with the logarithm of the graph.

mod cells;
mod cost_estimate;
mod directory;
mod level;
mod recent;

use lockstep_graph::Packed;

pub use self::cost_estimate::would_pay;
use self::directory::{Directory, Questions};
use self::level::Level;
use super::found::{Found, Renumbered};
use crate::all_to_all::{AllToAll, Stop};
use crate::load::{Share, TakeChunk};

/// Or one for each partition, if that is more. On a plane, a shortest path crosses a few times the square
/// root of this many borders, whatever the size of the graph.
const REGIONS: u64 = 1024;
const LEAST_REGION_VERTICES: u64 = 256;
/// Up to 2 to this power of nodes make a cell. More would take more rounds, and fewer make borders ragged.
const LEVEL_BITS: u32 = 7;
/// Even a chain, whose cells grow the slowest, needs fewer.
const MOST_LEVELS: usize = 12;

/// All members call this together.
pub fn find<'a>(all_to_all: &AllToAll, share: Share<'a>) -> Result<Found<'a>, Stop> {
    let (mut level, mut links) = Level::of_vertices(all_to_all, share)?;
    let regions = REGIONS.max(all_to_all.homes() as u64);
    let region_vertices = (level.census.vertices / regions).max(LEAST_REGION_VERTICES);
    let mut below = Vec::new();
    while below.len() < MOST_LEVELS
        && let Some(cell_vertices) = next_cell_vertices(&level, region_vertices)
    {
        let cells = cells::grow(all_to_all, &level, links, cell_vertices)?;
        let above;
        (above, links) = Level::of_cells(all_to_all, cells)?;
        below.push(std::mem::replace(&mut level, above));
    }
    drop(links);

    let mut first_ids = level.line_up(all_to_all)?;
    while let Some(lower) = below.pop() {
        first_ids = std::mem::replace(&mut level, lower).hand_down(all_to_all, first_ids)?;
    }
    let indexes = Vec::from_iter(level.nodes.into_iter().map(|nodes| nodes.index));
    let ids = all_to_all.map(indexes.iter().zip(first_ids), |(index, ids)| {
        all_to_all.admit(index.ids().len() as u64 * 16)?;
        Ok(Packed::new(&index.by_number(&ids)?))
    })?;
    let (names, questions) = Questions::ask(all_to_all, share, indexes)?;
    let directory = Directory::new(all_to_all, names, ids)?;
    let translated = directory.translate(all_to_all, share, questions)?;
    let replay = Box::new(move |split, take: TakeChunk| translated.replay(split, take));
    Ok(Found {
        renumbering: directory.renumbering,
        share: Renumbered { splits: share.splits.to_vec(), has_moved: false, replay },
        sample: None,
        send_names: Box::new(|all_to_all, partitioning| directory.send_names(all_to_all, partitioning)),
    })
}

/// How large the cells of `level`'s nodes should be, to reach a region's size by even steps. Nodes
/// without links are whole islands, and grow no more.
fn next_cell_vertices(level: &Level, region_vertices: u64) -> Option<u64> {
    let node_vertices = level.census.linked_vertices.checked_div(level.census.linked_nodes)?;
    let bits = (region_vertices / node_vertices).checked_ilog2().filter(|&bits| bits >= 2)?;
    Some(match bits.div_ceil(LEVEL_BITS) {
        1 => region_vertices,
        levels => node_vertices << bits.div_ceil(levels),
    })
}
