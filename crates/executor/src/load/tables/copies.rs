//! Drops the copies of a table's rows as they are read, since all rows of one id would otherwise meet on one member.

use lockstep_program::split_mix;
use lockstep_protocol::VertexTable;

use crate::strings::Record;

const SETS: usize = 1 << 12;
const WAYS: usize = 4;

/// A set-associative cache of one split's recent records. The copies that it misses are too rare to overfill their home.
/// It is empty for a table whose copies the join has to refuse.
pub struct Copies(Vec<[Option<Record>; WAYS]>);

impl Copies {
    pub fn in_table(table: VertexTable, has_values: bool) -> Copies {
        let allows_copies = table == VertexTable::Seeds || !has_values;
        Copies(vec![[None; WAYS]; if allows_copies { SETS } else { 0 }])
    }

    /// Whether the `record` has come before, and can be dropped.
    pub fn has(&mut self, record: Record) -> bool {
        let Some(set) = self.0.get_mut(split_mix(record[0]) as usize % SETS) else { return false };
        let way = set.iter().position(|&it| it == Some(record));
        set[..=way.unwrap_or(WAYS - 1)].rotate_right(1);
        set[0] = Some(record);
        way.is_some()
    }
}
