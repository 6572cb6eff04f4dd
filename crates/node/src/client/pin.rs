//! Pins a job's input to the files that its submitter sees, and compares those with an earlier job's.
//!
//! A path on a disk means this machine's files and no others. Only a bucket's URL means the same everywhere, so only an input
//! that lies wholly in buckets may be left to the coordinator.

use std::time::{Duration, Instant};

use lockstep_control::fingerprint_of;
use lockstep_protocol::{Build, Fingerprint, InputSpec, PinnedInput, SubmissionKey, SubmittedInput};
use lockstep_store::{Bytes, Error, Store, cluster, fstab};

use super::submission::Comparison;
use super::timeouts::CHANGE_TIMEOUT;
use crate::inspector::{self, Finding, Question};
use crate::slow_calls::announcing;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// What this machine has found, until that is in the store.
pub(super) struct Pin {
    spec: InputSpec,
    input: SubmittedInput,
    /// The encoded listing, and its path in the store.
    listing: Option<(Bytes, String)>,
}

impl Pin {
    pub fn left_to_the_coordinator(spec: &InputSpec) -> Pin {
        Pin {
            spec: spec.clone(),
            input: SubmittedInput::Unseen { ignore_fstab: fstab::is_ignored() },
            listing: None,
        }
    }

    /// Finds the files and opens none, which is enough to compare them with those of a job that exists. Should the submission start
    /// a job after all, the coordinator lists them again.
    pub fn without_reading(store_url: &str, spec: &InputSpec, build: Build) -> Option<Pin> {
        let find = Question::Find { input: spec.clone(), ignore_fstab: fstab::is_ignored() };
        let Finding::Found(files) = inspector::examine(&find, store_url) else { return None };
        let pinned = PinnedInput { files: fingerprint_of(&files), build, ..PinnedInput::default() };
        let input = SubmittedInput::Pinned(Box::new(pinned));
        (!files.is_empty()).then(|| Pin { spec: spec.clone(), input, listing: None })
    }

    /// Lists the input. It fails only if a disk of this machine is missing or does not answer, since the coordinator's may hold other files.
    pub fn take(
        store_url: &str,
        (folder, key): (&str, SubmissionKey),
        spec: &InputSpec,
        build: Build,
    ) -> Result<Pin, Error> {
        let (began, mut has_refused, mut has_warned) = (Instant::now(), false, false);
        let (input, listing) = loop {
            match inspector::examine(
                &Question::List {
                    input: spec.clone(),
                    ignore_fstab: fstab::is_ignored(),
                    earlier: Vec::new(),
                    files: None,
                },
                store_url,
            ) {
                Finding::Listed { listing, pinned } => {
                    let input = SubmittedInput::Pinned(Box::new(PinnedInput { build, ..pinned }));
                    break (input, Some((listing.into(), PinnedInput::listing_path(folder, key.0))));
                }
                Finding::Denied(why) | Finding::Unavailable(why) if !is_on_a_disk(spec) => {
                    tracing::warn!("this machine cannot list the input, so the coordinator will: {why}");
                    return Ok(Pin::left_to_the_coordinator(spec));
                }
                Finding::Unmounted(why) => return Err(Error::refused(why)),
                Finding::Unavailable(why) if began.elapsed() > CHANGE_TIMEOUT => {
                    return Err(Error::unavailable(why));
                }
                Finding::Unavailable(why) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("{why}; trying again");
                    }
                }
                // The first reading may have met a remount or a misread.
                Finding::Bad(_) | Finding::Lacking(_) if !std::mem::replace(&mut has_refused, true) => {}
                Finding::Bad(why) | Finding::Corrupt(why) => break (SubmittedInput::Bad(why), None),
                Finding::Lacking(why) | Finding::Denied(why) => {
                    let why = format!("{why}. A job reads only files that its submitter sees");
                    break (SubmittedInput::Bad(why), None);
                }
                Finding::Found(_) | Finding::Ids(_) | Finding::Unchanged => {
                    unreachable!("these answer other questions")
                }
            }
            std::thread::sleep(RETRY_DELAY)
        };
        Ok(Pin { spec: spec.clone(), input, listing })
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.input, SubmittedInput::Bad(_))
    }

    /// Compares the input with the `earlier` files of the job that has the id. The leader is asked for its view only if this
    /// machine has none, or finds nothing on a disk that it may simply lack.
    pub fn compare(
        &self,
        store_url: &str,
        earlier: Option<Fingerprint>,
        ask_leader: impl FnOnce() -> Result<Fingerprint, String>,
    ) -> Comparison {
        if lockstep_formats::urls_of(&self.spec).is_empty() {
            return Comparison::Same;
        }
        let find = Question::Find { input: self.spec.clone(), ignore_fstab: fstab::is_ignored() };
        let found = match &self.input {
            SubmittedInput::Pinned(pinned) => Ok(pinned.files),
            SubmittedInput::Unseen { .. } => ask_leader(),
            SubmittedInput::Bad(why) => match inspector::examine(&find, store_url) {
                Finding::Found(files) if files.is_empty() && is_on_a_disk(&self.spec) => ask_leader(),
                Finding::Found(files) => Ok(fingerprint_of(&files)),
                _ => Err(why.clone()),
            },
        };
        match (found, earlier) {
            (Err(why), _) => Comparison::Unknown(why),
            (Ok(found), _) if found.files == 0 => Comparison::Gone,
            (Ok(_), None) => Comparison::Unknown("the log has no record of the job's files".to_owned()),
            (Ok(found), Some(earlier)) if found == earlier => Comparison::Same,
            _ => Comparison::Changed,
        }
    }

    /// Puts the listing in the store. If that fails, the coordinator makes it again and compares the fingerprints.
    pub fn store(&self, store: &Store) -> SubmittedInput {
        let (SubmittedInput::Pinned(pinned), Some((listing, path))) = (&self.input, &self.listing) else {
            return self.input.clone();
        };
        let store = cluster::in_use(store);
        let put =
            || PinnedInput::copies_of(path).iter().try_for_each(|path| store.put(path, listing.clone()));
        let stored = announcing(format!("the store {} to take the input's listing", store.url()), put);
        SubmittedInput::Pinned(Box::new(PinnedInput {
            listing: stored.ok().map(|()| path.clone()),
            ..*pinned.clone()
        }))
    }

    /// Removes the listing of a submission that has started no job. The cluster's retention removes what this leaves.
    pub fn discard(&self, store: &Store, folder: &str) {
        if let Some((_, path)) = &self.listing {
            let store = cluster::in_use(store);
            PinnedInput::copies_of(path).iter().for_each(|path| drop(store.delete(path)));
            store.remove_folder_if_empty(folder).ok();
        }
    }
}

fn is_on_a_disk(spec: &InputSpec) -> bool {
    lockstep_formats::urls_of(spec).iter().any(|url| url.starts_with('/'))
}
