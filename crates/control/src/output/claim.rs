//! At most one job at a time, of any cluster, holds an output folder.
//!
//! A job writes its claim and then lists the claims, and wins only if it finds no other. Of two that
//! race, the one that writes last is sure to see the other's, so both cannot win.
//!
//! The same holds for a folder and one inside it. After writing its claim, the inner job looks for claims
//! on the folders above, and the outer job finds the inner claim when it checks that its folder is empty.
//!
//! On S3 an earlier job's parts may still wait as uploads, if somebody deleted their records by hand. The winner
//! aborts those before it finds the folder empty, so that no sleeper can complete one afterwards.

use std::time::Duration;

use lockstep_protocol::{JobId, JobKey};
use lockstep_store::Error;
use lockstep_store::outputs::{SUCCESS, if_readable, inside_finished};
use serde::{Deserialize, Serialize};

use super::Output;
use crate::io::{Io, Operation, ProcessName};
use crate::ledger::Stage;
use crate::log::{self, read_ledger};

/// When racers see each other, the one with the lowest key waits this long for the others to give up.
const RACE_PATIENCE: Duration = Duration::from_secs(2);
const RACE_RECHECK: Duration = Duration::from_millis(100);

/// How long a claimant's store may be down before its claim is taken to stand.
const CLAIMANT_PATIENCE: Duration = Duration::from_secs(75);

/// An operator writes this in place of a claim whose cluster is gone, and the next job then releases it.
const ABANDONED: &str = "abandoned";

const MOST_ABORTS_AT_ONCE: usize = 64;

/// Stored as JSON, for whoever finds one and wonders.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub job: JobId,
    pub store: String,
    /// The only coordinator of a cluster that does not outlive it.
    pub lasts_as_long_as: Option<ProcessName>,
}

struct Rival {
    key: JobKey,
    holder: String,
}

impl Rival {
    /// `claimed` is the folder that the rival holds: `output` itself, or one above it.
    fn refusal(&self, output: &Output, claimed: &Output) -> Error {
        let trouble = match output.url == claimed.url {
            true => "is in use: it is claimed".to_owned(),
            false => format!("lies in {}, which is claimed as an output", claimed.url),
        };
        // Removing the staging by hand would abort no upload, so its data would stay until a job uses that folder.
        let remedy = match claimed.url.starts_with("s3://") {
            true => {
                format!("overwrite {} with the word {ABANDONED}", claimed.url_of(&claimed.claim(self.key)))
            }
            false => format!("remove {}", claimed.url_of(&claimed.claims())),
        };
        Error::Refused(format!(
            "the output {} {trouble} by {}; wait for that job, cancel it, or choose another folder. If its \
             cluster is gone for good, {remedy}",
            output.url, self.holder
        ))
    }
}

/// Says whether the folder could be claimed now, so that a doomed submission can be refused.
pub(crate) async fn vet(io: Io, output: Output) -> Result<(), Error> {
    check_not_nested(&io, &output).await?;
    match first_rival(&io, &output, None).await? {
        Some(rival) => Err(rival.refusal(&output, &output)),
        None => output.check_empty(&io).await,
    }
}

/// A loser leaves its claim in place until its failure is in the log. It may be a deposed coordinator,
/// whose successor has won with the same claim.
pub(crate) async fn acquire(io: Io, output: Output, key: JobKey, claim: Claim) -> Result<(), Error> {
    let (store, path) = (io.store(&output.parent_url), output.claim(key));
    let content = serde_json::to_vec(&claim).expect("a claim is plain data");
    // The claim itself would be a change to a finished output that it lay in.
    check_not_nested(&io, &output).await?;
    io.persist(|| store.put(&path, content.clone())).await?;
    check_unrivalled(&io, &output, key).await?;
    check_not_nested(&io, &output).await?;
    abort_orphans(&io, &output, key, &claim).await?;
    // Only now is it certain that no earlier holder is still publishing.
    output.check_empty(&io).await
}

async fn check_unrivalled(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let deadline = io.now() + RACE_PATIENCE;
    while let Some(rival) = first_rival(io, output, Some(key)).await? {
        if rival.key < key || io.now() >= deadline {
            return Err(rival.refusal(output, output));
        }
        io.sleep(RACE_RECHECK).await;
    }
    Ok(())
}

