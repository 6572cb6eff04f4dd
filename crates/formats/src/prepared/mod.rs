//! The folder that `lockstep prepare` writes: a graph as it is once loaded, and as it was before.
//!
//! ```text
//! manifest.prepared        the format's number; the graph's id, layout, type of ids and provenance, and what every other file holds
//! survey.prepared          where the partitions are cut
//! partitions-*.prepared    each partition, and apart from it its weights if the input had any
//! strings-*.prepared       if the ids are strings, each partition's run of them
//! edges-*.prepared         the edges and listed vertices as they were read, for a job that needs another layout
//! _SUCCESS
//! ```
//!
//! Invariant: whatever is read is from the one graph whose manifest was listed, exactly as it was written.
//! Each file is a checksummed bundle, labelled with the graph's id and its own name, so one that is damaged,
//! renamed or from another graph is an error. The folder as a whole may be copied or moved.

mod earlier;
mod edges;
mod manifest;
mod partitions;
mod strings;
mod write;

use std::collections::BTreeMap;
use std::sync::Arc;

pub use self::manifest::{File, Provenance};
use self::manifest::{Holds, Manifest};
use lockstep_protocol::{Ids, InputFault, PartitionId, PreparedGraph};
use lockstep_store::bundle::BundleReader;
use lockstep_store::{Object, Store};
use serde::{Deserialize, Serialize};

pub use self::partitions::PartitionReader;
pub use self::strings::StringReader;
pub use self::write::{Draft, EdgeCopier};
use crate::listing::find::{self, FileSet};
use crate::{Error, Result};

/// Must rise with any change to what the bytes of a manifest, a survey, a partition or a chunk mean. The
/// module `earlier` must then read the format before, and the command's tests keep graphs from every release.
const FORMAT: u32 = 5;
const EXTENSION: &str = ".prepared";
const MANIFEST: &str = "manifest.prepared";
const FORMAT_KEY: u64 = 0;
const BODY_KEY: u64 = 1;
/// A manifest need not have this piece.
const PROVENANCE_KEY: u64 = 2;
const ADVICE: &str = "prepare the graph again, and leave its folder alone while jobs run on it";

type Bundles = BTreeMap<PartitionId, Arc<BundleReader>>;

/// A complete prepared graph, and the versions of its files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Folder {
    pub(crate) set: FileSet,
    format: u32,
    manifest: Manifest,
    pub(crate) provenance: Provenance,
}

impl Folder {
    /// Whether any of these files is part of a prepared graph, and so none can be read as plain edges.
    pub(crate) fn is_among(set: &FileSet) -> bool {
        set.files.iter().any(|file| file.path.ends_with(EXTENSION))
    }

    /// Fails unless `set` is exactly the files of one complete graph.
    pub(crate) fn of(set: FileSet) -> Result<Folder> {
        let (store, url) = (find::open(&set.root)?, &set.url);
        let refuse = |why: String| Err(Error::BadInput(why));
        if let Some(inner) = set.files.iter().find(|file| file.path.ends_with(&format!("/{MANIFEST}"))) {
            let inner = set.url_of(inner);
            return refuse(format!("{url} has a prepared graph inside it, {inner}; name that folder alone"));
        }
        match store.head("_SUCCESS") {
            Err(lockstep_store::Error::NotFound(_)) => {
                return refuse(format!(
                    "{url} is an unfinished prepared graph: it has no _SUCCESS; wait for `lockstep prepare` \
                     to end, or run it again"
                ));
            }
            found => found.map_err(|error| failure(url, error))?,
        };
        let (format, manifest, provenance) = read_manifest(&store, &set)?;
        for file in &manifest.files {
            let found = object(&set, &file.name)?;
            if found.bytes != file.bytes {
                let (url, found, written) = (set.url_of(found), found.bytes, file.bytes);
                return refuse(format!("{url} has {found} bytes, but was prepared with {written}; {ADVICE}"));
            }
        }
        if set.files.len() > manifest.files.len() + 1 {
            let is_known = |path: &str| path == MANIFEST || manifest.files.iter().any(|it| it.name == path);
            let stray = set.files.iter().find(|file| !is_known(&file.path)).expect("one is too many");
            let stray = set.url_of(stray);
            return refuse(format!("{stray} is no part of the prepared graph beside it; move it elsewhere"));
        }
        let mut folder = Folder { set, format, manifest, provenance };
        folder.provenance.has_mirrored_entries |= folder.may_hide_mirrored_entries(&store)?;
        Ok(folder)
    }

