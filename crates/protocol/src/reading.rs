//! Which columns of its input a job took for what, so that its user can see a wrong choice at once.

use std::fmt;

use serde::{Deserialize, Serialize};

/// How the first file of each input was understood. The other files are refused unless they agree with it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reading {
    /// This is empty for an input that has no columns, such as a generated graph.
    pub columns: Vec<ChosenColumn>,
    /// This is `None` unless the edges are read from text or Parquet files.
    pub first_edge: Option<FirstEdge>,
    /// These are signs of a mistake that a sound input can show too. They name files, and quote nothing from them.
    #[serde(default)]
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChosenColumn {
    pub role: ColumnRole,
    pub file: String,
    /// Positions count from 1, as they do in the options.
    pub position: u32,
    /// This is `None` if the file does not name its columns.
    pub name: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ColumnRole {
    Source,
    Target,
    /// Only a program that uses weights reads this column.
    Weight,
    Vertex,
    InitialId,
    InitialValue,
    Seed,
    SeedWeight,
    /// An id in the table of `--targets`.
    ListedTarget,
    /// An id in the table of `--within`.
    KeptVertex,
    /// An id in the table of `--without`.
    RemovedVertex,
}

/// The values are text, because JSON's numbers can hold neither every id nor an infinite weight.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstEdge {
    pub source: String,
    pub target: String,
    pub weight: Option<String>,
}

impl Reading {
    /// Returns one sentence for each file whose columns were chosen, one for the first edge, and the warnings.
    pub fn sentences(&self) -> Vec<String> {
        let of_file = |columns: &[ChosenColumn]| {
            let choices: Vec<_> = columns.iter().map(ToString::to_string).collect();
            format!("in {}, {}", columns[0].file, choices.join(", "))
        };
        let edge = self.first_edge.iter().map(|FirstEdge { source, target, weight }| {
            let weight = weight.as_ref().map_or(String::new(), |weight| format!(", with weight {weight}"));
            format!("the first edge is {} -> {}{weight}", source.escape_debug(), target.escape_debug())
        });
        let warnings = self.warnings.iter().map(|warning| format!("warning: {warning}"));
        self.columns
            .chunk_by(|one, next| one.file == next.file)
            .map(of_file)
            .chain(edge)
            .chain(warnings)
            .collect()
    }
}

impl fmt::Display for ChosenColumn {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = match self.role {
            ColumnRole::Source => "the source",
            ColumnRole::Target => "the target",
            ColumnRole::Weight => "the weight (if the program uses weights)",
            ColumnRole::Vertex => "the vertex",
            ColumnRole::InitialId => "the id",
            ColumnRole::InitialValue => "the initial value",
            ColumnRole::Seed => "the seed",
            ColumnRole::SeedWeight => "the seed's weight",
            ColumnRole::ListedTarget => "the target",
            ColumnRole::KeptVertex => "the vertex to keep",
            ColumnRole::RemovedVertex => "the vertex to leave out",
        };
        write!(out, "{role} is column {}", self.position)?;
        self.name.iter().try_for_each(|name| write!(out, " {name:?}"))
    }
}
