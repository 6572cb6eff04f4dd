//! Reads a prepared graph as any other input, from its plain copy of the edges.

use lockstep_graph::Chunk;
use lockstep_program::Signedness;
use lockstep_store::Store;

use super::Folder;
use super::manifest::Holds;
use crate::id_type::IdNotes;
use crate::reader::batch::{Batch, Sink, Weights, check_weight};
use crate::{Error, Result, Split};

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
        let file = &self.manifest.files[split.file];
        let Holds::Edges { sections, .. } = file.holds else { panic!("{} holds no edges", file.name) };
        notes.declare(self.manifest.ids.integer);
        let is_signed = self.manifest.ids.signedness() == Signedness::Signed;
        if split.share_of(sections).is_empty() {
            return Ok(());
        }
        let (bundle, mut bytes, mut chunk) = (self.open(store, file)?, Vec::new(), Chunk::default());
        for section in split.share_of(sections) {
            bundle.read_piece(section, &mut bytes).map_err(|error| self.failure(error))?;
            let mut input = &bytes[..];
            while !input.is_empty() {
                chunk.clear();
                chunk.take_more(&mut input).ok_or_else(|| self.malformed(&file.name))?;
                for ids in [&chunk.sources, &chunk.targets, &chunk.vertices] {
                    notes.note_column(&self.set.url, ids, is_signed);
                }
                if sink(self.batch(&chunk, weights)?).is_break() {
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