    /// Fails if the graph has strings, and a job with such `ids` would not write them as they were read.
    pub(crate) fn check_kind_of_strings(&self, ids: Ids) -> Result<()> {
        let what = match self.provenance.ids {
            _ if !self.has_strings() => return Ok(()),
            own if own.map_or(ids.are_strings(), |own| own == ids) => return Ok(()),
            Some(Ids::Binary) => "raw bytes; pass --ids binary",
            Some(_) => "strings; pass --ids string",
            None => "strings; pass --ids string, or --ids binary if it was prepared with that",
        };
        Err(Error::BadInput(format!("the ids of {} are {what}", self.set.url)))
    }

    pub(crate) fn graph(&self) -> PreparedGraph {
        self.manifest.graph
    }

    pub(crate) fn has_mirrored_entries(&self) -> bool {
        self.provenance.has_mirrored_entries
    }

    fn open(&self, store: &Store, file: &File) -> Result<BundleReader> {
        let (object, label) = (object(&self.set, &file.name)?, label(&self.manifest.id, &file.name));
        BundleReader::open_labelled(store, object.clone(), &label).map_err(|error| self.failure(error))
    }

    /// Opens the files that hold any of the `wanted` partitions, which ascend. `held` gives those that a file has.
    fn open_each<'a>(
        &'a self,
        wanted: &[PartitionId],
        held: fn(&'a Holds) -> &'a [PartitionId],
    ) -> Result<Bundles> {
        let (store, mut bundles) = (find::open(&self.set.root)?, Bundles::new());
        for file in &self.manifest.files {
            if held(&file.holds).iter().any(|id| wanted.binary_search(id).is_ok()) {
                let bundle = Arc::new(self.open(&store, file)?);
                bundles.extend(held(&file.holds).iter().map(|&id| (id, bundle.clone())));
            }
        }
        Ok(bundles)
    }

    fn failure(&self, error: lockstep_store::Error) -> Error {
        failure(&self.set.url, error)
    }

    fn malformed(&self, what: &str) -> Error {
        malformed(&self.set.url, what)
    }
}

pub(crate) fn is_labelled_by_its_graph(path: &str) -> bool {
    path.ends_with(EXTENSION) && !path.ends_with(MANIFEST)
}

/// Also returns the number of the format.
fn read_manifest(store: &Store, set: &FileSet) -> Result<(u32, Manifest, Provenance)> {
    let (url, mut bytes) = (&set.url, Vec::new());
    let bundle = BundleReader::open_labelled(store, object(set, MANIFEST)?.clone(), MANIFEST)
        .map_err(|error| failure(url, error))?;
    bundle.read_piece(FORMAT_KEY, &mut bytes).map_err(|error| failure(url, error))?;
    let format: u32 = postcard::from_bytes(&bytes).map_err(|_| malformed(url, "its format's number"))?;
    if format != FORMAT && !earlier::FORMATS.contains(&format) {
        return Err(Error::BadInput(format!(
            "{url} was prepared in format {format}, and this version of Lockstep reads format {FORMAT}; \
             prepare the graph again from its edge files"
        )));
    }
    bundle.read_piece(BODY_KEY, &mut bytes).map_err(|error| failure(url, error))?;
    let manifest =
        if format == FORMAT { postcard::from_bytes(&bytes) } else { earlier::manifest(format, &bytes) };
    let manifest = manifest.ok().filter(Manifest::is_sound).ok_or_else(|| malformed(url, "its manifest"))?;
    let provenance =
        match bundle.pieces(PROVENANCE_KEY).next().transpose().map_err(|error| failure(url, error))? {
            Some(bytes) => earlier::provenance(&bytes).map_err(|_| malformed(url, "its provenance"))?,
            None => {
                Provenance { has_mirrored_entries: manifest.has_mirrored_entries, ..Provenance::default() }
            }
        };
    Ok((format, manifest, provenance))
}

