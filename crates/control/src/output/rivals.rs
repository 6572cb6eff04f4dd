//! The claims on a folder: which of them stand, and breaking those that are stale.

use std::time::Duration;

use lockstep_protocol::{JobId, JobKey, StoreId, SubmissionKey};
use lockstep_store::Error;
use lockstep_store::outputs::{CLAIM_PREFIX, MOST_CLAIM_BYTES, SUCCESS, if_readable, inside_finished, token};
use serde::{Deserialize, Serialize};

use super::{Output, keys, uploads};
use crate::Tick;
use crate::config::Config;
use crate::io::{Io, Operation, ProcessName};
use crate::ledger::JobRecord;
use crate::log::foreign::{self, Fate};

/// When racers see each other, the one with the lowest key waits this long for the others to give up.
const RACE_TIMEOUT: Duration = Duration::from_secs(2);
const RACE_RECHECK: Duration = Duration::from_millis(100);

/// How long a claimant's store may be down before its claim is taken to stand.
const CLAIMANT_TIMEOUT: Duration = Duration::from_secs(75);

/// An operator writes this in place of a claim whose cluster is gone, and the next job then releases it.
const ABANDONED: &str = "abandoned";

/// Stored as JSON, for whoever finds one and wonders.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub job: JobId,
    pub store: String,
    /// It tells that store from its adopted copies, whose jobs have the same keys. Earlier releases did not write it.
    pub store_id: Option<StoreId>,
    /// The process that runs a cluster which does not outlive it.
    pub lasts_as_long_as: Option<ProcessName>,
    /// It names the job's token, which goes with a stale claim. An adopted copy names none, since the original may need it.
    pub submission: Option<SubmissionKey>,
}

impl Claim {
    pub fn new(config: &Config, record: &JobRecord) -> Claim {
        Claim {
            job: record.id.clone(),
            store: config.store_url.clone(),
            store_id: Some(config.store_id),
            lasts_as_long_as: config.ephemeral.clone(),
            submission: (!record.is_shared()).then_some(record.submission),
        }
    }

    pub(super) async fn write(&self, io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
        let content = serde_json::to_vec(self).expect("a claim is plain data");
        output.parent(io).put(&output.claim(key), content).await.map(drop)
    }
}

struct Rival {
    key: JobKey,
    holder: String,
    /// What the log that its claim names says of it.
    fate: Fate,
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
        let advice = match self.fate {
            Fate::Copied => {
                "that store is an adopted copy here, and the original may still run the job. Choose another folder, or if the \
                 original is gone for good"
            }
            Fate::Unrecorded => {
                "that store has no record of that job, as after a restore or if it was emptied. Choose another folder, \
                 or unless the job is of another cluster whose store has the same name"
            }
            _ => "wait for that job, cancel it, or choose another folder. If its cluster is gone for good",
        };
        Error::refused(format!("the output {} {trouble} by {}; {advice}, {remedy}", output.url, self.holder))
    }
}

/// Refuses if another job holds the folder.
pub(super) async fn check_unclaimed(io: &Io, output: &Output) -> Result<(), Error> {
    first_rival(io, output, None).await?.map_or(Ok(()), |rival| Err(rival.refusal(output, output)))
}

/// Refuses if another job holds the folder, or has a better right to it than the job with this key.
pub(super) async fn check_unrivalled(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let deadline = io.now() + RACE_TIMEOUT;
    while let Some(rival) = first_rival(io, output, Some(key)).await? {
        if rival.key < key || io.now() >= deadline {
            return Err(rival.refusal(output, output));
        }
        io.sleep(RACE_RECHECK).await;
    }
    Ok(())
}

/// Refuses an output that lies in a claimed or a finished one. A job releases its claim only after it has
/// published its marker, so looking for the claims first cannot miss both.
pub(super) async fn check_not_nested(io: &Io, output: &Output) -> Result<(), Error> {
    let outers = output.outer_folders();
    // Our rights often end somewhere above the output, which is no error.
    for (outer, names) in outers.iter().zip(io.ask_each(&outers, usize::MAX, |it| it.companions(io)).await) {
        // These folders may be strangers', so nothing is deleted there, and all their claims share one deadline.
        let deadline = io.now() + CLAIMANT_TIMEOUT;
        for key in keys(&if_readable(names)?.unwrap_or_default(), CLAIM_PREFIX) {
            if let ClaimantLiveness::Live(rival) = judge(io, outer, key, deadline).await? {
                return Err(rival.refusal(output, outer));
            }
        }
    }
    let get_marker = |outer: &Output| outer.parent(io).peek(&outer.path_of(SUCCESS), 0);
    for (outer, marker) in outers.iter().zip(io.ask_each(&outers, usize::MAX, get_marker).await) {
        if if_readable(marker)?.is_some() {
            return Err(inside_finished(&format!("the output {}", output.url), &outer.url));
        }
    }
    Ok(())
}

