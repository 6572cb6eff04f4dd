//! What the inspector sends to its parent.

use lockstep_protocol::{Ids, PinnedInput};
use lockstep_store::Object;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) enum Report {
    /// It has read so many bytes, and goes on.
    Read(u64),
    Done(Finding),
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Finding {
    Listed {
        listing: Vec<u8>,
        pinned: PinnedInput,
    },
    Found(Vec<Object>),
    Ids(Ids),
    Unchanged,
    /// There are no such files, or they lie on a disk and this user may not read them.
    Lacking(String),
    /// A bucket refuses this machine.
    Denied(String),
    /// The listing to check against does not decode, or a file has ended the inspector.
    Corrupt(String),
    Bad(String),
    /// A disk that `/etc/fstab` lists is missing.
    Unmounted(String),
    Unavailable(String),
}
