//! A component program in the form of a vertex program.

use lockstep_program::{
    ComponentProgram, Edges, Fold, Json, Messages, NoCombiner, Parameters, Program, Rows, Vertex,
};

use crate::Result;

/// The vertex program whose values are the folds of their components.
pub(super) struct Folding<C>(pub C);

impl<C: ComponentProgram> Program for Folding<C> {
    type Value = <C::Fold as Fold>::Item;
    type Message = ();
    type Combiner = NoCombiner;
    type Aggregator = GreatestRank;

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

    fn rows(&self, values: &[Self::Value], greatest: &(u64, u64)) -> Rows {
        let Some(rank) = self.0.ranking() else { return self.0.rows(values) };
        let chosen = Vec::from_iter((0..values.len()).filter(|&vertex| rank(&values[vertex]) == *greatest));
        let rows = self.0.rows(&Vec::from_iter(chosen.iter().map(|&vertex| values[vertex].clone())));
        let vertices = rows.vertices.map(|among| among.iter().map(|&nth| chosen[nth]).collect());
        Rows { vertices: vertices.or(Some(chosen)), ..rows }
    }
}

/// The greatest [rank](ComponentProgram::ranking) of any component. The report does not show it.
pub(super) struct GreatestRank;

impl Fold for GreatestRank {
    type Item = (u64, u64);

    fn identity() -> (u64, u64) {
        (0, 0)
    }

    fn fold(into: &mut (u64, u64), rank: (u64, u64)) {
        *into = rank.max(*into);
    }

    fn describe(_: &(u64, u64), _: &mut Vec<String>) {}

    fn report(_: &(u64, u64), _: &mut Vec<Json>) {}
}
