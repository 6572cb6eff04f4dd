//! Second opinions on files: whether one that another machine has found fault with is sound, bad or unknown on this one.
//!
//! One machine's cache, mount or memory can make a sound file look bad. So no file is given up on one machine's word. The leader
//! looks at what its members complain of, and a worker looks at what the leader doubts. Both do so by [`inspect`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lockstep_protocol::{InputQuestion, Opinion, SegmentName, StorageFault};
use lockstep_store::{Error, split_url};
use rustc_hash::FxHashSet;

use crate::io::{Answer, Io, Operation, Streak, Task};
use crate::output::retry::LOSS_TIMEOUT;

/// A segment that has not been read whole within this time is unknown.
const READING_TIMEOUT: Duration = Duration::from_secs(60);

const LISTING_TIMEOUT: Duration = Duration::from_secs(10);
const MOST_READS_AT_ONCE: usize = 32;

/// What an opinion is asked on. Paths are within the store.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    /// A checkpoint's segment and its path. It is bad if it is missing or fails a checksum.
    Segment(SegmentName, String),
    /// The files of a checkpoint or of a saved graph. They are bad if one is missing.
    Saved(Vec<String>),
    /// A program's code. It has only one copy, and is also bad if it lies on a bad sector.
    Code(String),
    /// The URL of an input file, or of a prepared graph's folder. It is bad while it cannot be found.
    InputFile(String),
    /// A job's whole input. It is bad if a file has another version than was listed.
    Input(InputQuestion),
}

pub(crate) async fn inspect(io: Io, store_url: String, subject: Subject) -> Opinion {
    let store = io.store(&store_url);
    let sound_if = |is_sound| if is_sound { Opinion::Sound } else { Opinion::Bad };
    match subject {
        Subject::Segment(name, path) => {
            let verify = || store.verify_bundle(&path, name.to_string());
            match io.within(READING_TIMEOUT, io.persist(verify)).await {
                Some(Ok(_)) => Opinion::Sound,
                Some(Err(Error::Corrupt(_) | Error::NotFound(_))) => Opinion::Bad,
                _ => Opinion::Unknown,
            }
        }
        Subject::Saved(paths) => sound_if(look_for(io, store_url, paths).await.iter().all(|it| it.1)),
        Subject::Code(path) => {
            sound_if(!matches!(read_or_give_up(&io, || store.checksum(&path)).await, Err(Error::NotFound(_))))
        }
        Subject::InputFile(url) => {
            let Some((folder, name)) = split_url(&url) else { return Opinion::Unknown };
            let folder = io.store(&folder);
            sound_if(
                folder.head(&name).await.is_ok()
                    || folder.sample_names(&name, 1).await.is_ok_and(|names| !names.is_empty()),
            )
        }
        Subject::Input(InputQuestion { listing, ignore_fstab, .. }) => {
            let Ok(listing) = io.persist(|| store.get(&listing)).await else { return Opinion::Unknown };
            let check = || io.start(Operation::CheckInput { listing: listing.clone(), ignore_fstab });
            match io.persist(check).await {
                Ok(Answer::Done) => Opinion::Sound,
                Err(Error::Refused(_)) => Opinion::Bad,
                _ => Opinion::Unknown,
            }
        }
    }
}

/// It looks at one subject at a time, and at each only once.
#[derive(Default)]
pub(crate) struct Inspector {
    opinions: BTreeMap<Subject, Opinion>,
    looking: Option<Task<(Subject, Opinion)>>,
}

impl Inspector {
    /// Returns `None` until the subject has had its turn.
    pub fn ask(&mut self, io: &Io, store_url: &str, subject: Subject) -> Option<Opinion> {
        self.opinions.extend(Task::take_result(&mut self.looking));
        let (known, store_url) = (self.opinion_on(&subject), store_url.to_owned());
        if known.is_none() {
            let look = |io| async { (subject.clone(), inspect(io, store_url, subject).await) };
            self.looking.get_or_insert_with(|| Task::start(io, look));
        }
        known
    }

    pub fn opinion_on(&self, subject: &Subject) -> Option<Opinion> {
        self.opinions.get(subject).copied()
    }

    pub fn obstacle(&self) -> Option<String> {
        self.looking.as_ref()?.obstacle()
    }
}

/// Returns each path, and whether it is in the store.
///
/// A listing may be out of date, so a file is missing only if a later request for it says so too. It only saves such
/// requests, so one that fails or hangs holds up no recovery.
pub(crate) async fn look_for(io: Io, store_url: String, paths: Vec<String>) -> Vec<(String, bool)> {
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

/// Repeats a read through any outage. A file that its disk keeps failing to read counts as missing.
pub(crate) async fn read_or_give_up<T, F: Future<Output = Result<T, Error>>>(
    io: &Io,
    read: impl FnMut() -> F,
) -> F::Output {
    let mut failures = Streak::default();
    let is_bad = |error: &Error| error.fault() == StorageFault::BadSector;
    let is_final =
        |it: &Error| failures.exceeds(io, is_bad(it), LOSS_TIMEOUT) || !matches!(it, Error::Unavailable(_));
    let as_loss = |error| if is_bad(&error) { Error::NotFound(error.to_string()) } else { error };
    io.retry_unless(is_final, read).await.map_err(as_loss)
}
