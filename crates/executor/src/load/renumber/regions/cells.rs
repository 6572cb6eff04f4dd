//! Groups a level's nodes in connected cells: a Voronoi diagram of random seeds, by hops.
//!
//! A node that joins a cell tells its neighbours, once. They join in the next round if they are free, the
//! least cell winning a tie, and otherwise learn of a border. What no seed reaches in time, such as an
//! island or the far end of a chain, gets seeds of its own in later, denser waves, until the last wave
//! makes a seed of every node that is left. So the rounds are few whatever the shape of the graph.

use lockstep_engine::Error;

use super::level::{Cells, Level, Links, Nodes};
use crate::all_to_all::{AllToAll, Outbox, RecordBatches, Stop, draw};

/// Far enough that on a plane hardly any node is out of reach of the first seeds.
const FIRST_WAVE_ROUNDS: u8 = 24;
const LATER_WAVE_ROUNDS: u8 = 4;
/// Each wave is 2 to this power times as dense as the last.
const WAVE_BITS: u32 = 2;
const FREE: u8 = 0;

/// The growth of the cells at one home.
struct Growth<'a> {
    nodes: &'a Nodes,
    links: Links,
    /// For each node, the round in which it joined its cell, or [`FREE`].
    joined: Vec<u8>,
    cells: Vec<u64>,
    /// Links between cells.
    borders: RecordBatches<2>,
}

/// The cells have about `cell_vertices` each, where the graph allows.
pub fn grow(
    all_to_all: &AllToAll,
    level: &Level,
    links: Vec<Links>,
    cell_vertices: u64,
) -> Result<Cells, Stop> {
    let mut homes = all_to_all.map(level.nodes.iter().zip(links), |(nodes, links)| {
        all_to_all.admit(nodes.len() as u64 * 16)?;
        // Filled, so that the memory is taken now that there is room for it.
        let (joined, cells) = (vec![FREE; nodes.len()], nodes.index.ids().to_vec());
        Ok(Growth { nodes, links, joined, cells, borders: RecordBatches::default() })
    })?;

    let mut delivered: Vec<RecordBatches<2>> = homes.iter().map(|_| RecordBatches::default()).collect();
    let mut round = FREE;
    for wave in 0..=cell_vertices.next_power_of_two().ilog2().div_ceil(WAVE_BITS) {
        let mut vertices_a_seed = Some((cell_vertices >> (wave * WAVE_BITS)).max(1));
        for _ in 0..if wave == 0 { FIRST_WAVE_ROUNDS } else { LATER_WAVE_ROUNDS } {
            round += 1;
            let sowing = vertices_a_seed.take();
            let step = all_to_all.step(homes.iter_mut().zip(delivered), |(home, delivered), outbox| {
                all_to_all.admit(delivered.records() * 64)?;
                let mut joiners = home.hear(delivered, round)?;
                joiners.extend(sowing.into_iter().flat_map(|spacing| home.sow(spacing, round)));
                Ok(home.tell(&joiners, outbox)?)
            })?;
            delivered = step.delivered;
            if step.records_sent == 0 {
                break;
            }
        }
    }

    let members = all_to_all.step(&homes, |Growth { nodes, joined, cells, .. }, outbox| {
        let member =
            |node: usize| [cells[node], joined[node].into(), nodes.index.ids()[node], nodes.vertices(node)];
        Ok((0..nodes.len()).try_for_each(|node| outbox.send(member(node)))?)
    })?;
    let links = all_to_all.step(homes, |Growth { nodes, cells, borders, .. }, outbox| {
        let mut seeds = cells.iter().zip(nodes.index.ids()).filter(|(cell, id)| cell == id);
        seeds.try_for_each(|(&cell, _)| outbox.send([cell, cell]))?;
        Ok(borders.for_each(|_, border| outbox.send(border))?)
    })?;
    Ok(Cells { links: links.delivered, members: members.delivered })
}

impl Growth<'_> {
    /// Takes `[node, a neighbour's cell]`, and gives the nodes that join a cell.
    fn hear(&mut self, delivered: RecordBatches<2>, round: u8) -> Result<Vec<u32>, Error> {
        let (mut joiners, mut heard) = (Vec::new(), Vec::with_capacity(delivered.records() as usize));
        delivered
            .for_each(|_, [id, cell]| self.nodes.index.number(id).map(|node| heard.push((node, cell))))?;
        for &(node, cell) in &heard {
            if self.joined[node] == FREE {
                (self.joined[node], self.cells[node]) = (round, cell);
                joiners.push(node as u32);
            } else if self.joined[node] == round {
                self.cells[node] = self.cells[node].min(cell);
            }
        }
        heard.retain(|&(node, cell)| self.cells[node] != cell && self.links.of(node).len() > 0);
        self.borders.add(&heard.into_iter().map(|(node, cell)| [self.cells[node], cell]).collect::<Vec<_>>());
        Ok(joiners)
    }

    /// Makes seeds of free nodes, about one for every `spacing` of their vertices, and gives them.
    fn sow(&mut self, spacing: u64, round: u8) -> Vec<u32> {
        let mut seeds = Vec::new();
        for (node, &id) in self.nodes.index.ids().iter().enumerate() {
            // A cell has its seed's id, so each level and wave needs a draw of its own.
            let vertices = self.nodes.vertices(node);
            if self.joined[node] == FREE && draw(id, spacing << 32 | vertices, spacing) < vertices {
                self.joined[node] = round;
                seeds.push(node as u32);
            }
        }
        seeds
    }

    fn tell(&self, joiners: &[u32], outbox: &mut Outbox<2>) -> Result<(), Error> {
        joiners.iter().try_for_each(|&node| {
            let cell = self.cells[node as usize];
            self.links.of(node as usize).try_for_each(|neighbour| outbox.send([neighbour, cell]))
        })
    }
}
