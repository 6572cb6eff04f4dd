//! What a member needs in order to read the job's tables.

use lockstep_engine::Plan;
use lockstep_formats::IdType;
use lockstep_protocol::JobSetup;
use lockstep_store::Store;

use crate::member::Assignment;
use crate::memory::Budget;

/// What it needs to open them, which it can do before there is a graph.
#[derive(Clone, Copy)]
pub struct TableFiles<'a> {
    pub assignment: &'a Assignment,
    pub job: &'a JobSetup,
    pub store: &'a Store,
    pub budget: &'a Budget,
}

/// All members call each method together.
#[derive(Clone, Copy)]
pub struct Tables<'a> {
    pub assignment: &'a Assignment,
    pub job: &'a JobSetup,
    pub store: &'a Store,
    pub budget: &'a Budget,
    pub plan: &'a Plan,
    pub ids: IdType,
}

impl<'a> Tables<'a> {
    pub(super) fn files(&self) -> TableFiles<'a> {
        let Tables { assignment, job, store, budget, .. } = *self;
        TableFiles { assignment, job, store, budget }
    }
}
