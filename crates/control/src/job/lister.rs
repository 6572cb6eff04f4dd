//! Lists a job's input on the coordinator, if the submitter could not or its listing is of no use.
//!
//! Invariant: a listing that replaces another has the fingerprint that the log holds.

use std::num::NonZeroU32;
use std::time::Duration;

use lockstep_protocol::{InputSpec, PinnedInput};
use lockstep_store::{Bytes, Error};

use crate::io::{Answer, Io, Operation, Streak};
use crate::ledger::Fingerprint;
use crate::log;
use crate::opinion::read_or_give_up;
use crate::output::patience::TIMEOUT;

/// A listing that is refused is tried once more after this long, since it may have met a remount or a misread.
const SECOND_LISTING_DELAY: Duration = Duration::from_millis(250);

type Listed = (Bytes, PinnedInput);

pub(super) struct Lister<'a> {
    pub io: &'a Io,
    pub store_url: &'a str,
    pub input: &'a InputSpec,
    pub ignore_fstab: bool,
    /// Whether an input that cannot be proved gives [`Error::Changed`], for which its job is held. That takes a lasting cluster.
    pub may_hold: bool,
}

enum Failure {
    /// This machine lacks some of the files, or may not read them.
    Unseen(String),
    Bad(Error),
}

impl Lister<'_> {
    pub async fn list(&self) -> Result<Listed, Error> {
        self.list_twice(&Bytes::new(), 0).await.map_err(|failure| match failure {
            Failure::Unseen(why) => Error::refused(why),
            Failure::Bad(error) => error,
        })
    }

    /// Makes a listing in place of one that is of no use for this `cause`. It must have the same `files`. If the store has
    /// the `earlier` one, that tells which they are. Files that are missing are waited for, and only so long if the job `gives_up`.
    pub async fn list_again(
        &self,
        files: Fingerprint,
        earlier: Option<&str>,
        cause: &str,
        gives_up: bool,
    ) -> Result<Listed, Error> {
        let mut copies = Vec::new();
        for path in earlier.into_iter().flat_map(PinnedInput::copies_of) {
            copies.extend(read_listing(self.io, self.store_url, &path).await);
        }
        copies.dedup();
        loop {
            // Of two copies that differ, one is damaged.
            let outcome = self.await_files(files, &copies.pop().unwrap_or_default(), cause, gives_up).await;
            if outcome.is_ok() || copies.is_empty() {
                return outcome;
            }
        }
    }

    async fn await_files(
        &self,
        files: Fingerprint,
        earlier: &Bytes,
        cause: &str,
        gives_up: bool,
    ) -> Result<Listed, Error> {
        let refusal = |why: String| Error::refused(format!("{cause}, and cannot be made again: {why}"));
        let (mut retries, mut absence) = (self.io.retries(), Streak::default());
        loop {
            match self.list_twice(earlier, files.files).await {
                Ok((_, found))
                    if found.files != files && earlier.is_empty() && self.is_in_doubt(files).await =>
                {
                    return Err(Error::Changed(format!(
                        "{cause}, and the input has gained files that cannot be told from the job's own"
                    )));
                }
                Ok(listed) => return check_same(listed.1.files, files, cause).map(|()| listed),
                Err(Failure::Bad(error)) => return Err(refusal(error.to_string())),
                Err(Failure::Unseen(why)) if absence.exceeds(self.io, gives_up, TIMEOUT) => {
                    return Err(refusal(why));
                }
                Err(Failure::Unseen(why)) => {
                    retries
                        .after(&Error::unavailable(format!("waiting to list the input again: {why}")))
                        .await
                }
            }
        }
    }

    /// Without the earlier names, the listing has only guessed which files are the job's, if there are more now.
    async fn is_in_doubt(&self, files: Fingerprint) -> bool {
        let find =
            Operation::FindInput { input: Box::new(self.input.clone()), ignore_fstab: self.ignore_fstab };
        let found = || self.io.persist(|| self.io.start(find.clone()));
        self.may_hold && matches!(found().await, Ok(Answer::Objects(all)) if all.len() as u64 > files.files)
    }

    async fn list_twice(&self, earlier: &Bytes, least_files: u64) -> Result<Listed, Failure> {
        match self.list_once(earlier, least_files).await {
            Err(Failure::Unseen(_) | Failure::Bad(Error::Refused(_))) => {
                // The input may have vanished with the store's mount, and is then back once the store answers.
                self.io.sleep(SECOND_LISTING_DELAY).await;
                self.io.persist(|| self.io.store(self.store_url).head(&log::path(0))).await.ok();
                self.list_once(earlier, least_files).await
            }
            outcome => outcome,
        }
    }

    async fn list_once(&self, earlier: &Bytes, least_files: u64) -> Result<Listed, Failure> {
        let Lister { io, input, ignore_fstab, .. } = *self;
        let files = least_files.try_into().ok().and_then(NonZeroU32::new);
        let list = Operation::ListInput {
            input: input.clone().into(),
            ignore_fstab,
            earlier: earlier.clone(),
            files,
        };
        let (found, outcome) = match io.persist(|| io.start(list.clone())).await {
            Ok(Answer::Input { listing, pinned }) => (pinned.files.files, Ok((listing, pinned))),
            Ok(Answer::Denied(why)) => return Err(Failure::Unseen(why)),
            Ok(other) => panic!("the driver answered a listing with {other:?}"),
            // The files may be refused only because some are missing, as parts with a gap are.
            Err(refusal @ Error::Refused(_)) if least_files > 0 => {
                let find = Operation::FindInput { input: Box::new(input.clone()), ignore_fstab };
                match io.persist(|| io.start(find.clone())).await {
                    Ok(Answer::Objects(files)) => (files.len() as u64, Err(refusal)),
                    _ => return Err(Failure::Unseen(refusal.to_string())),
                }
            }
            Err(error) => return Err(Failure::Bad(error)),
        };
        if found < least_files {
            return Err(Failure::Unseen(format!("only {found} of its {least_files} files are there")));
        }
        outcome.map_err(Failure::Bad)
    }
}

/// Reads one copy of a listing.
pub(super) async fn read_listing(io: &Io, store_url: &str, path: &str) -> Result<Bytes, Error> {
    let store = io.store(store_url);
    read_or_give_up(io, || store.get(path)).await
}

pub(super) fn check_same(found: Fingerprint, pinned: Fingerprint, cause: &str) -> Result<(), Error> {
    let changed = || Error::refused(format!("{cause}, and the input has changed since the job listed it"));
    (found == pinned).then_some(()).ok_or_else(changed)
}
