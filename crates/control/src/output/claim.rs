//! At most one job at a time, of any cluster, holds an output folder.
//!
//! A job writes its claim and then lists the claims, and wins only if it finds no other. Of two that
//! race, the one that writes last is sure to see the other's, so both cannot win.
//!
//! The same holds for a folder and one inside it. After writing its claim, the inner job looks for claims
//! on the folders above, and the outer job finds the inner claim when it checks that its folder is empty.
//!
//! An earlier job's parts may still wait in its staging if somebody removed its claim by hand, or on S3 as uploads if
//! somebody deleted their records. The winner does away with those before it finds the folder empty, so that no
//! zombie can publish one afterwards. A copy that cannot be recalled is announced beside the claims, and nobody wins meanwhile.

use std::cell::{Cell, OnceCell};
use std::time::Duration;

use lockstep_protocol::JobKey;
use lockstep_store::Error;
use lockstep_store::outputs::{ANNOUNCEMENT_PREFIX, CLAIM_PREFIX, STAGING_PREFIX};

use super::retry::each;
pub(crate) use super::rivals::{Claim, release};
use super::rivals::{check_not_nested, check_unclaimed, check_unrivalled};
use super::uploads::{self, OpenUploads};
use super::{Output, keys, legacy, lost_commit};
use crate::Tick;
use crate::io::Io;
use crate::log::{read_beacons, read_ledger};

/// A standby takes its turn within this many failure timeouts.
const STANDBY_TIMEOUTS: u32 = 12;

const READ_ONLY_TIMEOUT: Duration = Duration::from_secs(10);

/// A disk that has just taken a write of a new job is not read-only by design, so the job gives it a moment.
#[derive(Default)]
pub(crate) struct ReadOnlySpell {
    deadline: OnceCell<Tick>,
}

impl ReadOnlySpell {
    /// Makes an outage of such a refusal, until it has lasted too long.
    pub fn excuse(&self, io: &Io, error: Error) -> Error {
        let may_pass =
            error.is_read_only() && io.now() < *self.deadline.get_or_init(|| io.now() + READ_ONLY_TIMEOUT);
        if may_pass { Error::unavailable(error) } else { error }
    }
}

/// Says whether the folder could be claimed now, so that a doomed submission can be refused.
pub(crate) async fn validate(io: Io, output: Output) -> Result<(), Error> {
    check_not_nested(&io, &output).await?;
    output.check_folder(&io).await?;
    check_unclaimed(&io, &output).await?;
    check_unannounced(&io, &output).await?;
    output.check_empty(&io).await
}

/// A loser leaves its claim in place until its failure is in the log. It may be a deposed coordinator,
/// whose successor has won with the same claim.
pub(crate) async fn acquire(
    io: Io,
    output: Output,
    key: JobKey,
    claim: Claim,
    legacy_files: Vec<String>,
    failure_timeout: Duration,
) -> Result<(), Error> {
    let turn_ends = OnceCell::new();
    let is_turn_over =
        || io.now() >= *turn_ends.get_or_init(|| io.now() + failure_timeout * STANDBY_TIMEOUTS);
    let has_written = Cell::new(false);
    let try_once = || async {
        output.check_folder(&io).await?;
        // The claim itself would be a change to a finished output that it lay in.
        check_not_nested(&io, &output).await?;
        match claim.write(&io, &output, key).await {
            // The mount may be read-only on this machine alone, and an obstacle makes a standby try.
            Err(error) if error.is_read_only() => {
                let why = format!("on the leading coordinator's machine, {error}");
                let may_pass = !is_turn_over() && has_standby(&io, &claim.store).await;
                return Err(if may_pass { Error::unavailable(why) } else { Error::refused(why) });
            }
            written => written?,
        }
        has_written.set(true);
        legacy::withdraw(&io, &output, key, &legacy_files, async || check_unstarted(&io, key, &claim).await)
            .await?;
        win(&io, &output, key, &claim).await
    };
    let spell = ReadOnlySpell::default();
    io.persist(|| async {
        try_once().await.map_err(|it| if has_written.get() { spell.excuse(&io, it) } else { it })
    })
    .await
}

/// Goes on from the writing of the claim. Returns an outage if that must be done again.
async fn win(io: &Io, output: &Output, key: JobKey, claim: &Claim) -> Result<(), Error> {
    check_unrivalled(io, output, key).await?;
    check_not_nested(io, output).await?;
    let clear = async {
        delete_unclaimed_staging(io, output, key).await?;
        abort_orphans(io, output, key, claim).await?;
        uploads::dismiss_witnesses(io, output).await;
        check_unannounced(io, output).await?;
        // Only now is it certain that no earlier holder is still publishing.
        output.check_empty(io).await
    };
    // A job that has published parts has won before, in entries that the log has lost.
    if let Err(refusal) = clear.await {
        lost_commit::find(io, output, key).await.ok_or(refusal)?;
    }
    persist_within(io, output, (CLAIM_PREFIX, key), || output.make_staging(io, key)).await?;
    let rehearsal = rehearse(io, output, key).await;
    let fault = rehearsal.as_ref().err().map(Error::fault).unwrap_or_default();
    let trouble = match rehearsal {
        Ok(true) => return Ok(()),
        Ok(false) => {
            delete_misnamed(io, output, key).await?;
            "its storage does not list files under that name; choose another".to_owned()
        }
        Err(outage @ Error::Unavailable(_)) => return Err(outage),
        Err(error) => {
            format!("{error}; a disk must have hard links, and a bucket must allow copies and deletions")
        }
    };
    Err(Error::Refused(fault.told_as(format!("the output {} cannot be published: {trouble}", output.url))))
}

