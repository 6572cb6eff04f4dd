//! Looks at a job's input in a child process, the *inspector*.
//!
//! Invariant: a client or coordinator neither opens an input's files nor walks its folders itself. Whatever a file makes a decoder do, be it a stack
//! overflow, a huge allocation or an endless loop, ends only the inspector, and becomes an error for that one job.

mod disks;
mod living;
mod report;
mod watch;

use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

pub use self::living::end_inspectors;
pub(crate) use self::report::Finding;
use self::report::Report;
use lockstep_control::io::{Answer, Outcome};
use lockstep_formats::{Listing, find_files, input_bytes_read, missing_disk_of, with_strict_versions};
use lockstep_protocol::{Ids, InputFault, InputSpec, PinnedInput, abridged, channel};
use lockstep_store::{Error, Object};
use parking_lot::Mutex;
use rustix::process::{Signal, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};

use self::watch::{Fault, Limits};
use crate::own_program;

const REPORT_EVERY: Duration = Duration::from_secs(1);

/// In an outage, an inspector goes on trying for as long as that has lasted, up to this. So the first error is shown at
/// once, and a long outage does not cost a new process, and new connections, for each try.
const LONGEST_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(500);

static OUTAGES: Mutex<Vec<Outage>> = Mutex::new(Vec::new());

/// A question that has met nothing but passing errors.
struct Outage {
    question: Vec<u8>,
    began: Instant,
    last_tried: Instant,
}

/// The operations `ListInput`, `FindInput` and `CheckInput`, a client's [`declared_ids`], and whether a reader would accept the files
/// of a listing.
#[derive(Serialize, Deserialize)]
pub(crate) enum Question {
    List { input: InputSpec, ignore_fstab: bool, earlier: Vec<u8>, files: Option<NonZeroU32> },
    Find { input: InputSpec, ignore_fstab: bool },
    Check { listing: Vec<u8>, ignore_fstab: bool },
    Ids { input: InputSpec },
    Read { listing: Vec<u8> },
}

/// Gives the finding as the outcome of a machine's operation.
pub(crate) fn ask(question: Question, store_url: &str) -> Outcome {
    match examine(&question, store_url) {
        Finding::Listed { listing, pinned } => Ok(Answer::Input { listing: listing.into(), pinned }),
        Finding::Found(files) => Ok(Answer::Objects(files)),
        Finding::Unchanged | Finding::Ids(_) => Ok(Answer::Done),
        Finding::Corrupt(why) => Err(Error::Corrupt(why)),
        Finding::Lacking(why) | Finding::Denied(why) if !matches!(question, Question::Find { .. }) => {
            Ok(Answer::Denied(why))
        }
        Finding::Bad(why) | Finding::Lacking(why) | Finding::Denied(why) => Err(Error::refused(why)),
        Finding::Unavailable(why) | Finding::Unmounted(why) => Err(Error::unavailable(why)),
    }
}

/// Lockstep's own files are looked for in the store at `store_url`.
pub(crate) fn examine(question: &Question, store_url: &str) -> Finding {
    let mut command = own_program::command();
    command.arg("inspect");
    let encoded = channel::encode(question);
    let mut outages = OUTAGES.lock();
    outages.retain(|it| it.last_tried.elapsed() < LONGEST_TIMEOUT);
    let began = outages.extract_if(.., |it| it.question == encoded).last().map(|it| it.began);
    drop(outages);
    // A client waits for the files that are found, and asks again by itself.
    let timeout = began.filter(|_| !matches!(question, Question::Find { .. }));
    let timeout = timeout.map_or(Duration::ZERO, |began| LONGEST_TIMEOUT.min(began.elapsed()));
    let limits = Limits::usual(began.is_none() && !matches!(question, Question::Find { .. }));
    let finding = watch::run(command, channel::encode(&(question, timeout, store_url)), limits);
    if let Ok(Finding::Unavailable(_)) | Err(Fault::Passing(_)) = finding {
        let now = Instant::now();
        OUTAGES.lock().push(Outage { question: encoded, began: began.unwrap_or(now), last_tried: now });
    }
    match (finding, question) {
        (Ok(finding), _) => finding,
        // This is told from a refusal, which may come of a missing mount and is worth a second listing.
        (Err(Fault::Lasting(deed)), Question::List { input, .. }) => Finding::Corrupt(format!(
            "the process that lists the input {} and reads its first rows {deed}; a file there is damaged or was \
             made to do harm, or there are too many",
            input.edges
        )),
        // A job that has done all its work is not given up for what has appeared beside its input.
        (Err(Fault::Lasting(deed) | Fault::Passing(deed)), _) => {
            Finding::Unavailable(format!("the process that lists the input {deed}"))
        }
    }
}

