//! Asks for memory on behalf of work that all members give up together if one is refused.

use std::sync::OnceLock;

use lockstep_engine::Error;
use lockstep_protocol::{FailureReason, Footprint};

use super::Budget;
use crate::member::Assignment;

pub struct Asker<'a> {
    budget: &'a Budget,
    assignment: &'a Assignment,
    refused: OnceLock<Footprint>,
}

impl<'a> Asker<'a> {
    pub fn new(budget: &'a Budget, assignment: &'a Assignment) -> Self {
        Asker { budget, assignment, refused: OnceLock::new() }
    }

    /// Whether so many more bytes may be used.
    pub fn has_room(&self, bytes: u64) -> bool {
        self.budget.room_for(self.assignment, bytes).map_err(|need| self.refused.set(need)).is_ok()
    }

    /// Once some member has been refused. That one tells the coordinator, and the rest wait for the next attempt.
    pub fn give_up(&self) -> Error {
        self.refused
            .get()
            .map_or(Error::Interrupted, |&need| Error::FailureReason(FailureReason::OutOfMemory(need)))
    }
}
