//! A hash of a set of vertices that does not depend on their order.

use std::iter::Sum;
use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The hash of a multiset of places. It is written as text, since many readers of JSON round large numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub(crate) struct PlaceHash(u64);

impl PlaceHash {
    pub fn of(place: u64) -> PlaceHash {
        PlaceHash(xxh3_64(&place.to_le_bytes()))
    }
}

impl AddAssign for PlaceHash {
    fn add_assign(&mut self, other: PlaceHash) {
        self.0 = self.0.wrapping_add(other.0);
    }
}

impl Sum for PlaceHash {
    fn sum<I: Iterator<Item = PlaceHash>>(hashes: I) -> PlaceHash {
        PlaceHash(hashes.fold(0, |sum, hash| sum.wrapping_add(hash.0)))
    }
}

impl TryFrom<String> for PlaceHash {
    type Error = std::num::ParseIntError;

    fn try_from(text: String) -> Result<PlaceHash, Self::Error> {
        u64::from_str_radix(&text, 16).map(PlaceHash)
    }
}

impl From<PlaceHash> for String {
    fn from(hash: PlaceHash) -> String {
        format!("{:016x}", hash.0)
    }
}
