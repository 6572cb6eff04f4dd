//! Text that a job has written. It has no header and no types, so its columns are those of the job's receipt.
//!
//! Invariant: with a receipt that has the columns, the same ones are chosen or refused as in the job's Parquet.

use lockstep_protocol::{Holds, Ids};

use super::columns::{Columns, Request, Table};
use super::schema::Written;

impl Request {
    /// Chooses among the columns of a `file` whose first row has `width` of them.
    pub(crate) fn as_written(&self, written: &Written, file: &str, width: usize) -> Result<Columns, String> {
        let (names, option) = (Vec::from_iter(written.columns.iter().map(|it| &*it.0)), self.table.option());
        if names.is_empty() {
            if self.table == Table::Edges && self.names.is_empty() {
                return Err(format!(
                    "this is a job's output, whose rows are an id and its values, and its receipt does not name those; \
                     pass {option} with positions from 1"
                ));
            }
            return self.by_position(file, width);
        }
        let chosen = self.by_typed_name(file, &names, Vec::new(), true)?;
        let (ids, what) = match self.ids {
            Ids::Number => (Holds::Integers, "integers, as vertex ids must"),
            Ids::String => (Holds::Strings, "strings, as this job's ids do"),
            Ids::Binary => (Holds::Bytes, "raw bytes, as this job's ids do"),
        };
        // In text, the ids of one job may be read as another kind by the next.
        let as_ids = ([ids, written.columns[0].1], what);
        let as_numbers = ([Holds::Integers, Holds::Floats], "numbers");
        for (role, at) in [chosen.source].into_iter().chain(chosen.target).chain(chosen.weight).enumerate() {
            let (kinds, what) = if role < self.table.id_columns() { as_ids } else { as_numbers };
            if !kinds.contains(&written.columns[at].1) {
                let name = names[at];
                return Err(format!("column {name:?} does not hold {what}; choose {option} from {names:?}"));
            }
        }
        Ok(chosen)
    }
}
