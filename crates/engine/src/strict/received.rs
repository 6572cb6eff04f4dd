//! Counts the messages that a partition receives in a superstep, and the work of delivering them.

use std::ops::AddAssign;

/// What opening an inbox has delivered, and what that cost.
#[derive(Clone, Copy, Default)]
pub(super) struct Received {
    /// Messages are counted as they were before combining.
    pub messages: u64,
    /// So many of those were gathered, and so never addressed.
    pub gathered: u64,
    /// For those from hubs and mirrors, in edges.
    pub work: u64,
}

impl AddAssign for Received {
    fn add_assign(&mut self, more: Received) {
        self.messages += more.messages;
        self.gathered += more.gathered;
        self.work += more.work;
    }
}
