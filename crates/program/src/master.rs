//! What the master step sees: the whole job, between two supersteps.

use crate::{Aggregate, Delivery, Program};

/// The argument of [`Program::master`].
///
/// ```
/// use lockstep_program::{Broadcast, Harness, Master, Messages, NoCombiner, Parameters, Program, Sum, Vertex};
///
/// /// Doubles a step until the vertices have climbed 100 in all.
/// struct Climb;
///
/// impl Program for Climb {
///     type Value = u64;
///     type Message = ();
///     type Combiner = NoCombiner;
///     /// All heights, and the step.
///     type Aggregator = (Sum<u64>, Broadcast<u64>);
///
///     fn new(_: &mut Parameters) -> Result<Self, String> {
///         Ok(Climb)
///     }
///
///     fn compute(&self, vertex: &mut Vertex<Self>, _: Messages<Self>) {
///         *vertex.value += vertex.aggregated().1;
///         vertex.aggregate((*vertex.value, 0));
///     }
///
///     fn master(&self, master: &mut Master<Self>) {
///         let (heights, step) = *master.aggregated;
///         master.aggregated.1 = (2 * step).max(1);
///         if heights >= 100 {
///             master.end_job();
///         }
///     }
/// }
///
/// let report = Harness::new(Climb).edges([(1, 2)]).run()?;
/// assert_eq!((report.values[&1], report.supersteps), (63, 7));
/// # Ok::<(), String>(())
/// ```
pub struct Master<'a, P: Program> {
    /// The fold of the superstep that has just ended. Vertices read in the next whatever is left here.
    pub aggregated: &'a mut Aggregate<P>,
    pub(crate) superstep: u64,
    pub(crate) vertex_count: u64,
    pub(crate) has_messages: bool,
    pub(crate) decision: Decision,
}

/// What a master step has decided.
#[derive(Clone, Copy, Default)]
pub struct Decision {
    pub ends_job: bool,
    pub wakes_all: bool,
}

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
