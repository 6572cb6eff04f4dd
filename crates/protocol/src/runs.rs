//! Writes a list of owners as runs, since members are assigned contiguous partitions: for `#[serde(with)]`.

use std::iter::repeat_n;
use std::sync::Arc;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{MOST_PARTITIONS, Rank};

pub fn serialize<S: Serializer>(owners: &[Rank], serializer: S) -> Result<S::Ok, S::Error> {
    let runs = owners.chunk_by(Rank::eq).map(|run| (run[0], run.len() as u32));
    Vec::from_iter(runs).serialize(serializer)
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Arc<[Rank]>, D::Error> {
    let runs = Vec::<(Rank, u32)>::deserialize(deserializer)?;
    // A few bytes can claim any number.
    if runs.iter().map(|&(_, length)| u64::from(length)).sum::<u64>() > MOST_PARTITIONS.into() {
        return Err(D::Error::custom("too many partitions"));
    }
    Ok(runs.into_iter().flat_map(|(owner, length)| repeat_n(owner, length as usize)).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_few_bytes_cannot_claim_gigabytes_of_owners() {
        let decode = |length: u32| {
            let bytes = postcard::to_stdvec(&vec![(Rank(0), length)]).unwrap();
            deserialize(&mut postcard::Deserializer::from_bytes(&bytes)).ok().map(|owners| owners.len())
        };
        assert_eq!([decode(256_000), decode(1 << 28)], [Some(256_000), None]);
    }
}
