use std::hint::cold_path;
use std::marker::PhantomData;

use lockstep_program::{
    Datum, DoubleDouble, Fold, Master, Messages, Parameters, Precision, Program, Sum, Vertex, fail,
};

/// Each rank is promised to be within 1e-9. The rest of that is left to arithmetic on floats.
const ROUNDING_ERROR: f64 = 8.5e-10;

/// The sum of an update's changes carries the rounding errors of all ranks, which are about 1e-16 together and depend
/// on the workers. They would decide when a job with a lower tolerance stops.
const LEAST_TOLERANCE: f64 = 1e-13;

/// A job that has a tolerance and no number of iterations makes as many updates as its damping can need, within this
/// range. With a damping of 1 the ranks need not converge at all, so it makes the least.
const UPDATES_FOR_TOLERANCE: std::ops::RangeInclusive<f64> = 1e3..=1e5;

/// Scaling the initial ranks up by no more than this leaves what has underflowed far below the least normal float.
const HARMLESS_SCALE: f64 = 1024.0;

/// Ranks start at `1/N`. Each update gives a vertex
/// `(1 - d)/N + d * (sum of rank/out-degree over its in-edges + dangling/N)`, where `dangling` is the
/// rank of all vertices without out-edges. Ranks are never renormalised.
///
/// With a tolerance, it stops after the first update whose absolute changes sum to less than that. It fails if
/// there is none, unless it was given a number of iterations.
///
/// With initial values, ranks start at those, and at `1/N` for vertices that have none, all divided by their sum.
/// So they sum to 1 whichever vertices have come or gone. The first update does the dividing, as only then is the
/// sum known, and no superstep is added.
pub struct PageRank<T = f64> {
    pub(crate) iterations: u64,
    pub(crate) damping: f64,
    tolerance: f64,
    must_converge: bool,
    starts_warm: bool,
    total: PhantomData<T>,
}

/// The type in which ranks are added up. A job with a tolerance needs [`DoubleDouble`], or the last bits that the order of
/// its sums decides could decide when it stops.
pub trait Total: Datum + Copy + From<f64> + Into<f64> {
    type Sum: Fold<Item = Self>;
}

impl Total for f64 {
    type Sum = Sum<f64>;
}

impl Total for DoubleDouble {
    type Sum = Sum<DoubleDouble>;
}

/// The dangling rank, and the sum of the absolute changes.
pub(crate) type DanglingAndChange<T> = (<T as Total>::Sum, <T as Total>::Sum);

#[inline(always)]
pub(crate) fn rounded<T: Total>(&(dangling, change): &(T, T)) -> (f64, f64) {
    (dangling.into(), change.into())
}

/// An update's changes sum to at most 2, and each update multiplies that sum by `damping` or less.
fn updates_for(tolerance: f64, damping: f64) -> u64 {
    let needed = if damping < 1.0 && tolerance > 0.0 { (tolerance / 4.0).log(damping) + 2.0 } else { 0.0 };
    needed.max(*UPDATES_FOR_TOLERANCE.start()).min(*UPDATES_FOR_TOLERANCE.end()) as u64
}

impl<T: Total> PageRank<T> {
    /// The master step of every kind of PageRank.
    pub(crate) fn stop_at_tolerance<P: Program<Aggregator = DanglingAndChange<T>>>(
        &self,
        master: &mut Master<P>,
    ) {
        let (updates, change, tolerance) = (master.superstep(), rounded(master.aggregated).1, self.tolerance);
        if updates > 0 && change < tolerance {
            master.end_job();
        } else if self.must_converge && updates == self.iterations {
            fail(format!(
                "the ranks have not reached --tolerance {tolerance:e}: after {updates} updates they still change by \
                 {change:.1e} in all; lower --damping, or give --iterations to take the ranks as they are by then"
            ));
        }
    }

    /// Returns the rank that a vertex starts with, before that is [scaled](Self::scale). With initial values, its
    /// `preference` does not count.
    #[inline(always)]
    pub(crate) fn first_rank<P: Program>(&self, vertex: &Vertex<P>, preference: f64) -> f64 {
        if !self.starts_warm {
            return preference;
        }
        let rank = vertex.initial().unwrap_or(1.0 / vertex.vertex_count() as f64);
        if !(rank >= 0.0 && rank.is_finite()) {
            fail(format!("its initial value {rank} is no rank, which is finite and 0 or more"));
        }
        rank
    }

