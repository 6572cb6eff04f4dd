//! Gives the scratch space of spools to the pages, which the job cannot do without.

use std::sync::Arc;
use std::thread;

use lockstep_engine::{Error, MakeRoom, Result, SCRATCH_USAGE, Scratch};
use lockstep_protocol::FailureReason;

use super::spool::{SpoolMap, evict_spool, give_way};
use crate::memory::Budget;
use crate::scratch_room::{POLL_GAP, SIBLING_POLLS, margin_bytes};

/// Makes room for pages by evicting spools. If the scratch limit is in the way even then, the graph does not fit.
pub struct SpoolEvictor(SpoolMap, Budget);

impl SpoolEvictor {
    /// For as long as the spools exist, they also give way on a disk that another member's pages are filling.
    pub fn start(spools: SpoolMap, budget: Budget) -> SpoolEvictor {
        let (watched, folder) = (Arc::downgrade(&spools), budget.pager.folder().to_owned());
        let is_tight =
            move || Scratch::disk_bytes(&folder).is_ok_and(|(free, all)| free < margin_bytes(all) / 2);
        let watch = move || {
            while let Some(spools) = watched.upgrade() {
                give_way(&spools, &is_tight);
                drop(spools);
                thread::sleep(2 * POLL_GAP);
            }
        };
        if let Err(error) = thread::Builder::new().name("spools".into()).spawn(watch) {
            tracing::warn!("cannot watch the scratch disk: {error}");
        }
        SpoolEvictor(spools, budget)
    }
}

impl MakeRoom for SpoolEvictor {
    fn make_room(&self, _: u64, write: &mut dyn FnMut() -> bool) -> Result<()> {
        let (SpoolEvictor(spools, budget), mut polls) = (self, 0);
        while polls <= SIBLING_POLLS {
            let (has_evicted, refusals) = (evict_spool(spools), SCRATCH_USAGE.refusals());
            if write() {
                break;
            } else if !has_evicted && SCRATCH_USAGE.refusals() > refusals {
                let need = *budget.need_at_scratch_limit.lock();
                return need
                    .map_or(Ok(()), |need| Err(Error::FailureReason(FailureReason::OutOfMemory(need))));
            } else if !has_evicted {
                polls += 1;
                thread::sleep(POLL_GAP);
            }
        }
        Ok(())
    }
}
