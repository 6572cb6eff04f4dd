//! The connections that a worker keeps to the targets of its fragments, which are the same for every checkpoint.

use std::collections::BTreeMap;
use std::io;
use std::time::Instant;

use lockstep_protocol::FileName;
use lockstep_security::Stream;
use parking_lot::Mutex;

use super::LONGEST_REST;
use super::client::{FileClient, Link};

/// A connection may have died silently while it rested. So it gets only this fraction of the timeout to answer, and its peer is
/// judged by a new one.
const PATIENCE_DIVISOR: u32 = 5;

/// This has each resting connection by its address, with the time of its last use.
#[derive(Default)]
pub(crate) struct LastingLinks(Mutex<BTreeMap<String, (Stream, Instant)>>);

impl LastingLinks {
    /// Has `send` give the content of a fragment to the worker at `address`, unless that has it already.
    pub fn put(
        &self,
        client: &FileClient,
        address: &str,
        (name, segment_bytes): (FileName, u64),
        send: impl FnOnce(&mut Link) -> io::Result<()>,
    ) -> io::Result<()> {
        let begin =
            |mut link: Link| link.begin_put(name, Some(segment_bytes)).map(|is_wanted| (link, is_wanted));
        let hasty = FileClient { timeout: client.timeout / PATIENCE_DIVISOR, ..client.clone() };
        let rested = self.0.lock().remove(address);
        let (mut link, is_wanted) = match rested.map(|(stream, _)| begin(hasty.link_over(stream))) {
            Some(Ok((link, is_wanted))) => (client.link_over(link.into_stream()), is_wanted),
            _ => begin(client.connect(address)?)?,
        };
        if is_wanted {
            send(&mut link)?;
            link.end_put()?;
        }
        let mut stream = link.into_stream();
        stream.release_buffers();
        self.0.lock().insert(address.to_owned(), (stream, Instant::now()));
        Ok(())
    }

    pub fn close_unused(&self, now: Instant) {
        self.0.lock().retain(|_, (_, used_at)| now < *used_at + LONGEST_REST);
    }
}
