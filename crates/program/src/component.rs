//! The trait for programs that only fold something over each connected component.

use crate::{Fold, Output, Parameters, Rows, VertexId};

type Ranking<Item> = fn(&Item) -> (u64, u64);

/// Gives each vertex the fold of the items of all vertices in its component, direction ignored.
///
/// Such a program needs no edge once the components are known. So the engine contracts the graph as it reads it, and
/// never lays it out.
pub trait ComponentProgram: Sized + Send + Sync + 'static {
    /// The order of folding depends on the workers, so the operation should be exact.
    type Fold: Fold<Item: Output>;

    /// Builds the program from the job's options. An option that is not taken is a usage error.
    fn new(parameters: &mut Parameters) -> Result<Self, String>;

    /// Returns what a vertex contributes to its component.
    fn item(&self, id: VertexId) -> <Self::Fold as Fold>::Item;

    /// Returns the rows that some vertices give in the output, from the folds of their components.
    fn rows(&self, folds: &[<Self::Fold as Fold>::Item]) -> Rows;

    /// If this is a function, only the component to whose fold it gives the greatest pair of numbers has rows.
    fn ranking(&self) -> Option<Ranking<<Self::Fold as Fold>::Item>> {
        None
    }

    /// Returns the columns of the output whose values are ids of vertices.
    fn id_columns(&self) -> Vec<&'static str>;
}
