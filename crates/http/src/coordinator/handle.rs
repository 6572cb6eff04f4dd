//! What the routes need from the coordinator that they serve.

use lockstep_protocol::{Reply, Request, Usage};

use crate::answer::Answer;

/// The way to a coordinator's machine. No method may block.
pub trait Coordinator: Send + Sync + 'static {
    /// The machine's own thread gives the answer, so that a stuck one gives none.
    fn probe(&self, answer: Answer<Role>);
    /// Makes a request as a client. Dropping the result hangs up.
    fn call(&self, request: Request, answer: Answer<Reply>) -> Box<dyn Send>;
    fn usage(&self) -> Usage;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// It has yet to read the log to its end, or cannot write to the store.
    Unready,
    Leader,
    /// With the leader's URL, if it has one that leads there from this machine.
    Standby {
        leader_url: Option<String>,
    },
}
