//! What is mounted on this machine.

use std::fs;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::path::PathBuf;

/// Returns the points at which something is mounted now. It asks no disk, so it cannot hang.
pub fn mounted() -> Vec<PathBuf> {
    let table = fs::read("/proc/self/mounts").unwrap_or_default();
    String::from_utf8_lossy(&table).lines().filter_map(|line| line.split(' ').nth(1).map(unescape)).collect()
}

/// Reads a path as tables of mounts write it.
pub fn unescape(point: &str) -> PathBuf {
    let escapes = [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\134", r"\")];
    escapes.iter().fold(point.to_owned(), |point, (code, sign)| point.replace(code, sign)).into()
}

/// Returns the number of the mount on which an open file lies. It asks no disk either.
pub(crate) fn number_of(descriptor: BorrowedFd) -> Option<u64> {
    let facts = fs::read_to_string(format!("/proc/self/fdinfo/{}", descriptor.as_raw_fd())).ok()?;
    facts.lines().find_map(|line| line.strip_prefix("mnt_id:")?.trim().parse().ok())
}
