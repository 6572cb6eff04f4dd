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
//! sleeper can publish one afterwards.

use std::cell::{Cell, OnceCell};
use std::collections::BTreeSet;
use std::time::Duration;

use lockstep_protocol::{Beacon, JobId, JobKey, OutputFormat};
use lockstep_store::Error;
use lockstep_store::outputs::{CLAIM_PREFIX, STAGING_PREFIX, SUCCESS, if_readable, inside_finished};
use serde::{Deserialize, Serialize};

use super::commit::{PATIENCE, outlast};
use super::retraction::each;
use super::{Output, claim_name, keys, lost_commit, receipt, witnesses};
use crate::Tick;
use crate::coordinator::Config;
use crate::io::{Io, Operation, ProcessName};
use crate::ledger::{Fingerprint, JobRecord, Landmark};
use crate::log::foreign::{self, Fate};
use crate::log::{self, read_ledger};

/// When racers see each other, the one with the lowest key waits this long for the others to give up.
const RACE_PATIENCE: Duration = Duration::from_secs(2);
const RACE_RECHECK: Duration = Duration::from_millis(100);

/// How long a claimant's store may be down before its claim is taken to stand.
const CLAIMANT_PATIENCE: Duration = Duration::from_secs(75);

/// An operator writes this in place of a claim whose cluster is gone, and the next job then releases it.
const ABANDONED: &str = "abandoned";

/// A standby takes its turn within this many failure timeouts.
const STANDBY_TIMEOUTS: u32 = 12;

const READ_ONLY_PATIENCE: Duration = Duration::from_secs(10);

const STAGING_RECHECK: Duration = Duration::from_secs(2);

const MOST_CLAIM_BYTES: u64 = 16 << 10;

/// Stored as JSON, for whoever finds one and wonders.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    pub job: JobId,
    pub store: String,
    /// The process that runs a cluster which does not outlive it.
    pub lasts_as_long_as: Option<ProcessName>,
}

impl Claim {
    pub fn new(config: &Config, job: &JobId) -> Claim {
        Claim {
            job: job.clone(),
            store: config.store_url.clone(),
            lasts_as_long_as: config.ephemeral.clone(),
        }
    }

    /// A claim vouches for its disk, so none may get into a bare mount point. On a disk its folder is therefore made
    /// by way of the landmark, and the write itself makes none.
    async fn write(
        &self,
        io: &Io,
        output: &Output,
        key: JobKey,
        landmark: Option<Landmark>,
    ) -> Result<(), Error> {
        let content = serde_json::to_vec(self).expect("a claim is plain data");
        if !output.url.starts_with('/') {
            return io.store(&output.parent_url).put(&output.claim(key), content).await.map(drop);
        }
        io.start(Operation::MakeClaimsFolder { url: output.url.clone(), landmark }).await?;
        io.store(&output.url_of(&output.claims())).put(&claim_name(key), content).await.map(drop)
    }
}

/// What a job that has started needs in order to keep its output.
pub(crate) struct Tenure {
    pub output: Output,
    pub key: JobKey,
    claim: Claim,
    /// The identity of the folder in which the output was claimed.
    parent: String,
    /// Of the files that the job reads.
    pub(super) input: Fingerprint,
    retracted_files: BTreeSet<String>,
}

impl Tenure {
    pub fn of(config: &Config, record: &JobRecord, output: &Output) -> Tenure {
        let (claim, parent) = (Claim::new(config, &record.id), record.started().output_parent.clone());
        Tenure {
            output: output.clone(),
            key: record.key,
            claim,
            parent,
            input: record.started().input,
            retracted_files: record.retracted_files.clone(),
        }
    }

