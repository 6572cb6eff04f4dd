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

/// Gives each vertex the label that [`Components`] gives it, and the number of vertices in its component. With `--largest`
/// it writes only the largest component, and its size only with `--sizes`.
#[derive(Default)]
pub struct SizedComponents {
    labels: Components,
    only_largest: bool,
    hides_sizes: bool,
}

impl ComponentProgram for SizedComponents {
    type Fold = (Min<u64>, Sum<u64>);

    fn new(parameters: &mut Parameters) -> Result<Self, String> {
        let only_largest = parameters.optional("largest")?.unwrap_or(false);
        let hides_sizes = !parameters.optional("sizes")?.unwrap_or(!only_largest);
        Ok(SizedComponents { labels: Components::new(parameters)?, only_largest, hides_sizes })
    }

    #[inline]
    fn item(&self, id: VertexId) -> (u64, u64) {
        (self.labels.item(id), 1)
    }

    fn rows(&self, folds: &[(u64, u64)]) -> Rows {
        let labels = self.labels.labels(folds.iter().map(|&(least_key, _)| least_key));
        let sizes = Column::U64(folds.iter().map(|&(_, size)| size).collect());
        let sizes = (!self.hides_sizes).then_some(("size", sizes));
        Rows { vertices: None, columns: [labels].into_iter().chain(sizes).collect() }
    }

    fn ranking(&self) -> Option<fn(&(u64, u64)) -> (u64, u64)> {
        self.only_largest.then_some(|&(least_key, size)| (size, !least_key))
    }

    fn id_columns(&self) -> Vec<&'static str> {
        self.labels.id_columns()
    }
}
