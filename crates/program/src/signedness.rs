//! Which number a [`VertexId`] stands for.

use std::num::ParseIntError;

/// A [`VertexId`] is the user's id modulo 2^64. No graph has both a negative id and one of 2^63 or more, so one
/// choice for the whole graph tells what the ids with the top bit set are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Signedness {
    /// The graph has no negative id, so each `VertexId` is the user's id.
    #[default]
    Unsigned,
    /// The graph has a negative id, so each `VertexId` is the user's id in two's complement.
    Signed,
}

impl Signedness {
    /// The one that `number` requires of its graph. It is `None` from 0 to 2^63 - 1, where both agree.
    pub fn needed_for(number: i128) -> Option<Signedness> {
        match number {
            ..0 => Some(Signedness::Signed),
            _ => (number > i64::MAX.into()).then_some(Signedness::Unsigned),
        }
    }

    /// The id as the user wrote it.
    #[inline]
    pub fn number(self, id: VertexId) -> i128 {
        match self {
            Signedness::Unsigned => id.into(),
            Signedness::Signed => id.cast_signed().into(),
        }
    }

    /// The inverse of [`Self::number`]. It is `None` for a number that no vertex of such a graph can have.
    #[inline]
    pub fn id(self, number: i128) -> Option<VertexId> {
        Some(number as VertexId).filter(|&id| self.number(id) == number)
    }

    /// A key that sorts as the user's ids do. The key of a key is the id again.
    #[inline]
    pub fn sort_key(self, id: VertexId) -> u64 {
        id ^ u64::from(self == Signedness::Signed) << 63
    }
}

/// Reads an id from -2^63 to 2^64 - 1.
pub fn parse_id(text: &str) -> Result<i128, ParseIntError> {
    if text.starts_with('-') {
        text.parse::<i64>().map(i128::from)
    } else {
        text.parse::<u64>().map(i128::from)
    }
}

/// The user's id modulo 2^64. A program that orders ids or computes with them asks [`Parameters::signedness`](crate::Parameters::signedness)
/// whether the graph has negative ones.
pub type VertexId = u64;