    /// Whether the output's file of this name is from a commit that has been taken back. Deleting its source stops no copy
    /// that a server has begun, so it may have come at any time since. A link is never late, and on a disk another's file may
    /// have the time of a retracted part.
    pub(super) async fn is_late(&self, io: &Io, name: &str) -> Result<bool, Error> {
        if self.retracted_files.is_empty() || self.output.url.starts_with('/') {
            return Ok(false);
        }
        let output = &self.output;
        let look = || async {
            let trace = match name {
                SUCCESS => receipt::read(io, output).await.map(|label| label.map(|(marker, _)| marker)),
                _ => io.store(&output.parent_url).origin(&format!("{}/{name}", output.name)).await,
            };
            match trace {
                Err(Error::NotFound(_)) => Ok(false),
                trace => Ok(trace?.is_some_and(|it| self.retracted_files.contains(&it))),
            }
        };
        outlast(io, output, look).await
    }

    /// Refuses unless the output is empty, or has only late files, which the retraction of the next commit removes.
    pub(super) async fn check_empty(&self, io: &Io) -> Result<(), Error> {
        let outcome = self.output.check_empty(io).await;
        if outcome.is_ok() || self.retracted_files.is_empty() {
            return outcome;
        }
        self.output.check_folder(io).await?;
        for file in io.persist(|| self.output.files(io)).await? {
            if !self.is_late(io, &file.path).await? {
                return outcome;
            }
        }
        Ok(())
    }

    pub(super) async fn has_claim(&self, io: &Io) -> Result<bool, Error> {
        Ok(keys(&self.output.companions(io).await?, CLAIM_PREFIX).contains(&self.key))
    }

    /// Whether the output's disk is certainly there, so that whatever is missing from it has been deleted.
    pub(super) async fn is_in_sight(&self, io: &Io) -> Result<bool, Error> {
        self.landmark().is_in_sight(io).await
    }

    fn landmark(&self) -> Landmark {
        Landmark { url: self.output.parent_url.clone(), identity: self.parent.clone() }
    }

    /// Claims the output again, unless the log shows that the job is past needing it.
    pub(super) async fn renew(&self, io: &Io) -> Result<(), Error> {
        let Tenure { output, key, claim, .. } = self;
        check_unrivalled(io, output, *key).await?;
        check_not_nested(io, output).await?;
        // The listing makes an NFS client forget that it once found an entry absent.
        io.store(&claim.store).list(log::FOLDER).await?;
        let ledger = read_ledger(io, &claim.store).await?;
        if !ledger.jobs.get(&claim.job).is_some_and(|job| job.key == *key && job.may_compute()) {
            return Err(Error::Unavailable(format!("another coordinator has ended job {}", claim.job)));
        }
        tracing::warn!("the claim on {} has gone; claiming it again", output.url);
        claim.write(io, output, *key, Some(self.landmark())).await?;
        check_unrivalled(io, output, *key).await?;
        output.make_staging(io, *key).await
    }
}

/// A disk that has just taken a write of a new job is not read-only by design, so the job gives it a moment.
#[derive(Default)]
pub(crate) struct ReadOnlySpell {
    deadline: OnceCell<Tick>,
}

impl ReadOnlySpell {
    /// Makes an outage of such a refusal, until it has lasted too long.
    pub fn excuse(&self, io: &Io, error: Error) -> Error {
        let may_pass =
            error.is_read_only() && io.now() < *self.deadline.get_or_init(|| io.now() + READ_ONLY_PATIENCE);
        if may_pass { Error::Unavailable(error.to_string()) } else { error }
    }
}

struct Rival {
    key: JobKey,
    holder: String,
    /// Whether the log that its claim names lacks it, so that nobody could cancel it there.
    is_unrecorded: bool,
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
        let advice = match self.is_unrecorded {
            true => {
                "that store has no record of that job, as after a restore or if it was emptied. Choose another folder, \
                 or unless the job is of another cluster whose store has the same name"
            }
            false => {
                "wait for that job, cancel it, or choose another folder. If its cluster is gone for good"
            }
        };
        Error::Refused(format!("the output {} {trouble} by {}; {advice}, {remedy}", output.url, self.holder))
    }
}

