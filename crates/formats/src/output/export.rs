//! Writes a generated or lifted graph as files, side by side, on one machine or many.
//!
//! What a file holds depends only on the recipe, the number of files and its own number. In the order of
//! their names, the files hold copy after copy, each with its edges in the order of the base, unless they are
//! [shuffled](super::shuffled).

use std::io;
use std::ops::{ControlFlow, Range};

use lockstep_generate::Recipe;
use lockstep_protocol::{InputSpec, OutputFormat};
use lockstep_store::Store;
use lockstep_store::outputs::check_outside;
use rayon::prelude::*;

use super::shuffled;
use crate::reader::batch::BATCH_ROWS;
use crate::{Batch, EdgeWriter, Listing, Reader, Split, Weights};

/// Splits end where a base's files do, so they are uneven. Runs of this many are not.
const SPLITS_PER_FILE: usize = 16;

#[derive(Clone, Copy, Debug)]
pub struct Files {
    pub count: u32,
    pub format: OutputFormat,
    /// `None` for all of them.
    pub share: Option<Share>,
    /// Whether the rows are in random order across all files, as after a repartitioning in Spark.
    pub is_shuffled: bool,
}

/// One of some equal runs of the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    index: u32,
    count: u32,
}

impl Share {
    pub fn new(index: u32, count: u32) -> Option<Share> {
        (index < count).then_some(Share { index, count })
    }

    pub fn index(self) -> u32 {
        self.index
    }

    pub fn count(self) -> u32 {
        self.count
    }

    /// The ranges of all shares follow each other, and together cover `0..total`.
    pub fn of(self, total: usize) -> Range<usize> {
        let start_of = |index: u32| (total as u128 * u128::from(index) / u128::from(self.count)) as usize;
        start_of(self.index)..start_of(self.index + 1)
    }
}

#[derive(Debug, thiserror::Error)]
pub enum ExportError {
    #[error("{0} is not empty; choose another folder, or empty this one")]
    FolderInUse(String),
    #[error(transparent)]
    Base(#[from] crate::Error),
    #[error(transparent)]
    Store(#[from] lockstep_store::Error),
    #[error("could not write the edges: {0}")]
    Write(#[from] io::Error),
}

/// Returns the number of edges written. The weights of a base in files are left out.
///
/// The folder must be new or empty, since whatever else is in it would be read as part of the graph. A
/// share allows the files of any share there, and replaces its own, so one that failed can be run again.
pub fn export(recipe: &Recipe, folder_url: &str, files: Files) -> Result<u64, ExportError> {
    let names: Vec<String> = (0..files.count)
        .map(|file| {
            format!("part-{file:0digits$}.{}", files.format.extension(), digits = digits(files.count))
        })
        .collect();
    let folder = Store::open(folder_url)?;
    let is_expected = |name: &String| files.share.is_some() && names.binary_search(name).is_ok();
    if !folder.list("")?.iter().all(|object| is_expected(&object.path)) {
        return Err(ExportError::FolderInUse(folder_url.into()));
    }

    check_outside("the folder", folder_url)?;

    let input = InputSpec { edges: recipe.to_string(), ..InputSpec::default() };
    let listing = Listing::list(&input)?;
    let is_weighted = recipe.graph().is_some_and(|graph| graph.is_weighted());
    let reader = Reader::new(&listing, &input, if is_weighted { Weights::Any } else { Weights::Ignored })?;
    let open = |file: usize| -> Result<_, ExportError> {
        Ok(EdgeWriter::new(files.format, is_weighted, folder.writer(&names[file])?)?)
    };
    let own = files.share.map_or(0..names.len(), |share| share.of(names.len()));
    if files.is_shuffled {
        return shuffled::for_each_file(&listing, &reader, names.len(), own, |file, rows| {
            let mut writer = open(file)?;
            for batch in rows.chunks(BATCH_ROWS) {
                let (sources, targets): (Vec<_>, Vec<_>) =
                    batch.iter().map(|edge| (edge.source, edge.target)).unzip();
                writer.write(&sources, &targets, &Vec::from_iter(batch.iter().map(|edge| edge.weight)))?;
            }
            writer.finish()?.finish()?;
            Ok(())
        });
    }

    let splits = listing.splits(names.len() * SPLITS_PER_FILE);
    let write_file = |file: usize| {
        let mut writer = open(file)?;
        let own = &splits[Share { index: file as u32, count: files.count }.of(splits.len())];
        let edges =
            own.iter().map(|split| copy_split(&reader, split, &mut writer)).sum::<Result<u64, _>>()?;
        writer.finish()?.finish()?;
        Ok(edges)
    };
    own.into_par_iter().with_max_len(1).map(write_file).sum()
}

/// Enough for the names to sort as the numbers do.
fn digits(count: u32) -> usize {
    count.to_string().len().max(5)
}

fn copy_split(
    reader: &Reader,
    split: &Split,
    writer: &mut EdgeWriter<impl io::Write + Send>,
) -> Result<u64, ExportError> {
    let (mut edges, mut written) = (0, Ok(()));
    reader.read(split, &mut |batch| {
        if let Batch::Edges { sources, targets, weights } = batch {
            edges += sources.len() as u64;
            written = writer.write(sources, targets, weights);
        }
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    written?;
    Ok(edges)
}
