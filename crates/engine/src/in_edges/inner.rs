//! The in-edges of a shard's *inner* vertices, all of whose in-edges come from the shard's own senders. A local search follows those
//! without a mirror or a frame.

use lockstep_graph::words;

use super::index::ShardIndex;
use crate::counting_sort::Grouped;
use crate::dense::rows::by_partition;
use crate::{Page, PageBuffer, PageKind, Plan, Result, Shard};

/// These are compressed sparse rows, in which the other vertices have no edges.
pub(super) struct InnerEdges<'a> {
    bounds: &'a [u32],
    pub sources: &'a [u32],
    /// There is one for each source, or none.
    pub weights: &'a [f64],
}

impl<'a> InnerEdges<'a> {
    /// The first call makes their page.
    pub fn read(plan: &Plan, shard: &Shard, index: &ShardIndex, buffer: &'a mut PageBuffer) -> Result<Self> {
        if index.inner.get().is_none() {
            let _no_other_thread_has_the_shard = index.inner.set(write(plan, shard, index)?);
        }
        let input = &mut index.inner.get().expect("it has just been set").read_as(buffer)?;
        Ok(InnerEdges {
            bounds: words::take(input),
            sources: words::take(input),
            weights: words::take(input),
        })
    }

    #[inline]
    pub fn of(&self, vertex: usize) -> std::ops::Range<usize> {
        self.bounds[vertex] as usize..self.bounds[vertex + 1] as usize
    }
}

fn write(plan: &Plan, shard: &Shard, index: &ShardIndex) -> Result<Page> {
    let (mut targets, mut sources, mut weights) = (Vec::new(), Vec::new(), Vec::new());
    let mut buffers = Default::default();
    for numbered in &index.own {
        let view = numbered.read(&mut buffers)?;
        let block = view.block;
        for (_, rows) in by_partition(block, &plan.partitioning).filter(|it| it.0 == shard.id) {
            let vertices = shard.find_all(block.targets.slice(rows.range())).expect("a target is a vertex");
            for (vertex, length) in vertices.into_iter().zip(block.lengths(rows)) {
                targets.extend(std::iter::repeat_n(vertex, length));
            }
            let edges = block.edges(rows);
            sources.extend(block.senders()[edges.clone()].iter().map(|&it| view.senders[usize::from(it)]));
            weights.extend(block.weights.get(edges).unwrap_or_default());
        }
    }
    let by_target = Grouped::new(targets.iter().copied().zip(0u32..), shard.ids.len());
    let (mut bounds, mut edges) = (vec![0u32], Vec::new());
    for (vertex, list) in by_target.groups().enumerate() {
        if list.len() as u64 == index.in_degree(vertex) {
            edges.extend_from_slice(list);
        }
        bounds.push(edges.len() as u32);
    }
    let mut page = Vec::new();
    words::put(&mut page, &bounds);
    words::put(&mut page, &Vec::from_iter(edges.iter().map(|&edge| sources[edge as usize])));
    words::put(
        &mut page,
        &Vec::<f64>::from_iter(edges.iter().filter_map(|&it| weights.get(it as usize).copied())),
    );
    plan.pager.keep(PageKind::Tape, page)
}