/// Says whether the folder could be claimed now, so that a doomed submission can be refused.
pub(crate) async fn vet(io: Io, output: Output) -> Result<(), Error> {
    check_not_nested(&io, &output).await?;
    output.check_folder(&io).await?;
    match first_rival(&io, &output, None).await? {
        Some(rival) => Err(rival.refusal(&output, &output)),
        None => output.check_empty(&io).await,
    }
}

/// Waits for the disk that the output of a queued job was on when it was submitted, and gives the landmark if that has
/// shown it. The job's claim or its staging folder vouches for any disk. A refusal is left for the claim to report.
pub(crate) async fn await_disk<'a>(
    io: &Io,
    output: &Output,
    key: JobKey,
    landmark: Option<&'a Landmark>,
) -> Option<&'a Landmark> {
    let landmark = landmark?;
    let look = || async {
        if landmark.is_in_sight(io).await? {
            return Ok(landmark.into());
        }
        let names = output.companions(io).await?;
        let is_vouched_for = [CLAIM_PREFIX, STAGING_PREFIX].iter().any(|it| keys(&names, it).contains(&key));
        if is_vouched_for { Ok(None) } else { Err(output.out_of_sight(key)) }
    };
    let look_behind_a_lock = || async {
        match look().await {
            Err(Error::Refused(_)) if output.is_behind_a_locked_point(io, Some(landmark)).await => {
                Err(output.out_of_sight(key))
            }
            outcome => outcome,
        }
    };
    io.persist(look_behind_a_lock).await.ok()?
}

/// A loser leaves its claim in place until its failure is in the log. It may be a deposed coordinator,
/// whose successor has won with the same claim. A winner gives the identity of the folder above the output.
pub(crate) async fn acquire(
    io: Io,
    output: Output,
    key: JobKey,
    claim: Claim,
    landmark: Option<Landmark>,
    failure_timeout: Duration,
) -> Result<String, Error> {
    let turn_ends = OnceCell::new();
    let is_turn_over =
        || io.now() >= *turn_ends.get_or_init(|| io.now() + failure_timeout * STANDBY_TIMEOUTS);
    let has_written = Cell::new(false);
    // A disk may be unmounted at any step, above all for the very error that holds that step up. So each try begins with the disk.
    let try_once = || async {
        let seen = await_disk(&io, &output, key, landmark.as_ref()).await;
        let has_lost_disk = || async {
            match seen {
                Some(landmark) => io.persist(|| landmark.is_in_sight(&io)).await == Ok(false),
                None => false,
            }
        };
        // The claim itself would be a change to a finished output that it lay in.
        check_not_nested(&io, &output).await?;
        output.check_folder(&io).await?;
        if has_lost_disk().await {
            return Err(output.out_of_sight(key));
        }
        let written = claim.write(&io, &output, key, landmark.clone()).await;
        if has_lost_disk().await {
            // The bare mount point may have a folder of claims from an earlier use, and a claim there would vouch for it.
            let store = io.store(&output.parent_url);
            io.persist(|| store.delete(&output.claim(key))).await?;
            store.remove_folder_if_empty(&output.claims()).await.ok();
            return Err(output.out_of_sight(key));
        }
        match written {
            // The mount may be read-only on this machine alone, and an obstacle makes a standby try.
            Err(error) if error.is_read_only() => {
                let why = format!("on the leading coordinator's machine, {error}");
                let may_pass = !is_turn_over() && has_standby(&io, &claim.store).await;
                return Err(if may_pass { Error::Unavailable(why) } else { Error::Refused(why) });
            }
            written => written?,
        }
        has_written.set(true);
        let outcome = win(&io, &output, key, &claim).await;
        if has_lost_disk().await { Err(output.out_of_sight(key)) } else { outcome }
    };
    let spell = ReadOnlySpell::default();
    io.persist(|| async {
        match try_once().await {
            Err(Error::Refused(_))
                if landmark.is_some() && output.is_behind_a_locked_point(&io, landmark.as_ref()).await =>
            {
                Err(output.out_of_sight(key))
            }
            outcome => outcome.map_err(|it| if has_written.get() { spell.excuse(&io, it) } else { it }),
        }
    })
    .await
}

