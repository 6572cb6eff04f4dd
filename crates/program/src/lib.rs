//! The trait in which a user writes one per-vertex function.
//!
//! A job is a series of supersteps. In each, [`Program::compute`] is called once for every active
//! vertex, with the messages sent to it in the superstep before. All vertices start active. One that
//! votes to halt sleeps until a message wakes it, and the job ends when all sleep and no message is
//! in flight (Malewicz et al., *Pregel*, 2010), or when its [master step](Program::master) says so.
//!
//! ```
//! use lockstep_program::{Harness, Messages, Parameters, Program, Sum, Vertex};
//!
//! /// Counts each vertex's in-edges.
//! struct InDegree;
//!
//! impl Program for InDegree {
//!     type Value = u64;
//!     type Message = u64;
//!     type Combiner = Sum<u64>;
//!     type Aggregator = ();
//!
//!     fn new(_: &mut Parameters) -> Result<Self, String> {
//!         Ok(InDegree)
//!     }
//!
//!     #[inline]
//!     fn compute(&self, vertex: &mut Vertex<Self>, messages: Messages<Self>) {
//!         match vertex.superstep() {
//!             0 => vertex.send_to_neighbours(1),
//!             _ => *vertex.value = messages.combined(),
//!         }
//!         vertex.vote_to_halt();
//!     }
//! }
//!
//! let report = Harness::new(InDegree).edges([(1, 2), (1, 3), (2, 3)]).run()?;
//! assert_eq!(report.values, [(1, 0), (2, 1), (3, 2)].into());
//! # Ok::<(), String>(())
//! ```

mod array;
mod cell;
mod change;
mod component;
mod datum;
mod declarations;
mod double_double;
mod failure;
mod fold;
mod growth;
mod harness;
pub mod host;
#[doc(hidden)]
pub mod lumping;
mod master;
mod neighbourhoods;
mod number;
mod output;
mod parameters;
mod program;
mod properties;
mod random;
mod routes;
mod signedness;
mod triangles;
mod vertex;

pub use array::Array;
pub use cell::{Cell, CellType};
pub use change::ParallelEdges;
pub use component::ComponentProgram;
pub use datum::Datum;
pub use declarations::{Declarations, Delivery, Edges, InEdges, Precision, Weights};
pub use double_double::DoubleDouble;
pub use failure::fail;
pub use fold::{Broadcast, Combiner, Fold, Max, Min, NoCombiner, Sum, combine_all};
pub use growth::reserve_memory;
pub use harness::{Harness, Report};
pub use number::Number;
pub use output::{Column, NamedColumn, Output, Rows, as_list_item};
pub use parameters::{Parameters, Usage};
pub use program::{Aggregate, Edge, Master, Messages, Program, Vertex};
pub use properties::{
    EdgeProperties, EdgeProperty, NumberKind, Properties, Property, PropertyOwner, PropertyType,
    VertexProperty,
};
pub use random::{Random, split_mix};
#[doc(hidden)]
pub use routes::{Metric, Routes, UNREACHED_HOPS};
pub use serde_json::Value as Json;
pub use signedness::{Signedness, VertexId, parse_id};
pub use triangles::{TriangleCount, TriangleCredit};
pub use vertex::InEdge;
