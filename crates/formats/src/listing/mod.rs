//! The input as it was when the job was submitted, and its division into splits.

mod bare;
mod checks;
pub(crate) mod decision;
mod earlier;
pub(crate) mod evidence;
pub(crate) mod find;
pub(crate) mod glob;
mod list;
mod look;
mod pairs;
mod path_names;
pub(crate) mod preview;
pub(crate) mod reach;
pub(crate) mod several;
mod split;
mod stamp;
mod table_kinds;
mod warnings;

use std::collections::{BTreeMap, BTreeSet};

use self::preview::Look;
use lockstep_generate::{Graph, GraphSpec, Lift};
use lockstep_protocol::{InputSpec, PreparedGraph, Reading, VertexTable};
use lockstep_store::Object;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::bare::{find_files, urls_of, with_listed_folders};
use self::find::FileSet;
pub use self::split::Split;
pub use self::stamp::{Stamp, with_strict_versions};
use crate::bvgraph::BvGraph;
use crate::file::InputFile;
use crate::file::encoding::Encoding;
use crate::reader::columns::Table;
use crate::{Error, Result, prepared};

/// Two ids of seven digits, a separator and a newline.
const TYPICAL_LINE_BYTES: u64 = 16;

/// Every input file, with its size and version. Later builds read the first four fields, so those keep their encoding.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub(crate) edges: Edges,
    pub(crate) vertices: Option<FileSet>,
    pub(crate) labels: Option<FileSet>,
    pub(crate) tables: BTreeMap<VertexTable, FileSet>,
    /// If there is one, the edges and vertices are those of its base.
    pub(crate) lift: Option<Lift>,
    pub(crate) look: Look,
    pub(crate) evidence: evidence::Evidence,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Edges {
    Files(FileSet),
    Generated(GraphSpec),
    Prepared(prepared::Folder),
    BvGraph(BvGraph),
}

fn intact_body(encoded: &[u8]) -> Option<&[u8]> {
    let (checksum, body) = encoded.split_first_chunk()?;
    (u64::from_le_bytes(*checksum) == xxh3_64(body)).then_some(body)
}

impl Listing {
    /// Which columns were taken for what, and the first edge.
    pub fn reading(&self) -> Reading {
        self.look.reading()
    }

    /// Fails if a program that makes every edge lead both ways would get each edge of a symmetric matrix twice.
    pub fn check_fit_for_undirected_program(&self) -> Result<()> {
        match self.prepared_files() {
            Some(folder) if folder.has_mirrored_entries() => Err(Error::BadInput(format!(
                "{} was prepared from a symmetric matrix, whose edges it already has in both directions, and this \
                 program would double them; give --undirected to `lockstep prepare` with the matrix",
                folder.set.url
            ))),
            _ => Ok(()),
        }
    }

    /// Fails if the weights may be in the names of the input's folders, or of those from which it was prepared.
    pub fn check_fit_for_weights(&self) -> Result<()> {
        let Some(why) = self.doubt_about_weights() else { return Ok(()) };
        Err(Error::BadInput(match self.prepared_files() {
            Some(folder) => format!(
                "this job uses weights, and {} was prepared without any. {why} to `lockstep prepare`",
                folder.set.url
            ),
            None => why.clone(),
        }))
    }

    pub(crate) fn doubt_about_weights(&self) -> Option<&String> {
        let recorded = self.prepared_files().map(|folder| &folder.provenance.doubt_about_weights);
        recorded.unwrap_or(&self.look.doubt_about_weights).as_ref()
    }

    /// If the input is one.
    pub fn prepared_graph(&self) -> Option<PreparedGraph> {
        self.prepared_files().map(prepared::Folder::graph)
    }

    /// Whether a job with this `input` must leave out repeated edges. A graph that was prepared with `--undirected` and
    /// `--distinct` needs that again, since loading doubles its loops.
    pub fn is_distinct(&self, input: &InputSpec) -> bool {
        let doubles_loops = |it: &prepared::Folder| it.provenance.is_distinct && it.graph().is_undirected;
        input.distinct || self.prepared_files().is_some_and(doubles_loops)
    }

    /// Whether the graph was prepared with `--distinct`. A program that makes its edges lead both ways must merge them again.
    pub fn was_prepared_distinct(&self) -> bool {
        self.prepared_files().is_some_and(|it| it.provenance.is_distinct)
    }

