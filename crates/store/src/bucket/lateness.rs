//! Which writes and deletions may be sent twice.
//!
//! Nothing can recall a request. So the duplicate that loses may take effect at any time after its call has succeeded: it may
//! bring back an object that has been deleted since, replace a newer one, or delete one that has been written again.
//! A name is therefore listed here only with the reason why that is harmless, and only if something removes what the loser
//! leaves. A request for any other name is waited for.

use std::time::Duration;

use lockstep_protocol::Beacon;

use crate::Owned;
use crate::claims::{ANNOUNCEMENT_PREFIX, CLAIM_PREFIX, TOKEN_PREFIX, is_claims_folder};

/// This is set for the processes of a local cluster, which may be gone as soon as its job has ended.
pub const LOCAL_CLUSTER_VARIABLE: &str = "LOCKSTEP_CLUSTER_IS_LOCAL";

/// What a request may leave behind is looked for until it is this late.
pub(super) const LATEST_REQUEST: Duration = Duration::from_secs(6 * 60);

/// What is done about a request that is late.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Remedy {
    /// It is sent again, and the first answer counts.
    Repeat,
    /// The call fails as in an outage, so its caller knows that the request may yet take effect.
    GiveUp,
    Wait,
}

impl Remedy {
    /// This is for a write whose loser leaves a staged file or a witness. Only a leader that outlasts the job removes those.
    pub fn if_swept(self) -> Remedy {
        if std::env::var_os(LOCAL_CLUSTER_VARIABLE).is_some() { Remedy::Wait } else { self }
    }
}

/// `key` is the object's whole key in its bucket.
pub(super) fn for_create(key: &str) -> Remedy {
    let names = Vec::from_iter(key.rsplit('/'));
    match names[..] {
        // A running cluster never deletes these, so the loser finds its place taken. Each writer reads back to see who has won.
        [name, "log" | "log-copy", ..] if name.bytes().all(|it| it.is_ascii_digit()) => Remedy::Repeat,
        ["identity" | "secret", ..] => Remedy::Repeat,
        _ => Remedy::Wait,
    }
}

pub(super) fn for_put(key: &str) -> Remedy {
    let names = Vec::from_iter(key.rsplit('/'));
    match names[..] {
        // A claim that came back would keep out every job that cannot read its cluster's log. On S3 it is an upload.
        _ if is_claim(key) => Remedy::Wait,
        // So would an announcement.
        [name, ..] if name.starts_with(ANNOUNCEMENT_PREFIX) => Remedy::Wait,
        // The copy of a commit publishes nothing without its files. The other files there are sources of copies, whose deletion
        // fences a zombie. Their writers try again by a new name.
        [name, ..] if is_beside_output(&names) => {
            if name.starts_with("commit-") { Remedy::Repeat } else { Remedy::GiveUp }.if_swept()
        }
        _ if is_single_use(&names) || is_beacon(&names) => Remedy::Repeat,
        // It goes with its client's folder.
        [name, ..] if is_token(name) => Remedy::Repeat,
        // Its name is the hash of its content.
        [name, "code", _, "jobs", ..] if name.starts_with("lockstep-") => Remedy::Repeat,
        _ => Remedy::Wait,
    }
}

/// `key` is the target's. A server that has read the source still finishes the copy after that is deleted.
pub(super) fn for_copy(key: &str) -> Remedy {
    if is_beside_output(&Vec::from_iter(key.rsplit('/'))) { Remedy::Repeat.if_swept() } else { Remedy::Wait }
}

/// This is for the start of a large object's upload. Deleting a staging folder aborts the uploads in it.
pub(super) fn for_start(key: &str) -> Remedy {
    if claims_folder_of(key).is_some() { Remedy::Repeat.if_swept() } else { Remedy::Wait }
}

