//! What the inspector sends to its parent.

use lockstep_protocol::PinnedInput;
use lockstep_store::Object;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    /// It has read so many bytes, and goes on.
    Read(u64),
    Done(Finding),
}

#[derive(Serialize, Deserialize)]
pub(super) enum Finding {
    Listed {
        listing: Vec<u8>,
        pinned: PinnedInput,
    },
    Found(Vec<Object>),
    Unchanged,
    Denied(String),
    /// The listing to check against does not decode.
    Corrupt(String),
    Bad(String),
    /// A disk that `/etc/fstab` lists is missing.
    Unmounted(String),
    Unavailable(String),
}
