//! The input as it was when the job was submitted, and its division into splits.

mod bare;
mod checks;
pub(crate) mod find;
pub(crate) mod glob;
mod look;
pub(crate) mod reach;
pub(crate) mod several;
mod split;
mod stamp;

use std::collections::BTreeMap;

use lockstep_generate::{Base, Graph, GraphSpec, Lift, Recipe};
use lockstep_protocol::{InputSpec, PreparedGraph, Reading, VertexTable};
use lockstep_store::Object;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use self::bare::{find_files, urls_of};
use self::checks::Role;
use self::find::FileSet;
use self::look::Look;
pub use self::split::Split;
pub use self::stamp::{Stamp, with_strict_versions};
use crate::bvgraph::BvGraph;
use crate::file::encoding::Encoding;
use crate::file::{InputFile, damaged};
use crate::reader::batch::Content;
use crate::text::declared::Declared;
use crate::{Error, Result, prepared, tables};

/// Two ids of seven digits, a separator and a newline.
const TYPICAL_LINE_BYTES: u64 = 16;

/// Every input file, with its size and version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub(crate) edges: Edges,
    pub(crate) vertices: Option<FileSet>,
    pub(crate) labels: Option<FileSet>,
    pub(crate) tables: BTreeMap<VertexTable, FileSet>,
    /// If there is one, the edges and vertices are those of its base.
    pub(crate) lift: Option<Lift>,
    pub(crate) look: Look,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Edges {
    Files(FileSet),
    Generated(GraphSpec),
    Prepared(prepared::Folder),
    BvGraph(BvGraph),
}

impl Listing {
    /// Fails if the edges are missing or have no bytes, or if the vertices or a table are missing.
    /// It also fails if the first rows of an input cannot be read, or do not settle which column is which.
    /// Of a graph in WebGraph's format, this reads all of the offsets, or else all of the graph.
    pub fn list(input: &InputSpec) -> Result<Listing> {
        let recipe = Recipe::from_url(&input.edges)?;
        let edges = match recipe.as_ref().map(Recipe::base) {
            _ if several::applies_to(input) => Edges::Files(find_several(input)?),
            None => find_edges(&input.edges, input)?,
            Some(Base::Files { url, .. }) => find_edges(url, input)?,
            Some(Base::Generated(spec)) => Edges::Generated(*spec),
        };
        if let Edges::Prepared(folder) = &edges {
            let url = &folder.set.url;
            if recipe.is_some() {
                return Err(Error::BadInput(format!("{url} is a prepared graph; a base must be edge files")));
            }
            if input.undirected && folder.has_mirrored_entries() {
                return Err(Error::BadInput(format!(
                    "{url} was prepared from a symmetric matrix, whose edges it already has in both directions; leave \
                     out --undirected, or give it to `lockstep prepare` with the matrix"
                )));
            }
            if folder.has_strings() && !input.ids.are_strings() {
                return Err(Error::BadInput(format!("the ids of {url} are strings; pass --ids string")));
            }
            if folder.has_strings() && input.vertices.is_some() {
                return Err(Error::BadInput(format!(
                    "{url} was prepared with string ids, so a job cannot add vertices; give --vertices to \
                     `lockstep prepare` instead"
                )));
            }
            if !input.columns.is_empty() || input.header.is_some() {
                return Err(Error::BadInput(format!(
                    "{url} is a prepared graph, which has no columns or header; give those options to \
                     `lockstep prepare` alone"
                )));
            }
        }
        let may_hold_strings = match &edges {
            Edges::Prepared(folder) => folder.has_strings(),
            edges => recipe.is_none() && matches!(edges, Edges::Files(_)),
        };
        if input.ids.are_strings() && !may_hold_strings {
            let url = &input.edges;
            return Err(Error::BadInput(format!("the ids of {url} are numbers; leave out --ids string")));
        }
        let beside_edges =
            |url: Option<&String>, role| url.map(|url| find_beside(&edges, url, role, input)).transpose();
        let vertices = beside_edges(input.vertices.as_ref(), Role::Vertices)?;
        let labels = beside_edges(input.labels.as_ref(), Role::Table(VertexTable::Initial))?;
        if let Some(set) = &labels {
            if recipe.is_some() || !matches!(edges, Edges::Files(_)) {
                return Err(Error::BadInput(format!(
                    "{} is a whole graph, so the labels in --initial cannot be added to it; give the new edges as files",
                    input.edges
                )));
            }
            tables::check_complete(set, VertexTable::Initial)?;
        }
        let mut tables = BTreeMap::new();
        for table in VertexTable::ALL {
            if let Some(set) = beside_edges(input.url_of(table), Role::Table(table))? {
                tables::check_complete(&set, table)?;
                tables.insert(table, set);
            }
        }
        let lift = recipe.and_then(|recipe| recipe.lift());
        let listing = Listing { edges, vertices, labels, tables, lift, look: Look::default() };
        Ok(Listing { look: Look::at(&listing, input)?, ..listing })
    }

    /// Which columns were taken for what, and the first edge.
    pub fn reading(&self) -> Reading {
        self.look.reading()
    }

    /// Fails if a program that makes every edge lead both ways would get each edge of a symmetric matrix twice.
    pub fn check_fit_for_undirected_program(&self) -> Result<()> {
        match self.prepared_folder() {
            Some(folder) if folder.has_mirrored_entries() => Err(Error::BadInput(format!(
                "{} was prepared from a symmetric matrix, whose edges it already has in both directions, and this \
                 program would double them; give --undirected to `lockstep prepare` with the matrix",
                folder.set.url
            ))),
            _ => Ok(()),
        }
    }

