//! Names for the files that Lockstep itself keeps in a cluster's store for a job: Python's tables and results, and a checkup's output.
//!
//! A job names such a file as `store:PATH`, and each process resolves that against its own `--store`. So the name stays right on
//! every mount of the store, and after any move. A path that a user gave is never translated.
//!
//! A client writes each table once, in a folder with a random name. Its name and size therefore identify it, and a store that is
//! opened by such a name gives its files no other version, which a restore would change.

use std::borrow::Cow;
use std::sync::OnceLock;

use crate::folder::symlinks;
use crate::{Error, Result};

const SCHEME: &str = "store:";

/// With any other first name, the URL is a relative path like any other.
const FOLDERS: [&str; 2] = ["clients", lockstep_protocol::JobId::FOLDER];

static STORE_URL: OnceLock<String> = OnceLock::new();

/// Lets this process open these names. It serves one store for as long as it lives.
pub fn set_store(url: &str) {
    assert_eq!(STORE_URL.get_or_init(|| url.to_owned()), url, "a process serves one store");
    symlinks::trust_the_way_to(url);
}

/// Returns the name of the file at this path in the store.
pub fn name(path: &str) -> String {
    format!("{SCHEME}{path}")
}

/// Returns the URL that a name has in the store at `store_url`, or `None` for any other URL.
pub fn resolve_in(store_url: &str, url: &str) -> Option<String> {
    path_of(url).map(|path| format!("{}/{path}", store_url.trim_end_matches('/')))
}

/// Returns the URL that a name has in this process. Any other URL stays as it is.
pub fn resolve(url: &str) -> Result<Cow<'_, str>> {
    if path_of(url).is_none() {
        return Ok(url.into());
    }
    let resolved = STORE_URL.get().and_then(|store_url| resolve_in(store_url, url));
    resolved.map(Into::into).ok_or_else(|| {
        Error::refused(format!(
            "{url} names a file in a cluster's store, and only a job can use it; for a folder of that name, write ./{url}"
        ))
    })
}

/// Returns the path in the store, or `None` for any other URL.
pub fn path_of(url: &str) -> Option<&str> {
    let path = url.strip_prefix(SCHEME)?;
    let mut names = path.split('/');
    (FOLDERS.contains(&names.next()?) && names.all(|name| name != "..")).then_some(path)
}

pub(crate) fn is_written_once(url: &str) -> bool {
    path_of(url).is_some_and(|path| path.starts_with("clients/lockstep-"))
}
