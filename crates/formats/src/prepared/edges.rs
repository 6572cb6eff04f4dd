//! Reads a prepared graph as any other input, from its plain copy of the edges.

use std::collections::HashMap;
use std::ops::{ControlFlow, Range};

use lockstep_graph::Chunk;
use lockstep_program::Signedness;
use lockstep_store::Store;

use super::manifest::{File, Holds};
use super::{Folder, earlier};
use crate::id_type::IdNotes;
use crate::reader::batch::{Batch, NumberOf, Sink, Weights, check_weight};
use crate::{Error, Result, Room, Split};

/// About what an entry of a hash table takes just after the table has grown.
const ENTRY_BYTES: u64 = 40;
/// Room is asked for each time that so many more bytes of strings have been numbered.
const STRING_STEP_BYTES: u64 = 1 << 20;

impl Folder {
    /// The number, bytes and rows of each file of edges.
    pub(crate) fn edge_files(&self) -> impl Iterator<Item = (usize, u64, u64)> {
        self.manifest.files.iter().enumerate().filter_map(|(number, file)| match file.holds {
            Holds::Edges { rows, .. } => Some((number, file.bytes, rows)),
            _ => None,
        })
    }

    /// A split has its share of one file's sections.
    pub(crate) fn read(
        &self,
        store: &Store,
        split: &Split,
        weights: Weights,
        notes: &IdNotes,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        let (file, sections) = self.sections_of(split);
        notes.declare(self.manifest.ids.integer);
        let is_signed = self.manifest.ids.signedness() == Signedness::Signed;
        self.for_each_chunk(store, file, sections, |chunk| {
            for ids in [&chunk.sources, &chunk.targets, &chunk.vertices] {
                notes.note_column(&self.set.url, ids, is_signed);
            }
            Ok(sink(self.batch(chunk, weights)?))
        })
    }

    /// As [`Self::read`], with what `number_of` makes of each id's string. A split's ids lie in all runs, so this reads them all.
    pub(crate) fn read_strings(
        &self,
        store: &Store,
        split: &Split,
        weights: Weights,
        room: &Room,
        number_of: NumberOf<'_>,
        sink: &mut Sink<'_>,
    ) -> Result<()> {
        let ((file, sections), mut numbers) = (self.sections_of(split), HashMap::new());
        let admit = |bytes| room.admit(&self.set.url, "a split's string ids", bytes);
        self.for_each_chunk(store, file, sections.clone(), |chunk| {
            let most_ids = numbers.len() + 2 * chunk.sources.len() + chunk.vertices.len();
            if most_ids > numbers.capacity() {
                admit(most_ids as u64 * ENTRY_BYTES)?;
            }
            numbers.extend(
                [&chunk.sources, &chunk.targets, &chunk.vertices].into_iter().flatten().map(|&id| (id, 0)),
            );
            Ok(ControlFlow::Continue(()))
        })?;
        admit((numbers.len() * size_of::<u64>()) as u64)?;
        let mut unspelt = Vec::from_iter(numbers.keys().copied());
        unspelt.sort_unstable_by(|one, other| other.cmp(one));
        if !unspelt.is_empty() {
            let (mut spelt_bytes, mut admitted_bytes) = (0, 0);
            self.each_run(room, |first, run| {
                let mut cursor = run.cursor();
                while let Some(id) = unspelt.pop_if(|id| *id < first + run.len() as u64) {
                    let string = String::from_utf8_lossy(cursor.get((id - first) as usize));
                    spelt_bytes += string.len() as u64 + ENTRY_BYTES;
                    // The caller keeps the strings in a table, which takes as much again while it grows.
                    if spelt_bytes > admitted_bytes {
                        admitted_bytes = spelt_bytes + STRING_STEP_BYTES;
                        admit(admitted_bytes)?;
                    }
                    numbers.insert(id, number_of(&string));
                }
                Ok(())
            })?;
        }
        if !unspelt.is_empty() {
            return Err(self.malformed(&file.name));
        }
        let renumbered = |ids: &[u64]| Vec::from_iter(ids.iter().map(|id| numbers[id]));
        self.for_each_chunk(store, file, sections, |chunk| {
            Ok(match self.batch(chunk, weights)? {
                Batch::Vertices(ids) => sink(Batch::Vertices(&renumbered(ids))),
                Batch::Edges { sources, targets, weights } => sink(Batch::Edges {
                    sources: &renumbered(sources),
                    targets: &renumbered(targets),
                    weights,
                }),
            })
        })
    }

