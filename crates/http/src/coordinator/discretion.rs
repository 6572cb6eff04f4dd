//! What a reader without the token is not shown: anything that was taken from a file.
//!
//! A job reads whatever its input's folder holds or links to, with the rights of the cluster's user. Other users of
//! the machine may be able to put a link there, and can read the API on loopback.

use lockstep_protocol::{JobStatus, Reply, withhold_quotes};

pub(super) fn without_content(mut reply: Reply) -> Reply {
    match &mut reply {
        Reply::Job { status, .. } => withhold(status),
        Reply::Cluster { status, .. } => status.jobs.iter_mut().for_each(withhold),
        Reply::History { history, .. } => {
            let reasons = history.events.iter_mut().filter_map(|event| event.reason.as_mut());
            reasons
                .chain(history.first_error.as_mut().map(|error| &mut error.message))
                .for_each(withhold_quotes);
        }
        _ => {}
    }
    reply
}

fn withhold(status: &mut JobStatus) {
    status.reason.iter_mut().for_each(withhold_quotes);
    status.reading.first_edge = None;
    status.reading.columns.iter_mut().for_each(|column| column.name = None);
}
