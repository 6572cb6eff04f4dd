//! Which columns of a file hold the source, the target and the weight: one rule for text and Parquet.

use std::sync::Arc;

use crate::id_type::IdNotes;
use crate::reader::batch::{Content, Weights};

const WELL_KNOWN_ENDS: [(&str, &str); 3] = [("src", "dst"), ("source", "target"), ("from", "to")];

/// pandas stores its row labels after the real columns, where they could pass for weights.
const PANDAS_INDEX: &str = "__index_level_0__";

/// What the job wants from a file.
#[derive(Clone, Debug)]
pub(crate) struct Request {
    pub(crate) content: Content,
    pub(crate) weights: Weights,
    /// The user's two or three column names, or none.
    pub(crate) names: Vec<String>,
    pub(crate) header: Option<bool>,
    /// Where the reader notes the numeric ids that it meets.
    pub(crate) id_notes: Arc<IdNotes>,
}

/// Positions, from 0. A vertex is a source without a target.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Columns {
    pub(crate) source: usize,
    pub(crate) target: Option<usize>,
    pub(crate) weight: Option<usize>,
}

impl Columns {
    /// Whether no other column comes before or between these.
    pub(crate) fn are_leading(self) -> bool {
        self.source == 0 && matches!(self.target, None | Some(1)) && matches!(self.weight, None | Some(2))
    }
}

pub(crate) fn has_well_known_ends(present: &[&str]) -> bool {
    let has = |name: &str| present.iter().any(|column| column.eq_ignore_ascii_case(name));
    WELL_KNOWN_ENDS.iter().any(|(source, target)| has(source) && has(target))
}

impl Request {
    /// The columns of a file that does not name them.
    pub(crate) fn by_position(&self) -> Columns {
        match self.content {
            Content::Edges => self.edge_columns(0, 1, Some(2)),
            Content::Vertices => Columns { source: 0, target: None, weight: None },
        }
    }

    /// The columns that the user named; else those with well-known names; else the first two or three.
    pub(crate) fn by_name(&self, present: &[&str]) -> Result<Columns, String> {
        let needed = if self.content == Content::Edges { 2 } else { 1 };
        if present.len() < needed {
            return Err(format!("an edge needs a source and a target, but the columns are {present:?}"));
        }
        if self.content == Content::Vertices {
            return Ok(self.by_position());
        }
        if let [source, target, weight @ ..] = &self.names[..] {
            let find = |name: &String| {
                present
                    .iter()
                    .position(|column| column == name)
                    .ok_or_else(|| format!("there is no column {name:?}; choose --columns from {present:?}"))
            };
            return Ok(self.edge_columns(
                find(source)?,
                find(target)?,
                weight.first().map(find).transpose()?,
            ));
        }
        let find = |name: &str| present.iter().position(|column| column.eq_ignore_ascii_case(name));
        let well_known = WELL_KNOWN_ENDS.iter().find_map(|(source, target)| find(source).zip(find(target)));
        let (source, target) = well_known.unwrap_or((0, 1));
        let third_is_spare =
            source.max(target) == 1 && present.get(2).is_some_and(|name| *name != PANDAS_INDEX);
        let weight = find("weight").or(third_is_spare.then_some(2));
        if weight == Some(source) || weight == Some(target) {
            return Err(format!(
                "cannot tell which of {present:?} are the source and target; pass --columns"
            ));
        }
        Ok(self.edge_columns(source, target, weight))
    }

    fn edge_columns(&self, source: usize, target: usize, weight: Option<usize>) -> Columns {
        Columns { source, target: Some(target), weight: weight.filter(|_| self.weights != Weights::Ignored) }
    }
}