    /// What makes the ranks of the superstep before sum to 1. Values start at 0, so the `change` of superstep 0 is
    /// the sum of its ranks.
    ///
    /// The vertex has passed on the rank that it had `before`, of which no edge got less than `least_fraction`. That
    /// fails the job if it has lost digits that scaling would make visible.
    #[inline(always)]
    pub(crate) fn scale<P: Program>(
        &self,
        vertex: &Vertex<P>,
        change: f64,
        before: f64,
        least_fraction: impl FnOnce() -> f64,
    ) -> f64 {
        if !self.starts_warm || vertex.superstep() != 1 {
            return 1.0;
        }
        if !change.is_normal() {
            fail(format!("the initial ranks sum to {change}, which cannot be scaled to 1"));
        }
        let scale = 1.0 / change;
        // A dangling rank is spread over all vertices.
        let least_part = || before * least_fraction().min(1.0 / vertex.vertex_count() as f64);
        if scale > HARMLESS_SCALE && before > 0.0 && !least_part().is_normal() {
            fail(format!(
                "its initial value {before:e} is too small to pass on; scale the initial values to sum to 1"
            ));
        }
        scale
    }

    /// Only the first two supersteps are `EARLY`. The others are compiled without their special cases.
    #[inline(always)]
    fn update<const EARLY: bool>(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        let (dangling, change) = rounded(vertex.aggregated());
        let (d, even_share) = (self.damping, 1.0 / vertex.vertex_count() as f64);
        let out_degree = vertex.out_degree() as f64;
        let scale = if EARLY { self.scale(vertex, change, *vertex.value, || 1.0 / out_degree) } else { 1.0 };
        let rank = match vertex.superstep() {
            0 if EARLY => self.first_rank(vertex, even_share),
            _ => (1.0 - d) * even_share + d * (scale * (messages.combined().into() + dangling * even_share)),
        };
        // This is `rank` without out-edges, and 0 with any. A branch would often be mispredicted.
        let dangling = rank * (1.0 - out_degree.min(1.0));
        vertex.aggregate((dangling.into(), (rank - scale * *vertex.value).abs().into()));
        *vertex.value = rank;
        if vertex.superstep() < self.iterations {
            vertex.send_to_neighbours((rank / out_degree).into());
        } else {
            vertex.vote_to_halt();
        }
    }
}

impl<T: Total> Program for PageRank<T> {
    type Value = f64;
    type Message = T;
    type Combiner = T::Sum;
    type Aggregator = DanglingAndChange<T>;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let tolerance: Option<f64> = parameters.optional("tolerance")?;
        let iterations: Option<u64> = parameters.optional("iterations")?;
        let damping = parameters.optional("damping")?.unwrap_or(0.85);
        if !(0.0..=1.0).contains(&damping) {
            return Err(format!("--damping {damping}: must be from 0 to 1"));
        }
        let must_converge = iterations.is_none() && tolerance > Some(0.0);
        let iterations = iterations.or(tolerance.map(|it| updates_for(it, damping))).unwrap_or(20);
        let starts_warm = parameters.has_initial_values();
        if starts_warm && iterations == 0 {
            return Err("--initial needs at least one iteration".into());
        }
        match tolerance.unwrap_or(0.0) {
            tolerance @ (0.0 | LEAST_TOLERANCE..) => Ok(PageRank {
                iterations,
                damping,
                tolerance,
                must_converge,
                starts_warm,
                total: PhantomData,
            }),
            tolerance => Err(format!(
                "--tolerance {tolerance:?}: must be 0, or at least {LEAST_TOLERANCE:e}, below which rounding decides \
                 when to stop; to go further, give --iterations instead"
            )),
        }
    }

    fn aggregator_names(&self) -> Vec<&'static str> {
        vec!["dangling rank", "change"]
    }

    #[inline(always)]
    fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
        if vertex.superstep() < 2 {
            cold_path();
            return self.update::<true>(vertex, messages);
        }
        self.update::<false>(vertex, messages);
    }

    fn master(&self, master: &mut Master<Self>) {
        self.stop_at_tolerance(master);
    }

    fn has_converged(&self, &(_, change): &(T, T)) -> Option<bool> {
        (self.tolerance > 0.0).then_some(self.iterations > 0 && change.into() < self.tolerance)
    }

    /// With a tolerance, the least error could move the last update by one, which changes ranks by far more than 1e-9.
    /// Initial values do no harm, because they are scaled by their own sum, which no message has gone into.
    fn precision(&self) -> Precision {
        if self.tolerance > 0.0 {
            Precision::Exact
        } else {
            Precision::NonNegative { relative_error: ROUNDING_ERROR }
        }
    }

    /// Initial ranks are sent before they are scaled.
    fn teleport(&self) -> f64 {
        if self.starts_warm { 0.0 } else { (1.0 - self.damping) / self.damping }
    }

    /// A tolerance needs the change of every rank in every update, and the first update checks every initial value.
    fn lumps_sinks_until(&self) -> u64 {
        if self.tolerance > 0.0 || self.starts_warm { 0 } else { self.iterations }
    }

    fn supersteps(&self) -> Option<u64> {
        (self.tolerance == 0.0).then_some(self.iterations.saturating_add(1))
    }
}
