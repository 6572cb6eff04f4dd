//! The connections that a worker keeps from one checkpoint to the next. See journal/fragment-connections.md.
//!
//! A handshake costs more than the small fragment of a wide code. An idle connection takes no thread at either end.
//! There is one for each machine of a group at most, however large the cluster is.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::time::Instant;

use lockstep_protocol::FileName;
use lockstep_security::Stream;
use parking_lot::Mutex;

use super::SILENCE_TIMEOUT;
use super::client::{FileClient, Link};
use crate::placement::MOST_MACHINES_IN_A_GROUP;

/// An idle connection adds about this much to its two workers together. Each worker is called by about as many as it calls.
const CONNECTION_BYTES: u64 = 160 << 10;

/// It has each idle stream by its worker's address, with the time at which it is given up.
#[derive(Default)]
pub(crate) struct LastingConnections(Mutex<BTreeMap<String, (Stream, Instant)>>);

impl LastingConnections {
    /// Begins to put a fragment. Returns `None` if the worker at `address` has it already.
    pub fn begin_put(
        &self,
        client: &FileClient,
        address: &str,
        name: FileName,
        segment_bytes: u64,
    ) -> io::Result<Option<Link>> {
        let begin = |mut link: Link| Ok(link.begin_put(name, Some(segment_bytes))?.then_some(link));
        let idle = self.0.lock().remove(address);
        match idle.map(|(stream, _)| begin(client.link_on(stream))) {
            Some(begun) if !begun.as_ref().is_err_and(has_ended) => begun,
            _ => begin(client.connect(address)?),
        }
    }

    pub fn keep(&self, address: &str, stream: Stream, spare_memory_bytes: u64) {
        let mut idle = self.0.lock();
        if idle.len() < MOST_MACHINES_IN_A_GROUP.min((spare_memory_bytes / CONNECTION_BYTES) as usize) {
            idle.insert(address.to_owned(), (stream, Instant::now() + SILENCE_TIMEOUT * 3 / 4));
        }
    }

    /// Closes those that their workers would soon hang up on.
    pub fn close_old(&self, now: Instant) {
        self.0.lock().retain(|_, (_, deadline)| now < *deadline);
    }

    pub fn close_all(&self) {
        self.0.lock().clear();
    }
}

/// Whether the connection has failed, as when its worker was restarted. A worker that is late, or refuses, gets no second call.
fn has_ended(error: &io::Error) -> bool {
    !matches!(error.kind(), ErrorKind::TimedOut | ErrorKind::Other)
}
