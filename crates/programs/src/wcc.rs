//! Weakly connected components. The engine finds them by contraction, and these programs say what to fold over each.

use lockstep_program::{
    Column, ComponentProgram, Min, NamedColumn, Parameters, Rows, Signedness, Sum, VertexId,
};

/// Labels each vertex with the smallest id in its component, direction ignored.
#[derive(Default)]
pub struct Components {
    ids: Signedness,
}

impl Components {
    fn labels(&self, sort_keys: impl Iterator<Item = u64>) -> NamedColumn {
        ("value", Column::U64(sort_keys.map(|key| self.ids.sort_key(key)).collect()))
    }
}

impl ComponentProgram for Components {
    type Fold = Min<u64>;

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        parameters.accept_initial_labels();
        Ok(Components { ids: parameters.signedness() })
    }

    #[inline]
    fn item(&self, id: VertexId) -> u64 {
        self.ids.sort_key(id)
    }

    fn rows(&self, least_keys: &[u64]) -> Rows {
        Rows { vertices: None, columns: vec![self.labels(least_keys.iter().copied())] }
    }

    fn id_columns(&self) -> Vec<&'static str> {
        vec!["value"]
    }
}

/// Gives each vertex the label that [`Components`] gives it, and the number of vertices in its component.
#[derive(Default)]
pub struct SizedComponents(Components);

impl ComponentProgram for SizedComponents {
    type Fold = (Min<u64>, Sum<u64>);

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        Components::new(parameters).map(SizedComponents)
    }

    #[inline]
    fn item(&self, id: VertexId) -> (u64, u64) {
        (self.0.item(id), 1)
    }

    fn rows(&self, folds: &[(u64, u64)]) -> Rows {
        let labels = self.0.labels(folds.iter().map(|&(least_key, _)| least_key));
        let sizes = Column::U64(folds.iter().map(|&(_, size)| size).collect());
        Rows { vertices: None, columns: vec![labels, ("size", sizes)] }
    }

    fn id_columns(&self) -> Vec<&'static str> {
        self.0.id_columns()
    }
}
