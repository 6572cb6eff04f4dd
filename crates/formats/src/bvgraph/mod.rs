//! Graphs in WebGraph's BV format: `NAME.graph`, `NAME.properties` and perhaps `NAME.offsets`.
//!
//! The graph file is a stream of bits with a list of targets for each of the vertices `0..n`. Nothing in it
//! shows where a list starts, so the listing holds a bounded number of [`marks`], and a split runs from one
//! mark to a later one. It fails unless it arrives exactly there. The first mark is at bit 0, so if all
//! splits succeed they have given what one reader from the start would, whatever the offsets file says.
//!
//! The format has no checksum: damage that leaves a valid graph of the same size cannot be noticed.

mod bits;
mod decoder;
mod error;
mod marks;
mod properties;
mod split;

use serde::{Deserialize, Serialize};

use self::marks::Mark;
use self::properties::Properties;
use crate::file::encoding::Encoding;
use crate::file::{GLANCE_BYTES, InputFile};
use crate::listing::find::{self, FileSet};
use crate::{Error, Result};

const GRAPH_SUFFIX: &str = ".graph";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BvGraph {
    /// One file each: the graph, its properties, and its offsets if they were used.
    pub(crate) sets: Vec<FileSet>,
    properties: Properties,
    marks: Vec<Mark>,
}

impl BvGraph {
    /// The graph among the files `found` at a URL, or the one whose `NAME` that URL is.
    pub(crate) fn among(found: &FileSet) -> Result<Option<BvGraph>> {
        let Some((sets, properties)) = BvGraph::locate(found)? else { return Ok(None) };
        let graph = open(&sets[0])?;
        let marks = match sets.get(2) {
            Some(offsets) => marks::from_offsets(&open(offsets)?, &graph, &properties)?,
            None => marks::by_scanning(&graph, &properties)?,
        };
        Ok(Some(BvGraph { sets, properties, marks }))
    }

    /// Returns the files of that graph, and its properties. It reads no other file.
    pub(crate) fn locate(found: &FileSet) -> Result<Option<(Vec<FileSet>, Properties)>> {
        let urls = found.files.iter().map(|file| found.url_of(file));
        let mut names: Vec<String> =
            urls.clone().filter_map(|url| Some(url.strip_suffix(GRAPH_SUFFIX)?.into())).collect();
        if found.files.is_empty() {
            names.push(found.url.clone());
        }
        let Some(name) = names.first() else { return Ok(None) };
        let Some(graph) = one_file(name, GRAPH_SUFFIX)? else { return Ok(None) };
        let Some(properties) = one_file(name, ".properties")? else {
            return match holds_another_format(&open(&graph)?)? {
                true => Ok(None),
                false => Err(Error::BadInput(format!(
                    "{} seems to be in WebGraph's format, which cannot be read without {name}.properties; \
                     put that file beside it",
                    graph.url
                ))),
            };
        };
        let is_stranger = |url: &String| !url.strip_prefix(name).is_some_and(|rest| rest.starts_with('.'));
        let second_graph = names.get(1).map(|name| format!("{name}{GRAPH_SUFFIX}"));
        if let Some(other) = second_graph.or_else(|| urls.clone().find(is_stranger)) {
            return Err(Error::BadInput(format!(
                "{} holds {other} as well as a graph in WebGraph's format, which must be the whole input; \
                 to read that graph, give {}",
                found.url, graph.url
            )));
        }
        let read = Properties::read(&open(&properties)?)?;
        let offsets = one_file(name, ".offsets")?.filter(|_| read.lead_lists.is_some());
        Ok(Some(([graph, properties].into_iter().chain(offsets).collect(), read)))
    }

    pub(crate) fn open_graph_file(&self) -> Result<InputFile> {
        open(&self.sets[0])
    }

    pub(crate) fn bytes(&self) -> u64 {
        self.sets[0].files[0].bytes
    }

    /// As the properties declare.
    pub(crate) fn edges(&self) -> u64 {
        self.properties.arcs
    }

    /// `found` is for all `copies` together.
    pub(crate) fn check_edge_count(&self, found: u64, copies: u64) -> Result<()> {
        // Rounding both ways leaves no other total that passes.
        let of_a_copy = [found / copies, found.div_ceil(copies)];
        of_a_copy.into_iter().try_for_each(|arcs| self.properties.check_arcs(arcs, &self.sets[0].url))
    }
}

fn one_file(name: &str, suffix: &str) -> Result<Option<FileSet>> {
    FileSet::of_file(&format!("{name}{suffix}"))
}

fn open(set: &FileSet) -> Result<InputFile> {
    Ok(InputFile::new(find::open(&set.root)?, set.files[0].clone(), set.url.clone()))
}

/// Edge lists are named `.graph` too.
fn holds_another_format(file: &InputFile) -> Result<bool> {
    let mut first_bytes = Vec::new();
    file.read(0..GLANCE_BYTES, &mut first_bytes)?;
    let is_text = str::from_utf8(&first_bytes).err().is_none_or(|error| error.error_len().is_none());
    Ok(is_text || Encoding::from_first_bytes(&first_bytes) != Encoding::Plain)
}
