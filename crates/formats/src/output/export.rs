//! Writes a generated or lifted graph as files, side by side, on one machine or many.
//!
//! What a file holds depends only on the recipe, the number of files and its own number. In the order of
//! their names, the files hold copy after copy, each with its edges in the order of the base, unless they are
//! [shuffled](super::shuffled).
//!
//! A vertex that is in no edge takes a share of the rank, so a lift without it would be another graph. Such vertices
//! go to a folder of their own, and a base that has any is refused without one.

use std::io::{self, Write};
use std::ops::{ControlFlow, Range};

use lockstep_generate::{Base, Recipe};
use lockstep_protocol::{InputSpec, OutputFormat};
use lockstep_store::Store;
use lockstep_store::outputs::check_outside;
use rayon::prelude::*;

use super::isolated::isolated_vertices;
use super::shuffled;
use crate::generated::check_ids;
use crate::reader::batch::BATCH_ROWS;
use crate::{Batch, EdgeWriter, Listing, Reader, Split, Weights};

/// Splits end where a base's files do, so they are uneven. Runs of this many are not.
const SPLITS_PER_FILE: usize = 16;
const VERTICES_NAME: &str = "part-00000.tsv";

#[derive(Clone, Copy, Debug)]
pub struct Files<'a> {
    pub count: u32,
    pub format: OutputFormat,
    /// `None` for all of them.
    pub share: Option<Share>,
    /// Whether the rows are in random order across all files, as after a repartitioning in Spark.
    pub is_shuffled: bool,
    /// The folder for the vertices that are in no edge. The first share writes them all.
    pub vertices_url: Option<&'a str>,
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
    #[error(
        "the base has {count} vertices that are in no edge, such as {first}, and edge files cannot hold those; pass \
         --vertices-output FOLDER, and give that folder to the job as --vertices"
    )]
    IsolatedVertices { count: usize, first: u64 },
    #[error("{0} would be read as edges; choose a folder for the vertices outside that of the edges")]
    VerticesAmongEdges(String),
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
pub fn export(recipe: &Recipe, folder_url: &str, files: Files<'_>) -> Result<u64, ExportError> {
    let names: Vec<String> = (0..files.count)
        .map(|file| {
            format!("part-{file:0digits$}.{}", files.format.extension(), digits = digits(files.count))
        })
        .collect();
    let folder = open_unused(folder_url, &names, files.share)?;
    let vertices_folder = match files.vertices_url {
        Some(url) if format!("{url}/").starts_with(&format!("{}/", folder_url.trim_end_matches('/'))) => {
            return Err(ExportError::VerticesAmongEdges(url.into()));
        }
        url => url.map(|url| open_unused(url, &[VERTICES_NAME.to_owned()], files.share)).transpose()?,
    };

    let input = InputSpec { edges: recipe.to_string(), ..InputSpec::default() };
    let listing = Listing::list(&input)?;
    let is_weighted = recipe.graph().is_some_and(|graph| graph.is_weighted());
    let reader = Reader::new(&listing, &input, if is_weighted { Weights::Any } else { Weights::Ignored })?;

    let isolated = match recipe.base() {
        Base::Files { url, .. } => isolated_vertices(url)?,
        Base::Generated(_) => Vec::new(),
    };
    match (vertices_folder, isolated.first()) {
        (None, Some(&first)) => return Err(ExportError::IsolatedVertices { count: isolated.len(), first }),
        (Some(folder), _) if files.share.is_none_or(|share| share.index == 0) => {
            write_vertices(recipe, &isolated, &folder)?
        }
        _ => {}
    }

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

/// The folder may hold nothing, or for a share, nothing but `names`, which are in order.
fn open_unused(url: &str, names: &[String], share: Option<Share>) -> Result<Store, ExportError> {
    let folder = Store::open(url)?;
    let is_expected = |name: &String| share.is_some() && names.binary_search(name).is_ok();
    if !folder.list("")?.iter().all(|object| is_expected(&object.path)) {
        return Err(ExportError::FolderInUse(url.into()));
    }
    check_outside("the folder", url)?;
    Ok(folder)
}

/// Writes every copy of the base's `vertices`.
fn write_vertices(recipe: &Recipe, vertices: &[u64], folder: &Store) -> Result<(), ExportError> {
    let mut file = io::BufWriter::new(folder.writer(VERTICES_NAME)?);
    writeln!(file, "id")?;
    match recipe.lift() {
        None => vertices.iter().try_for_each(|id| writeln!(file, "{id}"))?,
        Some(lift) => {
            check_ids(lift, vertices.iter().copied())?;
            for copy in 0..lift.copies() {
                vertices.iter().try_for_each(|&vertex| writeln!(file, "{}", lift.id(copy, vertex)))?;
            }
        }
    }
    file.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?;
    Ok(())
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