/// This is for an object that is deleted by its name. What a listing finds in a folder that is being emptied may always be
/// deleted again, since a deposed leader may do the same.
pub(super) fn for_delete(key: &str) -> Remedy {
    let names = Vec::from_iter(key.rsplit('/'));
    // The check of the store's create uses each of its names once. Its writes are not repeated, since nothing would remove them.
    let is_harmless = names[0].starts_with(".lockstep-race-")
        || is_token(names[0])
        || is_beside_output(&names)
        || is_single_use(&names)
        || is_beacon(&names);
    if is_harmless { Remedy::Repeat } else { Remedy::Wait }
}

pub(super) fn is_claim(key: &str) -> bool {
    let mut names = key.rsplit('/');
    names.next().is_some_and(|name| name.starts_with(CLAIM_PREFIX))
        && names.next().is_some_and(is_claims_folder)
}

/// Returns the key of the folder beside an output, if this key lies in one.
pub(super) fn claims_folder_of(key: &str) -> Option<&str> {
    let mut folders = key.rmatch_indices('/').map(|(end, _)| &key[..end]);
    folders.find(|folder| folder.rsplit('/').next().is_some_and(is_claims_folder))
}

/// A job's claim and its staging have its key in their names, and any former leader may still delete them.
fn is_beside_output(names: &[&str]) -> bool {
    names.iter().skip(1).any(|name| is_claims_folder(name))
}

/// A submitter's token has a random name.
fn is_token(name: &str) -> bool {
    name.starts_with(TOKEN_PREFIX)
}

/// An older beacon is what a coordinator leaves that is killed, and a live one soon writes the next.
fn is_beacon(names: &[&str]) -> bool {
    matches!(names, [name, Beacon::FOLDER, ..] if Owned::Beacons.has_file(name))
}

/// Returns whether the name has a random part, and only ever gets one content. The log says which of a job's files count, and
/// the retention removes the others.
fn is_single_use(names: &[&str]) -> bool {
    let name = names[0];
    let key = name.rsplit_once('.').and_then(|(_, key)| u64::from_str_radix(key, 16).ok());
    let is_jobs = |depth: usize| {
        let path = Vec::from_iter(names[..depth].iter().rev().copied()).join("/");
        !path.starts_with("code/") && Owned::Job { key: key.unwrap_or_default() }.has_file(&path)
    };
    (1..=names.len().min(3)).any(is_jobs)
}

#[cfg(test)]
mod tests {
    use super::Remedy::{GiveUp, Repeat, Wait};
    use super::*;

    #[test]
    fn only_names_that_a_late_request_cannot_harm_are_sent_twice() {
        let hex = "0123456789abcdef";
        for (key, put, delete) in [
            (format!("s/coordinators/{hex}"), Repeat, Repeat),
            (format!("s/jobs/a/checkpoints/1-5/3-4.7.{hex}"), Repeat, Repeat),
            (format!("s/jobs/a/input-{hex}.lockstep"), Repeat, Repeat),
            (format!("s/jobs/a/code/lockstep-{hex}{hex}"), Repeat, Wait),
            (format!(".out.lockstep/claim-{hex}"), Wait, Repeat),
            (format!(".out.lockstep/staging-{hex}/success-{hex}"), GiveUp, Repeat),
            (format!(".out.lockstep/staging-{hex}/eraser-{hex}/eraser"), GiveUp, Repeat),
            (format!(".out.lockstep/staging-{hex}/1-0-0/part-00000.tsv"), GiveUp, Repeat),
            ("s/history/a/0000000001".to_owned(), Wait, Wait),
            ("s/identity".to_owned(), Wait, Wait),
            ("s/secret".to_owned(), Wait, Wait),
            (".out.lockstep-findings".to_owned(), Wait, Wait),
            ("graph/part-00000.parquet".to_owned(), Wait, Wait),
        ] {
            assert_eq!((for_put(&key), for_delete(&key)), (put, delete), "{key}");
        }
        assert_eq!(["s/log/00007", "secret", "log/_MARKER"].map(for_create), [Repeat, Repeat, Wait]);
        let copies = [".out.lockstep/staging-1/trial-2/out/copy", "out/_SUCCESS", "out/part-00000.tsv"];
        assert_eq!(copies.map(for_copy), [Repeat, Wait, Wait]);
    }
}
