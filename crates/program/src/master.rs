//! What the master step sees: the whole job, between two supersteps.

use crate::{Delivery, Master, Program};

impl<P: Program> Master<'_, P> {
    /// The one that has just ended.
    pub fn superstep(&self) -> u64 {
        self.superstep
    }

    pub fn vertex_count(&self) -> u64 {
        self.vertex_count
    }

    /// Whether any message was sent in this superstep, or is still held back from an earlier one. If not, a phase of
    /// the program has come to rest, and only the vertices that have not voted to halt will be called.
    pub fn has_messages(&self) -> bool {
        self.has_messages
    }

    /// Halts every vertex for good, so the values that they have now are the result. The last superstep's
    /// messages still arrive and are counted before the job is done, but nobody reads them.
    pub fn end_job(&mut self) {
        self.decision.ends_job = true;
    }

    /// Makes every vertex active in the next superstep. Vertices can thus halt while they wait for the next phase of a
    /// program, and cost nothing meanwhile. It is not for a program with [`Delivery::AnyOrder`].
    pub fn wake_all(&mut self) {
        const { assert!(matches!(P::DELIVERY, Delivery::NextSuperstep), "only strict supersteps can wake all") };
        self.decision.wakes_all = true;
    }
}
