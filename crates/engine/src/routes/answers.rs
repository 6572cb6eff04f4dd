//! The routes that have been found. Each lies with its target's shard, which saves and writes it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::LazyLock;

use bytemuck::{Pod, Zeroable};
use lockstep_graph::bytes::{put_count, take_bytes, take_count};
use lockstep_program::{Cell, CellType, Column, Routes, Rows, VertexId, reserve_memory};

use crate::snapshot::Writer;

/// A path takes this much in the map, besides its ids.
const PATH_ENTRY_BYTES: usize = 64;
/// So many ids of a path count as one more row in a batch of the output.
const PATH_IDS_A_ROW: usize = 16;

static PATH: LazyLock<CellType> = LazyLock::new(|| CellType::List(Box::new(CellType::Id)));

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Answer {
    /// The target's index in its shard.
    pub vertex: u32,
    pub search: u32,
    pub distance: f64,
}

/// Those of one shard.
#[derive(Default)]
pub(super) struct Answers {
    rows: Vec<Answer>,
    /// They are keyed by vertex and search, and none is empty.
    paths: BTreeMap<(u32, u32), Box<[VertexId]>>,
    path_bytes: usize,
}

impl Answer {
    pub fn put(&self, path: &[VertexId], out: &mut Vec<u8>) {
        out.extend_from_slice(bytemuck::bytes_of(self));
        put_count(out, path.len() as u64);
        out.extend_from_slice(bytemuck::cast_slice(path));
    }
}

impl Answers {
    pub fn add(&mut self, answer: Answer, path: Box<[VertexId]>) {
        // A full list may be copied as it grows.
        let copied = if self.rows.len() == self.rows.capacity() { self.rows.len() } else { 0 };
        let path_bytes = if path.is_empty() { 0 } else { PATH_ENTRY_BYTES + size_of_val(&*path) };
        reserve_memory((1 + copied) * size_of::<Answer>() + path_bytes);
        self.rows.push(answer);
        self.path_bytes += path_bytes;
        if !path.is_empty() {
            self.paths.insert((answer.vertex, answer.search), path);
        }
    }

    /// Adds all that [`Answer::put`] has written to the `input`, if it fits so many `vertices` and `searches`.
    pub fn take(&mut self, mut input: &[u8], vertices: usize, searches: usize) -> Option<()> {
        while !input.is_empty() {
            let answer: Answer = bytemuck::pod_read_unaligned(take_bytes(&mut input, size_of::<Answer>())?);
            let path_bytes = (take_count(&mut input)? as usize).checked_mul(size_of::<VertexId>())?;
            let path =
                take_bytes(&mut input, path_bytes)?.as_chunks().0.iter().map(|&id| u64::from_ne_bytes(id));
            let fits = (answer.vertex as usize) < vertices && (answer.search as usize) < searches;
            fits.then(|| self.add(answer, path.collect()))?;
        }
        Some(())
    }

    pub fn save(&self, out: &mut Writer) {
        for batch in self.runs(|_, _| true, 1 << 12) {
            out.put(|out| self.rows[batch].iter().for_each(|answer| answer.put(self.path_of(answer), out)));
        }
    }

    pub fn heap_bytes(&self) -> u64 {
        (size_of_val(&*self.rows) + self.path_bytes) as u64
    }

    /// This must come before [`Self::results`] and [`Self::batches`].
    pub fn sort(&mut self) {
        self.rows.sort_unstable_by_key(|answer| (answer.vertex, answer.search));
    }

    pub fn results(&self, vertices: Range<usize>, routes: &Routes, sources: &[VertexId]) -> Rows {
        let first_at = |vertex| self.rows.partition_point(|answer| (answer.vertex as usize) < vertex);
        let rows = &self.rows[first_at(vertices.start)..first_at(vertices.end)];
        let mut columns = vec![
            routes.metric.value_column(rows.iter().map(|answer| answer.distance)),
            ("source", Column::U64(rows.iter().map(|answer| sources[answer.search as usize]).collect())),
        ];
        if routes.has_paths {
            let cell = |answer| Cell::Parts(self.path_of(answer).iter().copied().map(Cell::Id).collect());
            columns.push(("path", Column::Nested(&PATH, rows.iter().map(cell).collect())));
        }
        Rows { vertices: Some(rows.iter().map(|it| it.vertex as usize - vertices.start).collect()), columns }
    }

    /// Divides so many `vertices` into ranges, each with the rows of one vertex or with about `most_rows`.
    pub fn batches(&self, vertices: usize, most_rows: usize) -> impl Iterator<Item = Range<usize>> {
        let runs = self.runs(|last, next| last.vertex != next.vertex, most_rows);
        let ends = runs.filter_map(|run| self.rows.get(run.end)).map(|next| next.vertex as usize);
        ends.chain([vertices])
            .scan(0, |start, end| Some(std::mem::replace(start, end)..end))
            .filter(|range| !range.is_empty())
    }

    /// Returns how many ids the paths to one vertex have at most. They must be sorted.
    pub fn most_path_ids(&self) -> usize {
        let by_vertex = self.rows.chunk_by(|one, other| one.vertex == other.vertex);
        by_vertex.map(|rows| rows.iter().map(|it| self.path_of(it).len()).sum()).max().unwrap_or(0)
    }

    /// Cuts the rows into runs, each at the first place after `most_rows` where it `may_end`.
    fn runs(
        &self,

        may_end: fn(&Answer, &Answer) -> bool,
        most_rows: usize,
    ) -> impl Iterator<Item = Range<usize>> {
        let mut start = 0;
        std::iter::from_fn(move || {
            let (rest, mut weight) = (self.rows.get(start..).filter(|rest| !rest.is_empty())?, 0);
            let last = rest.windows(2).position(|pair| {
                weight += 1 + self.path_of(&pair[0]).len() / PATH_IDS_A_ROW;
                weight >= most_rows && may_end(&pair[0], &pair[1])
            });
            let end = start + last.map_or(rest.len(), |last| last + 1);
            Some(std::mem::replace(&mut start, end)..end)
        })
    }

    fn path_of(&self, answer: &Answer) -> &[VertexId] {
        self.paths.get(&(answer.vertex, answer.search)).map_or(&[], |path| path)
    }
}
