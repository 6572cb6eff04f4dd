//! Makes sure that what an inspector finds is on the input's own disks, and not in the bare mount points.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use lockstep_formats::{Error, Result};
use lockstep_protocol::InputSpec;
use lockstep_store::calls;
use lockstep_store::fstab::{MissingDisks, Reach as _};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, statx};

use super::report::Finding;
use crate::mounts::{self, Reach};

/// A disk that was away during `list` would have been left out, or an old copy under it taken in its place.
pub(super) fn while_mounted(
    input: &InputSpec,
    ignore_fstab: bool,
    list: impl FnOnce() -> Result<Finding>,
) -> Result<Finding> {
    let input = &lockstep_formats::with_listed_folders(input);
    let urls = lockstep_formats::urls_of(input);
    let reaches = Vec::from_iter(urls.iter().filter(|it| it.starts_with('/')).map(|it| Reach::of_input(it)));
    let hold_mounts = || {
        let is_used = |point: &PathBuf| {
            reaches.iter().any(|reach| reach.tops().any(|top| top.starts_with(point)) || reach.enters(point))
        };
        let points = mounts::mounted().into_iter().filter(is_used);
        points.filter_map(|point| hold_mount(&point)).unzip::<_, _, Vec<_>, Vec<_>>()
    };
    let (_held, before) = hold_mounts();
    if !ignore_fstab && let Err(why) = mounts::check_input(&MissingDisks::of_this_machine(), input) {
        return Ok(Finding::Unmounted(why));
    }
    let listed = list();
    if hold_mounts().1 != before {
        return Err(Error::Unavailable(
            format!("a disk of the input {} was remounted as it was listed", input.edges).into(),
        ));
    }
    listed
}

/// Opens what is mounted at a point, and returns the mount's number. No other mount gets that while this one is open.
fn hold_mount(point: &Path) -> Option<(OwnedFd, u64)> {
    let _call = calls::begin_if_folder(&point.to_string_lossy().into());
    let root = rustix::fs::open(point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let found = statx(&root, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID).ok()?;
    Some((root, found.stx_mnt_id))
}
