//! How a member saves its partitions to the store, behind the computation.
//!
//! The input is durable already, so a saved graph only makes a recovery quicker, and saving it moves about as many bytes as
//! loading did. A large graph is therefore saved last: only by a job that runs for much longer than it loaded, and the sooner
//! the more its links are idle. Until then a lost share is built from the input again.
//!
//! That is cheap only if the input is sorted or the survivors have their spools. Otherwise any loss would mean reading the whole
//! input again, so the graph is saved at once. So is one whose vertices took long to renumber, since any rebuild would repeat that.

use std::time::Duration;

use lockstep_protocol::{Orders, PartitionId, SavedFile, Share};

use super::Course;
use crate::costs::{GraphCosts, InputCosts};
use crate::kept::Kept;
use crate::task::{Data, Next, Upload};

/// A file of the graph gives way to a checkpoint only after this long, so that a fast store does not get many small files.
const GRAPH_TURN: Duration = Duration::from_secs(1);

/// A graph of this size is saved at once, since a store takes it in a moment.
const SMALL_GRAPH_BYTES: u64 = 256 << 20;

/// Saving a larger one may delay the supersteps by this share of their time.
const BUDGET: f64 = 0.05;

/// A graph is saved at once if any rebuild would read the input, or renumber the vertices, for longer than this.
const MOST_REPEATED: Duration = Duration::from_secs(5);

/// A member that does not save its partitions yet thinks again after this time.
const REVIEW_GAP: Duration = Duration::from_secs(1);

impl<D: Data> Course<D> {
    pub fn poll_upload(&mut self, now: Duration, kept: &mut Kept<D>) -> Next<Upload<D>> {
        if !self.job.spec.saves_anything() || kept.progress.uses_prepared_partitions {
            return Next::Over;
        }
        if self.position.is_none() {
            return Next::Wait(None);
        }
        if !self.is_graph_worth_saving(now, kept) {
            kept.partitions.time_saving(now, false);
            return Next::Wait(Some(now + REVIEW_GAP));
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

    fn is_graph_worth_saving(&self, now: Duration, kept: &Kept<D>) -> bool {
        if kept.partitions.unsaved_bytes() * u64::from(self.plan.members) <= SMALL_GRAPH_BYTES {
            return true;
        }
        let (loading, Share { busy, blocked, on_links, .. }) =
            (kept.first_load.unwrap_or(now), kept.progress.own);
        // A job of unknown length is expected to last as long again.
        let remaining = kept.time_from(self.position().superstep).unwrap_or(now - loading);
        let link_share = (on_links + blocked).div_duration_f64(busy + blocked).min(1.0);
        // A rebuild has no use for part of the graph, so the time that is left need only suffice for what is unsaved.
        let has_time_for = |whole: Duration| remaining > whole.mul_f64(kept.partitions.unsaved_fraction());
        let GraphCosts { input: InputCosts { rereading, .. }, shuffling, .. } = kept.partitions.costs;
        // Saving moves about as many bytes as the shuffle did.
        let is_urgent = (rereading > MOST_REPEATED && has_time_for(rereading))
            || (kept.partitions.costs.slow_renumbering() > MOST_REPEATED && has_time_for(shuffling));
        let is_cheap = now - loading > loading
            && has_time_for(loading)
            && loading.mul_f64(link_share) < (now - loading + remaining).mul_f64(BUDGET);
        !self.position().finished && (is_urgent || is_cheap)
    }

    /// State and the output go to the store first, since the graph can be built again from the input.
    pub fn ends_graph_file(&self, now: Duration, orders: &Orders) -> bool {
        now >= self.graph_file_began + GRAPH_TURN
            && (orders.graph_gives_way || self.position.is_some_and(|it| it.finished))
    }

    /// Whether reports need not repeat this file of the graph. Of a file that only replaces another, the next plan will tell.
    pub fn is_logged(&self, file: &SavedFile, orders: &Orders) -> bool {
        let was_lacking = |id: &PartitionId| self.own.binary_search(id).is_ok() && !self.is_saved(*id);
        self.plan.graph.contains(file) || (orders.is_graph_saved && file.partitions.iter().all(was_lacking))
    }
}
