use lockstep_program::{Messages, Parameters, Precision, Program, Sum, Vertex, fail};

/// This is half of the 1e-9 that each rank is promised to be within. The other half is left to arithmetic on floats.
const ROUNDING_ERROR: f64 = 5e-10;

/// The sum of an update's changes carries the rounding errors of all ranks, which are about 1e-16 together and depend
/// on the workers. They would decide when a job with a lower tolerance stops.
const LEAST_TOLERANCE: f64 = 1e-13;

/// Scaling the initial ranks up by no more than this leaves what has underflowed far below the least normal float.
const HARMLESS_SCALE: f64 = 1024.0;

/// Ranks start at `1/N`. Each update gives a vertex
/// `(1 - d)/N + d * (sum of rank/out-degree over its in-edges + dangling/N)`, where `dangling` is the
/// rank of all vertices without out-edges. Ranks are never renormalised.
///
/// With a tolerance, it stops after the first update whose absolute changes sum to less than that.
///
/// With initial values, ranks start at those, and at `1/N` for vertices that have none, all divided by their sum.
/// So they sum to 1 whichever vertices have come or gone. The first update does the dividing, as only then is the
/// sum known, and no superstep is added.
pub struct PageRank {
    pub(crate) iterations: u64,
    pub(crate) damping: f64,
    pub(crate) tolerance: f64,
    starts_warm: bool,
}

impl PageRank {
    /// Before it is [scaled](Self::scale).
    #[inline(always)]
    pub(crate) fn first_rank<P: Program>(&self, vertex: &Vertex<P>, otherwise: f64) -> f64 {
        if !self.starts_warm {
            return otherwise;
        }
        let rank = vertex.initial().unwrap_or(otherwise);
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
}

impl Program for PageRank {
    type Value = f64;
    type Message = f64;
    type Combiner = Sum<f64>;
    /// The dangling rank, and the change.
    type Aggregator = (Sum<f64>, Sum<f64>);

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let tolerance: Option<f64> = parameters.optional("tolerance")?;
        let iterations =
            parameters.optional("iterations")?.unwrap_or(if tolerance.is_some() { 1000 } else { 20 });
        let damping = parameters.optional("damping")?.unwrap_or(0.85);
        if !(0.0..=1.0).contains(&damping) {
            return Err(format!("--damping {damping}: must be from 0 to 1"));
        }
        let starts_warm = parameters.has_initial_values();
        if starts_warm && iterations == 0 {
            return Err("--initial needs at least one iteration".into());
        }
        match tolerance.unwrap_or(0.0) {
            tolerance @ (0.0 | LEAST_TOLERANCE..) => {
                Ok(PageRank { iterations, damping, tolerance, starts_warm })
            }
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
        let (dangling, change) = *vertex.aggregated();
        if vertex.superstep() > 1 && change < self.tolerance {
            return vertex.vote_to_halt();
        }
        let (d, even_share) = (self.damping, 1.0 / vertex.vertex_count() as f64);
        let out_degree = vertex.out_degree() as f64;
        let scale = self.scale(vertex, change, *vertex.value, || 1.0 / out_degree);
        let rank = match vertex.superstep() {
            0 => self.first_rank(vertex, even_share),
            _ => (1.0 - d) * even_share + d * (scale * (messages.combined() + dangling * even_share)),
        };
        // This is `rank` without out-edges, and 0 with any. A branch would often be mispredicted.
        let dangling = rank * (1.0 - out_degree.min(1.0));
        vertex.aggregate((dangling, (rank - scale * *vertex.value).abs()));
        *vertex.value = rank;
        if vertex.superstep() < self.iterations {
            vertex.send_to_neighbours(rank / out_degree);
        } else {
            vertex.vote_to_halt();
        }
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

    fn supersteps(&self) -> Option<u64> {
        (self.tolerance == 0.0).then_some(self.iterations.saturating_add(1))
    }
}
