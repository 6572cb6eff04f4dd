//! Lists a job's input for its submitter, or for a coordinator whose submitter could not see it.

use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use lockstep_control::io::Outcome;
use lockstep_protocol::InputSpec;
use lockstep_store::{Error, calls};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, statx};

use crate::fstab::Fstab;
use crate::inspector::{self, Question};
use crate::mounts::{self, Reach};

/// Returns the listing, or an outage if one of the input's disks is missing or has been remounted meanwhile.
pub(crate) fn list(input: &InputSpec, ignore_fstab: bool) -> Outcome {
    while_mounted(input, || {
        if !ignore_fstab {
            Fstab::of_this_machine().check_input(input).map_err(Error::Unavailable)?;
        }
        inspector::ask(Question::List(input.clone()))
    })
}

/// A disk that was away during `list` would have been left out, or an old copy under it taken in its place.
fn while_mounted(input: &InputSpec, list: impl FnOnce() -> Outcome) -> Outcome {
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
    let listed = list();
    if hold_mounts().1 != before {
        return Err(Error::Unavailable(format!(
            "a disk of the input {} was remounted as it was listed",
            input.edges
        )));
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
