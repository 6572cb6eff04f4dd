//! Looks in the store for the files that members report, before they are logged.
//!
//! A restore of the store from a backup wipes the files that were saved since, while the members that saved them may
//! live on and report them.
//!
//! Invariant: the log names only files that this leader has seen in the store.

use std::time::Duration;

use lockstep_protocol::SavedFile;
use rustc_hash::FxHashSet;

use crate::Tick;
use crate::io::{Io, Task};
use crate::opinion::look_for;

/// A look that takes longer than this is worth telling users about.
const SLOW_LOOK: Duration = Duration::from_secs(2);

/// It serves one attempt. No path is written again once it has been reported, so a file that is missing stays so.
#[derive(Default)]
pub(crate) struct SavedFileCheck {
    found: FxHashSet<String>,
    look: Option<Task<Vec<(String, bool)>>>,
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
            (self.look, self.began) = (Some(Task::start(io, |io| look_for(io, url, paths))), io.now());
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
