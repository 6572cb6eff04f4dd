//! Makes any [`Program`] an [`AnyProgram`], and chooses the engine that runs it.

use std::any::TypeId;
use std::sync::Arc;

use lockstep_program::{Delivery, Fold, Precision, Program, Sum};

use crate::change::Changing;
use crate::computation::{AnyProgram, Computation, ProgramInfo, Settings};
use crate::settle::Settling;
use crate::snapshot::Rounding;
use crate::strict::Strict;
use crate::supersteps::{Engine, Supersteps};
use crate::{CallScope, Plan, Result};

pub fn erase<P: Program>(program: P) -> Arc<dyn AnyProgram> {
    Arc::new(program)
}

impl<P: Program> AnyProgram for P {
    fn program_info(&self) -> ProgramInfo {
        CallScope::Building.run(|| ProgramInfo {
            has_unbounded_sums: [TypeId::of::<Sum<f64>>(), TypeId::of::<Sum<f32>>()]
                .contains(&TypeId::of::<P::Combiner>())
                && matches!(self.precision(), Precision::Exact),
            required_vertices: self.required_vertices(),
            columns: self.rows(&[], &P::Aggregator::identity()).columns,
            is_undirected: self.is_undirected(),
            id_columns: self.id_columns(),
            id_aggregators: self.id_aggregators(),
            properties: self.properties(),
            value_bytes: (size_of::<P::Value>() + self.heap_bytes().0) as u64,
            message_bytes: (size_of::<P::Message>() + self.heap_bytes().1) as u64,
            growth_by_seeds: self.growth_by_seeds(),
            routes: self.routes(),
            supersteps: self.supersteps(),
            parallel_edges: self.parallel_edges(),
            lumps_sinks_until: lockstep_program::host::lumps_sinks_until(self),
            ..ProgramInfo::declared::<P>(self.declarations())
        })
    }

    fn start(self: Arc<Self>, plan: Arc<Plan>, settings: Settings) -> Result<Box<dyn Computation>> {
        if P::CHANGES_GRAPH
            && let program_info @ ProgramInfo { changes_graph: true, .. } = self.program_info()
        {
            return Ok(Box::new(Changing::new(self, program_info, plan, settings)?));
        }
        Ok(Box::new(start_supersteps(self, plan, settings)?))
    }
}

pub(crate) fn start_supersteps<P: Program>(
    program: Arc<P>,
    plan: Arc<Plan>,
    settings: Settings,
) -> Result<Supersteps<P, dyn Engine<P>>> {
    let (own_program, own_plan) = (program.clone(), plan.clone());
    let rounding = CallScope::Building.run(|| Rounding::new(&*program, settings.compression));
    let engine: Box<dyn Engine<P>> = match P::DELIVERY {
        Delivery::AnyOrder if settings.settle => {
            let has_memory = settings.has_memory_for_index;
            Box::new(Settling::new(own_program, own_plan, settings.initial, has_memory)?)
        }
        _ => Box::new(Strict::new(own_program, own_plan, settings)?),
    };
    Ok(Supersteps::new(program, plan, engine, rounding))
}
