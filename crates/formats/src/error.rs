//! Failures, sorted by whether trying again can help.

use lockstep_protocol::{InputFault, Why};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Final: the input is malformed or empty.
    #[error("{0}")]
    BadInput(String),
    /// This machine cannot read a file as it was listed. Another machine may.
    #[error("{why}")]
    Inaccessible { url: String, fault: InputFault, why: String },
    /// The storage that holds the input did not answer. Reading again may succeed.
    #[error("{0}")]
    Unavailable(Why),
    /// The reader's [`Room`](crate::Room) has refused a decoder so many `bytes`, with which the process would take `needed_bytes`.
    #[error("{why}")]
    NoRoom { why: String, bytes: u64, needed_bytes: u64 },
}

impl From<lockstep_generate::BadSpec> for Error {
    fn from(error: lockstep_generate::BadSpec) -> Error {
        Error::BadInput(error.to_string())
    }
}

impl Error {
    /// As [`Error::from_store`], for a file that has been listed, perhaps on another machine.
    pub(crate) fn from_read(url: &str, error: lockstep_store::Error) -> Error {
        Error::from_store(url, error.after_contact())
    }

    /// What it means for the input at `url` that its storage failed with `error`.
    pub(crate) fn from_store(url: &str, error: lockstep_store::Error) -> Error {
        use lockstep_store::Error::{Changed, NotFound, Refused, Unavailable};
        const ADVICE: &str = "leave the input alone while a job runs, and submit the job again";
        let (fault, why) = match error {
            Unavailable(why) => return Error::Unavailable(why),
            Changed(how) => {
                let version = how.rsplit_once("listed: ").map_or(String::new(), |(_, it)| format!(" ({it})"));
                (InputFault::Changed, format!("{url} has changed since the job listed it{version}; {ADVICE}"))
            }
            NotFound(_) => (
                InputFault::Missing,
                format!(
                    "{url} has vanished since the job listed it; mount its disk on every worker, or put it back"
                ),
            ),
            Refused(_) => (InputFault::Denied, format!("cannot read {url}: {error}")),
            _ => return Error::BadInput(format!("cannot read {url}: {error}")),
        };
        Error::Inaccessible { url: url.to_owned(), fault, why }
    }

    /// A table that borrows another's rules gets their advice, whose options are replaced by its own.
    pub(crate) fn reworded(self, words: &[(&str, &str)]) -> Error {
        let Error::BadInput(why) = self else { return self };
        Error::BadInput(words.iter().fold(why, |why, (old, new)| why.replace(old, new)))
    }

    pub(crate) fn missing(url: &str, why: String) -> Error {
        Error::Inaccessible { url: url.to_owned(), fault: InputFault::Missing, why }
    }

    /// For bytes that fail a checksum or do not decode, which may be the fault of this machine's memory or cache.
    pub(crate) fn damaged(url: &str, why: String) -> Error {
        Error::Inaccessible { url: url.to_owned(), fault: InputFault::Damaged, why }
    }
}

/// For a look that may be refused or find nothing readable. Only an outage is then an error.
pub(crate) fn if_readable<T>(looked: Result<T>) -> Result<Option<T>> {
    match looked {
        Err(outage @ Error::Unavailable(_)) => Err(outage),
        looked => Ok(looked.ok()),
    }
}
