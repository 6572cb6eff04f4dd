//! What another user of the machine may read. Whatever this machine cannot tell counts as allowed.

use std::fs::{self, Metadata};
use std::mem::MaybeUninit;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

const READ: u32 = 0o4;
const SEARCH: u32 = 0o1;
const ACCESS_LISTS: [&str; 2] = ["system.posix_acl_access", "system.nfs4_acl"];
const MOST_GROUPS: usize = 1 << 16;
const MOST_ACCOUNT_BYTES: usize = 1 << 14;

/// Returns whether `user` cannot read the file, or enter the folder, that lies at a `place` whose path has no links.
/// The user is known to get as far as `reached`, so the folders above that do not count.
pub(super) fn is_closed_to(user: u32, reached: &Path, place: &Path, found: &Metadata) -> bool {
    let bars = |outer| fs::metadata(outer).is_ok_and(|it| denies(user, SEARCH, outer, &it));
    found.uid() != user
        && (denies(user, if found.is_dir() { SEARCH } else { READ }, place, found)
            || place.ancestors().skip(1).take_while(|outer| !reached.starts_with(outer)).any(bars))
}

fn denies(user: u32, right: u32, place: &Path, found: &Metadata) -> bool {
    let has_access_list =
        || ACCESS_LISTS.iter().any(|name| rustix::fs::getxattr(place, *name, &mut [0u8; 0]).is_ok());
    let may_be_in_group = || groups_of(user).is_none_or(|groups| groups.contains(&found.gid()));
    let is_allowed = found.uid() == user
        || found.mode() & right != 0
        || (found.mode() & right << 3 != 0 && (has_access_list() || may_be_in_group()));
    !is_allowed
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