    /// If the input is one.
    pub fn prepared_graph(&self) -> Option<PreparedGraph> {
        self.prepared_folder().map(prepared::Folder::graph)
    }

    pub fn prepared_folder(&self) -> Option<&prepared::Folder> {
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
        let intact =
            bytes.split_first_chunk().filter(|(sum, body)| u64::from_le_bytes(**sum) == xxh3_64(body));
        intact
            .and_then(|(_, body)| postcard::from_bytes(body).ok())
            .ok_or_else(|| Error::BadInput("the job's list of input files is damaged in the store".into()))
    }

    /// Returns a rough guess from the files' sizes, or from a Parquet footer if that gives more.
    pub fn estimated_edges(&self) -> u64 {
        let edges = self.wholes().into_iter().filter(|(whole, _)| whole.content != Content::Vertices);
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

    /// Fails if a listed file now has another version. One that is gone matters only if it is read again.
    pub fn check_unchanged(&self) -> Result<()> {
        for listed in self.all_sets() {
            let files = match (!listed.root.is_empty()).then(|| FileSet::find(&listed.url)) {
                // Something that cannot be listed has turned up, such as a link whose target has been deleted.
                None | Some(Err(Error::BadInput(_) | Error::Inaccessible { .. })) => listed.look_again()?,
                Some(found) => found?.files,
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
        Ok(())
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
        let sets = self.sets().map(|(_, set)| set).chain(self.prepared_folder().map(|folder| &folder.set));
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
        let whole = |content, file, file_bytes, file_cost| Split {
            content,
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
            wholes.push((whole(Content::Edges, 0, 0, edges.saturating_mul(TYPICAL_LINE_BYTES)), true));
        }
        for (file, bytes, rows) in self.prepared_folder().into_iter().flat_map(prepared::Folder::edge_files) {
            wholes.push((whole(Content::Edges, file, bytes, rows * TYPICAL_LINE_BYTES), true));
        }
        if let Some(graph) = self.bv_graph() {
            wholes.push((whole(Content::Edges, 0, graph.bytes(), graph.edges() * TYPICAL_LINE_BYTES), true));
        }
        for (content, set) in self.sets() {
            for (file, Object { path, bytes, .. }) in set.files.iter().enumerate() {
                let encoding = Encoding::from_name(path);
                wholes.push((
                    whole(content, file, *bytes, bytes * encoding.expansion()),
                    encoding.is_splittable(),
                ));
            }
        }
        wholes
    }

    fn sets(&self) -> impl Iterator<Item = (Content, &FileSet)> {
        let edges = match &self.edges {
            Edges::Files(set) => Some((Content::Edges, set)),
            Edges::Generated(_) | Edges::Prepared(_) | Edges::BvGraph(_) => None,
        };
        let vertices = self.vertices.iter().map(|set| (Content::Vertices, set));
        edges.into_iter().chain(vertices).chain(self.labels.iter().map(|set| (Content::Labels, set)))
    }
}

/// The least scale that has room for the ids of the base at `url`. `None` unless that is a graph in WebGraph's format,
/// which declares its ids without being read.
pub fn declared_scale(url: &str) -> Result<Option<u32>> {
    let nodes = BvGraph::nodes_among(&FileSet::find(url)?)?;
    Ok(nodes.map(|nodes| nodes.next_power_of_two().ilog2()))
}

fn find_edges(url: &str, input: &InputSpec) -> Result<Edges> {
    let (set, all) = FileSet::find_among(url)?;
    if let Some(graph) = BvGraph::among(&set)? {
        return Ok(Edges::BvGraph(graph));
    }
    let set = existing(set)?;
    if prepared::Folder::is_among(&set) {
        return prepared::Folder::of(set).map(Edges::Prepared);
    }
    if input.vertices.is_none() && input.labels.is_none() && set.files.iter().all(|file| file.bytes == 0) {
        return Err(Error::BadInput(format!("{url} is empty; a graph needs at least one edge")));
    }
    checks::check(&set, &all, Role::Edges, input)?;
    Ok(Edges::Files(set))
}

fn find_several(input: &InputSpec) -> Result<FileSet> {
    let find_one =
        |url: &str| match Recipe::from_url(url)?.is_none().then(|| find_edges(url, input)).transpose()? {
            Some(Edges::Files(set)) => Ok(set),
            _ => Err(Error::BadInput(format!(
                "{url} is a whole graph, and not a table of edges, so it must be the only --input"
            ))),
        };
    let set = existing(several::gather(input, find_one)?)?;
    checks::partitions::check(&set, Role::Edges, input).map(|()| set)
}

/// Finds the vertices or a table that go with `edges`.
fn find_beside(edges: &Edges, url: &str, role: Role, input: &InputSpec) -> Result<FileSet> {
    let (set, all) = FileSet::find_among(url)?;
    let set = existing(set)?;
    checks::check(&set, &all, role, input)?;
    if let Edges::Files(edges) = edges {
        checks::check_apart(edges, &set, role)?;
    }
    Ok(set)
}

fn existing(set: FileSet) -> Result<FileSet> {
    let url = &set.url;
    if set.files.is_empty() {
        let advice = "check the path, and note that names starting with _ or . are skipped";
        return Err(Error::missing(url, format!("no files found at {url}; {advice}")));
    }
    for file in &set.files {
        let encoding = Encoding::from_name(&file.path);
        if file.bytes == 0 && encoding != Encoding::Plain {
            return Err(damaged(&set.url_of(file), encoding, "it is empty"));
        }
        if file.bytes == 0 && Declared::from_name(&file.path).is_some() {
            let url = set.url_of(file);
            return Err(Error::BadInput(format!(
                "{url} is empty, so it is truncated; copy or write it again"
            )));
        }
    }
    Ok(set)
}
