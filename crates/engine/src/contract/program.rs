//! Lets a [`ComponentProgram`] share the barriers, snapshots and output of vertex programs.

use std::sync::Arc;

use lockstep_program::ComponentProgram;

use super::Contracting;
use super::folding::Folding;
use crate::snapshot::Rounding;
use crate::supersteps::Supersteps;
use crate::{AnyProgram, Computation, Plan, ProgramInfo, Result, Settings};

struct Erased<C>(Arc<Folding<C>>);

pub fn erase_component_program<C: ComponentProgram>(program: C) -> Arc<dyn AnyProgram> {
    Arc::new(Erased(Arc::new(Folding(program))))
}

impl ProgramInfo {
    /// Returns the declarations that do not depend on the program's options.
    pub fn of_component_program<C: ComponentProgram>() -> ProgramInfo {
        ProgramInfo::of::<Folding<C>>().contracting()
    }

    /// Links and requests are addressed by id.
    fn contracting(self) -> ProgramInfo {
        ProgramInfo { contracts: true, sends_by_id: true, ..self }
    }
}

impl<C: ComponentProgram> AnyProgram for Erased<C> {
    fn program_info(&self) -> ProgramInfo {
        self.0.program_info().contracting()
    }

    fn start(self: Arc<Self>, plan: Arc<Plan>, settings: Settings) -> Result<Box<dyn Computation>> {
        let engine = Contracting::new(self.0.clone(), plan.clone(), settings.links)?;
        let rounding = Rounding::new(&*self.0, settings.compression);
        Ok(Box::new(Supersteps::new(self.0.clone(), plan, Box::new(engine), rounding)))
    }
}
