//! The tables that say something of a graph's vertices.

use serde::{Deserialize, Serialize};

use crate::InputSpec;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VertexTable {
    Initial,
    Seeds,
    Targets,
    Pairs,
    Within,
    Without,
}

impl VertexTable {
    pub const ALL: [VertexTable; 6] = [
        VertexTable::Initial,
        VertexTable::Seeds,
        VertexTable::Targets,
        VertexTable::Pairs,
        VertexTable::Within,
        VertexTable::Without,
    ];

    /// Returns the option that gives the table's files.
    pub fn option(self) -> &'static str {
        match self {
            VertexTable::Initial => "--initial",
            VertexTable::Seeds => "--seeds",
            VertexTable::Targets => "--targets",
            VertexTable::Pairs => "--pairs",
            VertexTable::Within => "--within",
            VertexTable::Without => "--without",
        }
    }
}

/// A table of ids. One of seeds or of targets repeats the program's parameters for it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct IdTable {
    /// A file, folder or glob.
    pub url: String,
    /// The columns of the ids and perhaps of the weights. If this is empty, the files decide.
    pub columns: Vec<String>,
    /// Whether the program reads weights, if the table has any.
    pub may_have_weights: bool,
}

impl InputSpec {
    pub fn url_of(&self, table: VertexTable) -> Option<&String> {
        match table {
            VertexTable::Initial => self.initial.as_ref(),
            VertexTable::Seeds => self.seeds.as_ref().map(|table| &table.url),
            VertexTable::Targets => self.targets.as_ref().map(|table| &table.url),
            VertexTable::Pairs => self.pairs.as_ref().map(|table| &table.url),
            VertexTable::Within => self.within.as_ref().map(|table| &table.url),
            VertexTable::Without => self.without.as_ref().map(|table| &table.url),
        }
    }

    /// Returns the URLs of all that the job reads besides its edges.
    pub fn urls_beside_edges(&self) -> impl Iterator<Item = &String> {
        self.vertices
            .iter()
            .chain(&self.labels)
            .chain(VertexTable::ALL.into_iter().filter_map(|table| self.url_of(table)))
    }
}
