//! The sending ends of a process's connections, by the names that its machine knows them by.

use std::collections::HashMap;
use std::sync::mpsc::Sender;

use lockstep_control::ConnectionId;

pub(crate) struct ConnectionTable<Message>(HashMap<ConnectionId, Sender<Message>>);

impl<Message> ConnectionTable<Message> {
    pub fn new() -> Self {
        ConnectionTable(HashMap::new())
    }

    pub fn open(&mut self, id: ConnectionId, connection_sender: Sender<Message>) {
        self.0.insert(id, connection_sender);
    }

    /// Never waits. A message for a connection that has ended is dropped, as the machine will hear of that end.
    pub fn send(&self, id: ConnectionId, message: Message) {
        if let Some(connection_sender) = self.0.get(&id) {
            connection_sender.send(message).ok();
        }
    }

    /// The connection closes after what was sent on it.
    pub fn close(&mut self, id: ConnectionId) {
        self.0.remove(&id);
    }
}