/// Aborts the uploads of parts that earlier jobs have left in the folder.
///
/// The caller may sleep at any point, so it lists first, and then proves that no job needs what it has listed. An id
/// is never used again, so the proof holds however late an abort arrives.
async fn abort_orphans(io: &Io, output: &Output, key: JobKey, claim: &Claim) -> Result<(), Error> {
    let store = io.store(&output.parent_url);
    let mut uploads = io.persist(|| store.list_uploads(&output.name)).await.map_err(|error| {
        Error::Refused(format!("{error}; an output on S3 needs s3:ListBucketMultipartUploads"))
    })?;
    uploads.retain(|upload| upload.path.rsplit('/').next().is_some_and(|name| name.starts_with("part-")));
    if uploads.is_empty() {
        return Ok(());
    }
    // Another job that needs them has a claim, either beside this folder or inside it.
    check_unrivalled(io, output, key).await?;
    output.check_empty(io).await?;
    // This job has no uploads until its start is in the log. The listing makes an NFS client forget that it
    // once found that entry absent.
    io.persist(|| io.store(&claim.store).list(log::FOLDER)).await?;
    let ledger = io.persist(|| read_ledger(io, &claim.store)).await?;
    if !ledger.jobs.get(&claim.job).is_some_and(|job| job.key == key && job.start.is_none()) {
        return Err(Error::Refused(format!("another coordinator has started job {}", claim.job)));
    }
    tracing::info!("aborting {} uploads that an earlier job left in {}", uploads.len(), output.url);
    for batch in uploads.chunks(MOST_ABORTS_AT_ONCE) {
        let abort_all = || async {
            for abort in Vec::from_iter(batch.iter().map(|upload| store.abort_upload(upload))) {
                abort.await?;
            }
            Ok(())
        };
        io.persist(abort_all).await?;
    }
    Ok(())
}

/// Staging goes first, so that whoever gets the folder next finds no sleeper with anything to publish.
pub(crate) async fn release(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let store = io.store(&output.parent_url);
    io.await_puts(&output.parent_url, &output.claims()).await;
    io.persist(|| store.delete_folder(&output.staging(key))).await?;
    io.persist(|| store.delete(&output.claim(key))).await?;
    // An empty directory that stays behind is untidy but harmless.
    store.remove_folder_if_empty(&output.claims()).await.ok();
    Ok(())
}

/// Refuses an output that lies in a claimed or a finished one. A job releases its claim only after it has
/// published its marker, so looking for the claims first cannot miss both.
async fn check_not_nested(io: &Io, output: &Output) -> Result<(), Error> {
    let outers = output.outer_folders();
    let list_claims = |outer: &Output| io.store(&outer.parent_url).list(&outer.claims());
    for (outer, listing) in outers.iter().zip(ask_each(io, &outers, list_claims).await?) {
        if listing.is_some_and(|objects| !objects.is_empty())
            && let Some(rival) = first_rival(io, outer, None).await?
        {
            return Err(rival.refusal(output, outer));
        }
    }
    let get_marker = |outer: &Output| io.store(&outer.parent_url).get(&format!("{}/{SUCCESS}", outer.name));
    match outers.iter().zip(ask_each(io, &outers, get_marker).await?).find(|(_, marker)| marker.is_some()) {
        Some((outer, _)) => Err(inside_finished(&format!("the output {}", output.url), &outer.url)),
        None => Ok(()),
    }
}

/// Asks about all the folders at once. Our rights often end somewhere above the output, which is no error.
async fn ask_each<T, F>(
    io: &Io,
    folders: &[Output],
    ask: impl Fn(&Output) -> F,
) -> Result<Vec<Option<T>>, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    io.persist(|| async {
        let mut answers = Vec::new();
        for question in Vec::from_iter(folders.iter().map(&ask)) {
            answers.push(if_readable(question.await));
        }
        answers.into_iter().collect()
    })
    .await
}

/// The live claim with the lowest key, other than our own. Stale ones on the way are broken.
async fn first_rival(io: &Io, output: &Output, own: Option<JobKey>) -> Result<Option<Rival>, Error> {
    let store = io.store(&output.parent_url);
    for object in io.persist(|| store.list(&output.claims())).await? {
        let Some(key) = output.claimant(&object.path).filter(|key| Some(*key) != own) else { continue };
        let claim = match io.persist(|| store.get(&object.path)).await {
            Err(Error::NotFound(_)) => continue,
            Ok(content) if content.trim_ascii() == ABANDONED.as_bytes() => {
                tracing::info!("breaking an abandoned claim on {}", output.url);
                release(io, output, key).await?;
                continue;
            }
            content => serde_json::from_slice::<Claim>(&content?).ok(),
        };
        let holder = match claim {
            Some(claim) if is_stale(io, key, &claim).await => {
                tracing::info!("breaking the stale claim of job {} on {}", claim.job, output.url);
                release(io, output, key).await?;
                continue;
            }
            Some(claim) => format!("job {} of the cluster at {}", claim.job, claim.store),
            None => "an unknown job".to_owned(),
        };
        return Ok(Some(Rival { key, holder }));
    }
    Ok(None)
}

/// Both grounds are for ever, so it does no harm to act on the answer much later.
async fn is_stale(io: &Io, key: JobKey, claim: &Claim) -> bool {
    if let Some(process) = &claim.lasts_as_long_as
        && io.is_gone(Operation::ProbeProcess(process.clone())).await
    {
        return true;
    }
    let deadline = io.now() + CLAIMANT_PATIENCE;
    let read = || async {
        read_ledger(io, &claim.store).await.map_err(|error| match io.now() < deadline {
            true => error,
            false => Error::Refused(error.to_string()),
        })
    };
    io.persist(read).await.is_ok_and(|ledger| {
        ledger.jobs.get(&claim.job).is_some_and(|job| job.key == key && job.stage == Stage::Ended)
    })
}
