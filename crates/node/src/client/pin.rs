//! Pins a job's input to the files that its submitter sees.

use std::time::{Duration, Instant};

use lockstep_control::io::Answer;
use lockstep_protocol::{Build, InputSpec, PinnedInput, SubmissionKey, SubmittedInput};
use lockstep_store::{Bytes, Error, Store, cluster};

use super::timeouts::CHANGE_TIMEOUT;
use crate::inspector::{self, Question};
use crate::slow_calls::announcing;

const RETRY_DELAY: Duration = Duration::from_millis(100);

/// What this machine has found, until that is in the store.
pub(super) struct Pin {
    input: SubmittedInput,
    /// The encoded listing, and its path in the store.
    listing: Option<(Bytes, String)>,
}

impl Pin {
    pub fn left_to_the_coordinator(ignore_fstab: bool) -> Pin {
        Pin { input: SubmittedInput::Unseen { ignore_fstab }, listing: None }
    }

    /// Lists the input. It fails only if a disk of this machine does not answer, since the coordinator's may hold other files.
    pub fn take(
        (folder, key): (&str, SubmissionKey),
        spec: &InputSpec,
        build: Build,
        ignore_fstab: bool,
    ) -> Result<Pin, Error> {
        let is_on_a_disk = lockstep_formats::urls_of(spec).iter().any(|url| url.starts_with('/'));
        let (began, mut has_refused, mut has_warned) = (Instant::now(), false, false);
        let why_unseen = loop {
            match inspector::ask(Question::List { input: spec.clone(), ignore_fstab }) {
                Ok(Answer::Input { listing, pinned }) => {
                    let input = SubmittedInput::Pinned(Box::new(PinnedInput { build, ..pinned }));
                    return Ok(Pin {
                        input,
                        listing: Some((listing, PinnedInput::listing_path(folder, key.0))),
                    });
                }
                Ok(Answer::Denied(why)) => break why,
                Ok(other) => unreachable!("a listing was answered with {other:?}"),
                Err(Error::Unavailable(why)) if !is_on_a_disk => break why,
                Err(outage @ Error::Unavailable(_)) if began.elapsed() > CHANGE_TIMEOUT => {
                    return Err(outage);
                }
                Err(Error::Unavailable(why)) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("{why}; trying again");
                    }
                    std::thread::sleep(RETRY_DELAY)
                }
                // The first reading may have been a misread.
                Err(Error::Refused(_)) if !std::mem::replace(&mut has_refused, true) => {}
                Err(error) => {
                    return Ok(Pin { input: SubmittedInput::Bad(error.to_string()), listing: None });
                }
            }
        };
        tracing::warn!("this machine cannot list the input, so the coordinator will: {why_unseen}");
        Ok(Pin::left_to_the_coordinator(ignore_fstab))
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
