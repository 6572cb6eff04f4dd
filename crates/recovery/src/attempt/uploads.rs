//! How a member saves its partitions to the store, behind the computation.

use std::time::Duration;

use lockstep_protocol::{Orders, PartitionId, SavedFile};

use super::Course;
use crate::kept::Kept;
use crate::task::{Data, Next, Upload};

/// A file of the graph gives way to a checkpoint only after this long, so that a fast store does not get many small files.
const GRAPH_TURN: Duration = Duration::from_secs(1);

impl<D: Data> Course<D> {
    pub fn poll_upload(&mut self, now: Duration, kept: &mut Kept<D>) -> Next<Upload<D>> {
        if !self.job.spec.saves_anything() || kept.progress.uses_prepared_partitions {
            return Next::Over;
        }
        if self.position.is_none() {
            return Next::Wait(None);
        }
        let partitions = kept.partitions.next_to_save(self.plan.attempt);
        kept.partitions.time_saving(now, !partitions.is_empty());
        let Some((first, _)) = partitions.first() else { return Next::Wait(None) };
        self.graph_file_began = now;
        // A log that has lost its tail gives out an attempt's number again, but never under the same author. A file that
        // replaces a lost one has another edition, since the leader knows files by their paths.
        let edition = (self.plan.author.0 as u32).wrapping_add(kept.lost_files);
        let path = format!("{}/graph/{}-{first}.{edition}", self.job.folder, self.plan.attempt);
        Next::Run(Upload { path: self.job.key.mark(&path), partitions })
    }

    /// State goes to the store first, since the graph can be built again from the input.
    pub fn ends_graph_file(&self, now: Duration, orders: &Orders) -> bool {
        now >= self.graph_file_began + GRAPH_TURN && orders.graph_gives_way
    }

    /// Whether reports need not repeat this file of the graph. Of a file that only replaces another, the next plan will tell.
    pub fn is_logged(&self, file: &SavedFile, orders: &Orders) -> bool {
        let was_lacking = |id: &PartitionId| self.own.binary_search(id).is_ok() && !self.is_saved(*id);
        self.plan.graph.contains(file) || (orders.is_graph_saved && file.partitions.iter().all(was_lacking))
    }
}