    /// Adding or removing strings changes the numbers of the others. If the job may do either, a prepared graph of strings is
    /// read as any list of strings is, and this gives `None`.
    pub fn prepared_folder(&self) -> Option<&prepared::Folder> {
        let removes =
            [VertexTable::Within, VertexTable::Without].iter().any(|it| self.tables.contains_key(it));
        let changes_ids = removes || self.labels.is_some() || self.vertices.is_some();
        self.prepared_files().filter(|folder| !changes_ids || !folder.has_strings())
    }

    pub(crate) fn prepared_files(&self) -> Option<&prepared::Folder> {
        match &self.edges {
            Edges::Prepared(folder) => Some(folder),
            _ => None,
        }
    }

    /// With a checksum, because a listing with one size wrong would leave edges out.
    pub fn to_bytes(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a listing is plain data");
        [&xxh3_64(&body).to_le_bytes(), &body[..]].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Listing> {
        intact_body(bytes)
            .and_then(|body| postcard::from_bytes(body).ok())
            .ok_or_else(|| Error::BadInput("the job's list of input files is damaged in the store".into()))
    }

    /// Returns a rough guess from the files' sizes, or from a Parquet footer if that gives more.
    pub fn estimated_edges(&self) -> u64 {
        let edges = self.wholes().into_iter().filter(|(whole, _)| whole.table != Table::Vertices);
        let by_size = edges.map(|(whole, _)| whole.file_cost).sum::<u64>().div_ceil(TYPICAL_LINE_BYTES);
        by_size.max(self.look.parquet_rows.unwrap_or(0)) * self.copies()
    }

    /// Cuts the files, edges first and copy by copy, into splits that cost at most about `1 / count` of the whole.
    /// A compressed file is one split however large it is. The result depends on nothing but the arguments.
    pub fn splits(&self, count: usize) -> Vec<Split> {
        let wholes = self.wholes();
        let cost_of_a_copy: u64 = wholes.iter().map(|(whole, _)| whole.file_cost).sum();
        let split_cost = cost_of_a_copy.div_ceil((count.max(1) as u64).div_ceil(self.copies())).max(1);
        let mut splits = Vec::new();
        for copy in 0..self.copies() {
            for (whole, is_splittable) in &wholes {
                let pieces = if *is_splittable { whole.file_cost.div_ceil(split_cost) } else { 1 };
                splits.extend((0..pieces).map(|piece| Split { piece, pieces, copy, ..*whole }));
            }
        }
        splits
    }

    /// Whoever has read all splits must call this with the edges that they gave, since no one split can
    /// tell whether the input has as many as it declares.
    pub fn check_edge_count(&self, found: u64) -> Result<()> {
        self.bv_graph().map_or(Ok(()), |graph| graph.check_edge_count(found, self.copies()))
    }

    /// Fails if a listed file now has another version or other content. One that is gone matters only if it is read again.
    pub fn check_unchanged(&self) -> Result<()> {
        for listed in self.all_sets() {
            let find = || {
                let find_anew = || FileSet::find(&listed.url).map(|found| found.files);
                listed.list_all_pages_at_once().map_or_else(find_anew, Ok)
            };
            let files = match (!listed.root.is_empty()).then(find) {
                // Something that cannot be listed has turned up, such as a link whose target has been deleted.
                None | Some(Err(Error::BadInput(_) | Error::Inaccessible { .. })) => listed.look_again()?,
                Some(found) => found?,
            };
            for now in files {
                if let Ok(index) = listed.files.binary_search_by(|file| file.path.cmp(&now.path))
                    && (listed.files[index].bytes, &listed.files[index].version) != (now.bytes, &now.version)
                {
                    return Err(Error::from_store(
                        &listed.url_of(&now),
                        lockstep_store::Error::Changed(now.path),
                    ));
                }
            }
        }
        self.evidence.check_hashes(&self.files_without_checksums())
    }

    /// Returns `None` if the split's file is gone, or needs no stamp because it has an ETag or is a prepared graph's.
    pub fn stamp(&self, split: &Split) -> Option<Stamp> {
        Stamp::of(&self.url_of(split)?)
    }

    /// Fails if the files of `splits` that have just been read may not be those that were listed.
    pub fn check_read<'a>(&self, splits: impl Iterator<Item = &'a Split>) -> Result<()> {
        let urls = BTreeSet::from_iter(splits.filter_map(|split| self.url_of(split)));
        urls.iter().try_for_each(|url| self.evidence.check_read(url))
    }

    /// Fails if [`Self::check_read`] would for any split.
    pub fn check_any_read(&self) -> Result<()> {
        self.files_without_checksums().iter().try_for_each(|file| self.evidence.check_read(&file.path))
    }