/// Goes on from the writing of the claim. Gives an outage if that must be done again.
async fn win(io: &Io, output: &Output, key: JobKey, claim: &Claim) -> Result<String, Error> {
    check_unrivalled(io, output, key).await?;
    check_not_nested(io, output).await?;
    let clear = async {
        delete_unclaimed_staging(io, output, key).await?;
        abort_orphans(io, output, key, claim).await?;
        witnesses::dismiss(io, output).await;
        // Only now is it certain that no earlier holder is still publishing.
        output.check_empty(io).await
    };
    // A job that has published parts has won before, in entries that the log has lost.
    if let Err(refusal) = clear.await {
        lost_commit::find(io, output, key).await.ok_or(refusal)?;
    }
    let make_staging = || async {
        let Err(error) = output.try_to_make_staging(io, key).await else { return Ok(Ok(())) };
        let is_unclaimed =
            output.url.starts_with('/') && !keys(&output.companions(io).await?, CLAIM_PREFIX).contains(&key);
        if is_unclaimed { Ok(Err(error)) } else { Err(error) }
    };
    io.persist(make_staging).await??;
    let trouble = match rehearse(io, output, key).await {
        // A folder that lacks the claim lies in the bare point of a mount that has just vanished.
        Ok(true) => match io.persist(|| output.identify_parent(io, Some(output.claim(key)))).await {
            Err(Error::NotFound(_)) => return Err(output.out_of_sight(key)),
            identity => return identity,
        },
        Ok(false) => "its storage does not list files under that name; choose another".to_owned(),
        Err(error) => {
            format!("{error}; a disk must have hard links, and a bucket must allow copies and deletions")
        }
    };
    Err(Error::Refused(format!("the output {} cannot be published: {trouble}", output.url)))
}

async fn has_standby(io: &Io, store_url: &str) -> bool {
    let store = io.store(store_url);
    for object in store.list(Beacon::FOLDER).await.unwrap_or_default() {
        let beacon = store.get(&object.path).await.ok().and_then(|bytes| Beacon::decode(&bytes));
        if beacon.is_some_and(|it| it.term.is_none() && !it.has_left) {
            return true;
        }
    }
    false
}

/// Tries in the staging folder what the commit will need, so that no work is done for an output that cannot take it.
/// Gives whether a listing has shown the trial copy.
async fn rehearse(io: &Io, output: &Output, key: JobKey) -> Result<bool, Error> {
    let staging = io.store(&output.staging_url(key));
    let original = format!("trial-{:016x}", io.nonce());
    // Some servers change certain names, or keep them for themselves, so the copy goes to a namesake of the output.
    let folder = format!("trial-{:016x}/{}", io.nonce(), output.name);
    let copy = format!("{folder}/copy");
    io.persist(|| staging.put(&original, Vec::new())).await?;
    io.persist(|| staging.publish(&original, copy.clone())).await?;
    let is_listed = io.persist(|| staging.list(&folder)).await?.iter().any(|file| file.path == copy);
    io.persist(|| async {
        let [first, second] = [&original, &copy].map(|name| staging.delete(name));
        first.await.and(second.await)
    })
    .await?;
    Ok(is_listed)
}

/// Makes the staging folder again whenever somebody has deleted it. The claim beside it shows that its disk is there.
/// It ends only if the claim has gone too, and the output cannot be claimed again.
pub(crate) async fn keep_staging(io: Io, tenure: Tenure) -> Error {
    let mut read_only_since = None;
    loop {
        io.sleep(STAGING_RECHECK).await;
        let Ok(has_claim) = tenure.has_claim(&io).await else { continue };
        if has_claim {
            read_only_since = None;
            tenure.output.make_staging(&io, tenure.key).await.ok();
        } else if let Err(refusal @ Error::Refused(_)) = reclaim(&io, &tenure).await
            && (!refusal.is_read_only() || io.now() > *read_only_since.get_or_insert(io.now()) + PATIENCE)
        {
            return refusal;
        }
    }
}

