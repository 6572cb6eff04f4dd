//! Writes a generated or lifted graph as files, side by side, on one machine or many.
//!
//! What a file holds depends only on the recipe, the number of files and its own number. In the order of
//! their names, the files hold copy after copy, each with its edges in the order of the base, unless they are
//! [shuffled](super::shuffled).
//!
//! A vertex that is in no edge takes a share of the rank, so a lift without it would be another graph. Such vertices
//! go to a folder of their own, and a base that has any is refused without one.

use std::collections::HashSet;
use std::io::{self, Write};
use std::ops::{ControlFlow, Range};

use lockstep_generate::{Base, Recipe};
use lockstep_program::Signedness;
use lockstep_protocol::{InputSpec, OutputFormat};
use lockstep_store::outputs::check_outside;
use lockstep_store::{Store, Writer, real_url};
use rayon::prelude::*;

use super::export_error::ExportError;
use super::file_sizes::FileSizes;
use super::isolated::isolated_vertices;
use super::marker::{MARKER, Marker};
use super::shuffled;
use crate::generated::check_ids;
use crate::listing::Edges;
use crate::reader::batch::BATCH_ROWS;
use crate::{Batch, EdgeWriter, Listing, Reader, Split, Weights, would_include};

/// Splits end where a base's files do, so they are uneven. Runs of this many are not.
const SPLITS_PER_UNIT: usize = 16;

/// The search for weights reads this many splits. It is the same on every machine, so that all shares agree.
const SPLITS_TO_SEARCH: usize = 256;

#[derive(Clone, Copy, Debug)]
pub struct Files<'a> {
    pub count: u32,
    pub format: OutputFormat,
    /// `None` for all of them.
    pub share: Option<Share>,
    pub order: RowOrder,
    /// Whether some files are many times as large as others.
    pub is_uneven: bool,
    /// The folder for the vertices that are in no edge. The first share writes them all.
    pub vertices_url: Option<&'a str>,
}

/// The order of the rows, across all files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowOrder {
    /// The rows come copy after copy, each in the order of the base.
    Natural,
    /// The edges of each source are together, and the sources are in random order, as a crawler fetches pages.
    Fetch,
    /// The rows are in random order, as after a repartitioning in Spark.
    Shuffled,
}

impl RowOrder {
    pub const NAMES: [(&str, RowOrder); 3] =
        [("natural", RowOrder::Natural), ("fetch", RowOrder::Fetch), ("shuffled", RowOrder::Shuffled)];
}

/// One of some equal parts of the files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    index: u32,
    count: u32,
}

impl Share {
    const ALL: Share = Share { index: 0, count: 1 };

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

    /// Returns its numbers among `0..total` if they are dealt out one by one. Files in their natural order are, so that the input of any one
    /// machine is spread over all the machines that have written it. Files in another order are cheaper to make in [runs](Self::of).
    fn dealt(self, total: usize) -> Vec<usize> {
        (self.index as usize..total).step_by(self.count as usize).collect()
    }
}

/// Returns the number of edges written.
///
/// The folder must be new or empty, since whatever else is in it would be read as part of the graph. A share allows
/// the files of any share of the same graph there, and replaces its own, so one that failed can be run again.
///
/// A marker comes first. It goes once all files are written, but a share cannot know that.
pub fn export(recipe: &Recipe, folder_url: &str, files: Files<'_>) -> Result<u64, ExportError> {
    let input = InputSpec { edges: recipe.to_string(), ..InputSpec::default() };
    let listing = Listing::list(&input)?;
    let base_checksum =
        matches!(recipe.base(), Base::Files { .. }).then(|| listing.checksum()).transpose()?;
    let marker = |holds_vertices, count, format| Marker {
        recipe: recipe.to_string(),
        base_checksum,
        holds_vertices,
        is_shuffled: files.order == RowOrder::Shuffled,
        is_in_fetch_order: files.order == RowOrder::Fetch,
        is_uneven: files.is_uneven,
        files: count,
        format,
    };
    let open = |url, marker| Destination::open(recipe, url, marker, files.share);
    let edges = open(folder_url, marker(false, files.count, files.format))?;
    let vertices = match files.vertices_url {
        Some(url) if format!("{url}/").starts_with(&format!("{}/", folder_url.trim_end_matches('/'))) => {
            return Err(ExportError::VerticesAmongEdges(url.into()));
        }
        url => url.map(|url| open(url, marker(true, 1, OutputFormat::Tsv))).transpose()?,
    };

    let is_weighted = match recipe.graph() {
        Some(graph) => graph.is_weighted(),
        None => has_weights(&listing, &input)?,
    };
    let reader = Reader::new(&listing, &input, if is_weighted { Weights::Any } else { Weights::Ignored })?;

    let isolated = match recipe.base() {
        Base::Files { url, .. } => isolated_vertices(url)?,
        Base::Generated(_) => Vec::new(),
    };
    match (vertices, isolated.first()) {
        (None, Some(&first)) => return Err(ExportError::IsolatedVertices { count: isolated.len(), first }),
        (Some(vertices), _) if files.share.is_none_or(|share| share.index == 0) => {
            vertices.fill(|folder, names| write_vertices(recipe, &isolated, folder.writer(&names[0])?))?
        }
        _ => {}
    }
    edges.fill(|folder, names| write_edges(recipe, &listing, &reader, is_weighted, files, folder, names))
}

