//! Hands each change in storage to the check of its path, and checks that no needed file changes.

use super::{Verdict, judge, log_files, output, segments};
use crate::coverage::Seen;
use crate::scenario::{OUTPUTS, STORES};
use crate::world::{Process, World};

/// `bytes` is `None` for a delete, and `source` is where a copy comes from.
pub fn before_change(writer: &Process, path: &str, bytes: Option<&[u8]>, source: Option<&str>) {
    let world = &writer.world;
    let in_log = |(cluster, url): (usize, &&str)| {
        let name = path.strip_prefix(url)?.strip_prefix('/')?;
        (name.starts_with("log/") || name.starts_with("log-copy/")).then_some((cluster, name))
    };
    let verdict = if let Some((cluster, name)) = STORES.iter().enumerate().find_map(in_log) {
        log_files::before_write(writer, cluster, name, bytes)
    } else if path.starts_with(OUTPUTS) {
        output::before_change(world, path, bytes, source)
    } else {
        needed_files_stay(world, path, bytes)
    };
    judge(world, verdict);
}

/// The upload was found by a listing, and not through its job's staging.
pub fn upload_aborted(world: &World, staged: &str) {
    judge(world, output::before_abort(world, staged));
}

fn needed_files_stay(world: &World, path: &str, bytes: Option<&[u8]>) -> Verdict {
    for job in
        world.checks.jobs.borrow().values().filter(|job| job.is_active() && path.starts_with(&job.folder))
    {
        let is_needed = job.saved_files().any(|file| path.ends_with(&file.path));
        let is_changed = || world.storage.get(path).as_deref() != bytes;
        let is_spoilt = || world.checks.damaged.borrow().contains(path);
        ensure!(!is_needed || !is_changed() || is_spoilt(), "{path} is changed while the log needs it");
        if bytes.is_none() {
            segments::check_sweep(world, job, path)?;
            world.see(Seen::OldCheckpointDeleted);
        }
    }
    Ok(())
}
