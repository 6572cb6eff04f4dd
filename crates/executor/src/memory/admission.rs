//! Admits a stage by its footprint, and keeps account of the memory that it leaves over.

use lockstep_engine::{Counts, Error, Result};
use lockstep_protocol::{FailureReason, Footprint};

use super::estimate::Estimate;
use super::{Budget, files, lend_to_links};
use crate::load::Survey;
use crate::member::Assignment;

/// Pages get this much before anything else does, so that a small graph needs no scratch space.
pub(super) const LEAST_PINNED_BYTES: u64 = 4 << 20;

/// Pages may take more than their estimate by one part in this many.
const ERROR_SHARE: u64 = 3;

/// A recovery may give a member other partitions, or find them less compressed. One part in this many more pages allow for that.
const RECOVERY_SHARE: u64 = 8;

/// The memory that a stage leaves over. Pages get whatever is not taken for something else.
#[derive(Clone, Copy)]
pub(super) struct Spare {
    /// This is for the pages that scratch has no room for, or that a replay needs.
    pinned_bytes: u64,
    /// This may be put to any use.
    pub free_bytes: u64,
    /// The stage's pages would take this much of what is free.
    pub wanted_bytes: u64,
    /// Scratch may have no room for this much of them in a recovery.
    unplaced_bytes: u64,
    /// This much of the [slack](Budget::slack_bytes) is left.
    slack_bytes: u64,
}

impl Spare {
    /// Takes up to so many `bytes`, and returns how many that was.
    pub fn take(&mut self, bytes: u64) -> u64 {
        let taken = bytes.min(self.free_bytes);
        self.free_bytes -= taken;
        taken
    }

    /// Takes `bytes` that the stage cannot do without, even from the pages that scratch has no room for.
    pub fn deduct(&mut self, bytes: u64) {
        let lacking_bytes = bytes - self.take(bytes);
        self.pinned_bytes = self.pinned_bytes.saturating_sub(lacking_bytes);
    }

    /// Leaves so many `bytes` to pages, as far as they are free.
    pub fn pin(&mut self, bytes: u64) {
        let more_bytes = self.take(bytes.saturating_sub(self.pinned_bytes));
        self.pinned_bytes += more_bytes;
        self.wanted_bytes = self.wanted_bytes.saturating_sub(more_bytes);
    }

    /// Makes up, from no more than half of the slack, for what the pages that scratch has no room for have lost to other uses.
    pub fn draw_on_slack(&mut self) {
        // Reading ahead and the holes in the heap take up to a third of an allowance.
        let lacking_bytes = (self.unplaced_bytes + self.unplaced_bytes / 2).saturating_sub(self.for_pages());
        self.pinned_bytes += lacking_bytes.min(self.slack_bytes / 2);
    }

    /// Returns what is free beyond all pages, or else half of what is free.
    pub fn for_working(self) -> u64 {
        self.free_bytes.saturating_sub(self.wanted_bytes).max(self.free_bytes / 2)
    }

    /// Returns what is free beyond so many bytes of pages.
    pub fn beyond(self, page_bytes: u64) -> u64 {
        self.for_pages().saturating_sub(page_bytes).min(self.free_bytes)
    }

    pub fn for_pages(self) -> u64 {
        self.pinned_bytes + self.free_bytes
    }
}

/// Returns what files in memory take beyond their place in the fixed bytes, and what the program's other processes take.
fn file_bytes() -> u64 {
    files::bytes_in_memory().saturating_sub(Footprint::LEAST_FILE_BYTES) + super::system::children_bytes()
}

/// Reports the `need` as this member's footprint, and returns the error that ends its attempt.
pub(super) fn refuse(assignment: &Assignment, need: Footprint) -> Error {
    assignment.report(|progress| progress.own.footprint = Some(need));
    Error::FailureReason(FailureReason::OutOfMemory(need))
}

impl Budget {
    /// Returns the tightest of the `stages`, unless all have room for this member's partitions.
    pub(super) fn room_for_stages(
        &self,
        assignment: &Assignment,
        stages: impl IntoIterator<Item = Footprint>,
    ) -> Result<(), Footprint> {
        let tightest = stages.into_iter().min_by_key(|&stage| self.capacity(stage));
        tightest.filter(|&stage| self.capacity(stage) < assignment.partitions().count()).map_or(Ok(()), Err)
    }