/// A job has no claim if somebody has removed it, or if it has ended once and the store has been put
/// back to a time before that. It only seems so while a mount is away, and to a leader that has been deposed.
async fn reclaim(io: &Io, tenure: &Tenure) -> Result<(), Error> {
    if !tenure.is_in_sight(io).await? {
        return Ok(());
    }
    check_unrivalled(io, &tenure.output, tenure.key).await?;
    tenure.check_empty(io).await?;
    tenure.renew(io).await
}

/// Refuses if somebody has removed this job's claim, and another job has taken the folder since.
pub(super) async fn check_still_held(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    if keys(&outlast(io, output, || output.companions(io)).await?, CLAIM_PREFIX).contains(&key) {
        return Ok(());
    }
    check_unrivalled(io, output, key).await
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

/// A job's claim comes before its staging and outlasts it. So a staging folder that is listed before the claims show no
/// rival has lost its claim, and that stays true however late the deletion arrives.
async fn delete_unclaimed_staging(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let (store, names) = (io.store(&output.parent_url), io.persist(|| output.companions(io)).await?);
    for other in keys(&names, STAGING_PREFIX).into_iter().filter(|other| *other != key) {
        check_unrivalled(io, output, key).await?;
        output.check_empty(io).await?;
        io.persist(|| store.delete_folder(&output.staging(other))).await?;
    }
    Ok(())
}

/// Whether a job gives a part this name.
fn is_part(name: &str) -> bool {
    let Some((number, extension)) = name.strip_prefix("part-").and_then(|it| it.split_once('.')) else {
        return false;
    };
    let formats = [OutputFormat::Parquet, OutputFormat::Tsv, OutputFormat::Csv];
    number.parse::<u32>().is_ok_and(|it| format!("{it:05}") == number)
        && formats.iter().any(|it| it.extension() == extension)
}

/// Aborts the uploads of parts that a sleeper of an earlier job could complete. Any other upload that is named like a part
/// may be an earlier job's or another program's, and stays. One of another name means that the folder is in use.
///
/// The caller may sleep at any point, so it lists first, and then proves that no job needs what it has listed. An id
/// is never used again, so the proof holds however late an abort arrives.
async fn abort_orphans(io: &Io, output: &Output, key: JobKey, claim: &Claim) -> Result<(), Error> {
    let store = io.store(&output.parent_url);
    let mut uploads = io.persist(|| store.list_uploads(&output.name)).await.map_err(|error| {
        Error::Refused(format!("{error}; an output on S3 needs s3:ListBucketMultipartUploads"))
    })?;
    let subjects = uploads.iter().filter_map(|upload| witnesses::subject(output, upload));
    let witnessed = BTreeSet::from_iter(subjects.map(str::to_owned));
    // Readers skip hidden names, such as the staging of an earlier job inside this folder, and the folder's own marker.
    uploads.retain(|upload| upload.path != output.name && !upload.path[output.name.len()..].contains("/."));
    if uploads.is_empty() {
        return Ok(());
    }
    // Another job that needs them has a claim, either beside this folder or inside it.
    check_unrivalled(io, output, key).await?;
    output.check_empty(io).await?;
    if let Some(upload) = uploads.iter().find(|upload| !is_part(&upload.path[output.name.len() + 1..])) {
        return Err(Error::Refused(format!(
            "the output {} is in use: {} is being uploaded; choose another folder, or abort the multipart upload \
             {} if nothing needs it",
            output.url,
            output.url_of(&upload.path),
            upload.id
        )));
    }
    let (uploads, others): (Vec<_>, Vec<_>) = uploads.iter().partition(|it| witnessed.contains(&it.tag));
    if let Some(upload) = others.first() {
        let (count, url) = (others.len(), output.url_of(&upload.path));
        tracing::warn!(
            "leaving {count} incomplete uploads alone that may be another program's, such as {url}"
        );
    }
    if uploads.is_empty() {
        return Ok(());
    }
    // This job has no uploads until its start is in the log. The listing makes an NFS client forget that it
    // once found that entry absent.
    io.persist(|| io.store(&claim.store).list(log::FOLDER)).await?;
    let ledger = io.persist(|| read_ledger(io, &claim.store)).await?;
    if !ledger.jobs.get(&claim.job).is_some_and(|job| job.key == key && job.start.is_none()) {
        return Err(Error::Refused(format!("another coordinator has started job {}", claim.job)));
    }
    tracing::info!("aborting {} uploads that an earlier job left in {}", uploads.len(), output.url);
    io.persist(|| each(&uploads, |upload| store.abort_upload(upload))).await
}

/// Staging goes first, so that whoever gets the folder next finds no sleeper with anything to publish.
pub(crate) async fn release(io: &Io, output: &Output, key: JobKey) -> Result<(), Error> {
    let store = io.store(&output.parent_url);
    io.await_puts(&output.parent_url, &output.claims()).await;
    io.await_puts(&output.url, "").await;
    io.await_puts(&output.url_of(&output.claims()), "").await;
    io.await_puts(&output.staging_url(key), "").await;
    io.persist(|| store.delete_folder(&output.staging(key))).await?;
    witnesses::dismiss(io, output).await;
    io.persist(|| store.delete(&output.claim(key))).await?;
    // An empty directory that stays behind is untidy but harmless.
    store.remove_folder_if_empty(&output.claims()).await.ok();
    Ok(())
}

/// Refuses an output that lies in a claimed or a finished one. A job releases its claim only after it has
/// published its marker, so looking for the claims first cannot miss both.
async fn check_not_nested(io: &Io, output: &Output) -> Result<(), Error> {
    let outers = output.outer_folders();
    for (outer, names) in outers.iter().zip(ask_each(io, &outers, |outer| outer.companions(io)).await?) {
        // These folders may be strangers', so nothing is deleted there, and all their claims share one deadline.
        let deadline = io.now() + CLAIMANT_PATIENCE;
        for key in keys(&names.unwrap_or_default(), CLAIM_PREFIX) {
            if let Standing::Live(rival) = judge(io, outer, key, deadline).await? {
                return Err(rival.refusal(output, outer));
            }
        }
    }
    let get_marker =
        |outer: &Output| io.store(&outer.parent_url).peek(&format!("{}/{SUCCESS}", outer.name), 0);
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
    let names = io.persist(|| output.companions(io)).await?;
    for key in keys(&names, CLAIM_PREFIX).into_iter().filter(|key| Some(*key) != own) {
        match judge(io, output, key, io.now() + CLAIMANT_PATIENCE).await? {
            Standing::Live(rival) => return Ok(Some(rival)),
            Standing::Stale => {
                tracing::info!("breaking the stale claim {}", output.url_of(&output.claim(key)));
                release(io, output, key).await?;
            }
            Standing::Gone => {}
        }
    }
    Ok(None)
}

enum Standing {
    Live(Rival),
    /// Every ground for this is for ever, so it does no harm to act on it much later.
    Stale,
    Gone,
}

async fn judge(io: &Io, output: &Output, key: JobKey, deadline: Tick) -> Result<Standing, Error> {
    let store = io.store(&output.parent_url);
    let claim = match io.persist(|| store.peek(&output.claim(key), MOST_CLAIM_BYTES)).await {
        Err(Error::NotFound(_)) => return Ok(Standing::Gone),
        Ok(content) if content.trim_ascii() == ABANDONED.as_bytes() => return Ok(Standing::Stale),
        content => serde_json::from_slice::<Claim>(&content?).ok(),
    };
    let (holder, fate) = match claim {
        Some(claim) => (
            format!("job {} of the cluster at {}", claim.job, claim.store),
            fate_of(io, key, &claim, deadline).await,
        ),
        None => ("an unknown job".to_owned(), Fate::MayBeOpen),
    };
    Ok(match fate {
        Fate::Ended => Standing::Stale,
        fate => Standing::Live(Rival { key, holder, is_unrecorded: fate == Fate::Unrecorded }),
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