/// Returns the kind of ids that the edges declare. If that cannot be seen, it gives numbers, and the listing says why.
pub fn declared_ids(input: &InputSpec, store_url: &str) -> Ids {
    match examine(&Question::Ids { input: input.clone() }, store_url) {
        Finding::Ids(ids) => ids,
        _ => Ids::Number,
    }
}

/// The body of an inspector. It answers the question on standard input.
pub fn inspect() -> io::Result<()> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    // If the machine runs out of memory, let it be this process that goes.
    let _not_allowed = fs::write("/proc/self/oom_score_adj", "1000");
    let (question, timeout, store_url): (Question, Duration, String) = channel::receive(io::stdin())?;
    lockstep_store::own_files::set_store(&store_url);
    let tell = |report| channel::send(io::stdout().lock(), &report);
    lockstep_store::start_thread("report", move || {
        while tell(Report::Read(input_bytes_read())).is_ok() {
            thread::sleep(REPORT_EVERY);
        }
        // The coordinator ended before the signal was asked for.
        std::process::exit(1)
    })?;
    let deadline = Instant::now() + timeout;
    let mut outcome = answer(&question);
    while matches!(outcome, Err(lockstep_formats::Error::Unavailable(_))) && Instant::now() < deadline {
        thread::sleep(RETRY_DELAY);
        outcome = answer(&question);
    }
    tell(Report::Done(outcome.unwrap_or_else(|error| match error {
        lockstep_formats::Error::Inaccessible { fault: InputFault::Denied, url, why }
            if !url.starts_with('/') =>
        {
            Finding::Denied(abridged(why))
        }
        lockstep_formats::Error::Inaccessible {
            fault: InputFault::Missing | InputFault::Denied,
            why,
            ..
        } => Finding::Lacking(abridged(why)),
        lockstep_formats::Error::BadInput(why)
        | lockstep_formats::Error::Inaccessible { why, .. }
        | lockstep_formats::Error::NoRoom { why, .. } => Finding::Bad(abridged(why)),
        lockstep_formats::Error::Unavailable(why) => Finding::Unavailable(abridged(why.text)),
    })))
}

fn answer(question: &Question) -> lockstep_formats::Result<Finding> {
    match question {
        Question::List { input, ignore_fstab, earlier, files } => {
            disks::while_mounted(input, *ignore_fstab, || list(input, earlier, *files))
        }
        Question::Find { input, ignore_fstab } => disks::while_mounted(input, *ignore_fstab, || {
            find_files(input).map(with_strict_versions).map(Finding::Found)
        }),
        Question::Ids { input } => lockstep_formats::declared_ids(input).map(Finding::Ids),
        Question::Read { listing } => {
            Listing::from_bytes(listing)?.check_any_read().map(|()| Finding::Unchanged)
        }
        Question::Check { listing, ignore_fstab } => match Listing::from_bytes(listing) {
            Ok(listing) => match listing.check_unchanged() {
                Err(lockstep_formats::Error::Inaccessible { ref url, .. })
                    if !ignore_fstab && let Some(why) = missing_disk_of(url) =>
                {
                    Ok(Finding::Unmounted(why))
                }
                outcome => outcome.map(|()| Finding::Unchanged),
            },
            Err(error) => Ok(Finding::Corrupt(error.to_string())),
        },
    }
}

/// Returns the URLs of the `count` files that have been in the input longest, if it has more. That is a guess at the files of a job
/// whose listing is gone, which the job's fingerprint must confirm.
fn oldest_files(input: &InputSpec, count: usize) -> Option<Vec<String>> {
    let mut files = find_files(input).ok().filter(|files| files.len() > count)?;
    // A file that is moved into a folder keeps its time of modification.
    let changed =
        |file: &Object| fs::symlink_metadata(&file.path).ok().map(|it| (it.ctime(), it.ctime_nsec()));
    files.sort_by_cached_key(|file| (changed(file), file.modified_unix_seconds));
    Some(files.into_iter().take(count).map(|file| file.path).collect())
}

fn list(input: &InputSpec, earlier: &[u8], files: Option<NonZeroU32>) -> lockstep_formats::Result<Finding> {
    let mut listing = Listing::list_again(input, earlier);
    if let Some(count) = files.filter(|_| earlier.is_empty()).map(|it| it.get() as usize)
        && !listing.as_ref().is_ok_and(|it| it.files().len() <= count)
        && let Some(urls) = oldest_files(input, count)
        && let Ok(guess) = Listing::list_only(input, urls)
        && guess.files().len() == count
    {
        listing = Ok(guess);
    }
    listing.map(|listing| Finding::Listed {
        listing: listing.to_bytes(),
        pinned: PinnedInput {
            files: lockstep_control::fingerprint_of(&with_strict_versions(listing.files())),
            estimated_edges: listing.estimated_edges(),
            prepared: listing.prepared_graph(),
            reading: listing.reading().into(),
            ..PinnedInput::default()
        },
    })
}
