//! Makes any [`Program`] an [`AnyProgram`], and chooses the engine that runs it.

use std::sync::Arc;

use lockstep_program::{Delivery, Fold, Program};

use crate::change::Changing;
use crate::computation::{AnyProgram, Computation, Settings, Traits};
use crate::settle::Settling;
use crate::snapshot::Rounding;
use crate::strict::Strict;
use crate::supersteps::{Engine, Supersteps};
use crate::{Chore, Plan, Result};

pub fn erase<P: Program>(program: P) -> Arc<dyn AnyProgram> {
    Arc::new(program)
}

impl<P: Program> AnyProgram for P {
    fn traits(&self) -> Traits {
        Chore::Building.run(|| Traits {
            required_vertices: self.required_vertices(),
            columns: self.rows(&[], &P::Aggregator::identity()).columns,
            id_columns: self.id_columns(),
            properties: self.properties(),
            value_bytes: (size_of::<P::Value>() + self.heap_bytes().0) as u64,
            message_bytes: (size_of::<P::Message>() + self.heap_bytes().1) as u64,
            supersteps: self.supersteps(),
            parallel_edges: self.parallel_edges(),
            lumps_sinks_until: lockstep_program::host::lumps_sinks_until(self),
            ..Traits::declared::<P>(self.declarations())
        })
    }

    fn start(self: Arc<Self>, plan: Arc<Plan>, settings: Settings) -> Result<Box<dyn Computation>> {
        if P::CHANGES_GRAPH
            && let traits @ Traits { changes_graph: true, .. } = self.traits()
        {
            return Ok(Box::new(Changing::new(self, traits, plan, settings)?));
        }
        let (program, own_plan) = (self.clone(), plan.clone());
        let rounding = Chore::Building.run(|| Rounding::new(&*self, settings.compression));
        let engine: Box<dyn Engine<P>> = match P::DELIVERY {
            Delivery::AnyOrder if settings.settle => {
                Box::new(Settling::new(program, own_plan, settings.initial, settings.index.is_ok())?)
            }
            _ => Box::new(Strict::new(program, own_plan, settings)?),
        };
        Ok(Box::new(Supersteps::new(self, plan, engine, rounding)))
    }
}
