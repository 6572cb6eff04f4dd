//! What another user of the machine may read. Whatever this machine cannot tell counts as allowed.

use std::cell::OnceCell;
use std::fs::{self, Metadata};
use std::mem::MaybeUninit;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const READ: u32 = 0o4;
const SEARCH: u32 = 0o1;
const ACCESS_LISTS: [&str; 2] = ["system.posix_acl_access", "system.nfs4_acl"];
const MOST_GROUPS: usize = 1 << 16;
const MOST_ACCOUNT_BYTES: usize = 1 << 14;

pub(super) struct User {
    pub id: u32,
    /// Finding them may ask a server.
    groups: OnceCell<Option<Vec<u32>>>,
}

impl User {
    pub fn new(id: u32) -> User {
        User { id, groups: OnceCell::new() }
    }

    /// Returns whether the user cannot read the file, or enter the folder, that lies at a `place` whose path has no links.
    /// The user is known to get as far as `reached`, so the folders above that do not count.
    pub fn is_kept_from(&self, reached: &Path, place: &Path, found: &Metadata) -> bool {
        let bars = |outer| fs::metadata(outer).is_ok_and(|it| self.lacks(SEARCH, outer, &it));
        found.uid() != self.id
            && (self.lacks(if found.is_dir() { SEARCH } else { READ }, place, found)
                || place.ancestors().skip(1).take_while(|outer| !reached.starts_with(outer)).any(bars))
    }

    fn lacks(&self, right: u32, place: &Path, found: &Metadata) -> bool {
        let has_access_list =
            || ACCESS_LISTS.iter().any(|name| rustix::fs::getxattr(place, *name, &mut [0u8; 0]).is_ok());
        let groups = || self.groups.get_or_init(|| groups_of(self.id)).as_ref();
        let may_be_in_group = || groups().is_none_or(|groups| groups.contains(&found.gid()));
        let is_allowed = found.uid() == self.id
            || found.mode() & right != 0
            || (found.mode() & right << 3 != 0 && (has_access_list() || may_be_in_group()));
        !is_allowed
    }
}

/// Returns `None` for a user who has no account on this machine.
fn groups_of(user: u32) -> Option<Vec<u32>> {
    let (mut account, mut found) = (MaybeUninit::uninit(), std::ptr::null_mut());
    let (mut strings, mut groups) = (vec![0; MOST_ACCOUNT_BYTES], vec![0; MOST_GROUPS]);
    let mut count = MOST_GROUPS as i32;
    // SAFETY: Each buffer is passed with its length. `found` stays null unless `account` has been filled in, and then its
    // name points into `strings`, which outlives the second call.
    let outcome = unsafe {
        libc::getpwuid_r(user, account.as_mut_ptr(), strings.as_mut_ptr(), strings.len(), &raw mut found);
        let account = found.as_ref()?;
        libc::getgrouplist(account.pw_name, account.pw_gid, groups.as_mut_ptr(), &raw mut count)
    };
    groups.truncate(count as usize);
    (outcome >= 0).then_some(groups)
}
