//! The changes that one shard's vertices ask for in a superstep. They wait in pages for its barrier.

use std::ops::Range;
use std::sync::Arc;

use lockstep_graph::Chunk;
use lockstep_program::host::Change;

use crate::{Page, PageBuffer, PageKind, Pager, ReadAhead, Result};

const PAGE_ITEMS: usize = 1 << 15;

#[derive(Default)]
pub(crate) struct ChangeLog {
    pub removed_edges: EdgeLog,
    pub added_edges: EdgeLog,
    pub contracted_pairs: EdgeLog,
    /// These ids ascend, as vertices are called.
    pub removed_vertices: Vec<u64>,
}

impl ChangeLog {
    #[inline]
    pub fn push(&mut self, id: u64, change: Change, pager: &Arc<Pager>) -> Result<()> {
        match change {
            Change::RemoveEdges { target } => self.removed_edges.push_edge(id, target, None, pager),
            Change::AddEdge { target, weight } => self.added_edges.push_edge(id, target, Some(weight), pager),
            Change::ContractWith(other) => self.contracted_pairs.push_edge(id, other, None, pager),
            Change::Remove => {
                self.removed_vertices.pop_if(|last| *last == id);
                self.removed_vertices.push(id);
                Ok(())
            }
        }
    }

    pub fn close(&mut self, pager: &Arc<Pager>) -> Result<()> {
        let logs = [&mut self.removed_edges, &mut self.added_edges, &mut self.contracted_pairs];
        logs.into_iter().try_for_each(|log| log.close(pager))
    }

    pub fn is_empty(&self) -> bool {
        self.removed_edges.items + self.added_edges.items + self.contracted_pairs.items == 0
            && self.removed_vertices.is_empty()
    }
}

/// Edges and vertices in pages, which can be replayed once the log is closed.
#[derive(Default)]
pub struct EdgeLog {
    pages: Vec<Page>,
    open: Chunk,
    /// This counts edges and vertices together.
    pub items: u64,
}

impl EdgeLog {
    /// Either all edges of a log have a weight, or none.
    #[inline]
    pub(crate) fn push_edge(
        &mut self,
        source: u64,
        target: u64,
        weight: Option<f64>,
        pager: &Arc<Pager>,
    ) -> Result<()> {
        self.open.sources.push(source);
        self.open.targets.push(target);
        self.open.weights.extend(weight);
        self.count_item(pager)
    }

    pub(crate) fn push_vertex(&mut self, id: u64, pager: &Arc<Pager>) -> Result<()> {
        self.open.vertices.push(id);
        self.count_item(pager)
    }

    #[inline]
    fn count_item(&mut self, pager: &Arc<Pager>) -> Result<()> {
        self.items += 1;
        if self.open.len() < PAGE_ITEMS { Ok(()) } else { self.end_page(pager) }
    }

    fn end_page(&mut self, pager: &Arc<Pager>) -> Result<()> {
        let mut bytes = Vec::new();
        self.open.put(&mut bytes);
        self.open.clear();
        pager.keep(PageKind::Temporary, bytes).map(|page| self.pages.push(page))
    }

    pub(crate) fn close(&mut self, pager: &Arc<Pager>) -> Result<()> {
        if !self.open.is_empty() {
            self.end_page(pager)?;
        }
        self.open = Chunk::default();
        Ok(())
    }

    pub fn bytes(&self) -> u64 {
        self.pages.iter().map(|page| page.len() as u64).sum()
    }

    pub(crate) fn pages(&self) -> usize {
        self.pages.len()
    }

    pub fn replay(&self, take: &mut dyn FnMut(&Chunk) -> Result<()>) -> Result<()> {
        self.replay_pages(0..self.pages(), take)
    }

    /// Replays those of the pages with these `numbers` that the log has.
    pub(crate) fn replay_pages(
        &self,
        numbers: Range<usize>,
        take: &mut dyn FnMut(&Chunk) -> Result<()>,
    ) -> Result<()> {
        let pages = &self.pages[numbers.start.min(self.pages())..numbers.end.min(self.pages())];
        let (ahead, mut buffer, mut chunk) = (ReadAhead::new(pages), PageBuffer::default(), Chunk::default());
        pages.iter().try_for_each(|page| {
            chunk.clear();
            chunk.take_more(&mut ahead.read(page, &mut buffer)?).expect("a page reads as it was kept");
            take(&chunk)
        })
    }
}
