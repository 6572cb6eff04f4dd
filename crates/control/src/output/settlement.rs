//! Bringing an output to the state that its job's end demands: the whole answer of a job that is done, and no file of any other.
//! Only the parts that a reader may have seen under a marker outlast a failure.
//!
//! Every step may be repeated at any time, also by a zombie, and after a later job has taken the folder. A job that cannot
//! finish them ends as *unsettled*, and leaders then [pursue] them until the job expires. So does one whose bucket may
//! still get a late copy or a zombie's write, since nothing bounds the time of those.
//!
//! A job that stops in an adopted copy of a store leaves its token, by which the original can claim the folder again. Whatever
//! is staged after that may be the original's.
//!
//! Invariant: a file is removed only if the eraser was staged first, no other job had a claim after that, and the file was
//! then proven to be this job's. A job that claims the folder later deletes that staging before it publishes anything.

use std::time::Duration;

use lockstep_protocol::JobState;
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::proof::{is_copy_of, unless_vanished, vanished};
use super::provenance::{is_late, is_marker_of};
use super::rivals::release;
use super::{Output, eraser, legacy, published_name};
use crate::io::Io;
use crate::ledger::Remains;

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(5 * 60);

/// The pause between two tries is the time since the first, divided by this.
const PAUSE_DIVISOR: u32 = 16;

pub(crate) struct Settlement {
    io: Io,
    output: Output,
    remains: Remains,
}

impl Settlement {
    pub fn new(io: &Io, remains: Remains) -> Settlement {
        Settlement { io: io.clone(), output: Output::left_by(&remains), remains }
    }

    pub fn output(&self) -> &Output {
        &self.output
    }

    /// Whether a copy that the server has begun may yet put a file in the output that does not belong there.
    pub fn expects_late_files(&self) -> bool {
        let Remains { state, commit, retracted_files, .. } = &self.remains;
        let is_given_up = *state != JobState::Done && commit.as_ref().is_some_and(|it| it.has_origins());
        !self.output.is_on_a_disk() && (is_given_up || !retracted_files.is_empty())
    }

    /// Whether files may yet appear in the output or beside it. A bucket takes the writes of a worker that was left behind.
    pub fn expects_more(&self) -> bool {
        let Remains { may_have_zombies, may_go_on_elsewhere, .. } = self.remains;
        self.expects_late_files() || (may_have_zombies && !may_go_on_elsewhere && !self.output.is_on_a_disk())
    }

    /// Tries ever more rarely, until nothing is left and nothing can come. A new leader takes all unsettled jobs up at once,
    /// so each begins the more slowly the more `newer` ones there are.
    pub async fn pursue(self, newer: u32) {
        let since = self.io.now();
        loop {
            let pause = (self.io.now() - since) / PAUSE_DIVISOR + SHORTEST_PAUSE * newer / PAUSE_DIVISOR;
            self.io.sleep(pause.clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
            if self.withdraw().await.is_ok() && self.release().await.is_ok() && !self.expects_more() {
                return;
            }
        }
    }

    pub async fn release(&self) -> Result<(), Error> {
        let Remains { key, submission, may_go_on_elsewhere, .. } = self.remains;
        release(&self.io, &self.output, key, (!may_go_on_elsewhere).then_some(submission)).await
    }

    /// Fences the job's commits, and removes their files that must not stay, until a listing shows none. Returns the files
    /// that are left while the folder is still the job's.
    pub async fn withdraw(&self) -> Result<Vec<Object>, Error> {
        let Settlement { io, output, remains } = self;
        legacy::withdraw(io, output, remains.key, &remains.legacy_files, async || Ok(())).await?;
        if !self.expects_late_files() && (remains.state == JobState::Done || remains.commit.is_none()) {
            return Ok(Vec::new());
        }
        let (store, staging) = (output.parent(io), output.staging(remains.key));
        loop {
            store.delete_folder(&staging).await?;
            let is_claimed = output.is_claimed_by(io, remains.key).await?;
            let (due, others) = self.sort_files(is_claimed).await?;
            if due.is_empty() {
                return Ok(if is_claimed { others } else { Vec::new() });
            }
            if is_claimed {
                output.make_staging(io, remains.key).await?;
            }
            let folder = eraser::stage_unlogged(io, output, remains.key).await?;
            let (due, _) = self.sort_files(output.is_claimed_by(io, remains.key).await?).await?;
            match eraser::erase(io, output, remains.key, &folder, &due).await {
                // Another coordinator is doing the same, and has deleted the eraser.
                Err(Error::NotFound(why)) => return Err(Error::unavailable(why)),
                outcome => outcome?,
            }
            tracing::info!("removed {} files that a job had published in {}", due.len(), output.url);
        }
    }

    /// Returns the files in the output that must go, and the others.
    async fn sort_files(&self, is_claimed: bool) -> Result<(Vec<Object>, Vec<Object>), Error> {
        let (output, mut due, mut others) = (&self.output, Vec::new(), Vec::new());
        for file in output.visible_files(&self.io).await? {
            match unless_vanished(self.is_due(&file, is_claimed).await)? {
                Some(true) => due.push(file),
                Some(false) => others.push(file),
                None => return Err(vanished(output, &output.path_of(&file.path))),
            }
        }
        Ok((due, others))
    }

    /// Without its claim, a job goes only by what no other job's file can have. One that has failed then leaves the parts of
    /// its last commit too, since it may have been done in entries that the log has lost.
    async fn is_due(&self, file: &Object, is_claimed: bool) -> Result<bool, Error> {
        let Settlement { io, output, remains: Remains { state, commit, replaced_markers, .. } } = self;
        let part = commit.iter().flat_map(|it| &it.parts).find(|it| published_name(&it.path) == file.path);
        let found = Object { path: output.path_of(&file.path), ..file.clone() };
        let is_part = match part.filter(|part| part.origin.is_some()) {
            Some(part) => is_copy_of(io, output, &found, part).await?,
            None => false,
        };
        match (state, commit) {
            (JobState::Done, _) if is_part || file.path == SUCCESS => return Ok(false),
            _ if is_part && self.remains.leaves_parts => return Ok(false),
            _ if is_part => {
                return Ok(is_claimed || (*state == JobState::Cancelled && !output.is_on_a_disk()));
            }
            (_, Some(commit))
                if file.path == SUCCESS
                    && (is_claimed || commit.has_origins())
                    && is_marker_of(io, output, file, commit, replaced_markers).await? =>
            {
                return Ok(true);
            }
            _ => {}
        }
        is_late(io, output, file, &self.remains.retracted_files).await
    }
}