/// Refuses while a bucket may still finish an earlier job's copy into the output.
async fn check_unannounced(io: &Io, output: &Output) -> Result<(), Error> {
    if output.is_on_a_disk() {
        return Ok(());
    }
    let names = io.persist(|| output.companions(io)).await?;
    if !names.iter().any(|name| name.starts_with(ANNOUNCEMENT_PREFIX)) {
        return Ok(());
    }
    Err(Error::refused(format!(
        "the output {} may still get a file of an earlier job, since the bucket has not answered its copy; choose \
         another folder, or once you are sure that the bucket has finished or dropped that request, remove {}*",
        output.url,
        output.url_of(&format!("{}/{ANNOUNCEMENT_PREFIX}", output.claims()))
    )))
}

/// Some servers store a backslash as a slash. The job's own files can then be deleted only by the names that they were given.
async fn delete_misnamed(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let Some((parent, _)) = lockstep_store::split_url(&output.url).filter(|_| output.url.contains('\\'))
    else {
        return Ok(());
    };
    let [parent, staging, claim] =
        [parent, output.staging(key), output.claim(key)].map(|it| it.replace('\\', "/"));
    let store = io.store(&parent);
    io.persist(|| store.delete_folder(&staging)).await?;
    io.persist(|| store.delete(&claim)).await.map(drop)
}

/// Outlasts the outages of a call that needs the job's claim or its staging folder, as `prefix` says. If that has been removed
/// from the right disk, waiting cannot help, so this returns the outage.
async fn persist_within<T, F>(
    io: &Io,
    output: &Output,
    (prefix, key): (&str, JobKey),
    call: impl Fn() -> F,
) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let try_once = || async {
        let outcome = call().await;
        let is_removed = outcome.is_err()
            && output.is_on_a_disk()
            && !keys(&output.companions(io).await?, prefix).contains(&key);
        if is_removed { Ok(outcome) } else { outcome.map(Ok) }
    };
    io.persist(try_once).await?
}

async fn has_standby(io: &Io, store_url: &str) -> bool {
    read_beacons(io, store_url).await.is_ok_and(|all| all.iter().any(|it| it.term.is_none() && !it.has_left))
}

/// Tries in the staging folder what the commit will need, so that no work is done for an output that cannot take it.
/// Returns whether a listing has shown the trial copy.
async fn rehearse(io: &Io, output: &Output, key: JobKey) -> Result<bool, Error> {
    let staging = output.staging_store(io, key);
    let original = format!("trial-{:016x}", io.nonce());
    // Some servers change certain names, or keep them for themselves, so the copy goes to a namesake of the output.
    let folder = format!("trial-{:016x}/{}", io.nonce(), output.name);
    let copy = format!("{folder}/copy");
    let own = (STAGING_PREFIX, key);
    persist_within(io, output, own, || staging.put(&original, Vec::new())).await?;
    persist_within(io, output, own, || staging.publish(&original, copy.clone())).await?;
    let is_listed =
        persist_within(io, output, own, || staging.list(&folder)).await?.iter().any(|file| file.path == copy);
    persist_within(io, output, own, || async {
        let [first, second] = [&original, &copy].map(|name| staging.delete(name));
        first.await.and(second.await)
    })
    .await?;
    Ok(is_listed)
}

/// A job's claim comes before its staging and outlasts it. So a staging folder that is listed before the claims show no
/// rival has lost its claim, and that stays true however late the deletion arrives.
async fn delete_unclaimed_staging(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let (store, names) = (output.parent(io), io.persist(|| output.companions(io)).await?);
    for other in keys(&names, STAGING_PREFIX).into_iter().filter(|other| *other != key) {
        check_unrivalled(io, output, key).await?;
        output.check_empty(io).await?;
        io.persist(|| store.delete_folder(&output.staging(other))).await?;
    }
    Ok(())
}

/// Aborts the uploads of parts that a zombie of an earlier job could complete.
///
/// The caller may sleep at any point, so it lists first, and then proves that no job needs what it has listed. An id
/// is never used again, so the proof holds however late an abort arrives.
async fn abort_orphans(io: &Io, output: &Output, key: JobKey, claim: &Claim) -> Result<(), Error> {
    let Some(open) = OpenUploads::list(io, output).await? else { return Ok(()) };
    // Another job that needs them has a claim, either beside this folder or inside it.
    check_unrivalled(io, output, key).await?;
    output.check_empty(io).await?;
    let (uploads, store) = (open.of_jobs(output)?, output.parent(io));
    if uploads.is_empty() {
        return Ok(());
    }
    // This job has no uploads until its start is in the log.
    check_unstarted(io, key, claim).await?;
    tracing::info!("aborting {} uploads that an earlier job left in {}", uploads.len(), output.url);
    io.persist(|| each(&uploads, |upload| store.abort_upload(upload))).await
}

async fn check_unstarted(io: &Io, key: JobKey, claim: &Claim) -> Result<(), Error> {
    let ledger = io.persist(|| read_ledger(io, &claim.store)).await?;
    match ledger.jobs.get(&claim.job).is_some_and(|job| job.key == key && job.start.is_none()) {
        true => Ok(()),
        false => Err(Error::refused(format!("another coordinator has started job {}", claim.job))),
    }
}
