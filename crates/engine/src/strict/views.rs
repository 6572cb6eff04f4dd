//! Shows vertices their neighbours' views, without a message for each edge.
//!
//! Views are a function of the values at the start of a superstep. So they are no state, and no snapshot has them.
//!
//! All of a member's shards share their mirrors if the pager has room for that, so that a view comes only once. Otherwise each
//! shard has its own, which wait in pages. The choice has no effect on a result.

use std::sync::Arc;

use bytemuck::Pod;
use lockstep_graph::{BLOCK_SENDERS, Numbering};
use lockstep_net::{Cost, Mesh};
use lockstep_program::host::Neighbourhoods;
use lockstep_program::{Datum, Program};

use super::state::ShardState;
use crate::cache::{allowing_huge_pages, scattered};
use crate::mirrors::{MirrorIndex, Published};
use crate::{CallScope, Error, Page, PageBuffer, PageKind, Plan, Reservation, Result, Shard, parallel_map};

/// While the shards' mirrors are merged, each has its id and its new number.
const MERGING_BYTES: usize = 12;

pub(super) struct Views<M> {
    mirrors: MirrorIndex,
    by_shard: Vec<PagedEdges>,
    shared: Option<SharedMirrors<M>>,
}

/// The first shard has subscribed to these for all.
struct SharedMirrors<M> {
    ids: Arc<Vec<u64>>,
    views: Arc<Vec<M>>,
    _room: Reservation,
}

/// The arrays of one shard's [`Neighbourhoods`].
struct PagedEdges {
    bounds: Page,
    mirrors: Page,
    weights: Page,
    ids: Page,
}

/// The views that one shard reads in a superstep.
pub(super) enum ShardViews<M> {
    Own(Published),
    Shared(Arc<Vec<u64>>, Arc<Vec<M>>),
}

impl<M: Datum> Views<M> {
    /// A view takes `view_bytes` of memory. The plan must have no hubs. All members call this together.
    pub fn agree(mesh: &Mesh, plan: &Plan, view_bytes: usize) -> Result<Self> {
        let mut by_shard =
            parallel_map(&plan.shards, |(ids, numbering): &mut (Vec<u64>, Numbering), shard| {
                mesh.interrupt().check()?;
                ids.clear();
                shard.partition.own.append_targets(ids)?;
                numbering.number(ids);
                transpose(plan, shard, numbering)
            })?;
        let counts = Vec::from_iter(by_shard.iter().map(|edges| edges.ids.len() / size_of::<u64>()));
        let apart: usize = counts.iter().sum();
        let bytes =
            apart * MERGING_BYTES + apart.min(plan.vertices as usize) * (size_of::<u64>() + view_bytes);
        // The lowest kind evicts nothing.
        let room = plan.pager.reserve(PageKind::Partition, bytes as u64)?;

        let list = |shard: usize, ids: &mut Vec<u64>| match (&room, shard) {
            (None, _) => append(&by_shard[shard].ids, ids),
            (Some(_), 0) => by_shard.iter().try_for_each(|edges| append(&edges.ids, ids)),
            (Some(_), _) => Ok(()),
        };
        let keep = |_, it: &mut Numbering| Ok(room.as_ref().map(|_| std::mem::take(it)));
        let (mirrors, kept) = MirrorIndex::subscribe(mesh, plan, list, keep, |_| Error::malformed_frame())?;
        let Some((merged, room)) = kept.into_iter().next().flatten().zip(room) else {
            return Ok(Views { mirrors, by_shard, shared: None });
        };
        let mut rest = &merged.numbers[..];
        let numbers =
            counts.into_iter().map(move |count| rest.split_off(..count).expect("each id has a number"));
        parallel_map(by_shard.iter_mut().zip(numbers), |buffer, (edges, numbers)| {
            let shared = edges.mirrors.read_as::<u32>(buffer)?.iter().map(|&own| numbers[own as usize]);
            edges.mirrors = plan.pager.keep(PageKind::Tape, shared.collect())?;
            edges.ids = plan.pager.keep(PageKind::Tape, Vec::<u64>::new())?;
            Ok(())
        })?;
        let views = Arc::new(allowing_huge_pages(|| {
            CallScope::Data.run(|| scattered(M::default(), merged.distinct.len()))
        }));
        let shared = SharedMirrors { ids: Arc::new(merged.distinct), views, _room: room };
        Ok(Views { mirrors, by_shard, shared: Some(shared) })
    }

    /// All members call this together.
    pub fn publish<P: Program<Message = M>>(
        &mut self,
        mesh: &Mesh,
        plan: &Plan,
        program: &P,
        states: &[ShardState<P>],
    ) -> Result<(Vec<ShardViews<M>>, Cost)> {
        let (mut published, cost) = self.mirrors.publish(mesh, plan, |shard, vertices, out| {
            let values = &states[shard].values;
            vertices.iter().for_each(|&vertex| program.view(&values[vertex as usize]).encode(out));
        })?;
        let Some(SharedMirrors { ids, views, .. }) = &mut self.shared else {
            return Ok((published.into_iter().map(ShardViews::Own).collect(), cost));
        };
        CallScope::Data.run(|| published.swap_remove(0).read(Arc::make_mut(views)))?;
        Ok((states.iter().map(|_| ShardViews::Shared(ids.clone(), views.clone())).collect(), cost))
    }

    /// Replaces what is in `out`, and reuses its memory.
    pub fn read(&self, shard: usize, views: ShardViews<M>, out: &mut Neighbourhoods<M>) -> Result<()> {
        let PagedEdges { bounds, mirrors, weights, ids } = &self.by_shard[shard];
        [ids, bounds, mirrors, weights].iter().for_each(|page| _ = page.read_ahead());
        match views {
            ShardViews::Shared(ids, views) => (out.ids, out.views) = (ids, views),
            ShardViews::Own(published) => {
                published.read(Arc::make_mut(&mut out.views))?;
                copy(ids, Arc::make_mut(&mut out.ids))?;
            }
        }
        copy(bounds, &mut out.bounds)?;
        copy(mirrors, &mut out.mirrors)?;
        copy(weights, &mut out.weights)
    }
}

fn append<T: Pod>(page: &Page, to: &mut Vec<T>) -> Result<()> {
    page.read_as(&mut PageBuffer::default()).map(|items| to.extend_from_slice(items))
}

fn copy<T: Pod>(page: &Page, into: &mut Vec<T>) -> Result<()> {
    into.clear();
    append(page, into)
}

/// Lists the shard's edges by source, and then by target. The `numbering` is that of its rows' targets.
fn transpose(plan: &Plan, shard: &Shard, numbering: &Numbering) -> Result<PagedEdges> {
    let buffer = &mut PageBuffer::default();
    let (mut bounds, mut cursors, mut edges) = (vec![0u32], vec![0; shard.send_index_places()], 0);
    for send_index in shard.read_send_indices(buffer)? {
        cursors[send_index.place as usize] = edges;
        edges += send_index.degree;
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
    Ok(PagedEdges {
        bounds: pager.keep(kind, bounds)?,
        mirrors: pager.keep(kind, mirrors)?,
        weights: pager.keep(kind, weights)?,
        ids: pager.keep(kind, numbering.distinct.clone())?,
    })
}
