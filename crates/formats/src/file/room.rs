//! Memory for a decoder, whose needs are the choice of whoever wrote the file.

use std::sync::Arc;

use crate::{Error, Result};

/// A decoder may take this much at once without asking, which is enough for what most tools write.
pub(crate) const UNASKED_BYTES: u64 = 4 << 20;

/// A listing does without the first rows if a page or a window takes more than this, since no worker's memory is at hand.
const MOST_LOOK_BYTES: u64 = 32 << 20;

/// Says whether a decoder may take so many more bytes, and if not, how many the process would need in all.
type Ask = dyn Fn(u64) -> Result<(), u64> + Send + Sync;

/// The default has no limit.
#[derive(Clone, Default)]
pub struct Room(Option<Arc<Ask>>);

impl Room {
    pub fn new(ask: impl Fn(u64) -> Result<(), u64> + Send + Sync + 'static) -> Room {
        Room(Some(Arc::new(ask)))
    }

    pub(crate) fn for_a_look() -> Room {
        Room::new(|bytes| if bytes <= MOST_LOOK_BYTES { Ok(()) } else { Err(bytes) })
    }

    /// For a `part` of the file at `url`, such as "a page".
    pub(crate) fn admit(&self, url: &str, part: &str, bytes: u64) -> Result<()> {
        let Some(ask) = self.0.as_ref().filter(|_| bytes > UNASKED_BYTES) else { return Ok(()) };
        ask(bytes).map_err(|needed_bytes| Error::NoRoom {
            why: format!(
                "{url} has {part} of {} MiB, which does not fit in a worker's memory; write it with smaller ones, or raise --memory",
                bytes >> 20
            ),
            bytes,
            needed_bytes,
        })
    }
}
