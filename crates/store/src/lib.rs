//! Folders and buckets behind one blocking interface, and checksummed [`bundle`]s on top of it.
//!
//! Every write is atomic: a reader sees all of an object or none of it. Every write and delete is
//! durable when it returns. [`Store::create`] and [`Store::publish`] never replace an object, and the
//! cluster's safety rests on that. No call to a bucket waits for ever: an outage is
//! [`Error::Unavailable`], and the caller decides how long to go on trying.
//!
//! ```
//! use lockstep_store::{Error, Store};
//!
//! let folder = tempfile::tempdir()?;
//! let store = Store::open(folder.path().to_str().unwrap())?;
//! store.create("log/1", "first".into())?;
//! assert!(matches!(store.create("log/1", "second".into()), Err(Error::AlreadyExists(_))));
//! assert_eq!(store.get("log/1")?, "first");
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod atomicity;
mod backend;
pub mod backup;
mod bucket;
pub mod bundle;
pub mod calls;
mod claims;
pub mod cluster;
pub mod code;
mod credentials;
mod error;
mod folder;
pub mod fstab;
pub mod mounts;
mod object;
mod open_path;
pub mod outputs;
pub mod own_files;
mod owned;
mod pace;
mod staged_names;
mod store;
mod threads;
pub mod unserved;
mod url;
mod writer;

pub use bucket::{BUCKET_WRITER_BYTES, LOCAL_CLUSTER_VARIABLE};
pub use bytes::Bytes;
pub use credentials::mask_credentials;
pub use error::{Error, Result};
pub use folder::leads_into_a_loop;
pub use folder::lists::check_list;
pub use lockstep_protocol::Place;
pub use object::{IncompleteUpload, MOST_LABEL_BYTES, Object};
pub use owned::Owned;
pub use pace::Pace;
pub use store::Store;
pub use threads::{no_thread, start_thread};
pub use url::{absolute_url, real_url, split_url};
pub use writer::Writer;