    fn sections_of(&self, split: &Split) -> (&File, Range<u64>) {
        let file = &self.manifest.files[split.file];
        let Holds::Edges { sections, .. } = file.holds else { panic!("{} holds no edges", file.name) };
        (file, split.share_of(sections))
    }

    /// Whether a graph that does not say so could have been prepared from a symmetric matrix. It then lists its vertices, and
    /// its first edges are each followed by their reverse, unless they are loops.
    pub(super) fn may_hide_mirrored_entries(&self, store: &Store) -> Result<bool> {
        if self.format != earlier::HIDES_MIRRORED_ENTRIES || self.graph().is_undirected || self.has_strings()
        {
            return Ok(false);
        }
        let (mut is_mirrored, mut lists_vertices) = (None, false);
        for file in &self.manifest.files {
            let Holds::Edges { sections, .. } = file.holds else { continue };
            // Each split of a matrix gives its vertices after its entries, so a file of whole splits ends with some.
            for sections in [0..sections.min(1), sections.max(2) - 1..sections] {
                self.for_each_chunk(store, file, sections, |chunk| {
                    lists_vertices |= !chunk.vertices.is_empty();
                    is_mirrored = is_mirrored.into_iter().chain(has_each_edge_both_ways(chunk)).min();
                    Ok(ControlFlow::Continue(()))
                })?;
            }
            if is_mirrored == Some(false) || is_mirrored.is_some() && lists_vertices {
                break;
            }
        }
        Ok(is_mirrored == Some(true) && lists_vertices)
    }

    fn for_each_chunk(
        &self,
        store: &Store,
        file: &File,
        sections: Range<u64>,
        mut take: impl FnMut(&Chunk) -> Result<ControlFlow<()>>,
    ) -> Result<()> {
        if sections.is_empty() {
            return Ok(());
        }
        let (bundle, mut bytes, mut chunk) = (self.open(store, file)?, Vec::new(), Chunk::default());
        for section in sections {
            bundle.read_piece(section, &mut bytes).map_err(|error| self.failure(error))?;
            let mut input = &bytes[..];
            while !input.is_empty() {
                chunk.clear();
                chunk.take_more(&mut input).ok_or_else(|| self.malformed(&file.name))?;
                if take(&chunk)?.is_break() {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    fn batch<'a>(&self, chunk: &'a Chunk, wanted: Weights) -> Result<Batch<'a>> {
        let Chunk { sources, targets, weights, vertices } = chunk;
        if sources.is_empty() {
            return Ok(Batch::Vertices(vertices));
        }
        let weights = if wanted == Weights::Ignored { &[] } else { &weights[..] };
        for (edge, &weight) in weights.iter().enumerate() {
            if let Err(why) = check_weight(weight, wanted) {
                let (url, source, target) =
                    (&self.set.url, self.spell(sources[edge])?, self.spell(targets[edge])?);
                return Err(Error::BadInput(format!(
                    "{url}: the weight {weight} of the edge from {source} to {target} {why}, and prepare again"
                )));
            }
        }
        Ok(Batch::Edges { sources, targets, weights })
    }
}

/// Whether each edge that is no loop stands next to its reverse. A chunk without such edges shows nothing.
fn has_each_edge_both_ways(chunk: &Chunk) -> Option<bool> {
    let edges =
        Vec::from_iter(chunk.sources.iter().zip(&chunk.targets).filter(|(source, target)| source != target));
    (!edges.is_empty()).then(|| edges.chunks(2).all(|pair| pair.get(1) == Some(&(pair[0].1, pair[0].0))))
}
