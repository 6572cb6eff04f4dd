//! Writes the files of a prepared graph, each durably, to wherever they wait to be published.

use lockstep_graph::{Chunk, Partition, Strings};
use lockstep_protocol::{Part, PartitionId, PreparedGraph, Seal};
use lockstep_store::bundle::BundleWriter;
use lockstep_store::{Result, Store};

use super::manifest::{File, Holds, Manifest, Provenance};
use super::partitions::keys;
use super::{BODY_KEY, EXTENSION, FORMAT, FORMAT_KEY, MANIFEST, PROVENANCE_KEY, label};
use crate::IdType;

/// Worth a request to a bucket.
const SECTION_BYTES: usize = 2 << 20;
/// Keeps a file far below the 5 GiB that a bucket copies in one request.
const MOST_SECTIONS: u64 = 512;

/// A place for some files of one graph.
#[derive(Clone, Copy)]
pub struct Draft<'a> {
    pub store: &'a Store,
    pub folder: &'a str,
    /// The same for all files of this graph, and for no other's.
    pub graph_id: &'a str,
}

/// Writes a file of partitions, one at a time.
pub struct PartitionWriter {
    bundle: BundleWriter,
    name: String,
    ids: Vec<PartitionId>,
    /// This is working memory.
    bytes: Vec<u8>,
}

impl PartitionWriter {
    pub fn add(&mut self, id: PartitionId, partition: &Partition) -> Result<()> {
        for (key, put) in keys(id).into_iter().zip([Partition::put_unweighted, Partition::put_weights]) {
            self.bytes.clear();
            put(partition, &mut self.bytes);
            self.bundle.append(key, &self.bytes)?;
        }
        self.ids.push(id);
        Ok(())
    }

    pub fn finish(self) -> Result<File> {
        finish(self.bundle, self.name, Holds::Partitions(self.ids))
    }
}

impl<'a> Draft<'a> {
    /// Begins a file of partitions, which is named after the `first` of them.
    pub fn write_partitions(self, first: PartitionId) -> Result<PartitionWriter> {
        let name = format!("partitions-{:05}{EXTENSION}", first.0);
        Ok(PartitionWriter { bundle: self.create(&name)?, name, ids: Vec::new(), bytes: Vec::new() })
    }

    /// Writes a file of some partitions' `runs` of string ids, which is named after the first.
    pub fn write_strings(self, runs: &[(PartitionId, &Strings)]) -> Result<File> {
        let name = format!("strings-{:05}{EXTENSION}", runs[0].0.0);
        let (mut bundle, mut bytes) = (self.create(&name)?, Vec::new());
        for (id, run) in runs {
            bytes.clear();
            run.put(&mut bytes);
            bundle.append(id.0.into(), &bytes)?;
        }
        finish(bundle, name, Holds::Strings(runs.iter().map(|&(id, _)| id).collect()))
    }

    /// Each copier of a graph needs a `number` of its own.
    pub fn copy_edges(self, number: usize) -> EdgeCopier<'a> {
        EdgeCopier { draft: self, number, section: Vec::new(), rows: 0, open: None, files: Vec::new() }
    }

    pub fn write_survey(self, survey: &[u8]) -> Result<File> {
        let name = format!("survey{EXTENSION}");
        let mut bundle = self.create(&name)?;
        bundle.append(BODY_KEY, survey)?;
        finish(bundle, name, Holds::Survey)
    }

    /// `files` are all the graph's others, from all drafts.
    pub fn write_manifest(
        self,
        graph: PreparedGraph,
        ids: IdType,
        provenance: &Provenance,
        files: Vec<File>,
    ) -> Result<Part> {
        let has_mirrored_entries = provenance.has_mirrored_entries;
        let manifest = Manifest { id: self.graph_id.to_owned(), graph, ids, has_mirrored_entries, files };
        let mut bundle = BundleWriter::create_labelled(self.store, &self.path_of(MANIFEST), MANIFEST)?;
        bundle.append(FORMAT_KEY, &postcard::to_stdvec(&FORMAT).expect("a plain number"))?;
        bundle.append(BODY_KEY, &postcard::to_stdvec(&manifest).expect("a manifest is plain data"))?;
        bundle.append(PROVENANCE_KEY, &postcard::to_stdvec(provenance).expect("it is plain data"))?;
        bundle.finish_with_checksum().map(|(bytes, checksum)| self.part(MANIFEST, bytes, checksum))
    }

    pub fn part_of(self, file: &File) -> Part {
        self.part(&file.name, file.bytes, file.checksum)
    }

    /// It has no origin yet, and its seal no version.
    fn part(self, name: &str, bytes: u64, checksum: u64) -> Part {
        Part {
            path: self.path_of(name),
            bytes,
            seal: Some(Seal { version: String::new(), checksum }),
            origin: None,
            upload_checksum: None,
        }
    }

    /// In the store.
    fn path_of(self, name: &str) -> String {
        format!("{}/{name}", self.folder)
    }

    fn create(self, name: &str) -> Result<BundleWriter> {
        BundleWriter::create_labelled(self.store, &self.path_of(name), &label(self.graph_id, name))
    }
}

fn finish(bundle: BundleWriter, name: String, holds: Holds) -> Result<File> {
    bundle.finish_with_checksum().map(|(bytes, checksum)| File { name, bytes, holds, checksum })
}

/// Writes chunks, which will be read back as one batch each, to as many files as they need.
pub struct EdgeCopier<'a> {
    draft: Draft<'a>,
    number: usize,
    section: Vec<u8>,
    /// Since the last finished file.
    rows: u64,
    /// With the sections in it.
    open: Option<(BundleWriter, u64)>,
    files: Vec<File>,
}

impl EdgeCopier<'_> {
    /// The chunk has edges or listed vertices, not both.
    pub fn add(&mut self, chunk: &Chunk) -> Result<()> {
        assert!(chunk.sources.is_empty() != chunk.vertices.is_empty());
        chunk.put(&mut self.section);
        self.rows += chunk.len() as u64;
        if self.section.len() >= SECTION_BYTES && self.end_section()? == MOST_SECTIONS {
            self.end_file()?;
        }
        Ok(())
    }

    pub fn finish(mut self) -> Result<Vec<File>> {
        if !self.section.is_empty() {
            self.end_section()?;
        }
        self.end_file()?;
        Ok(self.files)
    }

    fn name(&self) -> String {
        format!("edges-{:05}-{}{EXTENSION}", self.number, self.files.len())
    }

    /// Returns how many the file now has.
    fn end_section(&mut self) -> Result<u64> {
        let (mut bundle, sections) = match self.open.take() {
            Some(open) => open,
            None => (self.draft.create(&self.name())?, 0),
        };
        bundle.append(sections, &self.section)?;
        self.section.clear();
        Ok(self.open.insert((bundle, sections + 1)).1)
    }

    fn end_file(&mut self) -> Result<()> {
        if let Some((bundle, sections)) = self.open.take() {
            let holds = Holds::Edges { sections, rows: std::mem::take(&mut self.rows) };
            self.files.push(finish(bundle, self.name(), holds)?);
        }
        Ok(())
    }
}
