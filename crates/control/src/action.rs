//! What a coordinator asks its driver to do.

use std::collections::VecDeque;

use lockstep_protocol::{FromCoordinator, Reply};

use crate::ConnectionId;
use crate::io::{Operation, OperationId};

#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "nearly all are directives")]
pub enum Action {
    Send(ConnectionId, FromCoordinator),
    /// Close the connection after what was sent on it.
    Close(ConnectionId),
    Perform(OperationId, Operation),
    /// The log cannot be used, for this reason. End the process.
    Exit(String),
    /// End the process, with success.
    Leave,
}

pub(crate) type Outbox = VecDeque<Action>;

pub(crate) fn reply(connection: ConnectionId, reply: Reply) -> Action {
    Action::Send(connection, FromCoordinator::Reply(Box::new(reply)))
}
