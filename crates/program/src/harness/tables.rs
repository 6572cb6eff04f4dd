//! The harness's tables of initial values, seeds and targets, which it holds to the rules of a job's.

use std::collections::BTreeMap;

use super::state::Vertices;
use crate::host::Given;
use crate::{Number, Signedness, VertexId};

#[derive(Default)]
pub(super) struct Tables {
    pub initial: Vec<(VertexId, Number)>,
    pub seeds: Vec<(VertexId, f64)>,
    pub targets: Vec<VertexId>,
}

impl Tables {
    pub fn by_vertex<V>(
        &self,
        vertices: &Vertices<V>,
        ids: Signedness,
    ) -> Result<BTreeMap<VertexId, Given>, String> {
        let seeds = BTreeMap::from_iter(self.seeds.iter().copied());
        if let Some(&(id, _)) = self.seeds.iter().find(|(id, weight)| seeds[id].to_bits() != weight.to_bits())
        {
            return Err(format!("{} is given two weights", ids.number(id)));
        }
        if let Some(&id) = seeds.keys().chain(&self.targets).find(|id| !vertices.contains_key(id)) {
            return Err(format!("the seed or target {} is not a vertex", ids.number(id)));
        }
        let total: f64 = seeds.values().sum();
        if seeds.values().any(|&weight| weight < 0.0 || !total.is_normal()) {
            return Err("the seeds' weights must be finite and 0 or more, and not all 0".into());
        }
        let mut given = BTreeMap::<_, Given>::new();
        for &(id, value) in &self.initial {
            if given.entry(id).or_default().initial.replace(value).is_some() {
                return Err(format!("{} is given two initial values", ids.number(id)));
            }
        }
        for (id, weight) in seeds {
            given.entry(id).or_default().seed_weight = Some(weight / total);
        }
        self.targets.iter().for_each(|&id| given.entry(id).or_default().is_target = true);
        Ok(given)
    }
}
