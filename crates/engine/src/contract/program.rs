//! Lets a [`ComponentProgram`] share the barriers, snapshots and output of vertex programs.

use std::sync::Arc;

use lockstep_program::{
    ComponentProgram, Edges, Fold, Messages, NoCombiner, Parameters, Program, Rows, Vertex,
};

use super::Contracting;
use crate::snapshot::Rounding;
use crate::supersteps::Supersteps;
use crate::{AnyProgram, Computation, Plan, Result, Settings, Traits};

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

struct Erased<C>(Arc<Folding<C>>);

pub fn erase_component_program<C: ComponentProgram>(program: C) -> Arc<dyn AnyProgram> {
    Arc::new(Erased(Arc::new(Folding(program))))
}

impl Traits {
    /// Returns the traits that do not depend on the program's options.
    pub fn of_component_program<C: ComponentProgram>() -> Traits {
        Traits::of::<Folding<C>>().contracting()
    }

    /// Links and requests are addressed by id.
    fn contracting(self) -> Traits {
        Traits { contracts: true, sends_by_id: true, ..self }
    }
}

impl<C: ComponentProgram> AnyProgram for Erased<C> {
    fn traits(&self) -> Traits {
        self.0.traits().contracting()
    }

    fn start(self: Arc<Self>, plan: Arc<Plan>, settings: Settings) -> Result<Box<dyn Computation>> {
        let engine = Contracting::new(self.0.clone(), plan.clone(), settings.links)?;
        let rounding = Rounding::new(&*self.0, settings.compression);
        Ok(Box::new(Supersteps::new(self.0.clone(), plan, Box::new(engine), rounding)))
    }
}
