//! Looks in the store for the files that members report, before they are logged.
//!
//! A restore of the store from a backup wipes the files that were saved since, while the members that saved them may
//! live on and report them.
//!
//! Invariant: the log names only files that this leader has seen in the store.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::SavedFile;
use lockstep_store::Error;
use rustc_hash::FxHashSet;

use crate::Tick;
use crate::io::{Io, Task};

/// A look that takes longer than this is worth telling users about.
const SLOW_LOOK: Duration = Duration::from_secs(2);
const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
const MOST_READS_AT_ONCE: usize = 32;

/// Each path, and whether it is in the store.
pub(crate) type Findings = Vec<(String, bool)>;

/// It serves one attempt. No path is written again once it has been reported, so a file that is missing stays so.
#[derive(Default)]
pub(crate) struct SavedFileCheck {
    found: FxHashSet<String>,
    look: Option<Task<Findings>>,
    began: Tick,
}

impl SavedFileCheck {
    /// Takes in the result of a look that has ended, and gives the paths that it has found missing.
    pub fn poll(&mut self) -> Vec<String> {
        let mut missing = Vec::new();
        for (path, is_there) in Task::take_result(&mut self.look).into_iter().flatten() {
            match is_there {
                true => _ = self.found.insert(path),
                false => missing.push(path),
            }
        }
        missing
    }

    /// Whether all these files have been seen. If not, it looks for them. It forgets them once it is asked about none.
    pub fn has_seen<'a>(
        &mut self,
        io: &Io,
        store_url: &str,
        files: impl Iterator<Item = &'a SavedFile>,
    ) -> bool {
        let mut files = files.peekable();
        if files.peek().is_none() {
            self.found.clear();
        }
        let mut unseen = files.map(|file| &file.path).filter(|path| !self.found.contains(*path)).peekable();
        let has_seen_all = unseen.peek().is_none();
        if !has_seen_all && self.look.is_none() {
            let (url, paths) = (store_url.to_owned(), unseen.cloned().collect());
            (self.look, self.began) = (Some(Task::start(io, |io| look(io, url, paths))), io.now());
        }
        has_seen_all
    }

    /// Why a look is not getting through.
    pub fn obstacle(&self, io: &Io) -> Option<String> {
        let look = self.look.as_ref()?;
        let cause =
            look.obstacle().or_else(|| (io.now() - self.began > SLOW_LOOK).then(|| "it is slow".into()))?;
        Some(format!("waiting to find the saved files in the store: {cause}"))
    }
}

/// A listing may be out of date, so a file is missing only if a later request for it says so too. It only saves such
/// requests, so one that fails or hangs holds up no recovery.
pub(crate) async fn look(io: Io, store_url: String, paths: Vec<String>) -> Findings {
    let store = io.store(&store_url);
    let mut listed = FxHashSet::default();
    for folder in BTreeSet::from_iter(paths.iter().filter_map(|path| Some(path.rsplit_once('/')?.0))) {
        let listing = io.within(LISTING_TIMEOUT, store.list(folder)).await;
        // A named pipe is listed as an empty file, and only a request for it shows that it is none.
        let files = listing.and_then(Result::ok).into_iter().flatten().filter(|it| it.bytes > 0);
        listed.extend(files.map(|it| it.path));
    }
    let (listed, unlisted): (Vec<_>, Vec<_>) = paths.into_iter().partition(|path| listed.contains(path));
    let heads = io.ask_each(&unlisted, MOST_READS_AT_ONCE, |path| store.head(path)).await;
    let are_there = heads.iter().map(|head| !matches!(head, Err(Error::NotFound(_))));
    listed.into_iter().map(|path| (path, true)).chain(unlisted.into_iter().zip(are_there)).collect()
}
