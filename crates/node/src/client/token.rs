//! The token that a submitter leaves beside its output, so that the cluster writes into the very folder that it saw.
//!
//! A token is named by its submission's key. Part of that key is a hash of the mount point under which the token was left, so
//! that a later submitter can tell a folder that has been deleted from one whose disk is away.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, thread};

use lockstep_protocol::SubmissionKey;
use lockstep_store::outputs::{
    self, CLAIM_PREFIX, MOST_CLAIM_BYTES, MOST_NAMES, SUCCESS, check_outside, claims_folder,
};
use lockstep_store::{Bytes, Error, Place, Store, split_url};
use rustix::fs::Mode;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{host, mounts};

/// The bits of a key that depend on the mount point.
const MOUNT_BITS: u64 = (1 << 24) - 1;

/// How long a submitter waits for the cluster's claim, if that may have to take its token's place.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
const CLAIM_RECHECK: Duration = Duration::from_millis(10);

/// Draws the key of a submission with this output.
pub(super) fn draw_key(output_url: &str) -> SubmissionKey {
    key_under_present_mount(output_url, host::random())
}

fn key_under_present_mount(output_url: &str, random: u64) -> SubmissionKey {
    let points = mounts::mounted().into_iter().filter(|point| Path::new(output_url).starts_with(point));
    let (point, random) = (points.max().unwrap_or_default(), random & !MOUNT_BITS);
    SubmissionKey(random | xxh3_64_with_seed(point.as_os_str().as_encoded_bytes(), random) & MOUNT_BITS)
}

pub(super) struct Token {
    key: SubmissionKey,
    /// The folder above the output, and the output's name in it.
    parent: Store,
    output: String,
    /// The folders that were made for it, innermost first.
    made: Vec<PathBuf>,
}

impl Token {
    /// Makes the folder above the output, and leaves the token there. Returns `None` for a bucket, which needs none, unless the
    /// output `is_in_store`, whose backup may be on a disk.
    /// A user who may not write there is refused, since nothing else can show the cluster which folder is meant.
    pub fn leave(output_url: &str, is_in_store: bool, key: SubmissionKey) -> Result<Option<Token>, Error> {
        let Some((parent, output)) = split_url(output_url) else { return Ok(None) };
        if !output_url.starts_with('/') {
            if is_in_store {
                Store::open(&parent)?.put(&outputs::token(key.0), Bytes::new())?;
            }
            return Ok(None);
        }
        let made = Path::new(&parent).ancestors().take_while(|it| !it.exists()).map(Into::into).collect();
        let token = Token { key, parent: Store::open(&parent)?, output, made };
        Store::at(&Place::on_its_disk(&parent))?.check_in_place()?;
        // The token itself would be a change to an output that it lay in.
        check_outside("the output's folder", &parent)?;
        // The disk may go while the folder is being made, so the token counts only once it has been found on that disk.
        let put = token.parent.put(&outputs::token(key.0), Bytes::new());
        let Err(error) = put.and_then(|()| token.proven_parent().check_in_place()) else {
            return Ok(Some(token));
        };
        token.remove();
        let Error::Refused(why) = error else { return Err(error) };
        Err(Error::refused(format!(
            "whoever submits a job must be able to write to {parent}, the folder above its output, to mark it for the \
             cluster: {why}"
        )))
    }

    /// Takes back all that was made, for a submission that has certainly started no job. Folders that others use stay.
    pub fn remove(self) {
        fs::remove_file(self.path_of(&outputs::token(self.key.0))).ok();
        self.made.iter().for_each(|folder| _ = fs::remove_dir(folder));
    }

    /// Makes the token of an earlier submission again, whose job is still open, if that has been deleted with its claim.
    pub fn renew(&self, earlier: SubmissionKey) {
        let output = self.path_of(&self.output);
        let signs =
            [outputs::token(earlier.0), claims_folder(&self.output), format!("{}/{SUCCESS}", self.output)];
        if key_under_present_mount(&output.to_string_lossy(), earlier.0) == earlier
            && !signs.iter().any(|name| self.path_of(name).exists())
            && let Err(error) = self.proven_parent().put(&signs[0], Bytes::new())
        {
            tracing::warn!("cannot make the earlier job's token again: {error}");
        }
    }

    /// In a sticky folder, a cluster that runs as another user could never remove the token. The job's claim proves the
    /// folder just as well, so this removes the token once that claim is there.
    pub fn hand_over(self) {
        let (file, deadline) = (self.path_of(&outputs::token(self.key.0)), Instant::now() + CLAIM_TIMEOUT);
        let Ok(folder) = fs::metadata(self.parent.url()) else { return };
        while Mode::from_raw_mode(folder.mode()).contains(Mode::SVTX)
            && let Ok(token) = fs::metadata(&file)
            && Instant::now() < deadline
        {
            match self.claimant() {
                Some(user) if [0, folder.uid(), token.uid()].contains(&user) => return,
                Some(_) => return self.remove(),
                None => thread::sleep(CLAIM_RECHECK),
            }
        }
    }

    /// Returns the user who has claimed the output for this submission.
    fn claimant(&self) -> Option<u32> {
        let folder = claims_folder(&self.output);
        let is_own = |path: &String| {
            let claim = self.parent.peek(path, MOST_CLAIM_BYTES).unwrap_or_default();
            serde_json::from_slice::<serde_json::Value>(&claim)
                .is_ok_and(|it| it["submission"] == serde_json::json!(self.key))
        };
        let names = self.parent.sample_names(&folder, MOST_NAMES).ok()?;
        let claims = names.iter().filter(|name| name.starts_with(CLAIM_PREFIX));
        let claim = claims.map(|name| format!("{folder}/{name}")).find(is_own)?;
        fs::symlink_metadata(self.path_of(&claim)).ok().map(|it| it.uid())
    }

    fn proven_parent(&self) -> Store {
        self.parent.proving(&Place {
            tokens: vec![outputs::token(self.key.0)],
            ..Place::on_its_disk(self.parent.url())
        })
    }

    fn path_of(&self, name: &str) -> PathBuf {
        Path::new(self.parent.url()).join(name)
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown};

    use super::*;

    #[test]
    fn a_token_gives_way_to_its_jobs_claim_only_where_the_claimant_could_not_remove_it() {
        for (mode, is_stuck) in [(0o1777, true), (0o777, false)] {
            let (folder, submission) = (tempfile::tempdir().unwrap(), 7);
            fs::set_permissions(&folder, fs::Permissions::from_mode(mode)).unwrap();
            let token =
                Token::leave(&format!("{}/out", folder.path().display()), false, SubmissionKey(submission));
            let claim = folder.path().join(".out.lockstep/claim-0000000000000001");
            fs::create_dir(claim.parent().unwrap()).unwrap();
            fs::write(&claim, serde_json::json!({"submission": SubmissionKey(submission)}).to_string())
                .unwrap();
            // Only root can give a file away.
            let is_anothers = chown(&claim, Some(61_002), None).is_ok();
            token.unwrap().unwrap().hand_over();
            assert_eq!(!folder.path().join(outputs::token(submission)).exists(), is_stuck && is_anothers);
        }
    }
}
