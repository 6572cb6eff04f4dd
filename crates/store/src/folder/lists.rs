//! A list of files lends its author no rights, as [a link](super::symlinks) lends its maker none.
//!
//! A list's author is its owner, and anybody at all if every user can change it. Lists of root and of this process's own user are
//! otherwise trusted, and so are those that clients put in a cluster's store, since clients can run code there anyway.

use std::io::Read;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::OFlags;
use rustix::process::geteuid;

use super::errors::read_error;
use super::rights::User;
use super::symlinks::{self, is_of_a_client, open_with, real_path};
use super::trust::can_be_reached_by_all;
use crate::{Error, Result};

/// This user has only the rights that all have.
const NOBODY: u32 = 65534;

/// Refuses a list on a disk if its author is known to have no right to a file among its `urls`. They were taken from this `content`.
pub fn check_list(list: &Path, content: &[u8], urls: &[String]) -> Result<()> {
    if is_of_a_client(list) {
        return Ok(());
    }
    // The owner and the content come from one descriptor, so no other list can have been swapped in between.
    let (file, mut found) = (symlinks::open(list, OFlags::NONBLOCK)?, Vec::new());
    let read = (&file).take(content.len() as u64).read_to_end(&mut found);
    let metadata = read.and_then(|_| file.metadata()).map_err(|error| read_error(list, error))?;
    if found != content {
        return Err(Error::changed(&list.to_string_lossy()));
    }
    let place = real_path(&file);
    let (author, who) = if metadata.mode() & 0o002 != 0 && can_be_reached_by_all(&place) {
        (User::new(NOBODY), "can be changed by every user, and not all may".to_owned())
    } else if ![0, geteuid().as_raw()].contains(&metadata.uid()) {
        (User::new(metadata.uid()), format!("belongs to another user ({}), who may not", metadata.uid()))
    } else {
        return Ok(());
    };
    let is_forbidden = |url: &&String| {
        let Ok(named) = open_with(Path::new(url), OFlags::PATH) else { return false };
        named.metadata().is_ok_and(|it| author.is_kept_from(&place, &real_path(&named), &it))
    };
    urls.iter().filter(|url| url.starts_with('/')).find(is_forbidden).map_or(Ok(()), |url| {
        Err(Error::refused(format!(
            "the list {} {who} read {url}; if you mean that file, make a copy of the list that only you can change",
            list.display()
        )))
    })
}
