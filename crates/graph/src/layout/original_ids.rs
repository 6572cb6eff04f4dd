//! The user's ids of vertices that loading has given other ids.
//!
//! The partitioning, partitions, plans and checkpoints know only the new ids. Programs and their output know only
//! the original ones.

use serde::{Deserialize, Serialize};

use crate::Packed;
use crate::bytes::{put_count, take_count};

/// A hash of every vertex's name and new id. What was made under one renumbering is of no use under another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Renumbering(pub u64);

/// Of one partition.
#[derive(Clone, Debug, PartialEq)]
pub struct OriginalIds {
    pub renumbering: Renumbering,
    /// One for each vertex in the partition's range, in the order of their new ids.
    pub by_vertex: Packed,
}

impl OriginalIds {
    pub fn put(original_ids: Option<&OriginalIds>, out: &mut Vec<u8>) {
        out.push(original_ids.is_some().into());
        if let Some(OriginalIds { renumbering, by_vertex }) = original_ids {
            put_count(out, renumbering.0);
            by_vertex.put(out);
        }
    }

    pub fn take(input: &mut &[u8]) -> Option<Option<OriginalIds>> {
        if *input.split_off_first()? == 0 {
            return Some(None);
        }
        Some(Some(OriginalIds {
            renumbering: Renumbering(take_count(input)?),
            by_vertex: Packed::take(input)?,
        }))
    }
}
