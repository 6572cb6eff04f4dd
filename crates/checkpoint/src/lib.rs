//! The checkpoint files that workers keep, so that durability does not depend on membership.
//!
//! An executor writes its state as one immutable *segment*, and its worker keeps that on disk. On the leader's orders the
//! worker sends Reed-Solomon *fragments* of it to other machines, uploads it to the store, or deletes it.
//!
//! | Module | Subject |
//! |---|---|
//! | [`keeper`] | The worker's pure state machine: what it reports, and which transfers it runs |
//! | [`Census`], [`Placement`] | Pure functions for the leader: what survives which loss, and where fragments should go |
//! | [`Service`] | The worker's threads: they serve its port and run its transfers |
//! | [`FileClient`] | An executor's side: it writes a segment, and reads ranges of any segment back |
//! | `disk` | State directories, checksummed pages, and memory in place of a failed disk |
//! | `net`, `coding`, `fetch` | The protocol for files, Reed-Solomon stripes, and reading from whichever source works |

mod census;
mod coding;
mod disk;
mod fetch;
pub mod keeper;
mod net;
mod placement;
mod segment;
mod service;
mod transfer;
mod watched_writer;

pub use census::Census;
pub use coding::Striping;
pub use disk::Location;
pub use net::client::FileClient;
pub use net::{FileReply, FileRequest};
pub use placement::{Placement, Site, code_for_domains};
pub use service::Service;
