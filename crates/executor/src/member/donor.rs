//! An attempt in which this executor only hands its states to their new owners.
//!
//! It runs on a thread of its own, and needs neither storage nor room on scratch. So it gets through whatever the worker was
//! evicted for, even if the computing thread is in a call that never returns.

use lockstep_engine::Result;
use lockstep_recovery::inventory::Inventory;

use super::{Assignment, Event, Task};
use crate::load::{Survey, numbering_of};
use crate::replicas;

pub fn run(assignment: &Assignment, survey: Option<&Survey>) -> Result<()> {
    assignment.perform_tasks(|task| match task {
        Task::Link => assignment.link().map(|()| Event::Linked {
            uses_prepared: false,
            holders: Vec::new(),
            state_holders: Vec::new(),
            capacity: usize::MAX,
        }),
        Task::Exchange(inventory) => {
            let inventory = Inventory { numbering: survey.map(numbering_of), ..inventory };
            Ok(Event::Inventories(assignment.mesh.all_gather(inventory)?.into()))
        }
        Task::Transfer(outgoing) => replicas::donate(&assignment.mesh, survey, outgoing),
        _ => unreachable!("a donor has no other task"),
    })
}
