//! Gives the scratch space of spools, fragments and checkpoints to the pages, which the job cannot do without.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use lockstep_engine::{Error, MakeRoom, Result, SCRATCH_USAGE};
use lockstep_protocol::FailureReason;

use super::spool::{SpoolMap, evict_spool, give_way};
use crate::fragments::Fragments;
use crate::memory::Budget;
use crate::scratch_room::{POLL_GAP, SIBLING_POLLS, margin_bytes};

/// A checkpoint that the attempt resumes from gives way only once the store has it, which may be never.
const LONGEST_WAIT_FOR_CHECKPOINTS: Duration = Duration::from_secs(20);

/// Makes room for pages by evicting spools, then fragments of the graph, and then checkpoints. If the scratch limit is in the way
/// even then, the graph does not fit. If the disk is, the gauge judges whose fault that is.
#[derive(Clone)]
pub struct SpoolEvictor {
    spools: SpoolMap,
    fragments: Fragments,
    budget: Budget,
    /// This returns whether any checkpoint may yet give way.
    ask_for_room: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl SpoolEvictor {
    /// For as long as the spools exist, they and the fragments also give way on a disk that another member's pages are filling.
    pub fn start(spools: SpoolMap, fragments: Fragments, budget: Budget) -> SpoolEvictor {
        let (watched, watched_fragments) = (Arc::downgrade(&spools), fragments.clone());
        let is_tight = move || budget.disk.measure().is_some_and(|(free, all)| free < margin_bytes(all) / 2);
        let watch = move || {
            while let Some(spools) = watched.upgrade() {
                give_way(&spools, is_tight);
                drop(spools);
                if !watched_fragments.is_empty() && is_tight() {
                    watched_fragments.clear();
                }
                thread::sleep(2 * POLL_GAP);
            }
        };
        if let Err(error) = thread::Builder::new().name("spools".into()).spawn(watch) {
            tracing::warn!("cannot watch the scratch disk: {error}");
        }
        SpoolEvictor { spools, fragments, budget, ask_for_room: Arc::new(|| false) }
    }

    /// Returns whether any spool was on scratch.
    pub fn evict_spool(&self) -> bool {
        evict_spool(&self.spools)
    }

    /// Makes room for the pages of an attempt. Checkpoints leave only as much as the last plan took, and the next may take more.
    pub fn serve(&self, ask_for_room: impl Fn() -> bool + Send + Sync + 'static) {
        self.budget
            .pager
            .when_full(Arc::new(SpoolEvictor { ask_for_room: Arc::new(ask_for_room), ..self.clone() }));
    }
}

impl MakeRoom for SpoolEvictor {
    fn make_room(&self, own_bytes: u64, write: &mut dyn FnMut() -> bool) -> Result<()> {
        let (began, mut polls, mut has_asked) = (Instant::now(), 0, false);
        while polls <= SIBLING_POLLS {
            let has_evicted = evict_spool(&self.spools) || self.fragments.clear();
            let refusals = SCRATCH_USAGE.refusals();
            if write() {
                return Ok(());
            } else if has_evicted {
                continue;
            }
            let is_at_limit = SCRATCH_USAGE.refusals() > refusals;
            if is_at_limit && began.elapsed() < LONGEST_WAIT_FOR_CHECKPOINTS && (self.ask_for_room)() {
                has_asked = true;
            // The worker tells of the room only a moment after its last file has gone.
            } else if is_at_limit && (!has_asked || polls == SIBLING_POLLS) {
                let need = *self.budget.need_at_scratch_limit.lock();
                return need
                    .map_or(Ok(()), |need| Err(Error::FailureReason(FailureReason::OutOfMemory(need))));
            } else {
                polls += 1;
            }
            thread::sleep(POLL_GAP);
        }
        self.budget.disk.judge(own_bytes, "pages")
    }
}
