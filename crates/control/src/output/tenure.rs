//! Keeping a job's claim and staging folder, which somebody may delete while the job runs.

use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::JobKey;
use lockstep_store::outputs::SUCCESS;
use lockstep_store::{Error, Object};

use super::Output;
use super::patience::Patience;
use super::proof::unless_vanished;
use super::provenance::{is_late, is_marker_of};
use super::retry::outlast;
use super::rivals::{Claim, check_not_nested, check_unrivalled};
use crate::config::Config;
use crate::io::{Io, Streak};
use crate::ledger::{Commit, Fingerprint, JobRecord};
use crate::log::read_ledger;

const STAGING_RECHECK: Duration = Duration::from_secs(2);

/// Storage that has lost parts of so many outputs of one job will not keep the next.
pub(crate) const MOST_COMMITS: u32 = 5;

/// What a job that has started needs in order to keep its output.
pub(crate) struct Tenure {
    pub output: Output,
    pub key: JobKey,
    claim: Claim,
    /// The fingerprint of the files that the job reads.
    pub(super) input: Fingerprint,
    pub(super) retractions: u32,
    retracted_files: BTreeSet<String>,
    replaced_markers: Vec<String>,
}

impl Tenure {
    pub fn of(config: &Config, record: &JobRecord) -> Tenure {
        Tenure {
            output: Output::of(record),
            key: record.key,
            claim: Claim::new(config, record),
            input: record.started().input,
            retractions: record.retractions,
            retracted_files: record.retracted_files.clone(),
            replaced_markers: record.replaced_markers.clone(),
        }
    }

    pub(super) fn has_retracted(&self, commit: &Commit) -> bool {
        self.retracted_files.contains(&commit.marker)
    }

    pub fn with_patience(self, patience: &Patience) -> Tenure {
        Tenure { output: Output { patience: patience.clone(), ..self.output }, ..self }
    }

    /// Whether the job may not write its output again.
    pub fn is_last_commit(&self) -> bool {
        self.retractions + 1 >= MOST_COMMITS
    }

    pub fn expects_late_files(&self) -> bool {
        self.retractions > 0 && !self.output.is_on_a_disk()
    }

    /// Whether the log, as it is in the store now, has this job and says so of it.
    pub(super) async fn log_shows(&self, io: &Io, holds: fn(&JobRecord) -> bool) -> Result<bool, Error> {
        let ledger = read_ledger(io, &self.claim.store).await?;
        Ok(ledger.jobs.get(&self.claim.job).is_some_and(|job| job.key == self.key && holds(job)))
    }

    /// Whether this file of the output [is late](is_late).
    pub(super) async fn proves_late(&self, io: &Io, file: &Object) -> Result<bool, Error> {
        is_late(io, &self.output, file, &self.retracted_files).await
    }

    /// Like [`Tenure::proves_late`], but it outlasts errors. A file that has vanished is no obstacle, and so counts as late too.
    pub(super) async fn is_late(&self, io: &Io, file: &Object) -> Result<bool, Error> {
        if !self.expects_late_files() {
            return Ok(false);
        }
        let look = || async { unless_vanished(self.proves_late(io, file).await) };
        Ok(outlast(io, &self.output, look).await?.unwrap_or(true))
    }

    /// Whether the output's marker is still there, and is this commit's.
    pub(super) async fn owns_marker(&self, io: &Io, marker: &Object, commit: &Commit) -> Result<bool, Error> {
        let Tenure { output, replaced_markers, .. } = self;
        let look =
            || async { unless_vanished(is_marker_of(io, output, marker, commit, replaced_markers).await) };
        Ok(outlast(io, output, look).await? == Some(true))
    }

    /// Refuses unless the output is empty, or has only late files, which the retraction of the next commit removes.
    pub(super) async fn check_empty(&self, io: &Io) -> Result<(), Error> {
        let outcome = self.output.check_empty(io).await;
        if outcome.is_ok() || self.retracted_files.is_empty() {
            return outcome;
        }
        self.output.check_folder(io).await?;
        for file in io.persist(|| self.output.files(io)).await? {
            if !self.is_late(io, &file).await? {
                return outcome;
            }
        }
        Ok(())
    }

    /// Refuses if somebody has removed this job's claim, and another job has taken the folder since.
    pub(super) async fn check_still_held(&self, io: &Io) -> Result<(), Error> {
        if outlast(io, &self.output, || self.output.is_claimed_by(io, self.key)).await? {
            return Ok(());
        }
        check_unrivalled(io, &self.output, self.key).await
    }

    /// Claims the output again, unless the log shows that the job is past needing it.
    async fn renew(&self, io: &Io) -> Result<(), Error> {
        let Tenure { output, key, claim, .. } = self;
        check_unrivalled(io, output, *key).await?;
        check_not_nested(io, output).await?;
        if !self.log_shows(io, JobRecord::may_compute).await? {
            return Err(Error::unavailable(format!("another coordinator has ended job {}", claim.job)));
        }
        tracing::warn!("the claim on {} has gone; claiming it again", output.url);
        claim.write(io, output, *key).await?;
        check_unrivalled(io, output, *key).await?;
        output.make_staging(io, *key).await
    }

    /// Makes the claim and the staging folder again whenever somebody has deleted them. It ends only if the claim has gone,
    /// and the output cannot be claimed again.
    pub async fn keep(self, io: Io) -> Error {
        let mut read_only = Streak::default();
        loop {
            io.sleep(STAGING_RECHECK).await;
            let look = || async {
                match self.output.is_claimed_by(&io, self.key).await {
                    // Only these outages are retried here, and so shown. The members' own words say more of any other.
                    Err(outage) if outage.is_misplaced() => Err(outage),
                    outcome => Ok(outcome.ok()),
                }
            };
            let Ok(Some(has_claim)) = io.persist(look).await else { continue };
            if has_claim {
                read_only = Streak::default();
                self.output.make_staging(&io, self.key).await.ok();
            } else if let Err(refusal @ Error::Refused(_)) = self.reclaim(&io).await
                && (!refusal.is_read_only() || self.output.patience.runs_out(&io, &mut read_only, true))
            {
                return refusal;
            }
        }
    }

    async fn reclaim(&self, io: &Io) -> Result<(), Error> {
        check_unrivalled(io, &self.output, self.key).await?;
        self.check_empty(io).await?;
        self.renew(io).await
    }

    /// Tries a step of a committed job until it has an outcome. The claim and the staging folder may be among what was lost, so
    /// before each try it makes them again.
    pub(super) async fn in_staging<T, F>(&self, io: &Io, step: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<Result<T, Error>, Error>>,
    {
        let output = &self.output;
        let try_once = || async {
            if !output.is_claimed_by(io, self.key).await? {
                let files = output.visible_files(io).await?;
                if files.iter().any(|file| file.path == SUCCESS) {
                    return Ok(Err(output.intrusion(&output.path_of(SUCCESS))));
                }
                match self.renew(io).await {
                    // A job that has claimed the folder meanwhile gives it up only if it finds our parts there.
                    Err(refusal @ Error::Refused(_)) if files.is_empty() => return Ok(Err(refusal)),
                    renewal => renewal?,
                }
            }
            output.make_staging(io, self.key).await?;
            step().await
        };
        outlast(io, output, try_once).await?
    }
}
