//! Where the files of each checkpoint have been written.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{CheckpointId, Fragment, Term};

use crate::world::Host;

/// What has become of one job's checkpoints.
#[derive(Default)]
pub struct SegmentFacts {
    pub written: BTreeMap<CheckpointId, Written>,
    /// The newest checkpoint that a leader has called safe, and when it first did.
    pub safe: Option<(CheckpointId, Duration)>,
    /// The checkpoints that the leader of each term has released.
    pub released: BTreeSet<(Term, CheckpointId)>,
    /// The checkpoints of which a disk has refused a whole segment.
    pub refused: BTreeSet<CheckpointId>,
    /// The checkpoints that some worker has been told to shed, and which may be whole no more.
    pub shed: BTreeSet<CheckpointId>,
    /// A fault that the job must survive has struck, so no later attempt may resume before this superstep.
    pub floor: u64,
    /// When the log last got a checkpoint.
    pub stored_at: Option<Duration>,
}

impl SegmentFacts {
    /// For a log that has been put back to when it had so many attempts.
    pub fn forget_after(&mut self, attempts: usize) {
        self.written.retain(|id, _| id.attempt.0 as usize <= attempts);
        (self.safe, self.released, self.stored_at) = Default::default();
    }
}

/// By rank, the hosts that have ever had a file of each segment of one checkpoint.
pub struct Written {
    pub hosts: Vec<BTreeSet<Host>>,
    /// How many segments have been on one host at least, and how many on two.
    pub counts: [usize; 2],
    /// By rank, each file that has been written, and where. `None` is the whole segment.
    pub files: Vec<Vec<(Option<Fragment>, Host)>>,
    pub whole_at: Option<Duration>,
}

impl Written {
    pub fn is_whole(&self) -> bool {
        self.counts[0] == self.hosts.len()
    }

    pub fn is_spread(&self) -> bool {
        self.counts[1] == self.hosts.len()
    }
}

/// The hosts whose workers have greeted a coordinator.
#[derive(Default)]
pub struct Disks {
    pub machines: RefCell<BTreeMap<Host, String>>,
    /// The hosts whose workers a leader has let go, and which have not come back.
    pub dismissed: RefCell<BTreeSet<Host>>,
}