/// Whether any edge of a base in files has a weight. Only a program that uses weights fails for a column that holds
/// something else in any row, so all rows are read, and such a column is left out.
fn has_weights(listing: &Listing, input: &InputSpec) -> Result<bool, crate::Error> {
    if !matches!(listing.edges, Edges::Files(_)) {
        return Ok(false);
    }
    let base = Listing { lift: None, ..listing.clone() };
    let reader = Reader::new(&base, input, Weights::Any)?;
    let search = |split: &Split| {
        let mut is_found = false;
        reader.read(split, &mut |batch| {
            is_found |= matches!(batch, Batch::Edges { weights, .. } if !weights.is_empty());
            ControlFlow::Continue(())
        })?;
        Ok(is_found)
    };
    match base.splits(SPLITS_TO_SEARCH).par_iter().map(search).try_reduce(|| false, |a, b| Ok(a || b)) {
        Err(crate::Error::BadInput(why)) => {
            tracing::warn!("the files will have no weights, since the base cannot be read with any: {why}");
            Ok(false)
        }
        outcome => outcome,
    }
}

fn write_edges(
    recipe: &Recipe,
    listing: &Listing,
    reader: &Reader,
    is_weighted: bool,
    files: Files<'_>,
    folder: &Store,
    names: &[String],
) -> Result<u64, ExportError> {
    let open = |file: usize| -> Result<_, ExportError> {
        Ok(EdgeWriter::for_order(
            files.order == RowOrder::Fetch,
            files.format,
            is_weighted,
            folder.writer(&names[file])?,
        )?)
    };
    let finish = |writer: EdgeWriter<Writer>| -> Result<(), ExportError> {
        // Only a lift checks the ids as they are read, and one copy needs none.
        if reader.ids_seen().decide()?.signedness() == Signedness::Signed {
            return Err(ExportError::NegativeId);
        }
        writer.finish()?.finish()?;
        Ok(())
    };
    let share = files.share.unwrap_or(Share::ALL);
    let sizes = FileSizes::new(names.len(), files.is_uneven);
    if files.order != RowOrder::Natural {
        let (own, keeps_pages) = (share.of(names.len()), files.order == RowOrder::Fetch);
        return shuffled::for_each_file(recipe, listing, reader, &sizes, own, keeps_pages, |file, rows| {
            let mut writer = open(file)?;
            for batch in rows.chunks(BATCH_ROWS) {
                let (sources, targets): (Vec<_>, Vec<_>) =
                    batch.iter().map(|edge| (edge.source, edge.target)).unzip();
                writer.write(&sources, &targets, &Vec::from_iter(batch.iter().map(|edge| edge.weight)))?;
            }
            finish(writer)
        });
    }

    let splits = listing.splits(sizes.units() * SPLITS_PER_UNIT);
    let write_file = |file: usize| {
        let mut writer = open(file)?;
        let (units, first_split) =
            (sizes.units_of(file..file + 1), |unit| unit * splits.len() / sizes.units());
        let own = &splits[first_split(units.start)..first_split(units.end)];
        let edges = own.iter().map(|split| copy_split(reader, split, &mut writer)).sum::<Result<u64, _>>()?;
        finish(writer).map(|()| edges)
    };
    share.dealt(names.len()).into_par_iter().with_max_len(1).map(write_file).sum()
}

/// A folder that holds nothing of the user's.
struct Destination {
    folder: Store,
    marker: Marker,
    names: Vec<String>,
    share: Option<Share>,
}

impl Destination {
    fn open(recipe: &Recipe, url: &str, marker: Marker, share: Option<Share>) -> Result<Self, ExportError> {
        let (folder, names) = (Store::open(url)?, Vec::from_iter(marker.names()));
        let is_expected =
            |name: &String| name == MARKER || share.is_some() && names.binary_search(name).is_ok();
        let found = folder.list("")?;
        if !found.iter().all(|object| is_expected(&object.path))
            || !found.is_empty() && !marker.is_in(&folder)?
        {
            let has_other_base = Marker::find(&folder)?
                .is_some_and(|it| it.recipe == marker.recipe && it.base_checksum != marker.base_checksum);
            let refusal = if has_other_base { ExportError::OtherBase } else { ExportError::FolderInUse };
            return Err(refusal(url.into()));
        }
        if let (Base::Files { url: base, .. }, Some(name)) = (recipe.base(), names.first())
            && would_include(base, &format!("{}/{name}", real_url(url)?.trim_end_matches('/')))
        {
            return Err(ExportError::FolderInBase(url.into()));
        }
        check_outside("the folder", url)?;
        Ok(Destination { folder, marker, names, share })
    }

