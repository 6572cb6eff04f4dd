//! What the first rows of each input have shown. It is saved with the listing.

use std::collections::BTreeMap;

use lockstep_protocol::{FirstEdge, Reading, VertexTable};
use serde::{Deserialize, Serialize};

use crate::reader::columns::Table;
use crate::reader::precision::NarrowFloats;
use crate::reader::schema::Schema;

/// The first edge and the names of the columns go into every status, so very long ones are cut short.
pub(super) const MOST_SHOWN_CHARACTERS: usize = 200;

/// An input has no schema if it is not a table, or if none of its files has a header or a row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Look {
    pub(crate) edges: Option<Schema>,
    pub(crate) vertices: Option<Schema>,
    pub(crate) labels: Option<Schema>,
    pub(crate) tables: BTreeMap<VertexTable, TableLook>,
    pub(super) first_edge: Option<FirstEdge>,
    /// It says why a job that uses weights cannot run, if those may be only in the files' paths.
    pub(crate) doubt_about_weights: Option<String>,
    /// These are of all files, so that equal weights pass `--min-weight` alike. They are looked for only with that option.
    pub(crate) narrow_floats: NarrowFloats,
    pub(super) warnings: Vec<String>,
    /// This estimates the rows of edge files that are Parquet, whose sizes say little of that.
    pub(super) parquet_rows: Option<u64>,
}

impl Look {
    pub(crate) fn schema(&self, table: Table) -> Option<&Schema> {
        match table {
            Table::Edges => self.edges.as_ref(),
            Table::Vertices => self.vertices.as_ref(),
            Table::InitialValues | Table::Labels => self.labels.as_ref(),
        }
    }

    pub(super) fn reading(&self) -> Reading {
        let tables = [Table::Edges, Table::Vertices, Table::Labels].into_iter();
        let columns = tables.filter_map(|table| Some(self.schema(table)?.describe(table.roles())));
        let mut columns: Vec<_> =
            columns.chain(self.tables.iter().map(|(&table, look)| look.describe(table))).flatten().collect();
        for name in columns.iter_mut().filter_map(|column| column.name.as_mut()) {
            *name = name.chars().take(MOST_SHOWN_CHARACTERS).collect();
        }
        Reading { columns, first_edge: self.first_edge.clone(), warnings: self.warnings.clone() }
    }
}

/// What the top of a table's first file shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct TableLook {
    pub(crate) has_values: bool,
    pub(crate) schema: Option<Schema>,
}
