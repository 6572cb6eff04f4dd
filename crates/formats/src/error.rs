//! Failures, sorted by whether trying again can help.

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// Final: the input is malformed, missing, empty, truncated, or has changed since it was listed.
    #[error("{0}")]
    BadInput(String),
    /// This machine does not see a file as it was listed, or may not read it. Another machine may.
    #[error("{why}")]
    Inaccessible { url: String, why: String },
    /// The storage that holds the input did not answer. Reading again may succeed.
    #[error("{0}")]
    Unavailable(String),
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
        use lockstep_store::Error::{Changed, NotFound, Refused};
        let error = error.after_contact();
        let is_local = matches!(error, NotFound(_) | Refused(_) | Changed(_));
        match Error::from_store(url, error) {
            Error::BadInput(why) if is_local => Error::Inaccessible { url: url.to_owned(), why },
            error => error,
        }
    }

    /// What it means for the input at `url` that its storage failed with `error`.
    pub(crate) fn from_store(url: &str, error: lockstep_store::Error) -> Error {
        use lockstep_store::Error::{Changed, NotFound, Unavailable};
        const ADVICE: &str = "leave the input alone while a job runs, and submit the job again";
        match error {
            Unavailable(why) => Error::Unavailable(why),
            Changed(_) => Error::BadInput(format!("{url} has changed since the job listed it; {ADVICE}")),
            NotFound(_) => Error::BadInput(format!(
                "{url} has vanished since the job listed it; check that every worker can see it, {ADVICE}"
            )),
            _ => Error::BadInput(format!("cannot read {url}: {error}")),
        }
    }
}
