//! The transfers of saved state that are under way.

use std::cell::RefCell;
use std::rc::Weak;
use std::time::Duration;

use lockstep_protocol::{Attempt, Incarnation, JobKey, Permit, Rank};

#[derive(Default)]
pub struct Permits {
    /// Each with the id of its process.
    pub transfers: RefCell<Vec<(u32, Weak<Transfer>)>>,
}

pub struct Transfer {
    pub job: JobKey,
    pub mover: Mover,
    pub permit: Permit,
    pub wanted_at: Duration,
}

pub enum Mover {
    Member(Attempt, Rank),
    Worker(Incarnation),
}
