//! Works out what joining the tables beside a graph with its vertices takes.
//!
//! A table can have far more rows than the graph has vertices, so its size is measured before any advice is given.

use lockstep_engine::Counts;
use lockstep_protocol::Footprint;

use super::budget::Foreseen;
use super::need::STRING_TABLE_COPIES;
use super::{Budget, TableSize};
use crate::member::Assignment;

/// A table's row, its vertex's question and the answer take this much while they are joined.
const JOINING_BYTES: u64 = 64;
/// A thread sorts the rows of one home in this much for each, and a home may have a little more than its share.
const SORTING_BYTES: u64 = 32;
/// Strings go to the members that would have them, and those of a table may all sort together. Advice allows a member so many shares.
const MOST_STRING_SHARES: u64 = 4;
/// A string of a split of properties, with its number at both ends of the way, takes its size in a table this many times.
const PROPERTY_STRING_COPIES: u64 = 3;

impl Budget {
    /// Notes for the advice that the job has a table of this `size`. Its tables are joined one after the other.
    pub fn foresee_table(&self, size: TableSize) {
        let mut foreseen = self.foreseen.lock();
        foreseen.largest_table = foreseen.largest_table.max(size);
    }

    /// Returns what is enough to join all of the job's tables, and to number the strings of its properties.
    pub(super) fn joining(&self, assignment: &Assignment, counts: Counts) -> Footprint {
        let Foreseen { largest_table: table, string_table_bytes, spooled_string_bytes, .. } =
            *self.foreseen.lock();
        let (homes, members) = (assignment.plan.owners.len() as u64, assignment.mesh.members() as u64);
        let (home_rows, kept_bytes) = (table.rows.div_ceil(homes), self.initial_bytes + self.table_row_bytes);
        let rows = (counts.vertices / counts.partitions).max(home_rows) * u64::from(kept_bytes > 0);

        // Whoever gets strings that are no vertices counts the distinct ones, and asks for that room on every thread.
        let copies = 2 + self.threads * u64::from(self.table_row_bytes > 0);
        let string_bytes = copies * table.string_bytes / members * members.min(MOST_STRING_SHARES);
        // Properties name only the graph's own strings, and in about the same splits.
        let has_properties = u64::from(self.property_bytes != [0; 2]);
        let property_bytes = PROPERTY_STRING_COPIES * spooled_string_bytes / homes * has_properties;
        let split_bytes = table.split_bytes.max(string_table_bytes * has_properties);
        let thread_bytes =
            (home_rows * SORTING_BYTES).max(STRING_TABLE_COPIES * split_bytes) + property_bytes;
        Footprint::in_memory(
            self.fixed_bytes() + string_bytes + self.threads * thread_bytes,
            (counts.resident_bytes + counts.vertices * kept_bytes) / counts.partitions
                + rows * JOINING_BYTES
                + property_bytes,
        )
    }
}
