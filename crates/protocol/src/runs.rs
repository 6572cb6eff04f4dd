//! Writes a list of owners as runs, since members are dealt contiguous partitions: for `#[serde(with)]`.

use std::iter::repeat_n;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Rank;

pub fn serialize<S: Serializer>(owners: &[Rank], serializer: S) -> Result<S::Ok, S::Error> {
    let runs = owners.chunk_by(Rank::eq).map(|run| (run[0], run.len() as u32));
    Vec::from_iter(runs).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[Rank]>, D::Error> {
    let runs = Vec::<(Rank, u32)>::deserialize(deserializer)?;
    Ok(runs.into_iter().flat_map(|(owner, length)| repeat_n(owner, length as usize)).collect())
}
