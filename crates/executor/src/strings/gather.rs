//! Gives every member all the strings, for a program that is interpreted and so sees their text.
//!
//! They last for one attempt, so a load never has them beside it.

use lockstep_engine::{AllStrings, Error, Plan, Result};
use lockstep_graph::Packed;
use lockstep_protocol::{Attempt, FailureReason, Rank};

use super::exchange::{StringBatch, exchange};
use super::{Bounds, runs};
use crate::member::Assignment;
use crate::memory::Budget;

/// What all members know before they gather the strings.
#[derive(Clone, Copy)]
pub struct Gathering {
    /// Each will hold this much.
    pub bytes: u64,
    largest_limit_bytes: u64,
}

impl Gathering {
    /// All members call this together.
    pub fn agree(assignment: &Assignment, budget: &Budget, plan: &Plan) -> Result<Gathering> {
        let own = (runs(plan).map(|(_, run)| run.heap_bytes() as u64).sum::<u64>(), budget.limit_bytes());
        let (bytes, largest_limit_bytes) =
            assignment.mesh.all_reduce(own, |a, b| (a.0 + b.0, a.1.max(b.1)))?;
        Ok(Gathering { bytes, largest_limit_bytes })
    }

    /// Fails the job if its first attempt was refused for strings that no member has room for, however few partitions it has.
    pub fn explain(self, assignment: &Assignment, refusal: Error) -> Error {
        let Error::FailureReason(FailureReason::OutOfMemory(need)) = refusal else { return refusal };
        let is_for_strings = (need.memory_bytes(1).saturating_sub(self.bytes)..need.memory_bytes(1))
            .contains(&self.largest_limit_bytes);
        if !is_for_strings || assignment.plan.attempt != Attempt(1) {
            return refusal;
        }
        let advised_bytes = need.beyond_doubt().memory_bytes(assignment.partitions().count() as u64 + 1);
        Error::fatal(format!(
            "an interpreted program needs all string ids on each worker, and their {} MiB do not fit in --memory; more workers \
             will not help, so try --memory {}MiB, or give the vertices numbers, or write the program so that it compiles",
            self.bytes.div_ceil(1 << 20),
            advised_bytes.div_ceil(1 << 20)
        ))
    }
}

/// All members call this together.
pub fn gather(assignment: &Assignment, budget: &Budget, plan: &Plan) -> Result<AllStrings> {
    let (mesh, bounds) = (&assignment.mesh, Bounds::agree(&assignment.mesh, runs(plan))?);
    let members = mesh.members() as u32;
    let delivered = exchange(assignment, budget, runs(plan).collect(), |(id, run), send| {
        let mut first_id = bounds.first_of(id);
        for strings in run.pieces(0..run.len()) {
            // Each begins with another member, so that not all send to the same.
            for member in (0..members).map(|nth| Rank((mesh.rank().0 + nth) % members)) {
                let numbers = Packed::new(&[first_id]);
                send(member, 0, StringBatch { numbers, strings: strings.clone(), reply_to: 0 })?;
            }
            first_id += strings.len() as u64;
        }
        Ok(())
    })?;
    let batches = delivered.into_values().flatten();
    Ok(AllStrings::new(batches.map(|(_, batch)| (batch.numbers.get(0), batch.strings))))
}