    /// Has `write` write the files while the marker is in place.
    fn fill<T>(
        &self,
        write: impl FnOnce(&Store, &[String]) -> Result<T, ExportError>,
    ) -> Result<T, ExportError> {
        self.mark()?;
        let written = write(&self.folder, &self.names).and_then(|it| self.check_written().map(|()| it));
        // After a failure that left no file, the folder can be used again with other options.
        if self.share.is_none()
            && (written.is_ok() || self.folder.list("").is_ok_and(|found| found.len() == 1))
        {
            self.folder.delete(MARKER)?;
        }
        written
    }

    fn mark(&self) -> Result<(), ExportError> {
        let is_ours = self.marker.create(&self.folder)?;
        if is_ours { Ok(()) } else { Err(ExportError::FolderInUse(self.folder.url().into())) }
    }

    /// The folder may have been emptied meanwhile, or its mount may have gone. The marker must then be there to warn readers.
    fn check_written(&self) -> Result<(), ExportError> {
        let found = HashSet::<String>::from_iter(self.folder.list("")?.into_iter().map(|object| object.path));
        // The first share writes the only file of vertices.
        let share = self.share.filter(|_| !self.marker.holds_vertices).unwrap_or(Share::ALL);
        let own = match self.marker.is_shuffled || self.marker.is_in_fetch_order {
            true => share.of(self.names.len()).collect(),
            false => share.dealt(self.names.len()),
        };
        let mut own = own.into_iter().map(|file| &self.names[file]);
        let Some(lost) = own.find(|name| !found.contains(*name)) else { return Ok(()) };
        self.mark()?;
        Err(ExportError::FileLost(format!("{}/{lost}", self.folder.url())))
    }
}

/// Writes every copy of the base's `vertices`.
fn write_vertices(recipe: &Recipe, vertices: &[u64], file: Writer) -> Result<(), ExportError> {
    let mut file = io::BufWriter::new(file);
    writeln!(file, "id")?;
    match recipe.lift() {
        None => vertices.iter().try_for_each(|id| writeln!(file, "{id}"))?,
        Some(lift) => {
            check_ids(lift, vertices.iter().copied())?;
            for copy in 0..lift.copies() {
                vertices
                    .iter()
                    .try_for_each(|&vertex| writeln!(file, "{}", recipe.final_id(lift.id(copy, vertex))))?;
            }
        }
    }
    file.into_inner().map_err(io::IntoInnerError::into_error)?.finish()?;
    Ok(())
}

fn copy_split(
    reader: &Reader,
    split: &Split,
    writer: &mut EdgeWriter<impl io::Write + Send>,
) -> Result<u64, ExportError> {
    let (mut edges, mut written, mut ones) = (0, Ok(()), Vec::new());
    reader.read(split, &mut |batch| {
        if let Batch::Edges { sources, targets, weights } = batch {
            edges += sources.len() as u64;
            ones.resize(sources.len(), 1.0);
            written = writer.write(sources, targets, if weights.is_empty() { &ones } else { weights });
        }
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    written?;
    Ok(edges)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_take_turns_at_files_in_their_natural_order() {
        let files = [0, 1, 2].map(|index| Share::new(index, 3).unwrap().dealt(7));
        assert_eq!(files, [vec![0, 3, 6], vec![1, 4], vec![2, 5]]);
    }

    #[test]
    fn a_folder_that_loses_files_while_it_is_filled_is_refused_as_input() {
        let recipe = Recipe::from_url("generated:chain?length=5").unwrap().unwrap();
        for (share, lost) in [None, Share::new(0, 1)]
            .into_iter()
            .flat_map(|share| [&["part-00000.tsv"][..], &["part-00000.tsv", MARKER]].map(|it| (share, it)))
        {
            let site = tempfile::tempdir().unwrap();
            let url = site.path().to_str().unwrap();
            let marker = Marker {
                recipe: recipe.to_string(),
                base_checksum: None,
                holds_vertices: false,
                is_shuffled: false,
                is_in_fetch_order: false,
                is_uneven: false,
                files: 2,
                format: OutputFormat::Tsv,
            };
            let filled = Destination::open(&recipe, url, marker, share).unwrap().fill(|folder, names| {
                names.iter().try_for_each(|name| folder.put(name, "5\t6\n".into()))?;
                Ok(lost.iter().try_for_each(|name| folder.delete(name))?)
            });
            let listed = Listing::list(&InputSpec { edges: url.into(), ..InputSpec::default() });
            for error in [filled.err().map(|it| it.to_string()), listed.err().map(|it| it.to_string())] {
                assert!(
                    error.is_some_and(|it| it.contains("part-00000.tsv is missing")),
                    "{share:?} {lost:?}"
                );
            }
        }
    }
}
