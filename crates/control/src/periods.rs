//! How often things recur. The larger the cluster the less often, so that the load on its coordinator and its
//! store stays bounded.

use std::time::Duration;

use crate::time::WAKE_INTERVAL;

/// How long it takes workers that got the same signal to say so.
pub(crate) const SIGNAL_SPREAD: Duration = Duration::from_millis(250);

/// How often signs of life cross each connection to a coordinator: less often where it would otherwise
/// get over a thousand a second, but always five times in a failure timeout.
pub(crate) fn heartbeat_interval(failure_timeout: Duration, workers: u32) -> Duration {
    (Duration::from_millis(1) * workers).clamp(failure_timeout / 10, failure_timeout / 5)
}

/// A connection to a coordinator counts as stalled once it has been silent for this long in either direction.
/// A heartbeat may leave up to one wake interval late.
pub(crate) fn stall_time(failure_timeout: Duration, workers: u32) -> Duration {
    heartbeat_interval(failure_timeout, workers) + WAKE_INTERVAL + failure_timeout / 10
}

/// How long a worker has to connect again after its connection has closed, unless its port shows that it is dead.
/// A worker that does not hear of the close must first notice the silence, and puts its replacement off by up to a
/// heartbeat interval. With the default timeout, the rest leaves time for a lost SYN to be sent again.
pub(crate) fn reconnect_grace(failure_timeout: Duration, workers: u32) -> Duration {
    let noticed_within = stall_time(failure_timeout, workers) + heartbeat_interval(failure_timeout, workers);
    (noticed_within + failure_timeout / 4).min(failure_timeout)
}

/// How far apart most members' routine reports are, so that the coordinator hears about 1,000 a second from a
/// job of any size.
pub(crate) fn report_gap(members: u32) -> Duration {
    Duration::from_millis(1) * members
}

/// A member's report is overdue after this long, since it waits for the first of the executor's own after the gap.
pub(crate) fn longest_report_gap(members: u32) -> Duration {
    report_gap(members) + Duration::from_millis(100)
}

/// A member that runs reports its growing wait at least this often: the gap between its reports, and a few of the
/// executor's own.
pub(crate) fn wait_report_limit(members: u32) -> Duration {
    report_gap(members) + Duration::from_millis(400)
}

/// Added to the pause between a worker's searches for a leader, so that a cluster of any size lists the
/// store a few hundred times a second at most. A new leader waits this much longer for its workers.
pub(crate) fn search_spread(failure_timeout: Duration, workers: u32) -> Duration {
    (Duration::from_millis(3) * workers).saturating_sub(beat_interval(failure_timeout))
}

/// The least time from one step of a coordinator to the next that a report brings about. A step looks at
/// every worker, and all of them report the same news at about the same time.
pub(crate) fn step_gap(workers: u32) -> Duration {
    Duration::from_micros(10) * workers.saturating_sub(100)
}

/// The least time between two reviews of a job's checkpoints. A review looks at each fragment, and a large cluster has many.
pub(crate) fn review_gap(workers: u32) -> Duration {
    20 * step_gap(workers)
}

/// How often a coordinator writes its beacon and looks at the log.
pub(crate) fn beat_interval(failure_timeout: Duration) -> Duration {
    failure_timeout / 5
}

/// The pause between a coordinator's scrubs of the log. A scrub lists the whole log, so a long one is scrubbed
/// less often: about a hundred entries are listed a second at most.
pub(crate) fn scrub_interval(failure_timeout: Duration, log_length: u64) -> Duration {
    (2 * failure_timeout).max(Duration::from_millis(10 * log_length))
}

/// A deep scrub rests this long after each batch of files, so that it reads some hundreds a second.
pub(crate) const DEEP_SCRUB_PAUSE: Duration = Duration::from_millis(100);

/// The pause between a leader's deep scrubs. A bucket charges for each read, so they average a few a second, but each entry is
/// read at least daily.
pub(crate) fn deep_scrub_interval(failure_timeout: Duration, log_length: u64) -> Duration {
    Duration::from_millis(250 * log_length).min(Duration::from_secs(24 * 60 * 60)).max(2 * failure_timeout)
}