    /// Sets the need to report if the pages of a stage that has this `basis` reach the scratch limit.
    pub(super) fn advise_at_scratch_limit(
        &self,
        assignment: &Assignment,
        basis: Footprint,
        enough: Footprint,
    ) {
        let owned = assignment.partitions().count() as u64;
        let fitting_bytes =
            self.limit_bytes.saturating_sub(basis.memory_bytes(owned)).saturating_add(self.scratch_bytes);
        let beyond_limit = Footprint { page_bytes: (fitting_bytes / owned).saturating_add(1), ..basis };
        *self.need_at_scratch_limit.lock() = Some(beyond_limit.in_doubt_up_to(enough));
    }

    /// Adds to a `stage` what the files in memory take, and the room that a recovery needs.
    pub(super) fn with_margin(&self, assignment: &Assignment, counts: Counts, stage: Footprint) -> Footprint {
        let owned = assignment.partitions().count() as u64;
        // Only a job that has work to lose may use all of its room.
        let needs_margin = self.snapshots && !assignment.resumes_midway() && self.retired_bytes.is_none();
        // Checkpoints that lie in memory need no room among the pages.
        let unpaged_bytes = files::checkpoint_bytes().div_ceil(owned);
        Footprint {
            fixed_bytes: stage.fixed_bytes + file_bytes(),
            page_bytes: stage.page_bytes.saturating_sub(unpaged_bytes)
                + (stage.page_bytes / RECOVERY_SHARE + self.further_snapshot_bytes(counts) / owned)
                    * u64::from(needs_margin),
            ..stage
        }
    }

    /// Admits a `stage` if it and those that follow fit. A refusal also tells what is enough by the high `estimate`.
    pub(super) fn admit(
        &self,
        assignment: &Assignment,
        survey: &Survey,
        estimate: Estimate,
        stage: Footprint,
        later: &[Footprint],
    ) -> Result<Spare> {
        let owned = assignment.partitions().count() as u64;
        let enough = self.enough(assignment, survey, estimate.high);
        let stages = || later.iter().copied().chain([stage]);
        let all = stages().fold(stage, Footprint::max);
        let with_margin = |it| self.with_margin(assignment, estimate.low, it);
        // No stage needs all of that at once, so it is only advice.
        let enough = enough.max(with_margin(all));
        self.foreseen.lock().enough = enough;
        self.room_for_stages(assignment, stages().map(with_margin))
            .map_err(|need| refuse(assignment, need.in_doubt_up_to(enough)))?;
        let largest = stages().max_by_key(|stage| stage.memory_bytes(owned));
        let with_most_pages = |it: Footprint| Footprint {
            page_bytes: all.partition_bytes + all.page_bytes - it.partition_bytes,
            ..it
        };
        assignment.report(|progress| progress.own.footprint = largest.map(with_most_pages));

        // The estimate may be too low, which shows when the pages reach the limit. The coordinator merges that need with the
        // footprint above, so it is put in the same terms, and then lowers the capacity by no more than a partition.
        self.advise_at_scratch_limit(assignment, largest.unwrap_or(stage), enough);

        let scratch_of = |stage: Footprint| stage.scratch_bytes(owned, self.limit_bytes);
        let least_bytes = stages().map(with_margin).map(scratch_of).fold(0, u64::max);
        let room_bytes = self.disk.admit(assignment, least_bytes, scratch_of(enough))?;
        let spare_bytes = (self.limit_bytes - stage.memory_bytes(owned)).saturating_sub(file_bytes());
        let page_bytes = stage.page_bytes * owned;
        self.return_freed_memory_unless_room_for(stage.memory_bytes(owned) + page_bytes);
        let needed_bytes = page_bytes.saturating_sub(room_bytes).max(LEAST_PINNED_BYTES).min(spare_bytes);
        let free_bytes =
            lend_to_links(assignment, (spare_bytes - needed_bytes).saturating_sub(self.slack_bytes()));
        // Pages make way for all the checkpoints that a job would like, but not at the cost of the slack or of the links.
        let most_page_bytes = page_bytes + page_bytes / ERROR_SHARE;
        let displaced_bytes =
            (most_page_bytes + self.kept_file_bytes(estimate.high)).saturating_sub(room_bytes);
        let more_bytes = displaced_bytes.min(most_page_bytes).saturating_sub(needed_bytes).min(free_bytes);
        let pinned_bytes = needed_bytes + more_bytes;
        Ok(Spare {
            pinned_bytes,
            free_bytes: free_bytes - more_bytes,
            wanted_bytes: page_bytes.saturating_sub(pinned_bytes),
            unplaced_bytes: (page_bytes + page_bytes / RECOVERY_SHARE).saturating_sub(room_bytes),
            slack_bytes: (spare_bytes - needed_bytes).min(self.slack_bytes()),
        })
    }
}
