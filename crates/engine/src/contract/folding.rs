//! A component program in the form of a vertex program.

use lockstep_program::{
    ComponentProgram, Edges, Fold, Messages, NoCombiner, Parameters, Program, Rows, Vertex,
};

use crate::Result;

/// The vertex program whose values are the folds of their components.
pub(super) struct Folding<C>(pub C);

impl<C: ComponentProgram> Program for Folding<C> {
    type Value = <C::Fold as Fold>::Item;
    type Message = ();
    type Combiner = NoCombiner;
    type Aggregator = ();

    const EDGES: Edges = Edges::Both;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        C::new(parameters).map(Folding)
    }

    fn compute(&self, _: &mut Vertex<Self>, _: Messages<Self>) {
        unreachable!("contraction calls no vertex")
    }

    fn id_columns(&self) -> Vec<&'static str> {
        self.0.id_columns()
    }

    fn rows(&self, values: &[Self::Value], (): &()) -> Rows {
        self.0.rows(values)
    }
}
