//! The manifest of a prepared graph, which lists its files.

use lockstep_protocol::{Ids, PartitionId, PreparedGraph};
use serde::{Deserialize, Serialize};

use crate::IdType;
use crate::reader::precision::NarrowFloats;

/// What the input of a graph showed, and its edges alone do not.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Provenance {
    /// Whether some edges are the mirror images of a symmetric matrix's entries, which `--undirected` must not double.
    pub(crate) has_mirrored_entries: bool,
    /// Earlier releases did not record this.
    pub(crate) ids: Option<Ids>,
    pub(crate) narrow_floats: NarrowFloats,
    /// Why a job that uses weights would have refused the input.
    pub(crate) doubt_about_weights: Option<String>,
    /// Whether it was prepared with `--distinct`.
    pub(crate) is_distinct: bool,
}

impl Provenance {
    /// Both are of parts of one input.
    pub fn merge(self, other: Provenance) -> Provenance {
        Provenance {
            has_mirrored_entries: self.has_mirrored_entries || other.has_mirrored_entries,
            ids: self.ids.or(other.ids),
            narrow_floats: self.narrow_floats.merge(other.narrow_floats),
            doubt_about_weights: self.doubt_about_weights.or(other.doubt_about_weights),
            is_distinct: self.is_distinct || other.is_distinct,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Manifest {
    pub(super) id: String,
    pub(super) graph: PreparedGraph,
    pub(super) ids: IdType,
    /// This is the only part of the [`Provenance`] that every graph of the present format has.
    pub(super) has_mirrored_entries: bool,
    pub(super) files: Vec<File>,
}

impl Manifest {
    /// Whether its files could hold what it counts. The coordinator allocates by those counts.
    pub(super) fn is_sound(&self) -> bool {
        let (mut partitions, mut runs) = (0, 0);
        for file in &self.files {
            match &file.holds {
                Holds::Partitions(held) => partitions += held.len(),
                Holds::Strings(held) => runs += held.len(),
                Holds::Edges { sections, rows } if *sections.max(rows) > file.bytes => return false,
                Holds::Edges { .. } | Holds::Survey => {}
            }
        }
        partitions == self.graph.partitions as usize && [0, partitions].contains(&runs)
    }
}

/// One of a prepared graph's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct File {
    pub name: String,
    pub(super) bytes: u64,
    pub(super) holds: Holds,
    /// Only its writer knows this, for the commit. Readers check each piece.
    #[serde(skip)]
    pub(super) checksum: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Holds {
    Survey,
    Partitions(Vec<PartitionId>),
    /// The sections are keyed from 0, and each is some whole chunks.
    Edges {
        sections: u64,
        rows: u64,
    },
    Strings(Vec<PartitionId>),
}
