//! Reads the prepared graphs of earlier releases as they are.
//!
//! | Format | Release | What it lacks |
//! |---|---|---|
//! | 2 | `cfb7f4f` | The type of the ids, which were all unsigned, and renumbering by communities |
//! | 4 | `2fdcd74` | The note of mirrored entries |
//! | 5 | `8565f6d` | The provenance, which is a piece of its own |
//! | 5 | `923f5424` | The last two fields of the provenance |
//!
//! Partitions and edges are encoded alike in all of them. Postcard names no fields, so a tuple reads what a struct has written.

use lockstep_graph::Renumbering;
use lockstep_protocol::{InputWeights, Layout, PreparedGraph};

use super::manifest::{File, Manifest, Provenance};
use crate::IdType;

pub(super) const FORMATS: [u32; 2] = [2, 4];

/// This is the one format whose release read symmetric matrices, and did not note them.
pub(super) const HIDES_MIRRORED_ENTRIES: u32 = 4;

/// Decodes a manifest in one of the [`FORMATS`].
pub(super) fn manifest(format: u32, bytes: &[u8]) -> postcard::Result<Manifest> {
    let (id, graph, ids, files) = match format {
        2 => {
            let (id, graph, files): (String, GraphOfFormat2, Vec<File>) = postcard::from_bytes(bytes)?;
            (id, with_communities(graph), IdType::UNSIGNED, files)
        }
        _ => postcard::from_bytes(bytes)?,
    };
    Ok(Manifest { id, graph, ids, has_mirrored_entries: false, files })
}

/// Postcard reads a zero as `None` or `false`, and passes over bytes that are left.
pub(super) fn provenance(bytes: &[u8]) -> postcard::Result<Provenance> {
    postcard::from_bytes(&[bytes, &[0, 0]].concat())
}

type GraphOfFormat2 = (u32, [bool; 3], [bool; 3], InputWeights);

fn with_communities((partitions, layout, outcome, weights): GraphOfFormat2) -> PreparedGraph {
    let ([both_ways, split_hubs, regions], [has_hubs, is_renumbered, is_undirected]) = (layout, outcome);
    let layout = Layout { both_ways, split_hubs, regions, communities: false };
    PreparedGraph { partitions, layout, has_hubs, is_renumbered, is_undirected, weights }
}

/// Returns a survey of this format in the present one.
pub(super) fn survey(format: u32, bytes: Vec<u8>) -> Option<Vec<u8>> {
    /// The survey's number for a renumbering into regions.
    const REGIONS: u32 = 0;
    if format != 2 {
        return Some(bytes);
    }
    let ((chunk_bytes, renumbering), partitioning) =
        postcard::take_from_bytes::<(u64, Option<Renumbering>)>(&bytes).ok()?;
    let head = (chunk_bytes, renumbering, renumbering.map(|_| REGIONS), IdType::UNSIGNED);
    Some([&postcard::to_stdvec(&head).ok()?, partitioning].concat())
}
