//! What string ids add to reading.
//!
//! They are spooled as numbers that hold for one split only, with the split's strings beside them. Once all
//! members have sorted those (`crate::strings`), each replayed chunk is given the job's numbers.

use std::collections::BTreeMap;

use lockstep_engine::{Page, PageBuffer, Result};
use lockstep_graph::{Chunk, Packed, Strings};
use lockstep_protocol::PartitionId;

use super::Spools;
use crate::member::Assignment;
use crate::memory::{Budget, reusing_freed_memory};
use crate::strings::{self, Table};

/// By split, the job's number for each number in its spool. `None` if the input's ids are numbers already.
pub struct StringNumbers(Option<BTreeMap<usize, Page>>);

/// The same for one split, in memory.
pub struct SplitNumbers(Option<Vec<u64>>);

/// The strings that this member's partitions keep.
pub enum Runs {
    Sorted(BTreeMap<PartitionId, Strings>),
    /// Any that a prepared graph has are not read until they have been admitted.
    Prepared,
}

impl Runs {
    /// Returns them with the room that `admit` finds beside them, which is given their size.
    pub fn admitted_by<Room>(
        self,
        assignment: &Assignment,
        spools: &Spools,
        admit: impl Fn(u64) -> Result<Room>,
    ) -> Result<(BTreeMap<PartitionId, Strings>, Room)> {
        let runs = match self {
            Runs::Sorted(runs) => runs,
            Runs::Prepared => spools.input().prepared_strings(assignment, |bytes| admit(bytes).map(drop))?,
        };
        let room = admit(runs.values().map(|run| run.heap_bytes() as u64).sum())?;
        Ok((runs, room))
    }
}

impl StringNumbers {
    /// Also returns the runs of strings that this member's partitions keep. All members call this together,
    /// with the spooled `splits` that they answer for.
    pub fn agree(
        assignment: &Assignment,
        budget: &Budget,
        spools: &Spools,
        splits: &[usize],
    ) -> Result<(StringNumbers, Runs)> {
        let input = spools.input();
        if !input.has_string_ids {
            return Ok((StringNumbers(None), Runs::Prepared));
        }
        let count = splits.iter().map(|&split| spools.of(split).strings.count).sum();
        let strings_of = |split| match spools.of(split).strings.read() {
            Some(sorted) => Ok(sorted),
            None => {
                input.read(assignment, budget, split, 0, &mut |_| assignment.check()).map(Table::into_sorted)
            }
        };
        let numbered =
            reusing_freed_memory(|| strings::sort(assignment, budget, splits, count, &strings_of))?;
        Ok((StringNumbers(Some(numbered.by_split)), Runs::Sorted(numbered.runs)))
    }

    pub fn of(&self, split: usize) -> Result<SplitNumbers> {
        let read = |page: &Page| -> Result<_> {
            let mut numbers = Vec::new();
            Packed::take_ids(&mut page.read(&mut PageBuffer::default())?, &mut numbers)
                .expect("they were packed here");
            Ok(numbers)
        };
        self.0.as_ref().map(|by_split| read(&by_split[&split])).transpose().map(SplitNumbers)
    }
}

impl SplitNumbers {
    /// Gives a replayed `chunk` of the split the job's numbers.
    pub fn apply<'a>(&self, chunk: &'a mut Chunk) -> &'a Chunk {
        if let Some(numbers) = &self.0 {
            for ids in [&mut chunk.sources, &mut chunk.targets, &mut chunk.vertices] {
                ids.iter_mut().for_each(|id| *id = numbers[*id as usize]);
            }
        }
        chunk
    }
}
