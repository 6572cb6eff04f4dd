//! Shows vertices their neighbours' views, without a message for each edge.
//!
//! Views are a function of the values at the start of a superstep. So they are no state, and no snapshot has them.

use bytemuck::Pod;
use lockstep_graph::{BLOCK_SENDERS, Numbering};
use lockstep_net::{Cost, Mesh};
use lockstep_program::host::Neighbourhoods;
use lockstep_program::{Datum, Program};

use super::state::State;
use crate::mirrors::{Mirrors, Published};
use crate::{Error, Page, PageBuffer, PageKind, Plan, Result, Shard};

pub(super) struct Views {
    mirrors: Mirrors,
    /// Each shard has a page for each array of its [`Neighbourhoods`] but the views.
    edges: Vec<[Page; 4]>,
}

impl Views {
    /// All members call this together. The plan must have no hubs.
    pub fn agree(mesh: &Mesh, plan: &Plan) -> Result<Views> {
        let list = |shard: usize, ids: &mut Vec<u64>| plan.shards[shard].partition.own.append_targets(ids);
        let keep = |shard: usize, numbering: &Numbering| transpose(plan, &plan.shards[shard], numbering);
        let (mirrors, edges) = Mirrors::subscribe(mesh, plan, list, keep, |_| Error::malformed_frame())?;
        Ok(Views { mirrors, edges })
    }

    /// All members call this together.
    pub fn publish<P: Program>(
        &self,
        mesh: &Mesh,
        plan: &Plan,
        program: &P,
        states: &[State<P>],
    ) -> Result<(Vec<Published>, Cost)> {
        self.mirrors.publish(mesh, plan, |shard, vertices, out| {
            let values = &states[shard].values;
            vertices.iter().for_each(|&vertex| program.view(&values[vertex as usize]).encode(out));
        })
    }

    /// Replaces what is in `out`, and reuses its memory.
    pub fn read<M: Datum>(
        &self,
        shard: usize,
        published: Published,
        out: &mut Neighbourhoods<M>,
    ) -> Result<()> {
        fn copy<T: Pod>(page: &Page, into: &mut Vec<T>) -> Result<()> {
            page.read_as(&mut PageBuffer::default()).map(|items: &[T]| items.clone_into(into))
        }
        let [bounds, mirrors, weights, ids] = &self.edges[shard];
        self.edges[shard].iter().for_each(|page| _ = page.read_ahead());
        published.read(&mut out.views)?;
        copy(bounds, &mut out.bounds)?;
        copy(mirrors, &mut out.mirrors)?;
        copy(weights, &mut out.weights)?;
        copy(ids, &mut out.ids)
    }
}

/// Lists the shard's edges by source, and then by target. The `numbering` is that of its rows' targets.
fn transpose(plan: &Plan, shard: &Shard, numbering: &Numbering) -> Result<[Page; 4]> {
    let buffer = &mut PageBuffer::default();
    let (mut bounds, mut cursors, mut edges) = (vec![0u32], vec![0; shard.outlet_places()], 0);
    for outlet in shard.read_outlets(buffer)? {
        cursors[outlet.place as usize] = edges;
        edges += outlet.degree;
        bounds.push(edges);
    }
    let (mut mirrors, mut weights, mut numbers) = (vec![0; edges as usize], vec![], numbering.numbers.iter());
    shard.partition.own.visit(buffer, |number, block| {
        let cursors = &mut cursors[number as usize * BLOCK_SENDERS..];
        weights.resize(if block.weights.is_empty() { weights.len() } else { mirrors.len() }, 1.0);
        let rows = block.edges_by_row().zip(&mut numbers);
        let mut rows = Vec::from_iter(rows.map(|(row, &mirror)| (mirror, row.start as u32, row.end as u32)));
        // This merges the classes, each of which ascends.
        rows.sort_by_key(|&(mirror, ..)| mirror);
        for (mirror, start, end) in rows {
            for edge in start as usize..end as usize {
                let cursor = &mut cursors[usize::from(block.senders()[edge])];
                mirrors[*cursor as usize] = mirror;
                if let Some(&weight) = block.weights.get(edge) {
                    weights[*cursor as usize] = weight;
                }
                *cursor += 1;
            }
        }
    })?;
    let (pager, kind) = (&plan.pager, PageKind::Tape);
    let ids = numbering.distinct.clone();
    Ok([
        pager.keep(kind, bounds)?,
        pager.keep(kind, mirrors)?,
        pager.keep(kind, weights)?,
        pager.keep(kind, ids)?,
    ])
}
