//! Grants memory to a program's values as they grow, and to its calls as they collect, since no plan can tell how far they will.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;

use lockstep_engine::{Computation, Result, Step};
use lockstep_program::fail;
use lockstep_program::host::{MemoryRequest, set_memory_guard};
use lockstep_protocol::{Attempt, Footprint};
use parking_lot::Mutex;

use super::Budget;
use super::admission::refuse;
use super::budget::MIB;
use super::need::CODE_SLACK_BYTES;
use super::system::private_resident_bytes;
use crate::member::Assignment;

/// Measuring visits every value, so it is repeated only when the process has changed by one part in this many.
const CHANGE_SHARE: u64 = 32;
/// Lists that grow side by side leave holes in the heap, so advice counts them this many times.
const ADVISED_COPIES: u64 = 2;
/// Values that own less than this count among the fixed buffers of the process.
const LEAST_COUNTED_BYTES: u64 = MIB;
/// One part in this many of the limit is never granted, since the engine's own buffers go on filling during a superstep.
const SPARE_SHARE: u64 = 32;
/// A call that is refused was not done. Its collections double as they grow, so advice allows for them to do that twice more.
const ADVISED_CALL_COPIES: u64 = 4;

/// It serves one attempt.
#[derive(Default)]
pub struct GrowingValues {
    /// This is the member's footprint without them.
    admitted: Option<Footprint>,
    held_bytes: u64,
    /// The process held this much besides pages when they were measured.
    unpaged_bytes: u64,
    /// Saving them takes this much.
    saving_bytes: u64,
    /// A checkpoint asks this for memory, unless the values grow and so have had that room admitted.
    checkpoint_budget: Option<Budget>,
}

impl GrowingValues {
    /// Runs a superstep, and refuses the job as soon as its values leave no room to save them.
    pub fn step(
        &mut self,
        budget: &Budget,
        assignment: &Assignment,
        computation: &mut dyn Computation,
    ) -> Result<Step> {
        let may_grow = computation.growth(self.held_bytes).is_some_and(|bytes| bytes > 0);
        if may_grow && self.unpaged_bytes == 0 {
            self.measure(budget, computation);
        }
        self.checkpoint_budget = (!may_grow).then_some(*budget);
        let step = || computation.step(&assignment.mesh, &|| assignment.vote());
        let lacking = match guarded(*budget, assignment, self.saving_bytes, step) {
            Ok(step) if !may_grow => return step,
            Ok(step) => {
                let step = step?;
                let Err(lacking) = self.admit(budget, assignment, computation) else { return Ok(step) };
                lacking
            }
            Err(refused) => {
                // A superstep that was cut short has left no values to measure.
                self.held_bytes += refused.other_bytes.saturating_sub(self.saving_bytes + self.unpaged_bytes);
                refused.need(budget, assignment)
            }
        };
        let final_bytes =
            may_grow.then(|| computation.growth(self.held_bytes)).flatten().unwrap_or(0).max(self.held_bytes);
        let enough = budget.enough_for_grown_values(assignment, ADVISED_COPIES * final_bytes);
        Err(refuse(assignment, lacking.in_doubt_up_to(enough)))
    }

    /// Runs `save`. It takes in the last superstep's messages, for which a combiner may need memory.
    pub fn checkpoint(&self, assignment: &Assignment, save: impl FnOnce() -> Result<()>) -> Result<()> {
        match self.checkpoint_budget {
            Some(budget) => budget.granting_calls(assignment, save),
            None => save(),
        }
    }

    /// Makes room for saving the values. The coordinator is told, so that a recovery gives nobody more partitions than fit as
    /// they are now.
    fn admit(
        &mut self,
        budget: &Budget,
        assignment: &Assignment,
        computation: &dyn Computation,
    ) -> Result<(), Footprint> {
        self.measure(budget, computation);
        if self.held_bytes < LEAST_COUNTED_BYTES {
            return Ok(());
        }
        let admitted = *self.admitted.get_or_insert_with(|| assignment.footprint().unwrap_or_default());
        let need = budget.with_grown_values(assignment, admitted, self.held_bytes);
        self.saving_bytes = need.fixed_bytes - admitted.fixed_bytes;
        budget.room_for_stages(assignment, [need])?;
        budget.room_for(assignment, self.saving_bytes)?;
        assignment.report(|progress| progress.own.footprint = Some(need));
        Ok(())
    }