fn object<'a>(set: &'a FileSet, name: &str) -> Result<&'a Object> {
    let index = set.files.binary_search_by(|file| file.path.as_str().cmp(name)).map_err(|_| {
        Error::BadInput(format!(
            "{} lacks {name}, which is part of the prepared graph; name the graph's whole folder, or prepare \
             it again",
            set.url
        ))
    })?;
    Ok(&set.files[index])
}

fn label(graph_id: &str, name: &str) -> String {
    format!("{graph_id}/{name}")
}

fn failure(url: &str, error: lockstep_store::Error) -> Error {
    let why = format!("the prepared graph {url} is damaged or has changed: {error}; {ADVICE}");
    let inaccessible = |fault| Error::Inaccessible { url: url.to_owned(), fault, why };
    match error {
        lockstep_store::Error::Unavailable(_)
        | lockstep_store::Error::Refused(_)
        | lockstep_store::Error::NotFound(_) => Error::from_read(url, error),
        lockstep_store::Error::Changed(_) => inaccessible(InputFault::Changed),
        _ => inaccessible(InputFault::Damaged),
    }
}

/// For bytes that pass their checksum.
fn malformed(url: &str, what: &str) -> Error {
    Error::BadInput(format!(
        "cannot decode {what} in the prepared graph {url}; prepare it again with this version of Lockstep"
    ))
}

#[cfg(test)]
mod tests {
    use lockstep_graph::Chunk;
    use lockstep_protocol::{InputWeights, Layout};
    use lockstep_store::bundle::BundleWriter;

    use super::*;

    fn graph_of(partitions: u32) -> PreparedGraph {
        PreparedGraph {
            partitions,
            layout: Layout { both_ways: false, split_hubs: false, regions: false, communities: false },
            has_hubs: false,
            is_renumbered: false,
            is_undirected: false,
            weights: InputWeights::Absent,
        }
    }

    #[test]
    fn the_edges_of_an_earlier_format_show_a_symmetric_matrix() {
        let is_mirrored = |edges: &[(u64, u64)], vertices: &[u64]| {
            let site = tempfile::tempdir().unwrap();
            let store = Store::open(site.path().to_str().unwrap()).unwrap();
            let mut copier = Draft { store: &store, folder: "graph", graph_id: "id" }.copy_edges(0);
            let (sources, targets) = edges.iter().copied().unzip();
            let chunks = [
                Chunk { sources, targets, ..Chunk::default() },
                Chunk { vertices: vertices.into(), ..Chunk::default() },
            ];
            chunks.iter().filter(|chunk| !chunk.is_empty()).for_each(|chunk| copier.add(chunk).unwrap());
            let manifest = ("id", graph_of(0), crate::IdType::UNSIGNED, copier.finish().unwrap());
            let mut bundle =
                BundleWriter::create_labelled(&store, &format!("graph/{MANIFEST}"), MANIFEST).unwrap();
            bundle.append(FORMAT_KEY, &[4]).unwrap();
            bundle.append(BODY_KEY, &postcard::to_stdvec(&manifest).unwrap()).unwrap();
            bundle.finish().unwrap();
            store.put("graph/_SUCCESS", "".into()).unwrap();
            Folder::of(FileSet::find(&format!("{}/graph", store.url())).unwrap())
                .unwrap()
                .has_mirrored_entries()
        };
        assert!(is_mirrored(&[(1, 1), (2, 1), (1, 2)], &[1, 2]));
        assert!(!is_mirrored(&[(1, 1), (2, 1)], &[1, 2]) && !is_mirrored(&[(2, 1), (1, 2)], &[]));
    }

    #[test]
    fn a_manifest_cannot_count_more_than_its_files_hold() {
        let is_sound = |partitions, rows| {
            let graph = graph_of(partitions);
            let files = [Holds::Partitions(vec![PartitionId(0)]), Holds::Edges { sections: 1, rows }];
            let files = files.map(|holds| File { name: String::new(), bytes: 99, holds, checksum: 0 }).into();
            let ids = crate::IdsSeen::default().decide().unwrap();
            Manifest { id: String::new(), graph, ids, has_mirrored_entries: false, files }.is_sound()
        };
        assert!(is_sound(1, 20) && !is_sound(u32::MAX, 20) && !is_sound(1, u64::MAX));
    }
}
