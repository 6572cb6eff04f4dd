//! The file in memory in which one job leaves a prepared graph for the next.
//!
//! The worker only holds it. An executor fills it, and the next checks by a digest whether it has that job's graph.

use std::os::fd::OwnedFd;

use lockstep_protocol::JobSetup;
use rustix::fs::{MemfdFlags, memfd_create};

pub(super) struct KeptGraph {
    /// A worker that ends with its job keeps nothing.
    is_lasting: bool,
    file: Option<OwnedFd>,
}

impl KeptGraph {
    pub fn new(is_lasting: bool) -> KeptGraph {
        KeptGraph { is_lasting, file: None }
    }

    /// Returns the file for the executor of this `job`. One that has no use for it gets the memory instead.
    pub fn lend_to(&mut self, job: &JobSetup) -> Option<OwnedFd> {
        if !self.is_lasting || job.kept_graph(None).is_none() {
            self.file.take_if(|_| job.spec.checkup.is_none());
            return None;
        }
        self.file =
            self.file.take().or_else(|| memfd_create("lockstep-kept-graph", MemfdFlags::CLOEXEC).ok());
        self.file.as_ref()?.try_clone().ok()
    }
}
