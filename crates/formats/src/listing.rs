//! The input as it was when the job began, and its division into splits.

use std::ops::Range;

use lockstep_protocol::InputSpec;
use lockstep_store::Object;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::batch::Content;
use crate::encoding::Encoding;
use crate::file::damaged;
use crate::find::FileSet;
use crate::{Error, Result};

/// Two ids of seven digits, a separator and a newline.
const TYPICAL_LINE_BYTES: u64 = 16;

/// Every input file, with its size and version.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub(crate) edges: FileSet,
    pub(crate) vertices: Option<FileSet>,
}

/// One of the equal pieces of one file. Of text it holds the lines that start in its bytes, and of
/// Parquet the same fraction of the rows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Split {
    pub(crate) content: Content,
    pub(crate) file: usize,
    pub(crate) piece: u64,
    pub(crate) pieces: u64,
    file_bytes: u64,
    expansion: u64,
}

impl Listing {
    /// Fails if the edges are missing or have no bytes, or if the vertices are missing.
    pub fn list(input: &InputSpec) -> Result<Listing> {
        let edges = find_existing(&input.edges)?;
        if edges.files.iter().all(|file| file.bytes == 0) {
            return Err(Error::BadInput(format!(
                "{} is empty; a graph needs at least one edge",
                input.edges
            )));
        }
        Ok(Listing { edges, vertices: input.vertices.as_deref().map(find_existing).transpose()? })
    }

    /// With a checksum, because a listing with one size wrong would leave edges out.
    pub fn to_bytes(&self) -> Vec<u8> {
        let body = postcard::to_stdvec(self).expect("a listing is plain data");
        [&xxh3_64(&body).to_le_bytes(), &body[..]].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Listing> {
        let intact =
            bytes.split_first_chunk().filter(|(sum, body)| u64::from_le_bytes(**sum) == xxh3_64(body));
        intact.and_then(|(_, body)| postcard::from_bytes(body).ok()).ok_or_else(|| {
            Error::BadInput(
                "the job's list of input files is damaged in the store; submit the job again".into(),
            )
        })
    }

    /// A rough guess from the files' sizes alone.
    pub fn estimated_edges(&self) -> u64 {
        self.edges.files.iter().map(cost).sum::<u64>().div_ceil(TYPICAL_LINE_BYTES)
    }

    /// Cuts the files, edges first, into splits that cost at most about `1 / count` of the whole.
    /// A compressed file is one split however large it is. The result depends on nothing but the arguments.
    pub fn splits(&self, count: usize) -> Vec<Split> {
        let total_cost: u64 = self.sets().flat_map(|(_, set)| &set.files).map(cost).sum();
        let split_cost = total_cost.div_ceil(count.max(1) as u64).max(1);
        let mut splits = Vec::new();
        for (content, set) in self.sets() {
            for (file, object) in set.files.iter().enumerate() {
                let encoding = Encoding::from_name(&object.path);
                let pieces = if encoding.is_splittable() { cost(object).div_ceil(split_cost) } else { 1 };
                let (file_bytes, expansion) = (object.bytes, encoding.expansion());
                splits.extend((0..pieces).map(|piece| Split {
                    content,
                    file,
                    piece,
                    pieces,
                    file_bytes,
                    expansion,
                }));
            }
        }
        splits
    }

    /// Fails if a listed file now has another version. One that is gone matters only if it is read again.
    pub fn check_unchanged(&self) -> Result<()> {
        for (_, listed) in self.sets() {
            for now in FileSet::find(&listed.url)?.files {
                if let Ok(index) = listed.files.binary_search_by(|file| file.path.cmp(&now.path))
                    && listed.files[index] != now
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

    fn sets(&self) -> impl Iterator<Item = (Content, &FileSet)> {
        [(Content::Edges, &self.edges)]
            .into_iter()
            .chain(self.vertices.iter().map(|set| (Content::Vertices, set)))
    }
}

impl Split {
    /// About the bytes that this split would take as plain text.
    pub fn cost(&self) -> u64 {
        self.bytes() * self.expansion
    }

    /// Its bytes as stored.
    pub fn bytes(&self) -> u64 {
        let range = self.share_of(self.file_bytes);
        range.end - range.start
    }

    /// This split's part of `0..total`. The parts of a file's splits tile it.
    pub(crate) fn share_of(&self, total: u64) -> Range<u64> {
        let start_of = |piece| (u128::from(total) * u128::from(piece) / u128::from(self.pieces)) as u64;
        start_of(self.piece)..start_of(self.piece + 1)
    }
}

fn cost(file: &Object) -> u64 {
    file.bytes * Encoding::from_name(&file.path).expansion()
}

fn find_existing(url: &str) -> Result<FileSet> {
    let set = FileSet::find(url)?;
    if set.files.is_empty() {
        return Err(Error::BadInput(format!(
            "no files found at {url}; check the path, and note that names starting with _ or . are skipped"
        )));
    }
    for file in &set.files {
        let encoding = Encoding::from_name(&file.path);
        if file.bytes == 0 && encoding != Encoding::Plain {
            return Err(damaged(&set.url_of(file), encoding, "it is empty"));
        }
    }
    Ok(set)
}
