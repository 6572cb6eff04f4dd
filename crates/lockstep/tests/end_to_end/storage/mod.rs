//! Jobs whose storage, clocks or memory let them down, and the limits that a cluster sets itself.
//!
//! These tests mostly wait, so each runs its cases side by side.

mod admission;
mod backups;
mod cancelling;
mod changed_input;
mod checkpoints;
mod clocks;
mod commit;
mod copies;
mod damage;
mod founding;
mod full_disks;
mod identity;
mod log_faults;
mod mounts;
mod one_bad_file;
mod outages;
mod places;
mod providers;
mod scratch_pages;

use lockstep_protocol::{EventKind, HistoryEvent, JobStatus};

use crate::support::Cluster;

/// Asserts that a finished job has left this worker out. A job that lasts long enough tries such a worker again, as on a slow
/// host. So it may be there at the end, if a move has taken it back after the failure timeout of these tests, which is 2 s.
#[track_caller]
fn assert_went_on_without(worker: &str, cluster: &Cluster, report: &JobStatus) {
    let events = cluster.history(&report.job.0).events;
    let left = events.iter().rfind(|it| it.lost.iter().any(|name| name == worker));
    let left = left.unwrap_or_else(|| panic!("{worker} was never left out: {events:?}"));
    let takes_back = |it: &HistoryEvent| {
        it.kind == EventKind::Move
            && it.reason == Some(format!("worker {worker} joins"))
            && it.at_seconds > left.at_seconds + 2.0
    };
    let is_back = report.workers.iter().any(|it| it.name == worker);
    assert_eq!(is_back, events.iter().any(takes_back), "{report:?}\n{events:?}");
}
