//! Starts a node's process.

use std::rc::Rc;

use super::{Node, Role, coordinator, worker};
use crate::world::Disk;

impl Node {
    /// Does nothing if it is running. It comes back at its old port or at a new one.
    pub fn start(self: &Rc<Self>) {
        if self.process().is_some() {
            return;
        }
        self.port.update(|port| port + u32::from(self.world.dice.one_in(2)));
        let address = format!("{}:{}", self.name, self.port.get());
        let process = self.world.start_process(&self.name, self.host);
        process.trace(format_args!("starts at {address}"));
        self.process.replace(Some(process.clone()));
        self.notice.take();
        match self.role {
            Role::Coordinator => coordinator::start(self, &process, address),
            Role::Worker { memory_bytes, machine } => {
                let files = self.replaced_disk.take().unwrap_or_else(|| self.copy_disk());
                let disk = Disk::open(&process, &address, files, self.scratch_faults.clone());
                self.disk.replace(Some(disk.clone()));
                worker::start(self, disk, address, memory_bytes, machine)
            }
        }
    }

    pub fn start_at_new_port(self: &Rc<Self>) {
        self.port.update(|port| port + 1);
        self.start();
    }
}
