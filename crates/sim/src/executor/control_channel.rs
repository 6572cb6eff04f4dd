//! The state machine, and what else lasts from one attempt to the next.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use lockstep_net::Frame;
use lockstep_protocol::{JobSetup, Rank, Resources};
use lockstep_recovery::Member;

use super::holdings::Data;
use super::neighbour::End;
use crate::node::Node;
use crate::world::{Disk, Process, millis};

pub const REPORT_EVERY: Duration = millis(100);

pub type Event = lockstep_recovery::Event<Data>;

/// What an executor's threads share.
pub struct ControlChannel {
    pub node: Rc<Node>,
    /// Its worker's.
    pub disk: Rc<Disk>,
    pub process: Rc<Process>,
    pub job: Arc<JobSetup>,
    pub resources: Resources,
    pub member: RefCell<Member<Data>>,
    /// When the next report goes out, at the latest.
    pub report_by: Cell<Duration>,
    /// From earlier attempts, each with the frame that is held back. See [`round`].
    pub stale_links: RefCell<Vec<(Rank, End, Option<Frame>)>>,
}

impl ControlChannel {
    /// Calls the state machine with the time. If a report is then urgent, the thread that sends it gets a turn.
    pub fn drive<T>(&self, call: impl FnOnce(&mut Member<Data>, Duration) -> T) -> T {
        let mut member = self.member.borrow_mut();
        let result = call(&mut member, self.process.now());
        drop(member.take_released());
        if member.is_report_urgent() {
            self.process.wake();
        }
        result
    }
}
