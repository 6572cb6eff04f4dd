//! The right value of each vertex, wherever it comes from.

use lockstep_formats::Signedness;
use lockstep_generate::{Hashing, Labels, Lift};

use crate::answer::Answer;

/// Each vertex has a *place*, which is a number below [`Truth::vertices`].
pub(crate) enum Truth {
    /// The places go by index, copy after copy.
    Computed {
        answer: Box<Answer>,
        /// If there is one, the answer holds the ranks of its base.
        lift: Option<Lift>,
        /// If there is one, the output has the hashes of the lift's ids.
        hashing: Option<Hashing>,
    },
    /// The places are the generated graph's positions.
    OfRecipe { labels: Box<Labels>, edges: u64 },
}

impl Truth {
    pub fn vertices(&self) -> u64 {
        match self {
            Truth::Computed { answer, .. } => self.copies() * answer.vertices.len() as u64,
            Truth::OfRecipe { labels, .. } => labels.graph().positions(),
        }
    }

    pub fn edges(&self) -> u64 {
        match self {
            Truth::Computed { answer, .. } => self.copies() * answer.edges,
            Truth::OfRecipe { edges, .. } => *edges,
        }
    }

    pub fn copies(&self) -> u64 {
        if let Truth::Computed { lift: Some(lift), .. } = self { lift.copies() } else { 1 }
    }

    pub fn signedness(&self) -> Signedness {
        match self {
            Truth::Computed { answer, .. } => answer.vertices.signedness,
            Truth::OfRecipe { .. } => Signedness::Unsigned,
        }
    }

    /// See [`Answer::close_calls`].
    pub fn close_calls(&self) -> Vec<u64> {
        if let Truth::Computed { answer, .. } = self { answer.close_calls.clone() } else { Vec::new() }
    }

    /// Returns the place of the vertex with this id, and the bits of its value.
    #[inline]
    pub fn find(&self, id: u64) -> Option<(u64, u64)> {
        match self {
            Truth::Computed { answer, lift, hashing } => {
                let Answer { vertices, values, .. } = &**answer;
                let in_lift = hashing.as_ref().map_or(id, |hashing| hashing.invert(id));
                let (copy, vertex) = lift.map_or((0, id), |lift| lift.place_of(in_lift));
                let index = vertices.index_of(vertex).filter(|_| copy < self.copies())?;
                Some((copy * vertices.len() as u64 + index as u64, values[index]))
            }
            Truth::OfRecipe { labels, .. } => {
                labels.graph().position_of(id).map(|place| (place, labels.at(place)))
            }
        }
    }

    pub fn id_at(&self, place: u64) -> i128 {
        match self {
            Truth::Computed { answer, lift, hashing } => {
                let per_copy = answer.vertices.len() as u64;
                let vertex = answer.vertices.id_of((place % per_copy) as usize);
                let Some(lift) = lift else { return vertex };
                let id = lift.id(place / per_copy, vertex as u64);
                hashing.map_or(id, |hashing| hashing.hash(id)).into()
            }
            Truth::OfRecipe { labels, .. } => labels.graph().id(place).into(),
        }
    }
}