/// The live claim with the lowest key, other than our own. Stale ones on the way are broken.
async fn first_rival(io: &Io, output: &Output, own: Option<JobKey>) -> Result<Option<Rival>, Error> {
    let names = io.persist(|| output.companions(io)).await?;
    for key in keys(&names, CLAIM_PREFIX).into_iter().filter(|key| Some(*key) != own) {
        match judge(io, output, key, io.now() + CLAIMANT_TIMEOUT).await? {
            ClaimantLiveness::Live(rival) => return Ok(Some(rival)),
            ClaimantLiveness::Stale(submission) => {
                tracing::info!("breaking the stale claim {}", output.url_of(&output.claim(key)));
                io.persist(|| release(io, output, key, submission)).await?;
            }
            ClaimantLiveness::Gone => {}
        }
    }
    Ok(None)
}

enum ClaimantLiveness {
    Live(Rival),
    /// Every ground for this is for ever, so it does no harm to act on it much later.
    Stale(Option<SubmissionKey>),
    Gone,
}

async fn judge(io: &Io, output: &Output, key: JobKey, deadline: Tick) -> Result<ClaimantLiveness, Error> {
    let store = output.parent(io);
    let claim = match io.persist(|| store.peek(&output.claim(key), MOST_CLAIM_BYTES)).await {
        Err(Error::NotFound(_)) => return Ok(ClaimantLiveness::Gone),
        Ok(content) if content.trim_ascii() == ABANDONED.as_bytes() => {
            return Ok(ClaimantLiveness::Stale(None));
        }
        content => serde_json::from_slice::<Claim>(&content?).ok(),
    };
    let (holder, fate) = match &claim {
        Some(claim) => (
            format!("job {} of the cluster at {}", claim.job, claim.store),
            fate_of(io, key, claim, deadline).await,
        ),
        None => ("an unknown job".to_owned(), Fate::MayBeOpen),
    };
    Ok(match fate {
        Fate::Ended => ClaimantLiveness::Stale(claim.and_then(|it| it.submission)),
        fate => ClaimantLiveness::Live(Rival { key, holder, fate }),
    })
}

async fn fate_of(io: &Io, key: JobKey, claim: &Claim, deadline: Tick) -> Fate {
    if let Some(process) = &claim.lasts_as_long_as
        && io.is_gone(Operation::ProbeProcess(process.clone())).await
    {
        return Fate::Ended;
    }
    let fate = foreign::fate_of(io, &claim.store, &claim.job, key);
    io.within(deadline - io.now(), fate).await.unwrap_or(Fate::MayBeOpen)
}

/// Deletes all that a job has beside its output. Staging goes first, so that whoever gets the folder next finds no zombie with
/// anything to publish.
///
/// Each of these names is the job's alone, so it may be deleted on any disk. But in a bare mount point a deletion succeeds and
/// does nothing, so the claim goes only once the staging is known to be gone from the right one. It waits out any outage but a
/// missing disk or token. An earlier release that has taken the tokens gives that too.
pub(crate) async fn release(
    io: &Io,
    output: &Output,
    key: JobKey,
    submission: Option<SubmissionKey>,
) -> Result<(), Error> {
    let (by_name, staging) = (output.by_name().parent(io), output.staging(key));
    io.await_puts(&output.parent.url, &output.claims()).await;
    io.await_puts(&output.staging_url(key), "").await;
    let delete_staging = || async {
        match output.parent(io).delete_folder(&staging).await {
            Err(outage) if outage.is_misplaced() => {
                by_name.delete_folder(&staging).await.ok();
                Ok(Err(outage))
            }
            outcome => outcome.map(Ok),
        }
    };
    io.persist(delete_staging).await??;
    // An earlier leader may be releasing the claim too, and take the tokens meanwhile.
    uploads::dismiss_witnesses(io, &output.by_name()).await;
    io.persist(|| by_name.delete(&output.claim(key))).await?;
    // An empty directory or a token that stays behind is untidy but harmless.
    by_name.remove_folder_if_empty(&output.claims()).await.ok();
    if let Some(submission) = submission.filter(|_| output.is_on_a_disk() || output.is_in_store) {
        io.persist(|| by_name.delete(&token(submission.0))).await.ok();
    }
    Ok(())
}
