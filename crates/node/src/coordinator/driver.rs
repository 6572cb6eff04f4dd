//! Carries out what a coordinator's machine decides.

use std::collections::HashMap;
use std::ops::ControlFlow;

use lockstep_control::ConnectionId;
use lockstep_control::coordinator::{Action, Coordinator, Event};
use lockstep_http::{Answer, Role};
use lockstep_protocol::{FromCoordinator, Reply};

use super::event_sender::{EventSender, Input};
use crate::connection::ConnectionTable;
use crate::event_loop::Driver;
use crate::operations::Operations;
use crate::{Error, host, http};

pub(super) struct CoordinatorDriver {
    event_sender: EventSender,
    operations: Operations,
    connection_table: ConnectionTable<FromCoordinator>,
    /// The connections within this process, which HTTP makes.
    calls: HashMap<ConnectionId, Answer<Reply>>,
}

impl CoordinatorDriver {
    pub fn new(event_sender: EventSender, operations: Operations) -> CoordinatorDriver {
        CoordinatorDriver {
            event_sender,
            operations,
            connection_table: ConnectionTable::new(),
            calls: HashMap::new(),
        }
    }

    fn send(&mut self, id: ConnectionId, mut message: FromCoordinator) {
        if let FromCoordinator::Reply(reply) = &mut message
            && let Reply::Cluster { status, .. } = &mut **reply
        {
            status.coordinator = host::own_usage();
        }
        match (self.calls.remove(&id), message) {
            (Some(answer), FromCoordinator::Reply(reply)) => answer.give(*reply),
            (_, message) => self.connection_table.send(id, message),
        }
    }
}

impl Driver<Coordinator> for CoordinatorDriver {
    type Input = Input;

    fn receive(&mut self, input: Input, coordinator: &Coordinator) -> Option<Event> {
        match input {
            Input::Opened(id, connection_sender) => self.connection_table.open(id, connection_sender),
            Input::Called(id, answer) => drop(self.calls.insert(id, answer)),
            Input::Probe(answer) => answer.give(role_of(coordinator)),
            Input::Event(event) => {
                if let Event::Closed(id) = event {
                    self.connection_table.close(id);
                    self.calls.remove(&id);
                }
                return Some(event);
            }
        }
        None
    }

    fn perform(&mut self, action: Action) -> ControlFlow<Result<(), Error>> {
        match action {
            Action::Send(id, message) => self.send(id, message),
            Action::Close(id) => self.connection_table.close(id),
            Action::Perform(id, operation) => {
                let event_sender = self.event_sender.clone();
                self.operations
                    .start(operation, move |outcome| event_sender.tell(Event::Answered(id, outcome)));
            }
            Action::Exit(reason) => return ControlFlow::Break(Err(Error::Refused(reason))),
            Action::Leave => return ControlFlow::Break(Ok(())),
        }
        ControlFlow::Continue(())
    }
}

fn role_of(coordinator: &Coordinator) -> Role {
    if coordinator.is_leading() {
        return Role::Leader;
    }
    if !coordinator.is_ready() {
        return Role::Unready;
    }
    let in_reach = coordinator.leader_beacon().filter(|beacon| http::confined_to(beacon).is_none());
    Role::Standby { leader_url: in_reach.map(|beacon| beacon.url) }
}
