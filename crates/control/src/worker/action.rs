//! What a worker asks its driver to do.

use std::collections::VecDeque;

use lockstep_checkpoint::keeper;
use lockstep_protocol::{ToCoordinator, ToExecutor};

use crate::ConnectionId;
use crate::io::{Operation, OperationId};

/// Names one of a worker's executors. At most one is at work, but a dead one's last words may come late.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ExecutorId(pub u64);

#[derive(Debug)]
pub enum Action {
    /// Connect to this address. What is sent meanwhile waits for the connection.
    Dial(ConnectionId, String),
    Send(ConnectionId, ToCoordinator),
    Close(ConnectionId),
    Perform(OperationId, Operation),
    StartExecutor(ExecutorId),
    Instruct(ExecutorId, ToExecutor),
    KillExecutor(ExecutorId),
    Files(keeper::Action),
    /// End the process, with success.
    Leave,
}

pub(super) type Outbox = VecDeque<Action>;