    fn measure(&mut self, budget: &Budget, computation: &dyn Computation) {
        // Counting the pool's idle pages would take too long for every superstep.
        let unpaged_bytes = private_resident_bytes().saturating_sub(budget.pager.held_bytes());
        if unpaged_bytes.abs_diff(self.unpaged_bytes) > unpaged_bytes / CHANGE_SHARE {
            (self.held_bytes, self.unpaged_bytes) = (computation.heap_bytes(), unpaged_bytes);
        }
    }
}

/// What the process would have had to hold.
#[derive(Clone, Copy)]
struct Refused {
    /// The collections of one call take this much, however few partitions the worker has.
    call_bytes: u64,
    other_bytes: u64,
}

impl Refused {
    fn need(self, budget: &Budget, assignment: &Assignment) -> Footprint {
        let need = budget.need_to_hold(assignment, self.other_bytes);
        Footprint { fixed_bytes: need.fixed_bytes + self.call_bytes, ..need }
    }
}

/// Lets the program reserve all but `spare_bytes` of the free memory during `work`. If it wants more, the work is cut short, and
/// the error is what the process would have had to hold. But in the first attempt, a call that wants more than all else together
/// fails the job. In a later one it may lack only the room that a lost worker's partitions have taken.
fn guarded<T>(
    budget: Budget,
    assignment: &Assignment,
    spare_bytes: u64,
    work: impl FnOnce() -> T,
) -> Result<T, Refused> {
    let is_first_attempt = assignment.plan.attempt == Attempt(1);
    let spare_bytes = spare_bytes.max(budget.limit_bytes / SPARE_SHARE);
    let refused = Arc::new(Mutex::new(None::<Refused>));
    let noted = refused.clone();
    set_memory_guard(Some(Box::new(move |MemoryRequest { thread_bytes, process_bytes, call_bytes }| {
        // A call fills all that it is granted, and unwinding it then reads more of the binary.
        let spare_bytes = spare_bytes.max(if call_bytes > 0 { CODE_SLACK_BYTES } else { 0 });
        let wanted_bytes = spare_bytes + process_bytes + thread_bytes * budget.threads;
        // Only beside so large a request is it cheap to map the code again.
        if process_bytes >= CODE_SLACK_BYTES {
            budget.return_freed_memory_unless_room_for(wanted_bytes);
        }
        if let Some(all_bytes) = budget.excess_with(wanted_bytes) {
            if is_first_attempt && 2 * call_bytes > all_bytes {
                fail(budget.advice_for_call(all_bytes, call_bytes));
            }
            let refused = Refused { call_bytes, other_bytes: all_bytes.saturating_sub(call_bytes) };
            let mut noted = noted.lock();
            *noted = noted.filter(|earlier| earlier.call_bytes >= call_bytes).or(Some(refused));
        }
        noted.lock().is_none()
    })));
    let outcome = catch_unwind(AssertUnwindSafe(work));
    set_memory_guard(None);
    match *refused.lock() {
        Some(refused) => Err(refused),
        None => Ok(outcome.unwrap_or_else(|panic| resume_unwind(panic))),
    }
}

impl Budget {
    /// Runs `work` that calls the program, and refuses the job if a call wants more memory than is free.
    pub fn granting_calls<T>(&self, assignment: &Assignment, work: impl FnOnce() -> Result<T>) -> Result<T> {
        guarded(*self, assignment, 0, work)
            .unwrap_or_else(|refused| Err(refuse(assignment, refused.need(self, assignment))))
    }

    /// The process would have had to hold `all_bytes`, of which one call's collections take `call_bytes`.
    fn advice_for_call(&self, all_bytes: u64, call_bytes: u64) -> String {
        let advised_bytes = self.fixed_bytes() + all_bytes + (ADVISED_CALL_COPIES - 1) * call_bytes;
        format!(
            "the call ran out of its worker's {} MiB of memory, with collections of {} MiB; if it needs more, try --memory {}MiB",
            self.limit_bytes / MIB,
            call_bytes / MIB,
            advised_bytes.div_ceil(MIB)
        )
    }

    /// Notes for the advice that up to so many `values` may each come to own so many `bytes`.
    pub fn foresee_growth(&self, values: u64, bytes: u64) {
        self.foreseen.lock().growing_values = (values, ADVISED_COPIES * bytes);
    }

    /// Evicts pages until each thread has room to restore a partition, whose values may have grown to its share of the limit.
    pub fn make_room_to_restore(&self, assignment: &Assignment) {
        let bytes = self.limit_bytes / assignment.partitions().count() as u64 * self.threads;
        if let Some(lacking_bytes) = bytes.checked_sub(self.free_bytes()) {
            self.pager.give_back(lacking_bytes);
        }
    }
}