    fn url_of(&self, split: &Split) -> Option<String> {
        Some(match self.sets().find(|(table, _)| *table == split.table) {
            Some((_, set)) => set.url_of(&set.files[split.file]),
            None => self.bv_graph()?.sets[0].url.clone(),
        })
    }

    /// As [`Self::files`], but of a prepared graph only the manifest, which vouches for the rest.
    fn files_without_checksums(&self) -> Vec<Object> {
        self.files().into_iter().filter(|file| !prepared::is_labelled_by_its_graph(&file.path)).collect()
    }

    /// Every file of the input, with its whole URL as its path.
    pub fn files(&self) -> Vec<Object> {
        self.all_sets().flat_map(FileSet::with_whole_urls).collect()
    }

    /// Reads every file, and gives a hash of their names and contents. Unlike a version, it is the same for a copy.
    pub(crate) fn checksum(&self) -> Result<u64> {
        let mut hashes = Vec::new();
        for set in self.all_sets() {
            let stores = set.open()?;
            let hash = |file: &Object| {
                let InputFile { store, object, url, .. } = stores.file(file);
                let content = store.checksum(&object).map_err(|error| Error::from_store(&url, error))?;
                Ok(xxh3_64_with_seed(file.path.as_bytes(), content))
            };
            hashes.extend(set.files.par_iter().map(hash).collect::<Result<Vec<_>>>()?);
        }
        Ok(hashes.into_iter().fold(0, u64::wrapping_add))
    }

    fn all_sets(&self) -> impl Iterator<Item = &FileSet> {
        let sets = self.sets().map(|(_, set)| set).chain(self.prepared_files().map(|folder| &folder.set));
        sets.chain(self.tables.values()).chain(self.bv_graph().into_iter().flat_map(|graph| &graph.sets))
    }

    fn bv_graph(&self) -> Option<&BvGraph> {
        match &self.edges {
            Edges::BvGraph(graph) => Some(graph),
            _ => None,
        }
    }

    pub(crate) fn copies(&self) -> u64 {
        self.lift.map_or(1, Lift::copies)
    }

    /// Each file of the first copy as one split, and whether it can be cut.
    fn wholes(&self) -> Vec<(Split, bool)> {
        let whole = |table, file, file_bytes, file_cost| Split {
            table,
            file,
            piece: 0,
            pieces: 1,
            copy: 0,
            file_bytes,
            file_cost,
        };
        let mut wholes = Vec::new();
        if let Edges::Generated(spec) = &self.edges {
            let edges = Graph::new(spec).expect("its recipe was checked").estimated_edges();
            wholes.push((whole(Table::Edges, 0, 0, edges.saturating_mul(TYPICAL_LINE_BYTES)), true));
        }
        for (file, bytes, rows) in self.prepared_files().into_iter().flat_map(prepared::Folder::edge_files) {
            wholes.push((whole(Table::Edges, file, bytes, rows * TYPICAL_LINE_BYTES), true));
        }
        if let Some(graph) = self.bv_graph() {
            wholes.push((whole(Table::Edges, 0, graph.bytes(), graph.edges() * TYPICAL_LINE_BYTES), true));
        }
        for (table, set) in self.sets() {
            for (file, Object { path, bytes, .. }) in set.files.iter().enumerate() {
                let encoding = Encoding::from_name(path);
                wholes.push((
                    whole(table, file, *bytes, bytes * encoding.expansion()),
                    encoding.is_splittable(),
                ));
            }
        }
        wholes
    }

    pub(crate) fn sets(&self) -> impl Iterator<Item = (Table, &FileSet)> {
        let edges = match &self.edges {
            Edges::Files(set) => Some((Table::Edges, set)),
            Edges::Generated(_) | Edges::Prepared(_) | Edges::BvGraph(_) => None,
        };
        let vertices = self.vertices.iter().map(|set| (Table::Vertices, set));
        edges.into_iter().chain(vertices).chain(self.labels.iter().map(|set| (Table::Labels, set)))
    }
}

/// The least scale that has room for the ids of the base at `url`. `None` unless that is a graph in WebGraph's format,
/// which declares its ids without being read.
pub fn declared_scale(url: &str) -> Result<Option<u32>> {
    let found = BvGraph::locate(&FileSet::find(url)?)?;
    Ok(found.map(|(_, properties)| properties.nodes.next_power_of_two().ilog2()))
}
